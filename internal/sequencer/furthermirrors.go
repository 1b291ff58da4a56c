package sequencer

import (
	"maps"
	"slices"
	"time"

	"heliotrope.example/mtca/internal/api/mirrorclient"
	"heliotrope.example/mtca/mtc"
)

// furtherMirrorInterval is the least time between two checkpoints for a further mirror.
const furtherMirrorInterval = time.Second

// MirrorList is what a root program's list of mirrors requires of the CA. It is never modified, only replaced.
type MirrorList struct {
	// Further are the listed mirrors outside Config.Mirrors.
	Further []FurtherMirror
	// Required, unless empty, has the indexes of the Config.Mirrors of which each certificate needs one.
	Required []int
}

// FurtherMirror receives the logs, but no certificate has its cosignature.
type FurtherMirror struct {
	Verifier  *mtc.Verifier
	Transport mirrorclient.Transport
}

// furtherUploads offers the last signed round of each log to the further mirrors. Nothing waits for them, and their claims
// start no search for a rollback, so one that is slow, dead or wrong affects only its own entry in the status.
type furtherUploads struct {
	*leadership
	list *MirrorList
	// uploaders has, by log number, a slice that is parallel to list.Further.
	uploaders map[uint16]mirrorUploaders
	// offered has the round that each log's uploaders have as their target.
	offered  map[uint16]*round
	nextTime time.Duration
}

// advance follows a replaced list, and offers the rounds that are new. An uploader learns its position from its mirror.
func (f *furtherUploads) advance(getLastRound func(logNumber uint16) *round) {
	if list := f.config.getMirrorList(); list != f.list {
		f.stop()
		f.list, f.uploaders, f.offered = list, make(map[uint16]mirrorUploaders), make(map[uint16]*round)
	}
	if f.list == nil || f.loop.Monotonic() < f.nextTime {
		return
	}
	f.nextTime = f.loop.Monotonic() + furtherMirrorInterval
	for number := uint16(1); number <= f.log.Number; number++ {
		last := getLastRound(number)
		if last == f.offered[number] {
			continue
		}
		if f.offered[number] == nil {
			for _, mirror := range f.list.Further {
				f.uploaders[number] = append(f.uploaders[number], mirrorclient.NewUploader(f.newUploaderConfig(f.state.GetStore(number), mirror.Verifier, mirror.Transport)))
			}
		}
		f.offered[number] = last
		for _, uploader := range f.uploaders[number] {
			uploader.SetTarget(mirrorclient.Target{Checkpoint: last.checkpoint})
		}
	}
}

func (f *furtherUploads) stop() {
	for _, number := range slices.Sorted(maps.Keys(f.uploaders)) {
		f.uploaders[number].stop(func(int) bool { return true })
	}
}

// listStatuses describes the uploads of the current log.
func (f *furtherUploads) listStatuses() (statuses []MirrorStatus) {
	for i, uploader := range f.uploaders[f.log.Number] {
		if uploader != nil {
			statuses = append(statuses, newMirrorStatus(f.list.Further[i].Verifier, uploader))
		}
	}
	return statuses
}
