package audit

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"heliotrope.example/mtca/internal/durablefile"
)

const (
	// A file with spoolSuffix ends with the CRC-32C of its records. Earlier releases wrote uncheckedSuffix, without one.
	spoolSuffix, uncheckedSuffix = ".v2", ".v1"
	// maxWriteCount bounds the threads that wait for the disk.
	maxWriteCount = 8
)

// spool is a directory of encoded records that no shard has confirmed. A file is deleted only after that, so a crash can
// repeat records but loses none.
type spool struct {
	directory  string
	fileCount  atomic.Int64
	writeSlots chan struct{}
}

// listFiles returns the paths of the complete files, oldest first.
func (s *spool) listFiles() (paths []string, err error) {
	entries, err := os.ReadDir(s.directory)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	for _, entry := range entries {
		if strings.HasSuffix(entry.Name(), spoolSuffix) || strings.HasSuffix(entry.Name(), uncheckedSuffix) {
			paths = append(paths, filepath.Join(s.directory, entry.Name()))
		}
	}
	return paths, err
}

func (s *spool) writeFile(records []byte) error {
	s.writeSlots <- struct{}{}
	defer func() { <-s.writeSlots }()
	if err := durablefile.CreateDirectory(vfs.Default, s.directory, 0o700); err != nil {
		return err
	}
	name := fmt.Sprintf("%016x-%08x%s", time.Now().UnixNano(), rand.Uint32(), spoolSuffix)
	content := binary.BigEndian.AppendUint32(slices.Clip(records), crc32.Checksum(records, castagnoliTable))
	if err := durablefile.Write(filepath.Join(s.directory, name), content, 0o600); err != nil {
		return err
	}
	s.fileCount.Add(1)
	return nil
}

var errCorruptFile = errors.New("the file of audit records is corrupt")

// readFile returns the records in a file of the spool.
func readFile(path string) ([]byte, error) {
	records, err := os.ReadFile(path)
	if durablefile.IsUnreadable(err) {
		return nil, fmt.Errorf("%w: %w", errCorruptFile, err)
	} else if err != nil {
		return nil, err
	}
	if strings.HasSuffix(path, spoolSuffix) {
		size := len(records) - crc32.Size
		if size <= 0 || binary.BigEndian.Uint32(records[size:]) != crc32.Checksum(records[:size], castagnoliTable) {
			return nil, fmt.Errorf("%w: %s does not match its checksum", errCorruptFile, path)
		}
		records = records[:size]
	}
	if err := VisitRecords(records, func(*Record, []byte) {}); err != nil {
		return nil, fmt.Errorf("%w: %s: %w", errCorruptFile, path, err)
	}
	return records, nil
}

// CheckSpool verifies the unsent records in directory.
func CheckSpool(directory string) error {
	paths, failures := (&spool{directory: directory}).listFiles()
	for _, path := range paths {
		_, err := readFile(path)
		failures = errors.Join(failures, err)
	}
	return failures
}

// drain passes the files to send, several at a time, and deletes those that it accepts. It renames a corrupt file, and reports it.
func (s *spool) drain(send func(records []byte) error, reportCorruption func(error)) error {
	paths, err := s.listFiles()
	for len(paths) > 0 && err == nil {
		var batch []byte
		var batchPaths []string
		for ; len(paths) > 0 && len(batch) < maxAppendSize; paths = paths[1:] {
			records, err := readFile(paths[0])
			if errors.Is(err, errCorruptFile) {
				renameErr := s.countRemoval(os.Rename(paths[0], paths[0]+".damaged"))
				if renameErr == nil {
					reportCorruption(err)
				}
				return errors.Join(err, renameErr)
			} else if err != nil {
				return err
			}
			batch, batchPaths = append(batch, records...), append(batchPaths, paths[0])
		}
		if err := send(batch); err != nil {
			return err
		}
		for _, path := range batchPaths {
			err = errors.Join(err, s.countRemoval(os.Remove(path)))
		}
	}
	return err
}

func (s *spool) countRemoval(err error) error {
	if err == nil {
		s.fileCount.Add(-1)
	}
	return err
}
