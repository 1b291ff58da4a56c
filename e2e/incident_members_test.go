package e2e

import (
	"os/exec"
	"testing"

	"heliotrope.example/mtca/internal/config"
	"heliotrope.example/mtca/internal/testcluster"
)

// After the rollback only the mirrors have the later certificates, so they are in the abandoned record of a closed log.
func TestIncidentIncludesTheCertificatesOfAnAbandonedRecord(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, "--shards=1", "--frontends=1")
	cluster.RetryRequests = true
	subscriber, checkCommand := cluster.NewSubscriber(t), newAdminCommandChecker(t, cluster)
	earlier := obtainCertificate(t, subscriber, "earlier.site.test")
	rollBack := backUpNodes(t, cluster, cluster.ListNames(config.RoleWALArchive, config.RoleSequencer, config.RoleReader))
	later := obtainCertificate(t, subscriber, "later.site.test")
	cluster.WaitUntilLogged([]*testcluster.Certificate{earlier, later})
	rollBack()
	waitForSequencerHalt(t, cluster)
	waitForCondition(t, "recover succeeds", func() bool {
		return exec.Command(cluster.Program, "admin", "recover", "--yes", "--config", cluster.GetNode("sequencer-1").ConfigFile).Run() == nil
	})
	cluster.WaitUntilReady(cluster.ListNames(config.RoleSequencer, config.RoleReader)...)

	checkCommand(nil, "incident create --name site --domain site.test --dry-run", 0, formatSerial(later)+"\n")
	checkCommand(nil, "incident create --name site --serials-file "+writeSerialFile(t, formatSerial(earlier)+"\n"+formatSerial(later)), 0, "Its 2 certificates")
	checkCommand(nil, "incident revoke --name site --all --before-renewal --yes", 0, "Revoked 2 certificates")
	waitUntilRejected(t, cluster, later)
}

func TestRenewalOfAnotherServerReplacesNoMemberOfAnIncident(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, "--shards=1", "--frontends=1")
	origin, proxy, checkCommand := cluster.NewSubscriber(t), cluster.NewSubscriber(t), newAdminCommandChecker(t, cluster)
	superseded := obtainCertificate(t, proxy, "site.test")
	obtainCertificate(t, origin, "site.test")
	checkCommand(nil, "incident create --name origin --account "+origin.Account.URL, 0, "Its 1 certificates")

	obtainCertificate(t, proxy, "site.test")
	checkCommand(nil, "incident revoke --name origin --replaced --yes", 0, "There is nothing to revoke.")
	runSequencerCommand(cluster, "revoke", "--serial", formatSerial(superseded))
	checkCommand(nil, "incident revoke --name origin --replaced --yes", 0, "There is nothing to revoke.")
	obtainCertificate(t, origin, "site.test")
	checkCommand(nil, "incident revoke --name origin --replaced --yes", 0, "Revoked 1 certificates")
}
