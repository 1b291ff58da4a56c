package frontend

import (
	"errors"
	"sync"
	"time"

	"heliotrope.example/mtca/internal/api/shardapi"
	"heliotrope.example/mtca/internal/timeutil"
)

// shardapi/keymarks.go describes the protocol.

const (
	// witnessDelay is the time without a response from a key's shard after which its witnesses are asked too.
	witnessDelay = 500 * time.Millisecond
	// keyCopyInterval is the time between two checks of a complete copy, and keyCopyRetryDelay that between two attempts of another.
	keyCopyInterval, keyCopyRetryDelay = 30 * time.Second, time.Second
)

// markKey stores a mark of the key with thumbprint on one of its witnesses. It must precede a claim on that key.
func (f *Frontend) markKey(e *exchange, thumbprint shardapi.Thumbprint) (err error) {
	settings, source := f.settings.Load(), f.selectKeyShard(thumbprint)
	witnesses := shardapi.ListWitnesses(source, settings.AccountShardCount)
	request := &shardapi.MarkKeysRequest{Source: source, Page: shardapi.KeyPage{Thumbprints: []shardapi.Thumbprint{thumbprint}}}
	if len(witnesses) == 0 {
		return nil
	}
	results := make(chan error, len(witnesses))
	askWitness := func(shard uint16) {
		shardapi.MarkKeys.Go(settings.routes[shard], request, e.getTimeout(), func(_ *shardapi.KeyCursor, err error) { results <- err })
	}
	pendingCount := 0
	if !settings.routes[witnesses[0]].IsDown() {
		askWitness(witnesses[0])
		select {
		case err = <-results:
			if err == nil {
				return nil
			}
		case <-time.After(witnessDelay):
			pendingCount++
		}
	}
	askWitness(witnesses[1])
	for range pendingCount + 1 {
		if err = <-results; err == nil {
			break
		}
	}
	return err
}

// fetchKeyClaimOrAbsence is fetchKeyClaim, but also returns the zero claim if the witnesses prove it before the key's shard responds.
func (f *Frontend) fetchKeyClaimOrAbsence(e *exchange, thumbprint shardapi.Thumbprint) (*shardapi.KeyClaim, error) {
	settings, source := f.settings.Load(), f.selectKeyShard(thumbprint)
	witnesses := shardapi.ListWitnesses(source, settings.AccountShardCount)
	if len(witnesses) == 0 {
		return f.fetchKeyClaim(e, thumbprint)
	}
	type result struct {
		claim *shardapi.KeyClaim
		err   error
	}
	ownResults, absences := make(chan result, 1), make(chan bool, len(witnesses))
	shardapi.GetKeyClaim.Go(settings.routes[source], &shardapi.KeyRequest{Thumbprint: thumbprint}, e.getTimeout(), func(claim *shardapi.KeyClaim, err error) {
		ownResults <- result{claim, err}
	})
	var own result
	if !settings.routes[source].IsDown() {
		select {
		case own = <-ownResults:
			if own.err == nil {
				return own.claim, nil
			}
		case <-time.After(witnessDelay):
		}
	}
	for _, witness := range witnesses {
		request := &shardapi.KeyMarkRequest{Source: source, Thumbprint: thumbprint}
		shardapi.GetKeyMark.Go(settings.routes[witness], request, e.getTimeout(), func(reply *shardapi.KeyMarkReply, err error) {
			absences <- err == nil && !reply.IsMarked && reply.Cursor.IsComplete
		})
	}
	for absenceCount, canProve := 0, true; canProve || own.err == nil; {
		select {
		case own = <-ownResults:
			if own.err == nil {
				return own.claim, nil
			}
		case isAbsent := <-absences:
			if !isAbsent {
				canProve = false
			} else if absenceCount++; absenceCount == len(witnesses) {
				return new(shardapi.KeyClaim), nil
			}
		}
	}
	return nil, own.err
}

// maintainKeyMarks completes the marks of every witness, until Close.
func (f *Frontend) maintainKeyMarks() {
	for delay := keyCopyRetryDelay; timeutil.Sleep(f.ctx, delay) == nil; {
		shardCount := f.settings.Load().AccountShardCount
		errs := make([]error, shardCount)
		var copies sync.WaitGroup
		for source := range uint16(shardCount) {
			copies.Go(func() {
				for _, witness := range shardapi.ListWitnesses(source, shardCount) {
					errs[source] = errors.Join(errs[source], f.copyKeys(source, witness))
				}
			})
		}
		copies.Wait()
		if delay = keyCopyInterval; errors.Join(errs...) != nil {
			delay = keyCopyRetryDelay
		}
	}
}

var errConcurrentCopy = errors.New("another frontend is copying the keys")

// copyKeys marks the keys of source on witness, from that witness's cursor. It yields to a frontend that is ahead of it.
func (f *Frontend) copyKeys(source, witness uint16) error {
	mark, err := shardapi.GetKeyMark.CallContext(f.ctx, f.getShard(witness), &shardapi.KeyMarkRequest{Source: source}, responseTimeout)
	if err != nil {
		return err
	}
	for cursor := &mark.Cursor; !cursor.IsComplete; {
		page, err := shardapi.ListKeys.CallContext(f.ctx, f.getShard(source), cursor, responseTimeout)
		if err != nil {
			return err
		}
		reply, err := shardapi.MarkKeys.CallContext(f.ctx, f.getShard(witness), &shardapi.MarkKeysRequest{Source: source, Page: *page}, responseTimeout)
		if err != nil {
			return err
		}
		if cursor = reply; *cursor != page.End {
			return errConcurrentCopy
		}
	}
	return nil
}
