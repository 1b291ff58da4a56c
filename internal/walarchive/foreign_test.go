package walarchive

import (
	"context"
	"errors"
	"slices"
	"testing"

	"heliotrope.example/mtca/internal/testutil"
)

// replacedStore calls replace before the create with the number remainingCount.
type replacedStore struct {
	*MemoryStore
	remainingCount int
	replace        func()
}

func (s *replacedStore) Create(ctx context.Context, incarnation uint64, name string, data []byte) error {
	if s.remainingCount--; s.remainingCount == 0 {
		s.replace()
	}
	return s.MemoryStore.Create(ctx, incarnation, name, data)
}

// The upload creates a part, a list of parts and a manifest.
func TestSnapshotLeavesTheArchiveOfAnotherCAUnchanged(t *testing.T) {
	for createNumber := 1; createNumber <= 3; createNumber++ {
		for _, foreignGeneration := range []uint64{1, 5, 9} {
			store := &replacedStore{MemoryStore: NewMemoryStore()}
			archive := newTestArchive(t, store, 1)
			appendObjects(t, archive, 5, 2)
			uploadSnapshot := func(archive *Archive, generation uint64) error {
				writer := testutil.Must(archive.BeginSnapshot(t.Context()))
				testutil.RequireNoError(t, writer.AddPart(t.Context(), "part", []byte("content")))
				_, err := writer.Commit(t.Context(), SnapshotInfo{Generation: generation})
				return err
			}
			var expected []string
			store.remainingCount, store.replace = createNumber, func() {
				for _, name := range store.ListNames() {
					testutil.RequireNoError(t, store.Delete(t.Context(), name))
				}
				foreign := testutil.Must(New(Options{Store: store.MemoryStore, Group: "group", Key: make([]byte, KeySize), CA: "another CA"}))
				testutil.Must(foreign.Append(t.Context(), testutil.Must(foreign.FindHead(t.Context())), foreignGeneration, Batch{}))
				testutil.RequireNoError(t, uploadSnapshot(foreign, foreignGeneration))
				expected = store.ListNames()
			}
			if err, names := uploadSnapshot(archive, 5), store.ListNames(); !errors.Is(err, ErrForeign) || !slices.Equal(names, expected) {
				t.Errorf("create %d, generation %d: the error is %v and the objects are %q, expected ErrForeign and %q", createNumber, foreignGeneration, err, names, expected)
			}
		}
	}
}
