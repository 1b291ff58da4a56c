package maintenance

import (
	"errors"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"heliotrope.example/mtca/internal/testutil"
	"heliotrope.example/mtca/internal/tilestore"
	"heliotrope.example/mtca/internal/tilestore/storetest"
	"heliotrope.example/mtca/internal/tilestore/tilehttp"
)

// A restarted mirror serves no checkpoint until the sequencer runs, which may need this repair first.
func TestRepairNeedsNoCheckpointOfItsSource(t *testing.T) {
	log, entries := createLogWithoutSegment1(t), newDatedEntries(t, 10*segmentSize)
	intact := storetest.Create(t, tilestore.Options{}, entries)
	mux := http.NewServeMux()
	mux.Handle("/tile/", tilehttp.NewHandler(intact, intact.Size))
	mux.HandleFunc("/checkpoint", func(writer http.ResponseWriter, _ *http.Request) { writer.WriteHeader(http.StatusServiceUnavailable) })
	server := httptest.NewServer(mux)
	defer server.Close()
	log.PeerURLs = []string{server.URL}
	if err := log.Store.CheckSegment(1); !errors.Is(err, tilestore.ErrCorrupt) {
		t.Fatalf("error is %v, expected ErrCorrupt", err)
	}
	testutil.RequireNoError(t, newMaintainer(Policy{}).maintainLog(t.Context(), log, time.Now()))
	storetest.RequireEntries(t, log.Store, entries)
}
