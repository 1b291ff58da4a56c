package e2e

import (
	"net/netip"
	"os"
	"slices"
	"strings"
	"testing"

	"heliotrope.example/mtca/internal/acme"
	"heliotrope.example/mtca/internal/config"
	"heliotrope.example/mtca/internal/testcluster"
	"heliotrope.example/mtca/internal/testutil"
)

// releasedProgramVariable names the mtca of the last release. `make test-upgrade` builds it.
const releasedProgramVariable = "MTCA_RELEASED_PROGRAM"

// upgradeRun is a cluster of the last release under a recorded load. Cluster.Program is the current mtca.
type upgradeRun struct {
	*testcluster.Cluster
	t               *testing.T
	releasedProgram string
	load            *recordedLoad

	owner *testcluster.Subscriber
	// kept holds certificates that are not revoked, the oldest first.
	kept, revoked []*testcluster.Certificate
}

func startUpgradeRun(t *testing.T, workloadFlags ...string) *upgradeRun {
	r := &upgradeRun{t: t, releasedProgram: os.Getenv(releasedProgramVariable)}
	if r.releasedProgram == "" {
		t.Skipf("%s is not set; run make test-upgrade", releasedProgramVariable)
	}
	t.Parallel()
	program := testcluster.BuildProgram(t, "mtca")
	resolver := netip.AddrPortFrom(netip.MustParseAddr("127.0.0.1"), uint16(testutil.ReservePorts(t)))
	r.Cluster = testcluster.StartProgram(t, r.releasedProgram, "--landmark-interval=5s", "--resolver", resolver.String())
	r.Program = program
	r.load = startRecordedLoad(t, r.Cluster, resolver, workloadFlags...)
	r.owner = r.NewSubscriber(t)
	r.owner.Client.Retry = true
	r.kept = append(r.kept, r.obtain(r.owner, newOrderRequest("kept.test")))
	return r
}

func (r *upgradeRun) obtain(subscriber *testcluster.Subscriber, request acme.OrderRequest) *testcluster.Certificate {
	r.t.Helper()
	order, err := subscriber.Client.CreateOrder(r.t.Context(), subscriber.Account, request)
	testutil.RequireNoError(r.t, err)
	testutil.RequireNoError(r.t, subscriber.Client.Authorize(r.t.Context(), subscriber.Account, order, subscriber.Solver))
	certificate, err := subscriber.CompleteOrder(r.t.Context(), order)
	testutil.RequireNoError(r.t, err)
	recordCertificate(r.load.history, certificate.Certificate)
	return certificate
}

// renewAndRevoke replaces the newest kept certificate, which an earlier mix of versions has issued, and then revokes it.
func (r *upgradeRun) renewAndRevoke() {
	r.t.Helper()
	old := r.kept[len(r.kept)-1]
	testutil.Must(r.owner.Client.FetchRenewalInfo(r.t.Context(), formatCertificateID(old)))
	request := newReplacement(old, "kept.test")
	r.kept[len(r.kept)-1] = r.obtain(r.owner, request)
	_, err := r.owner.Client.CreateOrder(r.t.Context(), r.owner.Account, request)
	testutil.RequireNoError(r.t, checkProblemDetail(err, acme.AlreadyReplaced, ""))
	testutil.RequireNoError(r.t, r.owner.Client.RevokeCertificate(r.t.Context(), r.owner.Account, old.Certificate.Raw, reasonSuperseded))
	r.revoked = append(r.revoked, old)
}

func (r *upgradeRun) restartNode(name, program string) {
	r.StopNodes(name)
	r.GetNode(name).Command[0] = program
	r.StartNodes(name)
}

func (r *upgradeRun) waitForHealth(condition string) {
	r.t.Helper()
	r.RunCommand("status", "--config", r.GetNode("reader-1").ConfigFile, "--require", condition, "--wait", testcluster.Timeout.String())
}

func (r *upgradeRun) upgradeNodes(names ...string) {
	r.t.Helper()
	for _, name := range names {
		r.t.Log("Upgrading", name)
		r.restartNode(name, r.Program)
		r.WaitUntilReady(name)
		r.waitForHealth("ready")
		r.renewAndRevoke()
	}
}

// upgradeGroup lets each replica lead while the versions are mixed.
func (r *upgradeRun) upgradeGroup(group string) {
	r.t.Helper()
	r.upgradeNodes(group + "-1")
	r.visitLeaders(group, r.renewAndRevoke)
	r.upgradeNodes(group+"-2", group+"-3")
}

func (r *upgradeRun) upgradeRoles(roles ...config.Role) {
	r.t.Helper()
	for _, role := range roles {
		r.upgradeNodes(r.ListNames(role)...)
	}
}

func (r *upgradeRun) listAdminArguments(arguments ...string) []string {
	return slices.Concat([]string{"admin"}, arguments, []string{"--config", r.GetNode("frontend-1").ConfigFile})
}

func (r *upgradeRun) runAdmin(arguments ...string) string {
	r.t.Helper()
	return r.RunCommand(r.listAdminArguments(arguments...)...)
}

// visitLeaders calls visit once with each replica of group as the leader.
func (r *upgradeRun) visitLeaders(group string, visit func()) {
	for isVisited := map[string]bool{}; ; {
		leader := r.WaitForLeader(group)
		if !isVisited[leader] {
			isVisited[leader] = true
			visit()
		}
		if len(isVisited) == 3 {
			return
		}
		r.KillNodes(leader)
		r.WaitForLeader(group)
		r.StartNodes(leader)
		r.WaitUntilReady()
	}
}

// waitForUpgradedLeader lets an upgraded replica lead the sequencer, and notice that sequencer-1 is not.
func (r *upgradeRun) waitForUpgradedLeader() {
	for r.WaitForLeader("sequencer") == "sequencer-1" {
		r.restartNode("sequencer-1", r.releasedProgram)
		r.WaitUntilReady("sequencer-1")
	}
	waitForCondition(r.t, "the leader has an outdated peer", func() bool { return r.GetStatus(r.WaitForLeader("sequencer")).HasOutdatedPeer })
}

// compareReplicas requires the same answers from all replicas, which have applied the same commands with different versions.
func (r *upgradeRun) compareReplicas() {
	for _, shard := range []string{"1", "2"} {
		var expected string
		r.visitLeaders("shard-"+shard, func() {
			actual := r.runAdmin("audit", "--shard", shard, "--json", "--event", "account", "--event", "order", "--event", "validation", "--event", "certificate-issued")
			checkEqual(r.t, "the audit trail has a certificate", strings.Contains(actual, `"certificate-issued"`), true)
			for _, certificate := range r.revoked {
				actual += r.runAdmin("evidence", "--serial", formatSerial(certificate))
			}
			actual += r.runAdmin("revoke", "--account", r.owner.Account.URL, "--dry-run")
			if expected == "" {
				expected = actual
			}
			checkEqual(r.t, "the answers of shard "+shard, actual, expected)
		})
	}
	r.visitLeaders("sequencer", func() {
		// The CRLs that list this revocation are from the current leader's state.
		r.runAdmin("revoke", "--serial", formatSerial(r.kept[0]), "--reason", "superseded")
		r.revoked, r.kept = slices.Insert(r.revoked, 0, r.kept[0]), r.kept[1:]
		waitUntilInCRL(r.t, reasonSuperseded, r.revoked...)
	})
}

// keepCertificates adds one certificate for each replica of the sequencer to revoke in compareReplicas.
func (r *upgradeRun) keepCertificates() {
	for range r.ListNames(config.RoleSequencer) {
		r.kept = slices.Insert(r.kept, 0, r.obtain(r.owner, newOrderRequest("released.test")))
	}
}

// TestUpgradeFromTheRelease follows CHANGELOG.md.
func TestUpgradeFromTheRelease(t *testing.T) {
	t.Parallel()
	for name, flags := range map[string][]string{"pooled orders": nil, "storm mix": {"--storm-mix", "--rate=20"}} {
		t.Run(name, func(t *testing.T) {
			backupDirectory := t.TempDir() // It must outlast the cluster.
			r := startUpgradeRun(t, flags...)
			r.keepCertificates()
			other := r.NewSubscriber(t)
			byName, byAccount := r.obtain(r.owner, newOrderRequest("by-name.test")), r.obtain(other, newOrderRequest("by-account.test"))
			r.renewAndRevoke()

			r.upgradeGroup("sequencer")
			r.upgradeRoles(config.RoleReader)
			r.upgradeGroup("shard-1")
			r.upgradeGroup("shard-2")
			r.upgradeNodes("frontend-1")
			for _, command := range [][]string{
				{"suspend-account", "--account", other.Account.URL},
				{"set-override", "--limit", "orders_per_account", "--subject", other.Account.URL, "--count", "1"},
			} {
				checkCommandFails(t, r.Program, r.listAdminArguments(command...), "nothing was changed", "earlier version still runs on frontend-2")
			}
			checkCommandFails(t, r.Program, []string{"status", "--config", r.GetNode("frontend-1").ConfigFile, "--require", "healthy"}, "still runs on frontend-2")
			r.upgradeNodes("frontend-2")
			r.upgradeRoles(config.RoleMirror)
			updateCluster(t, r.Cluster, func(settings *config.Cluster) { settings.Backup.Directory = backupDirectory })
			reloadNodes(t, r.Cluster, r.ListNames()...)
			waitUntilBackedUp(t, r.Nodes)
			r.waitForHealth("healthy")

			r.runAdmin("suspend-account", "--account", other.Account.URL)
			r.runAdmin("revoke", "--account", other.Account.URL, "--reason", "superseded", "--yes")
			r.runAdmin("revoke", "--name", "by-name.test", "--reason", "superseded", "--yes")
			r.revoked = append(r.revoked, byName, byAccount)
			for _, certificate := range []*testcluster.Certificate{byName, byAccount} {
				r.runAdmin("evidence", "--serial", formatSerial(certificate))
				checkEqual(t, "the audit trail has the revocation", strings.Contains(r.runAdmin("audit", "--serial", formatSerial(certificate)), "revoke"), true)
			}
			r.load.stopAndCheck("--complete")
			r.compareReplicas()
		})
	}
}

func TestUpgradeInTheWrongOrderGivesNoWrongAnswer(t *testing.T) {
	r := startUpgradeRun(t)
	r.keepCertificates()
	for _, role := range []config.Role{config.RoleShard, config.RoleReader, config.RoleSequencer} {
		names := r.ListNames(role)
		r.upgradeNodes(names[1:]...)
		frontend := r.GetNode("frontend-1")
		serveArguments := []string{"serve", "--config", frontend.ConfigFile}
		r.StopNodes(frontend.Name)
		checkCommandFails(t, r.Program, serveArguments, "an earlier version still runs on ", "upgrade the frontends after")
		if role == config.RoleSequencer {
			r.waitForUpgradedLeader()
			r.StopNodes(names[0])
			checkCommandFails(t, r.Program, serveArguments, names[0]+" is down")
			r.StartNodes(names[0])
		}
		r.StartNodes(frontend.Name)
		r.WaitUntilReady()
		r.upgradeNodes(names[0])
	}
	r.upgradeRoles(config.RoleMirror, config.RoleFrontend)
	r.waitForHealth("healthy")
	r.load.stopAndCheck("--complete")
	r.compareReplicas()
}
