package reader

import (
	"errors"

	"heliotrope.example/mtca/internal/logstore"
	"heliotrope.example/mtca/internal/reader/readerapi"
	"heliotrope.example/mtca/internal/rpc"
	"heliotrope.example/mtca/mtc"
)

// maxListedLandmarks is the number of landmarks that the status page shows.
const maxListedLandmarks = 6

func (r *Reader) handleListLandmarks(_ *rpc.Empty, reply func(*readerapi.Landmarks, error)) {
	v := r.view.Load()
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

func (r *Reader) handleLookUp(request *readerapi.SerialRequest, reply func(*readerapi.EntryReport, error)) {
	serial := request.Serial
	r.waitForView(r.lookupWaiters, func(v *view) bool { return v.hasSerial(serial) }, func(v *view) {
		switch {
		case v.hasSerial(serial):
			enqueueRead(r.lookupJobs, reply, func() (*readerapi.EntryReport, error) { return r.buildEntryReport(v, serial) })
		case !v.ready || r.failure.Load() != nil:
			reply(nil, errCatchingUp)
		default:
			reply(&readerapi.EntryReport{}, nil)
		}
	})
}

func (r *Reader) buildEntryReport(v *view, serial mtc.Serial) (*readerapi.EntryReport, error) {
	tiles, index := v.logs[serial.LogNumber()-1].Tiles, serial.Index()
	entries, err := tiles.ReadEntries(index, index+1)
	if err != nil {
		return nil, err
	}
	landmark, err := v.proveLandmark(serial, r.config.Loop.Now())
	if err != nil {
		return nil, err
	}
	report := &readerapi.EntryReport{Entry: entries[0], Landmark: *landmark, Status: *r.getRevocationStatus(v, serial)}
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
