package mirror

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"heliotrope.example/mtca/internal/durablefile"
	"heliotrope.example/mtca/internal/logstore"
	"heliotrope.example/mtca/internal/tilestore"
	"heliotrope.example/mtca/mtc"
)

// CheckState verifies the state file and the seal records of a log in the directory of a stopped mirror. It returns the
// largest cosigned checkpoint in an intact slot, also with an error, and changes nothing.
func CheckState(fileSystem vfs.FS, mirrorDirectory, origin string) (cosigned mtc.Checkpoint, err error) {
	sealErr := logstore.NewSealStore(fileSystem, fileSystem.PathJoin(mirrorDirectory, logstore.SealDirectoryName, mtc.OriginHash(origin))).CheckFiles()
	defer func() { err = errors.Join(err, sealErr) }()
	file := &stateFile{fs: fileSystem, directory: fileSystem.PathJoin(mirrorDirectory, mtc.OriginHash(origin))}
	path := file.getPath()
	data, err := durablefile.ReadCorrupt(fileSystem, path)
	if errors.Is(err, fs.ErrNotExist) || err == nil && len(data) == 0 {
		if marker := file.getMarkerPath(); !durablefile.IsMissing(fileSystem, marker) {
			return cosigned, fmt.Errorf("%s is missing or empty, although %s shows that the mirror has stored %s", path, marker, origin)
		}
		if exists, err := tilestore.Exists(fileSystem, GetStoreDirectory(fileSystem, mirrorDirectory, origin)); !exists {
			return cosigned, err
		}
		return cosigned, fmt.Errorf("%s is missing or empty", path)
	}
	for number, slot := range slices.Collect(slices.Chunk(data, stateSlotSize)) {
		if _, state, slotErr := parseStateSlot(slot); slotErr != nil {
			err = errors.Join(err, fmt.Errorf("%s, slot %d: %w", path, number, slotErr))
		} else if state.cosigned != nil && state.cosigned.Size >= cosigned.Size {
			cosigned = state.cosigned.Checkpoint
		}
	}
	return cosigned, err
}
