package sequencer

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"heliotrope.example/mtca/internal/logstore"
	"heliotrope.example/mtca/internal/mirror/mirrorclient"
	"heliotrope.example/mtca/internal/sequencer/sequencerapi"
	"heliotrope.example/mtca/mtc"
)

// maxOpenRounds bounds the rounds that are signed but not certified.
const maxOpenRounds = 3

// round collects the cosignatures for one committed seal (draft-ietf-plants-merkle-tree-certs-09,
// Section 6.3). It is open until the certified size reaches its own.
type round struct {
	start     uint64 // the end of the previous round, or the certified size
	startTime time.Duration
	// allowsOverlap is false if a node may not understand overlapping rounds, or if this round replaces others. In that case
	// it completes alone, so a mirror that fails at the end of each round cannot prevent progress.
	allowsOverlap bool
	signedBy      int64                         // a Unix time after the CA's signature on any clock; 0 until the leader's is confirmed
	checkpoint    *mtc.SignedCheckpoint         // with the CA's signature only
	subtrees      [2]sequencerapi.SignedSubtree // with the CA's signature only
	results       []*mirrorclient.Result        // parallel to config.Mirrors
}

func (r *round) getTarget() mirrorclient.Target {
	return mirrorclient.Target{Checkpoint: r.checkpoint, Subtrees: [2]mtc.Subtree{r.subtrees[0].Subtree, r.subtrees[1].Subtree}}
}

func (l *leader) listOpenRounds() []*round {
	open := l.rounds
	for len(open) > 0 && open[0].checkpoint.Size <= l.machine.getCurrentLog().CertifiedSize {
		open = open[1:]
	}
	return open
}

// canOverlap reports whether a round may follow the open ones. A slow mirror skips rounds, so a quorum must have stored the last.
func (l *leader) canOverlap(open []*round) bool {
	if len(open) == 0 || len(open) >= maxOpenRounds {
		return false
	}
	last := open[len(open)-1]
	return last.allowsOverlap && l.isStoredByQuorum(last) && l.loop.Monotonic()-open[0].startTime <= l.config.Limits.MaxRoundDuration
}

// selectCosigners returns the mirrors whose cosignatures complete r, or nil.
func (l *leader) selectCosigners(r *round) []bool {
	cosigned := make([]bool, len(r.results))
	for i, result := range r.results {
		cosigned[i] = result != nil
	}
	return l.config.selectQuorum(cosigned, l.loop.Now())
}

// isFirstRoundLost reports whether the first of the open rounds is unlikely to be certified. If a later round overtakes it,
// a mirror that stored it has failed, and the others may have skipped it.
func (l *leader) isFirstRoundLost(open []*round) bool {
	if len(open) == 0 {
		return false
	}
	isComplete := func(r *round) bool { return l.selectCosigners(r) != nil }
	return open[0].start != l.machine.getCurrentLog().CertifiedSize || slices.ContainsFunc(open[1:], isComplete) && !isComplete(open[0])
}

// advanceSigning signs the last seal and hands it to the mirrors. The seal comes from the applied
// state, so it is committed (I1), and a deposed leader can only repeat a true statement.
//
// The new round follows the open ones if it can, and otherwise replaces them all.
func (l *leader) advanceSigning() {
	log, open := *l.machine.getCurrentLog(), l.listOpenRounds()
	isSigned, isLost := len(l.rounds) > 0 && l.rounds[len(l.rounds)-1].checkpoint.Size == log.Seal.Size, l.isFirstRoundLost(open)
	if log.Seal.Size == 0 || isSigned && !isLost {
		return
	}
	start, isReplacement := log.CertifiedSize, len(open) > 0
	if !isLost && l.canOverlap(open) {
		start, isReplacement = open[len(open)-1].checkpoint.Size, false
	}
	isOutdated, cover := l.hasOutdatedNode(), sequencerapi.CoverBatch
	if isOutdated {
		cover = sequencerapi.CoverWithPair
	}
	l.startTask(&l.signTask, "sign", func(finish func(error)) {
		runOffLoop(l, func() (*round, error) { return l.signSeal(l.log, log.Seal, start, cover) }, finish, func(signed *round) {
			signed.results = make([]*mirrorclient.Result, len(l.config.Mirrors))
			signed.startTime, signed.allowsOverlap = l.loop.Monotonic(), !isOutdated && !isReplacement
			if l.rounds = l.listOpenRounds(); isReplacement && len(l.rounds) > 0 {
				l.logger.Debug("replacing the open rounds", "count", len(l.rounds), "size", log.Seal.Size)
				signed.startTime, l.rounds = l.rounds[0].startTime, nil // If they had stalled, admission stays closed.
			} else if len(l.rounds) > 0 {
				l.logger.Debug("overlapping a round", "size", log.Seal.Size)
			}
			l.rounds = append(l.rounds, signed)
			l.stopUploaders(func(i int) bool { return l.config.Mirrors[i].isRetired(l.loop.Now()) })
			finish(nil)
		})
	})
}

// signSeal runs off the loop. It verifies each signature, so that a faulty one is never released.
func (l *leader) signSeal(log *logstore.Log, sealed seal, start uint64, cover func(start, end uint64) [2]mtc.Subtree) (*round, error) {
	ca, err := l.findSigningAuthority(log.Number)
	if err != nil {
		return nil, err
	}
	checkpoint, subtrees := mtc.Checkpoint{Origin: ca.FormatOrigin(log.Number), Size: sealed.Size, Root: sealed.Root}, cover(start, sealed.Size)
	hashes, err := proveSubtrees(log, subtrees, checkpoint)
	if err != nil {
		return nil, err
	}
	noteSignature, err := ca.signer.SignCheckpoint(checkpoint, sealed.Timestamp)
	if err != nil {
		return nil, err
	}
	signed := &round{
		start:      start,
		checkpoint: &mtc.SignedCheckpoint{Checkpoint: checkpoint, Signatures: []mtc.NoteSignature{noteSignature}},
	}
	if _, err := ca.VerifyCheckpoint(signed.checkpoint); err != nil {
		return nil, err
	}
	for i, subtree := range subtrees {
		signed.subtrees[i] = sequencerapi.SignedSubtree{Subtree: subtree, Hash: hashes[i]}
		if subtree.Size() == 0 {
			continue
		}
		signature, err := ca.signer.SignSubtree(checkpoint.Origin, subtree, hashes[i])
		if err == nil {
			err = ca.VerifySubtree(checkpoint.Origin, subtree, hashes[i], signature)
		}
		if err != nil {
			return nil, err
		}
		signed.subtrees[i].Cosignatures = []mtc.Cosignature{{CosignerID: ca.ID(), Signature: signature}}
	}
	return signed, nil
}

// proveSubtrees returns the hashes of subtrees, proven against the root of a committed tree. It runs off the loop.
func proveSubtrees(log *logstore.Log, subtrees [2]mtc.Subtree, tree mtc.Checkpoint) (hashes [2]mtc.Hash, err error) {
	for i, subtree := range subtrees {
		hash, hashErr := log.Tiles.HashSubtree(subtree)
		proof, proofErr := log.Tiles.ProveConsistency(subtree, tree.Size)
		if err = errors.Join(hashErr, proofErr); err == nil {
			err = mtc.VerifyConsistencyProof(subtree, hash, tree.Size, tree.Root, proof)
		}
		if err != nil {
			return hashes, fmt.Errorf("proving subtree %v in the tree of size %d: %w", subtree, tree.Size, err)
		}
		hashes[i] = hash
	}
	return hashes, nil
}

// advanceCertification commits the batch record of the first open round once a quorum has cosigned (I4), and its late
// entries are revoked.
func (l *leader) advanceCertification() {
	log, open := l.machine.getCurrentLog(), l.listOpenRounds()
	if len(open) == 0 {
		return
	}
	current, size := open[0], open[0].checkpoint.Size
	if current.start != log.CertifiedSize || size < log.Seal.Size && !current.allowsOverlap || l.getCheckedSize() < size {
		return
	}
	selected := l.selectCosigners(current)
	if selected == nil {
		return
	}
	l.startTask(&l.certifyTask, "certify", func(finish func(error)) {
		certified, err := l.buildCertification(current, selected)
		if err != nil {
			finish(err)
			return
		}
		proposed := &command{Certification: certified}
		if current.allowsOverlap && (size < log.Seal.Size || l.sealTask.running) {
			proposed = &command{EarlierCertification: certified}
		}
		l.offers.addCompletion(selected, l.loop.Monotonic()-current.startTime)
		l.commit(proposed, func(err error) {
			if err == nil {
				l.metrics.roundSeconds.Observe((l.loop.Monotonic() - current.startTime).Seconds())
			}
			finish(err)
		})
	})
}

func (l *leader) buildCertification(current *round, selected []bool) (*certification, error) {
	record := sequencerapi.BatchRecord{LogNumber: l.log.Number, Start: current.start, End: current.checkpoint.Size, Subtrees: current.subtrees}
	note := mtc.SignedCheckpoint{Checkpoint: current.checkpoint.Checkpoint, Signatures: slices.Clone(current.checkpoint.Signatures)}
	for i, result := range current.results {
		if !selected[i] {
			continue
		}
		note.Signatures = append(note.Signatures, result.CheckpointSignature)
		for side, signature := range result.SubtreeSignatures {
			if subtree := &record.Subtrees[side]; subtree.Subtree.Size() > 0 {
				added := mtc.Cosignature{CosignerID: l.config.Mirrors[i].Verifier.ID(), Signature: signature}
				subtree.Cosignatures = append(slices.Clip(subtree.Cosignatures), added)
				mtc.SortCosignatures(subtree.Cosignatures)
			}
		}
	}
	var err error
	record.Ranges, err = listSerialRanges(l.replica.State(), mtc.NewSerial(record.LogNumber, record.Start), mtc.NewSerial(record.LogNumber, record.End))
	return &certification{Record: record, Checkpoint: note.Marshal(), Root: note.Root}, err
}
