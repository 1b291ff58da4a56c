package config

import (
	"fmt"
	"log/slog"
	"net"
	"net/netip"
	"path/filepath"
	"reflect"
	"slices"

	"heliotrope.example/mtca/internal/useragent"
)

// Node is the node file: what is particular to one process. After LoadNode, its paths are absolute.
type Node struct {
	Version       int             `toml:"version" comment:"Format version of this file."`
	Name          string          `toml:"name" comment:"Name of this node. Except for a mirror, it selects the node's entry in the cluster file."`
	Role          Role            `toml:"role" comment:"frontend, shard, sequencer, reader, wal-archive, perspective or mirror."`
	DataDirectory string          `toml:"data_dir" comment:"Holds all state of the node and none of its keys. The node creates it."`
	LogLevel      slog.Level      `toml:"log_level" comment:"DEBUG, INFO, WARN or ERROR. The log goes to standard error, one JSON object per line."`
	GCHeadroomMiB int             `toml:"gc_headroom_mib" comment:"The heap grows by its live size plus this many MiB between garbage collections. More saves CPU."`
	Contact       string          `toml:"contact,omitempty" comment:"Your email address or https URL, for the User-Agent of requests to other operators' logs and mirrors."`
	Listen        Listen          `toml:"listen"`
	Files         Files           `toml:"files" comment:"A relative path starts at the directory of this file."`
	Storage       Storage         `toml:"storage,omitempty"`
	Cosigners     Cosigners       `toml:"cosigners,omitempty" comment:"A local copy of Chrome's list, which limits pruning, and gives a mirror further CAs and a sequencer replica further mirrors."`
	Mirror        *MirrorSettings `toml:"mirror,omitempty"`

	// Cluster is the content of Files.Cluster, and Member this node's entry in it. A mirror has no Cluster.
	Cluster *Cluster `toml:"-"`
	Member  Member   `toml:"-"`
	// CosignerList is the content of Cosigners, or nil.
	CosignerList *CosignerList `toml:"-"`
}

// GetContact returns Contact, or else the first of the CA's URLs that can be one, or "".
func (n *Node) GetContact() string {
	candidates := []string{n.Contact}
	if n.Cluster != nil {
		candidates = append(candidates, n.Cluster.ACME.Website, n.Cluster.ACME.URL)
	}
	for _, candidate := range candidates {
		if candidate != "" && useragent.CheckContact(candidate) == nil {
			return candidate
		}
	}
	return ""
}

// Listen contains the addresses that a node listens on.
type Listen struct {
	Public         string         `toml:"public,omitempty" comment:"Subscribers, clients and monitors connect here."`
	TrustedProxies []netip.Prefix `toml:"trusted_proxies,omitempty" comment:"Load balancers whose connections to listen.public start with a PROXY protocol v2 header, which names the client."`
	Uploads        string         `toml:"uploads,omitempty" comment:"On a mirror, a second address with the same endpoints, whose requests never wait for those of listen.public. Let only the CAs reach it."`
	Internal       string         `toml:"internal,omitempty" comment:"Other nodes of the cluster connect here, with mutual TLS."`
	Status         string         `toml:"status" comment:"Plain HTTP without authentication: the status page, /status, /metrics and /debug/pprof/. Never make it public."`
}

// Files names the other files of a node.
type Files struct {
	Cluster             string `toml:"cluster,omitempty" comment:"The cluster file."`
	Trust               string `toml:"trust,omitempty" comment:"The CA certificate and the mirror policy, as relying parties have them."`
	SigningKey          string `toml:"signing_key,omitempty" comment:"The PKCS #8 key that signs checkpoints and subtrees. Only its owner may be able to read it."`
	WALArchiveKey       string `toml:"wal_archive_key,omitempty" comment:"The key that encrypts the WAL archive of this replica's group. Only its owner may be able to read it."`
	InternalRoots       string `toml:"internal_roots,omitempty" comment:"Root certificates of internal TLS."`
	InternalCertificate string `toml:"internal_certificate,omitempty" comment:"This node's internal TLS certificate, whose organizational unit is its role."`
	InternalKey         string `toml:"internal_key,omitempty" comment:"The key of internal_certificate."`
	PublicCertificate   string `toml:"public_certificate,omitempty" comment:"TLS certificate chain of listen.public. Readers and mirrors serve plain HTTP without one."`
	PublicKey           string `toml:"public_key,omitempty" comment:"The key of public_certificate."`
	AdminToken          string `toml:"admin_token" comment:"The secret that mtca admin presents. It is accepted from this machine only."`
}

// NewNode returns a node file that contains the defaults.
func NewNode() *Node {
	return &Node{Version: FormatVersion, DataDirectory: "data", GCHeadroomMiB: 64}
}

// LoadNode reads and checks the node file at path and the cluster file that it names.
func LoadNode(path string) (*Node, error) {
	node, err := LoadNodeFile(path)
	if err != nil {
		return nil, err
	}
	if node.CosignerList, err = node.Cosigners.loadList(); err != nil {
		return nil, err
	}
	if node.Role == RoleMirror {
		node.Member = Member{Name: node.Name, Role: RoleMirror}
		return node, nil
	}
	if node.Cluster, err = LoadCluster(node.Files.Cluster); err != nil {
		return nil, err
	}
	var problems checker
	node.Member, _ = node.Cluster.FindMember(node.Name)
	problems.require(node.Member.Role == node.Role, "name", node.Name, fmt.Sprintf("a %s of the cluster file", node.Role))
	problems.require(node.Cluster.CA.AccountShardCount > 0, "ca.account_shard_count", 0, "the value that mtca init wrote")
	problems.require(node.Cluster.CA.State != CARetired || node.Cluster.CA.PublicKey != "", "ca.public_key", "", "the value that mtca init --update wrote")
	_, hasArchive := node.Cluster.FindWALArchive(node.Member.Group)
	problems.require(!hasArchive || node.Files.WALArchiveKey != "", "files.wal_archive_key", "",
		"the value that mtca init --update wrote, because the group has a WAL archive")
	for index, mirror := range node.Cluster.Mirrors {
		problems.require(mirror.PublicKey != "", fmt.Sprintf("mirrors[%d].public_key", index+1), "", "the value that mtca init wrote")
	}
	if err := problems.getError(); err != nil {
		return nil, fmt.Errorf("%s with %s: %w", path, node.Files.Cluster, err)
	}
	return node, nil
}

// LoadNodeFile is LoadNode without the cluster file, so Cluster and Member are not set.
func LoadNodeFile(path string) (*Node, error) {
	node, err := readNodeFile(path)
	if err != nil {
		return nil, err
	}
	directory, err := filepath.Abs(filepath.Dir(path))
	if err != nil {
		return nil, err
	}
	node.resolvePaths(directory)
	return node, nil
}

func readNodeFile(path string) (*Node, error) {
	node := NewNode()
	node.Storage = newStorage()
	return node, readDocument(path, node)
}

// Marshal returns the text of the node file, with comments.
func (n *Node) Marshal() ([]byte, error) {
	header := "# Node file of %s. Start the node with: mtca serve --config THIS_FILE. See docs/reference/configuration.md.\n\n"
	return marshalDocument(fmt.Sprintf(header, n.Name), n)
}

// GetStatusBaseURL returns the URL at which this machine reaches the node's status address.
func (n *Node) GetStatusBaseURL() string {
	host, port, _ := net.SplitHostPort(n.Listen.Status)
	if host == "" || net.ParseIP(host).IsUnspecified() {
		host = "127.0.0.1"
	}
	return "http://" + net.JoinHostPort(host, port)
}

func (n *Node) resolvePaths(directory string) {
	files := &n.Files
	paths := []*string{
		&n.DataDirectory, &files.Cluster, &files.Trust, &files.SigningKey, &files.InternalRoots,
		&files.InternalCertificate, &files.InternalKey, &files.PublicCertificate, &files.PublicKey, &files.AdminToken,
		&files.WALArchiveKey, &n.Storage.S3.SecretKeyFile, &n.Cosigners.File, &n.Cosigners.KeysFile,
	}
	if n.Mirror != nil {
		for index := range n.Mirror.CAs {
			paths = append(paths, &n.Mirror.CAs[index].CertificateFile)
		}
	}
	for _, path := range paths {
		if *path != "" && !filepath.IsAbs(*path) {
			*path = filepath.Join(directory, *path)
		}
	}
}

// Check reports all invalid values of n.
func (n *Node) Check() error { return runChecks(n) }

func (n *Node) check(problems *checker) {
	problems.require(n.Version == FormatVersion, "version", n.Version, fmt.Sprint(FormatVersion))
	problems.require(hostNamePattern.MatchString(n.Name), "name", n.Name, "letters, digits, hyphens and dots")
	problems.require(n.DataDirectory != "", "data_dir", "", "a path")
	requireRange(problems, "gc_headroom_mib", n.GCHeadroomMiB, 0, 16384)
	problems.requireListenAddress("listen.status", n.Listen.Status)
	roles := []Role{RoleFrontend, RoleShard, RoleSequencer, RoleReader, RoleWALArchive, RolePerspective, RoleMirror}
	if !slices.Contains(roles, n.Role) {
		problems.require(false, "role", string(n.Role), fmt.Sprint("one of ", roles))
		return
	}
	n.checkRoleKeys(problems)
	problems.require(n.Files.WALArchiveKey == "" || n.Role == RoleShard || n.Role == RoleSequencer,
		"files.wal_archive_key", n.Files.WALArchiveKey, "no value for the role "+string(n.Role))
	if n.Role.StoresLog() {
		n.Storage.check(problems)
		n.Cosigners.check(problems)
	} else if !reflect.DeepEqual(n.Cosigners, Cosigners{}) {
		problems.add("role = %q: expected no [cosigners] table, because the role stores no log", n.Role)
	} else if !reflect.DeepEqual(n.Storage, Storage{}) && !reflect.DeepEqual(n.Storage, newStorage()) {
		problems.add("role = %q: expected no [storage] table, because the role stores no log", n.Role)
	}
	if n.Listen.Public != "" {
		problems.requireListenAddress("listen.public", n.Listen.Public)
	}
	for _, proxy := range n.Listen.TrustedProxies {
		problems.require(n.Listen.Public != "", "listen.trusted_proxies", proxy.String(), "no value without listen.public")
		// A trusted peer can claim any address, and so evade every limit.
		problems.require(proxy.Bits() > 0 && !proxy.Addr().Is4In6(), "listen.trusted_proxies", proxy.String(), "the range of the load balancers, such as 10.0.0.0/24")
	}
	if n.Listen.Uploads != "" {
		problems.requireListenAddress("listen.uploads", n.Listen.Uploads)
		problems.require(n.Role == RoleMirror, "listen.uploads", n.Listen.Uploads, "no value, because the role is not mirror")
	}
	problems.require(useragent.CheckContact(n.Contact) == nil, "contact", n.Contact, "an email address or https URL in ASCII, without spaces or parentheses")
	if n.Listen.Internal != "" {
		problems.requireListenAddress("listen.internal", n.Listen.Internal)
	}
	if (n.Mirror != nil) != (n.Role == RoleMirror) {
		problems.add("role = %q: expected a [mirror] table exactly when the role is mirror", n.Role)
	} else if n.Mirror != nil {
		n.Mirror.check(problems, n.Cosigners.File != "")
	}
}

// checkRoleKeys checks that exactly the keys that the role uses have values.
func (n *Node) checkRoleKeys(problems *checker) {
	internal := n.Role != RoleMirror
	publicTLS := n.Role == RoleFrontend || n.Role.HasPublicListener() && n.Files.PublicCertificate+n.Files.PublicKey != ""
	for _, setting := range []struct {
		key, value string
		used       bool
	}{
		{"listen.public", n.Listen.Public, n.Role.HasPublicListener()},
		{"listen.internal", n.Listen.Internal, internal},
		{"files.cluster", n.Files.Cluster, internal},
		{"files.trust", n.Files.Trust, internal},
		{"files.signing_key", n.Files.SigningKey, n.Role == RoleSequencer || n.Role == RoleMirror},
		{"files.internal_roots", n.Files.InternalRoots, internal},
		{"files.internal_certificate", n.Files.InternalCertificate, internal},
		{"files.internal_key", n.Files.InternalKey, internal},
		{"files.public_certificate", n.Files.PublicCertificate, publicTLS},
		{"files.public_key", n.Files.PublicKey, publicTLS},
		{"files.admin_token", n.Files.AdminToken, true},
	} {
		expected := "no value"
		if setting.used {
			expected = "a value"
		}
		problems.require(setting.used == (setting.value != ""), setting.key, setting.value, expected+" for the role "+string(n.Role))
	}
}
