package monitor

import (
	"context"
	"errors"
	"fmt"
	"math"
	"time"

	"heliotrope.example/mtca/logclient"
	"heliotrope.example/mtca/mtc"
	"heliotrope.example/mtca/verify"
)

// maxCheckedLandmarks bounds the bundles that one pass reads for new landmarks. Chrome's policy allows 220 active ones.
const maxCheckedLandmarks = 256

// findChangedLandmark returns an error if two consecutive runs of landmarks differ in one that both have.
func findChangedLandmark(expected, actual []mtc.Landmark) error {
	for _, landmark := range actual {
		if offset := landmark.Number - expected[0].Number; offset < uint64(len(expected)) && landmark != expected[offset] {
			return fmt.Errorf("landmark %d has size %d and expiry %d instead of %d and %d",
				landmark.Number, landmark.Size, landmark.Expiry, expected[offset].Size, expected[offset].Expiry)
		}
	}
	return nil
}

// compareLandmarks returns an error unless later continues the landmarks of earlier (draft-ietf-plants-merkle-tree-certs-09, Section 6.4.1).
func compareLandmarks(earlier, later verify.SignedLandmarks) error {
	if len(later) < len(earlier) {
		return fmt.Errorf("it has %d logs instead of %d", len(later), len(earlier))
	}
	for index, expected := range earlier {
		actual := later[index]
		err := findChangedLandmark(expected, actual)
		if previous, latest := expected[len(expected)-1], actual[len(actual)-1]; latest.Number < previous.Number {
			err = fmt.Errorf("the latest landmark is %d instead of %d", latest.Number, previous.Number)
		}
		if err != nil {
			return fmt.Errorf("in log %d, %w", index+1, err)
		}
	}
	return nil
}

// checkCoverage returns a problem if the list has named entries for MaxLag that no checkpoint covers. A shorter time is no
// fault, because a reader receives the list independently of the log, and an entry may be revoked before it is cosigned.
func (a *statementAuditor) checkCoverage(ctx context.Context, f *follower) error {
	var hidingErr error
	landmarks := a.list.Landmarks[f.logNumber-1]
	requiredSize := landmarks[len(landmarks)-1].Size
	if int(f.logNumber) == len(a.list.Landmarks) { // A closed log may have abandoned entries, which are revoked.
		requiredSize = max(requiredSize, findRevokedSize(a.list.RevocationList, f.logNumber))
		if requiredSize == 0 && f.getLatest() == nil {
			if _, err := f.client.FetchLandmarks(ctx, a.readCAClock()); err != nil { // The CA serves them even for an empty log.
				requiredSize, hidingErr = 1, err
			}
		}
	}
	if f.getLatestSize() < requiredSize { // The last checkpoint is from before the audit.
		if err := f.updateCheckpoint(ctx); err != nil {
			if _, isProblem := errors.AsType[*problem](err); isProblem {
				return nil // The follower's next pass reports it.
			}
			return err
		}
	}
	size := f.getLatestSize()
	a.monitor.mutex.Lock()
	defer a.monitor.mutex.Unlock()
	if size >= requiredSize {
		f.log.UncoveredSize, f.log.UncoveredSince = 0, time.Time{}
		return nil
	}
	if size >= f.log.UncoveredSize {
		f.log.UncoveredSize, f.log.UncoveredSince = requiredSize, time.Now().UTC()
	}
	lag := time.Since(f.log.UncoveredSince)
	for _, landmark := range landmarks {
		if landmark.Size > size {
			lag = max(lag, a.list.Time.Sub(time.Unix(int64(landmark.Expiry), 0).Add(-landmarkLifetime)))
		}
	}
	if lag <= a.monitor.config.MaxLag {
		return nil
	}
	if hidingErr != nil {
		return &problem{kind: KindLagging, err: fmt.Errorf("revocation list %d names the log, but for %v no source has served it: %w", a.list.Number, lag.Round(time.Second), hidingErr)}
	}
	return &problem{kind: KindLagging, err: fmt.Errorf("the landmarks and revocations of list %d need %d entries, but for %v no source has had over %d",
		a.list.Number, requiredSize, lag.Round(time.Second), size)}
}

// checkUnsignedLandmarks compares the document of mtc-tlog, which other clients read, with the signed landmarks.
func (a *statementAuditor) checkUnsignedLandmarks(ctx context.Context, f *follower) error {
	served, err := retryRequest(ctx, func() ([]mtc.Landmark, error) { return f.client.FetchLandmarks(ctx, a.readCAClock()) })
	if err != nil {
		if f.checkpoint.Size == 0 { // A lagging reader does not know a new log.
			return nil
		}
		return &problem{kind: KindUnavailable, err: err}
	}
	if err := findChangedLandmark(a.list.Landmarks[f.logNumber-1], served); err != nil {
		return &problem{kind: KindInvalidLandmark, err: fmt.Errorf("%s/landmarks contradicts revocation list %d: %w", f.client.URL(), a.list.Number, err)}
	}
	return nil
}

// checkNewLandmarks checks that each new active landmark outlasts its last bundle of entries, and that a relying party
// receives the subtree hashes that the checkpoint has.
func (a *statementAuditor) checkNewLandmarks(ctx context.Context, f *follower) error {
	active, checkedNumber := a.list.Landmarks.SelectActive(f.logNumber, a.list.Time)[1:], a.checkedLandmarks[f.logNumber]
	for _, landmark := range active[max(len(active)-maxCheckedLandmarks, 0):] {
		if landmark.Number <= checkedNumber || landmark.Size <= f.startIndex || landmark.Size > f.checkpoint.Size {
			continue
		}
		late, err := f.findUnexpiredEntry(ctx, landmark.Size, time.Unix(int64(landmark.Expiry), 0))
		if err != nil { // The audit reports unreadable entries, and the next pass tries again.
			break
		}
		if late != "" {
			return &problem{kind: KindInvalidLandmark, err: fmt.Errorf("landmark %d expires at %s, but %s",
				landmark.Number, time.Unix(int64(landmark.Expiry), 0).UTC().Format(time.RFC3339), late)}
		}
		checkedNumber = landmark.Number
	}
	if checkedNumber > a.checkedLandmarks[f.logNumber] && f.state.reportedKind == "" {
		if _, err := retryRequest(ctx, func() (bool, error) { return true, a.refreshSnapshot(ctx, f) }); errors.Is(err, logclient.ErrCorrupt) {
			return &problem{kind: KindInvalidLandmark, err: err}
		} else if err != nil {
			return &problem{kind: KindUnavailable, err: fmt.Errorf("a relying party cannot obtain landmark %d: %w", checkedNumber, err)}
		}
		a.checkedLandmarks[f.logNumber] = checkedNumber
	}
	return nil
}

// refreshSnapshot returns the error that a new relying party gets for the log of f, or for corrupt data of any log.
func (a *statementAuditor) refreshSnapshot(ctx context.Context, f *follower) error {
	var skippedErr error
	_, err := f.client.UpdateSnapshot(ctx, a.monitor.config.Policy, nil, logclient.SnapshotOptions{
		Time: a.list.Time, MaxRevocationAge: math.MaxInt64, // updateList checks the age.
		OnSkippedLog: func(logNumber uint16, err error) {
			if logNumber == f.logNumber || errors.Is(err, logclient.ErrCorrupt) {
				skippedErr = errors.Join(skippedErr, err)
			}
		},
	})
	return errors.Join(err, skippedErr)
}

// findUnexpiredEntry describes an entry in the last bundle below size that is valid after limit, or returns "".
// Those are the newest entries, so they normally expire last.
func (f *follower) findUnexpiredEntry(ctx context.Context, size uint64, limit time.Time) (description string, _ error) {
	bundleIndex := (size - 1) / mtc.TileWidth
	entries, err := f.client.NewTree(*f.checkpoint).ReadBundle(ctx, bundleIndex, new([]byte))
	for offset, entry := range entries {
		index := bundleIndex*mtc.TileWidth + uint64(offset)
		if _, notAfter, err := mtc.ReadEntryValidity(entry); err == nil && index < size && notAfter > limit.Unix() {
			return fmt.Sprintf("entry %d is valid until %s", index, time.Unix(notAfter, 0).UTC().Format(time.RFC3339)), nil
		}
	}
	return "", err
}
