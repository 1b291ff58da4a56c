package e2e

import (
	"fmt"
	"path"
	"slices"
	"syscall"
	"testing"

	"heliotrope.example/mtca/internal/acmeclient"
	"heliotrope.example/mtca/internal/api/sequencerapi"
	"heliotrope.example/mtca/internal/config"
	"heliotrope.example/mtca/internal/testcluster"
	"heliotrope.example/mtca/internal/testutil"
)

// waitForOneRecord waits until flags select exactly one record of event, which must have the account and the order.
func (a auditor) waitForOneRecord(event string, owner *testcluster.Subscriber, orderURL string, flags ...string) {
	a.t.Helper()
	testutil.WaitUntil(a.t, testcluster.Timeout, func() error {
		entries := a.find(append([]string{"--event", event}, flags...)...)
		if len(entries) != 1 || entries[0].Account != path.Base(owner.Account.URL) || entries[0].Order != path.Base(orderURL) {
			return fmt.Errorf("%s %v finds %v, expected one record of order %s", event, flags, entries, orderURL)
		}
		return nil
	})
}

func TestEachCertificateOfACompromisedKeyHasItsRecords(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, "--shards", "1")
	a, owner, key, ctx := auditor{t, cluster.GetNode("frontend-1").ConfigFile}, cluster.NewSubscriber(t), generateKey(t), t.Context()
	names, orders := []string{"reported.test", "other.test", "uncertified.test"}, make([]*acmeclient.Order, 3)
	for index, name := range names {
		orders[index] = testutil.Must(owner.PrepareOrder(ctx, name))
	}
	for index, order := range orders[:2] {
		testutil.RequireNoError(t, owner.Client.Finalize(ctx, owner.Account, order, createCSR(key, names[index])))
	}
	download := testutil.Must(owner.Client.DownloadCertificate(ctx, owner.Account, orders[0].Certificate, ""))
	reported := testutil.Must(testcluster.VerifyPEM(cluster.NewVerifier(t), download.PEM, names[0]))
	mirrors := cluster.ListNames(config.RoleMirror)[:3]
	cluster.SignalNodes(syscall.SIGSTOP, mirrors...)
	testutil.Must(owner.Client.Post(ctx, owner.Account, orders[2].Finalize, newFinalizeRequest(key, names[2]), nil))
	// The command waits until the third entry is logged.
	cluster.RunCommand("admin", "incident", "create", "--name", "test", "--domain", "test", "--dry-run", "--config", cluster.GetNode("sequencer-1").ConfigFile)
	testutil.RequireNoError(t, owner.Client.RevokeCertificate(ctx, testutil.Must(acmeclient.NewAccount(key)), reported.Certificate.Raw, sequencerapi.ReasonKeyCompromise))
	for index, name := range names {
		a.waitForOneRecord("certificate-revoked", owner, orders[index].URL, "--name", name)
	}
	a.requireText([]string{"--name", names[1]}, `"cause":"blocked key"`)
	cluster.SignalNodes(syscall.SIGCONT, mirrors...)
	for _, event := range []string{"certificate-issued", "issuance-refused"} {
		a.waitForOneRecord(event, owner, orders[2].URL, "--name", names[2])
	}
	checkEqual(t, "the number of records of revocations", len(a.find("--event", "certificate-revoked")), len(names))
}

func TestRecordOfARevocationFollowsFromItsCommit(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, "--shards", "1")
	a, owner := auditor{t, cluster.GetNode("frontend-1").ConfigFile}, cluster.NewSubscriber(t)
	certificate := obtainCertificate(t, owner, "revoked.test")
	shards := cluster.ListNames(config.RoleShard)
	cluster.KillNodes(shards...)
	runSequencerCommand(cluster, "revoke", "--serial", formatSerial(certificate))
	stopped := cluster.ListNames(config.RoleSequencer, config.RoleFrontend) // No process that has seen the reply remains.
	cluster.KillNodes(stopped...)
	cluster.StartNodes(slices.Concat(stopped, shards)...)
	cluster.WaitUntilReady()
	a.waitForOneRecord("certificate-revoked", owner, certificate.Order.URL, "--name", "revoked.test")
}
