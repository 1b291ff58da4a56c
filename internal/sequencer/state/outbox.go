package state

import (
	"encoding/binary"
	"errors"

	"github.com/cockroachdb/pebble/v2"

	"heliotrope.example/mtca/internal/api/sequencerapi"
	"heliotrope.example/mtca/internal/rpc"
)

func makeOutboxKey(position sequencerapi.EventPosition) []byte {
	return binary.BigEndian.AppendUint64([]byte{prefixOutbox}, uint64(position))
}

// addOutboxEntry stores entry if the command has added an event since entry.Position. The commands of earlier releases have no cause.
func (m *Machine) addOutboxEntry(batch *pebble.Batch, entry *sequencerapi.OutboxEntry) error {
	if entry.Cause == "" || m.NextEvent == entry.Position {
		return nil
	}
	return batch.Set(makeOutboxKey(entry.Position), rpc.Encode(entry), nil)
}

func deleteOutboxEntries(batch *pebble.Batch, deletion *sequencerapi.OutboxDeletion) (err error) {
	for _, position := range deletion.Positions {
		err = errors.Join(err, batch.Delete(makeOutboxKey(position), nil))
	}
	return err
}

// ListOutbox returns a page of the entries from start on, without their leaf hashes and log entries.
func (v *View) ListOutbox(database pebble.Reader, start sequencerapi.EventPosition) (*sequencerapi.OutboxPage, error) {
	page := &sequencerapi.OutboxPage{Next: v.machine.NextEvent}
	return page, visitKeys(database, makeOutboxKey(min(start, page.Next)), makeOutboxKey(page.Next), func(iterator *pebble.Iterator) error {
		for valid := iterator.First(); valid; valid = iterator.Next() {
			entry, err := rpc.Decode[sequencerapi.OutboxEntry](iterator.Value())
			if err != nil {
				return err
			} else if len(page.Items) == sequencerapi.MaxOutboxItems {
				page.Next = entry.Position
				break
			}
			ranges, err := ListSerialRanges(database, entry.Serial, entry.Serial+1)
			if err != nil {
				return err
			}
			page.Items = append(page.Items, sequencerapi.OutboxItem{Entry: *entry, Location: sequencerapi.Locate(ranges, entry.Serial)})
		}
		return nil
	})
}
