package raftgroup

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/atomicfs"

	"heliotrope.example/mtca/internal/durablefile"
	"heliotrope.example/mtca/internal/raftgroup/statedb"
	"heliotrope.example/mtca/internal/raftgroup/storage"
	"heliotrope.example/mtca/internal/raftgroup/wal"
)

const (
	// formatVersion covers the layout of the directory, log records and the applied record.
	formatVersion        = 1
	stateMarkerName      = "state"
	stateMarkerFormat    = "v%d-%d" // format version, generation
	stateDirectoryPrefix = "state-"
)

// disk owns the files of a session. Its methods run off the loop. The directory contains log/, one
// state-<generation>/ per state database, and a marker file whose name selects the current one.
type disk struct {
	config *Config
	fence  *statedb.Fence
	marker *atomicfs.Marker
	writer *wal.Writer
	// corruptStatePath is set by openLogOnly.
	corruptStatePath string
	// selectedState is the database that marker names.
	selectedState *stateStore

	mutex          sync.Mutex
	stores         []*stateStore // all that are open
	lastGeneration uint64
}

type diskContents struct {
	state     *stateStore
	applied   appliedRecord
	log       *wal.Log
	hardState wal.HardState
}

func (d *disk) open() (*diskContents, error) {
	hasMarker, err := d.openDirectory()
	if err != nil {
		return nil, err
	}
	var state *stateStore
	if hasMarker {
		state, err = d.openState(d.lastGeneration, false)
	} else {
		state, err = d.createFirstState()
	}
	if err != nil {
		return nil, err
	}
	d.selectedState = state
	applied, err := state.readFlushedRecord()
	if err != nil {
		return nil, err
	}
	if applied.Group != d.config.Group {
		return nil, fmt.Errorf("%s belongs to group %q, not %q", d.config.Directory, applied.Group, d.config.Group)
	}
	log, err := d.openLog(applied.Position)
	if err != nil {
		return nil, err
	}
	if err := d.removeObsoleteFiles(); err != nil {
		return nil, err
	}
	contents := &diskContents{state, applied, log, d.writer.HardState}
	contents.hardState.Term = max(contents.hardState.Term, log.GetLast().Term)
	return contents, nil
}

// openLogOnly leaves the current state database closed.
func (d *disk) openLogOnly() (*wal.Log, error) {
	if _, err := d.openDirectory(); err != nil {
		return nil, err
	}
	log, err := d.writer.Replay()
	if err != nil {
		return nil, err
	}
	d.corruptStatePath = d.getStatePath(d.lastGeneration)
	// createState needs the directory of the next generation, which an interrupted download may have left.
	return log, d.removeOtherStates()
}

// openDirectory sets writer, marker and lastGeneration.
func (d *disk) openDirectory() (hasMarker bool, err error) {
	fs := d.config.FS
	logDirectory := fs.PathJoin(d.config.Directory, "log")
	d.writer = wal.NewWriter(fs, logDirectory, d.config.Limits.SegmentBytes)
	if err := durablefile.CreateDirectory(fs, logDirectory, 0o700); err != nil {
		return false, err
	}
	marker, value, err := atomicfs.LocateMarker(fs, d.config.Directory, stateMarkerName)
	if err != nil {
		return false, err
	}
	d.marker = marker
	// The marker must be durable before the directory that its predecessor names is deleted.
	if err := durablefile.SyncDirectory(fs, d.config.Directory); err != nil || value == "" {
		return false, err
	}
	return true, d.parseMarker(value)
}

func (d *disk) createFirstState() (*stateStore, error) {
	if err := checkDirectoryUnused(d.config.FS, d.config.Directory); err != nil {
		return nil, err
	}
	if err := d.removeObsoleteFiles(); err != nil {
		return nil, err
	}
	state, err := d.createState()
	if err != nil {
		return nil, err
	}
	return state, d.selectState(state)
}

// checkDirectoryUnused verifies that a directory without a marker contains only what an interrupted first start leaves.
func checkDirectoryUnused(fs vfs.FS, directory string) error {
	names, err := fs.List(directory)
	if err != nil {
		return err
	}
	slices.Sort(names)
	for _, name := range names {
		if name != "log" && !strings.HasPrefix(name, stateDirectoryPrefix) {
			continue
		}
		files, err := fs.List(fs.PathJoin(directory, name))
		if err != nil {
			return err
		}
		if slices.ContainsFunc(files, func(file string) bool { return name == "log" || strings.HasSuffix(file, ".sst") }) {
			return fmt.Errorf("%w: %s has data in %s, but lacks its empty file marker.%s.*", storage.ErrCorrupt, directory, name, stateMarkerName)
		}
	}
	return nil
}

// removeObsoleteFiles deletes the other state databases and the segments before a gap. The caller has verified that the
// remaining files are complete.
func (d *disk) removeObsoleteFiles() error {
	return errors.Join(d.removeOtherStates(), d.writer.RemoveObsoleteSegments())
}

func (d *disk) removeOtherStates() error {
	fs := d.config.FS
	names, err := fs.List(d.config.Directory)
	if err != nil {
		return err
	}
	slices.Sort(names)
	for _, name := range names {
		path := fs.PathJoin(d.config.Directory, name)
		if strings.HasPrefix(name, stateDirectoryPrefix) && !strings.Contains(name, durablefile.SupersededInfix) && path != d.getStatePath(d.lastGeneration) {
			err = errors.Join(err, fs.RemoveAll(path))
		}
	}
	return err
}

// parseMarker sets lastGeneration from the value of the state marker.
func (d *disk) parseMarker(value string) error {
	var version int
	if _, err := fmt.Sscanf(value, stateMarkerFormat, &version, &d.lastGeneration); err != nil || version != formatVersion {
		return fmt.Errorf("%s has format %q; this program reads version %d", d.config.Directory, value, formatVersion)
	}
	return nil
}

// openLog returns a log that contains or directly follows the applied position.
func (d *disk) openLog(applied wal.Position) (*wal.Log, error) {
	log, err := d.writer.Replay()
	if err != nil {
		return nil, err
	}
	if log.Base.Index > applied.Index {
		return nil, fmt.Errorf("%w: the log starts after %v, but the state ends at %v", storage.ErrCorrupt, log.Base, applied)
	}
	if term, err := log.Term(applied.Index); err != nil || term != applied.Term {
		// The disk is empty, its log was cut, or a crash interrupted the installation of a snapshot.
		if applied.Term > initialTerm {
			d.writer.RecordCut(fmt.Errorf("the state ends at %v, but the log at %v", applied, log.GetLast()))
		}
		if err := d.writer.Reset(applied); err != nil {
			return nil, err
		}
		log.ApplyChanges(d.writer.TakeChanges())
	}
	return log, nil
}

func (d *disk) getStatePath(generation uint64) string {
	return d.config.FS.PathJoin(d.config.Directory, fmt.Sprint(stateDirectoryPrefix, generation))
}

func (d *disk) createState() (*stateStore, error) {
	d.mutex.Lock()
	d.lastGeneration++
	generation := d.lastGeneration
	d.mutex.Unlock()
	if err := durablefile.CreateDirectory(d.config.FS, d.getStatePath(generation), 0o700); err != nil {
		return nil, err
	}
	return d.openState(generation, true)
}

func (d *disk) openState(generation uint64, create bool) (*stateStore, error) {
	opened, err := statedb.Open(d.config.makeDatabaseConfig(), d.fence, d.getStatePath(generation), create)
	if err != nil {
		return nil, err
	}
	state := &stateStore{DB: opened, group: d.config.Group, generation: generation}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.stores = append(d.stores, state)
	return state, nil
}

// selectState atomically makes a flushed database the current one. Before that, open deletes it
// after a crash; afterwards, open deletes its predecessor and openLog discards a conflicting log.
func (d *disk) selectState(state *stateStore) (err error) {
	d.selectedState = state
	defer func() {
		if value := recover(); value != nil { // Move panics when it cannot synchronize the directory.
			err = fmt.Errorf("%w: %v", storage.ErrStorage, value)
		}
	}()
	return d.marker.Move(fmt.Sprintf(stateMarkerFormat, formatVersion, d.selectedState.generation))
}

func (d *disk) removeState(state *stateStore) error {
	d.mutex.Lock()
	d.stores = slices.DeleteFunc(d.stores, func(other *stateStore) bool { return other == state })
	d.mutex.Unlock()
	return errors.Join(state.Close(), d.config.FS.RemoveAll(state.Path))
}

// write makes requests durable with one fsync of the log.
func (d *disk) write(requests []writeRequest) ([]wal.Change, error) {
	w := d.writer
	if w.IsSegmentFull() {
		if err := cmp.Or(d.checkWrittenFiles(), w.StartNextSegment()); err != nil {
			return nil, err
		}
	}
	for _, request := range requests {
		if request.install != nil {
			if err := d.selectState(request.install.state); err != nil {
				return nil, err
			}
			request.reset = &request.install.applied.Position
		}
		if request.reset != nil {
			if err := w.Reset(*request.reset); err != nil {
				return nil, err
			}
		}
		if request.hardState != nil {
			w.AddHardState(*request.hardState)
		}
		for _, entry := range request.entries {
			w.AddEntry(entry)
		}
	}
	if err := cmp.Or(w.Sync(), d.checkWrittenFiles()); err != nil {
		return nil, err
	}
	return w.TakeChanges(), nil
}

func (d *disk) close() (err error) {
	for _, state := range d.stores {
		err = errors.Join(err, state.Close())
	}
	if d.marker != nil {
		err = errors.Join(err, d.marker.Close())
	}
	if d.writer != nil {
		err = errors.Join(err, d.writer.Close())
	}
	return err
}
