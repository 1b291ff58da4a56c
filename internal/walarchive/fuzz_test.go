package walarchive

import (
	"bytes"
	"reflect"
	"slices"
	"testing"
)

func FuzzDecodeLogObject(f *testing.F) {
	f.Add(slices.Concat(encodeLogObject(objectTag{1}, makeBatch(EntryID{1, 2, 3}, 2, "leader"))...))
	f.Fuzz(func(t *testing.T, plaintext []byte) {
		object, err := decodeLogObject(plaintext)
		if err != nil {
			return
		}
		again, err := decodeLogObject(slices.Concat(encodeLogObject(object.previousTag, object.Batch)...))
		if err != nil || !reflect.DeepEqual(again.Batch, object.Batch) || again.previousTag != object.previousTag {
			t.Errorf("%+v is decoded again as %+v, %v", object, again, err)
		}
	})
}

func FuzzDecodeManifest(f *testing.F) {
	f.Add((&manifest{generation: 1, index: 2, metadata: []byte("metadata"), partLists: []blobID{{3, blobHash{4}}}}).encode())
	f.Fuzz(func(t *testing.T, plaintext []byte) {
		decoded, err := decodeManifest(plaintext)
		if err != nil {
			return
		}
		if again, err := decodeManifest(decoded.encode()); err != nil || !reflect.DeepEqual(again, decoded) {
			t.Errorf("%+v is decoded again as %+v, %v", decoded, again, err)
		}
	})
}

func FuzzDecodePartList(f *testing.F) {
	f.Add(encodePartList([]part{{"name", blobID{1, blobHash{2}}, 3}}))
	f.Fuzz(func(t *testing.T, plaintext []byte) {
		parts, err := decodePartList(plaintext)
		if err != nil {
			return
		}
		if again, err := decodePartList(encodePartList(parts)); err != nil || !reflect.DeepEqual(again, parts) {
			t.Errorf("%+v is decoded again as %+v, %v", parts, again, err)
		}
	})
}

func FuzzDecrypt(f *testing.F) {
	cipher := newObjectCipher(testKey, "32473.1")
	f.Add(cipher.encrypt("name", []byte("plaintext")))
	f.Fuzz(func(t *testing.T, object []byte) {
		if plaintext, _, err := cipher.decrypt("name", bytes.Clone(object)); err == nil && string(plaintext) != "plaintext" {
			t.Errorf("a modified object decrypts to %q", plaintext)
		}
	})
}

func FuzzParseName(f *testing.F) {
	names := newObjectNames("group")
	f.Add(names.formatLogName(logPosition{1, 2}))
	f.Add(names.formatManifestName(3))
	f.Add(names.formatKeptName(keptRange{4, 5, 6}))
	f.Fuzz(func(t *testing.T, name string) {
		requireCanonical := func(formatted string, err error) {
			if err == nil && (formatted != name || !IsObjectName(name)) {
				t.Errorf("%q is formatted again as %q, or is no object name", name, formatted)
			}
		}
		position, err := names.parseLogName(name)
		requireCanonical(names.formatLogName(position), err)
		sequence, err := names.parseManifestName(name)
		requireCanonical(names.formatManifestName(sequence), err)
		kept, err := names.parseKeptName(name)
		requireCanonical(names.formatKeptName(kept), err)
	})
}
