package frontend

import (
	"context"
	"fmt"
	"net/http"
	"net/netip"
	"strings"
	"time"

	"heliotrope.example/mtca/internal/acme"
	"heliotrope.example/mtca/internal/admin"
	"heliotrope.example/mtca/internal/audit"
	"heliotrope.example/mtca/internal/profile"
	"heliotrope.example/mtca/internal/shard/shardapi"
	"heliotrope.example/mtca/mtc"
)

const (
	// maxRecordedPayloadSize holds a CSR with an RSA key of 4,096 bits and dozens of names.
	maxRecordedPayloadSize = 4 << 10
	// Each change of an account leaves a record, so a frontend accepts accountChangeBurst at once, and then one per interval.
	accountChangeInterval, accountChangeBurst = 10 * time.Minute, 100
	auditTimeout                              = 10 * time.Second
)

// recordRefusal records a POST request that the client is to blame for. A stale nonce is part of the protocol.
func (f *Frontend) recordRefusal(e *exchange, problem *acme.Problem) {
	if e.Method != http.MethodPost || problem.Status >= http.StatusInternalServerError || problem.Type == acme.BadNonce {
		return
	}
	record := e.newAuditRecord(audit.KindRequestRefused)
	record.Problem, record.NodeDetail.Message = problem, audit.Truncate(string(e.payload), maxRecordedPayloadSize)
	if orderText, _, _ := strings.Cut(e.resource, "/"); record.Order == nil {
		if id, ok := shardapi.ParseOrderID(orderText); ok {
			record.Order = id[:]
		}
	}
	// The goroutine of a malformed request may have a deep stack from parsing it, and must not keep that while it waits.
	if stored := f.config.Recorder.StartRefusal(e.Address, record); e.isVerified && problem.Type != acme.Malformed {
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
}

func (r *issuanceRecord) getAuditSubject() auditSubject {
	identifiers, _ := shardapi.ListEntryIdentifiers(r.Encoded) // The serial number identifies the certificate without them.
	subject := auditSubject{identifiers: identifiers, serial: r.Serial}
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
		f.config.Recorder.StartRefusal(address, &audit.Record{
			Kind: kind, Account: order.Account[:], Order: order.ID[:], Names: audit.AppendNames(nil, identifiers...),
			Methods: audit.NewMethodSet(method), Evidence: evidence, Problem: problem,
		})
	}
}

// recordRevocation records the step kind of an authorized request.
func (f *Frontend) recordRevocation(e *exchange, kind audit.Kind, reason int, blocksKey bool) error {
	record, signer := e.newAuditRecord(kind), "account"
	if e.account == nil {
		signer = "certificate key"
	}
	record.NodeDetail.Message = fmt.Sprintf(`{"reason":%d,"blocks_key":%t,"signed_by":%q}`, reason, blocksKey, signer)
	return f.config.Recorder.RecordInRequest(record)
}

// checkAccountChangeLimit counts the change of an account to next. It accepts every deactivation.
func (f *Frontend) checkAccountChangeLimit(next *shardapi.Account) error {
	if next.Deactivated || f.accountChanges.Take(identifyAccount(next.ID), 1) {
		return nil
	}
	problem := acme.NewProblem(acme.RateLimited, "too many changes of this account: the limit is %d, and then one per %v", accountChangeBurst, accountChangeInterval)
	problem.RetryAfterSeconds = int(accountChangeInterval.Seconds())
	return problem
}

// The operations of `mtca admin audit`. Shards are numbered from 0.
const (
	CountShards admin.Operation[admin.Empty, uint16]      = "count-shards"
	FindAudit   admin.Operation[AuditRequest, audit.Page] = "audit"
)

// AuditRequest asks one shard for a page.
type AuditRequest struct {
	Shard uint16            `json:"shard_index"`
	Find  audit.FindRequest `json:"find"`
}

func (f *Frontend) registerAuditOperations(server *admin.Server) {
	CountShards.HandleQuery(server, func(context.Context, *admin.Empty) (*uint16, error) {
		return new(uint16(len(f.settings.Load().Shards))), nil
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
