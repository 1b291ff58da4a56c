package walarchive

import (
	"context"
	"fmt"
	"math"
)

// EntryID identifies a Raft entry. Terms can repeat after a rollback, so the caller chains Checksum over all entries.
type EntryID struct {
	Term, Index uint64
	Checksum    uint32
}

// Entry is a Raft entry.
type Entry struct {
	Term uint64
	Data []byte
}

// Batch contains the entries after Previous, up to Last.
type Batch struct {
	Previous, Last EntryID
	// IsSuspended is the group's state after Last.
	IsSuspended bool
	Entries     []Entry
}

func (b *Batch) hasConsistentIndexes() bool {
	return b.Last.Index >= b.Previous.Index && b.Last.Index-b.Previous.Index == uint64(len(b.Entries))
}

// logObject is a decrypted object of the log.
type logObject struct {
	Batch
	position logPosition
	// previousTag is zero in the first object of a generation.
	tag, previousTag objectTag
	size             int
}

func (o *logObject) follows(previous *logObject) bool {
	return o.previousTag == previous.tag && o.Previous == previous.Last
}

// encodeLogObject returns the pieces of the content, which alias the entries.
func encodeLogObject(previousTag objectTag, batch Batch) [][]byte {
	buffer := previousTag[:]
	for _, id := range []EntryID{batch.Previous, batch.Last} {
		buffer = appendNumbers(buffer, id.Term, id.Index, uint64(id.Checksum))
	}
	var flags uint64
	if batch.IsSuspended {
		flags = 1
	}
	pieces := [][]byte{appendNumbers(buffer, flags)}
	for _, entry := range batch.Entries {
		pieces = append(pieces, appendNumbers(nil, entry.Term, uint64(len(entry.Data))), entry.Data)
	}
	return pieces
}

func decodeLogObject(plaintext []byte) (*logObject, error) {
	input := decoder{remaining: plaintext}
	object := &logObject{size: len(plaintext)}
	input.readArray(object.previousTag[:])
	for _, id := range []*EntryID{&object.Previous, &object.Last} {
		*id = EntryID{input.readNumber(), input.readNumber(), uint32(input.readBoundedNumber(math.MaxUint32))}
	}
	object.IsSuspended = input.readBoundedNumber(1) == 1
	for input.hasMore() {
		object.Entries = append(object.Entries, Entry{input.readNumber(), input.readBytes()})
	}
	if input.err != nil || !object.hasConsistentIndexes() {
		return nil, errMalformed
	}
	return object, nil
}

func (a *Archive) readLogObject(ctx context.Context, position logPosition) (*logObject, error) {
	name := a.names.formatLogName(position)
	plaintext, tag, err := a.readObject(ctx, name)
	if err != nil {
		return nil, err
	}
	object, err := decodeLogObject(plaintext)
	if err != nil {
		return nil, fmt.Errorf("%w: %s: %w", ErrCorrupt, name, err)
	}
	object.position = position
	object.tag = tag
	return object, nil
}
