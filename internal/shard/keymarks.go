package shard

import (
	"cmp"
	"time"

	"heliotrope.example/mtca/internal/rpc"
	"heliotrope.example/mtca/internal/shard/shardapi"
	"heliotrope.example/mtca/internal/writebuffer"
)

// keyPageSize bounds the time for which the marks of one page occupy the loop.
const keyPageSize = 2048

func (s *Shard) registerKeyMarkHandlers(mux *rpc.Mux) {
	registerHandler(s, mux, shardapi.ListKeys, synchronizeAccountRead[shardapi.KeyCursor](s), respondOffLoop(s, listKeys))
	registerHandler(s, mux, shardapi.GetKeyMark, synchronizeAccountRead[shardapi.KeyMarkRequest](s), respondOffLoop(s, getKeyMark))
	registerHandler(s, mux, shardapi.MarkKeys, synchronizeAccountWrite[*shardapi.MarkKeysRequest](s, commandMarkKeys),
		respondWith(func(request *shardapi.MarkKeysRequest) (*shardapi.KeyCursor, error) {
			return getKeyCursor(s.replica.BufferedState(), request.Source)
		}))
}

func listKeys(reader writebuffer.Reader, start *shardapi.KeyCursor) (*shardapi.KeyPage, error) {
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

func getKeyCursor(reader writebuffer.Reader, source uint16) (*shardapi.KeyCursor, error) {
	cursor, err := getRecord[shardapi.KeyCursor](reader, makeNumberKey(tableKeyCursors, uint32(source)))
	return cmp.Or(cursor, new(shardapi.KeyCursor)), err
}

// getKeyMark reads the cursor first, so that the mark is at least as new.
func getKeyMark(reader writebuffer.Reader, request *shardapi.KeyMarkRequest) (*shardapi.KeyMarkReply, error) {
	cursor, err := getKeyCursor(reader, request.Source)
	if err != nil {
		return nil, err
	}
	mark, err := reader.Get(makeMarkKey(request.Thumbprint))
	return &shardapi.KeyMarkReply{IsMarked: mark != nil, Cursor: *cursor}, err
}

func (s *state) markKeys(batch *writebuffer.Buffer, _ time.Time, request *shardapi.MarkKeysRequest) error {
	page := &request.Page
	for _, thumbprint := range page.Thumbprints {
		batch.Set(makeMarkKey(thumbprint), nil)
	}
	if page.Start == page.End {
		return nil
	}
	cursor, err := getKeyCursor(batch, request.Source)
	if err != nil || *cursor != page.Start {
		return err
	}
	return s.putRecord(batch, makeNumberKey(tableKeyCursors, uint32(request.Source)), &page.End)
}

// resetKeyCursors makes the frontends copy all keys again, after a loss of data.
func resetKeyCursors(batch *writebuffer.Buffer) {
	deleteTable(batch, tableKeyCursors)
}
