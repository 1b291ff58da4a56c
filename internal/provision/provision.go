// Package provision turns a cluster file into one self-contained directory per node, and maintains those directories.
package provision

import (
	"cmp"
	"crypto"
	"crypto/rand"
	"crypto/x509/pkix"
	"errors"
	"fmt"
	"net/url"
	"os"
	"path/filepath"
	"time"

	"heliotrope.example/mtca/internal/config"
	"heliotrope.example/mtca/verify"
)

// Files at the top of the output directory, for subscribers and relying parties.
const (
	CACertificateFile = "ca.pem"
	TrustFile         = "trust.json"
	// TLSRootFile certifies the initial public TLS certificates, which a public CA replaces.
	TLSRootFile = "tls-root.pem"
)

// Files that only this package reads. They include no key of a CA that was never in reserve.
const (
	// RecordFile is the cluster file as of the last run. It is written last, so its presence marks a complete directory.
	RecordFile            = "provisioning/cluster.toml"
	rootsRecordFile       = "provisioning/internal-roots.pem" // newest first
	internalRootKeyFile   = "provisioning/internal-root.key"  // of the newest root
	tlsRootKeyFile        = "provisioning/tls-root.key"
	walArchiveRootKeyFile = "provisioning/wal-archive.key" // from which the key of each group is derived
)

// Files in the directory of a node.
const (
	NodeFile                = "node.toml"
	clusterFile             = "cluster.toml"
	signingKeyFile          = "signing.key"
	internalRootsFile       = "internal-roots.pem"
	internalCertificateFile = "internal.pem"
	internalKeyFile         = "internal.key"
	publicCertificateFile   = "public.pem"
	publicKeyFile           = "public.key"
	adminTokenFile          = "admin.token"
	walArchiveKeyFile       = "wal-archive.key"
)

// provisioner contains what the directories of all nodes are made from.
type provisioner struct {
	output
	cluster        *config.Cluster
	trust          *verify.Trust
	caCertificates map[int]string // PEM, by CA index
	internalRoots  []byte         // PEM
	internalRoot   *tlsRoot
	publicRoot     *tlsRoot
	// previousReplicas are the sequencer replicas of the previous cluster file.
	previousReplicas []config.Member
	// hasHadWALArchive is true if the previous cluster file had one.
	hasHadWALArchive bool
}

// Create generates all keys of cluster and writes its files under directory. It completes cluster with the values that
// it fixes. It writes nothing if one of the files exists. It returns the paths that it wrote, relative to directory.
func Create(cluster *config.Cluster, directory string) ([]string, error) {
	p := &provisioner{output: output{directory: directory}, cluster: cluster}
	cluster.CA.AccountShardCount = cmp.Or(cluster.CA.AccountShardCount, cluster.CountOrderShards())
	if err := cluster.PlaceDefaultWALArchive(nil); err != nil {
		return nil, err
	}
	if err := p.createSigningKeys(); err != nil {
		return nil, err
	}
	if err := p.createRoots(); err != nil {
		return nil, err
	}
	for _, member := range cluster.ListMembers() {
		if err := p.addNode(member); err != nil {
			return nil, err
		}
	}
	return p.finish()
}

// createSigningKeys generates the keys of the CAs and of their own mirrors, and the files that publish them.
func (p *provisioner) createSigningKeys() error {
	for _, member := range p.cluster.ListRole(config.RoleMirror) {
		if err := p.createMirrorKey(member); err != nil {
			return err
		}
	}
	p.trust = &verify.Trust{Quorum: p.cluster.CA.MirrorQuorum, Cosigners: listCosigners(p.cluster, time.Now())}
	if err := p.addCAs(nil); err != nil {
		return err
	}
	return p.addTrust(".")
}

func (p *provisioner) createMirrorKey(member config.Member) error {
	mirror := &p.cluster.Mirrors[member.Number-1]
	if mirror.PublicKey != "" {
		return fmt.Errorf("mirrors[%d] has both public_key and public_listen: remove public_key to generate a key, "+
			"or public_listen if another operator runs the mirror", member.Number)
	}
	key, err := p.createSigningKey(mirror.ID, mirror.KeyFile, member)
	if err != nil {
		return err
	}
	mirror.PublicKey, err = config.NewPublicKey(key)
	return err
}

func (p *provisioner) createSigningKey(id config.ID, keyFile string, members ...config.Member) (crypto.PublicKey, error) {
	content, publicKey, err := prepareSigningKey(p.cluster.CA.SignatureScheme, id.TrustAnchorID, keyFile)
	if err != nil {
		return nil, err
	}
	for _, member := range members {
		p.addSecret(filepath.Join(member.Name, signingKeyFile), content)
	}
	return publicKey, nil
}

func (p *provisioner) createRoots() (err error) {
	if err := p.addInternalRoot(); err != nil {
		return err
	}
	if p.publicRoot, err = createRoot("Heliotrope TLS root of CA " + p.cluster.CA.ID.String()); err != nil {
		return err
	}
	p.addPublic(TLSRootFile, encodeCertificate(p.publicRoot.certificate.Raw))
	return p.addKey(tlsRootKeyFile, p.publicRoot.key)
}

// addInternalRoot creates the root that signs internal certificates from now on. Earlier roots stay trusted.
func (p *provisioner) addInternalRoot() (err error) {
	if p.internalRoot, err = createRoot("Heliotrope internal root of CA " + p.cluster.CA.ID.String()); err != nil {
		return err
	}
	p.internalRoots = append(encodeCertificate(p.internalRoot.certificate.Raw), p.internalRoots...)
	p.addPublic(rootsRecordFile, p.internalRoots)
	return p.addKey(internalRootKeyFile, p.internalRoot.key)
}

// addNode adds every file of member's directory but its signing key and those that finish adds.
func (p *provisioner) addNode(member config.Member) (err error) {
	p.addSecret(filepath.Join(member.Name, adminTokenFile), []byte(rand.Text()+"\n"))
	if member.Role == config.RoleMirror {
		err = p.addMirroredCertificates(member, nil)
	} else {
		p.addPublic(filepath.Join(member.Name, internalRootsFile), p.internalRoots)
		if member.Role == config.RoleSequencer && len(p.previousReplicas) > 0 {
			err = p.addSequencerTrust(member)
		} else {
			err = p.addTrust(member.Name)
		}
		err = errors.Join(err, p.addInternalCertificate(member))
	}
	if err := errors.Join(err, p.addPublicCertificate(member)); err != nil {
		return err
	}
	return p.addNodeFile(member, describeNode(p.cluster, member))
}

func (p *provisioner) addNodeFile(member config.Member, node *config.Node) error {
	removeRetiredPeers(p.cluster, node)
	text, err := node.Marshal()
	p.addPublic(filepath.Join(member.Name, NodeFile), text)
	return err
}

func (p *provisioner) addInternalCertificate(member config.Member) error {
	return p.internalRoot.issueLeaf(&p.output,
		filepath.Join(member.Name, internalCertificateFile), filepath.Join(member.Name, internalKeyFile),
		p.cluster.GetSubject(member), member.GetHost())
}

// addPublicCertificate does nothing unless the public reaches member by HTTPS.
func (p *provisioner) addPublicCertificate(member config.Member) error {
	publicURL := getPublicURL(p.cluster, member)
	if publicURL == nil || publicURL.Scheme != "https" {
		return nil
	}
	hosts := []string{publicURL.Hostname(), member.GetHost()}
	if member.Role == config.RoleReader {
		for _, text := range p.cluster.GetCA(member.CAIndex).Log.FormerURLs {
			formerURL, _ := url.Parse(text) // The cluster is checked.
			hosts = append(hosts, formerURL.Hostname())
		}
	}
	return p.publicRoot.issueLeaf(&p.output,
		filepath.Join(member.Name, publicCertificateFile), filepath.Join(member.Name, publicKeyFile),
		pkix.Name{CommonName: member.Name}, hosts...)
}

// finish adds the keys of the WAL archives and the copies of the cluster file, and writes everything.
func (p *provisioner) finish() ([]string, error) {
	if err := p.addWALArchiveKeys(); err != nil {
		return nil, err
	}
	text, err := p.cluster.Marshal()
	if err != nil {
		return nil, err
	}
	for _, member := range p.cluster.ListMembers() {
		if member.Role != config.RoleMirror {
			p.addPublic(filepath.Join(member.Name, clusterFile), text)
		}
	}
	p.addPublic(RecordFile, text)
	return p.write()
}

// openProvisioner reads the state that Create left in directory.
func openProvisioner(directory string) (*provisioner, error) {
	p := &provisioner{output: output{directory: directory, replacing: true}}
	err := p.resumePending()
	if err != nil {
		return nil, err
	}
	if p.cluster, err = config.LoadRecord(p.getPath(RecordFile)); err != nil {
		return nil, fmt.Errorf("%s is not an output directory of mtca init: %w", directory, err)
	}
	if p.trust, err = verify.LoadTrust(p.getPath(TrustFile)); err != nil {
		return nil, err
	}
	if p.internalRoots, err = os.ReadFile(p.getPath(rootsRecordFile)); err != nil {
		return nil, err
	}
	if p.internalRoot, err = readRoot(p.getPath(rootsRecordFile), p.getPath(internalRootKeyFile)); err != nil {
		return nil, err
	}
	p.publicRoot, err = readRoot(p.getPath(TLSRootFile), p.getPath(tlsRootKeyFile))
	return p, err
}
