package mirrorclient

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"github.com/klauspost/compress/gzip"

	"heliotrope.example/mtca/internal/api/mirrorapi"
	"heliotrope.example/mtca/internal/tilestore"
	"heliotrope.example/mtca/mtc"
)

// The functions in this file encode requests and check responses. They do most of it off the loop, where
// only the immutable u.config, u.readsMembers and u.stopped may be used.

var errInconsistent = errors.New("the checkpoint does not extend the mirror's pending checkpoint")

// postText builds a text body off the loop and sends it.
func postText[T any](u *Uploader, path string, build func() ([]byte, error), decode func(*Response) (T, error), done func(T, error)) {
	request := &Request{Path: path, Timeout: requestTimeout}
	var err error
	u.config.Loop.Go(func() { request.Body, err = build() }, func() {
		switch {
		case u.stopped.Load():
		case err != nil:
			var zero T
			done(zero, fmt.Errorf("build %s request: %w", path, err))
		default:
			sendRequest(u.config.Loop, u.config.Transport, request, decode, done)
		}
	})
}

// requestAddCheckpoint passes done the mirror's pending size after a 409, and nil after a 200.
func (u *Uploader) requestAddCheckpoint(target *Target, oldSize uint64, done func(conflictSize *uint64, err error)) {
	postText(u, mirrorapi.PathAddCheckpoint, func() (body []byte, err error) {
		request := mirrorapi.AddCheckpointRequest{OldSize: oldSize, Checkpoint: target.Checkpoint}
		if oldSize > 0 {
			// For a subtree that starts at 0, this is the consistency proof of RFC 6962.
			request.Proof, err = u.config.Store.ProveConsistency(mtc.Subtree{End: oldSize}, target.Checkpoint.Size)
		}
		return request.Marshal(), err
	}, func(response *Response) (*uint64, error) {
		u.observeHeader(response)
		switch response.StatusCode {
		case http.StatusOK:
			return nil, nil
		case http.StatusConflict:
			size, err := mirrorapi.ParseSize(response.Body)
			if err != nil {
				return nil, err
			}
			return &size, nil
		case http.StatusUnprocessableEntity:
			return nil, fmt.Errorf("%w: %w", errInconsistent, response.newStatusError())
		default:
			return nil, response.newStatusError()
		}
	}, done)
}

func (u *Uploader) observeHeader(response *Response) {
	u.readsMembers.Store(response.Header.Get(mirrorapi.HeaderGzipMembers) == mirrorapi.GzipMembersMultiple)
}

// uploadReply is a response to add-entries from which the upload can continue.
type uploadReply struct {
	signature        mtc.NoteSignature     // 200
	info             *mirrorapi.MirrorInfo // 202 and 409
	accepted         bool                  // 202
	tooLarge         bool                  // 413
	needsWholeUpload bool                  // 500 for a partial upload
}

// isBehind reports whether the mirror rejected the request because it did not have target's checkpoint.
func (r *uploadReply) isBehind(target *Target) bool {
	return r.info != nil && r.info.PendingSize < target.Checkpoint.Size
}

// requestAddEntries sends the entries from the cursor.
func (u *Uploader) requestAddEntries(target *Target, done func(uploadReply, error)) {
	size, packageLimit, readsMembers := target.Checkpoint.Size, u.packageLimit, u.readsMembers.Load()
	header := mirrorapi.UploadHeader{Origin: u.config.Origin, Start: min(u.cursor, size), End: size, Ticket: u.ticket}
	request := &Request{Path: mirrorapi.PathAddEntries, Timeout: requestTimeout, WriteBody: func(body io.Writer) error {
		body = stoppableWriter{body, &u.stopped}
		if readsMembers {
			return writeUpload(body, u.config.Store, &header, packageLimit, true)
		}
		return tilestore.WriteGzipMember(body, func(member io.Writer) error {
			return writeUpload(member, u.config.Store, &header, packageLimit, false)
		})
	}}
	if packageLimit == unlimitedPackageCount {
		request.ProcessingTime = time.Duration(header.End-header.Start) * integrationTimePerEntry
	}
	isPartial := header.CountPackages() > uint64(packageLimit)
	sendRequest(u.config.Loop, u.config.Transport, request, func(response *Response) (reply uploadReply, err error) {
		u.observeHeader(response)
		switch response.StatusCode {
		case http.StatusOK:
			cosigned := &mtc.SignedCheckpoint{Checkpoint: target.Checkpoint.Checkpoint}
			if cosigned.Signatures, err = mtc.ParseNoteSignatures(response.Body); err == nil {
				reply.signature, err = u.config.Verifier.VerifyCheckpoint(cosigned)
			}
		case http.StatusAccepted, http.StatusConflict:
			reply.accepted = response.StatusCode == http.StatusAccepted
			reply.info, err = mirrorapi.ParseMirrorInfo(response.Body)
		case http.StatusRequestEntityTooLarge:
			reply.tooLarge = true
		default:
			if reply.needsWholeUpload = isPartial && response.StatusCode == http.StatusInternalServerError; !reply.needsWholeUpload {
				err = response.newStatusError()
			}
		}
		return reply, err
	}, done)
}

// stoppableWriter fails once isStopped is set, so that a deposed leader does not continue an upload of any length.
type stoppableWriter struct {
	writer    io.Writer
	isStopped *atomic.Bool
}

func (w stoppableWriter) Write(data []byte) (int, error) {
	if w.isStopped.Load() {
		return 0, errors.New("the uploader has stopped")
	}
	return w.writer.Write(data)
}

var storingWriters = sync.Pool{New: func() any {
	writer, _ := gzip.NewWriterLevel(nil, gzip.NoCompression) // It fails only for an invalid level.
	return writer
}}

// appendStoredMember appends data as a gzip member without compression.
func appendStoredMember(destination, data []byte) []byte {
	buffer, writer := bytes.NewBuffer(destination), storingWriters.Get().(*gzip.Writer)
	defer storingWriters.Put(writer)
	writer.Reset(buffer)
	_, _ = writer.Write(data) // Writes to a bytes.Buffer do not fail.
	_ = writer.Close()
	return buffer.Bytes()
}

// writeUpload writes the header and at most packageLimit packages, with one in memory at a time. With
// asMembers each part is a gzip member (RFC 1952, section 2.2), so that a full bundle goes out as it is
// stored: it is compressed once, however many mirrors receive it. This function compresses nothing. An upload has at most
// two partial bundles, and compressing them for each mirror was a tenth of the leader's CPU time.
func writeUpload(body io.Writer, store *tilestore.Store, header *mirrorapi.UploadHeader, packageLimit int, asMembers bool) error {
	appendPart := func(destination, part []byte) []byte { return append(destination, part...) }
	if asMembers {
		appendPart = appendStoredMember
	}
	buffer := appendPart(nil, header.Marshal())
	if _, err := body.Write(buffer); err != nil {
		return err
	}
	for position := range header.Packages() {
		if packageLimit--; packageLimit < 0 {
			break
		}
		proof, err := store.ProveConsistency(position.Subtree, header.End)
		if err != nil {
			return err
		}
		if asMembers && position.EntryCount() == mirrorapi.PackageWidth {
			bundle, err := store.ReadBundle(position.FirstIndex / mirrorapi.PackageWidth)
			if err != nil {
				return err
			}
			buffer = append(buffer[:0], bundle...)
		} else {
			entries, err := store.ReadEntries(position.FirstIndex, position.Subtree.End)
			if err != nil {
				return err
			}
			buffer = appendPart(buffer[:0], tilestore.EncodeBundle(nil, entries))
		}
		buffer = appendPart(buffer, mirrorapi.AppendProof(nil, proof))
		if _, err := body.Write(buffer); err != nil {
			return err
		}
	}
	return nil
}

// requestSubtreeSignature passes done the mirror's verified cosignature, or nil for an empty subtree.
func (u *Uploader) requestSubtreeSignature(reference *mtc.SignedCheckpoint, subtree mtc.Subtree, done func([]byte, error)) {
	if subtree.Size() == 0 {
		done(nil, nil)
		return
	}
	request := mirrorapi.SignSubtreeRequest{Subtree: subtree, Checkpoint: reference}
	postText(u, mirrorapi.PathSignSubtree, func() (body []byte, err error) {
		if request.Hash, err = u.config.Store.HashSubtree(subtree); err == nil {
			request.Proof, err = u.config.Store.ProveConsistency(subtree, reference.Size)
		}
		return request.Marshal(), err
	}, func(response *Response) ([]byte, error) {
		if response.StatusCode != http.StatusOK {
			return nil, response.newStatusError()
		}
		signature, err := mirrorapi.ParseSubtreeSignature(response.Body)
		if err != nil {
			return nil, err
		}
		return signature, u.config.Verifier.VerifySubtree(u.config.Origin, subtree, request.Hash, signature)
	}, done)
}
