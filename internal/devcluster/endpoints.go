package devcluster

import (
	"cmp"
	"context"
	"encoding/json/jsontext"
	"encoding/json/v2"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync"

	"heliotrope.example/mtca/internal/api/nodeapi"
	"heliotrope.example/mtca/internal/config"
	"heliotrope.example/mtca/internal/durablefile"
	"heliotrope.example/mtca/internal/provision"
	"heliotrope.example/mtca/mtc"
)

// EndpointsFile is the name of the file that appears in the directory of a cluster when the cluster can issue.
const EndpointsFile = "endpoints.json"

// Endpoints is the content of EndpointsFile. All paths are absolute.
type Endpoints struct {
	ACMEDirectory     string   `json:"acme_directory"`
	FrontendAddresses []string `json:"frontend_addresses"`
	TLSRoot           string   `json:"tls_root"`
	CACertificate     string   `json:"ca_certificate"`
	TrustConfig       string   `json:"trust_config"`
	CAAIdentity       string   `json:"caa_identity"`
	LogURL            string   `json:"log_url"`
	// ReaderLogURLs contains the tlog-tiles prefix of each reader, of which LogURL is the first.
	ReaderLogURLs []string `json:"reader_log_urls"`
	StatusPageURL string   `json:"status_page_url"`
	HTTP01Port    int      `json:"http01_port"`
	Resolver      string   `json:"resolver"`
	// DNSControlURL is for testdns.ControlClient. It is empty if the cluster uses another resolver.
	DNSControlURL string   `json:"dns_control_url,omitempty"`
	SupervisorPID int      `json:"supervisor_pid"`
	MirrorQuorum  int      `json:"mirror_quorum"`
	Mirrors       []Mirror `json:"mirrors"`
	Nodes         []Node   `json:"nodes"`
}

// Mirror describes one mirror.
type Mirror struct {
	ID        mtc.TrustAnchorID `json:"id"`
	Node      string            `json:"node"`
	PublicKey config.PublicKey  `json:"public_key"`
	LogURL    string            `json:"log_url"`
}

// Node describes one process.
type Node struct {
	Name          string      `json:"name"`
	Role          config.Role `json:"role"`
	Group         string      `json:"group"`
	PID           int         `json:"pid"`
	DataDirectory string      `json:"data_dir"`
	ConfigFile    string      `json:"config_file"`
	LogFile       string      `json:"log_file"`
	Command       []string    `json:"command"`
	StatusURL     string      `json:"status_url"`
}

// GetMetricsURL returns the URL of the node's Prometheus metrics.
func (n Node) GetMetricsURL() string { return strings.TrimSuffix(n.StatusURL, "/status") + "/metrics" }

// ReadEndpoints reads the file at path.
func ReadEndpoints(path string) (*Endpoints, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	var endpoints Endpoints
	if err := json.Unmarshal(text, &endpoints); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return &endpoints, nil
}

// ListLogServers returns the URLs below which readers and mirrors serve all logs. Mirrors are keyed by node name.
func (e *Endpoints) ListLogServers() (readers []string, mirrors map[string]string) {
	trimLogName := func(logURL string) string { return logURL[:strings.LastIndexByte(logURL, '/')] }
	for _, logURL := range e.ReaderLogURLs {
		readers = append(readers, trimLogName(logURL))
	}
	mirrors = map[string]string{}
	for _, mirror := range e.Mirrors {
		mirrors[mirror.Node] = trimLogName(mirror.LogURL)
	}
	return readers, mirrors
}

func (e *Endpoints) write(path string) error {
	text, err := json.Marshal(e, jsontext.WithIndent("  "))
	if err != nil {
		return err
	}
	return durablefile.Write(path, append(text, '\n'), 0o644)
}

// DescribeCluster returns the endpoints, without process IDs, of the cluster that was provisioned in directory and
// whose nodes all run program on this machine.
func DescribeCluster(cluster *config.Cluster, directory, program string) (*Endpoints, error) {
	endpoints := &Endpoints{
		ACMEDirectory: cluster.ACME.URL + "/directory",
		TLSRoot:       filepath.Join(directory, provision.TLSRootFile),
		CACertificate: filepath.Join(directory, provision.CACertificateFile),
		TrustConfig:   filepath.Join(directory, provision.TrustFile),
		CAAIdentity:   cluster.ACME.CAAIdentity,
		LogURL:        cluster.GetLogURL(),
		HTTP01Port:    cluster.Validation.HTTP01Port,
		Resolver:      cluster.Validation.Resolvers[0],
		MirrorQuorum:  cluster.CA.MirrorQuorum,
	}
	for _, member := range cluster.ListMembers() {
		path := filepath.Join(directory, member.Name, provision.NodeFile)
		settings, err := config.LoadNode(path)
		if err != nil {
			return nil, err
		}
		endpoints.Nodes = append(endpoints.Nodes, Node{
			Name: member.Name, Role: member.Role, Group: member.Group,
			DataDirectory: settings.DataDirectory, ConfigFile: path, LogFile: filepath.Join(directory, member.Name, "node.log"),
			Command: []string{program, "serve", "--config", path}, StatusURL: settings.GetStatusBaseURL() + "/status",
		})
		switch member.Role {
		case config.RoleFrontend:
			endpoints.FrontendAddresses = append(endpoints.FrontendAddresses, settings.Listen.Public)
			endpoints.StatusPageURL = cmp.Or(endpoints.StatusPageURL, settings.GetStatusBaseURL()+"/")
		case config.RoleReader:
			if member.CAIndex == 0 {
				endpoints.ReaderLogURLs = append(endpoints.ReaderLogURLs, fmt.Sprintf("http://%s/%d", settings.Listen.Public, cluster.Sequencer.LogNumber))
			}
		case config.RoleMirror:
			mirror := cluster.Mirrors[member.Number-1]
			endpoints.Mirrors = append(endpoints.Mirrors, Mirror{mirror.ID.TrustAnchorID, member.Name, mirror.PublicKey, cluster.GetMirrorLogURL(mirror)})
		}
	}
	return endpoints, nil
}

// CollectStatuses returns the status of each of nodes. One that does not respond is not ready.
func CollectStatuses(ctx context.Context, nodes []Node) []nodeapi.Status {
	statuses := make([]nodeapi.Status, len(nodes))
	var requests sync.WaitGroup
	for index, node := range nodes {
		requests.Go(func() {
			status, err := nodeapi.FetchStatus(ctx, node.StatusURL)
			if err != nil {
				status = &nodeapi.Status{Name: node.Name, Role: node.Role, Group: node.Group}
				status.Reason = err.Error()
			}
			statuses[index] = *status
		})
	}
	requests.Wait()
	return statuses
}
