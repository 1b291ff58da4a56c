package logstore

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"slices"
	"sort"

	"github.com/cockroachdb/pebble/v2"

	"heliotrope.example/mtca/internal/rpc"
	"heliotrope.example/mtca/internal/sequencer/sequencerapi"
	"heliotrope.example/mtca/internal/tilestore"
	"heliotrope.example/mtca/mtc"
)

// Events are stored in the owner's Pebble database, under keys with these first bytes. Integers in
// keys are big-endian.
const (
	prefixEvent      = 'e' // position: the Event
	prefixRevocation = 'v' // serial, position: the Revocation
)

const (
	// MaxRenewalWindows is how many of the latest renewal windows apply.
	MaxRenewalWindows = 1024
	maxListedEvents   = 4096
)

func makeKey(prefix byte, parts ...uint64) []byte {
	key := append(make([]byte, 0, 1+8*len(parts)), prefix)
	for _, part := range parts {
		key = binary.BigEndian.AppendUint64(key, part)
	}
	return key
}

// EventIndex holds the events that are kept in memory: all but revocations of single certificates.
// Add never changes an element, so a copy of the struct is a stable snapshot.
type EventIndex struct {
	landmarks      [][]sequencerapi.LandmarkRecord // by log number from 1, then by landmark number from 1
	BlockedKeys    []sequencerapi.Event
	RevokedRanges  []sequencerapi.RevokedRange
	RenewalWindows []sequencerapi.RenewalWindow
}

// LoadEventIndex builds the index of the events in database.
func LoadEventIndex(database pebble.Reader) (EventIndex, error) {
	var index EventIndex
	for start := sequencerapi.EventPosition(0); start < math.MaxUint64; {
		list, err := ListEvents(database, start, math.MaxUint64)
		if err != nil {
			return EventIndex{}, err
		}
		for i := range list.Events {
			index.remember(&list.Events[i])
		}
		start = list.Next
	}
	return index, nil
}

// Add writes event, which must be later than all others, to batch and adds it to the index.
func (x *EventIndex) Add(batch *pebble.Batch, event *sequencerapi.Event) error {
	x.remember(event)
	if revocation := event.Revocation; revocation != nil {
		key := makeKey(prefixRevocation, uint64(revocation.Serial), uint64(event.Position))
		if err := batch.Set(key, rpc.Encode(revocation), nil); err != nil {
			return err
		}
	}
	return batch.Set(makeKey(prefixEvent, uint64(event.Position)), rpc.Encode(event), nil)
}

func (x *EventIndex) remember(event *sequencerapi.Event) {
	switch {
	case event.Landmark != nil:
		logIndex := int(event.Landmark.LogNumber) - 1
		landmarks := make([][]sequencerapi.LandmarkRecord, max(len(x.landmarks), logIndex+1))
		copy(landmarks, x.landmarks)
		landmarks[logIndex] = append(landmarks[logIndex], *event.Landmark)
		x.landmarks = landmarks
	case event.BlockedKey != nil:
		x.BlockedKeys = append(x.BlockedKeys, *event)
	case event.RevokedRange != nil:
		x.RevokedRanges = append(x.RevokedRanges, *event.RevokedRange)
	case event.RenewalWindow != nil:
		x.RenewalWindows = append(x.RenewalWindows, *event.RenewalWindow)
		x.RenewalWindows = x.RenewalWindows[max(0, len(x.RenewalWindows)-MaxRenewalWindows):]
	}
}

// GetLandmark returns a landmark of a log, whose number is at most that of the latest. Landmark 0
// has size and expiry 0 (draft-ietf-plants-merkle-tree-certs-09, Section 6.4.1).
func (x *EventIndex) GetLandmark(logNumber uint16, number uint64) sequencerapi.LandmarkRecord {
	if number == 0 {
		return sequencerapi.LandmarkRecord{LogNumber: logNumber}
	}
	return x.landmarks[logNumber-1][number-1]
}

// GetLatestLandmark returns the landmark of a log with the highest number.
func (x *EventIndex) GetLatestLandmark(logNumber uint16) sequencerapi.LandmarkRecord {
	return x.FindLastLandmark(logNumber, func(*sequencerapi.LandmarkRecord) bool { return true })
}

// FindLastLandmark returns the latest landmark of a log that matches, or landmark 0. The matching
// landmarks must precede the others, as with any bound on size or expiry.
func (x *EventIndex) FindLastLandmark(logNumber uint16, matches func(*sequencerapi.LandmarkRecord) bool) sequencerapi.LandmarkRecord {
	var landmarks []sequencerapi.LandmarkRecord
	if logNumber >= 1 && int(logNumber) <= len(x.landmarks) {
		landmarks = x.landmarks[logNumber-1]
	}
	return x.GetLandmark(logNumber, uint64(sort.Search(len(landmarks), func(i int) bool { return !matches(&landmarks[i]) })))
}

// FindExpiredLandmark returns the latest landmark of a log whose expiry is before a Unix time.
func (x *EventIndex) FindExpiredLandmark(logNumber uint16, before int64) sequencerapi.LandmarkRecord {
	return x.FindLastLandmark(logNumber, func(landmark *sequencerapi.LandmarkRecord) bool { return landmark.Expiry < before })
}

// VerifyLandmark checks that landmark may follow the latest one of log, and that it is part of log.
func (x *EventIndex) VerifyLandmark(log *Log, landmark *sequencerapi.LandmarkRecord) error {
	latest := x.GetLatestLandmark(log.Number)
	if landmark.Number != latest.Number+1 || landmark.Size <= latest.Size || landmark.Expiry < latest.Expiry {
		return fmt.Errorf("%w: landmark %d of log %d (size %d, expiry %d) cannot follow landmark %d (size %d, expiry %d)", tilestore.ErrConflict,
			landmark.Number, log.Number, landmark.Size, landmark.Expiry, latest.Number, latest.Size, latest.Expiry)
	}
	return log.VerifyInterval(latest.Size, landmark.Size, landmark.SubtreeHashes)
}

// FindRevokedRange returns the first revoked range that contains serial, or nil.
func (x *EventIndex) FindRevokedRange(serial mtc.Serial) *sequencerapi.RevokedRange {
	for i, revoked := range x.RevokedRanges {
		if revoked.Start <= serial && serial < revoked.End {
			return &x.RevokedRanges[i]
		}
	}
	return nil
}

// FindRenewalWindow returns the latest renewal window that applies to serial, or nil.
func (x *EventIndex) FindRenewalWindow(serial mtc.Serial) *sequencerapi.RenewalWindow {
	for i, window := range slices.Backward(x.RenewalWindows) {
		if window.Start <= serial && serial < window.End {
			return &x.RenewalWindows[i]
		}
	}
	return nil
}

// ListEvents returns a bounded number of the events with positions in [start, end).
func ListEvents(database pebble.Reader, start, end sequencerapi.EventPosition) (list *sequencerapi.EventList, err error) {
	list = &sequencerapi.EventList{Next: end}
	if start >= end {
		return list, nil
	}
	iterator, err := database.NewIter(&pebble.IterOptions{
		LowerBound: makeKey(prefixEvent, uint64(start)), UpperBound: makeKey(prefixEvent, uint64(end)),
	})
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, iterator.Close()) }()
	for valid := iterator.First(); valid; valid = iterator.Next() {
		event, err := rpc.Decode[sequencerapi.Event](iterator.Value())
		if err != nil {
			return nil, err
		}
		if len(list.Events) == maxListedEvents {
			list.Next = event.Position
			break
		}
		list.Events = append(list.Events, *event)
	}
	return list, nil
}

func iterateRevocations(database pebble.Reader, start, end mtc.Serial) (*pebble.Iterator, error) {
	return database.NewIter(&pebble.IterOptions{
		LowerBound: makeKey(prefixRevocation, uint64(start)), UpperBound: makeKey(prefixRevocation, uint64(end)),
	})
}

// ReadRevocation returns the latest revocation of a single certificate, or nil.
func ReadRevocation(database pebble.Reader, serial mtc.Serial) (revocation *sequencerapi.Revocation, err error) {
	iterator, err := iterateRevocations(database, serial, max(serial, serial+1))
	if err != nil {
		return nil, err
	}
	if iterator.Last() {
		revocation, err = rpc.Decode[sequencerapi.Revocation](iterator.Value())
	}
	return revocation, errors.Join(err, iterator.Close())
}

// DeleteRevocations deletes the revocations of the first expiredSize entries of a log. batch must
// be indexed.
func DeleteRevocations(batch *pebble.Batch, logNumber uint16, expiredSize uint64) error {
	iterator, err := iterateRevocations(batch, mtc.NewSerial(logNumber, 0), mtc.NewSerial(logNumber, expiredSize))
	if err != nil {
		return err
	}
	for valid := iterator.First(); valid && err == nil; valid = iterator.Next() {
		key := iterator.Key()
		position := binary.BigEndian.Uint64(key[len(key)-8:])
		err = errors.Join(batch.Delete(key, nil), batch.Delete(makeKey(prefixEvent, position), nil))
	}
	return errors.Join(err, iterator.Close())
}
