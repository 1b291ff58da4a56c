package mirrorclient

import (
	"fmt"
	"io"
	"net/http"

	"heliotrope.example/mtca/internal/mirror/mirrorapi"
	"heliotrope.example/mtca/internal/tilestore"
	"heliotrope.example/mtca/mtc"
)

// CheckOrigin returns nil if the mirror would cosign a log that has no checkpoint yet. It blocks, and changes nothing.
// transport leads to the submission prefix.
func CheckOrigin(transport Transport, origin string) error {
	send := func(request *Request) (response *Response, err error) {
		done := make(chan struct{})
		request.Timeout = probeTimeout
		transport.Send(request, func(received *Response, sendError error) {
			response, err = received, sendError
			close(done)
		})
		<-done
		return response, err
	}
	// An upload without a pending checkpoint gives 409 or 422, and one for an unknown origin 404 (tlog-mirror, Processing).
	header := mirrorapi.UploadHeader{Origin: origin, Start: mtc.MaxTreeSize, End: mtc.MaxTreeSize}
	response, err := send(&Request{Path: mirrorapi.PathAddEntries, WriteBody: func(body io.Writer) error {
		return tilestore.WriteGzipMember(body, func(member io.Writer) error {
			_, err := member.Write(header.Marshal())
			return err
		})
	}})
	if err != nil {
		return err
	} else if response.StatusCode != http.StatusConflict && response.StatusCode != http.StatusUnprocessableEntity {
		return fmt.Errorf("it does not accept the log %s: %w", origin, response.newStatusError())
	}
	// An mtca mirror answers 503 until it has verified a sealed size with the key that it has for the log.
	response, err = send(&Request{Path: "/" + mtc.OriginHash(origin) + mirrorapi.PathCheckpoint})
	if err == nil && response.StatusCode >= http.StatusInternalServerError {
		return response.newStatusError()
	}
	return err
}
