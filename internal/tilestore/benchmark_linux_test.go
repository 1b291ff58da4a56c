package tilestore_test

import (
	"errors"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"golang.org/x/sys/unix"

	"heliotrope.example/mtca/internal/testutil"
	"heliotrope.example/mtca/mtc"
)

// BenchmarkColdProveInclusion evicts the large log from the page cache first. Run it with a count
// such as -benchtime 5000x, which leaves nearly all of the log uncached.
func BenchmarkColdProveInclusion(b *testing.B) {
	directory := os.Getenv(largeLogVariable)
	if directory == "" {
		b.Skipf("%s is not set", largeLogVariable)
	}
	paths, err := filepath.Glob(filepath.Join(directory, "segments", "*"))
	testutil.RequireNoError(b, err)
	for _, path := range paths {
		file, err := os.Open(path)
		testutil.RequireNoError(b, err)
		testutil.RequireNoError(b, errors.Join(unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED), file.Close()))
	}
	var readCount, proofReadCount, proofBlockCount int64
	store := openBenchmarkStore(b, errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileReadAt {
			readCount++
		}
		return nil
	})), directory)
	prove, firstBlockCount := newStoreProver(store), countBlockReads(b)
	measureProofs(b, store, store.Size()-store.MinimumIndex(), func(index uint64) ([]mtc.Hash, error) {
		proof, err := prove(index)
		proofReadCount, proofBlockCount = readCount, countBlockReads(b)-firstBlockCount
		return proof, err
	})
	b.ReportMetric(float64(proofReadCount)/float64(b.N), "reads/proof")
	b.ReportMetric(512*float64(proofBlockCount)/float64(b.N), "disk-B/proof")
}

func countBlockReads(b *testing.B) int64 {
	var usage syscall.Rusage
	testutil.RequireNoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return usage.Inblock
}
