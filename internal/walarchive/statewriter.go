package walarchive

import (
	"context"
	"fmt"
	"hash/crc32"

	"github.com/cockroachdb/pebble/v2"
)

// WriteState adds all keys and values of state. Part boundaries depend only on the neighboring records, so a range
// that has not changed gives the same parts on every replica, and is not uploaded again.
func (w *SnapshotWriter) WriteState(ctx context.Context, state pebble.Reader) error {
	iterator, err := state.NewIter(nil)
	if err != nil {
		return err
	}
	defer iterator.Close()
	iterator.First()
	for partCount := 0; iterator.Valid(); {
		var window [][]byte
		for iterator.Valid() && len(window) < w.archive.parallelism {
			data, err := readStatePart(iterator, w.archive.partBytes)
			if err != nil {
				return err
			}
			window = append(window, data)
		}
		err := w.archive.runInParallel(ctx, len(window), func(ctx context.Context, index int) error {
			return w.AddPart(ctx, fmt.Sprintf("%s%08x", statePartPrefix, partCount+index), window[index])
		})
		if err != nil {
			return err
		}
		partCount += len(window)
	}
	return iterator.Error()
}

// readStatePart advances the iterator past the next boundary, and returns the records as a Pebble batch.
func readStatePart(iterator *pebble.Iterator, meanBytes int) ([]byte, error) {
	var batch pebble.Batch
	for isLast := false; !isLast && iterator.Valid(); iterator.Next() {
		value, err := iterator.ValueAndErr()
		if err != nil {
			return nil, err
		}
		if err := batch.Set(iterator.Key(), value, nil); err != nil {
			return nil, err
		}
		isLast = isPartBoundary(iterator.Key(), len(iterator.Key())+len(value), meanBytes) || batch.Len() >= 4*meanBytes
	}
	return batch.Repr(), nil
}

// isPartBoundary selects a record with the probability recordBytes/meanBytes.
func isPartBoundary(key []byte, recordBytes, meanBytes int) bool {
	// The multiplication removes the linearity of the CRC, which consecutive keys would expose.
	hash := uint64(crc32.Checksum(key, castagnoliTable)) * 0x9e3779b97f4a7c15 >> 32
	return hash*uint64(meanBytes)>>32 < uint64(recordBytes)
}
