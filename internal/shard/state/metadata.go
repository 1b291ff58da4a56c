package state

import (
	"fmt"
	"sync/atomic"
	"time"

	"heliotrope.example/mtca/internal/api/shardapi"
	"heliotrope.example/mtca/internal/writebuffer"
)

// metadataRecord is the Metadata that all parts of a State share. Between commands it equals the stored record, so
// whoever changes it calls put in the same batch.
type metadataRecord struct {
	Metadata
	// hasAccountPlacement means that an order without IsPlacedByName may be a precedent. It is read off the loop.
	hasAccountPlacement atomic.Bool
	encoder             recordEncoder
}

func (m *metadataRecord) load(reader writebuffer.Reader) error {
	stored, err := getRecord[Metadata](reader, makeMetadataKey())
	switch {
	case err != nil:
		return err
	case stored == nil:
		m.Metadata = Metadata{Version: formatVersion, Streams: []Stream{{}}}
	case stored.Version != formatVersion:
		return fmt.Errorf("shard state has format version %d, expected %d", stored.Version, formatVersion)
	default:
		m.Metadata = *stored
	}
	m.updatePlacementFlag()
	return nil
}

func (m *metadataRecord) put(batch *writebuffer.Buffer) error {
	m.updatePlacementFlag()
	return m.encoder.put(batch, makeMetadataKey(), &m.Metadata)
}

// updatePlacementFlag sets hasAccountPlacement from the metadata.
func (m *metadataRecord) updatePlacementFlag() {
	age := time.Duration(m.ExpiryClock-m.NamePlacementTime) * time.Second
	isRecent := m.NamePlacementTime == 0 || age <= shardapi.OrderLifetime+MaxRecordAge
	m.hasAccountPlacement.Store(m.ExpiryClock != 0 && isRecent)
}

// recordFirstOrder sets the times in the metadata that order is the first to define.
func (m *metadataRecord) recordFirstOrder(batch *writebuffer.Buffer, now time.Time, order *shardapi.Order) error {
	isFirst, isFirstByName := m.ExpiryClock == 0, order.IsPlacedByName && m.NamePlacementTime == 0
	if !isFirst && !isFirstByName {
		return nil
	}
	if isFirst {
		m.ExpiryClock = min(now.Unix(), order.ID.CreatedAt().Unix())
		m.FirstOrderTime = m.ExpiryClock
	}
	if isFirstByName {
		if m.NamePlacementTime = now.Unix(); isFirst {
			m.NamePlacementTime = 1
		}
	}
	return m.put(batch)
}

// IsEstablished reports whether the shard's first order is older than any record of a renewal.
func (s *State) IsEstablished() bool {
	return s.metadata.ExpiryClock-s.metadata.FirstOrderTime > int64(MaxRecordAge.Seconds())
}
