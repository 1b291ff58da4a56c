package reader

import (
	"crypto/sha256"
	"slices"
	"sync"
	"time"

	"heliotrope.example/mtca/internal/logstore"
	"heliotrope.example/mtca/internal/reader/readerapi"
	"heliotrope.example/mtca/internal/rpc"
	"heliotrope.example/mtca/internal/sequencer/sequencerapi"
	"heliotrope.example/mtca/internal/tilestore/tilehttp"
	"heliotrope.example/mtca/mtc"
)

// peerTimeout bounds the age of a confirmation, together with maintenanceInterval.
const peerTimeout = time.Second

// storedView is what a reader serves over HTTP before it has reached its floor (I7). Its disk may be old, so:
//
//   - Tiles and consistency proofs below its checkpoints are served, because they never change.
//   - Checkpoints, landmarks and revoked ranges are served only while the sequencer is unreachable, a majority of all
//     readers has the same ones, counting this one and at least one that is ready, and no ready reader has others.
//     Readers that have all restarted therefore confirm nothing.
//   - CRLs also need those readers to serve the stored number.
//
// It is immutable, and no RPC sees it.
type storedView struct {
	view // logs has nil for a log whose entries do not match its checkpoint
	// The sources of view.
	source *view
	store  *logstore.Store

	isConfirmed bool
	crls        *crlSet // nil unless they are confirmed
}

// followPeers keeps r.stored current until the reader closes.
func (r *Reader) followPeers() {
	for isOpen := true; isOpen; isOpen = r.sleepWhileOpen(maintenanceInterval) {
		current, failure := r.view.Load(), r.failure.Load()
		// Any other failure may mean that the sequencer contradicts this disk.
		if current.ready || failure != nil && !isSequencerFailure(*failure) && !isDiskFailure(*failure) {
			r.stored.Store(nil)
			continue
		}
		stored := r.stored.Load()
		if stored == nil || stored.source != current || stored.store != r.Store() {
			stored = r.buildStoredView(current)
			r.stored.Store(stored)
		}
		next := *stored
		next.isConfirmed, next.crls = false, nil
		if failure != nil && isSequencerFailure(*failure) && r.checkProgress() == nil {
			r.confirmStoredView(&next, stored.crls)
		}
		r.stored.Store(&next)
	}
}

func (r *Reader) buildStoredView(source *view) *storedView {
	stored := &storedView{view: view{head: source.head, events: source.events}, source: source, store: r.Store()}
	stored.logs = make([]*publishedLog, len(source.head.Logs))
	for i, head := range source.head.Logs {
		if log := stored.store.GetLog(uint16(i + 1)); log != nil && log.VerifyRoot(head.Size, head.Root) == nil {
			stored.logs[i] = &publishedLog{
				Log: log, tileHandler: tilehttp.NewHandler(log.Tiles, func() uint64 { return head.Size }),
				proofHandler: newProofHandler(log, func() *view { return &stored.view }),
			}
		}
	}
	return stored
}

// confirmStoredView sets isConfirmed and crls. loadedCRLs, which may be nil, spares a read of the disk.
func (r *Reader) confirmStoredView(stored *storedView, loadedCRLs *crlSet) {
	states, readerCount := r.fetchPublishedStates()
	if len(states) == 0 || 2*(len(states)+1) <= readerCount || slices.Contains(stored.logs, nil) {
		return
	}
	digest, crlNumber := stored.computeDigest(), states[0].CRLNumber
	for _, state := range states {
		if state.Digest != digest {
			return
		}
		if state.CRLNumber != crlNumber {
			crlNumber = 0
		}
	}
	stored.isConfirmed = true
	if loadedCRLs != nil && loadedCRLs.number == crlNumber {
		stored.crls = loadedCRLs
	} else if crlNumber != 0 && crlNumber == r.storedCRLNumber {
		stored.crls = r.readStoredCRLs(crlNumber)
	}
}

// fetchPublishedStates returns the states of the readers that are ready.
func (r *Reader) fetchPublishedStates() (states []*readerapi.PublishedState, readerCount int) {
	var mutex sync.Mutex
	var calls sync.WaitGroup
	readers := r.config.ListReaders()
	for _, peer := range readers {
		calls.Go(func() {
			if state, err := readerapi.GetPublishedState.Call(peer, &rpc.Empty{}, peerTimeout); err == nil {
				mutex.Lock()
				defer mutex.Unlock()
				states = append(states, state)
			}
		})
	}
	calls.Wait()
	return states, len(readers)
}

func (r *Reader) handleGetPublishedState(_ *rpc.Empty, reply func(*readerapi.PublishedState, error)) {
	current := r.view.Load()
	if !current.ready || r.checkProgress() != nil {
		reply(nil, errCatchingUp)
		return
	}
	state := &readerapi.PublishedState{Digest: current.computeDigest()}
	if crls := r.crls.Load(); crls != nil {
		state.CRLNumber = crls.number
	}
	reply(state, nil)
}

// computeDigest covers what the endpoints other than the CRLs derive from v.
func (v *view) computeDigest() mtc.Hash {
	head := sequencerapi.Head{NextEvent: v.head.NextEvent}
	for i, log := range v.head.Logs {
		head.Logs = append(head.Logs, sequencerapi.LogHead{Size: log.Size, Root: log.Root})
		head.LastEvents = append(head.LastEvents, sequencerapi.Event{Landmark: new(v.events.GetLatestLandmark(uint16(i + 1)))})
	}
	for _, revoked := range v.events.RevokedRanges {
		head.LastEvents = append(head.LastEvents, sequencerapi.Event{RevokedRange: &revoked})
	}
	return sha256.Sum256(rpc.Encode(&head))
}

// getPublicView returns the view from which checkpoints, landmarks and revoked ranges may be served, or nil.
func (r *Reader) getPublicView() *view {
	switch current, stored := r.view.Load(), r.stored.Load(); {
	case current.ready && r.checkProgress() == nil:
		return current
	case stored != nil && stored.isConfirmed && stored.source == current:
		return &stored.view
	}
	return nil
}

// getPublicCRLs returns the CRLs that may be served, or nil.
func (r *Reader) getPublicCRLs() *crlSet {
	if crls := r.crls.Load(); crls != nil {
		return crls
	}
	if stored := r.stored.Load(); stored != nil && stored.source == r.view.Load() {
		return stored.crls
	}
	return nil
}
