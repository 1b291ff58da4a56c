package sequencer

import (
	"heliotrope.example/mtca/internal/api/mirrorclient"
	"heliotrope.example/mtca/internal/api/sequencerapi"
	"heliotrope.example/mtca/internal/sequencer/leadertask"
	"heliotrope.example/mtca/internal/sequencer/state"
	"heliotrope.example/mtca/mtc"
)

// closedLogPublisher offers the last seal of each closed log to the mirrors, so that a new mirror, or one that has lost its
// disk, receives those logs too. If the log was closed before that seal was certified, it also publishes the abandoned entries.
type closedLogPublisher struct {
	*leadership
	recorder  *sealRecorder
	deadlines *deadlineChecker

	uploaders  []mirrorUploaders // log number n has index n-1
	lastRounds map[uint16]*round // by log number

	signTask, abandonedTask leadertask.Task
}

// advanceUploads signs the last seal of the first closed log without uploaders, and starts those.
func (p *closedLogPublisher) advanceUploads() {
	log := p.state.GetStore(uint16(len(p.uploaders) + 1))
	if log == p.log {
		return
	}
	sealed := p.state.GetLog(log.Number).Seal
	if sealed.Size == 0 {
		p.uploaders = append(p.uploaders, nil)
		return
	}
	if !p.recorder.advanceSealRecord(&p.signTask, log) {
		return
	}
	p.StartTask(&p.signTask, "sign closed log", func(finish func(error)) {
		leadertask.RunOffLoop(p.Runner, func() (*round, error) { return p.signSeal(log, sealed, sealed.Size) }, finish, func(signed *round) {
			p.lastRounds[log.Number] = signed
			uploaders := p.newUploaders(log, func(mirrorIndex int, config *mirrorclient.Config) {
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
			p.uploaders = append(p.uploaders, uploaders)
			finish(nil)
		})
	})
}

// advanceAbandonedEntries publishes the last seal of an abandoned log once a quorum has cosigned it, so
// that readers end on the same checkpoint as the mirrors.
func (p *closedLogPublisher) advanceAbandonedEntries() {
	for i, log := range p.state.ListLogs() {
		number := uint16(i + 1)
		last := p.lastRounds[number]
		if last == nil || log.Seal.Size <= log.CertifiedSize {
			continue
		}
		selected, store := p.config.selectQuorum(last.listStoringMirrors(), p.loop.Now()), p.state.GetStore(number)
		if selected == nil {
			p.fetchCosignatures(number, last)
			continue
		}
		p.StartTask(&p.abandonedTask, "publish abandoned entries", func(finish func(error)) {
			leadertask.RunOffLoop(p.Runner, func() (record sequencerapi.BatchRecord, err error) {
				record = sequencerapi.BatchRecord{LogNumber: number, Start: log.CertifiedSize, End: log.Seal.Size, IsAbandoned: true}
				record.Subtrees, err = proveSubtrees(store, sequencerapi.CoverBatch(record.Start, record.End), last.checkpoint.Checkpoint)
				return record, err
			}, finish, func(record sequencerapi.BatchRecord) {
				var err error
				if record.Ranges, err = state.ListSerialRanges(p.replica.State(), mtc.NewSerial(number, record.Start), mtc.NewSerial(number, record.End)); err != nil {
					finish(err)
					return
				}
				p.deadlines.revokeAbandonedEntries(&record, last.getEarliestSignedBy(), finish, func() {
					p.commit(&state.Command{Certification: &state.Certification{Record: record, Checkpoint: last.marshalNote(selected)}}, finish)
				})
			})
		})
	}
}

// fetchCosignatures reads the last round of a closed log from the excluded mirrors. They reject its upload, because
// their pending checkpoint is one that a rollback has lost.
func (p *closedLogPublisher) fetchCosignatures(logNumber uint16, last *round) {
	if p.loop.Monotonic() < last.nextFetch {
		return
	}
	last.nextFetch = p.loop.Monotonic() + lateQueryInterval
	for i, uploader := range p.uploaders[logNumber-1] {
		if uploader == nil || !uploader.Status().Excluded || last.checkpointSignatures[i] != nil {
			continue
		}
		mirror, origin := p.config.Mirrors[i], last.checkpoint.Origin
		mirrorclient.FetchCheckpoint(p.loop, mirror.getMonitoringTransport(), "/"+mtc.OriginHash(origin), origin, mirror.Verifier,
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
