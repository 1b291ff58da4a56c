package tilestore

import (
	"bytes"
	"errors"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"heliotrope.example/mtca/internal/testutil"
)

func FuzzDecompressBundle(f *testing.F) {
	f.Add(AppendGzipMember(AppendGzipMember(nil, []byte("first")), []byte("second")))
	f.Fuzz(func(t *testing.T, data []byte) {
		_, _ = DecodeBundle(data)
		if restored, err := DecompressBundle(AppendGzipMember(nil, data)); err != nil || !bytes.Equal(restored, data) {
			t.Errorf("the data does not round-trip, error %v", err)
		}
	})
}

// The next two targets add the checksum themselves, which the fuzzer could not find.

func FuzzParseManifest(f *testing.F) {
	seed := manifest{TileHeight, newReferenceLog(2).levels[0]}.marshal()
	f.Add(seed[:len(seed)-checksumSize])
	f.Fuzz(func(t *testing.T, body []byte) {
		data := appendChecksum(bytes.Clone(body), 0, 0)
		if m, err := parseManifest(data); err == nil && !bytes.Equal(m.marshal(), data) {
			t.Error("the manifest does not round-trip")
		}
	})
}

func FuzzReplayTail(f *testing.F) {
	log := newReferenceLog(2)
	seed := tailRecord{0, log.levels[0], EncodeBundle(nil, log.entries)}.appendTo(nil)
	f.Add(seed[:len(seed)-checksumSize])
	f.Fuzz(func(t *testing.T, body []byte) {
		data, fs := appendChecksum(bytes.Clone(body), 0, 0), vfs.NewMem()
		if record, length := parseTailRecord(data); length > 0 && !bytes.Equal(record.appendTo(nil), data[:length]) {
			t.Error("the record does not round-trip")
		}
		openStore(t, getTestOptions(fs))
		writeTestFile(t, fs, tailName, data)
		store := openStore(t, getTestOptions(fs))
		testutil.RequireNoError(t, store.Sync())
		if size := openStore(t, getTestOptions(fs)).Size(); size != store.Size() {
			t.Errorf("size is %d after reopening, expected %d", size, store.Size())
		}
	})
}

func FuzzReadSegment(f *testing.F) {
	log, source := newReferenceLog(testSegmentSize), vfs.NewCrashableMem()
	createStore(f, getTestOptions(source), log)
	f.Add(uint16(4200), []byte{0xff, 0xff})
	f.Fuzz(func(t *testing.T, offset uint16, patch []byte) {
		fs := source.CrashClone(vfs.CrashCloneCfg{})
		data := readTestFile(t, fs, getSegmentPath(0))
		copy(data[int(offset)%len(data):], patch)
		writeTestFile(t, fs, getSegmentPath(0), data)
		if err := log.compare(openStore(t, getTestOptions(fs))); err != nil && !errors.Is(err, ErrCorrupt) {
			t.Error(err)
		}
	})
}
