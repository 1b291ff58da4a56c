package archivenode

import (
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"heliotrope.example/mtca/internal/walarchive"
)

// catalog lists the durable objects during one incarnation.
type catalog struct {
	options     DiskOptions
	incarnation uint64
	// unreadableSegments is constant after the load. checkCount numbers the calls of checkUnreadableBlocks.
	unreadableSegments []*segment
	checkCount         atomic.Uint64

	mutex       sync.Mutex
	directories map[string]*objectDirectory // by "GROUP/KIND/"
}

func newCatalog(options DiskOptions, incarnation uint64) *catalog {
	return &catalog{options: options, incarnation: incarnation, directories: map[string]*objectDirectory{}}
}

func (c *catalog) getDirectory(prefix string) *objectDirectory {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.directories[prefix] == nil {
		c.directories[prefix] = newObjectDirectory(c.options.FS, c.options.Directory, prefix)
	}
	return c.directories[prefix]
}

// close must not overlap any other call.
func (c *catalog) close() {
	for _, directory := range c.directories {
		directory.closeWriter()
	}
}

// checkUnreadableBlocks reads one such block of each segment again, because the error may have been transient.
func (c *catalog) checkUnreadableBlocks() error {
	rank := c.checkCount.Add(1)
	for _, unreadable := range c.unreadableSegments {
		if err := unreadable.checkUnreadableBlock(c.options.FS, rank); err != nil {
			return err
		}
	}
	return nil
}

func (c *catalog) countObjects() map[string]int {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	counts := map[string]int{}
	for prefix, directory := range c.directories {
		group, _, _ := strings.Cut(prefix, "/")
		counts[group] += directory.countObjects()
	}
	return counts
}

// visitDirectories calls visit with the sorted names in each directory GROUP/KIND/ below root. It skips other files.
func visitDirectories(fileSystem vfs.FS, root string, visit func(prefix string, fileNames []string) error) error {
	groups, err := listSubdirectories(fileSystem, root)
	if err != nil {
		return err
	}
	for _, group := range groups {
		kinds, err := listSubdirectories(fileSystem, fileSystem.PathJoin(root, group))
		if err != nil {
			return err
		}
		for _, kind := range kinds {
			prefix := group + "/" + kind + "/"
			if !walarchive.IsObjectPrefix(prefix) {
				continue
			}
			fileNames, err := fileSystem.List(fileSystem.PathJoin(root, prefix))
			if err != nil {
				return err
			}
			slices.Sort(fileNames)
			if err := visit(prefix, fileNames); err != nil {
				return err
			}
		}
	}
	return nil
}

func listSubdirectories(fileSystem vfs.FS, directory string) (subdirectories []string, err error) {
	names, err := fileSystem.List(directory)
	if err != nil {
		return nil, err
	}
	slices.Sort(names)
	for _, name := range names {
		info, err := fileSystem.Stat(fileSystem.PathJoin(directory, name))
		if err != nil {
			return nil, err
		}
		if info.IsDir() {
			subdirectories = append(subdirectories, name)
		}
	}
	return subdirectories, nil
}
