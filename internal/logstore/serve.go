package logstore

import (
	"fmt"
	"sync/atomic"
	"time"

	"heliotrope.example/mtca/internal/api/sequencerapi"
	"heliotrope.example/mtca/internal/eventloop"
	"heliotrope.example/mtca/internal/rpc"
	"heliotrope.example/mtca/internal/tilestore"
	"heliotrope.example/mtca/mtc"
)

const (
	// A reply ends with the tile or record that reaches one of these bounds.
	maxReplyEntries = 1 << 16
	maxReplyBytes   = 4 << 20
	// maxReadDuration, even if the last read doubles it, lets a reply from a slow archive begin within its caller's timeout.
	maxReadDuration = 750 * time.Millisecond
	// maxConcurrentFetches is far above the number of readers and replicas, each of which fetches
	// sequentially.
	maxConcurrentFetches = 64
)

// Serve handles FetchEntries and FetchBatches, off the loop, from the store that getStore returns.
// getStore is called on any goroutine and returns nil while the node has no usable store.
func Serve(mux *rpc.Mux, loop eventloop.Loop, getStore func() *Store) {
	server := &fetchServer{loop: loop, getStore: getStore}
	sequencerapi.FetchEntries.Handle(mux, func(request *sequencerapi.EntriesRequest, reply func(*sequencerapi.EntriesReply, error)) {
		serveFetch(server, request.LogNumber, reply, func(_ *Store, log *Log) (*sequencerapi.EntriesReply, error) { return log.readEntries(request, loop) })
	})
	sequencerapi.FetchBatches.Handle(mux, func(request *sequencerapi.BatchesRequest, reply func(*sequencerapi.BatchList, error)) {
		serveFetch(server, request.LogNumber, reply, func(store *Store, log *Log) (*sequencerapi.BatchList, error) {
			return log.readBatches(request, store.getCommittedEnd(log))
		})
	})
}

type fetchServer struct {
	loop        eventloop.Loop
	getStore    func() *Store
	activeCount atomic.Int32
}

// serveFetch reports every failure as rpc.ErrUnavailable, because another node may have the data.
func serveFetch[Reply any](s *fetchServer, logNumber uint16, reply func(*Reply, error), read func(*Store, *Log) (*Reply, error)) {
	store := s.getStore()
	if store == nil || store.GetLog(logNumber) == nil {
		reply(nil, fmt.Errorf("%w: log %d is not open", rpc.ErrUnavailable, logNumber))
		return
	}
	if s.activeCount.Add(1) > maxConcurrentFetches {
		s.activeCount.Add(-1)
		reply(nil, fmt.Errorf("%w: %d fetches are in progress", rpc.ErrUnavailable, maxConcurrentFetches))
		return
	}
	s.loop.Go(func() {
		defer s.activeCount.Add(-1)
		result, err := read(store, store.GetLog(logNumber))
		if err != nil {
			err = fmt.Errorf("%w: reading log %d: %w", rpc.ErrUnavailable, logNumber, err)
		}
		reply(result, err)
	}, func() {})
}

func (l *Log) readEntries(request *sequencerapi.EntriesRequest, loop eventloop.Loop) (*sequencerapi.EntriesReply, error) {
	if size := l.Tiles.Size(); request.Start >= request.TreeSize || request.TreeSize > size {
		return nil, fmt.Errorf("entries [%d, %d) are not in the tree of size %d", request.Start, request.TreeSize, size)
	}
	reply := &sequencerapi.EntriesReply{}
	end := request.Start
	var err error
	if minimumIndex := l.Tiles.MinimumIndex(); end < minimumIndex {
		reply.SegmentRoots = l.Tiles.SegmentRoots()[:minimumIndex/l.Tiles.SegmentSize()]
		if minimumIndex <= request.TreeSize {
			reply.Proof, err = l.Tiles.ProveConsistency(mtc.Subtree{End: minimumIndex}, request.TreeSize)
		}
		return reply, err
	}
	limit, deadline := min(request.TreeSize, end-end%tilestore.TileWidth+maxReplyEntries), loop.Monotonic()+maxReadDuration
	for byteCount := 0; end < limit && byteCount < maxReplyBytes && (end == request.Start || loop.Monotonic() < deadline); {
		tileIndex := end / tilestore.TileWidth
		if tileEnd := min((tileIndex+1)*tilestore.TileWidth, limit); tileEnd-end < tilestore.TileWidth {
			var tile sequencerapi.EntryTile
			if tile.Entries, err = l.Tiles.ReadEntries(end, tileEnd); err != nil {
				return nil, err
			}
			reply.Tiles, end, byteCount = append(reply.Tiles, tile), tileEnd, byteCount+tile.Msgsize()
			continue
		}
		// Each read is at most as large as all earlier ones together.
		bundles, err := l.Tiles.ReadBundles(tileIndex, min(tileIndex+uint64(max(1, len(reply.Tiles))), limit/tilestore.TileWidth), maxReplyBytes-byteCount)
		if err != nil {
			return nil, err
		}
		for _, bundle := range bundles {
			reply.Tiles, end, byteCount = append(reply.Tiles, sequencerapi.EntryTile{Bundle: bundle}), end+tilestore.TileWidth, byteCount+len(bundle)
		}
	}
	reply.Proof, err = l.Tiles.ProveConsistency(mtc.Subtree{End: end}, request.TreeSize)
	return reply, err
}

func (l *Log) readBatches(request *sequencerapi.BatchesRequest, committedEnd uint64) (*sequencerapi.BatchList, error) {
	if expiredSize := l.Batches.getExpiredSize(); request.AcceptsExpiredSize && request.Start < expiredSize {
		return &sequencerapi.BatchList{ExpiredSize: expiredSize}, nil
	}
	if request.Start >= committedEnd {
		return nil, fmt.Errorf("the committed batch records end at index %d, expected index %d", committedEnd, request.Start)
	}
	reply := &sequencerapi.BatchList{}
	for index, byteCount := request.Start, 0; index < min(request.End, committedEnd) && byteCount < maxReplyBytes; {
		record, err := l.Batches.Read(index)
		if err != nil {
			return nil, err
		}
		reply.Records = append(reply.Records, *record)
		index, byteCount = record.End, byteCount+record.Msgsize()
	}
	return reply, nil
}
