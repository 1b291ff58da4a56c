package sequencer

import (
	"heliotrope.example/mtca/internal/mirror/mirrorclient"
	"heliotrope.example/mtca/internal/sequencer/sequencerapi"
	"heliotrope.example/mtca/mtc"
)

func (l *leader) stopUploaders(shouldStop func(mirrorIndex int) bool) {
	l.certifier.uploaders.stop(shouldStop)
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
			uploaders := l.newUploaders(log, func(mirrorIndex int, config *mirrorclient.Config) {
				config.OnStored = func(_ uint64, signature mtc.NoteSignature) (needsSubtrees bool) {
					signed.addCheckpointSignature(mirrorIndex, signature)
					return false
				}
			})
			for _, uploader := range uploaders {
				if uploader != nil {
					uploader.SetTarget(signed.getTarget())
				}
			}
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
		selected, store := l.config.selectQuorum(last.listStoringMirrors(), l.loop.Now()), l.machine.store.GetLog(number)
		if selected == nil {
			l.fetchCosignatures(number, last)
			continue
		}
		l.startTask(&l.abandonedTask, "publish abandoned entries", func(finish func(error)) {
			runOffLoop(l, func() (record sequencerapi.BatchRecord, err error) {
				record = sequencerapi.BatchRecord{LogNumber: number, Start: log.CertifiedSize, End: log.Seal.Size, IsAbandoned: true}
				record.Subtrees, err = proveSubtrees(store, sequencerapi.CoverBatch(record.Start, record.End), last.checkpoint.Checkpoint)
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
		if uploader == nil || !uploader.Status().Excluded || last.checkpointSignatures[i] != nil {
			continue
		}
		mirror, origin := l.config.Mirrors[i], last.checkpoint.Origin
		mirrorclient.FetchCheckpoint(l.loop, mirror.getMonitoringTransport(), "/"+mtc.OriginHash(origin), origin, mirror.Verifier,
			func(cosigned *mtc.SignedCheckpoint, _ error) {
				if cosigned == nil || cosigned.Checkpoint != last.checkpoint.Checkpoint {
					return
				}
				if signature, err := mirror.Verifier.VerifyCheckpoint(cosigned); err == nil {
					last.addCheckpointSignature(i, signature)
				}
			})
	}
}

// isBlockedByMirrorErrors reports whether a round, or the rollback check of a verified history, lacks a quorum because requests to mirrors fail.
func (l *leader) isBlockedByMirrorErrors() bool {
	if l.halted || !l.isActive() || !l.history.isVerified {
		return false
	}
	if !l.check.passed {
		return !l.config.hasQuorum(l.check.answered, l.loop.Now())
	}
	return l.certifier.isBlockedByMirrorErrors()
}
