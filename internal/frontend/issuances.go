package frontend

import (
	"bytes"
	"errors"
	"net/netip"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"heliotrope.example/mtca/internal/acme"
	"heliotrope.example/mtca/internal/reader/readerapi"
	"heliotrope.example/mtca/internal/rpc"
	"heliotrope.example/mtca/internal/sequencer/sequencerapi"
	"heliotrope.example/mtca/internal/shard/shardapi"
	"heliotrope.example/mtca/internal/workerpool"
	"heliotrope.example/mtca/mtc"
)

// issuanceRecord is what the CA knows about one serial number.
type issuanceRecord struct {
	Serial   mtc.Serial
	Issuance *shardapi.Issuance // nil if the shard has lost it
	Encoded  []byte             // of Entry
	Entry    *mtc.TBSEntry
	Status   *readerapi.SerialStatus
}

// fetchIssuance returns the record of the certificate with serial, or nil if there is none.
func (f *Frontend) fetchIssuance(serial mtc.Serial, timeout time.Duration) (*issuanceRecord, error) {
	deadline := time.Now().Add(timeout)
	status, err := readerapi.GetStatus.Call(f.settings.Load().Readers, &readerapi.StatusRequest{Serial: serial}, timeout)
	if err != nil {
		return nil, err
	}
	location := &status.Location
	if !location.Found { // Readers forget the origin of an expired certificate.
		location, err = sequencerapi.LocateSerial.Call(f.settings.Load().Sequencer, &sequencerapi.SerialRequest{Serial: serial}, time.Until(deadline))
		if err != nil {
			return nil, err
		}
	}
	reply := new(shardapi.IssuanceReply)
	if shard := f.getShard(location.Shard); location.Found && shard != nil {
		position := shardapi.Position{Epoch: location.Epoch, Sequence: location.Sequence}
		if f.settings.Load().IsRetired(location.Shard) {
			reply, err = shardapi.GetMovedIssuance.Call(shard, &shardapi.MovedPosition{Shard: location.Shard, Position: position}, time.Until(deadline))
		} else {
			reply, err = shardapi.GetIssuance.Call(shard, &position, time.Until(deadline))
		}
		if err != nil {
			return nil, err
		}
	}
	if reply.Issuance == nil {
		return f.fetchLoggedEntry(serial, time.Until(deadline))
	}
	entry, err := mtc.ParseEntry(reply.Issuance.Entry)
	return &issuanceRecord{serial, reply.Issuance, reply.Issuance.Entry, entry, status}, err
}

// fetchLoggedEntry returns what the log alone knows about the certificate with serial, or nil if it has none or has pruned it.
func (f *Frontend) fetchLoggedEntry(serial mtc.Serial, timeout time.Duration) (*issuanceRecord, error) {
	report, err := readerapi.LookUp.Call(f.settings.Load().Readers, &readerapi.SerialRequest{Serial: serial}, timeout)
	switch {
	case errors.Is(err, rpc.ErrRejected):
		return nil, nil
	case err != nil || len(report.Entry) == 0 || bytes.Equal(report.Entry, mtc.NullEntry()):
		return nil, err
	}
	entry, err := mtc.ParseEntry(report.Entry)
	return &issuanceRecord{Serial: serial, Encoded: report.Entry, Entry: entry, Status: &report.Status}, err
}

// fetchControl merges what all shards know about the request's account and identifiers. With an error, the result lacks
// the shards that failed: what it shows is true, but what it lacks may exist.
func (f *Frontend) fetchControl(e *exchange, identifiers []acme.Identifier) (*shardapi.ControlReply, error) {
	shards := f.settings.Load().Shards
	replies := make([]*shardapi.ControlReply, len(shards))
	var calls errgroup.Group
	for i, shard := range shards {
		calls.Go(func() error {
			return workerpool.CatchPanic(func() (err error) {
				replies[i], err = shardapi.GetControl.Call(shard, &shardapi.ControlRequest{Account: e.account.ID, Identifiers: identifiers}, e.getTimeout())
				return err
			})
		})
	}
	err := calls.Wait()
	merged := &shardapi.ControlReply{Times: make([]int64, len(identifiers))}
	for _, reply := range slices.DeleteFunc(replies, func(reply *shardapi.ControlReply) bool { return reply == nil }) {
		merged.Renewal = merged.Renewal || reply.Renewal
		for i, validatedAt := range reply.Times {
			merged.Times[i] = max(merged.Times[i], validatedAt)
		}
	}
	return merged, err
}

// listIdentifiers returns the identifiers that the certificate names.
func (r *issuanceRecord) listIdentifiers() ([]acme.Identifier, error) {
	names, err := r.Entry.SubjectAltNames()
	identifiers := make([]acme.Identifier, len(names))
	for i, name := range names {
		identifiers[i] = acme.Identifier{Type: acme.IdentifierDNS, Value: name}
		if _, err := netip.ParseAddr(name); err == nil {
			identifiers[i].Type = acme.IdentifierIP
		}
	}
	return identifiers, err
}
