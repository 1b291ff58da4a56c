package shard

import (
	"encoding/binary"
	"errors"

	"heliotrope.example/mtca/internal/rpc"
	"heliotrope.example/mtca/internal/shard/shardapi"
	"heliotrope.example/mtca/internal/writebuffer"
)

const (
	// keyHashPageSize bounds the time for which one ListKeyHashes call occupies the loop.
	keyHashPageSize = 4096
	// maxKeyHashWaiterCount exceeds the number of frontends, each of which makes one call at a time.
	maxKeyHashWaiterCount = 4096
)

// appendKeyHash adds the key of a claim to the list that frontends follow, in the update of that claim.
func (s *state) appendKeyHash(buffer *writebuffer.Buffer, hash shardapi.KeyHash) error {
	key, value := makeKeyHashKey(s.metadata.ClaimCount), binary.BigEndian.AppendUint64(nil, uint64(hash))
	buffer.Set(key, value)
	s.metadata.ClaimCount++
	return errors.Join(s.journalWrite(buffer, key, value), s.putMetadata(buffer))
}

func (s *state) listKeyHashes(reader writebuffer.Reader, request *shardapi.KeyHashesRequest) (*shardapi.KeyHashesReply, error) {
	page := &shardapi.KeyHashesReply{Epoch: s.metadata.getEpoch()}
	var start uint64
	if request.Epoch == page.Epoch && request.Start <= s.metadata.ClaimCount {
		start = request.Start
	}
	page.Next = min(start+keyHashPageSize, s.metadata.ClaimCount)
	page.Complete = page.Next == s.metadata.ClaimCount
	return page, reader.Scan(makeKeyHashKey(start), makeKeyHashKey(page.Next), func(_, value []byte) (bool, error) {
		page.Hashes = append(page.Hashes, shardapi.KeyHash(binary.BigEndian.Uint64(value)))
		return true, nil
	})
}

// respondWithKeyHashes replies with a page of keys. Instead of an empty page, a request that waits
// gets the page after the next claim.
func (s *Shard) respondWithKeyHashes(request *shardapi.KeyHashesRequest, reply func(*shardapi.KeyHashesReply, error)) error {
	s.keyHashWaiters.Wait(func() bool { return !request.Wait || request.Start != s.state.metadata.ClaimCount }, func(bool) {
		if s.leader == nil {
			reply(nil, rpc.NotLeaderError{})
			return
		}
		page, err := s.state.listKeyHashes(s.replica.BufferedState(), request)
		reply(page, s.reportReadError(err))
	})
	return nil
}
