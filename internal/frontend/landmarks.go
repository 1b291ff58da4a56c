package frontend

import (
	"math/rand/v2"
	"net/http"

	"heliotrope.example/mtca/internal/acme"
	"heliotrope.example/mtca/internal/api/readerapi"
	"heliotrope.example/mtca/internal/rpc"
	"heliotrope.example/mtca/mtc"
)

// An overloaded frontend postpones a landmark-relative download by this time and up to as much again.
// A postponed request costs a signature check, so it must not return soon.
const overloadDelaySeconds = 10

// maxLandmarkDownloads bounds the downloads in progress, and so the queue that they can form at a shard or reader.
const maxLandmarkDownloads = 512

// serveLandmarkCertificate returns the landmark-relative certificate, or 202 before its landmark
// exists. The download must not delay standalone certificates (draft-ietf-plants-merkle-tree-certs-09,
// Section 9.1), so an overloaded frontend also answers 202, and calls no shard or reader.
func (f *Frontend) serveLandmarkCertificate(e *exchange) error {
	slot, ok := f.landmarkSlots.Acquire(e.work.Client, 1)
	if ok {
		defer slot.Release()
	}
	if !ok || f.gate.IsOverloaded(e.work.Client) {
		e.postponeDownload(overloadDelaySeconds, overloadDelaySeconds)
		return nil
	}
	issued, err := f.fetchIssuedEntry(e)
	if err != nil {
		return err
	}
	return f.queryReaders(issued.issuer, func(reader rpc.Caller) error { return f.writeLandmarkRelative(e, issued, reader) })
}

func (f *Frontend) writeLandmarkRelative(e *exchange, issued *issuedEntry, reader rpc.Caller) error {
	proof, err := readerapi.ProveLandmark.Call(reader, &readerapi.SerialRequest{Serial: issued.serial}, e.getTimeout())
	if err != nil {
		return err
	}
	if proof.IsUnobtainable {
		return acme.NewProblem(acme.Malformed, "the log gets no further landmark; use the standalone certificate").WithStatus(http.StatusNotFound)
	}
	if !proof.Ready {
		e.postponeDownload(proof.RetryAfterSeconds, proof.JitterSeconds)
		return nil
	}
	if err := issued.checkProof(proof.Subtree, proof.SubtreeHash, proof.Proof); err != nil {
		return err
	}
	encoder, err := mtc.NewPEMEncoder(proof.Subtree, nil)
	if err != nil {
		return err
	}
	properties := mtc.NewLandmarkProperties(issued.issuer.ID, issued.serial.LogNumber(), proof.Landmark)
	return f.writeCertificate(e, issued, encoder, proof.Proof, properties.MarshalPEM())
}

func (e *exchange) postponeDownload(delaySeconds, jitterSeconds int) {
	e.response.Status, e.response.RetryAfterSeconds = http.StatusAccepted, delaySeconds+rand.IntN(1+jitterSeconds)
}
