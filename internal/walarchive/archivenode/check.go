package archivenode

import (
	"context"
	"errors"
	"maps"
	"path"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"heliotrope.example/mtca/internal/walarchive"
)

var errNoSnapshot = errors.New("it has no objects, so the archive has no snapshot from which to restore the group")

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

// CheckObjects verifies the checksum of each object in the directory of a stopped store. It has no key, so the only missing
// objects that it finds are all manifests or all blobs of a group.
func CheckObjects(ctx context.Context, fileSystem vfs.FS, root string, reportProblem func(name string, err error)) (objectCount int, err error) {
	groups, prefixes := make(map[string]bool), make(map[string]bool)
	err = VisitObjects(ctx, fileSystem, root, func(name string, data []byte, err error) {
		objectCount++
		prefix := path.Dir(name)
		groups[path.Dir(prefix)], prefixes[prefix] = true, true
		if err == nil {
			err = walarchive.CheckObject(data)
		}
		if err != nil {
			reportProblem(name, err)
		}
	})
	if err != nil {
		return objectCount, err
	}
	for _, group := range slices.Sorted(maps.Keys(groups)) {
		for _, prefix := range []string{group + "/manifest", group + "/blob"} {
			if !prefixes[prefix] {
				reportProblem(prefix, errNoSnapshot)
			}
		}
	}
	return objectCount, nil
}
