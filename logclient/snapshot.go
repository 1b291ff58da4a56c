package logclient

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"heliotrope.example/mtca/mtc"
	"heliotrope.example/mtca/verify"
)

// DefaultMaxLandmarks bounds a snapshot at 256 KiB of hashes. Hourly landmarks
// and 7-day certificates give 169 active landmarks, or 11 KB of hashes.
const DefaultMaxLandmarks = 4096

var (
	// ErrFork reports that the log contradicts the previous snapshot.
	ErrFork = errors.New("the log is inconsistent with the previous snapshot")
	// ErrBehind reports a server that has less of the log than the previous
	// snapshot saw. A later attempt or another server may succeed.
	ErrBehind = errors.New("the server is behind the previous snapshot")

	errUnusedCA = errors.New("the CA has signed nothing")
)

// SnapshotOptions holds the parameters of UpdateSnapshot.
type SnapshotOptions struct {
	// Time determines which landmarks are active, and the age of the revocation list. Zero means now.
	Time time.Time
	// MaxRevocationAge bounds the difference between Time and that of the revocation list, in either
	// direction. Zero means DefaultMaxRevocationAge.
	MaxRevocationAge time.Duration
	// MaxLandmarks bounds the landmarks of all logs together. The newest are left
	// out (draft, Section 7.4). Zero means DefaultMaxLandmarks.
	MaxLandmarks int
	// OnSkippedLog, if not nil, receives the failure of a log other than the
	// client's own. The snapshot keeps that log's previous subtrees until they expire.
	OnSkippedLog func(logNumber uint16, err error)
	// OnChangedLandmarks, if not nil, receives the contradiction when a log's landmarks replace different ones of the
	// previous snapshot. That needs a larger checkpoint that extends the previous one; otherwise the update fails.
	OnChangedLandmarks func(logNumber uint16, err error)
}

// logSnapshot is the part of a snapshot that belongs to one log.
type logSnapshot struct {
	state    verify.LogState // zero if the snapshot has no checkpoint of the log
	subtrees []verify.TrustedSubtree
}

// snapshotUpdate is one call of UpdateSnapshot.
type snapshotUpdate struct {
	SnapshotOptions
	policy *verify.Policy
	logs   map[uint16]logSnapshot
}

// UpdateSnapshot returns a snapshot with the CA's active landmarks and all its
// revocations. previous may be nil, and is not modified. The client must read from the
// CA, because mirrors serve no landmarks.
//
// A landmark is accepted only if its subtrees belong to a checkpoint that the CA
// and a quorum of mirrors signed, and that checkpoint extends previous. If the
// client's URL ends in its log number, the CA's other logs are updated too. The
// CA must have signed the revocation list, which must be current and not older than that of previous.
//
// Each successor of the CA is read at the prefix URL in its own certificate. One whose key is in reserve serves no
// revocation list, and is left out until it has shown that or a checkpoint, or the CA's list says that it has taken over.
func (c *Client) UpdateSnapshot(ctx context.Context, policy *verify.Policy, previous *verify.Snapshot, options SnapshotOptions) (*verify.Snapshot, error) {
	parts, err := previous.SplitByCA(policy)
	if err != nil {
		return nil, fmt.Errorf("the previous %w", err)
	}
	snapshot, err := c.updateCA(ctx, policy, parts[0], options)
	if err != nil {
		return nil, err
	}
	for i, successor := range policy.ListCAs()[1:] {
		isActive := parts[i+1].CAID != "" || slices.Contains(snapshot.Revocations.ActiveSuccessors, successor.CA().ID)
		updated, err := c.updateSuccessor(ctx, successor, parts[i+1], isActive, options)
		if err == nil {
			snapshot.Successors = append(snapshot.Successors, updated)
		} else if !errors.Is(err, errUnusedCA) {
			return nil, fmt.Errorf("CA %v: %w", successor.CA().ID, err)
		}
	}
	return snapshot, nil
}

func (c *Client) updateSuccessor(
	ctx context.Context, policy *verify.Policy, previous *verify.Snapshot, isActive bool, options SnapshotOptions,
) (*verify.Snapshot, error) {
	ca := policy.CA()
	if len(ca.PrefixURLs) == 0 {
		return nil, errors.New("the CA certificate has no prefix URL")
	}
	client, err := New(fmt.Sprintf("%s/%d", ca.PrefixURLs[0], ca.MinSerial.LogNumber()), c.httpClient)
	if err != nil {
		return nil, err
	}
	client.contact, client.backoff = c.contact, c.backoff
	snapshot, err := client.updateCA(ctx, policy, previous, options)
	if errors.Is(err, ErrNotFound) && !isActive {
		if _, checkpointError := client.FetchCheckpoint(ctx); errors.Is(checkpointError, ErrNotFound) {
			return nil, errUnusedCA
		}
	}
	return snapshot, err
}

// updateCA is UpdateSnapshot without the successors.
func (c *Client) updateCA(ctx context.Context, policy *verify.Policy, previous *verify.Snapshot, options SnapshotOptions) (*verify.Snapshot, error) {
	if options.Time.IsZero() {
		options.Time = time.Now()
	}
	options.MaxLandmarks = cmp.Or(options.MaxLandmarks, DefaultMaxLandmarks)
	options.MaxRevocationAge = cmp.Or(options.MaxRevocationAge, DefaultMaxRevocationAge)
	update := &snapshotUpdate{options, policy, splitSnapshot(previous, options.Time)}
	if err := update.updateLog(ctx, c); err != nil {
		return nil, err
	}
	if c.LogNumber() != 0 {
		update.updateOtherLogs(ctx, c)
	}
	revocations, err := update.fetchRevocations(ctx, c, cmp.Or(previous.Revocations, &verify.Revocations{}))
	if err != nil {
		return nil, err
	}
	return update.joinSnapshot(previous, revocations), nil
}

// splitSnapshot groups a snapshot by log, without the subtrees of logs whose landmarks have all expired.
func splitSnapshot(snapshot *verify.Snapshot, now time.Time) map[uint16]logSnapshot {
	logs := make(map[uint16]logSnapshot)
	for _, subtree := range snapshot.Subtrees {
		log := logs[subtree.LogNumber]
		log.subtrees = append(log.subtrees, subtree)
		logs[subtree.LogNumber] = log
	}
	for _, state := range snapshot.Logs {
		log := logs[state.LogNumber]
		if log.state = state; now.Unix() > int64(state.Expiry) && state.Checksum == verify.ChecksumSubtrees(log.subtrees) {
			log.subtrees, log.state.Checksum = nil, verify.ChecksumSubtrees(nil)
		}
		logs[state.LogNumber] = log
	}
	return logs
}

// updateOtherLogs updates the earlier logs that may have active landmarks, and
// the later logs up to the first unused log number.
func (u *snapshotUpdate) updateOtherLogs(ctx context.Context, client *Client) {
	ca, ownNumber := u.policy.CA(), int(client.LogNumber())
	for number := int(ca.MinSerial.LogNumber()); number <= int(ca.MaxSerial.LogNumber()); number++ {
		log, wasKnown := u.logs[uint16(number)]
		if number == ownNumber || (number < ownNumber && wasKnown && len(log.subtrees) == 0) {
			continue
		}
		err := u.updateLog(ctx, client.WithLogNumber(uint16(number)))
		if err != nil && (wasKnown || !errors.Is(err, ErrNotFound)) && u.OnSkippedLog != nil {
			u.OnSkippedLog(uint16(number), err)
		}
		if _, isKnown := u.logs[uint16(number)]; !isKnown && number > ownNumber {
			return
		}
	}
}

// updateLog replaces one element of u.logs, or changes nothing.
func (u *snapshotUpdate) updateLog(ctx context.Context, client *Client) error {
	// The landmarks come first, so that the checkpoint usually covers them all.
	landmarks, err := client.FetchLandmarks(ctx, u.Time)
	if errors.Is(err, ErrNotFound) && client.LogNumber() == 0 {
		return fmt.Errorf("%w; a snapshot needs the CA's log URL, because mirrors serve no landmarks or revocations", err)
	}
	if err != nil {
		return err
	}
	checkpoint, err := client.fetchVerifiedCheckpoint(ctx, u.policy)
	if _, isKnown := u.logs[client.LogNumber()]; errors.Is(err, ErrNotFound) && !isKnown && landmarks[len(landmarks)-1].Number == 0 {
		return nil // the log is empty
	}
	if err != nil {
		return err
	}
	logNumber := checkpoint.logNumber
	landmarkLimit := u.MaxLandmarks
	for number, other := range u.logs {
		if number < logNumber {
			landmarkLimit -= countLandmarks(other.subtrees)
		}
	}
	update := logUpdate{client, logNumber, checkpoint.Checkpoint, u.logs[logNumber], u.OnChangedLandmarks}
	log, err := update.run(ctx, landmarks, max(landmarkLimit, 0))
	if err != nil {
		return fmt.Errorf("log %d: %w", logNumber, err)
	}
	u.logs[logNumber] = log
	return nil
}

func countLandmarks(subtrees []verify.TrustedSubtree) int {
	return len(slices.CompactFunc(slices.Clone(subtrees), func(a, b verify.TrustedSubtree) bool { return a.Landmark == b.Landmark }))
}

// joinSnapshot builds the result.
func (u *snapshotUpdate) joinSnapshot(previous *verify.Snapshot, list *verify.RevocationList) *verify.Snapshot {
	ca := u.policy.CA()
	snapshot := &verify.Snapshot{Version: verify.SnapshotVersion, CAID: ca.ID, Revocations: &list.Revocations}
	for _, number := range slices.Sorted(maps.Keys(u.logs)) {
		log := u.logs[number]
		if log.state.LogNumber != 0 {
			snapshot.Logs = append(snapshot.Logs, log.state)
		}
		snapshot.Subtrees = append(snapshot.Subtrees, log.subtrees...)
	}
	ranges := listKeptRanges(previous, list.Expired)
	for _, served := range list.Ranges {
		ranges = appendRevokedRanges(ranges, served, ca)
	}
	snapshot.Revoked = verify.MergeRevokedRanges(ranges)
	return snapshot
}

// listKeptRanges returns the ranges of previous that hold even if the CA omits them.
// Revocation is permanent, so a range stays until its entries have expired. The ranges
// of a snapshot without a revocation list were not signed: they are cut at the size
// that it verified, so that a forged one cannot revoke all later certificates.
func listKeptRanges(previous *verify.Snapshot, expired verify.ExpiredSizes) (ranges []verify.RevokedRange) {
	verifiedSizes := make(map[uint16]uint64)
	for _, state := range previous.Logs {
		verifiedSizes[state.LogNumber] = state.Size
	}
	for _, revoked := range previous.Revoked {
		if previous.Revocations == nil {
			revoked.End = min(revoked.End, verifiedSizes[revoked.LogNumber])
		}
		if revoked.Start < revoked.End && !expired.Contains(mtc.NewSerial(revoked.LogNumber, min(revoked.End-1, mtc.MaxTreeSize))) {
			ranges = append(ranges, revoked)
		}
	}
	return ranges
}

// appendRevokedRanges appends the part of serials that lies in each trusted log.
func appendRevokedRanges(ranges []verify.RevokedRange, serials mtc.SerialRange, ca *mtc.CA) []verify.RevokedRange {
	if serials.End == 0 {
		return ranges
	}
	for first, last := max(serials.Start, ca.MinSerial), min(serials.End-1, ca.MaxSerial); first <= last; {
		lastInLog := min(last, mtc.NewSerial(first.LogNumber(), mtc.MaxTreeSize))
		ranges = append(ranges, verify.RevokedRange{LogNumber: first.LogNumber(), Start: first.Index(), End: lastInLog.Index() + 1})
		first = lastInLog + 1 // cannot overflow, because last < serials.End
	}
	return ranges
}
