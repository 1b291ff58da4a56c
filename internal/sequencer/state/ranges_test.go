package state

import (
	"errors"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"heliotrope.example/mtca/internal/api/sequencerapi"
	"heliotrope.example/mtca/internal/rpc"
)

// Each positioning of a Pebble iterator clears the error of the previous one. A visit that began at the
// first range instead would make deleteSequenceRanges delete ranges that must be retained.
func TestFailedSeekEndsTheVisitOfRanges(t *testing.T) {
	var failNextRead atomic.Bool
	database, err := pebble.Open("", &pebble.Options{
		DisableTableStats: true,
		FS: errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if operation.Kind == errorfs.OpFileReadAt && failNextRead.Swap(false) {
				return syscall.EIO
			}
			return nil
		})),
	})
	if err != nil {
		t.Fatal(err)
	}
	defer database.Close()
	const rangeCount = 2000
	for sequence := range uint64(rangeCount) {
		err = errors.Join(err, database.Set(makeSequenceKey(1, sequence), rpc.Encode(&sequencerapi.IndexRange{FirstSequence: sequence, Count: 1}), nil))
	}
	// Reading the first range opens the table, so the read that fails is that of the last block.
	err = errors.Join(err, database.Flush(), visitSequenceRanges(database, 1, 0, func(*sequencerapi.IndexRange) bool { return false }))
	if err != nil {
		t.Fatal(err)
	}
	failNextRead.Store(true)
	err = visitSequenceRanges(database, 1, rangeCount-1, func(found *sequencerapi.IndexRange) bool {
		t.Errorf("visited the range at sequence number %d", found.FirstSequence)
		return false
	})
	if !errors.Is(err, syscall.EIO) {
		t.Errorf("error = %v, expected EIO", err)
	}
}
