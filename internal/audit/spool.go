package audit

import (
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"heliotrope.example/mtca/internal/durablefile"
)

const (
	spoolSuffix = ".v1"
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
		if strings.HasSuffix(entry.Name(), spoolSuffix) {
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
	if err := durablefile.Write(filepath.Join(s.directory, name), records, 0o600); err != nil {
		return err
	}
	s.fileCount.Add(1)
	return nil
}

// drain passes the files to send, several at a time, and deletes those that it accepts. It renames a corrupt file.
func (s *spool) drain(send func(records []byte) error) error {
	paths, err := s.listFiles()
	for len(paths) > 0 && err == nil {
		var batch []byte
		var batchPaths []string
		for ; len(paths) > 0 && len(batch) < maxAppendSize; paths = paths[1:] {
			records, err := os.ReadFile(paths[0])
			if err != nil {
				return err
			}
			if err := VisitRecords(records, func(*Record, []byte) {}); err != nil {
				return errors.Join(fmt.Errorf("%s: %w", paths[0], err), s.countRemoval(os.Rename(paths[0], paths[0]+".damaged")))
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
