package state

import (
	"cmp"
	"time"

	"heliotrope.example/mtca/internal/api/shardapi"
	"heliotrope.example/mtca/internal/writebuffer"
)

// keyPageSize bounds the time for which the marks of one page occupy the loop.
const keyPageSize = 2048

func ListKeys(reader writebuffer.Reader, start *shardapi.KeyCursor) (*shardapi.KeyPage, error) {
	page := &shardapi.KeyPage{Start: *start, End: shardapi.KeyCursor{IsComplete: true}}
	err := reader.Scan(makeClaimKey(start.Next), []byte{tableKeyClaims + 1}, func(key, _ []byte) (bool, error) {
		if len(page.Thumbprints) == keyPageSize {
			page.End = shardapi.KeyCursor{Next: shardapi.Thumbprint(key[1:])}
			return false, nil
		}
		page.Thumbprints = append(page.Thumbprints, shardapi.Thumbprint(key[1:]))
		return true, nil
	})
	return page, err
}

func GetKeyCursor(reader writebuffer.Reader, source uint16) (*shardapi.KeyCursor, error) {
	cursor, err := getRecord[shardapi.KeyCursor](reader, makeNumberKey(tableKeyCursors, uint32(source)))
	return cmp.Or(cursor, new(shardapi.KeyCursor)), err
}

// GetKeyMark reads the cursor first, so that the mark is at least as new.
func GetKeyMark(reader writebuffer.Reader, request *shardapi.KeyMarkRequest) (*shardapi.KeyMarkReply, error) {
	cursor, err := GetKeyCursor(reader, request.Source)
	if err != nil {
		return nil, err
	}
	mark, err := reader.Get(makeMarkKey(request.Thumbprint))
	return &shardapi.KeyMarkReply{IsMarked: mark != nil, Cursor: *cursor}, err
}

func (t *accountTable) markKeys(batch *writebuffer.Buffer, _ time.Time, request *shardapi.MarkKeysRequest) error {
	page := &request.Page
	for _, thumbprint := range page.Thumbprints {
		batch.Set(makeMarkKey(thumbprint), nil)
	}
	if page.Start == page.End {
		return nil
	}
	cursor, err := GetKeyCursor(batch, request.Source)
	if err != nil || *cursor != page.Start {
		return err
	}
	return t.encoder.put(batch, makeNumberKey(tableKeyCursors, uint32(request.Source)), &page.End)
}

// resetKeyCursors makes the frontends copy all keys again, after a loss of data.
func resetKeyCursors(batch *writebuffer.Buffer) {
	deleteTable(batch, tableKeyCursors)
}
