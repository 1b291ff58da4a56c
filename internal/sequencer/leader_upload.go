package sequencer

import (
	"slices"

	"heliotrope.example/mtca/internal/logstore"
	"heliotrope.example/mtca/internal/mirror/mirrorclient"
	"heliotrope.example/mtca/internal/sequencer/sequencerapi"
)

// mirrorUploaders is parallel to config.Mirrors, with nil for a retired mirror.
type mirrorUploaders []*mirrorclient.Uploader

func (l *leader) newUploaders(log *logstore.Log, onStored func(size uint64) bool, onCosigned func(mirrorIndex int, result *mirrorclient.Result)) mirrorUploaders {
	uploaders := make(mirrorUploaders, len(l.config.Mirrors))
	for i, mirror := range l.config.Mirrors {
		if !mirror.isRetired(l.loop.Now()) {
			uploaders[i] = mirrorclient.NewUploader(mirrorclient.Config{
				Loop: l.loop, Transport: mirror.Transport, Verifier: mirror.Verifier, Origin: l.getAuthority(log.Number).FormatOrigin(log.Number), Store: log.Tiles,
				Logger:   l.logger.With("mirror", mirror.Verifier.ID(), "log_number", log.Number),
				OnStored: onStored, OnCosigned: func(result mirrorclient.Result) { onCosigned(i, &result) },
			})
		}
	}
	return uploaders
}

func (u mirrorUploaders) setTarget(signed *round) {
	for _, uploader := range u {
		if uploader != nil {
			uploader.SetTarget(signed.getTarget())
		}
	}
}

// stop ends the uploads to the mirrors for whose index shouldStop is true.
func (u mirrorUploaders) stop(shouldStop func(mirrorIndex int) bool) {
	for i, uploader := range u {
		if uploader != nil && shouldStop(i) {
			uploader.Stop()
			u[i] = nil
		}
	}
}

func (l *leader) stopUploaders(shouldStop func(mirrorIndex int) bool) {
	l.uploaders.stop(shouldStop)
	for _, uploaders := range l.closedLogUploaders {
		uploaders.stop(shouldStop)
	}
}

// advanceClosedLogs offers the last seal of each closed log to the mirrors, so that a new mirror, or
// one that has lost its disk, receives those logs too.
func (l *leader) advanceClosedLogs() {
	log := l.machine.store.GetLog(uint16(len(l.closedLogUploaders) + 1))
	if log == l.log {
		return
	}
	sealed := l.machine.Logs[log.Number-1].Seal
	if sealed.Size == 0 || !l.getAuthority(log.Number).IsOnline {
		l.closedLogUploaders = append(l.closedLogUploaders, nil)
		return
	}
	l.startTask(&l.closedLogTask, "sign closed log", func(finish func(error)) {
		runOffLoop(l, func() (*round, error) { return l.signSeal(log, sealed, sealed.Size, sequencerapi.CoverWithPair) }, finish, func(signed *round) {
			uploaders := l.newUploaders(log, nil, func(int, *mirrorclient.Result) {})
			uploaders.setTarget(signed)
			l.closedLogUploaders = append(l.closedLogUploaders, uploaders)
			finish(nil)
		})
	})
}

// handleStored reports whether an open round of that size still needs cosignatures.
func (l *leader) handleStored(size uint64) (isNeeded bool) {
	l.advance()
	return slices.ContainsFunc(l.listOpenRounds(), func(r *round) bool { return r.checkpoint.Size == size && l.selectCosigners(r) == nil })
}

func (l *leader) handleCosigned(mirrorIndex int, result *mirrorclient.Result) {
	for _, r := range l.rounds {
		if r.checkpoint.Size == result.Size && r.getTarget().Subtrees == result.Subtrees {
			r.results[mirrorIndex] = result
		}
	}
	l.advance()
}

func (l *leader) hasHealthyQuorum() bool { return l.hasHealthyQuorumAt(0) }

func (l *leader) isStoredByQuorum(r *round) bool { return l.hasHealthyQuorumAt(r.checkpoint.Size) }

// hasHealthyQuorumAt reports whether a quorum of mirrors has cosigned size or more, and has no error.
func (l *leader) hasHealthyQuorumAt(size uint64) bool {
	healthy := make([]bool, len(l.uploaders))
	for i, uploader := range l.uploaders {
		healthy[i] = uploader != nil && uploader.Status().Error == "" && uploader.Status().CosignedSize >= size
	}
	return l.config.HasQuorum(healthy, l.loop.Now())
}
