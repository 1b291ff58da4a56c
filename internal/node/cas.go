package node

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/prometheus/client_golang/prometheus"

	"heliotrope.example/mtca/internal/api/nodeapi"
	"heliotrope.example/mtca/internal/config"
	"heliotrope.example/mtca/internal/frontend"
	"heliotrope.example/mtca/internal/rpc"
	"heliotrope.example/mtca/mtc"
	"heliotrope.example/mtca/verify"
)

// sequencerCallers holds a node's one caller for the leader of each CA's sequencer. Each slice is indexed by CA, and has
// nil for a CA that is not active.
type sequencerCallers struct {
	all []rpc.Caller
	// others lacks the node's own CA.
	others []rpc.Caller
}

// updateSequencerCallers applies cluster. A caller lasts for as long as its CA is active. Calls must not overlap.
func (n *node) updateSequencerCallers(cluster *config.Cluster) *sequencerCallers {
	next := &sequencerCallers{all: make([]rpc.Caller, len(cluster.ListCAs()))}
	previous := cmp.Or(n.sequencers.Load(), next)
	for _, ca := range cluster.ListActiveCAs() {
		if ca.Index < len(previous.all) && previous.all[ca.Index] != nil {
			next.all[ca.Index] = previous.all[ca.Index]
			next.all[ca.Index].(*rpc.GroupCaller).SetMembers(n.getCallers(ca.ListReplicas()))
		} else {
			next.all[ca.Index] = n.newGroupCaller(ca.ListReplicas())
		}
	}
	next.others = slices.Clone(next.all)
	next.others[n.config.Member.CAIndex] = nil
	n.sequencers.Store(next)
	return next
}

// getSequencerCallers must first be called while the node starts.
func (n *node) getSequencerCallers() *sequencerCallers {
	if current := n.sequencers.Load(); current != nil {
		return current
	}
	return n.updateSequencerCallers(n.config.Cluster)
}

// getSequencerCaller returns the caller for the CA of a sequencer replica or reader.
func (n *node) getSequencerCaller() rpc.Caller {
	return n.getSequencerCallers().all[n.config.Member.CAIndex]
}

// listOwnReaders returns the readers of the CA of a sequencer replica or reader.
func (n *node) listOwnReaders() []rpc.Caller {
	return n.getCallers(n.currentConfig.Load().GetCA().ListReaders())
}

// listFrontendCAs returns frontend.Settings.CAs.
func (n *node) listFrontendCAs(cluster *config.Cluster, policy *verify.Policy) (cas []frontend.CA, _ error) {
	for _, listed := range cluster.ListCAs() {
		ca := frontend.CA{ID: listed.ID.TrustAnchorID, IsRetired: listed.State == config.CARetired}
		if listed.State == config.CAActive {
			trusted, readers := policy.FindCA(ca.ID), listed.ListReaders()
			if trusted == nil { // Its retirement awaits a restart.
				return nil, fmt.Errorf("files.trust lacks CA %v, which is still active; restart the node", ca.ID)
			}
			first := (n.config.Member.Number - 1) % len(readers) // Each frontend prefers another reader.
			readers = slices.Concat(readers[first:], readers[:first])
			ca.Verifier, ca.Certificate, ca.Expiry = trusted.CAVerifier(), []byte(trusted.CACertificate()), trusted.CA().NotAfter
			ca.CertificateURL, ca.CRLURL = listed.Log.URL+"/ca.der", newCRLLocator(listed.Log.URL)
			ca.Sequencer, ca.Readers, ca.ReaderMembers = n.newGroupCaller(listed.ListReplicas()), n.newGroupCaller(readers), n.getCallers(readers)
		}
		cas = append(cas, ca)
	}
	return cas, nil
}

// checkCAIsPrepared is frontend.Config.CheckCA. It ignores unreachable nodes, which mtca status reports.
func (n *node) checkCAIsPrepared(caIndex int) error {
	id, statuses := n.currentConfig.Load().Cluster.GetCA(caIndex).ID.TrustAnchorID, n.collectClusterStatus()
	var problems []error
	for _, status := range statuses {
		usesCAs := status.Role == config.RoleFrontend || status.Role == config.RoleShard || status.Role == config.RoleSequencer
		if usesCAs && status.IsReachable() && !slices.Contains(status.Configuration.ActiveCAs, id) {
			problems = append(problems, fmt.Errorf("%s has not loaded a cluster file in which CA %v is active", status.Name, id))
		}
	}
	for _, role := range []config.Role{config.RoleSequencer, config.RoleReader} {
		problems = append(problems, nodeapi.CheckRoleOfCA(statuses, role, id))
	}
	return errors.Join(problems...)
}

// describeConfiguration returns the status of a node that runs with cluster, which is nil on a mirror.
func describeConfiguration(cluster *config.Cluster, digests map[string]string, restartKeys []string) *nodeapi.Configuration {
	described := &nodeapi.Configuration{Digests: digests, RestartKeys: restartKeys}
	if cluster != nil && len(cluster.FurtherCAs) > 0 {
		for _, ca := range cluster.ListActiveCAs() {
			described.ActiveCAs = append(described.ActiveCAs, ca.ID.TrustAnchorID)
		}
	}
	return described
}

// getCARegisterer returns the registerer for the metrics of a role. Those of a further CA have its ID as the label ca.
func (n *node) getCARegisterer() prometheus.Registerer {
	if n.config.Member.CAIndex == 0 {
		return n.registry
	}
	return prometheus.WrapRegistererWith(prometheus.Labels{"ca": n.config.GetCA().ID.String()}, n.registry)
}

// getStatusCAID returns nodeapi.Status.CAID for member.
func (n *node) getStatusCAID(member config.Member) mtc.TrustAnchorID {
	if cluster := n.currentConfig.Load().Cluster; member.Role.BelongsToCA() && len(cluster.FurtherCAs) > 0 {
		return cluster.GetCA(member.CAIndex).ID.TrustAnchorID
	}
	return ""
}
