package mirrorapi

import (
	"bytes"
	"math"
	"slices"
	"strings"
	"testing"

	"heliotrope.example/mtca/internal/tilestore"
	"heliotrope.example/mtca/mtc"
)

const (
	hashLine       = "AQAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAA=\n"
	checkpointText = "log.example\n14\n" + hashLine + "\n— mirror.example AAAAAQID\n"
	addCheckpoint  = "old 8\n" + hashLine + hashLine + "\n" + checkpointText
	signSubtree    = "subtree 8 13\n" + hashLine + hashLine + "\n" + checkpointText
)

func TestTextBodiesAreDecoded(t *testing.T) {
	hash := mtc.Hash{1}
	if r, err := ParseAddCheckpointRequest([]byte(addCheckpoint)); err != nil || r.OldSize != 8 || !slices.Equal(r.Proof, []mtc.Hash{hash, hash}) || r.Checkpoint.Size != 14 {
		t.Errorf("add-checkpoint request is %+v, error %v", r, err)
	}
	if r, err := ParseSignSubtreeRequest([]byte(signSubtree)); err != nil || r.Subtree != (mtc.Subtree{Start: 8, End: 13}) || r.Hash != hash || len(r.Proof) != 1 {
		t.Errorf("sign-subtree request is %+v, error %v", r, err)
	}
	if info, err := ParseMirrorInfo([]byte("20\n3\nAQI=\n")); err != nil || info.PendingSize != 20 || info.NextEntry != 3 || !bytes.Equal(info.Ticket, []byte{1, 2}) {
		t.Errorf("mirror info is %+v, error %v", info, err)
	}
}

func requireRejected[T any](t *testing.T, parse func([]byte) (T, error), bodies ...string) {
	t.Helper()
	for _, body := range bodies {
		if _, err := parse([]byte(body)); err == nil {
			t.Errorf("%.100q is accepted", body)
		}
	}
}

func TestNonCanonicalTextIsRejected(t *testing.T) {
	replace := func(text, old, replacement string) string { return strings.Replace(text, old, replacement, 1) }
	requireRejected(t, ParseAddCheckpointRequest, "old 8\n"+hashLine,
		replace(addCheckpoint, "old 8", "old 08"), replace(addCheckpoint, "old 8", "old +8"), replace(addCheckpoint, "old 8", "old  8"),
		replace(addCheckpoint, "\n", "\r\n"), replace(addCheckpoint, "A=", "B="), replace(addCheckpoint, "=\n", "=\r\n"), addCheckpoint+"x")
	requireRejected(t, ParseSignSubtreeRequest, replace(signSubtree, "8 13", "8"), replace(signSubtree, "8 13", "08 13"),
		replace(signSubtree, "8 13", "8 13 1"), replace(signSubtree, "8 13", "13 8"), replace(signSubtree, hashLine, "AQI=\n"))
	requireRejected(t, ParseSize, "", "5", "05\n", "5\n\n", "18446744073709551616\n")
	requireRejected(t, ParseMirrorInfo, "1\n2\n", "x\n2\n\n", "1\nx\n\n", "1\n2\nAQJ=\n", "1\n2\nAQI=\r\n", "1\n2\n"+strings.Repeat("AAAA", 21846)+"\n")
	requireRejected(t, ParseSubtreeSignature, "AQI=", "AQI\n", "AQI=\nAQI=\n")
}

func TestPackagesAlignToMultiplesOf256(t *testing.T) {
	const last = math.MaxUint64
	for _, test := range []struct {
		start, end uint64
		expected   [][3]uint64 // subtree start, first index, end
	}{
		{300, 300, nil},
		{0, 256, [][3]uint64{{0, 0, 256}}},
		{300, 301, [][3]uint64{{256, 300, 301}}},
		{255, 513, [][3]uint64{{0, 255, 256}, {256, 256, 512}, {512, 512, 513}}},
		{last - 1, last, [][3]uint64{{last - 255, last - 1, last}}},
	} {
		var actual [][3]uint64
		for position := range (&UploadHeader{Start: test.start, End: test.end}).Packages() {
			actual = append(actual, [3]uint64{position.Subtree.Start, position.FirstIndex, position.Subtree.End})
		}
		if !slices.Equal(actual, test.expected) {
			t.Errorf("[%d, %d) has packages %v, expected %v", test.start, test.end, actual, test.expected)
		}
	}
}

// fuzzRoundTrip checks that the encoding of an accepted body is that body.
func fuzzRoundTrip[T any](f *testing.F, seed string, parse func([]byte) (T, error), marshal func(T) []byte, canonicalize func([]byte) []byte) {
	f.Add([]byte(seed))
	f.Fuzz(func(t *testing.T, body []byte) {
		if parsed, err := parse(body); err == nil && !bytes.Equal(marshal(parsed), canonicalize(body)) {
			t.Fatalf("%q is encoded as %q", body, marshal(parsed))
		}
	})
}

// dropExtensionLines rewrites the checkpoint of a request, which is the only lossy part.
func dropExtensionLines(body []byte) []byte {
	lines, note, _ := bytes.Cut(body, []byte("\n\n"))
	checkpoint, _ := mtc.ParseSignedCheckpoint(note)
	return slices.Concat(lines, []byte("\n\n"), checkpoint.Marshal())
}

func FuzzAddCheckpointRequest(f *testing.F) {
	fuzzRoundTrip(f, addCheckpoint, ParseAddCheckpointRequest, (*AddCheckpointRequest).Marshal, dropExtensionLines)
}

func FuzzSignSubtreeRequest(f *testing.F) {
	fuzzRoundTrip(f, signSubtree, ParseSignSubtreeRequest, (*SignSubtreeRequest).Marshal, dropExtensionLines)
}

func FuzzSignedSeal(f *testing.F) {
	seed := SignedSeal{mtc.Checkpoint{Origin: "log", Size: 20}, 3, []byte{1}}
	fuzzRoundTrip(f, string(seed.Marshal()), ParseSignedSeal, (*SignedSeal).Marshal, bytes.Clone)
}

func FuzzMirrorInfo(f *testing.F) {
	fuzzRoundTrip(f, "20\n3\nAQI=\n", ParseMirrorInfo, (*MirrorInfo).Marshal, bytes.Clone)
}

func FuzzSize(f *testing.F) { fuzzRoundTrip(f, "20\n", ParseSize, MarshalSize, bytes.Clone) }

func FuzzSubtreeSignature(f *testing.F) {
	fuzzRoundTrip(f, "AQI=\n", ParseSubtreeSignature, func(signature []byte) []byte { return AppendBase64Line(nil, signature) }, bytes.Clone)
}

func FuzzUpload(f *testing.F) {
	header := UploadHeader{Origin: "log.example", Start: 255, End: 257, Ticket: []byte{1}}
	f.Add(slices.Concat(header.Marshal(), []byte{0, 1, 'a'}, AppendProof(nil, make([]mtc.Hash, 1)), []byte{0, 0, 0}))
	f.Fuzz(func(t *testing.T, body []byte) {
		reader := bytes.NewReader(body)
		header, err := ReadUploadHeader(reader)
		if err != nil {
			return
		}
		encoded := header.Marshal()
		for position := range header.Packages() {
			entries, err := ReadEntries(reader, position.EntryCount(), AllocateEntry)
			if err != nil {
				return
			}
			proof, err := ReadProof(reader)
			if err != nil {
				return
			}
			encoded = AppendProof(tilestore.EncodeBundle(encoded, entries), proof)
		}
		if consumed := body[:len(body)-reader.Len()]; !bytes.Equal(encoded, consumed) {
			t.Fatalf("%x is encoded as %x", consumed, encoded)
		}
	})
}
