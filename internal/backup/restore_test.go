package backup

import (
	"bytes"
	"encoding/binary"
	"hash/crc32"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"heliotrope.example/mtca/internal/testutil"
)

func TestDamageToAnyObjectIsAnErrorOrHarmless(t *testing.T) {
	t.Parallel()
	g, destination := startBackedUpGroup(t)
	for range 3 {
		g.writeKeys(3, 10)
		g.waitUntilBackedUp()
	}
	g.stopWriters()
	root := filepath.Join(string(destination.Directory), "group")
	paths := slices.Concat(testutil.Must(filepath.Glob(root+"/*/*/*")), testutil.Must(filepath.Glob(root+"/*/head")), testutil.Must(filepath.Glob(root+"/*/manifest")))
	refusalCounts := make(map[bool]int) // by whether the object is a segment
	for index, path := range paths {
		intact, isSegment := testutil.Must(os.ReadFile(path)), filepath.Base(filepath.Dir(path)) == logPrefix
		flipped := bytes.Clone(intact)
		flipped[len(flipped)/2] ^= 1
		for name, damage := range map[string]func() error{
			"flipped":   func() error { return os.WriteFile(path, flipped, 0o600) },
			"truncated": func() error { return os.Truncate(path, 10) },
			"missing":   func() error { return os.Remove(path) },
			"misplaced": func() error {
				return os.WriteFile(path, testutil.Must(os.ReadFile(paths[(index+1)%len(paths)])), 0o600)
			},
		} {
			testutil.RequireNoError(t, damage())
			keys, _, err := restoreKeys(t, g.repository, "", false)
			if err != nil {
				refusalCounts[isSegment]++
			} else if !slices.Equal(keys, g.keys) { // After a change of leader, another segment may have the same entries.
				t.Errorf("%s is %s, and the restore silently has %d of %d keys", path, name, len(keys), len(g.keys))
			}
			if err != nil && isSegment {
				keys, report, err := restoreKeys(t, g.repository, "", true)
				if err != nil || report.Omission == "" || !slices.Equal(keys, g.keys[:len(keys)]) {
					t.Errorf("%s is %s: got %d keys, %+v and %v, expected a prefix and the cause", path, name, len(keys), report, err)
				}
			}
			testutil.RequireNoError(t, os.WriteFile(path, intact, 0o600))
		}
	}
	if refusalCounts[true] == 0 || refusalCounts[false] < 3*4 {
		t.Errorf("refusals = %v, expected some for segments and all for the part, the head and the manifest", refusalCounts)
	}
	g.requireRestore("")
}

func TestNewerFormatIsRefusedByItsVersion(t *testing.T) {
	object := encodeObject(nil, "key", []byte("content"))
	object = object[:len(object)-crc32.Size]
	object[len(objectMagic)]++
	object = binary.BigEndian.AppendUint32(object, computeChecksum("key", object))
	if _, err := decodeObject("key", object); err == nil || !strings.Contains(err.Error(), "format version 2") {
		t.Errorf("decodeObject returned %v, expected the version", err)
	}
}

func FuzzObject(f *testing.F) {
	f.Add("key", []byte("\x07\x18content"))
	f.Add(segment{1, 2, 3}.formatName(), []byte{})
	f.Fuzz(func(t *testing.T, key string, data []byte) {
		if content, err := decodeObject(key, encodeObject(nil, key, data)); err != nil || !bytes.Equal(content, data) {
			t.Errorf("the round trip gives %q and %v", content, err)
		}
		object := append(append([]byte(objectMagic), formatVersion), data...)
		if content, _ := decodeObject(key, binary.BigEndian.AppendUint32(object, computeChecksum(key, object))); len(content) > maxContentBytes {
			t.Errorf("decoded %d bytes", len(content))
		}
		if parsed, ok := parseSegmentName(key); ok && parsed.formatName() != key {
			t.Errorf("%q is parsed as %+v", key, parsed)
		}
	})
}
