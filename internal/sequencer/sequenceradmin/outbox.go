package sequenceradmin

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"log/slog"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"heliotrope.example/mtca/internal/api/sequencerapi"
	"heliotrope.example/mtca/internal/api/shardapi"
	"heliotrope.example/mtca/internal/audit"
	"heliotrope.example/mtca/internal/rpc"
	"heliotrope.example/mtca/internal/timeutil"
	"heliotrope.example/mtca/mtc"
)

const (
	// outboxPause follows each page that is not full, so that one deletion covers many revocations.
	outboxPause = 100 * time.Millisecond
	// outboxRetryInterval separates the attempts for an entry whose shard does not respond.
	outboxRetryInterval = 2 * time.Second
	originTimeout       = time.Second
	concurrentOrigins   = 16
)

// OutboxSender turns the sequencer's outbox into audit records. An entry always gives a record with the same ID, so a repetition
// after a crash or a change of leader is not a second record.
type OutboxSender struct {
	// Sequencer calls the leader. Run works only while IsLeader returns true.
	Sequencer  rpc.Caller
	IsLeader   func() bool
	ListShards func() []rpc.Caller
	CAIndex    int
	// Send is audit.Recorder.Send.
	Send   func(context.Context, []byte) error
	Logger *slog.Logger
}

// outboxPass is one reading of the outbox.
type outboxPass struct {
	shards       []rpc.Caller
	failedShards sync.Map // by number
	// firstSkipped is the position of the first entry that remains, or 0.
	firstSkipped sequencerapi.EventPosition
}

// Run returns when ctx ends.
func (s *OutboxSender) Run(ctx context.Context) {
	for start := sequencerapi.EventPosition(0); timeutil.Sleep(ctx, outboxPause) == nil; {
		if !s.IsLeader() {
			start = 0 // A recovery may reuse positions.
			continue
		}
		var err error
		if start, err = s.sendEntries(ctx, start); err != nil {
			s.Logger.Debug("recording revocations in the audit trail failed", "error", err)
		}
	}
}

// sendEntries follows the outbox from start for at least outboxRetryInterval, and returns the position of the first entry that may remain.
func (s *OutboxSender) sendEntries(ctx context.Context, start sequencerapi.EventPosition) (sequencerapi.EventPosition, error) {
	pass, deadline := &outboxPass{shards: s.ListShards()}, time.Now().Add(outboxRetryInterval)
	for {
		page, err := sequencerapi.ListOutbox.CallContext(ctx, s.Sequencer, &sequencerapi.OutboxRequest{Start: start}, 2*sequencerapi.LongPollTimeout)
		if err != nil {
			return 0, err
		}
		if err := s.sendPage(ctx, pass, page.Items); err != nil {
			return cmp.Or(pass.firstSkipped, start), err
		}
		if start = page.Next; len(page.Items) == sequencerapi.MaxOutboxItems {
			continue
		}
		if time.Now().After(deadline) || timeutil.Sleep(ctx, outboxPause) != nil {
			return cmp.Or(pass.firstSkipped, start), nil
		}
	}
}

func (s *OutboxSender) sendPage(ctx context.Context, pass *outboxPass, items []sequencerapi.OutboxItem) error {
	records := make([]*audit.Record, len(items))
	var group errgroup.Group
	group.SetLimit(concurrentOrigins)
	for index := range items {
		group.Go(func() error {
			if record := s.buildRecord(&items[index]); pass.addOrigin(ctx, record, &items[index]) {
				records[index] = record
			}
			return nil
		})
	}
	_ = group.Wait() // No function fails.
	var encoded []byte
	deletion := new(sequencerapi.OutboxDeletion)
	for index, record := range records {
		if position := items[index].Entry.Position; record == nil {
			pass.firstSkipped = cmp.Or(pass.firstSkipped, position)
		} else {
			encoded, deletion.Positions = append(encoded, rpc.Encode(record)...), append(deletion.Positions, position)
		}
	}
	if len(encoded) == 0 {
		return nil
	}
	if err := s.Send(ctx, encoded); err != nil {
		return err
	}
	_, err := sequencerapi.DeleteOutboxEntries.CallContext(ctx, s.Sequencer, deletion, sequencerapi.LongPollTimeout)
	return err
}

// buildRecord starts from the frontend's record, if the entry has one.
func (s *OutboxSender) buildRecord(item *sequencerapi.OutboxItem) *audit.Record {
	entry := &item.Entry
	record, err := rpc.Decode[audit.Record](entry.AuditRecord)
	if err != nil || record.NodeDetail == nil {
		record = audit.NewNodeRecord(audit.KindCertificateRevoked, map[string]any{"reason": entry.Reason, "cause": entry.Cause}, nil)
	}
	hash := sha256.Sum256(fmt.Append(nil, s.CAIndex, uint64(entry.Position), uint64(entry.Serial), entry.Time))
	record.NodeDetail.ID, record.NodeDetail.Uptime = binary.BigEndian.Uint64(hash[:]), nil
	record.Time, record.Serials, record.CANumber = entry.Time, []mtc.Serial{entry.Serial}, audit.EncodeCAIndex(s.CAIndex)
	if parsed, err := mtc.ParseEntry(item.LogEntry); err == nil {
		record.Names, _ = parsed.SubjectAltNames() // The serial number identifies the certificate without them.
	}
	return record
}

// addOrigin sets the order, and the account unless one has signed the request, if the certificate has an issuance record.
// It returns false if the shard that may have that record does not respond.
func (p *outboxPass) addOrigin(ctx context.Context, record *audit.Record, item *sequencerapi.OutboxItem) bool {
	location := &item.Location
	if len(record.Order) > 0 || !location.Found || int(location.Shard) >= len(p.shards) {
		return true
	} else if _, hasFailed := p.failedShards.Load(location.Shard); hasFailed {
		return false
	}
	reply, err := shardapi.GetIssuance.CallContext(ctx, p.shards[location.Shard], &shardapi.Position{Epoch: location.Epoch, Sequence: location.Sequence}, originTimeout)
	if err != nil {
		p.failedShards.Store(location.Shard, nil)
		return false
	}
	if issuance := reply.Issuance; issuance != nil && issuance.LeafHash == item.LeafHash {
		if record.Order = issuance.Order[:]; len(record.Account) == 0 {
			record.Account = issuance.Account[:]
		}
	}
	return true
}
