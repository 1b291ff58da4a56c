package sequencer

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"heliotrope.example/mtca/internal/api/mirrorclient"
	"heliotrope.example/mtca/internal/rpc"
	"heliotrope.example/mtca/internal/sequencer/leadertask"
	"heliotrope.example/mtca/internal/sequencer/state"
	"heliotrope.example/mtca/mtc"
)

const (
	// maxOpenRounds bounds the rounds that are signed but not certified, unless they have stalled.
	maxOpenRounds = 3
	// A round may always have the entries of backlogRoundTime at the current rate, so that rounds keep up at any distance.
	backlogRoundTime = 1500 * time.Millisecond
)

// certifier turns the entries of the current log into batch records. A round has four steps:
//
//  1. Seal. Another replica confirms the root (I2), and Raft commits it.
//  2. Sign. Once the seal is recorded outside the group, the CA signs its checkpoint and a subtree (I1).
//  3. Collect. Each mirror stores the entries and cosigns the checkpoint, and then the subtree (I3).
//  4. Certify. The first quorum's cosignatures are committed as the batch record (I4).
//
// Rounds are pipelined. The next one is sealed so early that it is signed about when a quorum has stored the entries of the last,
// and so the mirrors receive one upload after another. At most two rounds await that quorum. A mirror still has only one upload
// in progress, so no queue forms, and a slow mirror skips to the newest round.
//
// A round that some mirrors have skipped may never get a quorum. It need not: rounds are cumulative. The subtree of each
// starts at or before the size that was certified when it was signed, so its record certifies the entries of all
// earlier rounds too. Progress therefore depends only on the last round, and that reaches every mirror, because no further
// one starts beyond maxOpenRounds.
//
// Nothing here survives the leadership. A new leader signs the last seal, and so covers all rounds that were open.
type certifier struct {
	*leadership
	scheduler *runScheduler
	uploaders mirrorUploaders
	pacer     *uploadPacer
	// rounds ascend by size, up to the size of the last seal. All but the last are open, or were when that was signed.
	rounds []*round
	// initialSize is that of the log at the start of the leadership. Every seal covers it, because a lost history may have signed it.
	initialSize uint64
	// backlogTime is that of the first seal in a row that left entries unsealed, or nil.
	backlogTime *time.Duration

	sealTask, signTask, certifyTask leadertask.Task
}

// newCertifier passes the configuration of each uploader to setClaimCallbacks, which sets OnAhead and OnInconsistent.
func newCertifier(l *leadership, setClaimCallbacks func(mirrorIndex int, config *mirrorclient.Config)) *certifier {
	c := &certifier{leadership: l, scheduler: newRunScheduler(l), initialSize: l.state.GetCurrentLog().Size}
	c.uploaders = l.newUploaders(l.log, func(mirrorIndex int, config *mirrorclient.Config) {
		config.OnStored = func(size uint64, signature mtc.NoteSignature) bool {
			return c.recordStored(mirrorIndex, size, signature)
		}
		config.OnCosigned = func(result mirrorclient.Result) { c.recordCosigned(mirrorIndex, &result) }
		setClaimCallbacks(mirrorIndex, config)
	})
	c.pacer = newUploadPacer(c.uploaders)
	return c
}

// getLastRound returns the last signed round, or nil.
func (c *certifier) getLastRound() *round {
	if len(c.rounds) == 0 {
		return nil
	}
	return c.rounds[len(c.rounds)-1]
}

// listOpenRounds returns the signed rounds beyond the certified size.
func (c *certifier) listOpenRounds() []*round {
	open := c.rounds
	for len(open) > 0 && open[0].checkpoint.Size <= c.state.GetCurrentLog().CertifiedSize {
		open = open[1:]
	}
	return open
}

// findRound returns the round of size, or nil if it has been dropped.
func (c *certifier) findRound(size uint64) *round {
	if i := slices.IndexFunc(c.rounds, func(r *round) bool { return r.checkpoint.Size == size }); i >= 0 {
		return c.rounds[i]
	}
	return nil
}

// getOpenDuration returns the age of the oldest open round, or 0.
func (c *certifier) getOpenDuration() time.Duration {
	if open := c.listOpenRounds(); len(open) > 0 {
		return c.loop.Monotonic() - open[0].startTime
	}
	return 0
}

func (c *certifier) isLastSealSigned() bool {
	last, sealedSize := c.getLastRound(), c.state.GetCurrentLog().Seal.Size
	return sealedSize == 0 || last != nil && last.checkpoint.Size == sealedSize
}

// advanceSealing starts a round. mirrorSize is the size of the largest checkpoint that a mirror
// had before this leadership.
func (c *certifier) advanceSealing(mirrorSize uint64) {
	log := c.state.GetCurrentLog()
	if log.Size <= max(log.Seal.Size, log.CertifiedSize) || c.sealTask.IsRunning() || !c.scheduler.requestSeal() {
		return
	}
	// Mirrors reject a seal below a checkpoint that they have, so its round could never complete.
	if log.Seal.Size > log.CertifiedSize && log.Seal.Size >= mirrorSize && !c.canOverlap() {
		return
	}
	c.StartTask(&c.sealTask, "seal", func(finish func(error)) {
		proposed, err := c.selectSeal()
		if err != nil {
			finish(err)
			return
		}
		c.scheduler.recordSeal()
		c.commitConfirmed(proposed, &state.Command{Seal: proposed}, finish)
	})
}

// selectSeal returns the tree of all entries, or of the first runs of a backlog. Readers and shards then work on one part of that
// while the mirrors receive the next. The deadlines permit that for MaxRoundDuration, after which a seal covers all the rest.
func (c *certifier) selectSeal() (*state.Seal, error) {
	log, now, maxDuration := c.state.GetCurrentLog(), c.loop.Monotonic(), c.config.Limits.MaxRoundDuration
	selected := &state.Seal{LogNumber: c.log.Number, Size: log.Size, Root: log.Root}
	limit := max(log.Seal.Size, c.initialSize) + max(c.config.Limits.BacklogRoundEntries, c.scheduler.estimateEntryCount(backlogRoundTime))
	if log.Size <= limit || c.getOpenDuration() > maxDuration || c.backlogTime != nil && now > *c.backlogTime+maxDuration {
		c.backlogTime = nil
		return selected, nil
	}
	c.backlogTime = cmp.Or(c.backlogTime, &now)
	// A batch record contains whole runs, because a restore takes the shards' high-water marks from it.
	last := mtc.NewSerial(c.log.Number, limit-1)
	runs, err := state.ListSerialRanges(c.replica.State(), last, last+1)
	if err == nil && len(runs) > 0 {
		selected.Size = min(runs[0].FirstSerial.Index()+runs[0].Count, log.Size)
		selected.Root, err = c.log.Tiles.Root(selected.Size)
	}
	return selected, err
}

// canOverlap reports whether a round may start while the last seal is not certified. Stalled rounds permit that too, so that
// the entries behind them are signed before their deadlines. The leader admits no more runs then, which bounds those rounds.
func (c *certifier) canOverlap() bool {
	if !c.isLastSealSigned() {
		return false
	}
	isStored := func(signed *round) bool { return c.config.canCertify(signed.listStoringMirrors(), c.loop.Now()) }
	switch open := c.listOpenRounds(); {
	case c.getOpenDuration() > c.config.Limits.MaxRoundDuration:
		return true
	case len(open) >= maxOpenRounds:
		return false
	case isStored(c.getLastRound()):
		return true
	default:
		return (len(open) < 2 || isStored(open[len(open)-2])) && c.scheduler.requestEarlySeal(c.getLastRound())
	}
}

// signLastSeal signs the last seal and gives it to the mirrors. The seal comes from the applied state, so it is
// committed (I1). The caller has recorded it, so a deposed leader can only repeat a true statement.
func (c *certifier) signLastSeal() {
	log := c.state.GetCurrentLog()
	c.StartTask(&c.signTask, "sign", func(finish func(error)) {
		leadertask.RunOffLoop(c.Runner, func() (*round, error) { return c.signSeal(c.log, log.Seal, log.CertifiedSize) }, finish, func(signed *round) {
			signed.startTime = c.loop.Monotonic()
			c.scheduler.recordSigned()
			c.rounds = append(c.listOpenRounds(), signed)
			if len(c.rounds) > 1 {
				c.logger.Debug("overlapping a round", "size", log.Seal.Size)
			}
			c.pacer.addRound(signed)
			signed.cancelHedge = c.After(c.pacer.hedgeDelay, c.advanceUploads)
			finish(nil)
		})
	})
}

// advanceUploads gives the last round to the standby mirrors if the active ones are late, or no further round has followed.
func (c *certifier) advanceUploads() {
	now, last := c.loop.Monotonic(), c.getLastRound()
	isLate := func(open *round) bool { return !open.isComplete && now >= open.startTime+c.pacer.hedgeDelay }
	if last != nil && (now >= last.startTime+standbyInterval || slices.ContainsFunc(c.listOpenRounds(), isLate)) {
		c.pacer.resumeUploads(now)
	}
}

// recordStored implements mirrorclient.Config.OnStored.
func (c *certifier) recordStored(mirrorIndex int, size uint64, signature mtc.NoteSignature) (needsSubtrees bool) {
	stored := c.findRound(size)
	if stored == nil || !c.IsActive() {
		return false
	}
	hadQuorum := c.config.hasQuorum(stored.listStoringMirrors(), c.loop.Now())
	if stored.addCheckpointSignature(mirrorIndex, signature) {
		if !hadQuorum && c.config.hasQuorum(stored.listStoringMirrors(), c.loop.Now()) {
			c.scheduler.recordStored(stored)
		}
		c.postChange()
	}
	return !stored.isComplete && size > c.state.GetCurrentLog().CertifiedSize
}

// recordCosigned implements mirrorclient.Config.OnCosigned.
func (c *certifier) recordCosigned(mirrorIndex int, result *mirrorclient.Result) {
	cosigned := c.findRound(result.Size)
	if cosigned == nil || !c.IsActive() {
		return
	}
	cosigned.subtreeSignatures[mirrorIndex] = &result.SubtreeSignatures
	if selected := c.selectCosigners(cosigned); selected != nil && !cosigned.isComplete {
		cosigned.isComplete = true
		cosigned.cancelHedge()
		c.pacer.recordCompletion(selected, c.loop.Monotonic()-cosigned.startTime)
	}
	c.postChange()
}

// selectCosigners returns a quorum of the mirrors that have cosigned the checkpoint and subtrees of signed, or nil.
func (c *certifier) selectCosigners(signed *round) []bool {
	return c.config.selectQuorum(signed.listCosigningMirrors(), c.loop.Now())
}

// advanceCertification commits the batch record of the newest round that a quorum has cosigned (I4). The late entries
// below checkedSize are revoked.
func (c *certifier) advanceCertification(checkedSize uint64) {
	for i, open := range slices.Backward(c.listOpenRounds()) {
		selected := c.selectCosigners(open)
		if selected == nil || open.checkpoint.Size > checkedSize {
			continue
		}
		c.StartTask(&c.certifyTask, "certify", func(finish func(error)) {
			if i > 0 {
				c.logger.Debug("certifying earlier rounds with a later one", "count", i, "size", open.checkpoint.Size)
			}
			c.commitRecord(open, selected, finish)
		})
		return
	}
}

func (c *certifier) commitRecord(complete *round, selected []bool, done func(error)) {
	record := complete.buildRecord(c.log.Number, c.state.GetCurrentLog().CertifiedSize, c.config.Mirrors, selected)
	var err error
	record.Ranges, err = state.ListSerialRanges(c.replica.State(), mtc.NewSerial(record.LogNumber, record.Start), mtc.NewSerial(record.LogNumber, record.End))
	if err != nil {
		done(err)
		return
	}
	certified := &state.Certification{Record: record, Checkpoint: complete.marshalNote(selected), Root: complete.checkpoint.Root}
	c.commit(&state.Command{Certification: certified}, func(err error) {
		if err == nil {
			c.metrics.roundSeconds.Observe((c.loop.Monotonic() - complete.startTime).Seconds())
		}
		done(err)
	})
}

// checkProgress returns rpc.ErrOverloaded if the open rounds have stalled (I6).
func (c *certifier) checkProgress() error {
	duration := c.getOpenDuration()
	isHealthy := func(uploader *mirrorclient.Uploader) bool { return uploader.Status().Error == "" }
	if duration > c.config.Limits.MaxRoundDuration || duration > quorumLossDelay && !c.config.canCertify(c.uploaders.selectMirrors(isHealthy), c.loop.Now()) {
		return fmt.Errorf("%w: fewer than %d mirrors have cosigned size %d within %v",
			rpc.ErrOverloaded, c.config.MirrorQuorum, c.listOpenRounds()[0].checkpoint.Size, duration.Round(time.Second))
	}
	return nil
}

// isBlockedByMirrorErrors reports whether an open round is missing a quorum because requests to mirrors fail.
func (c *certifier) isBlockedByMirrorErrors() bool {
	isWorking := func(uploader *mirrorclient.Uploader) bool { return !uploader.IsFailing() }
	return len(c.listOpenRounds()) > 0 && !c.config.canCertify(c.uploaders.selectMirrors(isWorking), c.loop.Now())
}
