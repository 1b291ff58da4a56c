package reader

import (
	"errors"
	"slices"
	"sync"

	"heliotrope.example/mtca/internal/sequencer/sequencerapi"
	"heliotrope.example/mtca/internal/tilestore"
	"heliotrope.example/mtca/mtc"
)

// A renewal needs a few bytes about one certificate, but the disk has them in a compressed bundle and in a batch
// record of 10 KB. Both are immutable, so a reader keeps a summary of those that it has read (journal/renewal-cost.md).
const (
	// maxTileSummaries cover 51 million certificates, a week at 85 a second, in about 80 MB.
	maxTileSummaries = 200_000
	// maxBatchSummaries take about 10 MB.
	maxBatchSummaries = 60_000
)

// summaryCache is keyed by the first serial number that a value describes. It is safe for concurrent use.
type summaryCache[Value any] struct {
	mutex  sync.RWMutex
	values map[mtc.Serial]Value
}

// loadSummary calls read after a miss. Beyond maxCount it evicts a random value, because renewals have no locality in time.
func (c *summaryCache[Value]) loadSummary(first mtc.Serial, maxCount int, read func() (Value, error)) (Value, error) {
	c.mutex.RLock()
	value, found := c.values[first]
	c.mutex.RUnlock()
	if found {
		return value, nil
	}
	value, err := read()
	if err != nil {
		return value, err
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.values == nil {
		c.values = map[mtc.Serial]Value{}
	}
	for evicted := range c.values {
		if len(c.values) < maxCount {
			break
		}
		delete(c.values, evicted)
	}
	c.values[first] = value
	return value, nil
}

// validityPeriod is in Unix seconds. The zero value stands for a null entry.
type validityPeriod struct{ notBefore, notAfter int64 }

// tileValidity holds the validity periods of consecutive entries, which have few distinct ones.
type tileValidity struct {
	periods       []validityPeriod
	periodIndexes [tilestore.TileWidth]uint8
}

func summarizeValidity(entries [][]byte) (*tileValidity, error) {
	var summary tileValidity
	for offset, entry := range entries {
		var period validityPeriod
		if notBefore, notAfter, err := mtc.ReadEntryValidity(entry); err == nil {
			period = validityPeriod{notBefore, notAfter}
		} else if !errors.Is(err, mtc.ErrNullEntry) {
			return nil, err
		}
		index := slices.Index(summary.periods, period)
		if index < 0 {
			index, summary.periods = len(summary.periods), append(summary.periods, period)
		}
		summary.periodIndexes[offset] = uint8(index)
	}
	return &summary, nil
}

// readValidity requires that v has serial.
func (r *Reader) readValidity(v *view, serial mtc.Serial) (validityPeriod, error) {
	offset := serial.Index() % tilestore.TileWidth
	first := serial - mtc.Serial(offset)
	summarize := func(first mtc.Serial, count uint64) (*tileValidity, error) {
		entries, err := v.logs[first.LogNumber()-1].Tiles.ReadEntries(first.Index(), first.Index()+count)
		if err != nil {
			return nil, err
		}
		return summarizeValidity(entries)
	}
	var summary *tileValidity
	var err error
	if v.hasSerial(first + tilestore.TileWidth - 1) {
		summary, err = r.tileSummaries.loadSummary(first, maxTileSummaries, func() (*tileValidity, error) { return summarize(first, tilestore.TileWidth) })
	} else { // The tile still grows.
		summary, err = summarize(serial, 1)
		offset = 0
	}
	if err != nil {
		return validityPeriod{}, err
	}
	return summary.periods[summary.periodIndexes[offset]], nil
}

// readOrigins returns the ranges of the batch record that has serial, or logstore.ErrNoBatch once it has expired.
func (r *Reader) readOrigins(v *view, serial mtc.Serial) ([]sequencerapi.IndexRange, error) {
	start, _, err := v.logs[serial.LogNumber()-1].Batches.FindInterval(serial.Index())
	if err != nil {
		return nil, err
	}
	return r.batchSummaries.loadSummary(mtc.NewSerial(serial.LogNumber(), start), maxBatchSummaries, func() ([]sequencerapi.IndexRange, error) {
		record, err := v.readBatch(serial)
		if err != nil {
			return nil, err
		}
		return record.Ranges, nil
	})
}
