// Package blockedkeys maintains a frontend's copy of the keys that were reported as compromised.
//
// The copy follows the sequencers through their readers, with a short delay. During that delay the sequencer itself rejects the
// entries that have such a key or whose account has it.
//
// Invariants:
//   - The set only grows, and is the union of the lists of all active CAs.
//   - A block is confirmed only once each active CA has the key, and a CA gets a share only once it has the earlier keys. So the
//     list of any CA with a share confirms the set.
//   - A set that is older than MaxAge authorizes no change. A step that cannot be undone calls ConfirmAccountKey, which is linearizable.
package blockedkeys

import (
	"cmp"
	"fmt"
	"log/slog"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"heliotrope.example/mtca/internal/acme"
	"heliotrope.example/mtca/internal/api/readerapi"
	"heliotrope.example/mtca/internal/api/sequencerapi"
	"heliotrope.example/mtca/internal/frontend/call"
	"heliotrope.example/mtca/internal/frontend/cluster"
	"heliotrope.example/mtca/internal/rpc"
	"heliotrope.example/mtca/mtc"
)

const (
	// MaxAge allows for readerapi.MaxViewAge and a change to another reader.
	MaxAge = 2 * readerapi.MaxViewAge
	// confirmationTimeout is how long a request waits for a list that has just exceeded MaxAge.
	confirmationTimeout = 4 * time.Second
)

// Set contains the hashes of compromised keys. It is safe for concurrent use.
type Set struct {
	view   *cluster.View
	logger *slog.Logger

	hashes sync.Map // mtc.Hash -> struct{}
	// The set has every key that was blocked before confirmationTime, which is nil at first.
	confirmationTime atomic.Pointer[time.Time]
	// nextConfirmation is closed and replaced after each change of confirmationTime.
	nextConfirmation atomic.Pointer[chan struct{}]

	lists     cluster.IssuerMap[followedList]
	followers sync.WaitGroup
}

// NewSet returns an empty set. It needs a call of StartFollowers after each reload of view.
func NewSet(view *cluster.View, logger *slog.Logger) *Set { return &Set{view: view, logger: logger} }

// Add inserts hash, which a sequencer has blocked.
func (s *Set) Add(hash mtc.Hash) { s.hashes.Store(hash, struct{}{}) }

// IsCompromised reports whether the set contains hash.
func (s *Set) IsCompromised(hash mtc.Hash) bool {
	_, found := s.hashes.Load(hash)
	return found
}

// IsBlocked reports whether the key with hash was reported as compromised or is in the operator's list.
func (s *Set) IsBlocked(hash mtc.Hash) bool {
	return s.IsCompromised(hash) || s.view.Load().Policy.IsKeyBlocked(hash)
}

// GetConfirmationTime returns the time before which every blocked key is in the set, or nil until a list has been loaded.
func (s *Set) GetConfirmationTime() *time.Time { return s.confirmationTime.Load() }

// CheckAge returns an error unless the set is at most MaxAge old.
func (s *Set) CheckAge() error {
	if confirmed := s.confirmationTime.Load(); confirmed == nil || time.Since(*confirmed) > MaxAge {
		return fmt.Errorf("%w: no reader has supplied a list of blocked keys from the last %v", rpc.ErrUnavailable, MaxAge)
	}
	return nil
}

// updateConfirmationTime takes the time of the newest list of a CA with a share.
func (s *Set) updateConfirmationTime(issuers []cluster.Issuer) {
	var latest *time.Time
	for index := range issuers {
		if ca := &issuers[index]; ca.IsActive() && ca.Share > 0 {
			if listTime := s.getList(ca).listTime.Load(); listTime != nil && (latest == nil || listTime.After(*latest)) {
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

// WaitForConfirmation delays the request of ctx if the set has just become outdated, so that the election at the end of an outage of the
// sequencer causes no 503. In a longer outage it returns at once. The caller must check the age afterwards.
func (s *Set) WaitForConfirmation(ctx *call.Context) {
	next := s.nextConfirmation.Load()
	if next == nil {
		return
	}
	if excess := time.Since(*s.confirmationTime.Load()) - MaxAge; excess > 0 && excess < confirmationTimeout {
		select {
		case <-*next:
		case <-time.After(confirmationTimeout - time.Since(ctx.StartTime)):
		}
	}
}

// ConfirmAccountKey rejects an account key that was blocked before the call. It is linearizable, for steps that cannot be undone.
func (s *Set) ConfirmAccountKey(ctx *call.Context, keyHash mtc.Hash) error {
	ca, head, err := s.fetchAnyHead(ctx)
	if err != nil {
		return err
	}
	cursor := *cmp.Or(s.getList(ca).cursor.Load(), new(listCursor))
	var confirmationTime *time.Time
	for !s.IsBlocked(keyHash) {
		if err != nil || confirmationTime != nil {
			return err
		}
		confirmationTime, err = s.copyKeys(ca, &cursor, head.NextEvent, ctx.GetTimeout())
	}
	return NewAccountProblem()
}

// fetchAnyHead returns the first CA with a share whose sequencer responds, and its head.
func (s *Set) fetchAnyHead(ctx *call.Context) (_ *cluster.Issuer, head *sequencerapi.Head, err error) {
	cas := s.view.Load().ListIssuingCAs()
	err = fmt.Errorf("%w: no CA with a share is active", rpc.ErrUnavailable)
	for i, ca := range cas {
		if head, err = sequencerapi.GetHead.Call(&ca.Routes.Sequencer, &sequencerapi.HeadRequest{}, ctx.GetTimeout()/time.Duration(len(cas)-i)); err == nil {
			return ca, head, nil
		}
	}
	return nil, nil, err
}

// NewAccountProblem returns the problem for a request of an account whose key is blocked.
func NewAccountProblem() *acme.Problem {
	return acme.NewProblem(acme.Unauthorized, "account key was reported as compromised; register an account with a new key").
		WithStatus(http.StatusUnauthorized)
}
