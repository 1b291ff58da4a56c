package wal

import (
	"bytes"
	"testing"
)

func FuzzParseEntry(f *testing.F) {
	f.Add(AppendCommand(AppendCommand(nil, []byte("first")), nil))
	f.Fuzz(func(t *testing.T, payload []byte) {
		kind, parsed, err := ParseEntry(FinishEntry(append(StartEntry(nil, EntryCommands), payload...), 1))
		if err != nil || kind != EntryCommands || !bytes.Equal(parsed, payload) {
			t.Fatalf("parsed kind %d, payload %x, error %v", kind, parsed, err)
		}
		_, _, _ = ParseEntry(payload)
		if command, rest, err := CutCommand(payload); err == nil && !bytes.HasSuffix(payload, append(command, rest...)) {
			t.Fatalf("command %x and rest %x are not the end of %x", command, rest, payload)
		}
	})
}

func FuzzParseRecord(f *testing.F) {
	f.Add(appendRecord(nil, logRecord{recordEntry, [3]uint64{2, 3}, []byte("data")}))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		if record, size := parseRecord(encoded); size > 0 && !bytes.Equal(appendRecord(nil, record), encoded[:size]) {
			t.Fatalf("record %+v does not encode as %x", record, encoded[:size])
		}
	})
}

// FuzzReplaySegment makes a record with a valid checksum from every three bytes.
func FuzzReplaySegment(f *testing.F) {
	f.Add([]byte{1, 1, 5, 2, 3, 0, 3, 3, 6, 3, 3, 7, 3, 4, 4})
	f.Fuzz(func(t *testing.T, fields []byte) {
		var contents []byte
		for ; len(fields) >= 3; fields = fields[3:] {
			contents = appendRecord(contents, logRecord{kind: recordKind(fields[0]), numbers: [3]uint64{uint64(fields[1]), uint64(fields[2])}})
		}
		var log Log
		if _, err := new(Writer).replaySegment(&log, 1, contents); err != nil {
			return
		}
		for i, location := range log.entries {
			record, _ := parseRecord(contents[location.offset:])
			if expected := (Position{location.term, log.Base.Index + 1 + uint64(i)}); record.getPosition() != expected {
				t.Fatalf("the index locates %v at the record of %v", expected, record.getPosition())
			}
		}
	})
}
