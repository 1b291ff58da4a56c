package sequencer

import (
	"errors"
	"fmt"
	"runtime"
	"time"

	"golang.org/x/sync/errgroup"

	"heliotrope.example/mtca/internal/api/sequencerapi"
	"heliotrope.example/mtca/internal/logstore"
	"heliotrope.example/mtca/internal/raftgroup"
	"heliotrope.example/mtca/internal/rpc"
	"heliotrope.example/mtca/internal/sequencer/state"
	"heliotrope.example/mtca/mtc"
)

// Offline fills the directory of a new replica by applying the commands that a leader proposes in ordinary operation, at times
// that the caller chooses. It has the keys of a quorum of mirrors, and signs for them. It is not safe for concurrent use.
type Offline struct {
	config      Config
	signers     []*mtc.Signer
	store       *logstore.Store
	state       *state.View
	replica     *raftgroup.OfflineReplica
	uncertified *offlineBatch // may be nil
}

// OfflineRound contains the runs that one batch record certifies.
type OfflineRound struct {
	Time time.Time
	Runs []sequencerapi.Run
}

// offlineMachine implements raftgroup.StateMachine.
type offlineMachine struct{ *state.Machine }

func (offlineMachine) SetLeader(bool) {}

// CreateOffline uses Tiles, LandmarkInterval, EvidenceRetention and the part of Raft that raftgroup.CreateOffline names.
// signers contains that of the CA, and then those of a quorum of mirrors.
func CreateOffline(config Config, signers []*mtc.Signer) (_ *Offline, err error) {
	o := &Offline{config: config, signers: signers}
	if o.store, err = logstore.Open(logstore.Options{Tiles: config.Tiles, Logger: config.Raft.Logger}); err != nil {
		return nil, err
	}
	machine := state.NewMachine(state.Options{})
	machine.SetStore(o.store)
	o.state = machine.View()
	config.Raft.StateMachine = offlineMachine{machine}
	if o.replica, err = raftgroup.CreateOffline(config.Raft); err != nil {
		return nil, errors.Join(err, o.store.Close())
	}
	return o, nil
}

func (o *Offline) applyCommand(now time.Time, c *state.Command) error {
	c.Time = now.Unix()
	result, err := o.replica.Apply(rpc.Encode(c))
	if rejection, isRejected := result.(state.Rejection); isRejected {
		return rejection
	}
	return err
}

// offlineBatch contains rounds that are logged, but not yet certified.
type offlineBatch struct {
	rounds         []OfflineRound
	seals          []state.Seal
	certifications []state.Certification
	signing        errgroup.Group // writes certifications
}

// AddRounds logs rounds, and signs them in the background. The next call, or CertifyRounds, certifies them.
func (o *Offline) AddRounds(rounds []OfflineRound) error {
	batch := &offlineBatch{rounds: rounds, seals: make([]state.Seal, len(rounds)), certifications: make([]state.Certification, len(rounds))}
	for index, round := range rounds {
		record := &batch.certifications[index].Record
		record.LogNumber, record.Start = o.state.GetLogNumber(), o.state.GetCurrentLog().Size
		for _, run := range round.Runs {
			if err := o.appendRun(round.Time, &run); err != nil {
				return err
			}
		}
		log := o.state.GetCurrentLog()
		record.End, batch.seals[index] = log.Size, state.Seal{LogNumber: record.LogNumber, Size: log.Size, Root: log.Root}
	}
	if err := o.replica.CommitEntry(); err != nil {
		return err
	}
	var reading errgroup.Group
	reading.SetLimit(runtime.GOMAXPROCS(0))
	reading.Go(o.store.Sync)
	for index := range rounds {
		reading.Go(func() error { return o.completeRecord(&batch.certifications[index].Record) })
	}
	if err := reading.Wait(); err != nil {
		return err
	}
	for index := range rounds {
		batch.signing.Go(func() error { return o.signRecord(&batch.certifications[index].Record) })
	}
	// Each certification replaces the published checkpoint, so only the last one needs a note.
	last := len(rounds) - 1
	batch.signing.Go(func() (err error) {
		batch.certifications[last].Checkpoint, err = o.signNote(rounds[last].Time, batch.seals[last])
		return err
	})
	err := o.CertifyRounds()
	o.uncertified = batch
	return err
}

// CertifyRounds certifies the rounds of the last AddRounds, and allocates the landmarks that are due between them.
func (o *Offline) CertifyRounds() error {
	batch := o.uncertified
	if batch == nil {
		return nil
	}
	o.uncertified = nil
	if err := batch.signing.Wait(); err != nil {
		return err
	}
	for index, round := range batch.rounds {
		err := errors.Join(o.AllocateLandmark(round.Time),
			o.applyCommand(round.Time, &state.Command{Seal: &batch.seals[index]}), o.applyCommand(round.Time, &state.Command{Certification: &batch.certifications[index]}))
		if err != nil {
			return err
		}
	}
	return o.replica.CommitEntry()
}

func (o *Offline) appendRun(now time.Time, run *sequencerapi.Run) error {
	for index := range run.Entries {
		entry := &run.Entries[index]
		entry.Deadline = computeDeadline(entry, now.Unix())
		if entry.Deadline == 0 {
			return fmt.Errorf("entry %d of shard %d would be a null entry at %v", run.FirstSequence+uint64(index), run.Shard, now)
		}
	}
	return o.applyCommand(now, &state.Command{Run: run})
}

// completeRecord adds the subtrees and the ranges to record. It may run concurrently with itself.
func (o *Offline) completeRecord(record *sequencerapi.BatchRecord) (err error) {
	for side, subtree := range sequencerapi.CoverBatch(record.Start, record.End) {
		signed := &record.Subtrees[side]
		signed.Subtree = subtree
		if signed.Hash, err = o.state.GetCurrentStore().Tiles.HashSubtree(signed.Subtree); err != nil {
			return err
		}
	}
	record.Ranges, err = state.ListSerialRanges(o.replica.State(), mtc.NewSerial(record.LogNumber, record.Start), mtc.NewSerial(record.LogNumber, record.End))
	return err
}

// signRecord adds the cosignatures to a complete record. It reads no state.
func (o *Offline) signRecord(record *sequencerapi.BatchRecord) error {
	origin := mtc.LogOrigin(o.signers[0].ID(), record.LogNumber)
	for side := range record.Subtrees {
		signed := &record.Subtrees[side]
		if signed.Subtree.Size() == 0 {
			continue
		}
		for _, signer := range o.signers {
			signature, err := signer.SignSubtree(origin, signed.Subtree, signed.Hash)
			if err != nil {
				return err
			}
			signed.Cosignatures = append(signed.Cosignatures, mtc.Cosignature{CosignerID: signer.ID(), Signature: signature})
		}
		mtc.SortCosignatures(signed.Cosignatures)
	}
	return nil
}

func (o *Offline) signNote(now time.Time, sealed state.Seal) ([]byte, error) {
	note := mtc.SignedCheckpoint{Checkpoint: mtc.Checkpoint{Origin: mtc.LogOrigin(o.signers[0].ID(), sealed.LogNumber), Size: sealed.Size, Root: sealed.Root}}
	for _, signer := range o.signers {
		signature, err := signer.SignCheckpoint(note.Checkpoint, uint64(now.Unix()))
		if err != nil {
			return nil, err
		}
		note.Signatures = append(note.Signatures, signature)
	}
	return note.Marshal(), nil
}

// AllocateLandmark allocates a landmark for the certified entries, if one is due at now.
func (o *Offline) AllocateLandmark(now time.Time) error {
	log := o.state.GetCurrentStore()
	latest, head := o.state.GetLatestLandmark(log.Number), o.state.GetPublished(log.Number)
	if head.Size == latest.Size || latest.GetDelayToNext(now.UnixNano(), o.config.LandmarkInterval) > 0 {
		return nil
	}
	hashes, err := proveLandmark(log, latest.Size, &head)
	if err != nil {
		return err
	}
	return o.applyCommand(now, &state.Command{
		EvidenceRetentionSeconds: max(state.RangeRetentionSeconds, int64(o.config.EvidenceRetention.Seconds())),
		RunningTime:              time.Duration(now.UnixNano()), // The sequencer has had no downtime, and only differences matter.
		Landmark: &sequencerapi.LandmarkRecord{
			LogNumber: log.Number, Number: latest.Number + 1, Size: head.Size, SubtreeHashes: hashes, AllocatedAt: now.UnixNano(),
		},
	})
}

// Close makes the log store and the state durable.
func (o *Offline) Close() error {
	return errors.Join(o.store.Sync(), o.store.Close(), o.replica.Close())
}
