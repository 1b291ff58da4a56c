package certrequest

import (
	"encoding/pem"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"heliotrope.example/mtca/internal/testutil"
)

func TestRunRepairsDerivedFiles(t *testing.T) {
	config, _ := startServer(t, nil)
	findPath := func(file string) string { return filepath.Join(config.OutputDirectory, file) }
	runAndLoad(t, config)
	replaced, forced := testutil.Must(os.ReadFile(findPath(StandaloneFile))), config
	forced.Force = true
	runAndLoad(t, forced)
	for _, content := range [][]byte{nil, replaced} {
		for _, file := range []string{LandmarkFile, PlainFile} {
			testutil.RequireNoError(t, os.WriteFile(findPath(file), content, publicMode))
		}
		expected := pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: runAndLoad(t, config).Leaf.Raw})
		if plain := testutil.Must(os.ReadFile(findPath(PlainFile))); string(plain) != string(expected) {
			t.Errorf("%s contains %q, expected only the current certificate", PlainFile, plain)
		}
		if _, err := os.Stat(findPath(LandmarkFile)); err == nil {
			t.Errorf("a stale %s of %d bytes was kept", LandmarkFile, len(content))
		}
	}
}

func TestConcurrentRunsOrderOneCertificate(t *testing.T) {
	var finalizedPaths sync.Map
	var orderCount atomic.Int32
	config, _ := startServer(t, func(writer http.ResponseWriter, request *http.Request, next http.Handler) {
		if _, isRepeated := finalizedPaths.LoadOrStore(request.URL.Path, true); !isRepeated && strings.Contains(request.URL.Path, "finalize") {
			orderCount.Add(1)
		}
		next.ServeHTTP(writer, request)
	})
	var runs sync.WaitGroup
	for range 4 {
		runs.Go(func() {
			if err := Run(t.Context(), config); err != nil {
				t.Error(err)
			}
		})
	}
	if runs.Wait(); orderCount.Load() != 1 {
		t.Errorf("%d orders were finalized, expected 1", orderCount.Load())
	}
}

func TestWaitingRunDoesNotSaveAReplacedCertificate(t *testing.T) {
	isWaiting, certificate := make(chan struct{}), make(chan []byte)
	var requestCount atomic.Int32
	config, _ := startServer(t, func(writer http.ResponseWriter, request *http.Request, next http.Handler) {
		switch {
		case request.URL.Path != "/landmark":
			writer.Header().Add("Link", `</landmark>; rel="acme-optional-alternate"`)
			next.ServeHTTP(writer, request)
		case requestCount.Add(1) == 1:
			close(isWaiting)
			_, _ = writer.Write(<-certificate)
		default:
			writer.WriteHeader(http.StatusAccepted)
		}
	})
	defer close(certificate)
	waiting, forced := config, config
	waiting.Wait, forced.Force = true, true
	var runs sync.WaitGroup
	runs.Go(func() { expectFailure(t, waiting, "another run") })
	<-isWaiting
	replaced := testutil.Must(os.ReadFile(filepath.Join(config.OutputDirectory, StandaloneFile)))
	runAndLoad(t, forced)
	certificate <- replaced
	runs.Wait()
	if _, err := os.Stat(filepath.Join(config.OutputDirectory, LandmarkFile)); err == nil {
		t.Errorf("%s contains the replaced certificate", LandmarkFile)
	}
}
