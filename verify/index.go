package verify

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"
	"sort"
	"time"

	"heliotrope.example/mtca/mtc"
)

// snapshotIndex is the immutable lookup form of a Snapshot.
type snapshotIndex struct {
	subtrees map[subtreeKey]TrustedSubtree
	// revoked is sorted and disjoint.
	revoked     []RevokedRange
	revocations Revocations // zero if the snapshot has none
	// latestLandmarks contains the number and expiry of each log's newest landmark. Without a
	// LogState the expiry is unknown, and the landmark counts as active.
	latestLandmarks map[uint16]mtc.Landmark
	// omissionTime is the time of the snapshot if that has no part for the CA, and otherwise zero.
	omissionTime time.Time
}

// backdate is the time from a certificate's notBefore to the finalization of its order (docs/reference/certificate-profile.md).
const backdate = time.Hour

type subtreeKey struct {
	logNumber uint16
	subtree   mtc.Subtree
}

func indexSnapshot(snapshot *Snapshot) (*snapshotIndex, error) {
	if snapshot.Version < 0 || snapshot.Version > SnapshotVersion {
		return nil, fmt.Errorf("snapshot has version %d, the newest supported version is %d", snapshot.Version, SnapshotVersion)
	}
	index := &snapshotIndex{
		subtrees:        make(map[subtreeKey]TrustedSubtree, len(snapshot.Subtrees)),
		latestLandmarks: make(map[uint16]mtc.Landmark),
	}
	for i, trusted := range snapshot.Subtrees {
		key := subtreeKey{trusted.LogNumber, trusted.Subtree()}
		if trusted.LogNumber == 0 || !key.subtree.IsValid() || trusted.End > mtc.MaxTreeSize || trusted.Hash == (mtc.Hash{}) {
			return nil, fmt.Errorf("snapshot subtree %d needs a positive log number, a valid interval and a hash, but has %d, %v and %v",
				i+1, trusted.LogNumber, key.subtree, trusted.Hash)
		}
		if other, found := index.subtrees[key]; found && other.Hash != trusted.Hash {
			return nil, fmt.Errorf("snapshot has two hashes for subtree %v of log %d", key.subtree, trusted.LogNumber)
		}
		index.subtrees[key] = trusted
		number := max(index.latestLandmarks[trusted.LogNumber].Number, trusted.Landmark)
		index.latestLandmarks[trusted.LogNumber] = mtc.Landmark{Number: number, Expiry: math.MaxUint64}
	}
	for _, state := range snapshot.Logs {
		index.latestLandmarks[state.LogNumber] = mtc.Landmark{Number: index.latestLandmarks[state.LogNumber].Number, Expiry: state.Expiry}
	}
	for i, revoked := range snapshot.Revoked {
		if revoked.LogNumber == 0 || revoked.Start >= revoked.End {
			return nil, fmt.Errorf("snapshot revoked range %d needs a positive log number and start < end, but has %+v", i+1, revoked)
		}
	}
	if snapshot.Revocations != nil {
		if index.revocations = *snapshot.Revocations; index.revocations.Serials == nil {
			return nil, errors.New(`snapshot has "revocations" without "serials"`)
		}
	}
	index.revoked = MergeRevokedRanges(snapshot.Revoked)
	return index, nil
}

func (x *snapshotIndex) checkRevocation(serial mtc.Serial) error {
	switch {
	case x.revocations.Serials.Contains(serial):
		return fmt.Errorf("%w: the snapshot lists %s", ErrRevoked, serial.Describe())
	case x.isInRevokedRange(serial):
		return fmt.Errorf("%w: %s is in a revoked range of the snapshot", ErrRevoked, serial.Describe())
	case x.revocations.Expired.Contains(serial):
		return fmt.Errorf("%w: %s expired before the snapshot, which therefore does not say whether it was revoked", ErrValidity, serial.Describe())
	}
	return nil
}

// checkCoverage rejects a certificate that an omitted CA may have revoked before the snapshot's time. No snapshot of that
// time has the revocation of a later certificate, so a client that is merely stale accepts the certificates of a new CA.
func (x *snapshotIndex) checkCoverage(result *Result) error {
	if result.Certificate.NotBefore.Add(backdate).Before(x.omissionTime) {
		return fmt.Errorf("%w: the snapshot of %s has no revocations of CA %v, which had issued the certificate by then; update the snapshot",
			ErrUnknownRevocations, x.omissionTime.UTC().Format(time.RFC3339), result.Issuer)
	}
	return nil
}

func (x *snapshotIndex) isInRevokedRange(serial mtc.Serial) bool {
	logNumber, index := serial.LogNumber(), serial.Index()
	i := sort.Search(len(x.revoked), func(i int) bool {
		return cmp.Or(cmp.Compare(x.revoked[i].LogNumber, logNumber), cmp.Compare(x.revoked[i].End, index)) > 0
	})
	return i < len(x.revoked) && x.revoked[i].LogNumber == logNumber && x.revoked[i].Start <= index
}

// MergeRevokedRanges returns the union of ranges as a new sorted list in which no
// two ranges overlap or are adjacent.
func MergeRevokedRanges(ranges []RevokedRange) []RevokedRange {
	sorted := slices.SortedFunc(slices.Values(ranges), func(a, b RevokedRange) int {
		return cmp.Or(cmp.Compare(a.LogNumber, b.LogNumber), cmp.Compare(a.Start, b.Start))
	})
	merged := sorted[:0]
	for _, next := range sorted {
		if last := len(merged) - 1; last >= 0 && merged[last].LogNumber == next.LogNumber && next.Start <= merged[last].End {
			merged[last].End = max(merged[last].End, next.End)
		} else {
			merged = append(merged, next)
		}
	}
	return merged
}
