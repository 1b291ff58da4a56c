package e2e

import (
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"heliotrope.example/mtca/internal/acme"
	"heliotrope.example/mtca/internal/acmeclient"
	"heliotrope.example/mtca/internal/backup"
	"heliotrope.example/mtca/internal/config"
	"heliotrope.example/mtca/internal/devcluster"
	"heliotrope.example/mtca/internal/sim/chaos"
	"heliotrope.example/mtca/internal/testcluster"
	"heliotrope.example/mtca/internal/testutil"
	"heliotrope.example/mtca/internal/tilestore/s3archive/s3test"
)

// The tests in this file follow docs/backup.md.

// waitForBackup waits until the leader of each group in nodes has a status that satisfies isExpected.
func waitForBackup(t *testing.T, nodes []devcluster.Node, isExpected func(*backup.Status) bool) {
	t.Helper()
	testutil.WaitUntil(t, testcluster.Timeout, func() error {
		statuses, isSatisfied := devcluster.CollectStatuses(t.Context(), nodes), map[string]bool{}
		for _, status := range statuses {
			isSatisfied[status.Group] = isSatisfied[status.Group] || status.Group == "" || status.Backup != nil && isExpected(status.Backup)
		}
		if slices.Contains(slices.Collect(maps.Values(isSatisfied)), false) {
			return fmt.Errorf("the statuses are %+v", statuses)
		}
		return nil
	})
}

func waitUntilBackedUp(t *testing.T, nodes []devcluster.Node) {
	t.Helper()
	startTime := time.Now()
	waitForBackup(t, nodes, func(status *backup.Status) bool { return status.Time.After(startTime) })
}

func (r *faultRun) runAdmin(command string, node devcluster.Node, flags ...string) string {
	r.t.Helper()
	return runProgram(r.t, "", testcluster.BuildProgram(r.t, "mtca"), append([]string{"admin", command, "--config", node.ConfigFile}, flags...)...)
}

// enableBackup reloads the replicas, each of which has its own copy of the cluster file, with a new directory.
func (r *faultRun) enableBackup(directory string) {
	for _, node := range slices.Concat(r.listGroup("sequencer"), r.listGroup("shard-1")) {
		settings := testutil.Must(config.LoadNode(node.ConfigFile))
		settings.Cluster.Backup.Directory = directory
		testutil.RequireNoError(r.t, os.WriteFile(settings.Files.Cluster, testutil.Must(settings.Cluster.Marshal()), 0o600))
		r.runAdmin("reload", node)
	}
	waitUntilBackedUp(r.t, r.Endpoints.Nodes)
}

// restoreGroup erases all disks of a killed group, and restores its second replica.
func (r *faultRun) restoreGroup(killed *chaos.ActiveFault) (restored devcluster.Node) {
	for _, node := range killed.Nodes {
		testutil.RequireNoError(r.t, os.RemoveAll(node.DataDirectory))
	}
	restored = killed.Nodes[1]
	r.t.Log(r.runAdmin("restore-backup", restored))
	r.repairFaults(killed)
	r.waitForReason([]devcluster.Node{restored}, "--accept-data-loss")
	r.runAdmin("override-floor", restored, "--accept-data-loss")
	return restored
}

func TestBackupSurvivesFaultsAndRestoresTheSequencer(t *testing.T) {
	t.Parallel()
	directory := filepath.Join(t.TempDir(), "mount")
	testutil.RequireNoError(t, os.Mkdir(directory, 0o700))
	requireEveryPromise(t, recordFaultRun(t, func(r *faultRun) {
		r.enableBackup(directory)
		r.repairFaults(r.injectFault("kill", "sequencer:leader", "shard:leader"))
		r.waitUntilIssuing()
		waitUntilBackedUp(t, r.Endpoints.Nodes)
		r.runAdmin("restore-backup", r.listGroup("shard-1")[0], "--dry-run")

		testutil.RequireNoError(t, os.Rename(directory, directory+".unmounted"))
		waitForBackup(t, r.Endpoints.Nodes, func(status *backup.Status) bool { return strings.Contains(status.Error, "no such file") })
		r.waitForEntries(100) // No backup has these.
		killed := r.injectFault("kill", "sequencer")
		testutil.RequireNoError(t, os.Rename(directory+".unmounted", directory))
		restored := r.restoreGroup(killed)
		r.waitForReason(killed.Nodes, "rollback detected")
		r.runAdmin("restore-log", restored)
		r.waitUntilIssuing()
		waitUntilBackedUp(t, r.Endpoints.Nodes)
		r.runAdmin("restore-backup", restored, "--dry-run")
	}))
}

// Without frontends the shard acknowledges nothing, so the restore must lose nothing at all.
func TestRestoredShardHasEveryWriteBeforeTheTimeOfItsBackup(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	requireEveryPromise(t, recordFaultRun(t, func(r *faultRun) {
		r.enableBackup(directory)
		r.waitForEntries(200)
		frontends := r.injectFault("kill", "frontend")
		waitUntilBackedUp(t, r.listGroup("shard-1"))
		r.restoreGroup(r.injectFault("kill", "shard"))
		r.repairFaults(frontends)
		r.waitUntilIssuing()
	}))
}

// replaceShardReplicas moves shard-1 from the replicas 1, 2 and 3 to 3, 4 and 5.
func replaceShardReplicas(t *testing.T, cluster *testcluster.Cluster) {
	nextAddress, oldNames := newAddressSource(cluster), cluster.ListNames()
	updateCluster(t, cluster, func(settings *config.Cluster) {
		shard := &settings.Shards[0]
		shard.Replicas[0].Standby, shard.Replicas[1].Standby = true, true
		for range 2 {
			shard.Replicas = append(shard.Replicas, config.Machine{Address: nextAddress(), StatusListen: nextAddress()})
		}
	})
	reloadNodes(t, cluster, oldNames...)
	cluster.StartNodes("shard-1-4", "shard-1-5")
	cluster.RunCommand("status", "--config", cluster.GetNode("frontend-1").ConfigFile, "--require", "healthy", "--wait", testcluster.Timeout.String())
	cluster.StopNodes("shard-1-1", "shard-1-2")
	updateCluster(t, cluster, func(settings *config.Cluster) {
		for index := range 2 {
			settings.Shards[0].Replicas[index].Standby, settings.Shards[0].Replicas[index].Retired = false, true
		}
	})
	reloadNodes(t, cluster, cluster.ListNames()...)
}

func TestRestoreFromS3KeepsLaterCertificatesRevocable(t *testing.T) {
	t.Parallel()
	server, ctx := s3test.Start(t), t.Context()
	cluster := testcluster.Start(t, "--shards", "1")
	subscriber, deactivated := cluster.NewSubscriber(t), cluster.NewSubscriber(t)
	secretFile := filepath.Join(t.TempDir(), "secret")
	testutil.RequireNoError(t, os.WriteFile(secretFile, []byte(server.Config.SecretAccessKey+"\n"), 0o600))
	load := cluster.StartLoad(t, false)
	updateCluster(t, cluster, func(settings *config.Cluster) {
		settings.Backup.S3 = config.BackupS3{
			Endpoint: server.Config.Endpoint, Region: server.Config.Region, Bucket: server.Config.Bucket, Prefix: "production/backup",
			AccessKeyID: server.Config.AccessKeyID, SecretKeyFile: secretFile,
		}
	})
	reloadNodes(t, cluster, cluster.ListNames()...)
	waitUntilBackedUp(t, cluster.Nodes)
	replaceShardReplicas(t, cluster)
	earlier := obtainCertificate(t, subscriber, "earlier.test")
	ready := testutil.Must(subscriber.PrepareOrder(ctx, "ready.test"))
	testutil.Must(deactivated.Client.Post(ctx, deactivated.Account, deactivated.Account.URL, acme.AccountRequest{Status: acme.StatusDeactivated}, nil))
	waitUntilBackedUp(t, cluster.Nodes)
	if output := cluster.RunCommand("status", "--config", cluster.GetNode("frontend-1").ConfigFile); !strings.Contains(output, "The backup of shard-1 is ") {
		t.Errorf("the status lacks the backup's age:\n%s", output)
	}

	t.Log("Issuance goes on while the bucket hangs.")
	replicas := cluster.ListNames(config.RoleShard)
	updateCluster(t, cluster, func(settings *config.Cluster) { settings.Backup.S3.Prefix = "elsewhere" }) // No late write reaches the backup.
	reloadNodes(t, cluster, replicas...)
	testutil.RequireNoError(t, server.Process.Signal(syscall.SIGSTOP))
	retried := *ready
	finalized := testutil.Must(subscriber.CompleteOrder(ctx, ready))
	later, duplicate := obtainCertificate(t, subscriber, "later.test"), obtainCertificate(t, subscriber, "later.test")
	load.WaitForProgress()
	certificates := append(load.Stop(), earlier, finalized, later, duplicate)

	updateCluster(t, cluster, func(settings *config.Cluster) { settings.Backup.S3.Prefix = "production/backup" })
	restored := cluster.GetNode("shard-1-5")
	arguments := []string{"admin", "restore-backup", "--config", restored.ConfigFile}
	cluster.KillNodes(replicas...)
	testutil.RequireNoError(t, server.Process.Signal(syscall.SIGCONT))
	before := testutil.ReadTree(t, restored.DataDirectory)
	checkCommandFails(t, cluster.Program, arguments, "is not empty")
	if !maps.Equal(before, testutil.ReadTree(t, restored.DataDirectory)) {
		t.Error("a refused restore has changed the data directory")
	}
	for _, name := range replicas {
		testutil.RequireNoError(t, os.RemoveAll(cluster.GetNode(name).DataDirectory))
	}
	checkCommandFails(t, cluster.Program, append(arguments, "--generation", "yesterday"), `no generation "yesterday"`)
	if output := cluster.RunCommand(arguments...); !strings.Contains(output, "deactivated or suspended after that time is active again") {
		t.Errorf("the restore does not say what is lost:\n%s", output)
	}
	cluster.StartNodes(replicas...)
	acceptDataLoss(t, cluster, restored.Name)
	cluster.WaitUntilReady()
	// A repetition would expire the open orders of the healthy shard.
	checkCommandFails(t, cluster.Program, []string{"admin", "override-floor", "--config", restored.ConfigFile, "--accept-data-loss"}, "nothing was changed")
	trail := auditor{t, cluster.GetNode("frontend-1").ConfigFile}
	trail.requireEvents("order-created validation-succeeded certificate-issued", "--name", "earlier.test")

	if _, err := deactivated.PrepareOrder(ctx, "deactivated.test"); err == nil || !strings.Contains(err.Error(), "deactivated") {
		t.Errorf("an order of the deactivated account returned %v", err)
	}
	if _, err := subscriber.CompleteOrder(ctx, &retried); err == nil || !strings.Contains(err.Error(), "the order has expired") {
		t.Errorf("the second finalization returned %v, expected an expired order", err)
	}
	download := testutil.Must(subscriber.Client.DownloadCertificate(ctx, subscriber.Account, earlier.Order.Certificate, acme.MediaTypeChain))
	if string(download.PEM) != string(earlier.PEM) {
		t.Error("the certificate from before the backup has changed")
	}
	trail.requireEvents("", "--name", "later.test")
	id := formatCertificateID(later)
	testutil.Must(subscriber.Client.FetchRenewalInfo(ctx, id))
	renewal := testutil.Must(subscriber.Client.CreateOrder(ctx, subscriber.Account, acme.OrderRequest{Identifiers: later.Order.Identifiers, Replaces: id}))
	testutil.RequireNoError(t, subscriber.Client.Authorize(ctx, subscriber.Account, renewal, subscriber.Solver))
	certificates = append(certificates, testutil.Must(subscriber.CompleteOrder(ctx, renewal)))
	trail.requireEvents("order-created validation-succeeded certificate-issued", "--name", "later.test")
	if err := subscriber.Client.RevokeCertificate(ctx, testutil.Must(acmeclient.NewAccount(earlier.Key)), later.Certificate.Raw, 1); err == nil {
		t.Error("another key has revoked a certificate")
	}
	if err := subscriber.Client.RevokeCertificate(ctx, subscriber.Account, finalized.Certificate.Raw, 0); err == nil {
		t.Error("an authorization from before the restore has revoked a certificate")
	}
	testutil.RequireNoError(t, subscriber.Client.RevokeCertificate(ctx, subscriber.Account, duplicate.Certificate.Raw, 0))
	for _, certificate := range []*testcluster.Certificate{earlier, finalized, later} {
		testutil.RequireNoError(t, subscriber.Client.RevokeCertificate(ctx, testutil.Must(acmeclient.NewAccount(certificate.Key)), certificate.Certificate.Raw, 1))
	}
	checkOneEntryPerCertificate(t, cluster, append(certificates, cluster.StartLoad(t, false).Stop()...))
}
