package state

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math"

	"github.com/cockroachdb/pebble/v2"

	"heliotrope.example/mtca/internal/api/sequencerapi"
	"heliotrope.example/mtca/internal/logstore"
	"heliotrope.example/mtca/internal/rpc"
	"heliotrope.example/mtca/mtc"
)

const maxListedEvents = 4096

// addEvent gives event the next position and stores it.
func (m *Machine) addEvent(batch *pebble.Batch, event sequencerapi.Event) error {
	event.Position = m.NextEvent
	m.NextEvent++
	m.indexEvent(&event)
	if event.Revocation != nil || event.RevokedSet != nil {
		m.LastRevocation = event.Position
	}
	if event.Revocation != nil {
		revocation := *event.Revocation
		revocation.RevokedAt = event.GetRevocationTime()
		if err := batch.Set(makeRevocationKey(revocation.Serial, event.Position), rpc.Encode(&revocation), nil); err != nil {
			return err
		}
	}
	return batch.Set(makeEventKey(event.Position), rpc.Encode(&event), nil)
}

func (m *Machine) indexEvent(event *sequencerapi.Event) {
	m.events.Add(event)
	if event.BlockedKey != nil {
		m.blockedKeys[event.BlockedKey.Hash] = true
	}
}

func (m *Machine) loadEvents(database pebble.Reader) error {
	m.events, m.blockedKeys = logstore.EventIndex{}, make(map[mtc.Hash]bool)
	return m.visitEvents(database, 0, func(event *sequencerapi.Event) error {
		m.indexEvent(event)
		return nil
	})
}

// visitEvents calls visit with each event from position start.
func (m *Machine) visitEvents(database pebble.Reader, start sequencerapi.EventPosition, visit func(*sequencerapi.Event) error) error {
	for start < m.NextEvent {
		list, err := ListEvents(database, start, m.NextEvent)
		for i := 0; err == nil && i < len(list.Events); i++ {
			err = visit(&list.Events[i])
		}
		if err != nil {
			return err
		}
		start = list.Next
	}
	return nil
}

// ListEvents returns a bounded number of the events with positions in [start, end).
func ListEvents(database pebble.Reader, start, end sequencerapi.EventPosition) (*sequencerapi.EventList, error) {
	start = min(start, end)
	list := &sequencerapi.EventList{Events: make([]sequencerapi.Event, 0, min(end-start, maxListedEvents)), Next: end}
	blockBytes := 0
	return list, visitKeys(database, makeEventKey(start), makeEventKey(end), func(iterator *pebble.Iterator) error {
		for valid := iterator.First(); valid; valid = iterator.Next() {
			var event sequencerapi.Event // rpc.Decode would allocate it.
			if _, err := event.UnmarshalMsg(iterator.Value()); err != nil {
				return fmt.Errorf("decoding the event with key %x: %w", iterator.Key(), err)
			}
			if len(list.Events) == maxListedEvents || blockBytes >= sequencerapi.MaxListedBlockBytes {
				list.Next = event.Position
				break
			}
			list.Events = append(list.Events, event)
			blockBytes += event.CountBlockBytes()
		}
		return nil
	})
}

// readRevocation returns the latest revocation of a single certificate, or nil.
func readRevocation(database pebble.Reader, serial mtc.Serial) (revocation *sequencerapi.Revocation, err error) {
	err = visitKeys(database, makeRevocationKey(serial, 0), makeRevocationKey(serial, math.MaxUint64), func(iterator *pebble.Iterator) (err error) {
		if iterator.Last() {
			revocation, err = rpc.Decode[sequencerapi.Revocation](iterator.Value())
		}
		return err
	})
	return revocation, err
}

// deleteRevocations deletes the revocations of the first expiredSize entries of a log.
func deleteRevocations(batch *pebble.Batch, logNumber uint16, expiredSize uint64) error {
	lower, upper := makeRevocationKey(mtc.NewSerial(logNumber, 0), 0), makeRevocationKey(mtc.NewSerial(logNumber, expiredSize), 0)
	return visitKeys(batch, lower, upper, func(iterator *pebble.Iterator) (err error) {
		for valid := iterator.First(); valid && err == nil; valid = iterator.Next() {
			key := iterator.Key()
			position := sequencerapi.EventPosition(binary.BigEndian.Uint64(key[len(key)-8:]))
			err = errors.Join(batch.Delete(key, nil), batch.Delete(makeEventKey(position), nil))
		}
		return err
	})
}
