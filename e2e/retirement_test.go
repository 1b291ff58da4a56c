package e2e

import (
	"encoding/binary"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"heliotrope.example/mtca/internal/config"
	"heliotrope.example/mtca/internal/devcluster"
	"heliotrope.example/mtca/internal/shard/shardapi"
	"heliotrope.example/mtca/internal/sim/chaos"
	"heliotrope.example/mtca/internal/testutil"
)

func (r *faultRun) getNode(name string) devcluster.Node {
	return r.Endpoints.Nodes[slices.IndexFunc(r.Endpoints.Nodes, func(node devcluster.Node) bool { return node.Name == name })]
}

// The successor is set before the first order, which saves the wait of 10 days. The shard has half of the load's accounts.
func TestNodesAndAShardRetireUnderLoad(t *testing.T) {
	t.Parallel()
	setSuccessor := func(settings *config.Cluster) { settings.Shards[0].Successor = 2 }
	retireShard := func(settings *config.Cluster) { settings.Shards[0].Retired = true }
	result := recordFaultRunWith(t, chaos.Config{DevFlags: []string{"--shards=2"}, Preparation: func(controls *chaos.Controls) {
		r := &faultRun{controls, t}
		r.checkUpdateIsRefused(func(settings *config.Cluster) { settings.Shards[0].Successor = 1 }, "shards[1].successor = 1: expected")
		r.checkUpdateIsRefused(func(settings *config.Cluster) {
			setSuccessor(settings)
			retireShard(settings)
		}, "set only successor first")
		r.changeSetting(setSuccessor)
	}}, func(r *faultRun) {
		r.waitForEntries(100)
		if output := r.runCommand("admin", "move-shard", "--yes", "--config", r.getNode("shard-1-1").ConfigFile); !strings.Contains(output, "records to shard-2") {
			t.Errorf("move-shard printed %q", output)
		}
		r.waitForEntries(100)
		_, removed := r.changeSetting(retireShard)
		testutil.RequireNoError(t, r.StopNodes(removed...))
		r.waitForEntries(100)

		testutil.RequireNoError(t, r.StopNodes(r.getNode("frontend-2"), r.getNode("reader-2")))
		r.changeSetting(func(settings *config.Cluster) {
			settings.Frontends[1].Retired, settings.Readers[1].Retired = true, true
		})
		r.waitUntilIssuing()
		r.runCommand("status", "--config", r.getNode("frontend-1").ConfigFile, "--wait=1m")
	}, "--rate=50", "--order-timeout=60s")
	requireNoFailedOrder(t, result)
}

// restartWithClockOffset restarts all nodes with a clock that is ahead by offset.
func (s *acmeServer) restartWithClockOffset(t *testing.T, offset time.Duration) {
	program := testutil.Must(chaos.BuildWithClockOffset(t.Context(), "..", t.TempDir()))
	s.KillNodes(s.ListNames()...)
	for _, node := range s.Nodes {
		node.Command[0] = program
		testutil.RequireNoError(t, os.WriteFile(node.ConfigFile+".clock", binary.LittleEndian.AppendUint64(nil, uint64(offset/time.Second)), 0o644))
	}
	s.StartNodes(s.ListNames()...)
	s.WaitUntilReady()
}

func TestShardWithCertificatesRetiresAfterTheyHaveExpired(t *testing.T) {
	t.Parallel()
	if err := chaos.CheckClockFaults(); err != nil {
		t.Skip(err)
	}
	s := startACMEServer(t, "--shards=2")
	owner := s.newAccountOnShard(t, 0)
	frontendFile, shardFile := s.GetNode("frontend-1").ConfigFile, s.GetNode("shard-1-1").ConfigFile
	s.RunCommand("admin", "set-override", "--config", frontendFile, "--limit=certificates_per_domain", "--subject=kept.test", "--count=7")
	name, certificate := "", owner.obtain(t, "first.test")
	for index := 0; name == "" || getOrderShard(s.fetchEvidence(t, certificate).Order) != 0; index++ {
		name = fmt.Sprint("site", index, ".test")
		certificate = owner.obtain(t, name)
	}
	evidence := s.fetchEvidence(t, certificate)
	changeSetting := func(edit func(*config.Shard)) {
		updateCluster(t, s.Cluster, func(settings *config.Cluster) { edit(&settings.Shards[0]) })
		reloadNodes(t, s.Cluster, s.ListNames()...)
		s.WaitUntilReady()
	}
	checkCommandFails(t, s.Program, []string{"admin", "move-shard", "--config", shardFile}, "has no successor")

	t.Log("With a successor, the shard gets no order, not even a renewal, and its certificates can be revoked.")
	changeSetting(func(shard *config.Shard) { shard.Successor = 2 })
	renewal := newReplacement(certificate, name)
	checkEqual(t, "shard of the renewal", getOrderShard(owner.createOrder(t, renewal).URL), 1)
	checkEqual(t, "status of a second renewal", s.post(t, owner.signer, owner.Client.Directory.NewOrder, renewal).StatusCode, http.StatusConflict)
	checkEqual(t, "shard of a new order", getOrderShard(owner.prepare(t, name).URL), 1)
	checkEqual(t, "status of the revocation", s.revoke(t, owner.signer, certificate, 0).StatusCode, http.StatusOK)
	checkCommandFails(t, s.Program, []string{"admin", "move-shard", "--yes", "--config", shardFile}, "shard-1 has orders that are kept until")

	t.Log("Nodes refuse a retirement before the move, and the operator withdraws it.")
	shardNodes := slices.Clone(s.Nodes)
	updateCluster(t, s.Cluster, func(settings *config.Cluster) { settings.Shards[0].Retired = true })
	for _, name := range []string{"frontend-1", "sequencer-1"} {
		checkCommandFails(t, s.Program, []string{"admin", "reload", "--config", s.GetNode(name).ConfigFile}, "shard-2 lacks its records")
	}
	s.Nodes = shardNodes
	updateCluster(t, s.Cluster, func(settings *config.Cluster) { settings.Shards[0].Retired = false }) // The restart applies it.

	s.restartWithClockOffset(t, shardapi.OrderRetention+time.Hour)
	for range 2 { // The second run would not ask if the first had moved the records.
		command := exec.CommandContext(t.Context(), s.Program, "admin", "move-shard", "--config", shardFile)
		if output, _ := command.CombinedOutput(); command.ProcessState.ExitCode() != 2 || !strings.Contains(string(output), "records of shard-1 to shard-2") {
			t.Fatalf("the unconfirmed move ended with %v, expected exit status 2 and a preview:\n%s", command.ProcessState, output)
		}
	}
	s.RunCommand("admin", "move-shard", "--yes", "--config", shardFile)
	s.RunCommand("admin", "move-shard", "--config", shardFile) // A complete move needs no confirmation.
	s.RunCommand("admin", "copy-audit", "--config", frontendFile, "--from=1", "--to=2")
	shardNodes = slices.DeleteFunc(slices.Clone(s.Nodes), func(node devcluster.Node) bool { return node.Group != "shard-1" })
	changeSetting(func(shard *config.Shard) { shard.Retired = true })
	for _, node := range shardNodes {
		testutil.RequireNoError(t, s.Child.StopNode(node, syscall.SIGTERM))
	}
	s.RunCommand("status", "--config", frontendFile, "--wait=1m", "--require=healthy")

	checkEqual(t, "account of the key", s.findAccount(t, owner.key), owner.url)
	checkEqual(t, "evidence", fmt.Sprint(s.fetchEvidence(t, certificate).Order, len(s.fetchEvidence(t, certificate).Validations)), fmt.Sprint(evidence.Order, 1))
	if output := s.RunCommand("admin", "audit", "--config", frontendFile, "--name", name); !strings.Contains(output, path.Base(evidence.Order)) {
		t.Errorf("the audit trail lacks the order %s:\n%s", evidence.Order, output)
	}
	order := owner.prepare(t, "after.test")
	if urls, _ := s.listOrders(t, owner); slices.Index(urls, order.URL) != len(urls)-1 {
		t.Errorf("the account lists the orders %q, expected %s once, at the end", urls, order.URL)
	}
	if output := s.RunCommand("admin", "list-overrides", "--config", frontendFile); !strings.Contains(output, "kept.test") {
		t.Errorf("the overrides are %q, expected that of kept.test", output)
	}
}

func getOrderShard(url string) uint16 {
	id, _ := shardapi.ParseOrderID(path.Base(url))
	return id.Shard()
}
