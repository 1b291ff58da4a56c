package walarchive

import (
	"bytes"
	"context"
	"fmt"
	"hash/crc32"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"heliotrope.example/mtca/internal/timeutil"
)

// A paced writer pauses after each pacedChunkBytes, which take about a millisecond to read. That limits it to 25 MiB/s.
const (
	pacedChunkBytes = 128 << 10
	pacedChunkPause = 5 * time.Millisecond
)

// StateParts describes the parts that one call of WriteState has added, by the start of their key range.
type StateParts map[string]*statePart

// statePart has all records from the end of the previous part up to lastKey, which is a boundary.
type statePart struct {
	lastKey []byte
	hash    blobHash
	size    int64
}

// StateOptions make WriteState cheaper for the process that runs it. The parts are the same with any options.
type StateOptions struct {
	// Earlier is the result of any earlier call, and IsUnchanged reports whether the state has kept the records in [first, last] since.
	// A part with such a range is not read again if the archive still has its blob.
	Earlier     StateParts
	IsUnchanged func(first, last []byte) bool
	// IsPaced, unless it is nil, reports whether the writer should pause regularly and upload one part at a time.
	IsPaced func() bool
}

// stateWriter is one call of WriteState.
type stateWriter struct {
	*SnapshotWriter
	options  StateOptions
	iterator *pebble.Iterator
	// nextKey is the start of the next part's range. isPositioned means that iterator is at the first record from there.
	nextKey      []byte
	isPositioned bool
	unpacedBytes int

	added     StateParts
	partCount int
	// window has the parts that await their upload. Their buffers are reused.
	window  []unstoredPart
	buffers [][]byte
}

type unstoredPart struct {
	*statePart
	name string
	data []byte
}

// WriteState adds all keys and values of state. Part boundaries depend only on the neighboring records, so a range
// that has not changed gives the same parts on every replica, and is not uploaded again.
func (w *SnapshotWriter) WriteState(ctx context.Context, state pebble.Reader, options StateOptions) (StateParts, error) {
	iterator, err := state.NewIter(nil)
	if err != nil {
		return nil, err
	}
	defer iterator.Close()
	s := &stateWriter{SnapshotWriter: w, options: options, iterator: iterator, nextKey: []byte{}, added: StateParts{}}
	for ; ; s.partCount++ {
		if s.reuseNextPart() {
			continue
		}
		if s.partCount == 0 {
			iterator.First() // Under the race detector, Pebble panics in a seek to an empty key.
		} else if !s.isPositioned {
			iterator.SeekGE(s.nextKey)
		}
		s.isPositioned = true
		if !iterator.Valid() {
			break
		}
		if err := s.readNextPart(ctx); err != nil {
			return nil, err
		}
		if len(s.window) == w.archive.parallelism || s.isPaced() {
			if err := s.storeWindow(ctx); err != nil {
				return nil, err
			}
		}
	}
	if err := iterator.Error(); err != nil {
		return nil, err
	}
	return s.added, s.storeWindow(ctx)
}

func (s *stateWriter) isPaced() bool { return s.options.IsPaced != nil && s.options.IsPaced() }

func (s *stateWriter) formatPartName() string {
	return fmt.Sprintf("%s%08x", statePartPrefix, s.partCount)
}

func (s *stateWriter) reuseNextPart() (isReused bool) {
	earlier := s.options.Earlier[string(s.nextKey)]
	if earlier == nil || !s.options.IsUnchanged(s.nextKey, earlier.lastKey) {
		return false
	}
	blob, isStored := s.findBlob(earlier.hash)
	if isStored {
		s.recordPart(part{s.formatPartName(), blob, earlier.size})
		s.advancePast(earlier)
		s.isPositioned = false
	}
	return isStored
}

func (s *stateWriter) advancePast(added *statePart) {
	s.added[string(s.nextKey)] = added
	s.nextKey = append(bytes.Clone(added.lastKey), 0)
}

// readNextPart adds the records up to the next boundary to the window, as a Pebble batch.
func (s *stateWriter) readNextPart(ctx context.Context) error {
	const batchHeaderBytes = 12
	meanBytes, iterator, added := s.archive.partBytes, s.iterator, new(statePart)
	if len(s.buffers) == len(s.window) {
		s.buffers = append(s.buffers, make([]byte, batchHeaderBytes))
	}
	var batch pebble.Batch
	if err := batch.SetRepr(append(s.buffers[len(s.window)][:0], make([]byte, batchHeaderBytes)...)); err != nil {
		return err
	}
	for ; added.lastKey == nil && iterator.Valid(); iterator.Next() {
		value, err := iterator.ValueAndErr()
		if err != nil {
			return err
		}
		if err := batch.Set(iterator.Key(), value, nil); err != nil {
			return err
		}
		recordBytes := len(iterator.Key()) + len(value)
		if isPartBoundary(iterator.Key(), recordBytes, meanBytes) || batch.Len() >= 4*meanBytes {
			added.lastKey = bytes.Clone(iterator.Key())
		}
		if err := s.pauseAfter(ctx, recordBytes); err != nil {
			return err
		}
	}
	s.buffers[len(s.window)] = batch.Repr()
	s.window = append(s.window, unstoredPart{added, s.formatPartName(), batch.Repr()})
	if added.lastKey != nil {
		s.advancePast(added)
	} else { // The part ends with the state, so a later state may continue it.
		s.options.Earlier = nil
	}
	return iterator.Error()
}

func (s *stateWriter) pauseAfter(ctx context.Context, readBytes int) error {
	if s.unpacedBytes += readBytes; s.unpacedBytes < pacedChunkBytes {
		return nil
	}
	chunkCount := s.unpacedBytes / pacedChunkBytes
	s.unpacedBytes %= pacedChunkBytes
	if !s.isPaced() {
		return nil
	}
	return timeutil.Sleep(ctx, time.Duration(chunkCount)*pacedChunkPause)
}

func (s *stateWriter) storeWindow(ctx context.Context) error {
	window := s.window
	s.window = nil
	return s.archive.runInParallel(ctx, len(window), func(ctx context.Context, index int) error {
		unstored := window[index]
		blob, err := s.storeBlob(ctx, unstored.data)
		if err == nil {
			unstored.hash, unstored.size = blob.hash, int64(len(unstored.data))
			s.recordPart(part{unstored.name, blob, unstored.size})
		}
		return err
	})
}

// isPartBoundary selects a record with the probability recordBytes/meanBytes.
func isPartBoundary(key []byte, recordBytes, meanBytes int) bool {
	// The multiplication removes the linearity of the CRC, which consecutive keys would expose.
	hash := uint64(crc32.Checksum(key, castagnoliTable)) * 0x9e3779b97f4a7c15 >> 32
	return hash*uint64(meanBytes)>>32 < uint64(recordBytes)
}
