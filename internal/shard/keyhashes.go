package shard

import (
	"encoding/binary"

	"github.com/cockroachdb/pebble/v2"

	"heliotrope.example/mtca/internal/rpc"
	"heliotrope.example/mtca/internal/shard/shardapi"
)

const (
	// keyHashPageSize bounds the time for which one ListKeyHashes call occupies the loop.
	keyHashPageSize = 4096
	// maxKeyHashWaiterCount exceeds the number of frontends, each of which makes one call at a time.
	maxKeyHashWaiterCount = 4096
)

// appendKeyHash adds the key of a claim to the list that frontends of the previous release follow, in the batch of that claim.
func (s *state) appendKeyHash(batch *pebble.Batch, hash shardapi.KeyHash) error {
	if err := batch.Set(makeKeyHashKey(s.metadata.ClaimCount), binary.BigEndian.AppendUint64(nil, uint64(hash)), nil); err != nil {
		return err
	}
	s.metadata.ClaimCount++
	return s.putMetadata(batch)
}

func (s *state) listKeyHashes(reader pebble.Reader, request *shardapi.KeyHashesRequest) (*shardapi.KeyHashesReply, error) {
	page := &shardapi.KeyHashesReply{Epoch: uint16(len(s.metadata.Streams) - 1)}
	var start uint64
	if request.Epoch == page.Epoch && request.Start <= s.metadata.ClaimCount {
		start = request.Start
	}
	page.Next = min(start+keyHashPageSize, s.metadata.ClaimCount)
	page.Complete = page.Next == s.metadata.ClaimCount
	return page, scanRange(reader, makeKeyHashKey(start), makeKeyHashKey(page.Next), func(_, value []byte) (bool, error) {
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
		page, err := s.state.listKeyHashes(s.replica.State(), request)
		reply(page, s.reportReadError(err))
	})
	return nil
}
