package tilestore

import (
	"errors"
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"heliotrope.example/mtca/internal/testutil"
)

func TestTruncationKeepsThePrefixAtEveryCrash(t *testing.T) {
	const initialSize = 3*testSegmentSize + 300
	log, random := newReferenceLog(initialSize), rand.New(rand.NewPCG(1, 0))
	for _, size := range []uint64{0, 7, testSegmentSize, testSegmentSize + 300, initialSize - 1} {
		fs := vfs.NewCrashableMem()
		options := getTestOptions(fs)
		store := testutil.Must(Open(options))
		testutil.RequireNoError(t, errors.Join(log.appendTo(store, initialSize), store.Sync(), store.Close()))
		var disks []vfs.FS
		options.FS = errorfs.Wrap(fs, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind.ReadOrWrite() == errorfs.OpIsWrite {
				disks = append(disks, fs.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50 * random.IntN(3), RNG: random}))
			}
			return nil
		}))
		testutil.RequireNoError(t, Truncate(options, size))
		for _, disk := range disks {
			testutil.RequireNoError(t, Truncate(getTestOptions(disk), size))
		}
		for _, disk := range append(disks, fs.CrashClone(vfs.CrashCloneCfg{})) {
			store := openStore(t, getTestOptions(disk))
			if store.Size() != size {
				t.Fatalf("the size is %d after a truncation to %d", store.Size(), size)
			}
			testutil.RequireNoError(t, errors.Join(log.compare(store), store.Append(size, [][]byte{{1}}, HashEntries([][]byte{{1}}))))
		}
	}
}
