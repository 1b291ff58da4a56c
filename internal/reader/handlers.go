package reader

import (
	"errors"
	"fmt"
	"sort"
	"time"

	"heliotrope.example/mtca/internal/api/readerapi"
	"heliotrope.example/mtca/internal/api/sequencerapi"
	"heliotrope.example/mtca/internal/eventloop"
	"heliotrope.example/mtca/internal/logstore"
	"heliotrope.example/mtca/internal/rpc"
	"heliotrope.example/mtca/internal/tilestore"
	"heliotrope.example/mtca/internal/workerpool"
	"heliotrope.example/mtca/mtc"
)

var errCatchingUp = fmt.Errorf("%w: the reader is catching up", rpc.ErrUnavailable)

func (r *Reader) registerHandlers(mux *rpc.Mux) {
	handleSerial(r, mux, readerapi.Prove, r.views.proofWaiters, r.proofJobs, true, (*view).proveInclusion)
	handleSerial(r, mux, readerapi.GetBatch, r.views.proofWaiters, r.proofJobs, false, (*view).readBatch)
	handleSerial(r, mux, readerapi.ProveLandmark, r.views.lookupWaiters, r.lookupJobs, true, func(v *view, serial mtc.Serial) (*readerapi.LandmarkProof, error) {
		return v.proveLandmark(serial, r.config.Loop.Now())
	})
	readerapi.GetStatus.Handle(mux, r.handleGetStatus)
	readerapi.LookUp.Handle(mux, r.handleLookUp)
	readerapi.GetEntry.Handle(mux, r.handleGetEntry)
	readerapi.ListLandmarks.Handle(mux, r.handleListLandmarks)
	readerapi.ListBlockedKeys.Handle(mux, r.handleListBlockedKeys)
	readerapi.GetPublishedState.Handle(mux, r.handleGetPublishedState)
	readerapi.GetRevocationList.Handle(mux, r.handleGetRevocationList)

	// The sequencer calls these for its rollback check and a restore, also while the reader catches up.
	readerapi.GetStoredHead.Handle(mux, func(_ *rpc.Empty, reply func(*sequencerapi.Head, error)) {
		head := r.views.current.Load().head
		head.CRLNumber = r.getHighestCRLNumber()
		var err error
		head.SealedTrees, err = r.seals.List()
		reply(&head, err)
	})
	sequencerapi.FetchEvents.Handle(mux, func(request *sequencerapi.EventsRequest, reply func(*sequencerapi.EventList, error)) {
		enqueueRead(r.lookupJobs, reply, func() (*sequencerapi.EventList, error) { return r.storage.readEvents(request.Start, request.End) })
	})
	r.seals.Serve(mux, r.config.Loop)
	logstore.Serve(mux, r.config.Loop, r.storage.getStore)
}

func (r *Reader) runJobs(jobs <-chan func()) {
	for {
		select {
		case job := <-jobs:
			job()
		case <-r.client.ctx.Done():
			return
		}
	}
}

// selectQueue keeps a read that may wait for the archive out of localJobs.
func (r *Reader) selectQueue(localJobs chan<- func(), isArchived bool) chan<- func() {
	if isArchived {
		return r.archiveJobs
	}
	return localJobs
}

// enqueueRead replies with the result of read, which may block on the disk. Except for expired data, a
// failure is rpc.ErrUnavailable, so that the caller tries another reader.
func enqueueRead[Reply any](jobs chan<- func(), reply func(*Reply, error), read func() (*Reply, error)) {
	select {
	case jobs <- func() {
		var result *Reply
		err := workerpool.CatchPanic(func() (err error) {
			result, err = read()
			return err
		})
		if errors.Is(err, logstore.ErrNoBatch) || errors.Is(err, tilestore.ErrPruned) {
			err = fmt.Errorf("%w: %w", rpc.ErrRejected, err)
		} else if err != nil {
			err = fmt.Errorf("%w: %w", rpc.ErrUnavailable, err)
		}
		reply(result, err)
	}:
	default:
		reply(nil, fmt.Errorf("%w: %d requests are queued", rpc.ErrUnavailable, cap(jobs)))
	}
}

// handleSerial registers a method that reads about one certified entry. The frontend may know of the
// entry a moment before the reader does.
func handleSerial[Reply any](r *Reader, mux *rpc.Mux, method *rpc.Method[readerapi.SerialRequest, Reply],
	waiters *eventloop.WaitQueue, jobs chan<- func(), readsTiles bool, read func(*view, mtc.Serial) (*Reply, error),
) {
	method.Handle(mux, func(request *readerapi.SerialRequest, reply func(*Reply, error)) {
		r.views.waitUntil(waiters, func(v *view) bool { return v.hasSerial(request.Serial) }, func(v *view) {
			if !v.hasSerial(request.Serial) {
				reply(nil, fmt.Errorf("%w: the reader has not reached %s", rpc.ErrUnavailable, request.Serial.Describe()))
				return
			}
			enqueueRead(r.selectQueue(jobs, readsTiles && v.isArchived(request.Serial)), reply, func() (*Reply, error) { return read(v, request.Serial) })
		})
	})
}

// selectSubtree returns which of the subtrees that cover [start, end) contains index.
func selectSubtree(start, end, index uint64) (side int, subtree mtc.Subtree) {
	left, right := mtc.CoverInterval(start, end)
	if left.Contains(index) {
		return 0, left
	}
	return 1, right
}

func (v *view) proveInclusion(serial mtc.Serial) (*readerapi.ProveReply, error) {
	log := v.logs[serial.LogNumber()-1]
	subtree, err := log.Batches.FindSubtree(serial.Index())
	if err != nil {
		return nil, err
	}
	proof, err := log.Tiles.ProveInclusion(subtree, serial.Index())
	return &readerapi.ProveReply{Subtree: subtree, Proof: proof}, err
}

func (v *view) readBatch(serial mtc.Serial) (*readerapi.BatchRecord, error) {
	record, err := v.logs[serial.LogNumber()-1].Batches.Read(serial.Index())
	if err == nil && record.IsAbandoned {
		return nil, fmt.Errorf("%w: %s was abandoned with its log", logstore.ErrNoBatch, serial.Describe())
	}
	return record, err
}

func (r *Reader) handleListBlockedKeys(request *readerapi.BlockedKeysRequest, reply func(*readerapi.BlockedKeys, error)) {
	listKeys := func(v *view) []sequencerapi.Event {
		keys := v.events.BlockedKeys
		keys = keys[sort.Search(len(keys), func(i int) bool { return keys[i].Position >= request.Start }):]
		return keys[:min(len(keys), readerapi.MaxListedKeys)]
	}
	replyWithKeys := func(v *view, age time.Duration) {
		blocked := &readerapi.BlockedKeys{AgeNanoseconds: int64(age), Next: request.Start}
		for _, event := range listKeys(v) {
			blocked.Hashes, blocked.Next = append(blocked.Hashes, event.BlockedKey.Hash), event.Position+1
		}
		reply(blocked, nil)
	}
	if request.AcceptsStale {
		replyWithKeys(r.views.current.Load(), 0)
		return
	}
	r.views.waitUntil(r.views.keyWaiters, func(v *view) bool {
		return v.head.NextEvent >= request.MinEvent && (!request.Wait || len(listKeys(v)) > 0)
	}, func(*view) {
		age, err := r.views.checkAge()
		if err != nil {
			reply(nil, err)
			return
		}
		v := r.views.current.Load() // at least as recent as age
		if !v.ready || v.head.NextEvent < request.MinEvent {
			reply(nil, errCatchingUp)
			return
		}
		replyWithKeys(v, age)
	})
}

// getHighestCRLNumber returns the highest number of a CRL or revocation list that the reader has, or had at its start.
func (r *Reader) getHighestCRLNumber() uint64 {
	number := r.crls.storedNumber
	if crls := r.crls.current.Load(); crls != nil {
		number = max(number, crls.number)
	}
	if list := r.lists.current.Load(); list != nil {
		number = max(number, list.number)
	}
	return number
}
