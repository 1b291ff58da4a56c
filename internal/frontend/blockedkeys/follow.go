package blockedkeys

import (
	"sync/atomic"
	"time"

	"heliotrope.example/mtca/internal/api/readerapi"
	"heliotrope.example/mtca/internal/api/sequencerapi"
	"heliotrope.example/mtca/internal/frontend/call"
	"heliotrope.example/mtca/internal/frontend/cluster"
	"heliotrope.example/mtca/internal/timeutil"
	"heliotrope.example/mtca/mtc"
)

// followedList is the progress of the copy of one CA's list.
type followedList struct {
	isFollowed atomic.Bool
	// The set has the keys of the list up to cursor, and all from before listTime. Both are nil at first.
	listTime atomic.Pointer[time.Time]
	cursor   atomic.Pointer[listCursor]
}

func (s *Set) getList(ca *cluster.Issuer) *followedList {
	return s.lists.Get(ca, func() *followedList { return new(followedList) })
}

// listCursor names the last copied key, whose event position is next-1. The zero value precedes all keys.
type listCursor struct {
	next sequencerapi.EventPosition
	hash mtc.Hash
}

// isStartOf reports whether keys starts with the key of c. A reply has the position only of its last key.
func (c *listCursor) isStartOf(keys *readerapi.BlockedKeys) bool {
	return len(keys.Hashes) > 0 && keys.Hashes[0] == c.hash && (len(keys.Hashes) > 1 || keys.Next == c.next)
}

// StartFollowers follows the list of each active CA that has no follower yet.
func (s *Set) StartFollowers() {
	issuers := s.view.Load().Issuers
	for index := range issuers {
		ca := &issuers[index]
		if !ca.IsActive() {
			continue
		}
		list := s.getList(ca)
		if !list.isFollowed.Swap(true) {
			s.followers.Go(func() { s.follow(ca, list) })
		}
	}
}

// WaitForFollowers returns once all followers have stopped, which they do when the context of the view ends.
func (s *Set) WaitForFollowers() { s.followers.Wait() }

// follow copies the blocked keys from the readers of ca until the shutdown or its retirement.
func (s *Set) follow(ca *cluster.Issuer, list *followedList) {
	const retryDelay = 200 * time.Millisecond
	var cursor listCursor
	var hasCaughtUp bool // A reply has not moved cursor. Until then a slow transfer must not start again.
	for ca.Context.Err() == nil {
		if hasCaughtUp && time.Since(*list.listTime.Load()) > MaxAge { // A restore may have replaced earlier keys than that of cursor.
			cursor, hasCaughtUp = listCursor{}, false
		}
		previous := cursor
		confirmationTime, err := s.copyKeys(ca, &cursor, 0, call.ResponseTimeout)
		if err != nil {
			s.logger.Debug("reading blocked keys failed", "error", err)
			_ = timeutil.Sleep(ca.Context, retryDelay) // The loop condition checks ca.Context.
			continue
		}
		list.cursor.Store(new(cursor))
		if confirmationTime != nil {
			list.listTime.Store(confirmationTime)
			s.updateConfirmationTime(s.view.Load().Issuers)
			hasCaughtUp = hasCaughtUp || cursor == previous
			// A long poll cannot verify cursor, so the next copy repeats its keys or its error.
			_, _ = s.fetchKeys(ca, &readerapi.BlockedKeysRequest{Start: cursor.next, Wait: true}, call.ResponseTimeout)
		}
	}
}

// copyKeys adds the keys of one reply to the set, and advances cursor. It resets cursor if the reader is missing its key,
// because a restored sequencer reuses event positions. The result is the time before which every blocked key is in the set,
// or nil if more keys must be copied.
func (s *Set) copyKeys(ca *cluster.Issuer, cursor *listCursor, minEvent sequencerapi.EventPosition, timeout time.Duration) (*time.Time, error) {
	requestTime := time.Now()
	keys, err := s.fetchKeys(ca, &readerapi.BlockedKeysRequest{Start: max(cursor.next, 1) - 1, MinEvent: minEvent}, timeout)
	switch {
	case err != nil:
		return nil, err
	case cursor.next > 0 && !cursor.isStartOf(keys):
		*cursor = listCursor{}
		return nil, nil
	case len(keys.Hashes) > 0:
		*cursor = listCursor{keys.Next, keys.Hashes[len(keys.Hashes)-1]}
	}
	if len(keys.Hashes) >= readerapi.MaxListedKeys {
		return nil, nil
	}
	return new(requestTime.Add(-time.Duration(keys.AgeNanoseconds))), nil
}

// fetchKeys adds the keys of the reply to the set.
func (s *Set) fetchKeys(ca *cluster.Issuer, request *readerapi.BlockedKeysRequest, timeout time.Duration) (*readerapi.BlockedKeys, error) {
	keys, err := readerapi.ListBlockedKeys.CallContext(ca.Context, &ca.Routes.Readers, request, timeout)
	if err != nil {
		return nil, err
	}
	for _, hash := range keys.Hashes {
		s.Add(hash)
	}
	return keys, nil
}
