package provision

import (
	"cmp"
	"maps"
	"net"
	"net/url"
	"path/filepath"
	"slices"
	"strconv"
	"time"

	"heliotrope.example/mtca/internal/config"
)

// getPublicURL returns the URL at which the public reaches member, or nil if it has no public listener.
func getPublicURL(cluster *config.Cluster, member config.Member) *url.URL {
	var text string
	switch member.Role {
	case config.RoleFrontend:
		text = cluster.ACME.URL
	case config.RoleReader:
		text = cluster.GetCA(member.CAIndex).Log.URL
	case config.RoleMirror:
		text = cluster.Mirrors[member.Number-1].URL
	default:
		return nil
	}
	parsed, _ := url.Parse(text) // The cluster is checked.
	return parsed
}

// frontendGCHeadroomMiB halves the collections of a frontend, each of which scans the stacks of all delayed requests.
const frontendGCHeadroomMiB = 256

// describeNode returns the node file of member.
func describeNode(cluster *config.Cluster, member config.Member) *config.Node {
	node := config.NewNode()
	node.Name, node.Role, node.Files.AdminToken = member.Name, member.Role, adminTokenFile
	if member.Role == config.RoleFrontend {
		node.GCHeadroomMiB = frontendGCHeadroomMiB
	}
	if cluster.DataRoot != "" {
		node.DataDirectory = filepath.Join(cluster.DataRoot, member.Name)
	}
	if publicURL := getPublicURL(cluster, member); publicURL != nil {
		defaultPort := "80"
		if publicURL.Scheme == "https" {
			defaultPort = "443"
			node.Files.PublicCertificate, node.Files.PublicKey = publicCertificateFile, publicKeyFile
		}
		node.Listen.Public = cmp.Or(member.PublicListen, ":"+cmp.Or(publicURL.Port(), defaultPort))
	}
	if member.Role == config.RoleMirror || member.Role == config.RoleSequencer {
		node.Files.SigningKey = signingKeyFile
	}
	if _, hasArchive := cluster.FindWALArchive(member.Group); hasArchive {
		node.Files.WALArchiveKey = walArchiveKeyFile
	}
	if member.Role.StoresLog() {
		node.Storage = cluster.Storage
		if cluster.Policy.IsPublic() { // A mirror cannot tell that the CA is public.
			node.Storage.SafeToPruneBefore = make(map[string]uint64)
			for _, ca := range listMirroredCAs(cluster) {
				node.Storage.SafeToPruneBefore[ca.ID.String()] = 0
			}
			maps.Copy(node.Storage.SafeToPruneBefore, cluster.Storage.SafeToPruneBefore)
		}
	}
	if member.Role == config.RoleMirror {
		node.Mirror = describeMirror(cluster, cluster.Mirrors[member.Number-1])
	} else {
		node.Files.Cluster, node.Files.Trust, node.Files.InternalRoots = clusterFile, TrustFile, internalRootsFile
		node.Files.InternalCertificate, node.Files.InternalKey = internalCertificateFile, internalKeyFile
		node.Listen.Internal = member.Address
		if host, port, _ := net.SplitHostPort(member.Address); net.ParseIP(host) == nil {
			node.Listen.Internal = ":" + port // A host name often resolves to loopback on its own machine.
		}
	}
	_, portText, _ := net.SplitHostPort(cmp.Or(node.Listen.Internal, node.Listen.Public))
	port, _ := strconv.Atoi(portText)
	node.Listen.Status = cmp.Or(member.StatusListen, "127.0.0.1:"+strconv.Itoa(config.GetDefaultStatusPort(port)))
	return node
}

func describeMirror(cluster *config.Cluster, mirror config.Mirror) *config.MirrorSettings {
	settings := &config.MirrorSettings{ID: mirror.ID, PublicKey: mirror.PublicKey}
	for _, listed := range listMirroredCAs(cluster) {
		ca := config.MirroredCA{
			CertificateFile: getCertificateFile(listed), URLs: append([]string{listed.Log.URL}, listed.Log.FallbackURLs...),
			Frozen: listed.State == config.CARetired,
		}
		if index := listed.InitialLog.MinimumIndex; index > 0 {
			ca.MinimumIndexes = map[string]uint64{"1": index}
		}
		for _, peer := range cluster.Mirrors {
			if peer.ID != mirror.ID {
				ca.PeerURLs = append(ca.PeerURLs, peer.GetMonitoringURL())
			}
		}
		settings.CAs = append(settings.CAs, ca)
	}
	return settings
}

// removeRetiredPeers reports whether node listed a replaced mirror, which would raise the number of peers that must confirm a skip.
func removeRetiredPeers(cluster *config.Cluster, node *config.Node) (hasChanged bool) {
	if node.Mirror == nil {
		return false
	}
	isRetired := make(map[string]bool)
	for _, mirror := range cluster.Mirrors { // A successor at the same URL comes later.
		isRetired[mirror.GetMonitoringURL()] = mirror.IsPastOverlap(time.Now())
	}
	for index := range node.Mirror.CAs {
		ca := &node.Mirror.CAs[index]
		if index == 0 || slices.ContainsFunc(cluster.ListCAs(), func(listed config.ListedCA) bool { return getCertificateFile(listed) == ca.CertificateFile }) {
			count := len(ca.PeerURLs)
			ca.PeerURLs = slices.DeleteFunc(ca.PeerURLs, func(peerURL string) bool { return isRetired[peerURL] })
			hasChanged = hasChanged || len(ca.PeerURLs) < count
		}
	}
	return hasChanged
}
