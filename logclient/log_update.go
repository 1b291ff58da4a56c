package logclient

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"heliotrope.example/mtca/mtc"
	"heliotrope.example/mtca/verify"
)

// minPrunedAge is the age of a landmark's expiry from which its tiles may be pruned. Logs keep an entry for at
// least 35 days after its own expiry, which is up to 7 days before that of its landmark.
const minPrunedAge = (35 - 7) * 24 * time.Hour

// logUpdate brings one log of a snapshot to a verified checkpoint.
type logUpdate struct {
	*snapshotUpdate
	client     *Client
	logNumber  uint16
	checkpoint mtc.Checkpoint
	previous   logSnapshot
}

// run returns the log's new state. landmarks has the form of FetchLandmarks.
func (u *logUpdate) run(ctx context.Context, landmarks []mtc.Landmark, landmarkLimit int) (logSnapshot, error) {
	// The landmarks of a snapshot without a revocation list were not signed, so they are not kept.
	if extended := u.appendPreviousLandmarks(landmarks); !u.previousTime.IsZero() && u.checkLandmarks(extended) == nil {
		landmarks = extended
	}
	// Previous landmarks that were forged, or that a rolled back CA has forgotten, must not block all later
	// updates, and with them revocations. Every hash is still checked against the checkpoint.
	changeError := u.checkLandmarks(landmarks)
	if changeError != nil && u.checkpoint.Size <= u.previous.state.Size && !u.hasLaterList {
		return logSnapshot{}, changeError
	}
	tree := u.client.NewTree(u.checkpoint)
	consistencyError := u.checkPreviousHashes(ctx, tree)
	if consistencyError != nil && (!errors.Is(consistencyError, ErrNotFound) || !u.mayBePruned()) {
		return logSnapshot{}, consistencyError
	}
	landmarks = landmarks[:min(len(landmarks), 1+landmarkLimit)]
	for len(landmarks) > 1 && landmarks[len(landmarks)-1].Size > u.checkpoint.Size {
		landmarks = landmarks[:len(landmarks)-1]
	}
	subtrees := u.listSubtrees(landmarks)

	// Copy the hashes that the previous snapshot has, and fetch those from the
	// first landmark that it is missing.
	previousHashes := make(map[mtc.Subtree]mtc.Hash, len(u.previous.subtrees))
	for _, subtree := range u.previous.subtrees {
		previousHashes[subtree.Subtree()] = subtree.Hash
	}
	for i := range subtrees {
		var isKnown bool
		if subtrees[i].Hash, isKnown = previousHashes[subtrees[i].Subtree()]; !isKnown && subtrees[i].Start < subtrees[i].End {
			if err := u.fetchHashes(ctx, tree, landmarks[i/2:], subtrees[i/2*2:]); err != nil {
				return logSnapshot{}, err
			}
			break
		}
	}
	// No certificate can use an empty subtree.
	subtrees = slices.DeleteFunc(subtrees, func(s verify.TrustedSubtree) bool { return s.Start == s.End })
	state := verify.LogState{
		LogNumber: u.logNumber, Size: u.checkpoint.Size, Root: u.checkpoint.Root,
		Expiry: landmarks[len(landmarks)-1].Expiry, Checksum: verify.ChecksumSubtrees(subtrees),
	}
	u.reportWarning(u.OnChangedLandmarks, u.logNumber, changeError)
	u.reportWarning(u.OnPrunedCheckpoint, u.logNumber, consistencyError)
	return logSnapshot{state, subtrees}, nil
}

// appendPreviousLandmarks returns landmarks followed by the later ones of the previous snapshot, which the list
// of a cache or a lagging reader is missing.
func (u *logUpdate) appendPreviousLandmarks(landmarks []mtc.Landmark) []mtc.Landmark {
	extended, servedCount := slices.Clone(landmarks), len(landmarks)
	for _, old := range u.previous.subtrees {
		switch last := &extended[len(extended)-1]; {
		case old.End <= last.Size:
		case old.Landmark == last.Number+1:
			extended = append(extended, mtc.Landmark{Number: old.Landmark, Size: old.End, Expiry: max(last.Expiry, u.previous.state.Expiry)})
		case old.Landmark == last.Number && len(extended) > servedCount:
			last.Size = old.End
		}
	}
	return extended
}

// mayBePruned reports whether the previous checkpoint is so old that a server need not have its tiles.
func (u *logUpdate) mayBePruned() bool {
	expiry := time.Unix(int64(min(u.previous.state.Expiry, math.MaxInt64/2)), 0)
	if u.previous.state.Expiry == 0 { // The log had no landmark.
		expiry = u.previousTime
	}
	return len(u.previous.subtrees) == 0 && u.landmarkTime.Sub(expiry) > minPrunedAge
}

// listSubtrees returns the two subtrees of each of landmarks[1:], without hashes.
func (u *logUpdate) listSubtrees(landmarks []mtc.Landmark) []verify.TrustedSubtree {
	subtrees := make([]verify.TrustedSubtree, 0, 2*len(landmarks))
	for i, landmark := range landmarks[1:] {
		left, right := mtc.CoverInterval(landmarks[i].Size, landmark.Size)
		for _, s := range []mtc.Subtree{left, right} {
			subtrees = append(subtrees, verify.TrustedSubtree{LogNumber: u.logNumber, Landmark: landmark.Number, Start: s.Start, End: s.End})
		}
	}
	return subtrees
}

// checkLandmarks checks that the landmark sequence extends the previous snapshot's.
func (u *logUpdate) checkLandmarks(landmarks []mtc.Landmark) error {
	expired, latest := landmarks[0], landmarks[len(landmarks)-1]
	for _, old := range u.previous.subtrees {
		if old.Landmark > latest.Number {
			return fmt.Errorf("%w: its latest landmark is %d, but the snapshot has landmark %d", ErrBehind, latest.Number, old.Landmark)
		}
		if old.Landmark <= expired.Number {
			continue
		}
		i := old.Landmark - expired.Number
		if left, right := mtc.CoverInterval(landmarks[i-1].Size, landmarks[i].Size); old.Subtree() != left && old.Subtree() != right {
			return fmt.Errorf("%w: landmark %d had subtree %v, and now has %v and %v", ErrFork, old.Landmark, old.Subtree(), left, right)
		}
	}
	return nil
}

// checkPreviousHashes checks that the tree contains the previous checkpoint, and
// the previous subtrees unless that checkpoint already covers them.
func (u *logUpdate) checkPreviousHashes(ctx context.Context, tree *Tree) error {
	var subtrees []mtc.Subtree
	var expected []mtc.Hash
	state := u.previous.state
	if state.LogNumber != 0 && !u.provePrefix(ctx, state.Size, state.Root) {
		subtrees, expected = append(subtrees, mtc.Subtree{End: state.Size}), append(expected, state.Root)
	}
	if state.Checksum != verify.ChecksumSubtrees(u.previous.subtrees) {
		for _, old := range u.previous.subtrees {
			subtrees, expected = append(subtrees, old.Subtree()), append(expected, old.Hash)
		}
	}
	if len(subtrees) == 0 {
		return nil
	}
	last := slices.MaxFunc(subtrees, func(a, b mtc.Subtree) int { return cmp.Compare(a.End, b.End) })
	if last.End > u.checkpoint.Size {
		return fmt.Errorf("%w: its checkpoint has size %d, but the snapshot covers %d entries", ErrBehind, u.checkpoint.Size, last.End)
	}
	hashes, err := tree.HashSubtrees(ctx, subtrees...)
	if err != nil {
		return fmt.Errorf("prove consistency with the previous snapshot: %w", err)
	}
	for i, hash := range hashes {
		if hash != expected[i] {
			return fmt.Errorf("%w: subtree %v had hash %v, and has %v in the checkpoint of size %d",
				ErrFork, subtrees[i], expected[i], hash, u.checkpoint.Size)
		}
	}
	return nil
}

// provePrefix reports whether a consistency proof from the server shows that the checkpoint extends
// the tree with the given size and root. A missing or invalid proof shows nothing, not even a fork,
// so after false the caller compares root with the tiles.
func (u *logUpdate) provePrefix(ctx context.Context, size uint64, root mtc.Hash) bool {
	var proof []mtc.Hash
	if 0 < size && size < u.checkpoint.Size {
		data, err := u.client.fetchOptional(ctx, fmt.Sprintf("/consistency-proof/%d-%d", size, u.checkpoint.Size), maxConsistencyProofSize)
		if err != nil || len(data)%mtc.HashSize != 0 {
			return false
		}
		proof = mtc.AppendHashes(nil, data)
	}
	return mtc.VerifyConsistencyProof(mtc.Subtree{End: size}, root, u.checkpoint.Size, u.checkpoint.Root, proof) == nil
}

// fetchHashes sets the hashes of subtrees, which is listSubtrees(landmarks). It
// uses a landmark proof if the server returns one, and otherwise only tiles.
func (u *logUpdate) fetchHashes(ctx context.Context, tree *Tree, landmarks []mtc.Landmark, subtrees []verify.TrustedSubtree) error {
	var hashes []mtc.Hash
	path := fmt.Sprintf("/landmark-proof/%d-%d", landmarks[1].Number, landmarks[len(landmarks)-1].Number)
	proof, err := u.client.fetch(ctx, path, maxDocumentSize, nil)
	if err == nil {
		hashes, err = u.verifyLandmarkProof(ctx, tree, landmarks, path, proof)
	} else {
		intervals := make([]mtc.Subtree, len(subtrees))
		for i := range subtrees {
			intervals[i] = subtrees[i].Subtree()
		}
		hashes, err = tree.HashSubtrees(ctx, intervals...)
	}
	if err != nil {
		return err
	}
	for i := range subtrees {
		subtrees[i].Hash = hashes[i]
	}
	return nil
}

// verifyLandmarkProof returns the hashes in proof, the response for path, if they belong to the checkpoint.
func (u *logUpdate) verifyLandmarkProof(ctx context.Context, tree *Tree, landmarks []mtc.Landmark, path string, proof []byte) ([]mtc.Hash, error) {
	last := landmarks[len(landmarks)-1]
	hashes, root, err := mtc.EvaluateLandmarkProof(landmarks, proof)
	if err != nil {
		return nil, fmt.Errorf("%w: %s%s: %w", ErrCorrupt, u.client.url, path, err)
	}
	if u.provePrefix(ctx, last.Size, root) {
		return hashes, nil
	}
	expected, err := tree.HashSubtrees(ctx, mtc.Subtree{End: last.Size})
	if err != nil {
		return nil, err
	}
	if root != expected[0] {
		return nil, fmt.Errorf("%w: %s%s gives root %v for size %d, expected %v", ErrCorrupt, u.client.url, path, root, last.Size, expected[0])
	}
	return hashes, nil
}
