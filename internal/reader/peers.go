package reader

import (
	"crypto/sha256"
	"slices"
	"sync"
	"time"

	"heliotrope.example/mtca/internal/api/readerapi"
	"heliotrope.example/mtca/internal/api/sequencerapi"
	"heliotrope.example/mtca/internal/rpc"
	"heliotrope.example/mtca/mtc"
)

// A reader that restarts while the sequencer is unreachable has no minimum head (I7), and its disk may be old. It becomes ready if a
// majority of all readers, counting this one and at least one that is ready, has exactly its checkpoints and events, and
// no ready reader has others. It is then a copy of a ready reader that has lost the sequencer. Its view has no age, so
// frontends take it for a stale one. Readers that have all restarted confirm nothing (journal/reader-without-the-sequencer.md).

const peerTimeout = time.Second

// confirmWithPeers makes the view ready if the other readers confirm it.
func (f *follower) confirmWithPeers() error {
	next := *f.views.current.Load()
	if next.ready || f.storage.isLost() || f.views.checkProgress() != nil {
		return nil
	}
	readers := f.config.ListReaders()
	states, digest := callReaders(readers, readerapi.GetPublishedState, peerTimeout), next.computeDigest()
	if len(states) == 0 || 2*(len(states)+1) <= len(readers) ||
		slices.ContainsFunc(states, func(state *readerapi.PublishedState) bool { return state.Digest != digest }) {
		return nil
	}
	if err := f.copyLogs(&next, next.head.Logs); err != nil { // It verifies the entries against the checkpoints.
		return err
	}
	crlNumber := states[0].CRLNumber
	if crlNumber != 0 && !slices.ContainsFunc(states, func(state *readerapi.PublishedState) bool { return state.CRLNumber != crlNumber }) {
		f.crls.load(crlNumber)
	}
	f.lists.copyFromPeers(readers)
	f.config.Logger.Warn("the sequencer is unreachable, and the other readers confirm this reader's data")
	next.head.LandmarkInterval, next.ready = states[0].LandmarkInterval, true
	f.views.publish(next)
	return nil
}

// callReaders returns the successful replies, which are those of the ready readers.
func callReaders[Reply any](readers []rpc.Caller, method *rpc.Method[rpc.Empty, Reply], timeout time.Duration) (replies []*Reply) {
	var mutex sync.Mutex
	var calls sync.WaitGroup
	for _, peer := range readers {
		calls.Go(func() {
			if reply, err := method.Call(peer, &rpc.Empty{}, timeout); err == nil {
				mutex.Lock()
				defer mutex.Unlock()
				replies = append(replies, reply)
			}
		})
	}
	calls.Wait()
	return replies
}

func (r *Reader) handleGetPublishedState(_ *rpc.Empty, reply func(*readerapi.PublishedState, error)) {
	current := r.views.getPublic()
	if current == nil {
		reply(nil, errCatchingUp)
		return
	}
	state := &readerapi.PublishedState{Digest: current.computeDigest(), LandmarkInterval: current.head.LandmarkInterval}
	if crls := r.crls.current.Load(); crls != nil {
		state.CRLNumber = crls.number
	}
	reply(state, nil)
}

func (r *Reader) handleGetRevocationList(_ *rpc.Empty, reply func(*readerapi.RevocationList, error)) {
	list := r.lists.current.Load()
	if list == nil || r.views.getPublic() == nil {
		reply(nil, errCatchingUp)
		return
	}
	reply(&readerapi.RevocationList{Document: slices.Concat(list.header, list.serials)}, nil)
}

// computeDigest identifies the checkpoints and the events of v. Another history may have the same positions, but not
// the same last event.
func (v *view) computeDigest() mtc.Hash {
	head := sequencerapi.Head{NextEvent: v.head.NextEvent}
	for i, log := range v.head.Logs {
		head.Logs = append(head.Logs, sequencerapi.LogHead{Size: log.Size, Root: log.Root})
		head.LastEvents = append(head.LastEvents, sequencerapi.Event{Landmark: new(v.events.GetLatestLandmark(uint16(i + 1)))})
	}
	for _, revoked := range v.events.RevokedRanges {
		head.LastEvents = append(head.LastEvents, sequencerapi.Event{RevokedRange: &revoked})
	}
	// A reader may or may not have removed an expired revocation from its disk.
	if last := v.lastEvent; last != nil && last.Position+1 == v.head.NextEvent && !isEventExpired(v.head.Logs, last) {
		head.LastEvents = append(head.LastEvents, *last)
	}
	return sha256.Sum256(rpc.Encode(&head))
}
