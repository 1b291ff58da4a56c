package certificates

import (
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"heliotrope.example/mtca/internal/acme"
	"heliotrope.example/mtca/internal/api/readerapi"
	"heliotrope.example/mtca/internal/api/sequencerapi"
	"heliotrope.example/mtca/internal/api/shardapi"
	"heliotrope.example/mtca/internal/audit"
	"heliotrope.example/mtca/internal/frontend/accounts"
	"heliotrope.example/mtca/internal/frontend/blockedkeys"
	"heliotrope.example/mtca/internal/frontend/call"
	"heliotrope.example/mtca/internal/frontend/cluster"
	"heliotrope.example/mtca/internal/frontend/jws"
	"heliotrope.example/mtca/internal/rpc"
)

// subscriberReasons lists the CRLReasons that a subscriber may choose (Baseline Requirements,
// Section 7.2.2): unspecified, keyCompromise, affiliationChanged, superseded, cessationOfOperation.
var subscriberReasons = []int{0, sequencerapi.ReasonKeyCompromise, 3, 4, 5}

// Revoker revokes certificates for subscribers. It is safe for concurrent use.
type Revoker struct {
	view        *cluster.View
	records     *Records
	blockedKeys *blockedkeys.Set
	recorder    *audit.Recorder
}

// NewRevoker returns a revoker that adds compromised keys to blockedKeys.
func NewRevoker(view *cluster.View, records *Records, blockedKeys *blockedkeys.Set, recorder *audit.Recorder) *Revoker {
	return &Revoker{view: view, records: records, blockedKeys: blockedKeys, recorder: recorder}
}

// Revoke implements RFC 8555, Section 7.6. key has signed request; it is that of signer, unless signer is nil.
func (r *Revoker) Revoke(ctx *call.Context, signer *accounts.Account, key *jws.Key, request *acme.RevocationRequest) error {
	if !slices.Contains(subscriberReasons, request.Reason) {
		return acme.NewProblem(acme.BadRevocationReason, "reason is %d, expected one of %v", request.Reason, subscriberReasons)
	}
	if signer != nil {
		if err := r.blockedKeys.ConfirmAccountKey(ctx, signer.KeyHash); err != nil {
			return err
		}
	}
	record, err := r.records.fetchByCertificate(ctx, request.Certificate)
	if err != nil {
		return err
	}
	err = r.authorizeRevocation(ctx, signer, key, record, request.Reason)
	ctx.Subject = record.GetAuditSubject()
	if err != nil {
		return err
	}
	// Only a signature of the key proves that the requester has it. Otherwise anyone who replays a
	// CSR could block the key of another subscriber.
	blockKey := request.Reason == sequencerapi.ReasonKeyCompromise && signer == nil
	if err := r.RecordRequest(ctx, record.Status.Revoked, request.Reason, blockKey); err != nil {
		return err
	}
	routes := record.Issuer.Routes
	reply, err := sequencerapi.Revoke.Call(&routes.Sequencer, &sequencerapi.RevokeRequest{
		Serial: record.Serial, Reason: request.Reason, BlockKey: blockKey, RequestID: rand.Uint64(), ExpectedEntry: record.Encoded,
		AuditRecord: r.recorder.Encode(newRevocationRecord(ctx, audit.KindCertificateRevoked, request.Reason, blockKey)),
	}, ctx.GetTimeout())
	if err != nil {
		return err
	}
	if blockKey {
		r.blockedKeys.Add(record.Entry.PublicKeyInfoHash)
	}
	// Only a reader's copy outlasts a restore of the sequencer, and shows in the client's next request.
	if _, err := readerapi.GetStatus.Call(&routes.Readers, &readerapi.StatusRequest{Serial: record.Serial, MinEvent: reply.NextEvent}, ctx.GetTimeout()); err != nil {
		return err
	}
	if reply.AlreadyRevoked {
		return acme.NewProblem(acme.AlreadyRevoked, "certificate is already revoked")
	}
	return nil
}

// authorizeRevocation accepts the certificate's key, its account, and an account that has valid
// authorizations for all of its identifiers.
func (r *Revoker) authorizeRevocation(ctx *call.Context, signer *accounts.Account, key *jws.Key, record *Record, reason int) error {
	if signer == nil {
		if sha256.Sum256(key.PublicKeyInfo) != record.Entry.PublicKeyInfoHash {
			return acme.NewProblem(acme.Unauthorized, `"jwk" is not the key of the certificate`)
		}
		return nil
	}
	if err := r.records.LoadIssuance(record, ctx.GetTimeout()); err != nil || record.Issuance != nil && signer.ID == record.Issuance.Account {
		return err
	}
	identifiers, err := shardapi.ListEntryIdentifiers(record.Encoded)
	if err != nil {
		return err
	}
	findUnauthorized := func(control *shardapi.ControlReply) int {
		return slices.IndexFunc(control.Times, func(validatedAt int64) bool {
			return r.view.Now().Sub(time.Unix(validatedAt, 0)) > shardapi.ValidationLifetime
		})
	}
	control, err := r.view.FetchControl(ctx, signer.ID, identifiers, func(control *shardapi.ControlReply) bool { return findUnauthorized(control) < 0 })
	if err != nil {
		return err
	}
	if index := findUnauthorized(control); index >= 0 {
		return acme.NewProblem(acme.Unauthorized, "account is not known to have ordered the certificate, and has no valid authorization for %s", identifiers[index].Value)
	}
	if reason == sequencerapi.ReasonKeyCompromise {
		return acme.NewProblem(acme.BadRevocationReason, "only the certificate's key or account can report keyCompromise")
	}
	return nil
}

// GetAuditSubject describes the certificate for the audit trail.
func (r *Record) GetAuditSubject() call.AuditSubject {
	identifiers, _ := shardapi.ListEntryIdentifiers(r.Encoded) // The serial number identifies the certificate without them.
	subject := call.AuditSubject{Identifiers: identifiers, Serial: r.Serial, CAIndex: r.Issuer.Index}
	if r.Issuance != nil {
		subject.Order = &r.Issuance.Order
	}
	return subject
}

// newRevocationRecord describes the step kind of an authorized request.
func newRevocationRecord(ctx *call.Context, kind audit.Kind, reason int, blocksKey bool) *audit.Record {
	record := ctx.NewAuditRecord(kind)
	signedBy := "account"
	if ctx.AccountID == nil {
		signedBy = "certificate key"
	}
	record.NodeDetail.Message = fmt.Sprintf(`{"reason":%d,"blocks_key":%t,"signed_by":%q}`, reason, blocksKey, signedBy)
	return record
}

// RecordRequest must precede the revocation, so that no crash leaves a revocation without a record. A client can
// repeat the request for a revoked certificate without limit, so that record needs the recorder's budgets.
func (r *Revoker) RecordRequest(ctx *call.Context, isRevoked bool, reason int, blocksKey bool) error {
	record := newRevocationRecord(ctx, audit.KindRevocationRequested, reason, blocksKey)
	if isRevoked && !r.recorder.AdmitRecord(ctx.Address, record.Msgsize()) {
		return nil
	}
	if err := r.recorder.RecordInRequest(record); err != nil {
		return fmt.Errorf("%w: the audit trail cannot record the revocation: %w", rpc.ErrUnavailable, err)
	}
	return nil
}
