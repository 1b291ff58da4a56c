package frontend

import (
	"cmp"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"heliotrope.example/mtca/internal/acme"
	"heliotrope.example/mtca/internal/api/readerapi"
	"heliotrope.example/mtca/internal/api/sequencerapi"
	"heliotrope.example/mtca/internal/rpc"
	"heliotrope.example/mtca/internal/timeutil"
	"heliotrope.example/mtca/mtc"
)

const (
	// maxBlockedKeyAge allows for readerapi.MaxViewAge and a change to another reader.
	maxBlockedKeyAge = 2 * readerapi.MaxViewAge
	// confirmationTimeout is how long a request waits for a list that has just exceeded maxBlockedKeyAge.
	confirmationTimeout = 4 * time.Second
)

// blockedKeySet holds the hashes of compromised keys. It follows the sequencer with a short delay,
// during which the sequencer itself refuses the entries that have such a key or whose account has it.
//
// It is the union of the lists of all active CAs. A block is confirmed only once each of them has the key, and a CA gets a share
// only once it has the earlier keys. So the list of any CA with a share confirms the set.
type blockedKeySet struct {
	hashes sync.Map // mtc.Hash -> struct{}
	// The set has every key that was blocked before confirmationTime, which is nil at first.
	confirmationTime atomic.Pointer[time.Time]
	// nextConfirmation is closed and replaced after each change of confirmationTime.
	nextConfirmation atomic.Pointer[chan struct{}]
}

// blockedKeyCursor names the last copied key, whose event position is next-1. The zero value precedes all keys.
type blockedKeyCursor struct {
	next sequencerapi.EventPosition
	hash mtc.Hash
}

// isStartOf reports whether keys starts with the key of c. A reply has the position only of its last key.
func (c *blockedKeyCursor) isStartOf(keys *readerapi.BlockedKeys) bool {
	return len(keys.Hashes) > 0 && keys.Hashes[0] == c.hash && (len(keys.Hashes) > 1 || keys.Next == c.next)
}

func (s *blockedKeySet) add(hash mtc.Hash) { s.hashes.Store(hash, struct{}{}) }

func (s *blockedKeySet) contains(hash mtc.Hash) bool {
	_, found := s.hashes.Load(hash)
	return found
}

// updateConfirmationTime takes the time of the newest list of a CA with a share.
func (s *blockedKeySet) updateConfirmationTime(issuers []issuer) {
	var latest *time.Time
	for index := range issuers {
		if ca := &issuers[index]; ca.isActive() && ca.share > 0 {
			if listTime := ca.keyListTime.Load(); listTime != nil && (latest == nil || listTime.After(*latest)) {
				latest = listTime
			}
		}
	}
	if latest == nil {
		return
	}
	s.confirmationTime.Store(latest)
	if previous := s.nextConfirmation.Swap(new(make(chan struct{}))); previous != nil {
		close(*previous)
	}
}

// waitForConfirmation delays e if the set has just become outdated, so that the election at the end of an outage of the
// sequencer causes no 503. In a longer outage it returns at once. The caller must check the age afterwards.
func (s *blockedKeySet) waitForConfirmation(e *exchange) {
	next := s.nextConfirmation.Load()
	if next == nil {
		return
	}
	if excess := time.Since(*s.confirmationTime.Load()) - maxBlockedKeyAge; excess > 0 && excess < confirmationTimeout {
		select {
		case <-*next:
		case <-time.After(confirmationTimeout - time.Since(e.startTime)):
		}
	}
}

// isKeyBlocked reports whether the key with hash was reported as compromised or is in the operator's list.
func (f *Frontend) isKeyBlocked(hash mtc.Hash) bool {
	return f.blockedKeys.contains(hash) || f.settings.Load().Policy.IsKeyBlocked(hash)
}

// followBlockedKeys copies the blocked keys from the readers of ca until Close or its retirement.
func (f *Frontend) followBlockedKeys(ca *issuer) {
	const retryDelay = 200 * time.Millisecond
	var cursor blockedKeyCursor
	var hasCaughtUp bool // A reply has not moved cursor. Until then a slow transfer must not start again.
	for ca.ctx.Err() == nil {
		if hasCaughtUp && time.Since(*ca.keyListTime.Load()) > maxBlockedKeyAge { // A restore may have replaced earlier keys than that of cursor.
			cursor, hasCaughtUp = blockedKeyCursor{}, false
		}
		previous := cursor
		confirmationTime, err := f.copyBlockedKeys(ca, &cursor, 0, responseTimeout)
		if err != nil {
			f.config.Logger.Debug("reading blocked keys failed", "error", err)
			_ = timeutil.Sleep(ca.ctx, retryDelay) // The loop condition checks ca.ctx.
			continue
		}
		ca.keyCursor.Store(new(cursor))
		if confirmationTime != nil {
			ca.keyListTime.Store(confirmationTime)
			f.blockedKeys.updateConfirmationTime(f.settings.Load().issuers)
			hasCaughtUp = hasCaughtUp || cursor == previous
			// A long poll cannot verify cursor, so the next copy repeats its keys or its error.
			_, _ = f.fetchBlockedKeys(ca, &readerapi.BlockedKeysRequest{Start: cursor.next, Wait: true}, responseTimeout)
		}
	}
}

// copyBlockedKeys adds the keys of one reply to the set, and advances cursor. It resets cursor if the reader lacks its key,
// because a restored sequencer reuses event positions. The result is the time before which every blocked key is in the set,
// or nil if more keys must be copied.
func (f *Frontend) copyBlockedKeys(ca *issuer, cursor *blockedKeyCursor, minEvent sequencerapi.EventPosition, timeout time.Duration) (*time.Time, error) {
	requestTime := time.Now()
	keys, err := f.fetchBlockedKeys(ca, &readerapi.BlockedKeysRequest{Start: max(cursor.next, 1) - 1, MinEvent: minEvent}, timeout)
	switch {
	case err != nil:
		return nil, err
	case cursor.next > 0 && !cursor.isStartOf(keys):
		*cursor = blockedKeyCursor{}
		return nil, nil
	case len(keys.Hashes) > 0:
		*cursor = blockedKeyCursor{keys.Next, keys.Hashes[len(keys.Hashes)-1]}
	}
	if len(keys.Hashes) >= readerapi.MaxListedKeys {
		return nil, nil
	}
	return new(requestTime.Add(-time.Duration(keys.AgeNanoseconds))), nil
}

// fetchBlockedKeys adds the keys of the reply to the set.
func (f *Frontend) fetchBlockedKeys(ca *issuer, request *readerapi.BlockedKeysRequest, timeout time.Duration) (*readerapi.BlockedKeys, error) {
	keys, err := readerapi.ListBlockedKeys.CallContext(ca.ctx, &ca.routes.Readers, request, timeout)
	if err != nil {
		return nil, err
	}
	for _, hash := range keys.Hashes {
		f.blockedKeys.add(hash)
	}
	return keys, nil
}

// CheckBlockedKeys returns an error unless the frontend's copy of the blocked keys is at most maxBlockedKeyAge old.
func (f *Frontend) CheckBlockedKeys() error {
	if confirmed := f.blockedKeys.confirmationTime.Load(); confirmed == nil || time.Since(*confirmed) > maxBlockedKeyAge {
		return fmt.Errorf("%w: no reader has supplied a list of blocked keys from the last %v", rpc.ErrUnavailable, maxBlockedKeyAge)
	}
	return nil
}

// confirmAccountKey refuses an account key that was blocked before the call. It is linearizable, for steps that cannot be undone.
func (f *Frontend) confirmAccountKey(e *exchange) error {
	ca, head, err := f.fetchAnyHead(e)
	if err != nil {
		return err
	}
	cursor := *cmp.Or(ca.keyCursor.Load(), new(blockedKeyCursor))
	var confirmationTime *time.Time
	for !f.isKeyBlocked(e.account.keyHash) {
		if err != nil || confirmationTime != nil {
			return err
		}
		confirmationTime, err = f.copyBlockedKeys(ca, &cursor, head.NextEvent, e.getTimeout())
	}
	return newBlockedAccountProblem()
}

// fetchAnyHead returns the first CA with a share whose sequencer responds, and its head.
func (f *Frontend) fetchAnyHead(e *exchange) (_ *issuer, head *sequencerapi.Head, err error) {
	cas := f.settings.Load().listIssuingCAs()
	err = fmt.Errorf("%w: no CA with a share is active", rpc.ErrUnavailable)
	for i, ca := range cas {
		if head, err = sequencerapi.GetHead.Call(&ca.routes.Sequencer, &sequencerapi.HeadRequest{}, e.getTimeout()/time.Duration(len(cas)-i)); err == nil {
			return ca, head, nil
		}
	}
	return nil, nil, err
}

// transferBlockedKeys gives target, before its first share, every key that this frontend or a reader of another active CA has.
// That CA's sequencer may be lost, and so copy nothing. After an error, target has the keys that could be read.
func (f *Frontend) transferBlockedKeys(settings *activeSettings, target *issuer) (failures error) {
	for index := range settings.issuers {
		if source := &settings.issuers[index]; source.isActive() && index != target.index {
			if err := f.readStoredKeys(source); err != nil {
				failures = errors.Join(failures, fmt.Errorf("CA %v may lack blocked keys of CA %v: %w", target.ID, source.ID, err))
			}
		}
	}
	var keys []sequencerapi.BlockedKey
	for hash := range f.blockedKeys.hashes.Range {
		keys = append(keys, sequencerapi.BlockedKey{Hash: hash.(mtc.Hash)})
	}
	for chunk := range slices.Chunk(keys, sequencerapi.MaxCopiedKeys) {
		if _, err := sequencerapi.BlockKeys.Call(&target.routes.Sequencer, &sequencerapi.BlockKeysRequest{Keys: chunk}, ruleTimeout); err != nil {
			return errors.Join(failures, fmt.Errorf("CA %v has not stored the blocked keys: %w", target.ID, err))
		}
	}
	return failures
}

// readStoredKeys adds the keys of ca to the set. Only one reader may have a key, so it asks them all. One that fails matters
// only while the sequencer, which would copy that key itself, does not respond.
func (f *Frontend) readStoredKeys(ca *issuer) (failures error) {
	for _, reader := range ca.ReaderMembers {
		request := &readerapi.BlockedKeysRequest{AcceptsStale: true}
		for isComplete := false; !isComplete; {
			keys, err := readerapi.ListBlockedKeys.Call(reader, request, responseTimeout)
			if failures = errors.Join(failures, err); err != nil {
				break
			}
			for _, hash := range keys.Hashes {
				f.blockedKeys.add(hash)
			}
			request.Start, isComplete = keys.Next, len(keys.Hashes) < readerapi.MaxListedKeys
		}
	}
	if failures != nil {
		if _, err := sequencerapi.GetHead.Call(&ca.routes.Sequencer, &sequencerapi.HeadRequest{}, responseTimeout); err == nil {
			return nil
		}
	}
	return failures
}

func newBlockedAccountProblem() *acme.Problem {
	return acme.NewProblem(acme.Unauthorized, "account key was reported as compromised; register an account with a new key").
		WithStatus(http.StatusUnauthorized)
}
