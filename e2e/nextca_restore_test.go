package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"testing"

	"heliotrope.example/mtca/internal/backup"
	"heliotrope.example/mtca/internal/config"
	"heliotrope.example/mtca/internal/testcluster"
	"heliotrope.example/mtca/internal/testutil"
	"heliotrope.example/mtca/verify"
)

func TestRestoreAndBulkRevocationAcrossAChangeOfCA(t *testing.T) {
	t.Parallel()
	directory := filepath.Join(t.TempDir(), "mount")
	testutil.RequireNoError(t, os.Mkdir(directory, 0o700))
	cluster := testcluster.Start(t, "--shards=1", "--frontends=1",
		testcluster.WithSettings(t, fmt.Sprintf("[backup]\ndirectory = %q\n[[ca.successors]]\nid = %q\n", directory, successorID)))
	subscriber, replicas := cluster.NewSubscriber(t), cluster.ListNames(config.RoleSequencer)
	admin := func(command string, flags ...string) []string {
		return append([]string{"admin", command, "--config", cluster.GetNode(replicas[0]).ConfigFile}, flags...)
	}
	waitForHalt := func(pattern string) {
		waitForCondition(t, "the sequencer halts because "+pattern, func() bool {
			return regexp.MustCompile("rollback detected: .*(" + pattern + ")").MatchString(cluster.GetStatus(replicas[0]).Reason)
		})
	}
	former := obtainCertificate(t, subscriber, "selected.test")
	waitUntilBackedUp(t, cluster.Nodes)
	testutil.RequireNoError(t, os.Rename(directory, directory+".unmounted"))
	waitForBackup(t, cluster.Nodes, func(status *backup.Status) bool { return status.Error != "" })
	repeatUntilOutput(t, "issues", admin("next-ca", "--to", successorID, "--yes")...)
	unrelated, revoked := obtainCertificate(t, subscriber, "unrelated.test"), obtainCertificate(t, subscriber, "revoked.test")
	cluster.RunCommand(admin("revoke", "--ca", successorID, "--serial", revoked.Serial.Format())...)
	waitUntilCRLRevokes(t, cluster.NewVerifier(t), revoked)

	t.Log("The backup predates the move.")
	cluster.KillNodes(replicas...)
	testutil.RequireNoError(t, os.Rename(directory+".unmounted", directory))
	for _, name := range replicas {
		testutil.RequireNoError(t, os.RemoveAll(cluster.GetNode(name).DataDirectory))
	}
	cluster.RunCommand(admin("restore-backup")...)
	cluster.StartNodes(replicas...)
	acceptDataLoss(t, cluster, replicas[0])
	waitForHalt("holds log 6")
	cluster.RunCommand(admin("restore-log")...)
	waitForHalt("holds log 6")
	repeatUntilOutput(t, "issues", admin("next-ca", "--to", successorID, "--abandon", "--yes")...)
	waitForHalt("log 6 has|of log 6")
	cluster.RunCommand(admin("restore-log")...)
	cluster.WaitUntilReady()
	later := obtainCertificate(t, subscriber, "selected.test")
	checkIssuer(t, later, successorID)
	checkEqual(t, "serial number after the restore", later.Serial, revoked.Serial+1)

	t.Log("The output of a dry run names the same certificates when it is read as a file.")
	file := filepath.Join(t.TempDir(), "serials.txt")
	writeText(t, file, cluster.RunCommand(admin("revoke", "--name", "selected.test", "--dry-run")...))
	checkCommandFails(t, cluster.Program, admin("revoke", "--serials-file", file, "--ca", successorID, "--yes"), "not a serial number of CA")
	cluster.RunCommand(admin("revoke", "--serials-file", file, "--yes")...)
	for _, certificate := range []*testcluster.Certificate{former, revoked, later} {
		waitUntilCRLRevokes(t, cluster.NewVerifier(t), certificate)
	}
	snapshot := filepath.Join(t.TempDir(), "snapshot.json")
	cluster.RunCommand("snapshot", "--trust", cluster.TrustConfig, "--out", snapshot)
	cluster.RunCommand("verify", "--trust", cluster.TrustConfig, "--snapshot", snapshot, saveCertificate(t, unrelated.PEM))
	active := testutil.Must(verify.LoadSnapshot(snapshot)).Revocations.ActiveSuccessors
	checkEqual(t, "active successors", fmt.Sprint(active), "["+successorID+"]")
}
