package frontend

import (
	"errors"
	"fmt"
	"mime"
	"net/http"
	"strconv"
	"strings"

	"heliotrope.example/mtca/internal/acme"
	"heliotrope.example/mtca/internal/api/readerapi"
	"heliotrope.example/mtca/internal/api/shardapi"
	"heliotrope.example/mtca/internal/rpc"
	"heliotrope.example/mtca/mtc"
)

// errBadProof marks an answer of a reader that does not verify, so that another reader is asked.
var errBadProof = errors.New("reader's proof does not verify")

// issuedEntry holds the parts of a certificate that do not depend on its form.
type issuedEntry struct {
	issuer        *issuer
	order         shardapi.OrderID
	serial        mtc.Serial
	entry         []byte
	publicKeyInfo []byte
}

func (f *Frontend) newIssuedEntry(state *shardapi.OrderState, issuance *shardapi.Issuance) (*issuedEntry, error) {
	ca, err := f.findOrderIssuer(state)
	return &issuedEntry{ca, state.Order.ID, state.Serial, issuance.Entry, issuance.PublicKeyInfo}, err
}

func (f *Frontend) fetchIssuedEntry(e *exchange) (*issuedEntry, error) {
	if err := e.requireEmptyPayload(); err != nil {
		return nil, err
	}
	reply, err := f.fetchOrder(e, shardapi.OrderRequest{WithIssuance: true})
	if err != nil {
		return nil, err
	}
	if reply.Issuance == nil {
		return nil, newNotFound("certificate")
	}
	return f.newIssuedEntry(reply.State, reply.Issuance)
}

// serveCertificate returns the standalone certificate (RFC 8555, Section 7.4.2;
// draft-ietf-plants-merkle-tree-certs-09, Section 9.2).
func (f *Frontend) serveCertificate(e *exchange) error {
	// If another request's entry finalized the order, the proof for this frontend's entry fails.
	if recent := f.recent.take(e); recent != nil && recent.issuance != nil && recent.state.Serial != 0 && len(e.payload) == 0 {
		if issued, err := f.newIssuedEntry(recent.state, recent.issuance); err == nil && f.writeStandalone(e, issued, &issued.issuer.routes.Readers) == nil {
			return nil
		}
	}
	issued, err := f.fetchIssuedEntry(e)
	if err != nil {
		return err
	}
	return f.queryReaders(issued.issuer, func(reader rpc.Caller) error { return f.writeStandalone(e, issued, reader) })
}

func (f *Frontend) writeStandalone(e *exchange, issued *issuedEntry, reader rpc.Caller) error {
	prefetch := f.prefetchSubtree(reader, issued, e.getTimeout())
	proof, err := readerapi.Prove.Call(reader, &readerapi.SerialRequest{Serial: issued.serial}, e.getTimeout())
	if err != nil {
		return err
	}
	signed, err := f.getSignedSubtree(e, reader, issued, proof.Subtree, prefetch)
	if err != nil {
		return err
	}
	if err := issued.checkProof(proof.Subtree, signed.hash, proof.Proof); err != nil {
		return err
	}
	if err := f.writeCertificate(e, issued, signed.encoder, proof.Proof, issued.issuer.standaloneProperties); err != nil {
		return err
	}
	e.response.Links = append(e.response.Links, formatLink(f.urls.formatOrder(pathLandmark, issued.order), "acme-optional-alternate"))
	return nil
}

// queryReaders calls ask with the preferred reader and, if its answer does not verify, with each one.
func (f *Frontend) queryReaders(ca *issuer, query func(reader rpc.Caller) error) error {
	err := query(&ca.routes.Readers)
	for i := 0; errors.Is(err, errBadProof) && i < len(ca.ReaderMembers); i++ {
		f.config.Logger.Error("a reader returned wrong data", "error", err)
		if retryError := query(ca.ReaderMembers[i]); !errors.Is(retryError, rpc.ErrUnavailable) {
			err = retryError
		}
	}
	switch {
	case errors.Is(err, errBadProof):
		return fmt.Errorf("%w: %w", rpc.ErrUnavailable, err)
	case errors.Is(err, rpc.ErrRejected):
		return acme.NewProblem(acme.Malformed, "certificate has expired, or was abandoned with its log, and is no longer served").WithStatus(http.StatusNotFound)
	}
	return err
}

// checkProof is the last check of I4 before a certificate leaves the CA.
func (i *issuedEntry) checkProof(subtree mtc.Subtree, subtreeHash mtc.Hash, proof []mtc.Hash) error {
	if hash, err := mtc.EvaluateInclusionProof(subtree, i.serial.Index(), mtc.HashLeaf(i.entry), proof); err != nil || hash != subtreeHash {
		return fmt.Errorf("%w: %s in subtree %v", errBadProof, i.serial.Describe(), subtree)
	}
	return nil
}

// writeCertificate sends the certificate in the format that the client can use.
func (f *Frontend) writeCertificate(e *exchange, issued *issuedEntry, encoder *mtc.PEMEncoder, proof []mtc.Hash, properties []byte) (err error) {
	r := e.response
	r.Status, r.ContentType, r.Body = http.StatusOK, acme.MediaTypeChain, r.BorrowBuffer()
	withProperties := acceptsProperties(e.Accept)
	if withProperties {
		r.ContentType, r.Body = acme.MediaTypeChainWithProperties, append(r.Body, properties...)
	}
	if r.Body, err = encoder.AppendCertificate(r.Body, issued.entry, issued.publicKeyInfo, issued.serial, proof); err != nil {
		return err
	}
	// certbot and Apache reject a chain of one certificate. For other clients the CA certificate only enlarges handshakes.
	if !withProperties && (strings.HasPrefix(e.UserAgent, "CertbotACMEClient") || strings.Contains(e.UserAgent, " mod_md/")) {
		r.Body = append(r.Body, issued.issuer.Certificate...)
	}
	return nil
}

// acceptsProperties reports whether accept names the format with properties. Most clients cannot
// parse it, so a wildcard does not count.
func acceptsProperties(accept string) bool {
	for element := range strings.SplitSeq(accept, ",") {
		if !strings.Contains(strings.ToLower(element), acme.MediaTypeChainWithProperties) {
			continue
		}
		mediaType, parameters, _ := mime.ParseMediaType(element)
		if quality, err := strconv.ParseFloat(parameters["q"], 64); mediaType == acme.MediaTypeChainWithProperties && (err != nil || quality > 0) {
			return true
		}
	}
	return false
}
