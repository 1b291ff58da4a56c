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

// round collects the cosignatures for one committed seal (draft-ietf-plants-merkle-tree-certs-09,
// Section 6.3).
type round struct {
	start      uint64 // the certified size when the round began
	startTime  time.Duration
	signedBy   int64                         // a Unix time after the CA's signature on any clock; 0 until the leader's is confirmed
	checkpoint *mtc.SignedCheckpoint         // with the CA's signature only
	subtrees   [2]sequencerapi.SignedSubtree // with the CA's signature only
	results    []*mirrorclient.Result        // parallel to config.Mirrors
	nextFetch  time.Duration                 // see fetchCosignatures
}

// getOpenRound returns the last signed round unless it is certified, and otherwise nil.
func (l *leader) getOpenRound() *round {
	if l.round == nil || l.round.checkpoint.Size <= l.machine.getCurrentLog().CertifiedSize {
		return nil
	}
	return l.round
}

// advanceSigning signs the last seal and hands it to the mirrors. The seal comes from the applied
// state, so it is committed (I1). It is recorded too, so a deposed leader can only repeat a true statement.
func (l *leader) advanceSigning() {
	log := *l.machine.getCurrentLog()
	if log.Seal.Size == 0 || l.round != nil && l.round.checkpoint.Size == log.Seal.Size || !l.advanceSealRecord(&l.signTask, l.log) {
		return
	}
	l.startTask(&l.signTask, "sign", func(finish func(error)) {
		runOffLoop(l, func() (*round, error) { return l.signSeal(l.log, log.Seal, log.CertifiedSize) }, finish, func(signed *round) {
			signed.startTime = l.loop.Monotonic()
			if replaced := l.getOpenRound(); replaced != nil {
				signed.startTime = replaced.startTime // If it has stalled, admission stays closed.
			}
			l.round = signed
			l.stopUploaders(func(i int) bool { return l.config.Mirrors[i].isRetired(l.loop.Now()) })
			l.uploaders.setTarget(signed)
			finish(nil)
		})
	})
}

// signSeal runs off the loop. It verifies each signature, so that a faulty one is never released.
func (l *leader) signSeal(log *logstore.Log, sealed seal, start uint64) (*round, error) {
	checkpoint := mtc.Checkpoint{Origin: mtc.LogOrigin(l.ca.ID, log.Number), Size: sealed.Size, Root: sealed.Root}
	subtrees, hashes, err := proveInterval(log, start, checkpoint)
	if err != nil {
		return nil, err
	}
	noteSignature, err := l.signer.SignCheckpoint(checkpoint, sealed.Timestamp)
	if err != nil {
		return nil, err
	}
	signed := &round{
		start: start, results: make([]*mirrorclient.Result, len(l.config.Mirrors)),
		checkpoint: &mtc.SignedCheckpoint{Checkpoint: checkpoint, Signatures: []mtc.NoteSignature{noteSignature}},
	}
	if _, err := l.signer.Verifier().VerifyCheckpoint(signed.checkpoint); err != nil {
		return nil, err
	}
	for i, subtree := range subtrees {
		signed.subtrees[i] = sequencerapi.SignedSubtree{Subtree: subtree, Hash: hashes[i]}
		if subtree.Size() == 0 {
			continue
		}
		signature, err := l.signer.SignSubtree(checkpoint.Origin, subtree, hashes[i])
		if err == nil {
			err = l.signer.Verifier().VerifySubtree(checkpoint.Origin, subtree, hashes[i], signature)
		}
		if err != nil {
			return nil, err
		}
		signed.subtrees[i].Cosignatures = []mtc.Cosignature{{CosignerID: l.signer.ID(), Signature: signature}}
	}
	return signed, nil
}

// proveInterval returns the subtrees that cover the entries of a committed tree from start, with
// hashes that are proven against its root. It runs off the loop.
func proveInterval(log *logstore.Log, start uint64, tree mtc.Checkpoint) (subtrees [2]mtc.Subtree, hashes [2]mtc.Hash, err error) {
	subtrees[0], subtrees[1] = mtc.CoverInterval(start, tree.Size)
	for i, subtree := range subtrees {
		hash, hashErr := log.Tiles.HashSubtree(subtree)
		proof, proofErr := log.Tiles.ProveConsistency(subtree, tree.Size)
		if err = errors.Join(hashErr, proofErr); err == nil {
			err = mtc.VerifyConsistencyProof(subtree, hash, tree.Size, tree.Root, proof)
		}
		if err != nil {
			return subtrees, hashes, fmt.Errorf("proving subtree %v in the tree of size %d: %w", subtree, tree.Size, err)
		}
		hashes[i] = hash
	}
	return subtrees, hashes, nil
}

// advanceCertification commits the batch record of the round once a quorum has cosigned (I4), and its late
// entries are revoked.
func (l *leader) advanceCertification() {
	log, current := l.machine.getCurrentLog(), l.round
	if current == nil || current.checkpoint.Size != log.Seal.Size || log.Seal.Size == log.CertifiedSize || l.getCheckedSize() < log.Seal.Size {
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
		l.commit(&command{Certification: certified}, func(err error) {
			if err == nil {
				l.metrics.roundSeconds.Observe((l.loop.Monotonic() - current.startTime).Seconds())
			}
			finish(err)
		})
	})
}

// selectCosigners returns a quorum of the mirrors that have cosigned current, or nil.
func (l *leader) selectCosigners(current *round) []bool {
	cosigned := make([]bool, len(current.results))
	for i, result := range current.results {
		cosigned[i] = result != nil
	}
	return l.config.selectQuorum(cosigned, l.loop.Now())
}

// marshalNote returns the checkpoint with the signatures of the CA and the selected mirrors.
func (r *round) marshalNote(selected []bool) []byte {
	note := mtc.SignedCheckpoint{Checkpoint: r.checkpoint.Checkpoint, Signatures: slices.Clone(r.checkpoint.Signatures)}
	for i, result := range r.results {
		if selected[i] {
			note.Signatures = append(note.Signatures, result.CheckpointSignature)
		}
	}
	return note.Marshal()
}

func (l *leader) buildCertification(current *round, selected []bool) (*certification, error) {
	record := sequencerapi.BatchRecord{LogNumber: l.log.Number, Start: current.start, End: current.checkpoint.Size, Subtrees: current.subtrees}
	for i, result := range current.results {
		if !selected[i] {
			continue
		}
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
	return &certification{Record: record, Checkpoint: current.marshalNote(selected)}, err
}
