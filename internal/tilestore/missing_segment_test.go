package tilestore

import (
	"errors"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"heliotrope.example/mtca/internal/testutil"
)

func TestKnownIssueDeletedSegmentIsTakenForArchived(t *testing.T) {
	checkDeletionIsFound := func(hasArchive bool) error {
		options, _ := getArchiveOptions(vfs.NewMem())
		if options.RecordsCorruption = true; !hasArchive {
			options.Archive = nil
		}
		store := createStore(t, options, newReferenceLog(2*testSegmentSize))
		testutil.RequireNoError(t, options.FS.Remove(store.files.directory.join(formatSegmentName(1))))
		if len(openStore(t, options).CorruptSegments()) == 0 {
			return errors.New("the deleted segment is not listed for repair")
		}
		return nil
	}
	testutil.RequireNoError(t, checkDeletionIsFound(false))
	testutil.ExpectFailure(t, checkDeletionIsFound(true), "not listed for repair")
}
