package sequencer

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"heliotrope.example/mtca/internal/api/mirrorclient"
	"heliotrope.example/mtca/internal/api/sequencerapi"
	"heliotrope.example/mtca/internal/logstore"
	"heliotrope.example/mtca/internal/sequencer/state"
	"heliotrope.example/mtca/mtc"
)

// round collects the cosignatures for one committed seal (draft-ietf-plants-merkle-tree-certs-09, Section 6.3).
type round struct {
	startTime  time.Duration                 // monotonic
	signedBy   int64                         // a Unix time after the CA's signature on any clock; 0 until the leader's is confirmed
	checkpoint *mtc.SignedCheckpoint         // with the CA's signature only
	subtrees   [2]sequencerapi.SignedSubtree // with the CA's signature only

	// These are parallel to config.Mirrors, with nil until the mirror has responded. The checkpoint's signature comes first.
	checkpointSignatures []*mtc.NoteSignature
	subtreeSignatures    []*[2][]byte

	isComplete  bool // a quorum has cosigned the subtrees
	cancelHedge func()
	nextFetch   time.Duration // see fetchCosignatures
}

// signSeal returns the round that certifies the entries of sealed from start. It runs off the loop, and verifies each
// signature, so that a faulty one is never released.
func (l *leadership) signSeal(log *logstore.Log, sealed state.Seal, start uint64) (*round, error) {
	checkpoint := mtc.Checkpoint{Origin: mtc.LogOrigin(l.ca.ID, log.Number), Size: sealed.Size, Root: sealed.Root}
	subtrees, err := proveSubtrees(log, sequencerapi.CoverBatch(start, sealed.Size), checkpoint)
	if err != nil {
		return nil, err
	}
	noteSignature, err := l.signer.SignCheckpoint(checkpoint, sealed.Timestamp)
	if err != nil {
		return nil, err
	}
	signed := &round{
		checkpoint: &mtc.SignedCheckpoint{Checkpoint: checkpoint, Signatures: []mtc.NoteSignature{noteSignature}}, subtrees: subtrees,
		checkpointSignatures: make([]*mtc.NoteSignature, len(l.config.Mirrors)), subtreeSignatures: make([]*[2][]byte, len(l.config.Mirrors)),
	}
	if _, err := l.signer.Verifier().VerifyCheckpoint(signed.checkpoint); err != nil {
		return nil, err
	}
	for i, proven := range subtrees {
		if proven.Subtree.Size() == 0 {
			continue
		}
		signature, err := l.signer.SignSubtree(checkpoint.Origin, proven.Subtree, proven.Hash)
		if err == nil {
			err = l.signer.Verifier().VerifySubtree(checkpoint.Origin, proven.Subtree, proven.Hash, signature)
		}
		if err != nil {
			return nil, err
		}
		signed.subtrees[i].Cosignatures = []mtc.Cosignature{{CosignerID: l.signer.ID(), Signature: signature}}
	}
	return signed, nil
}

// proveSubtrees returns subtrees with hashes that are proven against the root of a committed tree. It runs off the loop.
func proveSubtrees(log *logstore.Log, subtrees [2]mtc.Subtree, tree mtc.Checkpoint) (proven [2]sequencerapi.SignedSubtree, err error) {
	for i, subtree := range subtrees {
		hash, hashErr := log.Tiles.HashSubtree(subtree)
		proof, proofErr := log.Tiles.ProveConsistency(subtree, tree.Size)
		if err = errors.Join(hashErr, proofErr); err == nil {
			err = mtc.VerifyConsistencyProof(subtree, hash, tree.Size, tree.Root, proof)
		}
		if err != nil {
			return proven, fmt.Errorf("proving subtree %v in the tree of size %d: %w", subtree, tree.Size, err)
		}
		proven[i] = sequencerapi.SignedSubtree{Subtree: subtree, Hash: hash}
	}
	return proven, nil
}

func (r *round) getTarget() mirrorclient.Target {
	return mirrorclient.Target{Checkpoint: r.checkpoint, Subtrees: [2]mtc.Subtree{r.subtrees[0].Subtree, r.subtrees[1].Subtree}}
}

// addCheckpointSignature keeps a mirror's first signature, which has the earliest timestamp.
func (r *round) addCheckpointSignature(mirrorIndex int, signature mtc.NoteSignature) (isFirst bool) {
	if r.checkpointSignatures[mirrorIndex] != nil {
		return false
	}
	r.checkpointSignatures[mirrorIndex] = &signature
	return true
}

// listStoringMirrors returns, for each mirror, whether it has cosigned the checkpoint.
func (r *round) listStoringMirrors() []bool { return listPresent(r.checkpointSignatures) }

// listCosigningMirrors returns, for each mirror, whether it has cosigned the subtrees too.
func (r *round) listCosigningMirrors() []bool { return listPresent(r.subtreeSignatures) }

func listPresent[T any](pointers []*T) []bool {
	isPresent := make([]bool, len(pointers))
	for i, pointer := range pointers {
		isPresent[i] = pointer != nil
	}
	return isPresent
}

// marshalNote returns the checkpoint with the signatures of the CA and the selected mirrors.
func (r *round) marshalNote(selected []bool) []byte {
	note := mtc.SignedCheckpoint{Checkpoint: r.checkpoint.Checkpoint, Signatures: slices.Clone(r.checkpoint.Signatures)}
	for i, signature := range r.checkpointSignatures {
		if selected[i] {
			note.Signatures = append(note.Signatures, *signature)
		}
	}
	return note.Marshal()
}

// buildRecord returns the batch record from start, with the signatures of the CA and the selected mirrors, and without ranges.
func (r *round) buildRecord(logNumber uint16, start uint64, mirrors []Mirror, selected []bool) sequencerapi.BatchRecord {
	record := sequencerapi.BatchRecord{LogNumber: logNumber, Start: start, End: r.checkpoint.Size, Subtrees: r.subtrees}
	for side := range record.Subtrees {
		signed := &record.Subtrees[side]
		signed.Cosignatures = slices.Clone(signed.Cosignatures)
		for i, signatures := range r.subtreeSignatures {
			if selected[i] && signed.Subtree.Size() > 0 {
				signed.Cosignatures = append(signed.Cosignatures, mtc.Cosignature{CosignerID: mirrors[i].Verifier.ID(), Signature: signatures[side]})
			}
		}
		mtc.SortCosignatures(signed.Cosignatures)
	}
	return record
}
