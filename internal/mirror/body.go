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

	"heliotrope.example/mtca/internal/api/mirrorapi"
)

const (
	readBufferSize = 32 << 10
	// maxMemberSize bounds the compressed size of a gzip member that is kept.
	maxMemberSize = 1 << 20
	// uploadOverhead estimates the buffers and the decompressor of an upload.
	uploadOverhead = 192 << 10
)

// uploadBody is the decoded body of add-entries. It decompresses only as far as it is read, so
// the work that an invalid upload causes ends with its first invalid package.
//
// Compression would cost the mirror more than everything else. So when a full bundle arrives as
// a gzip member of its own, as mirrorclient sends it, that member is stored as it is.
type uploadBody struct {
	share       *requestShare
	source      *bufio.Reader  // reads from recorder
	recorder    memberRecorder // the compressed bytes of the current member
	member      *gzip.Reader   // nil if the body is not compressed
	memberCount int            // the members that have begun
	inMember    bool           // member has not reached its end
	err         error          // ends the body once decoded is empty

	decoded bytes.Buffer // decompressed, but not yet read
}

func newUploadBody(share *requestShare, contentEncoding string) (*uploadBody, error) {
	share.addMemory(uploadOverhead)
	b := &uploadBody{share: share, recorder: memberRecorder{share: share}}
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
		b.memberCount++
		b.inMember = true
	}
	b.decoded.Grow(readBufferSize)
	available := b.decoded.AvailableBuffer()
	count, err := b.member.Read(available[:cap(available)])
	b.decoded.Write(available[:count])
	if errors.Is(err, io.EOF) {
		b.inMember, err = false, nil
	}
	b.err = cmp.Or(err, b.share.addWork(count))
}

// readPackage fills received, whose position is set, with the next package.
func (b *uploadBody) readPackage(received *entryPackage) (err error) {
	isAtMemberStart := b.member != nil && received.EntryCount() == mirrorapi.PackageWidth && b.isBetweenMembers()
	previousMemberCount := b.memberCount
	received.entries, err = mirrorapi.ReadEntries(b, received.EntryCount(), received.allocateEntry)
	if err != nil {
		return err
	}
	if isAtMemberStart && b.memberCount == previousMemberCount+1 && b.isBetweenMembers() {
		received.keepMember(b.recorder.getRecorded(b.source))
	}
	received.proof, err = mirrorapi.ReadProof(b)
	return err
}

// isBetweenMembers reports whether all that has been decompressed has been read, and ends with a valid member.
func (b *uploadBody) isBetweenMembers() bool {
	if b.inMember && b.decoded.Len() == 0 {
		b.decodeMore() // may find the end of the member
	}
	return !b.inMember && b.decoded.Len() == 0
}

// memberRecorder reads the body of a request for a bufio.Reader, and keeps up to about maxMemberSize bytes of it.
type memberRecorder struct {
	share       *requestShare
	recorded    []byte
	isRecording bool
}

func (r *memberRecorder) Read(destination []byte) (int, error) {
	count, err := r.share.readUnbuffered(destination)
	if r.isRecording = r.isRecording && len(r.recorded) < maxMemberSize; r.isRecording {
		r.record(destination[:count])
	}
	return count, err
}

func (r *memberRecorder) record(data []byte) {
	previousCapacity := cap(r.recorded)
	r.recorded = append(r.recorded, data...)
	r.share.addMemory(cap(r.recorded) - previousCapacity)
}

// restart begins a recording at the current position of buffered.
func (r *memberRecorder) restart(buffered *bufio.Reader) {
	unread, _ := buffered.Peek(buffered.Buffered()) // peeking at buffered bytes cannot fail
	r.recorded, r.isRecording = r.recorded[:0], true
	r.record(unread)
}

// getRecorded returns what was consumed from buffered since restart, or nil if that was too much.
func (r *memberRecorder) getRecorded(buffered *bufio.Reader) []byte {
	if !r.isRecording {
		return nil
	}
	return r.recorded[:len(r.recorded)-buffered.Buffered()]
}
