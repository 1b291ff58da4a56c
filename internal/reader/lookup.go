package reader

import (
	"errors"
	"time"

	"heliotrope.example/mtca/internal/api/readerapi"
	"heliotrope.example/mtca/internal/api/sequencerapi"
	"heliotrope.example/mtca/internal/logstore"
	"heliotrope.example/mtca/internal/rpc"
	"heliotrope.example/mtca/mtc"
)

const (
	// maxListedLandmarks is the number of landmarks that the status page shows.
	maxListedLandmarks = 6
	// lookupHeadTimeout and readerapi.WaitTimeout together are within the timeout of the status page.
	lookupHeadTimeout = 3 * time.Second
)

func (r *Reader) handleListLandmarks(_ *rpc.Empty, reply func(*readerapi.Landmarks, error)) {
	v := r.views.current.Load()
	if !v.ready {
		reply(nil, errCatchingUp)
		return
	}
	logNumber, list := uint16(len(v.head.Logs)), new(readerapi.Landmarks)
	for number := v.events.GetLatestLandmark(logNumber).Number; number > 0 && len(list.Records) < maxListedLandmarks; number-- {
		list.Records = append(list.Records, v.events.GetLandmark(logNumber, number))
	}
	reply(list, nil)
}

// handleLookUp asks the sequencer for its head, because a reader that is cut off takes seconds to notice.
func (r *Reader) handleLookUp(request *readerapi.SerialRequest, reply func(*readerapi.EntryReport, error)) {
	serial := request.Serial
	sequencerapi.GetHead.Go(r.config.Sequencer, &sequencerapi.HeadRequest{}, lookupHeadTimeout, func(head *sequencerapi.Head, err error) {
		isCurrent := func(v *view) bool {
			return err == nil && v.head.NextEvent >= head.NextEvent && (v.hasSerial(serial) || !(&view{ready: true, head: *head}).hasSerial(serial))
		}
		r.views.waitUntil(r.views.lookupWaiters, func(v *view) bool { return err != nil || isCurrent(v) }, func(v *view) {
			switch {
			case !v.ready:
				reply(nil, errCatchingUp)
			case v.hasSerial(serial):
				enqueueRead(r.selectQueue(r.lookupJobs, v.isArchived(serial)), reply, func() (*readerapi.EntryReport, error) { return r.buildEntryReport(v, serial, isCurrent(v)) })
			default:
				reply(&readerapi.EntryReport{IsCurrent: isCurrent(v)}, nil)
			}
		})
	})
}

func (r *Reader) handleGetEntry(request *readerapi.EntryRequest, reply func(*readerapi.EntryReport, error)) {
	switch v, serial := r.views.current.Load(), request.Serial; {
	case !v.ready:
		reply(nil, errCatchingUp)
	case !v.hasSerial(serial):
		reply(&readerapi.EntryReport{}, nil)
	default:
		enqueueRead(r.selectQueue(r.lookupJobs, v.isArchived(serial)), reply, func() (*readerapi.EntryReport, error) {
			entry, err := v.logs[serial.LogNumber()-1].ReadEntry(serial.Index(), request.Expected)
			return &readerapi.EntryReport{Entry: entry}, err
		})
	}
}

func (r *Reader) buildEntryReport(v *view, serial mtc.Serial, isCurrent bool) (*readerapi.EntryReport, error) {
	tiles, index := v.logs[serial.LogNumber()-1].Tiles, serial.Index()
	entries, err := tiles.ReadEntries(index, index+1)
	if err != nil {
		return nil, err
	}
	landmark, err := v.proveLandmark(serial, r.config.Loop.Now())
	if err != nil {
		return nil, err
	}
	report := &readerapi.EntryReport{Entry: entries[0], Landmark: *landmark, Status: *r.getRevocationStatus(v, serial), IsCurrent: isCurrent}
	record, err := v.readBatch(serial)
	if errors.Is(err, logstore.ErrNoBatch) {
		return report, nil
	} else if err != nil {
		return nil, err
	}
	report.Batch = record.SelectSubtree(index)
	report.BatchProof, err = tiles.ProveInclusion(report.Batch.Subtree, index)
	return report, err
}
