package sequencer_test

import (
	"errors"
	"testing"
	"time"

	"heliotrope.example/mtca/internal/sequencer"
	"heliotrope.example/mtca/internal/sequencer/sequencerapi"
	"heliotrope.example/mtca/internal/sequencer/sequencertest"
	"heliotrope.example/mtca/internal/testutil"
	"heliotrope.example/mtca/verify"
)

// checkRevocationAfterClockStep revokes a certificate, keeps all clocks ahead by step for landmarkCount
// landmarks, and returns an error if the revocation is gone once they are corrected.
func checkRevocationAfterClockStep(t *testing.T, step time.Duration, landmarkCount int) error {
	const interval = 12 * time.Hour // so that a day has 2 landmarks
	cluster, shard := startCluster(t, sequencertest.Options{Configure: func(config *sequencer.Config) {
		config.LandmarkInterval, config.MaxDeletionDelay = interval, sequencer.SelectMaxDeletionDelay(true)
	}})
	order := shard.Issue(1)[0]
	cluster.DownloadLandmarkRelative(order, cluster.Readers...)
	revoke(t, cluster, sequencerapi.RevokeRequest{Serial: order.Serial})
	cluster.StepClock(step)
	for range landmarkCount {
		cluster.StepClock(interval)
		cluster.DownloadLandmarkRelative(shard.Issue(1)[0], cluster.Readers...)
	}
	waitForRevocationList(t, cluster, "has the last landmark", func(list *verify.RevocationList) bool {
		return list.Landmarks[0][len(list.Landmarks[0])-1].Number == uint64(1+landmarkCount)
	})
	cluster.StepClock(-step - time.Duration(landmarkCount)*interval)
	list := waitForRevocationList(t, cluster, "has the corrected time", func(list *verify.RevocationList) bool { return !list.Time.After(cluster.Now()) })
	if list.Expired.Contains(order.Serial) || !list.Serials.Contains(order.Serial) {
		return errors.New("the revocation of an unexpired certificate is deleted")
	}
	return nil
}

func TestClocksThatAreAheadForADayDeleteNothing(t *testing.T) {
	testutil.RequireNoError(t, checkRevocationAfterClockStep(t, 10*day, 2))
}

func TestKnownIssueClocksThatStayAheadDeleteRevocations(t *testing.T) {
	testutil.ExpectFailure(t, checkRevocationAfterClockStep(t, 10*day, 3), "is deleted")
}

func TestKeyCompromiseWhileClocksAreAheadRevokesEarlierCertificates(t *testing.T) {
	cluster, shard := startCluster(t, sequencertest.Options{})
	orders := shard.Issue(2)
	cluster.StepClock(time.Hour)
	cluster.DownloadLandmarkRelative(orders[1], cluster.Readers...)
	cluster.StepClock(10 * day)
	revoke(t, cluster, sequencerapi.RevokeRequest{Serial: orders[1].Serial, Reason: sequencerapi.ReasonKeyCompromise, BlockKey: true})
	cluster.WaitForStatus("the key scan has finished", func(status sequencer.Status) bool { return status.Leader && status.UnscannedKeyCount == 0 })
	cluster.StepClock(-10 * day)
	list := waitForRevocationList(t, cluster, "has the corrected time and the reported certificate", func(list *verify.RevocationList) bool {
		return !list.Time.After(cluster.Now()) && list.Serials.Contains(orders[1].Serial)
	})
	if !list.Serials.Contains(orders[0].Serial) {
		t.Errorf("%s is unexpired and has the compromised key, but is not revoked", orders[0].Serial.Describe())
	}
}
