package quota

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"os"
	"time"

	"heliotrope.example/mtca/internal/durablefile"
	"heliotrope.example/mtca/internal/rpc"
)

const countsFileVersion = 1

// Save writes the counts to the file at path, unless they are unchanged since the last call. A crash leaves
// the earlier file, whose counts the other frontends raise again. Calls must not overlap.
func (l *Limiter) Save(path string) error {
	changeCount := l.ledger.getChangeCount()
	if changeCount == l.savedChangeCount {
		return nil
	}
	saved := countsFile{Version: countsFileVersion, UnixNanoseconds: time.Now().UnixNano()}
	for page := range pageCount {
		saved.Usages = append(saved.Usages, l.ledger.listPage(page)...)
	}
	encoded := rpc.Encode(&saved)
	err := durablefile.Write(path, binary.BigEndian.AppendUint32(encoded, crc32.ChecksumIEEE(encoded)), 0o600)
	if err == nil {
		l.savedChangeCount = changeCount
	}
	return err
}

// Load raises the counts to those in the file at path, if it exists.
func (l *Limiter) Load(path string) error {
	content, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	size := len(content) - crc32.Size
	if size < 0 || binary.BigEndian.Uint32(content[size:]) != crc32.ChecksumIEEE(content[:size]) {
		return fmt.Errorf("%s does not match its checksum", path)
	}
	saved, err := rpc.Decode[countsFile](content[:size])
	if err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	if saved.Version != countsFileVersion {
		return fmt.Errorf("%s has format version %d, expected %d", path, saved.Version, countsFileVersion)
	}
	age := max(time.Since(time.Unix(0, saved.UnixNanoseconds)), 0)
	for i := range saved.Usages {
		saved.Usages[i].Remaining -= age
	}
	l.ledger.merge(saved.Usages)
	return nil
}
