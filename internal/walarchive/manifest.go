package walarchive

import (
	"context"
	"errors"
	"fmt"
	"math"
)

// blobID names a blob by the manifest for which it was uploaded, and by its content.
type blobID struct {
	sequence uint64
	hash     blobHash
}

func appendBlobID(buffer []byte, blob blobID) []byte {
	return append(appendNumbers(buffer, blob.sequence), blob.hash[:]...)
}

func (d *decoder) readBlobID() blobID {
	blob := blobID{sequence: d.readNumber()}
	d.readArray(blob.hash[:])
	return blob
}

// manifest is the root of a snapshot. It stays small, because each read of the log needs it: the parts are listed in
// blobs of their own.
type manifest struct {
	sequence          uint64 // from the object's name
	generation, index uint64
	metadata          []byte
	partLists         []blobID
}

// covers reports whether the snapshot contains the effect of an entry, or supersedes its generation.
func (m *manifest) covers(generation, index uint64) bool {
	return m.generation > generation || m.generation == generation && m.index >= index
}

func (m *manifest) encode() []byte {
	buffer := appendBytes(appendNumbers(nil, m.generation, m.index), m.metadata)
	for _, blob := range m.partLists {
		buffer = appendBlobID(buffer, blob)
	}
	return buffer
}

func decodeManifest(plaintext []byte) (*manifest, error) {
	input := decoder{remaining: plaintext}
	decoded := &manifest{generation: input.readNumber(), index: input.readNumber(), metadata: input.readBytes()}
	for input.hasMore() {
		decoded.partLists = append(decoded.partLists, input.readBlobID())
	}
	return decoded, input.err
}

// part is a named blob of a snapshot.
type part struct {
	name string
	blob blobID
	size int64
}

func encodePartList(parts []part) []byte {
	var buffer []byte
	for _, part := range parts {
		buffer = appendNumbers(appendBlobID(appendBytes(buffer, part.name), part.blob), uint64(part.size))
	}
	return buffer
}

func decodePartList(plaintext []byte) ([]part, error) {
	input := decoder{remaining: plaintext}
	var parts []part
	for input.hasMore() {
		parts = append(parts, part{string(input.readBytes()), input.readBlobID(), int64(input.readBoundedNumber(math.MaxInt64))})
	}
	return parts, input.err
}

// findNewestSequence returns 0 if there is no manifest.
func (a *Archive) findNewestSequence(ctx context.Context) (sequence, incarnation uint64, err error) {
	name, incarnation, err := a.findFirstName(ctx, a.names.manifestPrefix, "")
	if err != nil || name == "" {
		return 0, incarnation, err
	}
	sequence, err = a.names.parseManifestName(name)
	return sequence, incarnation, err
}

func (a *Archive) readManifest(ctx context.Context, sequence uint64) (*manifest, error) {
	name := a.names.formatManifestName(sequence)
	plaintext, _, err := a.readObject(ctx, name)
	if err != nil {
		return nil, err
	}
	decoded, err := decodeManifest(plaintext)
	if err != nil {
		return nil, fmt.Errorf("%w: %s: %w", ErrCorrupt, name, err)
	}
	decoded.sequence = sequence
	return decoded, nil
}

// findManifest returns the newest manifest, or nil.
func (a *Archive) findManifest(ctx context.Context) (*manifest, error) {
	return readNewest(ctx, a, a.readManifest)
}

// readNewest calls read for the newest sequence number, again if pruning has interfered. It returns nil if there is
// no manifest.
func readNewest[T any](ctx context.Context, a *Archive, read func(context.Context, uint64) (*T, error)) (*T, error) {
	for {
		sequence, _, err := a.findNewestSequence(ctx)
		if err != nil || sequence == 0 {
			return nil, err
		}
		result, err := read(ctx, sequence)
		err = a.classifySnapshotError(ctx, sequence, err)
		if !errors.Is(err, ErrPruned) {
			return result, err
		}
	}
}

// classifySnapshotError turns ErrCorrupt into ErrPruned if the snapshot is no longer the newest.
func (a *Archive) classifySnapshotError(ctx context.Context, sequence uint64, readErr error) error {
	if !errors.Is(readErr, ErrCorrupt) {
		return readErr
	}
	newest, _, err := a.findNewestSequence(ctx)
	if err != nil {
		return err
	}
	if newest > sequence {
		return fmt.Errorf("%w: snapshot %d has replaced snapshot %d", ErrPruned, newest, sequence)
	}
	return readErr
}
