package maintenance

import (
	"errors"
	"slices"
	"testing"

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
