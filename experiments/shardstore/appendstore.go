// Package shardstore contains the store that lost against a shard's write buffer, and compares both with Pebble's memtable.
// See journal/shard-store.md.
package shardstore

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"hash/fnv"
	"io"
	"os"
	"path/filepath"
	"slices"
)

// A record is its CRC-32C (4 bytes), the lengths of its key (2) and value (4), the key and the value.
// A slot is a fingerprint (24 bits), and the offset of a record plus 1 (40).
const (
	headerBytes = 10
	offsetBits  = 40
	// firstReadBytes covers most records, so that a lookup is one system call.
	firstReadBytes = 1536
)

var castagnoliTable = crc32.MakeTable(crc32.Castagnoli)

// segment is a file of records, and a hash table of their keys with linear probing. A sealed one has that table in a second file.
type segment struct {
	file      *os.File
	slots     []uint64
	usedCount int
	size      int64
}

// AppendStore appends records to files that expire whole, and finds them through tables in memory. It has point reads only:
// no scan, no deletion of a key, and no snapshot. It is not safe for concurrent use.
type AppendStore struct {
	directory string
	slotCount int
	segments  []*segment // The last one is open.
	// firstNumber is the file number of segments[0].
	firstNumber int
	output      *bufio.Writer
	scratch     []byte
}

// Open reads the tables of the sealed segments in directory, and the records of the open one up to the first torn write.
// A segment is sealed when 80% of its slotCount slots are used.
func Open(directory string, slotCount int) (*AppendStore, error) {
	s := &AppendStore{directory: directory, slotCount: slotCount, output: bufio.NewWriterSize(nil, 256<<10)}
	if paths, _ := filepath.Glob(filepath.Join(directory, "*.records")); len(paths) > 0 { // The pattern is valid.
		if _, err := fmt.Sscanf(filepath.Base(paths[0]), "%d", &s.firstNumber); err != nil {
			return nil, err
		}
	}
	for {
		last, err := s.addSegment()
		if err != nil {
			return nil, err
		}
		table, err := os.ReadFile(s.getPath(len(s.segments)-1, "slots"))
		if errors.Is(err, os.ErrNotExist) {
			return s, s.replayRecords(last)
		}
		if err != nil || len(table) != 8*slotCount {
			return nil, errors.Join(err, fmt.Errorf("a table has %d bytes, expected %d", len(table), 8*slotCount))
		}
		for i := range last.slots {
			last.slots[i] = binary.LittleEndian.Uint64(table[8*i:])
		}
	}
}

func (s *AppendStore) getPath(index int, extension string) string {
	return filepath.Join(s.directory, fmt.Sprintf("%08d.%s", s.firstNumber+index, extension))
}

func (s *AppendStore) addSegment() (*segment, error) {
	file, err := os.OpenFile(s.getPath(len(s.segments), "records"), os.O_RDWR|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return nil, err
	}
	s.segments = append(s.segments, &segment{file: file, slots: make([]uint64, s.slotCount)})
	s.output.Reset(file)
	return s.segments[len(s.segments)-1], nil
}

func (s *AppendStore) replayRecords(open *segment) error {
	contents, err := io.ReadAll(open.file)
	if err != nil {
		return err
	}
	for key, _, size := parseRecord(contents); key != nil; key, _, size = parseRecord(contents[open.size:]) {
		open.addSlot(key)
		open.size += int64(size)
	}
	return open.file.Truncate(open.size)
}

// parseRecord returns a nil key if data does not start with an intact record, and the size that the header gives.
func parseRecord(data []byte) (key, value []byte, size int) {
	if len(data) < headerBytes {
		return nil, nil, 0
	}
	keyEnd := headerBytes + int(binary.LittleEndian.Uint16(data[4:]))
	size = keyEnd + int(binary.LittleEndian.Uint32(data[6:]))
	if size > len(data) || crc32.Checksum(data[4:size], castagnoliTable) != binary.LittleEndian.Uint32(data) {
		return nil, nil, size
	}
	return data[headerBytes:keyEnd], data[keyEnd:size], size
}

// addSlot names the record at the end of the file.
func (g *segment) addSlot(key []byte) {
	hash := hashKey(key)
	index := int(uint32(hash)) % len(g.slots)
	for g.slots[index] != 0 {
		index = (index + 1) % len(g.slots)
	}
	g.slots[index] = hash>>offsetBits<<offsetBits | uint64(g.size+1)
	g.usedCount++
}

// Set appends a record, which Get finds after Commit.
func (s *AppendStore) Set(key, value []byte) error {
	s.scratch = binary.LittleEndian.AppendUint16(append(s.scratch[:0], 0, 0, 0, 0), uint16(len(key)))
	s.scratch = append(append(binary.LittleEndian.AppendUint32(s.scratch, uint32(len(value))), key...), value...)
	binary.LittleEndian.PutUint32(s.scratch, crc32.Checksum(s.scratch[4:], castagnoliTable))
	open := s.segments[len(s.segments)-1]
	open.addSlot(key)
	open.size += int64(len(s.scratch))
	if _, err := s.output.Write(s.scratch); err != nil || 5*open.usedCount < 4*s.slotCount {
		return err
	}
	return s.sealSegment(open)
}

// sealSegment stores the table of open. After a crash before its rename, Open rebuilds it from the records.
func (s *AppendStore) sealSegment(open *segment) error {
	table, err := binary.Append(nil, binary.LittleEndian, open.slots)
	if err != nil {
		return err
	}
	path := s.getPath(len(s.segments)-1, "slots")
	file, err := os.Create(path + ".new")
	if err != nil {
		return err
	}
	_, err = file.Write(table)
	if err := errors.Join(err, s.Sync(), file.Sync(), file.Close()); err != nil {
		return err
	}
	if err := os.Rename(path+".new", path); err != nil {
		return err
	}
	_, err = s.addSegment()
	return err
}

// Commit passes the appended records to the kernel.
func (s *AppendStore) Commit() error { return s.output.Flush() }

// Sync makes the appended records durable.
func (s *AppendStore) Sync() error {
	return errors.Join(s.Commit(), s.segments[len(s.segments)-1].file.Sync())
}

// Get returns the latest value of key, or nil.
func (s *AppendStore) Get(key []byte) ([]byte, error) {
	hash := hashKey(key)
	for _, searched := range slices.Backward(s.segments) {
		var offsets []int64
		for index := int(uint32(hash)) % s.slotCount; searched.slots[index] != 0; index = (index + 1) % s.slotCount {
			if slot := searched.slots[index]; slot>>offsetBits == hash>>offsetBits {
				offsets = append(offsets, int64(slot%(1<<offsetBits))-1)
			}
		}
		for _, offset := range slices.Backward(offsets) { // A later record of a key has a later slot.
			if storedKey, value, err := searched.readRecord(offset, firstReadBytes); err != nil || bytes.Equal(storedKey, key) {
				return value, err
			}
		}
	}
	return nil, nil
}

func (g *segment) readRecord(offset int64, byteCount int) (key, value []byte, err error) {
	data := make([]byte, byteCount)
	readCount, err := g.file.ReadAt(data, offset)
	if err != nil && !errors.Is(err, io.EOF) {
		return nil, nil, err
	}
	switch key, value, size := parseRecord(data[:readCount]); {
	case key != nil:
		return key, value, nil
	case size > byteCount && readCount == byteCount:
		return g.readRecord(offset, size)
	}
	return nil, nil, fmt.Errorf("%s has a corrupt record at offset %d", g.file.Name(), offset)
}

// ExpireOldest deletes the oldest sealed segment, if there is one.
func (s *AppendStore) ExpireOldest() error {
	if len(s.segments) == 1 {
		return nil
	}
	err := errors.Join(s.segments[0].file.Close(), os.Remove(s.getPath(0, "records")), os.Remove(s.getPath(0, "slots")))
	s.segments, s.firstNumber = s.segments[1:], s.firstNumber+1
	return err
}

// Close makes the appended records durable.
func (s *AppendStore) Close() error {
	err := s.Sync()
	for _, closed := range s.segments {
		err = errors.Join(err, closed.file.Close())
	}
	return err
}

func hashKey(key []byte) uint64 {
	hash := fnv.New64a()
	_, _ = hash.Write(key) // It never fails.
	mixed := hash.Sum64() * 0x9e3779b97f4a7c15
	return mixed ^ mixed>>32
}
