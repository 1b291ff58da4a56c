package archivenode

import (
	"context"
	"errors"

	"github.com/cockroachdb/pebble/v2/vfs"

	"heliotrope.example/mtca/internal/walarchive"
)

// VisitObjects reads each object in the directory of a store, and changes nothing. If the store is running, it omits the
// objects that are deleted meanwhile.
func VisitObjects(ctx context.Context, fileSystem vfs.FS, root string, visit func(name string, data []byte, readErr error)) error {
	return visitDirectories(fileSystem, root, func(prefix string, fileNames []string) error {
		directory := newObjectDirectory(fileSystem, root, prefix)
		if err := directory.loadObjects(fileNames, false); err != nil {
			return err
		}
		for _, fileName := range directory.listAfter("", directory.countObjects()) {
			if err := ctx.Err(); err != nil {
				return err
			}
			if data, err := directory.readObject(fileName); !errors.Is(err, errMismatch) {
				visit(prefix+fileName, data, err)
			}
		}
		return nil
	})
}

// CheckObjects verifies the checksum of each object in the directory of a stopped store. It has no key, so it cannot tell
// whether an object is missing.
func CheckObjects(ctx context.Context, fileSystem vfs.FS, root string, reportProblem func(name string, err error)) (objectCount int, err error) {
	err = VisitObjects(ctx, fileSystem, root, func(name string, data []byte, err error) {
		objectCount++
		if err == nil {
			err = walarchive.CheckObject(data)
		}
		if err != nil {
			reportProblem(name, err)
		}
	})
	return objectCount, err
}
