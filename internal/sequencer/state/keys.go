package state

import (
	"encoding/binary"
	"errors"

	"github.com/cockroachdb/pebble/v2"

	"heliotrope.example/mtca/internal/api/sequencerapi"
	"heliotrope.example/mtca/internal/rpc"
	"heliotrope.example/mtca/mtc"
)

// The first bytes of the keys in the state database, with the rest of the key and the value.
// Integers in keys are big-endian.
const (
	prefixState      = 'S' // state
	prefixPublished  = 'P' // log number: sequencerapi.LogHead
	prefixStream     = 'H' // shard, epoch: stream
	prefixSequence   = 'Q' // shard, epoch, first sequence number: sequencerapi.IndexRange
	prefixSerial     = 'R' // first serial number: sequencerapi.IndexRange
	prefixEvent      = 'E' // position: sequencerapi.Event
	prefixRevocation = 'V' // serial number, position: sequencerapi.Revocation
	prefixUnclaimed  = 'U' // leaf hash, serial number: nothing
	prefixDeferred   = 'D' // hash of the value: sequencerapi.Event
	prefixAges       = 'T' // retention.Timeline
	prefixSample     = 'I' // set ID, incident name, 0, interval: sequencerapi.IncidentSample
	prefixOutbox     = 'O' // position: sequencerapi.OutboxEntry
	prefixAccounts   = 'A' // shard, part: see partCopyPosition
)

// StreamID is a shard number followed by an epoch.
type StreamID uint32

// NewStreamID returns the ID of the entries that a shard sends in an epoch.
func NewStreamID(shard, epoch uint16) StreamID { return StreamID(shard)<<16 | StreamID(epoch) }

func makeStateKey() []byte { return []byte{prefixState} }

func makeAgesKey() []byte { return []byte{prefixAges} }

func makePublishedKey(logNumber uint16) []byte {
	return binary.BigEndian.AppendUint16([]byte{prefixPublished}, logNumber)
}

func makeStreamKey(id StreamID) []byte {
	return binary.BigEndian.AppendUint32([]byte{prefixStream}, uint32(id))
}

func makeSequenceKey(id StreamID, sequence uint64) []byte {
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint32([]byte{prefixSequence}, uint32(id)), sequence)
}

func makeSerialKey(serial mtc.Serial) []byte {
	return binary.BigEndian.AppendUint64([]byte{prefixSerial}, uint64(serial))
}

func makeEventKey(position sequencerapi.EventPosition) []byte {
	return binary.BigEndian.AppendUint64([]byte{prefixEvent}, uint64(position))
}

func makeRevocationKey(serial mtc.Serial, position sequencerapi.EventPosition) []byte {
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64([]byte{prefixRevocation}, uint64(serial)), uint64(position))
}

func makeUnclaimedKey(leafHash mtc.Hash, serial mtc.Serial) []byte {
	return binary.BigEndian.AppendUint64(append([]byte{prefixUnclaimed}, leafHash[:]...), uint64(serial))
}

// readRecord returns the record at key, or a zero one.
func readRecord[T any, P rpc.Message[T]](database pebble.Reader, key []byte) (*T, error) {
	value, closer, err := database.Get(key)
	if errors.Is(err, pebble.ErrNotFound) {
		return new(T), nil
	} else if err != nil {
		return nil, err
	}
	defer closer.Close()
	return rpc.Decode[T, P](value)
}

// visitKeys calls visit with an unpositioned iterator over [lower, upper).
func visitKeys(database pebble.Reader, lower, upper []byte, visit func(*pebble.Iterator) error) error {
	iterator, err := database.NewIter(&pebble.IterOptions{LowerBound: lower, UpperBound: upper})
	if err != nil {
		return err
	}
	return errors.Join(visit(iterator), iterator.Close())
}
