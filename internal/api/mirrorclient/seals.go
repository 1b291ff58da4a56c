package mirrorclient

import (
	"net/http"

	"heliotrope.example/mtca/internal/api/mirrorapi"
	"heliotrope.example/mtca/internal/eventloop"
	"heliotrope.example/mtca/mtc"
)

// AddSeal calls done on the loop, with nil once the mirror has stored signed. transport is the submission prefix.
func AddSeal(loop eventloop.Loop, transport Transport, signed *mirrorapi.SignedSeal, done func(error)) {
	request := &Request{Path: mirrorapi.PathAddSeal, Body: signed.Marshal(), Timeout: fetchTimeout}
	sendRequest(loop, transport, request, func(response *Response) (struct{}, error) {
		if response.StatusCode != http.StatusNoContent {
			return struct{}{}, response.newStatusError()
		}
		return struct{}{}, nil
	}, func(_ struct{}, err error) { done(err) })
}

// FetchSeals calls done on the loop with the result of ParseSeals for the mirror's seals of origin.
func FetchSeals(loop eventloop.Loop, transport Transport, origin string, logVerifier *mtc.Verifier, done func([]mtc.Checkpoint, error)) {
	request := &Request{Path: "/" + mtc.OriginHash(origin) + mirrorapi.PathSeals, Timeout: fetchTimeout}
	sendRequest(loop, transport, request, func(response *Response) ([]mtc.Checkpoint, error) {
		return response.ParseSeals(origin, logVerifier)
	}, done)
}

// ParseSeals returns the trees of the verified seals in r, and errors.ErrUnsupported for status 403 or 404.
func (r *Response) ParseSeals(origin string, logVerifier *mtc.Verifier) ([]mtc.Checkpoint, error) {
	if r.StatusCode == http.StatusOK {
		return mirrorapi.VerifySeals(logVerifier, origin, r.Body)
	}
	return nil, r.newExtensionError()
}
