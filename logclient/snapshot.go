package logclient

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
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
)

// SnapshotOptions contains the parameters of UpdateSnapshot. It calls its functions one at a time, and before it returns.
type SnapshotOptions struct {
	// Time determines which landmarks are active, and the age of the revocation list. Zero means now, but then
	// a landmark also counts as active until the time of that list, in case the local clock is ahead.
	Time time.Time
	// MaxRevocationAge bounds the difference between Time and that of the revocation list, in either
	// direction. Zero means DefaultMaxRevocationAge.
	MaxRevocationAge time.Duration
	// MaxLandmarks bounds the landmarks of all logs of one CA together. The newest are left
	// out (draft, Section 7.4). Zero means DefaultMaxLandmarks.
	MaxLandmarks int
	// OnSkippedLog, if not nil, receives the failure of a log that a later one has replaced, or of one that neither the
	// client's URL nor the previous snapshot names. The snapshot keeps that log's previous subtrees until they expire.
	OnSkippedLog func(logNumber uint16, err error)
	// OnChangedLandmarks, if not nil, receives the contradiction when a log's landmarks replace different ones of the
	// previous snapshot. That needs a checkpoint that extends the previous one, and either a larger size or a later
	// revocation list; otherwise the update fails.
	OnChangedLandmarks func(logNumber uint16, err error)
	// OnPrunedCheckpoint, if not nil, is called when the server is missing the tiles that link a log's checkpoint to the previous
	// one, whose landmarks expired so long ago that the tiles may be pruned. The log is then read as for a new snapshot.
	OnPrunedCheckpoint func(logNumber uint16, err error)
	// OnUnusedReserve, if not nil, receives the reason why a reserve CA is left out.
	OnUnusedReserve func(caID mtc.TrustAnchorID, err error)
	// OnRemovedCA, if not nil, receives each CA of the previous snapshot that the result omits because it is not trusted.
	OnRemovedCA func(caID mtc.TrustAnchorID)
}

// logSnapshot is the part of a snapshot that belongs to one log.
type logSnapshot struct {
	state    verify.LogState // zero if the snapshot has no checkpoint of the log
	subtrees []verify.TrustedSubtree
}

// snapshotUpdate is one call of updateCA.
type snapshotUpdate struct {
	SnapshotOptions
	// callbackMutex is shared by the updates of all CAs, and is held during a call of a function in SnapshotOptions.
	callbackMutex *sync.Mutex
	policy        *verify.Policy
	logs          map[uint16]logSnapshot
	// list is nil if the server has shown no acceptable revocation list. The update then fails.
	list *verify.RevocationList
	// landmarkTime selects the active landmarks.
	landmarkTime time.Time
	// previousTime is that of the previous snapshot's revocation list, or zero.
	previousTime time.Time
	// hasLaterList is true if the server has shown a revocation list that was signed after the previous snapshot's.
	hasLaterList bool
}

// updateCA is UpdateSnapshot for one CA, and its part of the previous snapshot.
func (c *Client) updateCA(ctx context.Context, policy *verify.Policy, previous *verify.Snapshot, options SnapshotOptions, callbackMutex *sync.Mutex) (*verify.Snapshot, error) {
	usesLocalClock := options.Time.IsZero()
	if usesLocalClock {
		options.Time = time.Now()
	}
	options.MaxLandmarks = cmp.Or(options.MaxLandmarks, DefaultMaxLandmarks)
	options.MaxRevocationAge = cmp.Or(options.MaxRevocationAge, DefaultMaxRevocationAge)
	previousList := cmp.Or(previous.Revocations, &verify.Revocations{})
	update := &snapshotUpdate{SnapshotOptions: options, callbackMutex: callbackMutex, policy: policy, landmarkTime: options.Time, previousTime: previousList.Time}
	revocations, revocationError := update.fetchRevocations(ctx, c, previousList)
	if revocationError == nil {
		update.list, update.hasLaterList = revocations, revocations.Number > previousList.Number
		if usesLocalClock && revocations.Time.Before(options.Time) {
			update.landmarkTime = revocations.Time
		}
	}
	update.logs = splitSnapshot(previous, update.landmarkTime)
	// The failure of a log comes first: it shows a fork, or that the URL is a mirror's.
	if err := cmp.Or(update.updateLogs(ctx, c), revocationError); err != nil {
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

// updateLogs updates the client's log and, if its URL ends in a log number, all others up to the first unused number.
// A failure is only a warning once a later log has responded: a closed log may never satisfy the client again,
// and must not withhold later landmarks and revocations.
func (u *snapshotUpdate) updateLogs(ctx context.Context, client *Client) error {
	if client.LogNumber() == 0 {
		landmarks, err := u.findLandmarks(ctx, client)
		if errors.Is(err, ErrNotFound) && u.list == nil {
			return fmt.Errorf("%w; a snapshot needs the CA's log URL, because mirrors serve no landmarks or revocations", err)
		} else if err != nil {
			return err
		}
		return u.updateLog(ctx, client, landmarks)
	}
	ca, ownNumber := u.policy.CA(), client.LogNumber()
	lastRequired := slices.Max(append(slices.Collect(maps.Keys(u.logs)), ownNumber))
	failures := make(map[uint16]error)
	var fatalError error
	for i := int(min(ca.MinSerial.LogNumber(), ownNumber)); i <= int(max(ca.MaxSerial.LogNumber(), ownNumber)); i++ {
		number, source := uint16(i), client
		if number != ownNumber {
			source = client.WithLogNumber(number)
		}
		log, isKnown := u.logs[number]
		landmarks, err := u.findLandmarks(ctx, source)
		isInUse := err == nil
		if isExpired := number < ownNumber && len(landmarks) == 1 && len(log.subtrees) == 0; isInUse && !isExpired {
			err = u.updateLog(ctx, source, landmarks)
		}
		switch {
		case err == nil:
			fatalError = nil
		case isKnown || number == ownNumber:
			failures[number], fatalError = err, err
		case isInUse || !errors.Is(err, ErrNotFound):
			failures[number] = err
		}
		if !isInUse && number >= lastRequired {
			break
		}
	}
	if fatalError == nil {
		for _, number := range slices.Sorted(maps.Keys(failures)) {
			u.reportWarning(u.OnSkippedLog, number, failures[number])
		}
	}
	return fatalError
}

// reportWarning calls callback unless it or err is nil.
func (u *snapshotUpdate) reportWarning(callback func(uint16, error), logNumber uint16, err error) {
	if callback != nil && err != nil {
		u.callbackMutex.Lock()
		defer u.callbackMutex.Unlock()
		callback(logNumber, err)
	}
}

// findLandmarks returns the signed landmarks of the log that the client's URL names, or else of the CA's last log.
// Without u.list the update only looks for the most telling error, for which the unsigned ones suffice.
func (u *snapshotUpdate) findLandmarks(ctx context.Context, client *Client) ([]mtc.Landmark, error) {
	if u.list == nil {
		return client.FetchLandmarks(ctx, u.landmarkTime)
	}
	return selectLandmarks(u.list, cmp.Or(client.LogNumber(), uint16(len(u.list.Landmarks))), u.landmarkTime)
}

// updateLog replaces one element of u.logs, or changes nothing. landmarks comes from findLandmarks, and is
// older than the checkpoint, which therefore usually covers them all.
func (u *snapshotUpdate) updateLog(ctx context.Context, client *Client, landmarks []mtc.Landmark) error {
	checkpoint, err := client.fetchVerifiedCheckpoint(ctx, u.policy)
	if _, isKnown := u.logs[client.LogNumber()]; errors.Is(err, ErrNotFound) && !isKnown && landmarks[len(landmarks)-1].Number == 0 {
		return nil // the log is empty
	}
	if err != nil {
		return err
	}
	logNumber := checkpoint.logNumber
	if expected := client.LogNumber(); expected != 0 && logNumber != expected {
		return fmt.Errorf("%w: %s serves a checkpoint of log %d", verify.ErrUntrusted, client.url, logNumber)
	} else if expected == 0 && u.list != nil {
		if landmarks, err = selectLandmarks(u.list, logNumber, u.landmarkTime); err != nil {
			return err
		}
	}
	landmarkLimit := u.MaxLandmarks
	for number, other := range u.logs {
		if number < logNumber {
			landmarkLimit -= countLandmarks(other.subtrees)
		}
	}
	update := logUpdate{u, client, logNumber, checkpoint.Checkpoint, u.logs[logNumber]}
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

// listKeptRanges returns the ranges of previous that apply even if the CA omits them.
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
