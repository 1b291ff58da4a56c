package walarchive

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
)

// statePartPrefix is reserved for the parts of the state database, whose names sort in key order.
const statePartPrefix = "state/"

// maxPartAttempts keeps a store that fails some requests from failing every window of DecodeParts.
const maxPartAttempts = 4

// Snapshot is a group's state at one index: its state database, and named parts with its other data. It is safe for
// concurrent use. A read returns ErrPruned if a newer snapshot has replaced the part, and otherwise ErrCorrupt for a
// part that is corrupt or missing.
type Snapshot struct {
	Generation, Index uint64
	Metadata          []byte
	// StateBytes is the size of the state database's parts, and TotalBytes that of all parts.
	StateBytes, TotalBytes int64

	archive  *Archive
	manifest *manifest
	parts    []part // sorted by name
	// consumedCount is the number of parts that DecodeParts has passed on.
	consumedCount atomic.Int64
}

// Equal reports whether other has the same parts.
func (s *Snapshot) Equal(other *Snapshot) bool {
	return s.manifest.sequence == other.manifest.sequence && slices.Equal(s.parts, other.parts)
}

// GetConsumedCount returns the number of parts that DecodeParts and ReadState have passed on, as a measure of progress.
func (s *Snapshot) GetConsumedCount() int64 { return s.consumedCount.Load() }

func (a *Archive) newSnapshot(root *manifest, parts []part) *Snapshot {
	snapshot := &Snapshot{Generation: root.generation, Index: root.index, Metadata: root.metadata, archive: a, manifest: root, parts: parts}
	for _, part := range parts {
		snapshot.TotalBytes += part.size
		if strings.HasPrefix(part.name, statePartPrefix) {
			snapshot.StateBytes += part.size
		}
	}
	return snapshot
}

// FindSnapshot returns the newest snapshot, or nil if there is none. It returns ErrCorrupt if its manifest is unreadable.
func (a *Archive) FindSnapshot(ctx context.Context) (*Snapshot, error) {
	return readNewest(ctx, a, a.readSnapshot)
}

func (a *Archive) readSnapshot(ctx context.Context, sequence uint64) (*Snapshot, error) {
	root, err := a.readManifest(ctx, sequence)
	if err != nil {
		return nil, err
	}
	lists := make([][]part, len(root.partLists))
	err = a.runInParallel(ctx, len(lists), func(ctx context.Context, index int) error {
		plaintext, err := a.readBlob(ctx, root.partLists[index])
		if err != nil {
			return err
		}
		lists[index], err = decodePartList(plaintext)
		if err != nil {
			return fmt.Errorf("%w: part list %d of snapshot %d: %w", ErrCorrupt, index, sequence, err)
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	return a.newSnapshot(root, slices.Concat(lists...)), nil
}

// readBlob needs no comparison with the hash, because the encryption authenticates the name that contains it.
func (a *Archive) readBlob(ctx context.Context, blob blobID) ([]byte, error) {
	plaintext, _, err := a.readObject(ctx, a.names.formatBlobName(blob))
	return plaintext, err
}

// listBlobs returns the blobs that the snapshot needs.
func (s *Snapshot) listBlobs() []blobID {
	blobs := slices.Clone(s.manifest.partLists)
	for _, part := range s.parts {
		blobs = append(blobs, part.blob)
	}
	return blobs
}

// searchPart returns the index of the first part whose name is at least name.
func (s *Snapshot) searchPart(name string) (index int, exists bool) {
	return slices.BinarySearchFunc(s.parts, name, func(part part, name string) int { return strings.Compare(part.name, name) })
}

// ListParts returns the names of the parts that begin with prefix, in ascending order.
func (s *Snapshot) ListParts(prefix string) []string {
	var names []string
	for index, _ := s.searchPart(prefix); index < len(s.parts) && strings.HasPrefix(s.parts[index].name, prefix); index++ {
		names = append(names, s.parts[index].name)
	}
	return names
}

// ReadPart returns the content of a part.
func (s *Snapshot) ReadPart(ctx context.Context, name string) ([]byte, error) {
	index, exists := s.searchPart(name)
	if !exists {
		return nil, fmt.Errorf("%w: snapshot %d has no part %q", ErrCorrupt, s.manifest.sequence, name)
	}
	for attempt := 1; ; attempt++ {
		data, err := s.archive.readBlob(ctx, s.parts[index].blob)
		if err == nil || errors.Is(err, ErrCorrupt) || attempt == maxPartAttempts || ctx.Err() != nil {
			return data, s.archive.classifySnapshotError(ctx, s.manifest.sequence, err)
		}
	}
}

// DecodeParts fetches and decodes parts in parallel, and passes the results to consume in the order of names. It fetches
// the next parts while consume runs.
func DecodeParts[T any](ctx context.Context, s *Snapshot, names []string, decode func(data []byte) (T, error), consume func(T) error) error {
	var decoded []T
	for len(names) > 0 || len(decoded) > 0 {
		window := names[:min(len(names), s.archive.parallelism)]
		results := make([]T, len(window))
		err := s.archive.runInParallel(ctx, 1+len(window), func(ctx context.Context, index int) (err error) {
			if index == 0 {
				return consumeAll(ctx, s, decoded, consume)
			}
			data, err := s.ReadPart(ctx, window[index-1])
			if err != nil {
				return err
			}
			if results[index-1], err = decode(data); err != nil {
				return fmt.Errorf("%w: part %q: %w", ErrCorrupt, window[index-1], err)
			}
			return nil
		})
		if err != nil {
			return err
		}
		names, decoded = names[len(window):], results
	}
	return nil
}

func consumeAll[T any](ctx context.Context, s *Snapshot, results []T, consume func(T) error) error {
	for _, result := range results {
		if err := ctx.Err(); err != nil {
			return err
		}
		if err := consume(result); err != nil {
			return err
		}
		s.consumedCount.Add(1)
	}
	return nil
}

// ReadState passes the state database to write, in key order, as representations of Pebble batches. write may keep them.
// It omits the first skippedCount, which an earlier call has passed.
func (s *Snapshot) ReadState(ctx context.Context, skippedCount int, write func(pebbleBatchRepr []byte) error) error {
	return DecodeParts(ctx, s, s.ListParts(statePartPrefix)[skippedCount:], func(data []byte) ([]byte, error) { return data, nil }, write)
}
