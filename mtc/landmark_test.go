package mtc

import (
	"bytes"
	"slices"
	"testing"
	"time"
)

func TestLandmarksDocument(t *testing.T) {
	landmarks := []Landmark{{1, 10, 100}, {2, 11, 200}, {3, 300, 300}}
	for now, expected := range map[int64]string{
		100: "3\n300 300\n11 200\n10 100\n0 0\n",
		101: "3\n300 300\n11 200\n10 100\n",
		301: "3\n300 300\n",
	} {
		document := MarshalLandmarks(landmarks, time.Unix(now, 0))
		parsed, err := ParseLandmarks(document, time.Unix(now, 0))
		if all := append([]Landmark{{}}, landmarks...); string(document) != expected || err != nil || !slices.Equal(parsed, all[len(all)-len(parsed):]) {
			t.Errorf("at time %d the document is %q, parsed as %v with error %v", now, document, parsed, err)
		}
	}
	if document := MarshalLandmarks(nil, time.Now()); string(document) != "0\n0 0\n" {
		t.Errorf("the document without landmarks is %q", document)
	}
	if parsed, err := ParseLandmarks(MarshalLandmarks(landmarks, time.Unix(0, 0)), time.Unix(201, 0)); err != nil || !slices.Equal(parsed, landmarks[1:]) {
		t.Errorf("an old document is parsed as %v, error %v", parsed, err)
	}
}

func TestMalformedLandmarksAreRejected(t *testing.T) {
	for _, document := range []string{
		"", "0\n", "0\n0 0", "0\r\n0 0\r\n", "0\n0  0\n", "0\n0 0\n\n", "00\n0 0\n", "0\n5 0\n", "0\n0 1\n", "1\n0 0\n",
		"1\n5 200\n", "1\n5 200\n0 0\n0 0\n", "3\n5 200\n5 50\n", "3\n5 40\n4 50\n", "6\n5 200\n4 50\n", "9\n281474976710656 50\n", "281474976710656\n5 50\n",
	} {
		if _, err := ParseLandmarks([]byte(document), time.Unix(100, 0)); err == nil {
			t.Errorf("document %q is accepted", document)
		}
	}
}

func TestFindLandmark(t *testing.T) {
	landmarks := []Landmark{{Number: 1, Size: 5}, {Number: 2, Size: 13}, {Number: 3, Size: 14}}
	for index, expected := range map[uint64]struct {
		number  uint64
		subtree Subtree
	}{0: {1, Subtree{0, 4}}, 4: {1, Subtree{4, 5}}, 5: {2, Subtree{4, 8}}, 12: {2, Subtree{8, 13}}, 13: {3, Subtree{13, 14}}, 14: {}} {
		if landmark, subtree, ok := FindLandmark(landmarks, index); landmark.Number != expected.number || subtree != expected.subtree || ok != (expected.number != 0) {
			t.Errorf("index %d is in landmark %d and subtree %v, expected %v", index, landmark.Number, subtree, expected)
		}
	}
	if _, _, ok := FindLandmark(landmarks[1:], 12); ok {
		t.Error("a landmark is found without its predecessor")
	}
}

func FuzzLandmarks(f *testing.F) {
	f.Add([]byte("3\n300 300\n11 200\n10 99\n"), make([]byte, 13*HashSize))
	f.Fuzz(func(t *testing.T, document, proof []byte) {
		now := time.Unix(100, 0)
		landmarks, err := ParseLandmarks(document, now)
		if err != nil {
			return
		}
		if encoded := MarshalLandmarks(landmarks, now); !bytes.HasPrefix(document, encoded) {
			t.Errorf("%q is encoded as %q", document, encoded)
		}
		if hashes, _, err := EvaluateLandmarkProof(landmarks, proof); err == nil && len(hashes) != 2*len(landmarks[1:]) {
			t.Errorf("%d landmarks have %d subtree hashes", len(landmarks), len(hashes))
		}
	})
}
