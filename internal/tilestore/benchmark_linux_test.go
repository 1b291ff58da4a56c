package tilestore_test

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"heliotrope.example/mtca/internal/testutil"
	"heliotrope.example/mtca/mtc"
)

// coldProofCount is the number of proofs over which the reads are counted.
const coldProofCount = 4000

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
	store, process := openBenchmarkStore(b, vfs.Default, directory), testutil.Must(procfs.Self())
	prove, before, count := newStoreProver(store), testutil.Must(process.IO()), 0
	var after procfs.ProcIO
	measureProofs(b, store, store.Size()-store.MinimumIndex(), func(index uint64) ([]mtc.Hash, error) {
		if count++; count == coldProofCount+1 {
			after = testutil.Must(process.IO())
		}
		return prove(index)
	})
	if count > coldProofCount {
		b.ReportMetric(float64(after.SyscR-before.SyscR)/coldProofCount, "reads/proof")
		b.ReportMetric(float64(after.ReadBytes-before.ReadBytes)/coldProofCount, "disk-B/proof")
	}
}
