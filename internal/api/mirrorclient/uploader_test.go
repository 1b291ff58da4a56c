package mirrorclient_test

import (
	"bytes"
	"compress/gzip"
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"
	"time"

	"heliotrope.example/mtca/internal/api/mirrorapi"
	"heliotrope.example/mtca/internal/api/mirrorclient"
	"heliotrope.example/mtca/internal/mirror/mirrortest"
	"heliotrope.example/mtca/internal/testutil"
	"heliotrope.example/mtca/internal/tilestore"
	"heliotrope.example/mtca/mtc"
)

func startCluster(t *testing.T, logSize, mirrorCount int) (*mirrortest.Cluster, *mirrortest.Mirror) {
	cluster := mirrortest.NewCluster(t, mirrortest.NewLog(t, logSize, mtc.SchemeEd25519Padded), mirrorCount)
	return cluster, cluster.Mirrors[0]
}

// recordPaths returns the paths of the requests that m receives from now on.
func recordPaths(m *mirrortest.Mirror) *[]string {
	var paths []string
	m.Intercept = func(writer http.ResponseWriter, request *http.Request) {
		paths = append(paths, request.URL.Path)
		m.Server.ServeHTTP(writer, request)
	}
	return &paths
}

// limitUploads calls limit with the entry count of each add-entries request. The mirror receives
// as many packages as limit returns; -1 gives a 413.
func limitUploads(t *testing.T, m *mirrortest.Mirror, limit func(entryCount int) (packageCount int)) {
	m.Intercept = func(writer http.ResponseWriter, request *http.Request) {
		if request.URL.Path == mirrorapi.PathAddEntries {
			body, err := gzip.NewReader(request.Body)
			testutil.RequireNoError(t, err)
			header, err := mirrorapi.ReadUploadHeader(body)
			testutil.RequireNoError(t, err)
			parts, entryCount := [][]byte{header.Marshal()}, 0
			for position := range header.Packages() {
				entries, err := mirrorapi.ReadEntries(body, position.EntryCount(), mirrorapi.AllocateEntry)
				if err != nil {
					break
				}
				proof, err := mirrorapi.ReadProof(body)
				testutil.RequireNoError(t, err)
				parts, entryCount = append(parts, mirrorapi.AppendProof(tilestore.EncodeBundle(nil, entries), proof)), entryCount+position.EntryCount()
			}
			packageCount := limit(entryCount)
			if packageCount < 0 {
				writer.WriteHeader(http.StatusRequestEntityTooLarge)
				return
			}
			request.Body = io.NopCloser(bytes.NewReader(bytes.Join(parts[:min(len(parts), 1+packageCount)], nil)))
			request.Header.Del("Content-Encoding")
		}
		m.Server.ServeHTTP(writer, request)
	}
}

func TestRoundTakesFourRequestsAndGivesValidSignatures(t *testing.T) {
	cluster, m := startCluster(t, 1001, 1)
	cluster.Certify(10)
	paths := recordPaths(m)
	cluster.Certify(1000)
	cluster.Certify(1001) // its right subtree is empty
	expected := []string{"/add-checkpoint", "/add-entries", "/sign-subtree", "/sign-subtree", "/add-checkpoint", "/add-entries", "/sign-subtree"}
	if !slices.Equal(*paths, expected) {
		t.Fatalf("requests are %q, expected %q", *paths, expected)
	}
	for _, result := range m.Results {
		checkpoint := cluster.Log.SignCheckpoint(result.Size)
		checkpoint.Signatures = []mtc.NoteSignature{result.CheckpointSignature}
		_, err := m.Signer.Verifier().VerifyCheckpoint(checkpoint)
		testutil.RequireNoError(t, err)
		for index, subtree := range result.Subtrees {
			if subtree.Size() > 0 {
				hash, err := cluster.Log.Store.HashSubtree(subtree)
				testutil.RequireNoError(t, err)
				testutil.RequireNoError(t, m.Signer.Verifier().VerifySubtree(cluster.Log.Origin, subtree, hash, result.SubtreeSignatures[index]))
			}
		}
	}
}

func TestIdleUploaderOnlyProbesAndStopEndsThat(t *testing.T) {
	cluster, m := startCluster(t, 20, 1)
	cluster.Certify(10)
	paths := recordPaths(m)
	cluster.Run(time.Minute)
	if count := len(*paths); count < 50 || count > 60 || slices.Contains(*paths, mirrorapi.PathSignSubtree) || len(m.Results) != 1 {
		t.Fatalf("an idle minute gave %d requests and %d results in all", count, len(m.Results))
	}
	cluster.Seal(20)
	m.Uploader.Stop()
	*paths = nil
	cluster.Run(time.Minute)
	if len(*paths) > 0 || len(m.Results) != 1 {
		t.Fatalf("after Stop there are requests %q and %d results in all", *paths, len(m.Results))
	}
}

// Targets arrive faster than the mirror responds, and it takes one package per request.
func TestSlowMirrorAdvancesAndSkipsTargets(t *testing.T) {
	const size = 20000
	cluster, m := startCluster(t, size, 1)
	cluster.Network.Latency = 200 * time.Millisecond
	limitUploads(t, m, func(int) int { return 1 })
	for target := uint64(200); target <= size; target += 200 {
		cluster.Seal(target)
		cluster.Run(250 * time.Millisecond)
	}
	if cosigned := m.Uploader.Status().CosignedSize; cosigned < size/4 || cosigned == size || len(m.Results) > 0 {
		t.Fatalf("the mirror cosigned size %d of %d under load, with %d results", cosigned, size, len(m.Results))
	}
	m.WaitForResult(size)
	m.Audit(size)
}

func TestRequestSizeIsBounded(t *testing.T) {
	const size = 1024*256 + 5
	cluster, m := startCluster(t, size, 1)
	var entryCounts []int
	limitUploads(t, m, func(entryCount int) int {
		entryCounts = append(entryCounts, entryCount)
		return entryCount
	})
	cluster.Certify(size)
	if expected := []int{0, 1024 * 256, 5}; !slices.Equal(entryCounts, expected) {
		t.Fatalf("requests have %d entries, expected %d", entryCounts, expected)
	}
}

func TestRequestsShrinkAfter413(t *testing.T) {
	const size = 10000
	cluster, m := startCluster(t, size, 1)
	var entryCounts []int
	limitUploads(t, m, func(entryCount int) int {
		if entryCount > 0 {
			entryCounts = append(entryCounts, entryCount)
		}
		if entryCount > 5000 {
			return -1
		}
		return entryCount
	})
	cluster.Certify(size)
	if expected := []int{size, 8192, 4096, 4096, size - 8192}; !slices.Equal(entryCounts, expected) {
		t.Fatalf("requests have %d entries, expected %d", entryCounts, expected)
	}
}

func TestMirrorsThatMissedRequestsOrResponsesAreResynchronized(t *testing.T) {
	cluster, _ := startCluster(t, 12000, 2)
	cluster.Certify(1000)
	cluster.Block(mirrortest.SequencerName, "mirror-1")
	cluster.Block("mirror-2", mirrortest.SequencerName)
	for size := uint64(2000); size <= 11000; size += 1000 {
		cluster.Seal(size)
		cluster.Run(20 * time.Second)
	}
	cluster.Heal()
	cluster.Certify(12000)
	for _, m := range cluster.Mirrors {
		m.Audit(12000)
	}
}

func TestUploadsCompleteOnLossyNetwork(t *testing.T) {
	cluster, _ := startCluster(t, 9000, 3)
	cluster.Network.LossProbability, cluster.Network.DuplicateProbability = 0.1, 0.2
	cluster.Network.DelayProbability, cluster.Network.MaxDelay = 0.2, 20*time.Second
	for size := uint64(300); size <= 9000; size += 300 {
		cluster.Seal(size)
		cluster.Run(10 * time.Second)
	}
	cluster.Run(time.Hour)
	for _, m := range cluster.Mirrors {
		m.WaitForResult(9000)
		m.Audit(9000)
	}
}

func TestNewLeaderContinuesWithoutRepeatingEntries(t *testing.T) {
	cluster, m := startCluster(t, 6000, 1)
	cluster.Certify(5000)
	cluster.RestartCA(cluster.Log)
	totalCount := 0
	limitUploads(t, m, func(entryCount int) int {
		totalCount += entryCount
		return entryCount
	})
	cluster.Certify(6000)
	if status := m.Uploader.Status(); totalCount != 1000 || status.FailureCount > 0 {
		t.Fatalf("%d entries were sent, expected 1000; status is %+v", totalCount, status)
	}
}

func TestMisbehavingMirrorGivesNoResultAndIsRetriedWithBackoff(t *testing.T) {
	respond := func(statusCode int, body string) func(*httptest.ResponseRecorder) {
		return func(response *httptest.ResponseRecorder) {
			response.Code, response.Body = statusCode, bytes.NewBufferString(body)
		}
	}
	alterSignature := func(response *httptest.ResponseRecorder) {
		if body := response.Body.Bytes(); response.Code == http.StatusOK {
			copy(body[100:], "AAAAAAAAAAAA")
		}
	}
	for _, test := range []struct {
		name, path string
		change     func(*httptest.ResponseRecorder)
		errorPart  string
		isExcluded bool
	}{
		{"size beyond the log", "/add-checkpoint", respond(409, "601\n"), "beyond log size 600", true},
		{"upload size beyond the log", "/add-entries", respond(409, "601\n0\n\n"), "beyond log size 600", true},
		{"endless checkpoint conflict", "/add-checkpoint", respond(409, "5\n"), "no progress", false},
		{"endless upload conflict", "/add-entries", respond(409, "600\n5\n\n"), "no progress", false},
		{"202 without progress", "/add-entries", respond(202, "600\n5\n\n"), "no progress", false},
		{"next entry beyond the upload", "/add-entries", respond(202, "600\n9999\n\n"), "no progress", false},
		{"endless 413", "/add-entries", respond(413, ""), "no progress", false},
		{"malformed conflict", "/add-entries", respond(409, "600\n"), "lines", false},
		{"server error", "/add-checkpoint", respond(500, "broken"), `500: "broken"`, false},
		{"no sign-subtree", "/sign-subtree", respond(404, ""), "404", false},
		{"invalid checkpoint signature", "/add-entries", alterSignature, "invalid cosignature", false},
		{"invalid subtree signature", "/sign-subtree", alterSignature, "invalid cosignature", false},
	} {
		t.Run(test.name, func(t *testing.T) {
			cluster, m := startCluster(t, 600, 2)
			requestCount := 0
			m.Intercept = func(writer http.ResponseWriter, request *http.Request) {
				requestCount++
				response := httptest.NewRecorder()
				if m.Server.ServeHTTP(response, request); request.URL.Path == test.path {
					test.change(response)
				}
				writer.WriteHeader(response.Code)
				_, _ = writer.Write(response.Body.Bytes())
			}
			cluster.Seal(600)
			cluster.Run(time.Minute + 500*time.Millisecond)
			if status := m.Uploader.Status(); len(m.Results) > 0 || !strings.Contains(status.Error, test.errorPart) || status.Excluded != test.isExcluded || requestCount > 500 {
				t.Fatalf("%d requests gave %d results and status %+v", requestCount, len(m.Results), status)
			}
			if cluster.Mirrors[1].GetResultSize() != 600 {
				t.Fatal("the other mirror has no result")
			}
			m.Intercept = nil
			m.WaitForResult(600)
			if status := m.Uploader.Status(); status.Excluded || status.Error != "" {
				t.Fatalf("status is %+v after recovery", status)
			}
		})
	}
}

func TestRoundWithDistantMirrorTakesTwoRoundTrips(t *testing.T) {
	cluster, m := startCluster(t, 1000, 1)
	cluster.Network.Latency = 40 * time.Millisecond
	cluster.Certify(10)
	cluster.Seal(1000)
	cluster.Run(5 * cluster.Network.Latency)
	if size := m.GetResultSize(); size != 1000 {
		t.Fatalf("the result has size %d after 2.5 round trips, expected 1000", size)
	}
}

func TestSubtreeRequestsOverlapTheNextUpload(t *testing.T) {
	cluster, m := startCluster(t, 30, 1)
	cluster.Network.Latency = 40 * time.Millisecond
	cluster.Certify(10)
	cluster.Seal(20)
	cluster.Run(3 * cluster.Network.Latency)
	cluster.Seal(30)
	cluster.Run(5 * cluster.Network.Latency)
	if len(m.Results) != 3 || m.GetResultSize() != 30 {
		t.Fatalf("there are %d results up to size %d after 4 round trips, expected 3 up to size 30", len(m.Results), m.GetResultSize())
	}
}

// Anyone can submit a published checkpoint to a mirror. That must not look like a checkpoint that the CA has lost.
func TestDeferredTargetExplainsAPendingCheckpoint(t *testing.T) {
	cluster, m := startCluster(t, 30, 1)
	cluster.Certify(10)
	paths := recordPaths(m)
	cluster.Log.SealedSize.Store(30)
	deferred := mirrorclient.Target{Checkpoint: cluster.Log.SignCheckpoint(30)}
	m.Uploader.DeferTarget(deferred)
	if cluster.Run(time.Second); len(*paths) > 0 {
		t.Fatalf("a deferred target caused the requests %q", *paths)
	}
	request := mirrorapi.AddCheckpointRequest{
		OldSize: 10, Checkpoint: deferred.Checkpoint, Proof: testutil.Must(cluster.Log.Store.ProveConsistency(mtc.Subtree{End: 10}, 30)),
	}
	response := httptest.NewRecorder()
	m.Server.ServeHTTP(response, httptest.NewRequest(http.MethodPost, mirrorapi.PathAddCheckpoint, bytes.NewReader(request.Marshal())))
	m.WaitForResult(30)
	if status := m.Uploader.Status(); response.Code != http.StatusOK || status.FailureCount > 0 {
		t.Fatalf("add-checkpoint has status %d, and the uploader has %+v, expected no failure", response.Code, status)
	}
}
