package frontend

import (
	"sync"
	"time"

	"heliotrope.example/mtca/internal/api/readerapi"
	"heliotrope.example/mtca/internal/api/sequencerapi"
	"heliotrope.example/mtca/internal/rpc"
	"heliotrope.example/mtca/mtc"
)

// newFakeSequencer returns the handlers of a sequencer that certifies at once, and of a reader. Each shard has its own log.
func newFakeSequencer() *rpc.Mux {
	mux, mutex, entries := rpc.NewMux(), new(sync.Mutex), make(map[uint16][]sequencerapi.RunEntry)
	respondWith(mux, sequencerapi.Submit, func(run *sequencerapi.Run) sequencerapi.SubmitReply {
		mutex.Lock()
		defer mutex.Unlock()
		entries[run.Shard] = append(entries[run.Shard][:run.FirstSequence], run.Entries...)
		return sequencerapi.SubmitReply{NextSequence: uint64(len(entries[run.Shard]))}
	})
	respondWith(mux, sequencerapi.AwaitCertified, func(request *sequencerapi.AwaitCertifiedRequest) sequencerapi.AwaitCertifiedReply {
		mutex.Lock()
		defer mutex.Unlock()
		span := sequencerapi.Span{FirstSequence: request.FirstSequence, FirstSerial: mtc.NewSerial(request.Shard+1, request.FirstSequence)}
		for _, entry := range entries[request.Shard][request.FirstSequence:] {
			span.LeafHashes = append(span.LeafHashes, entry.LeafHash)
		}
		return sequencerapi.AwaitCertifiedReply{Spans: []sequencerapi.Span{span}}
	})
	respondWith(mux, sequencerapi.LocateSerial, func(*sequencerapi.SerialRequest) (location sequencerapi.Location) { return location })
	respondWith(mux, sequencerapi.GetHead, func(*sequencerapi.HeadRequest) (head sequencerapi.Head) { return head })
	respondWith(mux, readerapi.ListBlockedKeys, func(request *readerapi.BlockedKeysRequest) (keys readerapi.BlockedKeys) {
		if request.Wait {
			time.Sleep(100 * time.Millisecond)
		}
		return keys
	})
	respondWith(mux, readerapi.GetStatus, func(request *readerapi.StatusRequest) readerapi.SerialStatus {
		mutex.Lock()
		defer mutex.Unlock()
		location := sequencerapi.Location{Found: true, Shard: request.Serial.LogNumber() - 1, Sequence: request.Serial.Index()}
		return readerapi.SerialStatus{Location: location, Entry: readerapi.SummarizeEntry(entries[location.Shard][location.Sequence].Entry)}
	})
	respondWith(mux, readerapi.GetEntry, func(request *readerapi.EntryRequest) readerapi.EntryReport {
		mutex.Lock()
		defer mutex.Unlock()
		return readerapi.EntryReport{Entry: entries[request.Serial.LogNumber()-1][request.Serial.Index()].Entry}
	})
	respondWith(mux, sequencerapi.GetShardPosition, func(*sequencerapi.ShardRequest) (position sequencerapi.ShardPosition) { return position })
	respondWith(mux, sequencerapi.StoreRestrictions, func(batch *sequencerapi.RestrictionBatch) sequencerapi.RestrictionCursor {
		return sequencerapi.RestrictionCursor{Number: batch.Records[len(batch.Records)-1].Number}
	})
	return mux
}
