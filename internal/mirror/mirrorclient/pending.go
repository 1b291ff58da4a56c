package mirrorclient

import (
	"errors"
	"fmt"
	"io"
	"net/http"

	"heliotrope.example/mtca/internal/eventloop"
	"heliotrope.example/mtca/internal/mirror/mirrorapi"
	"heliotrope.example/mtca/internal/tilestore"
	"heliotrope.example/mtca/mtc"
)

// ErrUnknownOrigin is the result of FetchPendingSize for status 404.
var ErrUnknownOrigin = errors.New("status 404 for the log's origin")

// FetchPendingCheckpoint is FetchCheckpoint for the largest checkpoint on a mirror's disk. The error
// is errors.ErrUnsupported if the mirror does not serve mirrorapi.PathPendingCheckpoint for origin.
func FetchPendingCheckpoint(loop eventloop.Loop, transport Transport, origin string, logVerifier *mtc.Verifier, done func(*mtc.SignedCheckpoint, error)) {
	request := &Request{Path: "/" + mtc.OriginHash(origin) + mirrorapi.PathPendingCheckpoint, Timeout: fetchTimeout}
	exchangeMessages(loop, transport, request, func(response *Response) (*mtc.SignedCheckpoint, error) {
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

// newExtensionError is newStatusError for a path that tlog-mirror does not define. Object stores answer 403 for a missing key.
func (r *Response) newExtensionError() error {
	if r.StatusCode == http.StatusNotFound || r.StatusCode == http.StatusForbidden {
		return fmt.Errorf("%w: %w", errors.ErrUnsupported, r.newStatusError())
	}
	return r.newStatusError()
}

// FetchPendingSize learns the size of any mirror's pending checkpoint from its refusal of an empty
// upload (tlog-mirror, add-entries), and calls done on the loop. transport is the submission prefix.
func FetchPendingSize(loop eventloop.Loop, transport Transport, origin string, done func(uint64, error)) {
	request := &Request{Path: mirrorapi.PathAddEntries, Timeout: fetchTimeout, WriteBody: func(body io.Writer) error {
		_, err := body.Write(tilestore.AppendGzipMember(nil, (&mirrorapi.UploadHeader{Origin: origin}).Marshal()))
		return err
	}}
	exchangeMessages(loop, transport, request, func(response *Response) (uint64, error) {
		switch response.StatusCode {
		case http.StatusOK, http.StatusUnprocessableEntity: // size 0, no checkpoint
			return 0, nil
		case http.StatusNotFound:
			return 0, ErrUnknownOrigin
		case http.StatusConflict:
			info, err := mirrorapi.ParseMirrorInfo(response.Body)
			if err != nil {
				return 0, err
			}
			return info.PendingSize, nil
		}
		return 0, response.newStatusError()
	}, done)
}
