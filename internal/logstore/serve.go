package logstore

import (
	"fmt"
	"sync/atomic"

	"heliotrope.example/mtca/internal/eventloop"
	"heliotrope.example/mtca/internal/rpc"
	"heliotrope.example/mtca/internal/sequencer/sequencerapi"
	"heliotrope.example/mtca/internal/tilestore"
	"heliotrope.example/mtca/mtc"
)

const (
	// A reply ends with the tile or record that reaches one of these bounds.
	maxReplyEntries = 1 << 16
	maxReplyBytes   = 4 << 20
	// maxConcurrentFetches is far above the number of readers and replicas, each of which fetches
	// sequentially.
	maxConcurrentFetches = 64
)

// Serve answers GetLogVersion and, off the loop, FetchEntries and FetchBatches from the store that getStore returns.
// getStore is called on any goroutine and returns nil while the node has no usable store.
func Serve(mux *rpc.Mux, loop eventloop.Loop, getStore func() *Store) {
	server := &fetchServer{loop: loop, getStore: getStore}
	sequencerapi.FetchEntries.Handle(mux, func(request *sequencerapi.EntriesRequest, reply func(*sequencerapi.EntriesReply, error)) {
		serveFetch(server, request.LogNumber, reply, func(log *Log) (*sequencerapi.EntriesReply, error) {
			entries, _, err := log.readEntries(request)
			return entries, err
		})
	})
	sequencerapi.FetchBatches.Handle(mux, func(request *sequencerapi.BatchesRequest, reply func(*sequencerapi.BatchList, error)) {
		serveFetch(server, request.LogNumber, reply, func(log *Log) (*sequencerapi.BatchList, error) { return log.readBatches(request) })
	})
	sequencerapi.GetLogVersion.Handle(mux, func(_ *rpc.Empty, reply func(*sequencerapi.LogVersionReply, error)) {
		reply(&sequencerapi.LogVersionReply{Version: sequencerapi.LogVersion}, nil)
	})
}

type fetchServer struct {
	loop        eventloop.Loop
	getStore    func() *Store
	activeCount atomic.Int32
}

// serveFetch reports every failure as rpc.ErrUnavailable, because another node may have the data.
func serveFetch[Reply any](s *fetchServer, logNumber uint16, reply func(*Reply, error), read func(*Log) (*Reply, error)) {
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
		result, err := read(store.GetLog(logNumber))
		if err != nil {
			err = fmt.Errorf("%w: reading log %d: %w", rpc.ErrUnavailable, logNumber, err)
		}
		reply(result, err)
	}, func() {})
}

// readEntries also returns the index after the reply's last entry.
func (l *Log) readEntries(request *sequencerapi.EntriesRequest) (reply *sequencerapi.EntriesReply, end uint64, err error) {
	if size := l.Tiles.Size(); request.Start >= request.TreeSize || request.TreeSize > size {
		return nil, 0, fmt.Errorf("entries [%d, %d) are not in the tree of size %d", request.Start, request.TreeSize, size)
	}
	reply, end = &sequencerapi.EntriesReply{}, request.Start
	if minimumIndex := l.Tiles.MinimumIndex(); end < minimumIndex {
		reply.SegmentRoots = l.Tiles.SegmentRoots()[:minimumIndex/l.Tiles.SegmentSize()]
		reply.Proof, err = l.Tiles.ProveConsistency(mtc.Subtree{End: minimumIndex}, request.TreeSize)
		return reply, minimumIndex, err
	}
	for byteCount := 0; end < request.TreeSize && end-request.Start < maxReplyEntries && byteCount < maxReplyBytes; {
		start := end
		end = min(start-start%tilestore.TileWidth+tilestore.TileWidth, request.TreeSize)
		var tile sequencerapi.EntryTile
		if end-start == tilestore.TileWidth {
			tile.Bundle, err = l.Tiles.ReadBundle(start / tilestore.TileWidth)
		} else {
			tile.Entries, err = l.Tiles.ReadEntries(start, end)
		}
		if err != nil {
			return nil, 0, err
		}
		reply.Tiles = append(reply.Tiles, tile)
		byteCount += tile.Msgsize()
	}
	reply.Proof, err = l.Tiles.ProveConsistency(mtc.Subtree{End: end}, request.TreeSize)
	return reply, end, err
}

func (l *Log) readBatches(request *sequencerapi.BatchesRequest) (*sequencerapi.BatchList, error) {
	reply := &sequencerapi.BatchList{}
	for index, byteCount := request.Start, 0; index < request.End && byteCount < maxReplyBytes; {
		record, err := l.Batches.Read(index)
		if err != nil {
			return nil, err
		}
		reply.Records = append(reply.Records, *record)
		index, byteCount = record.End, byteCount+record.Msgsize()
	}
	return reply, nil
}
