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
	"heliotrope.example/mtca/internal/rpc"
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
		<-stored
	}
}

// auditSubject is what a request turned out to concern.
type auditSubject struct {
	order       *shardapi.OrderID
	identifiers []acme.Identifier
	serial      mtc.Serial
}

func (r *issuanceRecord) getAuditSubject() auditSubject {
	identifiers, _ := r.listIdentifiers() // The serial number identifies the certificate without them.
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
	kind audit.Kind, address netip.Addr, order *shardapi.Order, identifiers []acme.Identifier, evidence []byte, problem *acme.Problem,
) {
	if evidence != nil {
		f.config.Recorder.StartRefusal(address, &audit.Record{
			Kind: kind, Account: order.Account[:], Order: order.ID[:], Names: audit.AppendNames(nil, identifiers...), Evidence: evidence, Problem: problem,
		})
	}
}

// recordRevocation records the step kind of an authorized request.
func (f *Frontend) recordRevocation(e *exchange, kind audit.Kind, certificate *issuanceRecord, reason int, blocksKey bool) error {
	record, signer := e.newAuditRecord(kind), "account"
	if e.account == nil {
		signer = "certificate key"
		if certificate.Issuance != nil {
			record.Account = certificate.Issuance.Account[:]
		}
	}
	record.NodeDetail.Message = fmt.Sprintf(`{"reason":%d,"blocks_key":%t,"signed_by":%q}`, reason, blocksKey, signer)
	return f.config.Recorder.Record(record)
}

func (f *Frontend) checkAccountChangeLimit(id shardapi.AccountID) error {
	if f.accountChanges.Take(identifyAccount(id), 1) {
		return nil
	}
	problem := acme.NewProblem(acme.RateLimited, "too many changes of this account: the limit is %d, and then one per %v", accountChangeBurst, accountChangeInterval)
	problem.RetryAfterSeconds = int(accountChangeInterval.Seconds())
	return problem
}

// The operations of `mtca admin audit` and its relatives. Shards are numbered from 0.
const (
	ListAuditShards admin.Operation[admin.Empty, []uint16]                   = "audit-shards"
	FindAudit       admin.Operation[AuditRequest, audit.Page]                = "audit"
	ArchiveAudit    admin.Operation[ArchiveAuditRequest, audit.ArchiveReply] = "archive-audit"
	// PollArchiveAudit is ArchiveAudit without ArchiveRequest.Start.
	PollArchiveAudit admin.Operation[ArchiveAuditRequest, audit.ArchiveReply] = "poll-archive-audit"
	CopyAudit        admin.Operation[CopyAuditRequest, CopyAuditReply]        = "copy-audit"
)

// AuditRequest asks one shard for a page.
type AuditRequest struct {
	Shard uint16            `json:"shard_index"`
	Find  audit.FindRequest `json:"find"`
}

// ArchiveAuditRequest names a shard.
type ArchiveAuditRequest struct {
	Shard uint16 `json:"shard_index"`
}

// CopyAuditRequest copies the records of the shard From to the shard To.
type CopyAuditRequest struct {
	From uint16 `json:"from_shard_index"`
	To   uint16 `json:"to_shard_index"`
}

// CopyAuditReply holds the number of copied records.
type CopyAuditReply struct {
	RecordCount int `json:"record_count"`
}

// RegisterAuditOperations adds the operations on the audit trail to server.
func (f *Frontend) RegisterAuditOperations(server *admin.Server) {
	ListAuditShards.HandleQuery(server, func(context.Context, *admin.Empty) (*[]uint16, error) {
		var shards []uint16
		for index := range uint16(len(f.settings.Load().Shards)) {
			if !f.settings.Load().IsRetired(index) {
				shards = append(shards, index)
			}
		}
		return &shards, nil
	})
	FindAudit.HandleQuery(server, func(_ context.Context, request *AuditRequest) (*audit.Page, error) {
		return callAuditShard(f, request.Shard, audit.Find, &request.Find)
	})
	ArchiveAudit.Handle(server, func(_ context.Context, request *ArchiveAuditRequest) (*audit.ArchiveReply, error) {
		return callAuditShard(f, request.Shard, audit.Archive, &audit.ArchiveRequest{Start: true})
	})
	PollArchiveAudit.HandleQuery(server, func(_ context.Context, request *ArchiveAuditRequest) (*audit.ArchiveReply, error) {
		return callAuditShard(f, request.Shard, audit.Archive, &audit.ArchiveRequest{})
	})
	CopyAudit.Handle(server, f.copyAudit)
}

func callAuditShard[Request, Reply any](f *Frontend, index uint16, method *rpc.Method[Request, Reply], request *Request) (*Reply, error) {
	shard := f.getShard(index)
	if shard == nil || f.settings.Load().IsRetired(index) {
		return nil, fmt.Errorf("the cluster has no shard %d", int(index)+1)
	}
	reply, err := method.Call(shard, request, auditTimeout)
	if err != nil {
		return nil, fmt.Errorf("shard %d: %w", int(index)+1, err)
	}
	return reply, nil
}

// copyAudit may be repeated after a failure. A copy is identical to its original, so a query prints only one of them.
func (f *Frontend) copyAudit(ctx context.Context, request *CopyAuditRequest) (*CopyAuditReply, error) {
	settings := f.settings.Load()
	receivesOrders := func(shard uint16) bool {
		return int(shard) < settings.OrderShardCount && settings.FindOpenShard(shard) == shard
	}
	switch {
	case receivesOrders(request.From):
		return nil, fmt.Errorf("shard %d still receives new orders, so a copy would be incomplete", int(request.From)+1)
	case !receivesOrders(request.To):
		return nil, fmt.Errorf("shard %d receives no new orders, expected a destination that is not standby and has no successor", int(request.To)+1)
	}
	reply := new(CopyAuditReply)
	for trail := range audit.TrailCount {
		for next := new(audit.Cursor); next != nil && ctx.Err() == nil; {
			page, err := callAuditShard(f, request.From, audit.Find, &audit.FindRequest{Trail: trail, Start: *next})
			if err != nil {
				return nil, err
			}
			if err := audit.AppendRecords(ctx, f.getShard(request.To), page.Records, auditTimeout); err != nil {
				return nil, fmt.Errorf("shard %d: %w", int(request.To)+1, err)
			}
			_ = audit.VisitRecords(page.Records, func(*audit.Record, []byte) { reply.RecordCount++ }) // AppendRecords has decoded them.
			next = page.Next
		}
	}
	return reply, ctx.Err()
}
