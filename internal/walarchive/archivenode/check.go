package archivenode

import (
	"context"

	"github.com/cockroachdb/pebble/v2/vfs"

	"heliotrope.example/mtca/internal/walarchive"
)

// CheckObjects verifies the checksum of each object in the directory of a stopped store, and changes nothing. It has no
// key, so it cannot tell whether an object is missing.
func CheckObjects(ctx context.Context, fileSystem vfs.FS, directory string, reportProblem func(name string, err error)) (objectCount int, err error) {
	err = visitDirectories(fileSystem, directory, func(prefix string, fileNames []string) error {
		for _, fileName := range fileNames {
			if err := ctx.Err(); err != nil {
				return err
			}
			if !walarchive.IsObjectName(prefix + fileName) {
				continue
			}
			objectCount++
			data, err := readFile(fileSystem, fileSystem.PathJoin(directory, prefix, fileName))
			if err == nil {
				err = walarchive.CheckObject(data)
			}
			if err != nil {
				reportProblem(prefix+fileName, err)
			}
		}
		return nil
	})
	return objectCount, err
}
