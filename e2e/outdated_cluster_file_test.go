package e2e

import (
	"fmt"
	"net/http"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"heliotrope.example/mtca/internal/acme"
	"heliotrope.example/mtca/internal/acmeclient"
	"heliotrope.example/mtca/internal/api/sequencerapi"
	"heliotrope.example/mtca/internal/api/shardapi"
	"heliotrope.example/mtca/internal/config"
	"heliotrope.example/mtca/internal/provision"
	"heliotrope.example/mtca/internal/testcluster"
	"heliotrope.example/mtca/internal/testutil"
)

// stopDuringChange stops the named nodes, calls change, and starts them with their earlier files. copyFiles gives them the current ones.
func stopDuringChange(t *testing.T, cluster *testcluster.Cluster, names []string, change func(runningNames []string)) (copyFiles func()) {
	saveFiles := func() (restore func()) {
		texts := make(map[string]string)
		for _, name := range names {
			for _, file := range []string{"cluster.toml", provision.TrustFile} {
				filePath := filepath.Join(filepath.Dir(cluster.GetNode(name).ConfigFile), file)
				texts[filePath] = readText(t, filePath)
			}
		}
		return func() {
			for filePath, text := range texts {
				writeText(t, filePath, text)
			}
		}
	}
	cluster.StopNodes(names...)
	restoreEarlierFiles := saveFiles()
	change(slices.DeleteFunc(cluster.ListNames(), func(name string) bool { return slices.Contains(names, name) }))
	copyFiles = saveFiles()
	restoreEarlierFiles()
	cluster.StartNodes(names...)
	cluster.WaitUntilReady(names...)
	return copyFiles
}

func waitForOutdatedFault(t *testing.T, cluster *testcluster.Cluster, name, change string) {
	t.Helper()
	waitForCondition(t, name+" reports its outdated cluster file", func() bool {
		return strings.Contains(cluster.GetStatus(name).Fault, "cluster file is outdated: "+change)
	})
}

func requireUnavailable(t *testing.T, request string, err error) {
	t.Helper()
	if problem := findProblem(err); problem == nil || problem.Status != http.StatusServiceUnavailable {
		t.Errorf("%s has the error %v, expected status 503", request, err)
	}
}

func TestFrontendThatMissedAShardDeniesNoOrder(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, "--shards=1", ed25519Flag)
	cluster.RetryRequests = true
	ctx, nextAddress, subscriber := t.Context(), newAddressSource(cluster), cluster.NewSubscriber(t)
	var issued *testcluster.Certificate
	copyFiles := stopDuringChange(t, cluster, []string{"frontend-2"}, func(runningNames []string) {
		updateCluster(t, cluster, func(settings *config.Cluster) {
			shard := config.Shard{Standby: true}
			for range 3 {
				shard.Replicas = append(shard.Replicas, config.Machine{Address: nextAddress(), StatusListen: nextAddress()})
			}
			settings.Shards = append(settings.Shards, shard)
		})
		reloadNodes(t, cluster, runningNames...)
		cluster.StartNodes("shard-2-1", "shard-2-2", "shard-2-3")
		cluster.WaitForLeader("shard-2")
		updateCluster(t, cluster, func(settings *config.Cluster) { settings.Shards[1].Standby = false })
		reloadNodes(t, cluster, "frontend-1") // The other nodes still have the shard as a standby.
		var orderID shardapi.OrderID
		for index := 0; orderID.Shard() == 0; index++ {
			issued = obtainCertificate(t, subscriber, fmt.Sprintf("site-%d.test", index))
			orderID, _ = shardapi.ParseOrderID(path.Base(issued.Order.URL))
		}
	})
	waitForOutdatedFault(t, cluster, "frontend-2", "shard-2 receives orders")
	cluster.StopNodes("frontend-1")
	var account acme.Account
	testutil.Must(subscriber.Client.Post(ctx, subscriber.Account, subscriber.Account.URL, nil, &account))
	urls := []string{issued.Order.URL, issued.Order.Authorizations[0], issued.Order.Certificate, account.Orders}

	subscriber.Client.Retry = false
	for _, url := range urls {
		_, err := subscriber.Client.Post(ctx, subscriber.Account, url, nil, nil)
		requireUnavailable(t, url, err)
	}
	requireUnavailable(t, "the revocation", subscriber.Client.RevokeCertificate(ctx, subscriber.Account, issued.Certificate.Raw, 0))
	runRoutineChange(t, cluster, "frontend-2", 1, "cluster file is outdated", "evidence", "--serial", formatSerial(issued))
	runRoutineChange(t, cluster, "frontend-2", 1, "cluster file is outdated", "audit", "--name", issued.Certificate.DNSNames[0])

	copyFiles()
	reloadNodes(t, cluster, "frontend-2")
	checkEqual(t, "the fault after the reload", cluster.GetStatus("frontend-2").Fault, "")
	subscriber.Client.Retry = true
	for _, url := range urls {
		testutil.Must(subscriber.Client.Post(ctx, subscriber.Account, url, nil, nil))
	}
}

func TestNodesThatMissedAnActivationConfirmNoKeyCompromise(t *testing.T) {
	t.Parallel()
	k := startKeyChange(t)
	k.RetryRequests = true
	ctx := t.Context()
	first := k.obtainFrom(oldCAID, k.NewSubscriber(t), "first.test")
	var second *testcluster.Certificate
	copyFiles := stopDuringChange(t, k.Cluster, append(k.ListNames(config.RoleSequencer), "frontend-2"), func(runningNames []string) {
		k.addReserves("")
		k.activateSecondCA()
		reloadNodes(t, k.Cluster, runningNames...)
		k.waitUntilSecondCACanIssue()
		k.setNewShare(10, "--force") // A frontend that knows no CA with a share may never become ready.
		second = k.obtainFrom(newCAID, k.NewSubscriber(t), "site-31.test")
	})
	k.WaitForLeader("sequencer")
	client, signer := first.Owner.Client, testutil.Must(acmeclient.NewAccount(first.Key))
	k.StopNodes("frontend-1")
	testutil.Must(client.FetchRenewalInfo(ctx, formatCertificateID(first)))
	client.Retry = false
	_, err := client.FetchRenewalInfo(ctx, formatCertificateID(second))
	requireUnavailable(t, "the renewal information of the unknown CA", err)
	requireUnavailable(t, "the report of the key", client.RevokeCertificate(ctx, signer, first.Certificate.Raw, sequencerapi.ReasonKeyCompromise))
	runRoutineChange(t, k.Cluster, "frontend-2", 1, "cluster file is outdated", "evidence", "--serial", formatSerial(second))

	t.Log("The only replica that has reloaded takes the leadership, and copies the key.")
	k.StartNodes("frontend-1")
	copyFiles()
	reloadNodes(t, k.Cluster, "frontend-2", "sequencer-3")
	waitForOutdatedFault(t, k.Cluster, "sequencer-1", "CA "+newCAID+" has been activated")
	waitForCondition(t, "sequencer-3 leads", func() bool { return k.GetStatus("sequencer-3").Leader })
	client.Retry = true
	checkRejection(t, client.RevokeCertificate(ctx, signer, first.Certificate.Raw, sequencerapi.ReasonKeyCompromise), acme.AlreadyRevoked, "")
}

func TestShardLeaderThatMissedAnActivationTransfersLeadership(t *testing.T) {
	t.Parallel()
	k := startKeyChange(t)
	k.RetryRequests = true
	k.addReserves("")
	outdatedName := k.WaitForLeader("shard-1")
	reloadNodes(t, k.Cluster, slices.DeleteFunc(k.activateSecondCA(), func(name string) bool { return name == outdatedName })...)
	k.waitUntilSecondCACanIssue()
	k.setNewShare(100, "--force")
	waitForOutdatedFault(t, k.Cluster, outdatedName, "CA "+newCAID+" has been activated")
	k.obtainFrom(newCAID, k.NewSubscriber(t), "site.test")
}
