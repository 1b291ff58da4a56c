// Package archivenode is the role wal-archive: a walarchive.Store on a local disk, and its server.
package archivenode

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"math/rand/v2"
	"path"
	"strings"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"heliotrope.example/mtca/internal/durablefile"
	"heliotrope.example/mtca/internal/walarchive"
)

// DiskOptions configures a DiskStore.
type DiskOptions struct {
	FS        vfs.FS
	Directory string
	Logger    *slog.Logger
}

// DiskStore keeps the object GROUP/KIND/NAME in the directory GROUP/KIND, and the names of all objects in memory.
//
// An incarnation lasts as long as the files match the names in memory. Each call checks the files that its result
// depends on. After a mismatch, such as a deleted file or directory, or after a failed synchronization, the next call
// reads the directories again and starts a new incarnation, as a restart does.
type DiskStore struct {
	options DiskOptions

	// Each call holds a read lock, so none overlaps the start of an incarnation.
	mutex   sync.RWMutex
	current *catalog // nil until a load succeeds
}

// errMismatch ends an incarnation.
var errMismatch = errors.New("the files do not match the store's list of objects")

// NewDiskStore reads nothing until the first call, so a node with a failing disk starts and reports it.
func NewDiskStore(options DiskOptions) *DiskStore { return &DiskStore{options: options} }

// runOperation calls operation with the current catalog. After errMismatch it calls it again in a new incarnation.
func (s *DiskStore) runOperation(operation func(*catalog) error) error {
	const maxLoadCount = 2
	for loadCount := 0; ; loadCount++ {
		s.mutex.RLock()
		current := s.current
		err := errMismatch
		if current != nil {
			err = operation(current)
		}
		s.mutex.RUnlock()
		if !errors.Is(err, errMismatch) {
			return err
		}
		s.discardCatalog(current, err)
		if loadCount == maxLoadCount {
			return err
		}
		if err := s.loadCatalog(); err != nil {
			return err
		}
	}
}

func (s *DiskStore) discardCatalog(outdated *catalog, cause error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if outdated != nil && s.current == outdated {
		s.options.Logger.Error("starting a new incarnation of the WAL archive", "error", cause)
		s.current.close()
		s.current = nil
	}
}

// Close closes the files. A later call starts a new incarnation.
func (s *DiskStore) Close() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.current != nil {
		s.current.close()
		s.current = nil
	}
}

func (s *DiskStore) loadCatalog() error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.current != nil {
		return nil
	}
	if err := durablefile.CreateDirectory(s.options.FS, s.options.Directory, 0o700); err != nil {
		return err
	}
	loaded := newCatalog(s.options, rand.Uint64())
	err := visitDirectories(s.options.FS, s.options.Directory, func(prefix string, fileNames []string) error {
		directory := loaded.getDirectory(prefix)
		if err := directory.loadObjects(fileNames, true); err != nil {
			return err
		}
		loaded.unreadableSegments = append(loaded.unreadableSegments, directory.unreadableSegments...)
		// A process that died after a rename has left an object that is visible, but not yet durable.
		return s.createDirectory(prefix, directory)
	})
	if err == nil {
		s.current = loaded
	}
	return err
}

func (s *DiskStore) getPath(name string) string {
	return s.options.FS.PathJoin(s.options.Directory, name)
}

// createDirectory makes the directory of prefix and its entries durable, once in each incarnation.
func (s *DiskStore) createDirectory(prefix string, directory *objectDirectory) error {
	if directory.isCreated.Load() {
		return nil
	}
	if durablefile.IsMissing(s.options.FS, s.options.Directory) {
		return fmt.Errorf("%w: %s is missing", errMismatch, s.options.Directory)
	}
	group, _, _ := strings.Cut(prefix, "/")
	for _, name := range []string{group, prefix} {
		if err := durablefile.CreateDirectory(s.options.FS, s.getPath(name), 0o700); err != nil {
			return err
		}
	}
	err := durablefile.SyncDirectory(s.options.FS, s.getPath(prefix))
	directory.isCreated.Store(err == nil)
	return err
}

func splitName(name string) (prefix, fileName string, err error) {
	if !walarchive.IsObjectName(name) {
		return "", "", fmt.Errorf("%.200q is not the name of an object", name)
	}
	prefix, fileName = path.Split(name)
	return prefix, fileName, nil
}

// Create implements walarchive.Store.
func (s *DiskStore) Create(_ context.Context, incarnation uint64, name string, data []byte) error {
	prefix, fileName, err := splitName(name)
	if err != nil {
		return err
	}
	return s.runOperation(func(current *catalog) error {
		if incarnation != current.incarnation {
			return walarchive.ErrIncarnationChanged
		}
		directory := current.getDirectory(prefix)
		if err := s.createDirectory(prefix, directory); err != nil {
			return err
		}
		err := directory.createObject(fileName, data)
		if errors.Is(err, fs.ErrNotExist) {
			return fmt.Errorf("%w: %w", errMismatch, err)
		}
		return err
	})
}

// Get implements walarchive.Store. It returns an object with an unreadable block as empty, which a reader finds corrupt.
func (s *DiskStore) Get(_ context.Context, name string) (data []byte, err error) {
	prefix, fileName, err := splitName(name)
	if err != nil {
		return nil, err
	}
	err = s.runOperation(func(current *catalog) error {
		data, err = current.getDirectory(prefix).readObject(fileName)
		if durablefile.IsUnreadable(err) {
			s.options.Logger.Error("an object is unreadable", "error", err)
			data = nil
			return nil
		}
		return err
	})
	return data, err
}

// List implements walarchive.Store. Its time grows with the logarithm of the number of objects.
func (s *DiskStore) List(_ context.Context, prefix, startAfter string, limit int) (names []string, incarnation uint64, err error) {
	if !walarchive.IsObjectPrefix(prefix) || limit < 1 || limit > walarchive.MaxListLimit {
		return nil, 0, fmt.Errorf("cannot list %d names of %.200q: expected 1 to %d, and a directory of objects", limit, prefix, walarchive.MaxListLimit)
	}
	err = s.runOperation(func(current *catalog) error {
		names = nil
		incarnation = current.incarnation
		lastFileName, hasPrefix := strings.CutPrefix(max(startAfter, prefix), prefix)
		if !hasPrefix {
			return nil
		}
		directory := current.getDirectory(prefix)
		fileNames := directory.listAfter(lastFileName, limit)
		for _, fileName := range fileNames {
			names = append(names, prefix+fileName)
		}
		return directory.checkFiles(fileNames)
	})
	return names, incarnation, err
}

// Delete implements walarchive.Store.
func (s *DiskStore) Delete(_ context.Context, name string) error {
	prefix, fileName, err := splitName(name)
	if err != nil {
		return err
	}
	return s.runOperation(func(current *catalog) error { return current.getDirectory(prefix).deleteObject(fileName) })
}

// CheckDirectory starts a new incarnation if the store's directory has been deleted, or an unreadable block has become
// readable. It returns the number of objects of each group.
func (s *DiskStore) CheckDirectory() (objectCounts map[string]int, err error) {
	err = s.runOperation(func(current *catalog) error {
		objectCounts = current.countObjects()
		_, err := s.options.FS.Stat(s.options.Directory)
		if errors.Is(err, fs.ErrNotExist) {
			return fmt.Errorf("%w: %w", errMismatch, err)
		}
		return cmp.Or(err, current.checkUnreadableBlocks())
	})
	return objectCounts, err
}
