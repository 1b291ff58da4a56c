// Package membership decides which peers a node accepts, and whether the cluster still accepts the node.
//
// An internal certificate names a node and a generation, which increases when the node's machine is replaced. A peer is
// a member if its certificate is unexpired, chains to a current root, names a node of the cluster file, and has at least
// the highest generation that the cluster file or an earlier peer has shown for that name. The invariants are:
//   - The learned generation of a name never decreases while the process runs. It does not survive a restart.
//   - The same rule applies to clients and servers, and to open connections as well as new ones.
//   - Only a sequencer replica can exclude this node. An excluded node accepts no client, so replaced replicas form no
//     group of their own. The exclusion ends when each such replica accepts the node, or the node loads a new certificate.
package membership

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"time"

	"heliotrope.example/mtca/internal/api/nodeapi"
	"heliotrope.example/mtca/internal/config"
	"heliotrope.example/mtca/internal/node/liveconfig"
	"heliotrope.example/mtca/internal/rpc"
)

// rejectionLifetime is how long the status shows a rejected peer, which reconnects several times a second.
const rejectionLifetime = 10 * time.Second

// Hooks are each called on a new goroutine.
type Hooks struct {
	// OnRejection receives the cause of a rejected peer, unless the same occurred within rejectionLifetime.
	OnRejection func(cause error)
	// OnChange must authorize the open connections again.
	OnChange func()
}

// Authorizer contains what a node has learned about replaced nodes since it started. Only the offline internal root makes
// certificates, so the issued ones bound each map. It is safe for concurrent use.
type Authorizer struct {
	live    *liveconfig.Store
	logger  *slog.Logger
	hooks   Hooks
	getTime func() time.Time

	mutex sync.Mutex
	// generations contains, by node name, the highest generation of a verified certificate. With it, a node that has not
	// reloaded the cluster file rejects a replaced machine as soon as it meets the replacement.
	generations map[string]uint64
	// rejectionTimes contains, by cause, when this node last rejected a peer.
	rejectionTimes map[string]time.Time
	// exclusions contains, by sequencer replica, why it rejected this node. Its next acceptance removes the entry.
	exclusions map[string]error
}

// NewAuthorizer returns an Authorizer that uses the system clock.
func NewAuthorizer(live *liveconfig.Store, logger *slog.Logger, hooks Hooks) *Authorizer {
	return &Authorizer{
		live: live, logger: logger, hooks: hooks, getTime: time.Now,
		generations: map[string]uint64{}, rejectionTimes: map[string]time.Time{}, exclusions: map[string]error{},
	}
}

// SetClock replaces the source of Now. It must precede the first connection.
func (a *Authorizer) SetClock(getTime func() time.Time) { a.getTime = getTime }

// Now returns the time at which certificates must be valid.
func (a *Authorizer) Now() time.Time { return a.getTime() }

// NewTLSConfig checks the certificates of peers at the confirmed time.
func (a *Authorizer) NewTLSConfig() *tls.Config {
	current := a.live.CurrentKeys()
	settings := current.NewInternalTLSConfig()
	settings.Time = func() time.Time {
		return liveconfig.SelectValidationTime(a.getTime(), current.InternalCertificate.Leaf)
	}
	return settings
}

// NewServerTLSConfig calls NewTLSConfig for each connection, so that it follows reloads.
func (a *Authorizer) NewServerTLSConfig() *tls.Config {
	return &tls.Config{
		MinVersion: tls.VersionTLS13,
		GetConfigForClient: func(*tls.ClientHelloInfo) (*tls.Config, error) {
			return a.NewTLSConfig(), nil
		},
	}
}

// AuthorizePeer is the rpc.Authorizer of both directions.
func (a *Authorizer) AuthorizePeer(chain []*x509.Certificate) error {
	root := chain[len(chain)-1]
	if _, err := root.Verify(x509.VerifyOptions{Roots: a.live.CurrentKeys().InternalRoots, CurrentTime: root.NotBefore}); err != nil {
		return fmt.Errorf("the root of the peer's certificate is retired: %w", err)
	}
	if expiry := chain[0].NotAfter; a.getTime().After(expiry) {
		return fmt.Errorf("the peer's certificate expired at %s", expiry.Format(time.RFC3339))
	}
	identity, err := config.ParseIdentity(chain[0])
	if err != nil {
		return err
	}
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if err := a.live.Current().Cluster.CheckIdentity(identity, a.generations[identity.Name]); err != nil {
		if time.Since(a.rejectionTimes[err.Error()]) > rejectionLifetime {
			a.logger.Warn("rejecting a peer", "error", err)
			go a.hooks.OnRejection(err)
		}
		a.rejectionTimes[err.Error()] = time.Now()
		return rpc.NotMemberError(err.Error())
	}
	if identity.Generation > a.generations[identity.Name] {
		a.generations[identity.Name] = identity.Generation
		go a.hooks.OnChange() // The caller may hold a lock that it needs.
	}
	return nil
}

// AuthorizeClient also keeps an excluded node from responding, so that replaced replicas form no group of their own.
func (a *Authorizer) AuthorizeClient(chain []*x509.Certificate) error {
	if err := a.AuthorizePeer(chain); err != nil {
		return err
	}
	return a.CheckOwnMembership()
}

// NewPeerHooks returns the hooks of a connection to member. Only a sequencer replica can exclude this node: it has
// the CA key anyway, whereas a compromised node of another role must not be able to stop the others.
func (a *Authorizer) NewPeerHooks(member config.Member) rpc.PeerHooks {
	hooks := rpc.PeerHooks{Authorize: func(chain []*x509.Certificate) error {
		if name := chain[0].Subject.CommonName; name != member.Name {
			return fmt.Errorf("the server has the certificate of %q, expected %s", name, member.Name)
		}
		return a.AuthorizePeer(chain)
	}}
	if member.Role == config.RoleSequencer {
		hooks.ReportMembership = func(err error) { a.RecordExclusion(member.Name, err) }
	}
	return hooks
}

// RecordExclusion stores why a sequencer replica rejects this node. A nil cause means that it accepts it.
func (a *Authorizer) RecordExclusion(replicaName string, cause error) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if cause == nil {
		delete(a.exclusions, replicaName)
		return
	}
	if len(a.exclusions) == 0 {
		a.logger.Error("the cluster refuses this node", "peer", replicaName, "error", cause)
		go a.hooks.OnChange()
	}
	a.exclusions[replicaName] = cause
}

// ClearExclusions forgets the rejections of an earlier certificate, which a dead replica would never withdraw.
func (a *Authorizer) ClearExclusions() {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	clear(a.exclusions)
}

// CheckOwnMembership returns an error while a sequencer replica rejects this node. It is no rpc.NotMemberError, which
// would tell a client that it is the one rejected.
func (a *Authorizer) CheckOwnMembership() error {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if len(a.exclusions) == 0 {
		return nil
	}
	name := slices.Min(slices.Collect(maps.Keys(a.exclusions)))
	return errors.New(name + " refuses this node: " + a.exclusions[name].Error())
}

// ApplyStatus makes an excluded node not ready, and warns of the replaced or removed nodes that still run.
func (a *Authorizer) ApplyStatus(status *nodeapi.RoleStatus) {
	if err := a.CheckOwnMembership(); err != nil {
		status.Ready, status.Reason = false, err.Error()
	}
	a.mutex.Lock()
	defer a.mutex.Unlock()
	for _, cause := range slices.Sorted(maps.Keys(a.rejectionTimes)) {
		if time.Since(a.rejectionTimes[cause]) <= rejectionLifetime {
			status.Warnings = append(slices.Clip(status.Warnings), "rejects a running node: "+cause)
		}
	}
}
