package frontend

import (
	"context"
	"errors"
	"fmt"
	"mime"
	"net/http"
	"slices"
	"strconv"
	"strings"

	"github.com/maypok86/otter/v2"

	"heliotrope.example/mtca/internal/acme"
	"heliotrope.example/mtca/internal/reader/readerapi"
	"heliotrope.example/mtca/internal/rpc"
	"heliotrope.example/mtca/internal/shard/shardapi"
	"heliotrope.example/mtca/mtc"
)

// maxCachedSubtrees covers the last minute of rounds. A subtree takes about 50 KB.
const maxCachedSubtrees = 512

// errBadProof marks an answer of a reader that does not verify, so that another reader is asked.
var errBadProof = errors.New("reader's proof does not verify")

type subtreeKey struct {
	logNumber uint16
	subtree   mtc.Subtree
}

// signedSubtree is a subtree of a batch record whose CA cosignature was verified.
type signedSubtree struct {
	hash    mtc.Hash
	encoder *mtc.PEMEncoder
}

type subtreeCache = otter.Cache[subtreeKey, *signedSubtree]

func newSubtreeCache() *subtreeCache {
	return otter.Must(&otter.Options[subtreeKey, *signedSubtree]{MaximumSize: maxCachedSubtrees})
}

// issuedEntry holds the parts of a certificate that do not depend on its form.
type issuedEntry struct {
	order         shardapi.OrderID
	serial        mtc.Serial
	entry         []byte
	publicKeyInfo []byte
}

func newIssuedEntry(state *shardapi.OrderState, issuance *shardapi.Issuance) *issuedEntry {
	return &issuedEntry{state.Order.ID, state.Serial, issuance.Entry, issuance.PublicKeyInfo}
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
	return newIssuedEntry(reply.State, reply.Issuance), nil
}

// serveCertificate returns the standalone certificate (RFC 8555, Section 7.4.2;
// draft-ietf-plants-merkle-tree-certs-09, Section 9.2).
func (f *Frontend) serveCertificate(e *exchange) error {
	// If another request's entry finalized the order, the proof for this frontend's entry fails.
	if recent := f.recent.take(e); recent != nil && recent.issuance != nil && len(e.payload) == 0 &&
		f.writeStandalone(e, newIssuedEntry(recent.state, recent.issuance), f.settings.Load().Readers) == nil {
		return nil
	}
	issued, err := f.fetchIssuedEntry(e)
	if err != nil {
		return err
	}
	return f.queryReaders(func(reader rpc.Caller) error { return f.writeStandalone(e, issued, reader) })
}

func (f *Frontend) writeStandalone(e *exchange, issued *issuedEntry, reader rpc.Caller) error {
	proof, err := readerapi.Prove.Call(reader, &readerapi.SerialRequest{Serial: issued.serial}, e.getTimeout())
	if err != nil {
		return err
	}
	signed, err := f.getSignedSubtree(e, reader, issued.serial, proof.Subtree)
	if err != nil {
		return err
	}
	if err := issued.checkProof(proof.Subtree, signed.hash, proof.Proof); err != nil {
		return err
	}
	if err := f.writeCertificate(e, issued, signed.encoder, proof.Proof, f.standaloneProperties); err != nil {
		return err
	}
	e.response.Links = append(e.response.Links, formatLink(f.urls.formatOrder(pathLandmark, issued.order), "acme-optional-alternate"))
	return nil
}

// queryReaders calls ask with the preferred reader and, if its answer does not verify, with each one.
func (f *Frontend) queryReaders(query func(reader rpc.Caller) error) error {
	settings := f.settings.Load()
	err := query(settings.Readers)
	for i := 0; errors.Is(err, errBadProof) && i < len(settings.ReaderMembers); i++ {
		f.config.Logger.Error("a reader returned wrong data", "error", err)
		if retryError := query(settings.ReaderMembers[i]); !errors.Is(retryError, rpc.ErrUnavailable) {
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

// getSignedSubtree returns subtree with the cosignatures of the batch record that certified serial.
func (f *Frontend) getSignedSubtree(e *exchange, reader rpc.Caller, serial mtc.Serial, subtree mtc.Subtree) (*signedSubtree, error) {
	key := subtreeKey{serial.LogNumber(), subtree}
	if cached, found := f.subtrees.GetIfPresent(key); found {
		return cached, nil
	}
	return f.subtrees.Get(f.ctx, key, otter.LoaderFunc[subtreeKey, *signedSubtree](func(context.Context, subtreeKey) (*signedSubtree, error) {
		record, err := readerapi.GetBatch.Call(reader, &readerapi.SerialRequest{Serial: serial}, e.getTimeout())
		if err != nil {
			return nil, err
		}
		selected := record.SelectSubtree(serial.Index())
		index := slices.IndexFunc(selected.Cosignatures, func(c mtc.Cosignature) bool { return c.CosignerID == f.config.CA.ID() })
		origin := mtc.LogOrigin(f.config.CA.ID(), key.logNumber)
		if index < 0 || f.config.CA.VerifySubtree(origin, subtree, selected.Hash, selected.Cosignatures[index].Signature) != nil {
			return nil, fmt.Errorf("%w: subtree %v lacks the CA's cosignature", errBadProof, subtree)
		}
		encoder, err := mtc.NewPEMEncoder(subtree, selected.Cosignatures)
		return &signedSubtree{selected.Hash, encoder}, err
	}))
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
		r.Body = append(r.Body, f.config.CACertificate...)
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
