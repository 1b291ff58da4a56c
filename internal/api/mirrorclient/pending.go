package mirrorclient

import (
	"errors"
	"fmt"
	"io"
	"math"
	"net/http"

	"heliotrope.example/mtca/internal/api/mirrorapi"
	"heliotrope.example/mtca/internal/eventloop"
	"heliotrope.example/mtca/internal/tilestore"
	"heliotrope.example/mtca/mtc"
)

// emptyCheckpointTimestamp precedes every seal, because a signature states that its tree was the largest at that time.
// Timestamp 0 would make it a subtree signature.
const emptyCheckpointTimestamp = 1

// ErrUnknownOrigin is the result of FetchPendingSize for status 404.
var ErrUnknownOrigin = errors.New("status 404 for the log's origin")

// FetchPendingCheckpoint is FetchCheckpoint for the largest checkpoint on a mirror's disk. The error
// is errors.ErrUnsupported if the mirror does not serve mirrorapi.PathPendingCheckpoint for origin.
func FetchPendingCheckpoint(loop eventloop.Loop, transport Transport, origin string, logVerifier *mtc.Verifier, done func(*mtc.SignedCheckpoint, error)) {
	request := &Request{Path: "/" + mtc.OriginHash(origin) + mirrorapi.PathPendingCheckpoint, Timeout: fetchTimeout}
	sendRequest(loop, transport, request, func(response *Response) (*mtc.SignedCheckpoint, error) {
		return response.ParseCheckpoint(origin, logVerifier)
	}, done)
}

// ParseCheckpoint returns the verified checkpoint in r, nil for status 204, and errors.ErrUnsupported for 403 or 404.
func (r *Response) ParseCheckpoint(origin string, logVerifier *mtc.Verifier) (*mtc.SignedCheckpoint, error) {
	switch r.StatusCode {
	case http.StatusOK:
		return parseCheckpoint(r.Body, origin, logVerifier)
	case http.StatusNoContent:
		return nil, nil
	}
	return nil, r.newExtensionError()
}

// newExtensionError is newStatusError for a path that tlog-mirror does not define. Object stores return 403 for a missing key.
func (r *Response) newExtensionError() error {
	if r.StatusCode == http.StatusNotFound || r.StatusCode == http.StatusForbidden {
		return fmt.Errorf("%w: %w", errors.ErrUnsupported, r.newStatusError())
	}
	return r.newStatusError()
}

// FetchPendingSize learns the size of any mirror's pending checkpoint by submitting the empty tree (tlog-witness,
// add-checkpoint), and calls done on the loop. transport is the submission prefix. A 409 of add-entries is no substitute:
// it may name any earlier pending checkpoint, and after a restart Sunlight names the cosigned one.
//
// The empty tree is a prefix of every history, so logSigner may sign it before a rollback is ruled out.
func FetchPendingSize(loop eventloop.Loop, transport Transport, origin string, logSigner *mtc.Signer, done func(uint64, error)) {
	// An empty upload finds an unknown origin without the log's key. No log has its size, so the mirror cosigns nothing.
	probe := mirrorapi.UploadHeader{Origin: origin, Start: math.MaxInt64, End: math.MaxInt64}
	request := &Request{Path: mirrorapi.PathAddEntries, Timeout: fetchTimeout, WriteBody: func(body io.Writer) error {
		_, err := body.Write(tilestore.AppendGzipMember(nil, probe.Marshal()))
		return err
	}}
	sendRequest(loop, transport, request, func(response *Response) (struct{}, error) {
		if response.StatusCode == http.StatusNotFound {
			return struct{}{}, ErrUnknownOrigin
		}
		return struct{}{}, nil
	}, func(_ struct{}, err error) {
		if err != nil {
			done(0, err)
			return
		}
		submitEmptyCheckpoint(loop, transport, origin, logSigner, done)
	})
}

// ConfirmEmptyLog follows status 403 for the checkpoint of origin. It passes done nil if the mirror's pending size is 0,
// so that the status stands for a missing key.
func ConfirmEmptyLog(loop eventloop.Loop, transport Transport, origin string, logSigner *mtc.Signer, done func(error)) {
	FetchPendingSize(loop, transport, origin, logSigner, func(size uint64, err error) {
		if err == nil && size > 0 {
			err = fmt.Errorf("/%s%s: %w, although its pending size is %d", mtc.OriginHash(origin), mirrorapi.PathCheckpoint, ErrForbidden, size)
		}
		done(err)
	})
}

func submitEmptyCheckpoint(loop eventloop.Loop, transport Transport, origin string, logSigner *mtc.Signer, done func(pendingSize uint64, err error)) {
	empty := mtc.Checkpoint{Origin: origin, Root: mtc.HashEmpty()}
	var signature mtc.NoteSignature
	var err error
	loop.Go(func() { signature, err = logSigner.SignCheckpoint(empty, emptyCheckpointTimestamp) }, func() {
		if err != nil {
			done(0, fmt.Errorf("sign the empty checkpoint of %s: %w", origin, err))
			return
		}
		submission := mirrorapi.AddCheckpointRequest{Checkpoint: &mtc.SignedCheckpoint{Checkpoint: empty, Signatures: []mtc.NoteSignature{signature}}}
		request := &Request{Path: mirrorapi.PathAddCheckpoint, Body: submission.Marshal(), Timeout: fetchTimeout}
		sendRequest(loop, transport, request, (*Response).parsePendingSize, done)
	})
}

func (r *Response) parsePendingSize() (uint64, error) {
	switch r.StatusCode {
	case http.StatusOK:
		return 0, nil
	case http.StatusConflict:
		return mirrorapi.ParseSize(r.Body)
	}
	return 0, r.newStatusError()
}
