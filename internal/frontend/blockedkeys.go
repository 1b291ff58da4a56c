package frontend

import (
	"fmt"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"heliotrope.example/mtca/internal/acme"
	"heliotrope.example/mtca/internal/reader/readerapi"
	"heliotrope.example/mtca/internal/rpc"
	"heliotrope.example/mtca/internal/sequencer/sequencerapi"
	"heliotrope.example/mtca/internal/timeutil"
	"heliotrope.example/mtca/mtc"
)

// maxBlockedKeyAge allows for readerapi.MaxViewAge and a change to another reader.
const maxBlockedKeyAge = 2 * readerapi.MaxViewAge

// blockedKeySet holds the hashes of compromised keys. It follows the sequencer with a short delay,
// during which the sequencer itself refuses entries with such a key.
type blockedKeySet struct {
	hashes sync.Map // mtc.Hash -> struct{}
	// The set has every key that was blocked before confirmationTime, or below the event position nextEvent.
	confirmationTime atomic.Pointer[time.Time]
	nextEvent        atomic.Uint64
}

func (s *blockedKeySet) add(hash mtc.Hash) { s.hashes.Store(hash, struct{}{}) }

func (s *blockedKeySet) contains(hash mtc.Hash) bool {
	_, found := s.hashes.Load(hash)
	return found
}

// isKeyBlocked reports whether the key with hash was reported as compromised or is in the operator's list.
func (f *Frontend) isKeyBlocked(hash mtc.Hash) bool {
	return f.blockedKeys.contains(hash) || f.settings.Load().Policy.IsKeyBlocked(hash)
}

// followBlockedKeys copies the blocked keys from the readers until Close.
func (f *Frontend) followBlockedKeys() {
	const retryDelay = 200 * time.Millisecond
	var request readerapi.BlockedKeysRequest
	for f.ctx.Err() == nil {
		request.Wait = request.Wait && f.CheckBlockedKeys() == nil
		keys, err := f.copyBlockedKeys(&request, responseTimeout)
		if err != nil {
			f.config.Logger.Debug("reading blocked keys failed", "error", err)
			_ = timeutil.Sleep(f.ctx, retryDelay) // The loop condition checks f.ctx.
			continue
		}
		request = readerapi.BlockedKeysRequest{Start: keys.Next, Wait: len(keys.Hashes) == 0}
	}
}

// copyBlockedKeys adds the keys of one reply to the set.
func (f *Frontend) copyBlockedKeys(request *readerapi.BlockedKeysRequest, timeout time.Duration) (*readerapi.BlockedKeys, error) {
	requestTime := time.Now()
	keys, err := readerapi.ListBlockedKeys.CallContext(f.ctx, f.settings.Load().Readers, request, timeout)
	if err != nil {
		return nil, err
	}
	for _, hash := range keys.Hashes {
		f.blockedKeys.add(hash)
	}
	f.blockedKeys.nextEvent.Store(uint64(keys.Next))
	if len(keys.Hashes) == 0 {
		f.blockedKeys.confirmationTime.Store(new(requestTime.Add(-time.Duration(keys.AgeNanoseconds))))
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
	head, err := sequencerapi.GetHead.Call(f.settings.Load().Sequencer, &sequencerapi.HeadRequest{}, e.getTimeout())
	if err != nil {
		return err
	}
	request := readerapi.BlockedKeysRequest{Start: sequencerapi.EventPosition(f.blockedKeys.nextEvent.Load()), MinEvent: head.NextEvent}
	for !f.isKeyBlocked(e.account.keyHash) {
		keys, err := f.copyBlockedKeys(&request, e.getTimeout())
		if err != nil || len(keys.Hashes) == 0 {
			return err
		}
		request.Start = keys.Next
	}
	return newBlockedAccountProblem()
}

func newBlockedAccountProblem() *acme.Problem {
	return acme.NewProblem(acme.Unauthorized, "account key was reported as compromised; register an account with a new key").
		WithStatus(http.StatusUnauthorized)
}
