// Package backup copies a Raft group continuously to a directory or to S3-compatible storage, and restores a replica from
// that copy. docs/backup.md describes its behavior, and docs/formats.md its objects.
package backup

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"slices"
	"time"

	"github.com/klauspost/compress/s2"

	"heliotrope.example/mtca/internal/raftgroup"
)

const (
	objectMagic   = "MTCABKUP"
	formatVersion = 1
	headerBytes   = len(objectMagic) + 1
	// An object ends with the entry or key that reaches targetObjectBytes before compression. maxContentBytes is far above that.
	targetObjectBytes = 4 << 20
	maxContentBytes   = 256 << 20
)

// The first byte of a snapshot part says what the rest is.
const (
	partKeys     = 1 // for raftgroup.Restorer.ImportKeys
	partExternal = 2 // for the state machine's data outside its database
)

// ErrDamaged marks an object that is corrupt or missing.
var ErrDamaged = errors.New("the backup is damaged")

// Identity names the only Raft group that a backup belongs to.
type Identity struct {
	CA    string `json:"ca"`
	Group string `json:"group"`
}

// manifest completes a generation: a snapshot, and the log that follows it. It is written once, after all parts and the head.
type manifest struct {
	Identity
	Cursor    raftgroup.Cursor `json:"cursor"`
	Time      time.Time        `json:"time"`
	PartCount int              `json:"part_count"`
	Bytes     int64            `json:"bytes"`
}

// head is a lower bound of the end of a generation's log. It is replaced after each segment.
type head struct {
	Cursor raftgroup.Cursor `json:"cursor"`
	// Time is zero, or the log has all entries that were committed before it.
	Time     time.Time `json:"time"`
	LogBytes int64     `json:"log_bytes"`
}

const segmentNameFormat = "%020d-%020d-%d"

// segment describes an object with consecutive log entries. Those of successive leaders may overlap, and agree where they do.
type segment struct {
	firstIndex, lastIndex uint64
	unixTime              int64 // as head.Time, or 0
}

func (s segment) formatName() string {
	return fmt.Sprintf(segmentNameFormat, s.firstIndex, s.lastIndex, s.unixTime)
}

func parseSegmentName(name string) (s segment, ok bool) {
	_, err := fmt.Sscanf(name, segmentNameFormat, &s.firstIndex, &s.lastIndex, &s.unixTime)
	return s, err == nil && s.formatName() == name
}

// computeChecksum covers key too, so an object from another position, generation or group fails the check.
func computeChecksum(key string, data []byte) uint32 {
	table := crc32.MakeTable(crc32.Castagnoli)
	return crc32.Update(crc32.Checksum([]byte(key), table), table, data)
}

// encodeObject reuses buffer.
func encodeObject(buffer []byte, key string, content []byte) []byte {
	object := slices.Grow(buffer[:0], headerBytes+s2.MaxEncodedLen(len(content))+crc32.Size)
	object = append(append(object, objectMagic...), formatVersion)
	object = object[:headerBytes+len(s2.Encode(object[headerBytes:cap(object)], content))]
	return binary.BigEndian.AppendUint32(object, computeChecksum(key, object))
}

func decodeObject(key string, object []byte) ([]byte, error) {
	end := len(object) - crc32.Size
	if end < headerBytes || !bytes.HasPrefix(object, []byte(objectMagic)) || binary.BigEndian.Uint32(object[end:]) != computeChecksum(key, object[:end]) {
		return nil, fmt.Errorf("%w: %s fails its checksum", ErrDamaged, key)
	}
	if version := object[len(objectMagic)]; version != formatVersion {
		return nil, fmt.Errorf("%s has format version %d, but this program reads version %d", key, version, formatVersion)
	}
	compressed := object[headerBytes:end]
	if size, err := s2.DecodedLen(compressed); err == nil && size > maxContentBytes {
		return nil, fmt.Errorf("%w: %s holds %d bytes, expected at most %d", ErrDamaged, key, size, maxContentBytes)
	}
	content, err := s2.Decode(nil, compressed)
	if err != nil {
		return nil, fmt.Errorf("%w: %s: %w", ErrDamaged, key, err)
	}
	return content, nil
}
