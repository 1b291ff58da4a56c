package archivenode

import (
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/RaduBerinde/btreemap"
	"github.com/cockroachdb/pebble/v2/vfs"

	"heliotrope.example/mtca/internal/walarchive"
)

// catalog lists the durable objects during one incarnation.
type catalog struct {
	incarnation uint64

	mutex       sync.Mutex
	directories map[string]*objectDirectory // by "GROUP/KIND/"
}

func newCatalog(incarnation uint64) *catalog {
	return &catalog{incarnation: incarnation, directories: map[string]*objectDirectory{}}
}

func (c *catalog) getDirectory(prefix string) *objectDirectory {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.directories[prefix] == nil {
		const degree = 32
		c.directories[prefix] = &objectDirectory{fileNames: btreemap.New[string, struct{}](degree, strings.Compare)}
	}
	return c.directories[prefix]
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

// objectDirectory lists the objects of one kind and group.
type objectDirectory struct {
	isCreated atomic.Bool
	// changeMutex makes a change of a file and of fileNames one step for other changes. It is held during I/O.
	changeMutex sync.Mutex

	mutex     sync.RWMutex
	fileNames *btreemap.BTreeMap[string, struct{}]
}

func (d *objectDirectory) contains(fileName string) bool {
	d.mutex.RLock()
	defer d.mutex.RUnlock()
	return d.fileNames.Has(fileName)
}

func (d *objectDirectory) countObjects() int {
	d.mutex.RLock()
	defer d.mutex.RUnlock()
	return d.fileNames.Len()
}

func (d *objectDirectory) listAfter(startAfter string, limit int) (fileNames []string) {
	d.mutex.RLock()
	defer d.mutex.RUnlock()
	for fileName := range d.fileNames.Ascend(btreemap.GT(startAfter), btreemap.Max[string]()) {
		fileNames = append(fileNames, fileName)
		if len(fileNames) == limit {
			break
		}
	}
	return fileNames
}

func (d *objectDirectory) insert(fileName string) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.fileNames.ReplaceOrInsert(strings.Clone(fileName), struct{}{})
}

func (d *objectDirectory) remove(fileName string) (existed bool) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	_, _, existed = d.fileNames.Delete(fileName)
	return existed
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
