package logstore

import (
	"errors"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"heliotrope.example/mtca/internal/testutil"
	"heliotrope.example/mtca/internal/tilestore"
)

func TestMissingBatchFilesAreRepairedAndNotExpired(t *testing.T) {
	const fileSize = 2 * recordsPerFile // in entries
	source, sourceLog := openStore(t, vfs.NewMem())
	target := extendLog(t, sourceLog, "entry", 3*recordsPerFile+10)
	for name, test := range map[string]struct {
		missingStarts []uint64
		expiredSize   uint64
	}{
		"oldest":                    {[]uint64{0}, 0},
		"three oldest":              {[]uint64{0, fileSize, 2 * fileSize}, 0},
		"middle":                    {[]uint64{fileSize}, 0},
		"expired before the repair": {[]uint64{0, fileSize}, 10},
	} {
		t.Run(name, func(t *testing.T) {
			fs := vfs.NewCrashableMem()
			destination, log := openStore(t, fs)
			testutil.RequireNoError(t, copyTarget(source, destination, target))
			fs = fs.CrashClone(vfs.CrashCloneCfg{})
			for _, start := range test.missingStarts {
				testutil.RequireNoError(t, fs.Remove(log.Batches.formatPath(start)))
			}
			if err := CheckBatches(fs, "/logs", 1, target); !errors.Is(err, tilestore.ErrCorrupt) {
				t.Errorf("the check has the error %v, expected corruption", err)
			}

			destination, log = openStore(t, fs)
			testutil.RequireNoError(t, copyTarget(source, destination, target))
			testutil.RequireNoError(t, log.Batches.DeleteBefore(test.expiredSize))
			if _, err := log.Batches.Read(test.missingStarts[0] + test.expiredSize); !errors.Is(err, tilestore.ErrCorrupt) {
				t.Fatalf("a missing record has the error %v, expected corruption", err)
			}
			for repairCount := 0; destination.NeedsRepair() && repairCount < 4; repairCount++ {
				testutil.RequireNoError(t, runCopier(source, destination, (*Copier).Repair))
			}
			checkBatches(t, log, test.expiredSize, target.Size)
			testutil.RequireNoError(t, CheckBatches(fs.CrashClone(vfs.CrashCloneCfg{}), "/logs", 1, Target{CertifiedSize: target.Size, ExpiredSize: test.expiredSize}))
		})
	}
}
