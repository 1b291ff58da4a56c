package mirrorclient

import (
	"errors"
	"fmt"
	"net/http"
	"time"

	"heliotrope.example/mtca/internal/api/mirrorapi"
	"heliotrope.example/mtca/internal/eventloop"
	"heliotrope.example/mtca/mtc"
)

// fetchTimeout is short because restarts and failovers wait for these requests.
const fetchTimeout = 2 * time.Second

// ErrForbidden is the result of FetchCheckpoint for status 403, which a bucket also gives for a missing key.
var ErrForbidden = errors.New("status 403")

// FetchCheckpoint gets <logPath>/checkpoint and calls done on the loop. logPath is
// "/"+mtc.OriginHash(origin) on a mirror. A 404 means "no checkpoint yet" and gives (nil, nil).
// Otherwise the checkpoint has the given origin and a verified signature of logVerifier.
func FetchCheckpoint(loop eventloop.Loop, transport Transport, logPath, origin string, logVerifier *mtc.Verifier, done func(*mtc.SignedCheckpoint, error)) {
	request := &Request{Path: logPath + mirrorapi.PathCheckpoint, Timeout: fetchTimeout}
	sendRequest(loop, transport, request, func(response *Response) (*mtc.SignedCheckpoint, error) {
		switch response.StatusCode {
		case http.StatusOK:
			return parseCheckpoint(response.Body, origin, logVerifier)
		case http.StatusNotFound:
			return nil, nil
		case http.StatusForbidden:
			return nil, ErrForbidden
		}
		return nil, response.newStatusError()
	}, done)
}

// parseCheckpoint returns nil for the empty tree, which FetchPendingSize may have left in a log that was never opened.
func parseCheckpoint(note []byte, origin string, logVerifier *mtc.Verifier) (*mtc.SignedCheckpoint, error) {
	checkpoint, err := mtc.ParseSignedCheckpoint(note)
	if err != nil {
		return nil, err
	}
	if checkpoint.Origin != origin {
		return nil, fmt.Errorf("checkpoint has origin %q, expected %q", checkpoint.Origin, origin)
	}
	if _, err := logVerifier.VerifyCheckpoint(checkpoint); err != nil || checkpoint.Size == 0 {
		return nil, err
	}
	return checkpoint, nil
}

// FetchSealedSize gets the sealed size from an mtca reader and calls done on the loop. The size has a
// verified signature of logVerifier for the given origin and nonce, which must be new and random.
func FetchSealedSize(loop eventloop.Loop, transport Transport, logPath, origin string, logVerifier *mtc.Verifier,
	nonce mirrorapi.Nonce, done func(uint64, error),
) {
	request := &Request{Path: logPath + mirrorapi.FormatSealedSizePath(nonce), Timeout: fetchTimeout}
	sendRequest(loop, transport, request, func(response *Response) (uint64, error) {
		if response.StatusCode != http.StatusOK {
			return 0, response.newStatusError()
		}
		return mirrorapi.VerifySealedSize(logVerifier, origin, nonce, response.Body)
	}, done)
}

// sendRequest sends request, runs decode off the loop, and then done on the loop.
func sendRequest[T any](loop eventloop.Loop, transport Transport, request *Request, decode func(*Response) (T, error), done func(T, error)) {
	transport.Send(request, func(response *Response, err error) {
		var result T
		loop.Go(func() {
			if err == nil {
				result, err = decode(response)
			}
			if err != nil {
				err = fmt.Errorf("%s: %w", request.Path, err)
			}
		}, func() { done(result, err) })
	})
}
