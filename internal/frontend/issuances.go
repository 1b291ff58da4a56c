package frontend

import (
	"net/netip"
	"time"

	"golang.org/x/sync/errgroup"

	"heliotrope.example/mtca/internal/acme"
	"heliotrope.example/mtca/internal/reader/readerapi"
	"heliotrope.example/mtca/internal/sequencer/sequencerapi"
	"heliotrope.example/mtca/internal/shard/shardapi"
	"heliotrope.example/mtca/mtc"
)

// issuanceRecord is what the CA knows about one serial number.
type issuanceRecord struct {
	Serial   mtc.Serial
	Issuance *shardapi.Issuance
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
	if !location.Found { // The reader may lag, so only a linearizable read shows that there is no certificate.
		location, err = sequencerapi.LocateSerial.Call(f.settings.Load().Sequencer, &sequencerapi.SerialRequest{Serial: serial}, time.Until(deadline))
		if err != nil {
			return nil, err
		}
	}
	shard := f.getShard(location.Shard)
	if !location.Found || shard == nil {
		return nil, nil
	}
	reply, err := shardapi.GetIssuance.Call(shard, &shardapi.Position{Epoch: location.Epoch, Sequence: location.Sequence}, time.Until(deadline))
	if err != nil || reply.Issuance == nil {
		return nil, err
	}
	entry, err := mtc.ParseEntry(reply.Issuance.Entry)
	return &issuanceRecord{serial, reply.Issuance, entry, status}, err
}

// fetchControl merges what all shards know about the request's account and identifiers.
func (f *Frontend) fetchControl(e *exchange, identifiers []acme.Identifier) (*shardapi.ControlReply, error) {
	shards := f.settings.Load().Shards
	replies := make([]*shardapi.ControlReply, len(shards))
	var calls errgroup.Group
	for i, shard := range shards {
		calls.Go(func() (err error) {
			replies[i], err = shardapi.GetControl.Call(shard, &shardapi.ControlRequest{Account: e.account.ID, Identifiers: identifiers}, e.getTimeout())
			return err
		})
	}
	if err := calls.Wait(); err != nil {
		return nil, err
	}
	merged := &shardapi.ControlReply{Times: make([]int64, len(identifiers))}
	for _, reply := range replies {
		merged.Renewal = merged.Renewal || reply.Renewal
		for i, validatedAt := range reply.Times {
			merged.Times[i] = max(merged.Times[i], validatedAt)
		}
	}
	return merged, nil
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
