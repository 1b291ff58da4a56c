package frontend

import (
	"context"
	"fmt"
	"net/http"
	"net/netip"
	"strings"
	"sync"
	"time"

	"heliotrope.example/mtca/internal/acme"
	"heliotrope.example/mtca/internal/admin"
	"heliotrope.example/mtca/internal/api/shardapi"
	"heliotrope.example/mtca/internal/audit"
	"heliotrope.example/mtca/internal/profile"
	"heliotrope.example/mtca/internal/rpc"
	"heliotrope.example/mtca/mtc"
)

const (
	// maxRecordedPayloadSize holds a CSR with an RSA key of 4,096 bits and dozens of names.
	maxRecordedPayloadSize = 4 << 10
	// A frontend records accountChangeBurst changes of an account, and then one per interval, whatever other clients do.
	accountChangeInterval, accountChangeBurst = 10 * time.Minute, 100
	auditTimeout                              = 10 * time.Second
)

// recordRejection records a POST request that the client is to blame for. A stale nonce is part of the protocol.
func (f *Frontend) recordRejection(e *exchange, problem *acme.Problem) {
	if e.Method != http.MethodPost || problem.Status >= http.StatusInternalServerError || problem.Type == acme.BadNonce {
		return
	}
	record := e.newAuditRecord(audit.KindRequestRejected)
	record.Problem, record.NodeDetail.Message = problem, audit.Truncate(string(e.payload), maxRecordedPayloadSize)
	if orderText, _, _ := strings.Cut(e.resource, "/"); record.Order == nil {
		if id, ok := shardapi.ParseOrderID(orderText); ok {
			record.Order = id[:]
		}
	}
	// The goroutine of a malformed request may have a deep stack from parsing it, and must not keep that while it waits.
	if stored := f.config.Recorder.StartRejection(e.Address, record); e.isVerified && problem.Type != acme.Malformed {
		select {
		case <-stored:
		case <-time.After(e.getTimeout()):
		}
	}
}

// auditSubject is what a request turned out to concern.
type auditSubject struct {
	order       *shardapi.OrderID
	identifiers []acme.Identifier
	serial      mtc.Serial
	caIndex     int // of the issuer of serial
}

func (r *issuanceRecord) getAuditSubject() auditSubject {
	identifiers, _ := shardapi.ListEntryIdentifiers(r.Encoded) // The serial number identifies the certificate without them.
	subject := auditSubject{identifiers: identifiers, serial: r.Serial, caIndex: r.issuer.index}
	if r.Issuance != nil {
		subject.order = &r.Issuance.Order
	}
	return subject
}

func (e *exchange) newAuditRecord(kind audit.Kind) *audit.Record {
	record := &audit.Record{
		Kind: kind, Address: audit.EncodeAddress(e.Address),
		NodeDetail: &audit.NodeDetail{Action: audit.Truncate(e.Path, audit.MaxLabelSize)},
	}
	for _, identifier := range profile.NormalizeIdentifiers(e.subject.identifiers[:min(len(e.subject.identifiers), profile.MaxIdentifierCount)]) {
		record.Names = append(record.Names, audit.Truncate(identifier.Value, audit.MaxLabelSize))
	}
	if e.account != nil && e.isVerified {
		record.Account = e.account.ID[:]
	}
	if e.subject.order != nil {
		record.Order = e.subject.order[:]
	}
	if e.subject.serial != 0 {
		record.Serials = []mtc.Serial{e.subject.serial}
		record.CANumber = audit.EncodeCAIndex(e.subject.caIndex)
	}
	return record
}

// recordUndecided records a check in which remote perspectives took part, and that ended in a failure of the CA. The
// client can repeat it.
func (f *Frontend) recordUndecided(
	kind audit.Kind, address netip.Addr, order *shardapi.Order, identifiers []acme.Identifier, method acme.ChallengeType,
	evidence []byte, problem *acme.Problem,
) {
	if evidence != nil {
		f.config.Recorder.StartRejection(address, &audit.Record{
			Kind: kind, Account: order.Account[:], Order: order.ID[:], Names: audit.AppendNames(nil, identifiers...),
			Methods: audit.NewMethodSet(method), Evidence: evidence, Problem: problem,
		})
	}
}

// newRevocationRecord describes the step kind of an authorized request.
func (e *exchange) newRevocationRecord(kind audit.Kind, reason int, blocksKey bool) *audit.Record {
	record, signer := e.newAuditRecord(kind), "account"
	if e.account == nil {
		signer = "certificate key"
	}
	record.NodeDetail.Message = fmt.Sprintf(`{"reason":%d,"blocks_key":%t,"signed_by":%q}`, reason, blocksKey, signer)
	return record
}

// recordRevocationRequest must precede the revocation, so that no crash leaves a revocation without a record. A client can
// repeat the request for a revoked certificate without limit, so that record needs the recorder's budgets.
func (f *Frontend) recordRevocationRequest(e *exchange, isRevoked bool, reason int, blocksKey bool) error {
	record := e.newRevocationRecord(audit.KindRevocationRequested, reason, blocksKey)
	if isRevoked && !f.config.Recorder.AdmitRecord(e.Address, record.Msgsize()) {
		return nil
	}
	if err := f.config.Recorder.RecordInRequest(record); err != nil {
		return fmt.Errorf("%w: the audit trail cannot record the revocation: %w", rpc.ErrUnavailable, err)
	}
	return nil
}

// startRevocationRecord records the outcome of a revocation, and returns a function that waits for that.
func (f *Frontend) startRevocationRecord(e *exchange, reason int, blocksKey bool) (wait func()) {
	record := e.newRevocationRecord(audit.KindCertificateRevoked, reason, blocksKey)
	var group sync.WaitGroup
	group.Go(func() {
		if err := f.config.Recorder.RecordInRequest(record); err != nil {
			f.config.Logger.Error("storing the audit record of a revocation failed", "serial", record.Serials[0].Format(), "error", err)
		}
	})
	return group.Wait
}

// recordResumption records the use of the resume link for name. The record omits the path, which has the link's secret.
func (f *Frontend) recordResumption(e *exchange, id shardapi.AccountID, name string) {
	record := &audit.Record{Kind: audit.KindNamesResumed, Address: audit.EncodeAddress(e.Address), Account: id[:], Names: []string{name}}
	if err := f.config.Recorder.RecordInRequest(record); err != nil {
		f.config.Logger.Error("storing the audit record of a resumption failed", "account", id.String(), "error", err)
	}
}

// requestAccountRecord sets next.ClientAddress, which makes the shard record the change. Changes have no rate limit, so
// those beyond the account's budget and the recorder's are only counted. A deactivation is always recorded.
func (f *Frontend) requestAccountRecord(e *exchange, next *shardapi.Account) {
	next.ClientAddress = nil
	if next.Deactivated || f.accountChanges.Take(identifyAccount(next.ID), 1) || f.config.Recorder.AdmitRecord(e.Address, next.Msgsize()) {
		next.ClientAddress = audit.EncodeAddress(e.Address)
	}
}

// The operations of `mtca admin audit`. Shards are numbered from 0.
const (
	GetAuditScope admin.Operation[admin.Empty, AuditScope]  = "audit-scope"
	FindAudit     admin.Operation[AuditRequest, audit.Page] = "audit"
)

// AuditScope describes the parts of the cluster that records refer to.
type AuditScope struct {
	ShardCount uint16 `json:"shard_count"`
	// CAIDs has the ID of each CA by index.
	CAIDs []mtc.TrustAnchorID `json:"ca_ids"`
	// HasSeveralIssuers means that a serial number alone does not identify a certificate.
	HasSeveralIssuers bool `json:"has_several_issuers"`
}

// AuditRequest asks one shard for a page.
type AuditRequest struct {
	Shard uint16            `json:"shard_index"`
	Find  audit.FindRequest `json:"find"`
}

func (f *Frontend) registerAuditOperations(server *admin.Server) {
	GetAuditScope.HandleQuery(server, func(context.Context, *admin.Empty) (*AuditScope, error) {
		settings := f.settings.Load()
		scope := &AuditScope{ShardCount: uint16(len(settings.Shards)), HasSeveralIssuers: settings.hasSeveralIssuers()}
		for _, ca := range settings.CAs {
			scope.CAIDs = append(scope.CAIDs, ca.ID)
		}
		return scope, nil
	})
	FindAudit.HandleQuery(server, func(_ context.Context, request *AuditRequest) (*audit.Page, error) {
		shard := f.getShard(request.Shard)
		if shard == nil {
			return nil, fmt.Errorf("the cluster has no shard %d", int(request.Shard)+1)
		}
		page, err := audit.Find.Call(shard, &request.Find, auditTimeout)
		if err != nil {
			return nil, fmt.Errorf("shard %d: %w", int(request.Shard)+1, err)
		}
		return page, nil
	})
}
