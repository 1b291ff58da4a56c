package state

import (
	"encoding/binary"
	"errors"
	"math"

	"github.com/cockroachdb/pebble/v2"

	"heliotrope.example/mtca/internal/api/sequencerapi"
	"heliotrope.example/mtca/internal/rpc"
)

// sampleIntervalSeconds bounds the samples of an incident to 288 a day: a later one in the same interval replaces the earlier.
const sampleIntervalSeconds = 5 * 60

// makeSampleKey starts with the set, so that a name that is used again after an expiry starts without samples.
func makeSampleKey(setID uint64, incidentName string, interval uint64) []byte {
	key := append(binary.BigEndian.AppendUint64([]byte{prefixSample}, setID), incidentName...)
	return binary.BigEndian.AppendUint64(append(key, 0), interval)
}

func applySample(batch *pebble.Batch, sample *sequencerapi.IncidentSample, now int64) error {
	sample.Time = now
	return batch.Set(makeSampleKey(sample.SetID, sample.IncidentName, uint64(max(now, 0))/sampleIntervalSeconds), rpc.Encode(sample), nil)
}

// ListSamples returns the samples of the incident with window, oldest first.
func ListSamples(database pebble.Reader, window *sequencerapi.RenewalWindow) (samples []sequencerapi.IncidentSample, err error) {
	lower, upper := makeSampleKey(window.SetID, window.IncidentName, 0), makeSampleKey(window.SetID, window.IncidentName, math.MaxUint64)
	err = visitKeys(database, lower, upper, func(iterator *pebble.Iterator) error {
		for valid := iterator.First(); valid; valid = iterator.Next() {
			sample, err := rpc.Decode[sequencerapi.IncidentSample](iterator.Value())
			if err != nil {
				return err
			}
			samples = append(samples, *sample)
		}
		return nil
	})
	return samples, err
}

// deleteExpiredSamples deletes the samples of the incidents that have no retained certificate.
func (m *Machine) deleteExpiredSamples(batch *pebble.Batch) error {
	isRetained, expired := make(map[uint64]bool), m.listExpiredSizes()
	for _, window := range m.events.RenewalWindows {
		isRetained[window.SetID] = isRetained[window.SetID] || !expired.Contains(window.End-1)
	}
	return visitKeys(batch, []byte{prefixSample}, []byte{prefixSample + 1}, func(iterator *pebble.Iterator) (err error) {
		for valid := iterator.First(); valid; valid = iterator.Next() {
			if !isRetained[binary.BigEndian.Uint64(iterator.Key()[1:])] {
				err = errors.Join(err, batch.Delete(iterator.Key(), nil))
			}
		}
		return err
	})
}
