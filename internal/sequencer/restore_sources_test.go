package sequencer_test

import (
	"net/http"
	"strings"
	"testing"
	"time"

	"heliotrope.example/mtca/internal/api/sequencerapi"
	"heliotrope.example/mtca/internal/rpc"
	"heliotrope.example/mtca/internal/sequencer/sequenceradmin"
	"heliotrope.example/mtca/internal/sequencer/sequencertest"
	"heliotrope.example/mtca/internal/testutil"
	"heliotrope.example/mtca/mtc"
)

// failingTransport responds with statusCode for each URL that matches.
type failingTransport struct {
	statusCode int
	matches    func(url string) bool
}

func (f failingTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	if f.matches(request.URL.String()) {
		return &http.Response{StatusCode: f.statusCode, Body: http.NoBody, Request: request}, nil
	}
	return http.DefaultTransport.RoundTrip(request)
}

// newAdminWithoutReaderEntries returns a service to which no reader supplies entries.
func newAdminWithoutReaderEntries(cluster *sequencertest.Cluster) *sequenceradmin.Service {
	service := cluster.NewAdmin()
	readers := service.ListReaders()
	for i, reader := range readers {
		readers[i] = methodFilter{reader, sequencerapi.FetchEntries.ID()}
	}
	service.ListReaders = func() []rpc.Caller { return readers }
	return service
}

func TestRestoreFromBackupThatEndsInPrunedEntries(t *testing.T) {
	t.Parallel()
	for name, readerMinimumIndex := range map[string]uint64{"only mirrors prune": 0, "all nodes prune": 512} {
		t.Run(name, func(t *testing.T) {
			cluster, shard := startCluster(t, sequencertest.Options{})
			shard.Issue(300)
			rollBack := snapshotReplicas(cluster, 300)
			shard.Issue(300)
			var recent *sequencertest.Order
			for _, step := range []time.Duration{time.Hour, 20 * day, 20 * day} {
				cluster.SkipTime(step)
				recent = shard.Issue(1)[0]
				cluster.StepClock(time.Hour)
				for _, reader := range cluster.Readers {
					cluster.DownloadLandmarkRelative(recent, reader)
				}
			}
			waitForStatus(cluster, recent.Serial, revoke(t, cluster, sequencerapi.RevokeRequest{Serial: recent.Serial}).NextEvent)
			for _, reader := range cluster.Readers {
				testutil.RequireNoError(t, reader.GetReader().Store().GetLog(1).Tiles.Prune(t.Context(), readerMinimumIndex))
			}
			rollBack()
			waitForHalt(t, cluster, "rollback detected")
			service := cluster.NewAdmin()
			service.HTTPClient = &http.Client{Transport: failingTransport{http.StatusGone, func(url string) bool {
				return strings.HasSuffix(url, "/000") || strings.HasSuffix(url, "/001")
			}}}
			testutil.RequireNoError(t, runRecovery(service, omitNodes()))
			checkConsecutive(t, shard.Issue(1), mtc.NewSerial(2, 0))
			checkSealedSize(t, cluster, 603)
			waitForReplicas(cluster, 1)

			backUp(cluster.Replicas...) // Each replica crashes with a store that is pruned beyond its flushed state.
			eraseDisks(cluster.Readers...)
			waitForCRLEntry(t, cluster, recent)
			cluster.DownloadLandmarkRelative(recent, cluster.Readers...)
			cluster.CheckCertificates(recent, shard.Issue(1)[0])
			eraseDisks(cluster.Replicas[0])
			waitForReplicas(cluster, 2)
			for _, replica := range cluster.Replicas {
				if index := replica.GetSequencer().Store().GetLog(1).Tiles.MinimumIndex(); index != readerMinimumIndex {
					t.Errorf("%s has minimum index %d, expected %d", replica.Name, index, readerMinimumIndex)
				}
			}
		})
	}
}

func TestRestoreReadsTilesFromAnyMirror(t *testing.T) {
	cluster, shard := startCluster(t, sequencertest.Options{Configure: loseSealRecords})
	shard.Issue(1)
	cluster.WaitForCheckpoint(1, 1, cluster.Readers...)
	rollBack := snapshotReplicas(cluster, 1)
	sequencertest.StopNodes(cluster.Readers...)
	shard.Issue(2)
	cluster.WaitForCheckpoint(1, 3, cluster.Mirrors...)
	rollBack()
	sequencertest.StartNodes(cluster.Readers...)
	waitForHalt(t, cluster, "rollback detected")
	service := cluster.NewAdmin()
	service.HTTPClient = &http.Client{Transport: failingTransport{http.StatusInternalServerError, func(url string) bool {
		return strings.Contains(url, "/tile/") && !strings.HasPrefix(url, cluster.Mirrors[3].URL+"/")
	}}}
	testutil.RequireNoError(t, runRecovery(service, omitNodes()))
	checkConsecutive(t, shard.Issue(1), mtc.NewSerial(2, 0))
	cluster.WaitForCheckpoint(1, 3, cluster.Readers...)
}
