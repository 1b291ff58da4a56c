package archivenode

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/RaduBerinde/btreemap"
	"github.com/cockroachdb/pebble/v2/vfs"

	"heliotrope.example/mtca/internal/durablefile"
	"heliotrope.example/mtca/internal/walarchive"
)

// objectDirectory stores the objects of one kind and group. A log object that is the newest at its creation is a record of a
// segment. Any other object is the file of its name.
//
// A segment is removed with the last of its objects, so a restart restores those that were deleted earlier. If a name
// occurs twice, a file takes precedence over a record, and a later record over an earlier one.
type objectDirectory struct {
	fileSystem vfs.FS
	path       string
	prefix     string // "GROUP/KIND/"
	isCreated  atomic.Bool
	// unreadableSegments may have objects that loadObjects has not listed.
	unreadableSegments []*segment

	// changeMutex makes a change of a file and of locations one step for other changes. It is held during I/O.
	changeMutex       sync.Mutex
	writer            *segmentWriter // may be nil
	lastSegmentNumber uint64
	temporaryCount    atomic.Uint64

	mutex     sync.RWMutex
	locations *btreemap.BTreeMap[string, location] // by file name
}

// location is zero for an object in its own file. An object of size 0 is corrupt to any reader.
type location struct {
	segment *segment
	offset  int64
	size    uint32
}

func newObjectDirectory(fileSystem vfs.FS, root, prefix string) *objectDirectory {
	const degree = 32
	return &objectDirectory{
		fileSystem: fileSystem, path: fileSystem.PathJoin(root, prefix), prefix: prefix, locations: btreemap.New[string, location](degree, strings.Compare),
	}
}

// loadObjects lists the objects in the files with the sorted fileNames. If isWritable, it also makes them durable, because
// a killed process may have left a record in the page cache, and removes the files that contain no object.
func (d *objectDirectory) loadObjects(fileNames []string, isWritable bool) error {
	var segments []*segment
	var lastName string
	for _, fileName := range fileNames {
		number, isSegment := parseSegmentName(fileName)
		if !isSegment {
			continue
		}
		loaded := &segment{number: number, path: d.getPath(fileName)}
		headers, hasCorruptTail, err := d.readHeaders(loaded, isWritable)
		if err != nil && (isWritable || !errors.Is(err, fs.ErrNotExist)) {
			return err
		}
		for _, header := range headers {
			lastName = header.fileName
			d.setLocation(lastName, location{loaded, header.offset + headerBytes, header.size})
		}
		// The name of the unreadable object is lost. The newest one takes its role, or the archive would look complete.
		if last, exists := d.findLocation(lastName); hasCorruptTail && exists {
			last.size = 0
			d.setLocation(lastName, last)
		}
		d.lastSegmentNumber = number
		if len(loaded.unreadableOffsets) > 0 {
			d.unreadableSegments = append(d.unreadableSegments, loaded)
		}
		if !hasCorruptTail || len(headers) > 0 {
			segments = append(segments, loaded)
		}
	}
	for _, fileName := range fileNames {
		if walarchive.IsObjectName(d.prefix + fileName) {
			d.setLocation(fileName, location{})
		} else if isWritable && strings.HasPrefix(fileName, durablefile.TemporaryPrefix) {
			_ = d.fileSystem.Remove(d.getPath(fileName)) // It only wastes space.
		}
	}
	for _, loaded := range segments {
		if isWritable && loaded.objectCount == 0 {
			loaded.removeFiles(d.fileSystem)
		}
	}
	return nil
}

func (d *objectDirectory) readHeaders(source *segment, isWritable bool) (headers []recordHeader, hasCorruptTail bool, err error) {
	info, err := d.fileSystem.Stat(source.path)
	if err != nil {
		return nil, false, err
	}
	source.size.Store(info.Size())
	headers = source.readIndex(d.fileSystem)
	if headers != nil {
		return headers, false, nil
	}
	file, err := d.fileSystem.Open(source.path)
	if err != nil {
		return nil, false, err
	}
	defer file.Close()
	if headers, hasCorruptTail, err = source.scanRecords(file); err == nil && isWritable {
		err = file.Sync()
	}
	return headers, hasCorruptTail, err
}

func (d *objectDirectory) getPath(fileName string) string {
	return d.fileSystem.PathJoin(d.path, fileName)
}

func (d *objectDirectory) findLocation(fileName string) (found location, exists bool) {
	d.mutex.RLock()
	defer d.mutex.RUnlock()
	_, found, exists = d.locations.Get(fileName)
	return found, exists
}

func (d *objectDirectory) countObjects() int {
	d.mutex.RLock()
	defer d.mutex.RUnlock()
	return d.locations.Len()
}

func (d *objectDirectory) listAfter(startAfter string, limit int) (fileNames []string) {
	d.mutex.RLock()
	defer d.mutex.RUnlock()
	for fileName := range d.locations.Ascend(btreemap.GT(startAfter), btreemap.Max[string]()) {
		fileNames = append(fileNames, fileName)
		if len(fileNames) == limit {
			break
		}
	}
	return fileNames
}

func (d *objectDirectory) setLocation(fileName string, added location) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	_, replaced, _ := d.locations.ReplaceOrInsert(strings.Clone(fileName), added)
	if added.segment != nil {
		added.segment.objectCount++
	}
	if replaced.segment != nil {
		replaced.segment.objectCount--
	}
}

func (d *objectDirectory) removeLocation(fileName string) (removed location, existed bool) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	_, removed, existed = d.locations.Delete(fileName)
	if removed.segment != nil {
		removed.segment.objectCount--
	}
	return removed, existed
}

// checkFiles returns errMismatch if the file of a listed object is missing, or if its segment has shrunk.
func (d *objectDirectory) checkFiles(fileNames []string) error {
	var checked *segment
	for _, fileName := range fileNames {
		found, exists := d.findLocation(fileName)
		var err error
		switch {
		case !exists || found.segment != nil && found.segment == checked:
		case found.segment == nil:
			err = checkFileSize(d.fileSystem, d.getPath(fileName), 0)
		default:
			err = checkFileSize(d.fileSystem, found.segment.path, found.segment.size.Load())
		}
		checked = found.segment
		if _, exists := d.findLocation(fileName); err != nil && exists { // Otherwise a concurrent call has deleted it.
			return err
		}
	}
	return nil
}

// checkFileSize returns errMismatch if the file is missing, or has fewer than minSize bytes.
func checkFileSize(fileSystem vfs.FS, path string, minSize int64) error {
	info, err := fileSystem.Stat(path)
	if errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("%w: %w", errMismatch, err)
	}
	if err == nil && info.Size() < minSize {
		return fmt.Errorf("%w: %s has %d bytes, expected at least %d", errMismatch, path, info.Size(), minSize)
	}
	return err
}

func (d *objectDirectory) createObject(fileName string, data []byte) error {
	if !walarchive.IsLogName(d.prefix) {
		return d.createFile(fileName, data)
	}
	d.changeMutex.Lock()
	if newest := d.listAfter("", 1); len(newest) > 0 && newest[0] <= fileName {
		d.changeMutex.Unlock()
		return d.createFile(fileName, data)
	}
	defer d.changeMutex.Unlock()
	return d.appendRecord(fileName, data)
}

func (d *objectDirectory) appendRecord(fileName string, data []byte) (err error) {
	if d.writer == nil {
		d.lastSegmentNumber++
		if d.writer, err = createSegment(d.fileSystem, d.path, d.lastSegmentNumber); err != nil {
			return err
		}
	}
	header, err := d.writer.appendRecord(fileName, data)
	if err != nil {
		d.closeWriter()
		return err
	}
	d.setLocation(fileName, location{d.writer.segment, header.offset + headerBytes, header.size})
	if d.writer.isFull() {
		d.writer.writeIndex()
		d.closeWriter()
	}
	return nil
}

func (d *objectDirectory) closeWriter() {
	if d.writer == nil {
		return
	}
	_ = d.writer.file.Close() // Its listed objects are durable.
	if d.writer.objectCount == 0 {
		d.writer.removeFiles(d.fileSystem)
	}
	d.writer = nil
}

// createFile stores an object in its own file.
//
// Recovery: the content is durable before the file has its name, and the name before the object is listed. A crash
// leaves a temporary file, which loadObjects removes, or the whole object.
func (d *objectDirectory) createFile(fileName string, data []byte) error {
	temporaryPath := d.getPath(fmt.Sprint(durablefile.TemporaryPrefix, d.temporaryCount.Add(1)))
	file, err := d.fileSystem.Create(temporaryPath, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	if _, err = file.WriteAt(data, 0); err == nil {
		err = file.Sync()
	}
	if err = errors.Join(err, file.Close()); err == nil {
		err = d.publishFile(temporaryPath, fileName)
	}
	if err != nil {
		_ = d.fileSystem.Remove(temporaryPath) // It may not exist.
	}
	return err
}

func (d *objectDirectory) publishFile(temporaryPath, fileName string) error {
	d.changeMutex.Lock()
	defer d.changeMutex.Unlock()
	if _, exists := d.findLocation(fileName); exists {
		if err := d.checkFiles([]string{fileName}); err != nil {
			return err
		}
		return walarchive.ErrExists
	}
	if _, err := d.fileSystem.Stat(d.getPath(fileName)); err == nil {
		return fmt.Errorf("%w: another program has created %s", errMismatch, d.getPath(fileName))
	} else if !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if err := d.fileSystem.Rename(temporaryPath, d.getPath(fileName)); err != nil {
		return err
	}
	if err := durablefile.SyncDirectory(d.fileSystem, d.path); err != nil {
		return fmt.Errorf("%w: %w", errMismatch, err)
	}
	d.setLocation(fileName, location{})
	return nil
}

// readObject returns the remaining part of a truncated object.
func (d *objectDirectory) readObject(fileName string) (data []byte, err error) {
	found, exists := d.findLocation(fileName)
	switch {
	case !exists:
		return nil, walarchive.ErrNotFound
	case found.segment == nil:
		data, err = readFile(d.fileSystem, d.getPath(fileName))
	default:
		data, err = readRecord(d.fileSystem, found)
	}
	if !errors.Is(err, fs.ErrNotExist) {
		return data, err
	}
	if _, exists := d.findLocation(fileName); exists {
		return nil, fmt.Errorf("%w: %w", errMismatch, err)
	}
	return nil, walarchive.ErrNotFound
}

func readFile(fileSystem vfs.FS, filePath string) ([]byte, error) {
	file, err := fileSystem.Open(filePath)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return nil, err
	}
	data := make([]byte, info.Size())
	_, err = io.ReadFull(file, data)
	return data, err
}

func readRecord(fileSystem vfs.FS, found location) ([]byte, error) {
	file, err := fileSystem.Open(found.segment.path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	data := make([]byte, found.size)
	count, err := file.ReadAt(data, found.offset)
	if errors.Is(err, io.EOF) {
		err = nil
	}
	return data[:count], err
}

func (d *objectDirectory) deleteObject(fileName string) error {
	d.changeMutex.Lock()
	defer d.changeMutex.Unlock()
	removed, existed := d.removeLocation(fileName)
	switch {
	case !existed:
	case removed.segment == nil:
		if err := d.fileSystem.Remove(d.getPath(fileName)); err != nil && !errors.Is(err, fs.ErrNotExist) {
			d.setLocation(fileName, removed)
			return err
		}
	case d.writer != nil && d.writer.segment == removed.segment:
		d.writer.writeIndex()
		d.closeWriter() // The next pruning then frees the segment.
	case removed.segment.objectCount == 0:
		removed.segment.removeFiles(d.fileSystem)
	}
	return nil
}
