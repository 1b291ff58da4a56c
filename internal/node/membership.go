package node

import (
	"context"
	"crypto/x509"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"

	"heliotrope.example/mtca/internal/admin"
	"heliotrope.example/mtca/internal/api/nodeapi"
	"heliotrope.example/mtca/internal/audit"
	"heliotrope.example/mtca/internal/config"
	"heliotrope.example/mtca/internal/rpc"
	"heliotrope.example/mtca/internal/timeutil"
)

// rejectionLifetime is how long the status shows a refused peer, which reconnects several times a second.
const rejectionLifetime = 10 * time.Second

const expiryCheckInterval = 2 * time.Second

// membership is what a node has learned about replaced nodes since it started. Only the offline internal root makes
// certificates, so the issued ones bound each map.
type membership struct {
	getTime func() time.Time // the time at which certificates must be valid

	mutex sync.Mutex
	// generations holds, by node name, the highest generation of a verified certificate. With it, a node that has not
	// reloaded the cluster file refuses a replaced machine as soon as it meets the replacement.
	generations map[string]uint64
	// rejectionTimes holds, by cause, when this node last refused a peer.
	rejectionTimes map[string]time.Time
	// exclusions holds, by sequencer replica, why it refused this node. Its next acceptance removes the entry.
	exclusions map[string]error
}

func newMembership() membership {
	return membership{getTime: time.Now, generations: map[string]uint64{}, rejectionTimes: map[string]time.Time{}, exclusions: map[string]error{}}
}

// authorizePeer is the rpc.Authorizer of both directions.
func (n *node) authorizePeer(chain []*x509.Certificate) error {
	root := chain[len(chain)-1]
	if _, err := root.Verify(x509.VerifyOptions{Roots: n.currentKeys.Load().internalRoots, CurrentTime: root.NotBefore}); err != nil {
		return fmt.Errorf("the root of the peer's certificate is retired: %w", err)
	}
	if expiry := chain[0].NotAfter; n.membership.getTime().After(expiry) {
		return fmt.Errorf("the peer's certificate expired at %s", expiry.Format(time.RFC3339))
	}
	identity, err := config.ParseIdentity(chain[0])
	if err != nil {
		return err
	}
	m := &n.membership
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if err := n.currentConfig.Load().Cluster.CheckIdentity(identity, m.generations[identity.Name]); err != nil {
		if time.Since(m.rejectionTimes[err.Error()]) > rejectionLifetime {
			n.logger.Warn("refusing a peer", "error", err)
			go n.spoolRecord(audit.NewNodeRecord(audit.KindPeerRejected, nil, err))
		}
		m.rejectionTimes[err.Error()] = time.Now()
		return rpc.NotMemberError(err.Error())
	}
	if identity.Generation > m.generations[identity.Name] {
		m.generations[identity.Name] = identity.Generation
		go n.closeUnauthorized() // The caller may hold a lock that it needs.
	}
	return nil
}

// authorizeClient also keeps an excluded node from answering, so that replaced replicas form no group of their own.
func (n *node) authorizeClient(chain []*x509.Certificate) error {
	if err := n.authorizePeer(chain); err != nil {
		return err
	}
	return n.checkOwnMembership()
}

// closeUnauthorized applies a changed membership or list of roots to the open connections.
func (n *node) closeUnauthorized() {
	n.internalServer.CloseUnauthorized()
	n.peers.closeUnauthorized()
}

// closeExpiredPeers ends each connection soon after its peer's certificate has expired.
func (n *node) closeExpiredPeers(ctx context.Context) {
	for timeutil.Sleep(ctx, expiryCheckInterval) == nil {
		n.closeUnauthorized()
	}
}

// newPeerHooks returns the hooks of a connection to member. Only a sequencer replica can exclude this node: it holds
// the CA key anyway, whereas a compromised node of another role must not be able to stop the others.
func (n *node) newPeerHooks(member config.Member) rpc.PeerHooks {
	hooks := rpc.PeerHooks{Authorize: func(chain []*x509.Certificate) error {
		if name := chain[0].Subject.CommonName; name != member.Name {
			return fmt.Errorf("the server has the certificate of %q, expected %s", name, member.Name)
		}
		return n.authorizePeer(chain)
	}}
	if member.Role == config.RoleSequencer {
		hooks.ReportMembership = func(err error) { n.recordExclusion(member.Name, err) }
	}
	return hooks
}

func (n *node) recordExclusion(replicaName string, cause error) {
	m := &n.membership
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if cause == nil {
		delete(m.exclusions, replicaName)
		return
	}
	if len(m.exclusions) == 0 {
		n.logger.Error("the cluster refuses this node", "peer", replicaName, "error", cause)
		go n.closeUnauthorized()
	}
	m.exclusions[replicaName] = cause
}

// clearExclusions forgets the refusals of an earlier certificate, which a dead replica would never withdraw.
func (n *node) clearExclusions() {
	n.membership.mutex.Lock()
	defer n.membership.mutex.Unlock()
	clear(n.membership.exclusions)
}

// checkOwnMembership returns an error while a sequencer replica refuses this node. It is no rpc.NotMemberError, which
// would tell a client that it is the one refused.
func (n *node) checkOwnMembership() error {
	m := &n.membership
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if len(m.exclusions) == 0 {
		return nil
	}
	name := slices.Min(slices.Collect(maps.Keys(m.exclusions)))
	return errors.New(name + " refuses this node: " + m.exclusions[name].Error())
}

// applyMembershipStatus makes an excluded node not ready, and warns of the replaced or removed nodes that still run.
func (n *node) applyMembershipStatus(status *nodeapi.RoleStatus) {
	if err := n.checkOwnMembership(); err != nil {
		status.Ready, status.Reason = false, err.Error()
	}
	m := &n.membership
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for _, cause := range slices.Sorted(maps.Keys(m.rejectionTimes)) {
		if time.Since(m.rejectionTimes[cause]) <= rejectionLifetime {
			status.Warnings = append(slices.Clip(status.Warnings), "refuses a running node: "+cause)
		}
	}
}

// serveAdmin leaves an excluded node only the reload, with which a node that moved takes its new certificate.
func (n *node) serveAdmin(writer http.ResponseWriter, request *http.Request) {
	if err := n.checkOwnMembership(); err != nil && strings.TrimPrefix(request.URL.Path, admin.PathPrefix) != string(nodeapi.Reload) {
		http.Error(writer, err.Error(), http.StatusForbidden)
		return
	}
	n.admin.ServeHTTP(writer, request)
}
