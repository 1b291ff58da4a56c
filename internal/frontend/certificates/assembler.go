package certificates

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/http"

	"heliotrope.example/mtca/internal/acme"
	"heliotrope.example/mtca/internal/api/readerapi"
	"heliotrope.example/mtca/internal/api/shardapi"
	"heliotrope.example/mtca/internal/frontend/call"
	"heliotrope.example/mtca/internal/frontend/cluster"
	"heliotrope.example/mtca/internal/rpc"
	"heliotrope.example/mtca/mtc"
)

// errBadProof marks a reply of a reader that does not verify, so that another reader is asked.
var errBadProof = errors.New("reader's proof does not verify")

// IssuedEntry contains the parts of a certificate that do not depend on its form.
type IssuedEntry struct {
	Issuer *cluster.Issuer
	Locator
	Entry         []byte
	PublicKeyInfo []byte
}

// Certificate is one form of an IssuedEntry, with a verified proof.
type Certificate struct {
	*IssuedEntry
	// Properties is the PEM block that may precede the certificate.
	Properties []byte
	encoder    *mtc.PEMEncoder
	proof      []mtc.Hash
}

// AppendPEM appends the certificate, without Properties, to buffer.
func (c *Certificate) AppendPEM(buffer []byte) ([]byte, error) {
	return c.encoder.AppendCertificate(buffer, c.Entry, c.PublicKeyInfo, c.Serial, c.proof)
}

// Delay is the time until a landmark exists. A client should wait for Seconds, and at random for up to JitterSeconds more.
type Delay struct{ Seconds, JitterSeconds int }

// Assembler builds certificates, and caches the signed subtrees of recent ones. It is safe for concurrent use.
type Assembler struct {
	ctx              context.Context
	view             *cluster.View
	logger           *slog.Logger
	subtrees         cluster.IssuerMap[subtreeCache]
	pendingLandmarks cluster.IssuerMap[pendingLandmarkCache]
}

// NewAssembler returns an assembler whose loads of subtrees end with ctx.
func NewAssembler(ctx context.Context, view *cluster.View, logger *slog.Logger) *Assembler {
	return &Assembler{ctx: ctx, view: view, logger: logger}
}

// NewIssuedEntry returns the entry of the valid order of state.
func (a *Assembler) NewIssuedEntry(state *shardapi.OrderState, issuance *shardapi.Issuance) (*IssuedEntry, error) {
	ca, err := a.view.FindOrderIssuer(state)
	return &IssuedEntry{ca, Locator{state.Order.ID, state.Serial, state.Finalization.Position}, issuance.Entry, issuance.PublicKeyInfo}, err
}

// BuildStandalone returns the standalone certificate of issued, from any reader whose proof verifies.
func (a *Assembler) BuildStandalone(ctx *call.Context, issued *IssuedEntry) (certificate Certificate, err error) {
	err = a.queryReaders(issued.Issuer, func(reader rpc.Caller) (err error) {
		certificate, err = a.BuildStandaloneFrom(ctx, issued, reader)
		return err
	})
	return certificate, err
}

// BuildStandaloneFrom is BuildStandalone with a single reader, for an entry that may not be the logged one.
func (a *Assembler) BuildStandaloneFrom(ctx *call.Context, issued *IssuedEntry, reader rpc.Caller) (Certificate, error) {
	cache := a.subtrees.Get(issued.Issuer, newSubtreeCache)
	prefetch := a.prefetchSubtree(cache, reader, issued, ctx.GetTimeout())
	proof, err := readerapi.Prove.Call(reader, &readerapi.SerialRequest{Serial: issued.Serial}, ctx.GetTimeout())
	if err != nil {
		return Certificate{}, err
	}
	signed, err := a.getSignedSubtree(ctx, cache, reader, issued, proof.Subtree, prefetch)
	if err != nil {
		return Certificate{}, err
	}
	if err := issued.checkProof(proof.Subtree, signed.hash, proof.Proof); err != nil {
		return Certificate{}, err
	}
	return Certificate{IssuedEntry: issued, Properties: issued.Issuer.StandaloneProperties, encoder: signed.encoder, proof: proof.Proof}, nil
}

// BuildLandmarkRelative returns the landmark-relative certificate of issued. Before its landmark exists, it returns a
// Certificate without an IssuedEntry, and the delay.
func (a *Assembler) BuildLandmarkRelative(ctx *call.Context, issued *IssuedEntry) (certificate Certificate, delay Delay, err error) {
	err = a.queryReaders(issued.Issuer, func(reader rpc.Caller) error {
		proof, err := readerapi.ProveLandmark.Call(reader, &readerapi.SerialRequest{Serial: issued.Serial}, ctx.GetTimeout())
		if err != nil {
			return err
		}
		if proof.IsUnobtainable {
			return acme.NewProblem(acme.Malformed, "the log gets no further landmark; use the standalone certificate").WithStatus(http.StatusNotFound)
		}
		if !proof.Ready {
			delay = Delay{Seconds: proof.RetryAfterSeconds, JitterSeconds: proof.JitterSeconds}
			return nil
		}
		certificate, err = issued.newLandmarkRelative(proof)
		return err
	})
	return certificate, delay, err
}

// queryReaders calls query with the preferred reader and, if its reply does not verify, with each one.
func (a *Assembler) queryReaders(ca *cluster.Issuer, query func(reader rpc.Caller) error) error {
	err := query(&ca.Routes.Readers)
	for i := 0; errors.Is(err, errBadProof) && i < len(ca.ReaderMembers); i++ {
		a.logger.Error("a reader returned wrong data", "error", err)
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
func (i *IssuedEntry) checkProof(subtree mtc.Subtree, subtreeHash mtc.Hash, proof []mtc.Hash) error {
	if hash, err := mtc.EvaluateInclusionProof(subtree, i.Serial.Index(), mtc.HashLeaf(i.Entry), proof); err != nil || hash != subtreeHash {
		return fmt.Errorf("%w: %s in subtree %v", errBadProof, i.Serial.Describe(), subtree)
	}
	return nil
}
