package sequencer

import (
	"heliotrope.example/mtca/internal/logstore"
	"heliotrope.example/mtca/internal/mirror/mirrorclient"
	"heliotrope.example/mtca/internal/sequencer/sequencerapi"
	"heliotrope.example/mtca/mtc"
)

// mirrorUploaders is parallel to config.Mirrors, with nil for a retired mirror.
type mirrorUploaders []*mirrorclient.Uploader

func (l *leader) newUploaders(log *logstore.Log, onCosigned func(mirrorIndex int, result *mirrorclient.Result)) mirrorUploaders {
	uploaders := make(mirrorUploaders, len(l.config.Mirrors))
	for i, mirror := range l.config.Mirrors {
		if !mirror.isRetired(l.loop.Now()) {
			config := mirrorclient.Config{
				Loop: l.loop, Transport: mirror.Transport, Verifier: mirror.Verifier, Origin: mtc.LogOrigin(l.ca.ID, log.Number), Store: log.Tiles,
				Logger:     l.logger.With("mirror", mirror.Verifier.ID(), "log_number", log.Number),
				OnCosigned: func(result mirrorclient.Result) { onCosigned(i, &result) },
			}
			if log == l.log { // Nothing more is signed for a closed log.
				config.OnAhead = func(claimedSize, targetSize uint64) { l.examineClaim(i, claimedSize, targetSize) }
				config.OnInconsistent = func() { l.examineInconsistency(mirror) }
			}
			uploaders[i] = mirrorclient.NewUploader(config)
		}
	}
	return uploaders
}

func (u mirrorUploaders) setTarget(signed *round) {
	target := mirrorclient.Target{Checkpoint: signed.checkpoint, Subtrees: [2]mtc.Subtree{signed.subtrees[0].Subtree, signed.subtrees[1].Subtree}}
	for _, uploader := range u {
		if uploader != nil {
			uploader.SetTarget(target)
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
	if sealed.Size == 0 {
		l.closedLogUploaders = append(l.closedLogUploaders, nil)
		return
	}
	if !l.advanceSealRecord(&l.closedLogTask, log) {
		return
	}
	l.startTask(&l.closedLogTask, "sign closed log", func(finish func(error)) {
		runOffLoop(l, func() (*round, error) { return l.signSeal(log, sealed, sealed.Size) }, finish, func(signed *round) {
			l.supplements.closedRounds[log.Number] = signed
			uploaders := l.newUploaders(log, func(mirrorIndex int, result *mirrorclient.Result) { signed.results[mirrorIndex] = result })
			uploaders.setTarget(signed)
			l.closedLogUploaders = append(l.closedLogUploaders, uploaders)
			finish(nil)
		})
	})
}

// advanceAbandonedEntries publishes the last seal of an abandoned log once a quorum has cosigned it, so
// that readers end on the same checkpoint as the mirrors.
func (l *leader) advanceAbandonedEntries() {
	for i, log := range l.machine.Logs {
		number := uint16(i + 1)
		last := l.supplements.closedRounds[number]
		if last == nil || log.Seal.Size <= log.CertifiedSize {
			continue
		}
		selected, store := l.selectCosigners(last), l.machine.store.GetLog(number)
		if selected == nil {
			l.fetchCosignatures(number, last)
			continue
		}
		l.startTask(&l.abandonedTask, "publish abandoned entries", func(finish func(error)) {
			runOffLoop(l, func() (record sequencerapi.BatchRecord, err error) {
				record = sequencerapi.BatchRecord{LogNumber: number, Start: log.CertifiedSize, End: log.Seal.Size, IsAbandoned: true}
				subtrees, hashes, err := proveInterval(store, record.Start, last.checkpoint.Checkpoint)
				for side, subtree := range subtrees {
					record.Subtrees[side] = sequencerapi.SignedSubtree{Subtree: subtree, Hash: hashes[side]}
				}
				return record, err
			}, finish, func(record sequencerapi.BatchRecord) {
				var err error
				if record.Ranges, err = listSerialRanges(l.replica.State(), mtc.NewSerial(number, record.Start), mtc.NewSerial(number, record.End)); err != nil {
					finish(err)
					return
				}
				l.revokeAbandonedEntries(&record, last.getEarliestSignedBy(), finish, func() {
					l.commit(&command{Certification: &certification{Record: record, Checkpoint: last.marshalNote(selected)}}, finish)
				})
			})
		})
	}
}

// fetchCosignatures reads the last round of a closed log from the excluded mirrors. They refuse its upload, because
// their pending checkpoint is one that a rollback has lost.
func (l *leader) fetchCosignatures(logNumber uint16, last *round) {
	if l.loop.Monotonic() < last.nextFetch {
		return
	}
	last.nextFetch = l.loop.Monotonic() + lateQueryInterval
	for i, uploader := range l.closedLogUploaders[logNumber-1] {
		if uploader == nil || !uploader.Status().Excluded || last.results[i] != nil {
			continue
		}
		mirror, origin := l.config.Mirrors[i], last.checkpoint.Origin
		mirrorclient.FetchCheckpoint(l.loop, mirror.getMonitoringTransport(), "/"+mtc.OriginHash(origin), origin, mirror.Verifier,
			func(cosigned *mtc.SignedCheckpoint, _ error) {
				if cosigned == nil || cosigned.Checkpoint != last.checkpoint.Checkpoint {
					return
				}
				if signature, err := mirror.Verifier.VerifyCheckpoint(cosigned); err == nil {
					last.results[i] = &mirrorclient.Result{Size: cosigned.Size, CheckpointSignature: signature}
				}
			})
	}
}

func (l *leader) hasHealthyQuorum() bool {
	healthy := make([]bool, len(l.uploaders))
	for i, uploader := range l.uploaders {
		healthy[i] = uploader != nil && uploader.Status().Error == ""
	}
	return l.config.hasQuorum(healthy, l.loop.Now())
}

// isBlockedByMirrorErrors reports whether a round, or the rollback check of a verified history, lacks a quorum because requests to mirrors fail.
func (l *leader) isBlockedByMirrorErrors() bool {
	if l.halted || !l.isActive() || !l.history.isVerified {
		return false
	}
	if !l.check.passed {
		return !l.config.hasQuorum(l.check.answered, l.loop.Now())
	}
	working := make([]bool, len(l.uploaders))
	for i, uploader := range l.uploaders {
		working[i] = uploader != nil && !uploader.IsFailing()
	}
	return l.getOpenRound() != nil && !l.config.hasQuorum(working, l.loop.Now())
}
