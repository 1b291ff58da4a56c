package mirror

import (
	"bufio"
	"bytes"
	"cmp"
	"errors"
	"io"
	"net/http"
	"strings"

	"github.com/klauspost/compress/gzip"

	"heliotrope.example/mtca/internal/mirror/mirrorapi"
	"heliotrope.example/mtca/internal/tilestore"
	"heliotrope.example/mtca/mtc"
)

const (
	readBufferSize   = 32 << 10
	typicalEntrySize = 320
	// maxMemberSize bounds a gzip member that is kept, both compressed and decompressed.
	maxMemberSize = 1 << 20
	// uploadOverhead estimates the buffers and the decompressor of an upload.
	uploadOverhead = 192 << 10
)

// entryPackage is a package that is not yet authenticated.
type entryPackage struct {
	mirrorapi.PackageRange
	size    int // of the encoded entries
	entries [][]byte
	proof   []mtc.Hash
	// compressedBundle, if not nil, is a gzip member that holds exactly the 256 entries.
	compressedBundle []byte

	// hashEntries sets these. root is the hash of Subtree, unless that begins before the package.
	leafHashes []mtc.Hash
	root       mtc.Hash
}

func (p *entryPackage) hashEntries() {
	p.leafHashes = tilestore.HashEntries(p.entries)
	if p.FirstIndex == p.Subtree.Start {
		p.root = mtc.HashLeaves(p.leafHashes)
	}
}

func (p *entryPackage) setEntries(bundle []byte) (err error) {
	p.size = len(bundle)
	p.entries, err = mtc.ParseBundle(bundle, p.EntryCount())
	return err
}

// uploadBody is the decoded body of add-entries. It decompresses only as far as it is read, so
// the work that an invalid upload causes ends with its first invalid package.
//
// Compression would cost the mirror more than everything else. So when a full bundle arrives as
// a gzip member of its own, as mirrorclient sends it, that member is stored as it is.
type uploadBody struct {
	share    *requestShare
	source   *bufio.Reader  // reads from recorder
	recorder memberRecorder // the compressed bytes of the current member
	member   *gzip.Reader   // nil if the body is not compressed
	inMember bool           // member has not reached its end
	err      error          // ends the body once decoded is empty

	decoded bytes.Buffer // decompressed, but not yet read
}

func newUploadBody(share *requestShare, contentEncoding string) (*uploadBody, error) {
	share.resetMemory(uploadOverhead)
	b := &uploadBody{share: share, recorder: memberRecorder{source: share}}
	b.source = bufio.NewReaderSize(&b.recorder, readBufferSize)
	switch strings.ToLower(contentEncoding) {
	case "", "identity":
	case "gzip", "x-gzip":
		b.member = new(gzip.Reader)
	default:
		return nil, newStatusError(http.StatusUnsupportedMediaType, "Content-Encoding %.40q is not supported, expected gzip or none", contentEncoding)
	}
	return b, nil
}

// Read implements io.Reader.
func (b *uploadBody) Read(destination []byte) (int, error) {
	if b.member == nil {
		return b.source.Read(destination)
	}
	for b.decoded.Len() == 0 {
		if b.err != nil {
			return 0, b.err
		}
		b.decodeMore()
	}
	return b.decoded.Read(destination)
}

// decodeMore appends the next available part of one member to decoded.
func (b *uploadBody) decodeMore() {
	if b.err != nil {
		return
	}
	if !b.inMember {
		b.recorder.restart(b.source)
		if b.err = b.member.Reset(b.source); b.err != nil {
			return
		}
		b.member.Multistream(false)
		b.inMember = true
	}
	b.decoded.Grow(readBufferSize)
	available := b.decoded.AvailableBuffer()
	count, err := b.member.Read(available[:cap(available)])
	b.decoded.Write(available[:count])
	if errors.Is(err, io.EOF) {
		b.inMember, err = false, nil
	}
	b.err = cmp.Or(err, b.share.addBytes(count))
}

// readPackage fills received, whose position is set, with the next package.
func (b *uploadBody) readPackage(received *entryPackage) (err error) {
	if b.member != nil && received.EntryCount() == mirrorapi.PackageWidth {
		b.readBundleMember(received)
	}
	if received.entries == nil {
		bundle, err := mirrorapi.ReadBundle(make([]byte, 0, received.EntryCount()*typicalEntrySize), b, received.EntryCount())
		if err != nil {
			return err
		}
		if err := received.setEntries(bundle); err != nil {
			return err
		}
	}
	received.proof, err = mirrorapi.ReadProof(b)
	return err
}

// readBundleMember fills received if the next member holds exactly a full bundle. Otherwise what
// it has decoded remains for Read.
func (b *uploadBody) readBundleMember(received *entryPackage) {
	if b.inMember && b.decoded.Len() == 0 {
		b.decodeMore() // may find the end of the previous member
	}
	if b.inMember || b.decoded.Len() > 0 {
		return
	}
	for isFirst := true; isFirst || b.inMember; isFirst = false {
		if b.decodeMore(); b.err != nil || b.decoded.Len() > maxMemberSize {
			return
		}
	}
	compressed := b.recorder.getRecorded(b.source)
	// Anyone can upload, and monitors receive these bytes: they may carry no optional header
	// field, and must be smaller than the entries.
	const flagsOffset = 3
	if compressed == nil || compressed[flagsOffset] != 0 || len(compressed) >= b.decoded.Len() {
		return
	}
	if received.setEntries(bytes.Clone(b.decoded.Bytes())) == nil {
		received.compressedBundle = bytes.Clone(compressed)
		b.decoded.Reset()
	}
}

// memberRecorder keeps what a bufio.Reader reads from it, up to about maxMemberSize bytes.
type memberRecorder struct {
	source      io.Reader
	recorded    []byte
	isRecording bool
}

func (r *memberRecorder) Read(destination []byte) (int, error) {
	count, err := r.source.Read(destination)
	if r.isRecording = r.isRecording && len(r.recorded) < maxMemberSize; r.isRecording {
		r.recorded = append(r.recorded, destination[:count]...)
	}
	return count, err
}

// restart begins a recording at the current position of buffered.
func (r *memberRecorder) restart(buffered *bufio.Reader) {
	unread, _ := buffered.Peek(buffered.Buffered()) // peeking at buffered bytes cannot fail
	r.recorded, r.isRecording = append(r.recorded[:0], unread...), true
}

// getRecorded returns what was consumed from buffered since restart, or nil if that was too much.
func (r *memberRecorder) getRecorded(buffered *bufio.Reader) []byte {
	if !r.isRecording {
		return nil
	}
	return r.recorded[:len(r.recorded)-buffered.Buffered()]
}
