package maintenance

import (
	"errors"
	"net/http"
	"net/http/httptest"
	"slices"
	"testing"

	"heliotrope.example/mtca/internal/api/mirrorapi"
	"heliotrope.example/mtca/internal/testutil"
	"heliotrope.example/mtca/internal/tilestore"
	"heliotrope.example/mtca/internal/tilestore/storetest"
	"heliotrope.example/mtca/mtc"
)

func TestOnlyAProvenBranchOfAPeerIsAConflict(t *testing.T) {
	const storedSize, publishedSize = 700, 600
	entries, signer := storetest.NewEntries(t, 1000), newSigner(t)
	log := Log{Origin: testOrigin, Verifier: signer.Verifier(), Store: storetest.Create(t, tilestore.Options{}, entries[:storedSize]), PublishedSize: publishedSize}
	for name, test := range map[string]struct {
		size, forkIndex int
		signer          *mtc.Signer
		isConflict      bool
	}{
		"smaller branch":              {300, 299, signer, true},
		"branch of the same size":     {publishedSize, 0, signer, true},
		"larger branch":               {900, publishedSize - 1, signer, true},
		"prefix":                      {300, 300, signer, false},
		"branch of uncosigned leaves": {900, publishedSize, signer, false},
		"another signer":              {900, 0, newSigner(t), false},
		"no checkpoint":               {900, 0, nil, false},
	} {
		branch := slices.Delete(slices.Clone(entries), test.forkIndex, test.forkIndex+1)[:test.size]
		log.PeerURLs = []string{startSource(t, log.Store, signer), startSource(t, storetest.Create(t, tilestore.Options{}, branch), test.signer)}
		if err := CheckPeerBranches(t.Context(), log); (err != nil) != test.isConflict || err != nil && !errors.Is(err, tilestore.ErrConflict) {
			t.Errorf("%s: error %v, expected a conflict: %t", name, err, test.isConflict)
		}
	}
}

// checkRestartedPeer compares 600 entries with a peer that serves only its pending checkpoint.
func checkRestartedPeer(t *testing.T, size, forkIndex int) error {
	entries, signer := storetest.NewEntries(t, 1000), newSigner(t)
	branch := storetest.Create(t, tilestore.Options{}, slices.Delete(slices.Clone(entries), forkIndex, forkIndex+1)[:size])
	checkpoint := mtc.Checkpoint{Origin: testOrigin, Size: branch.Size(), Root: testutil.Must(branch.Root(branch.Size()))}
	signed := mtc.SignedCheckpoint{Checkpoint: checkpoint, Signatures: []mtc.NoteSignature{testutil.Must(signer.SignCheckpoint(checkpoint, 1))}}
	peer := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
		if request.URL.Path != mirrorapi.PathPendingCheckpoint {
			w.Header().Set("Retry-After", "1")
			w.WriteHeader(http.StatusServiceUnavailable)
			return
		}
		_, _ = w.Write(signed.Marshal())
	}))
	defer peer.Close()
	return CheckPeerBranches(t.Context(), Log{
		Origin: testOrigin, Verifier: signer.Verifier(), Store: storetest.Create(t, tilestore.Options{}, entries[:600]), PublishedSize: 600, PeerURLs: []string{peer.URL},
	})
}

func TestPendingCheckpointOfARestartedPeerShowsItsBranch(t *testing.T) {
	if err := checkRestartedPeer(t, 600, 10); !errors.Is(err, tilestore.ErrConflict) {
		t.Errorf("another branch gives the error %v, expected a conflict", err)
	}
	if err := checkRestartedPeer(t, 300, 300); err != nil {
		t.Errorf("a prefix gives the error %v", err)
	}
}

// Such a peer has accepted the checkpoint, but has not received its entries.
func TestKnownIssueOverrideMissesALargerPendingBranchWithoutTiles(t *testing.T) {
	if err := checkRestartedPeer(t, 900, 10); err != nil {
		t.Errorf("the error is %v, expected the recorded success", err)
	}
}
