package sequencer_test

import (
	"net/http"
	"slices"
	"testing"
	"time"

	"heliotrope.example/mtca/internal/api/sequencerapi"
	"heliotrope.example/mtca/internal/rpc"
	"heliotrope.example/mtca/internal/sequencer"
	"heliotrope.example/mtca/internal/sequencer/sequencertest"
	"heliotrope.example/mtca/internal/testutil"
	"heliotrope.example/mtca/mtc"
	"heliotrope.example/mtca/verify"
)

func parseRevocationList(t *testing.T, cluster *sequencertest.Cluster, document []byte) *verify.RevocationList {
	t.Helper()
	list, serials, err := verify.ParseRevocationHeader(cluster.CA.Verifier(), document)
	testutil.RequireNoError(t, err)
	testutil.RequireNoError(t, list.DecodeSerials(serials, nil))
	return list
}

// waitForRevocationList returns the first list of the first reader that matches.
func waitForRevocationList(t *testing.T, cluster *sequencertest.Cluster, description string, matches func(*verify.RevocationList) bool) (list *verify.RevocationList) {
	t.Helper()
	cluster.WaitUntil("the revocation list "+description, func() bool {
		status, _, body := cluster.Readers[0].Get("/1/revocations")
		if status != http.StatusOK {
			return false
		}
		list = parseRevocationList(t, cluster, body)
		return matches(list)
	})
	return list
}

func TestRevocationListCoversAllLogsUntilExpiry(t *testing.T) {
	cluster, shard := startCluster(t, sequencertest.Options{})
	empty := waitForRevocationList(t, cluster, "exists", func(*verify.RevocationList) bool { return true })
	cluster.StepClock(3 * time.Hour)
	waitForRevocationList(t, cluster, "of an idle CA is signed again", func(list *verify.RevocationList) bool { return list.Time.Sub(empty.Time) >= 3*time.Hour })

	orders := shard.Issue(2)
	testutil.RequireNoError(t, moveToNextLog(cluster, 1, false))
	later := shard.Issue(1)[0]
	revoke(t, cluster, sequencerapi.RevokeRequest{Serial: orders[0].Serial})
	testutil.Must(sequencerapi.RevokeRange.Call(cluster.NewAdmin().Sequencer, &sequencerapi.RevokedRange{Start: orders[1].Serial, End: orders[1].Serial + 1}, sequencertest.Timeout))
	sequencertest.StopNodes(cluster.WaitForLeader())
	revoke(t, cluster, sequencerapi.RevokeRequest{Serial: later.Serial})
	list := waitForRevocationList(t, cluster, "has the last revocation", func(list *verify.RevocationList) bool { return list.Serials.Contains(later.Serial) })
	if !list.Serials.Contains(orders[0].Serial) || len(list.Ranges) != 1 || list.Number <= empty.Number {
		t.Fatalf("the list of a new leader is %+v with %d serial numbers, expected 2 and a range", list, list.Serials.Len())
	}

	cluster.SkipTime(11 * day)
	shard.Issue(1)
	cluster.WaitUntil("the expired entries are known", func() bool {
		cluster.StepClock(5 * time.Minute)
		return waitForRevocationList(t, cluster, "is current", func(list *verify.RevocationList) bool {
			return cluster.Now().Sub(list.Time) < 5*time.Minute
		}).Expired.Contains(orders[1].Serial)
	})
	if list = waitForRevocationList(t, cluster, "exists", func(*verify.RevocationList) bool { return true }); list.Serials.Contains(orders[0].Serial) || len(list.Ranges) > 0 {
		t.Errorf("the list %+v still has expired revocations", list)
	}
}

func TestRevocationListHasEveryLandmarkThatItsReaderPublishes(t *testing.T) {
	cluster, shard := startCluster(t, sequencertest.Options{})
	reader := cluster.Readers[0]
	for range 3 {
		// The periodic list precedes the entry, so that only the landmark causes the next list.
		cluster.StepClock(time.Hour)
		stepTime := cluster.Now().Truncate(time.Second)
		waitForRevocationList(t, cluster, "is refreshed", func(list *verify.RevocationList) bool { return !list.Time.Before(stepTime) })
		size := shard.Issue(1)[0].Serial.Index() + 1
		var published []mtc.Landmark
		cluster.WaitUntil("a landmark covers the entry", func() bool {
			_, _, body := reader.Get("/1/landmarks")
			published, _ = mtc.ParseLandmarks(body, cluster.Now())
			return len(published) > 0 && published[len(published)-1].Size == size
		})
		waitForRevocationList(t, cluster, "has the landmark", func(list *verify.RevocationList) bool {
			return slices.Equal(list.Landmarks.SelectActive(1, cluster.Now()), published)
		})
	}
}

func TestSlowReaderFinishesAListThatRevocationsHaveSuperseded(t *testing.T) {
	cluster, shard := startCluster(t, sequencertest.Options{Configure: func(config *sequencer.Config) { config.Limits.DocumentPartBytes = 1000 }})
	caller := cluster.Dial(rpc.RoleReader, cluster.Replicas...)
	var err error
	for range 5 { // A change of leader discards all lists.
		orders := shard.Issue(3)
		first := testutil.Must(sequencerapi.FetchRevocationList.Call(caller, &sequencerapi.RevocationListRequest{}, sequencertest.Timeout))
		for _, order := range orders {
			revoke(t, cluster, sequencerapi.RevokeRequest{Serial: order.Serial})
		}
		request := &sequencerapi.RevocationListRequest{Number: first.Number, Offset: 1000}
		if _, err = sequencerapi.FetchRevocationList.Call(caller, request, sequencertest.Timeout); err == nil {
			break
		}
	}
	testutil.RequireNoError(t, err)
}
