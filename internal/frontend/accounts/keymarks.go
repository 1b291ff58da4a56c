package accounts

import (
	"context"
	"errors"
	"sync"
	"time"

	"heliotrope.example/mtca/internal/api/shardapi"
	"heliotrope.example/mtca/internal/frontend/call"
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
func (k *KeyIndex) markKey(ctx *call.Context, thumbprint shardapi.Thumbprint) (err error) {
	settings := k.view.Load()
	source := k.selectKeyShard(thumbprint)
	witnesses := shardapi.ListWitnesses(source, settings.AccountShardCount)
	request := &shardapi.MarkKeysRequest{Source: source, Page: shardapi.KeyPage{Thumbprints: []shardapi.Thumbprint{thumbprint}}}
	if len(witnesses) == 0 {
		return nil
	}
	results := make(chan error, len(witnesses))
	askWitness := func(shard uint16) {
		shardapi.MarkKeys.Go(settings.Routes[shard], request, ctx.GetTimeout(), func(_ *shardapi.KeyCursor, err error) { results <- err })
	}
	pendingCount := 0
	if !settings.Routes[witnesses[0]].IsDown() {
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
func (k *KeyIndex) fetchKeyClaimOrAbsence(ctx *call.Context, thumbprint shardapi.Thumbprint) (*shardapi.KeyClaim, error) {
	settings := k.view.Load()
	source := k.selectKeyShard(thumbprint)
	witnesses := shardapi.ListWitnesses(source, settings.AccountShardCount)
	if len(witnesses) == 0 {
		return k.fetchKeyClaim(ctx, thumbprint)
	}
	type result struct {
		claim *shardapi.KeyClaim
		err   error
	}
	ownResults := make(chan result, 1)
	absences := make(chan bool, len(witnesses))
	shardapi.GetKeyClaim.Go(settings.Routes[source], &shardapi.KeyRequest{Thumbprint: thumbprint}, ctx.GetTimeout(), func(claim *shardapi.KeyClaim, err error) {
		ownResults <- result{claim, err}
	})
	var own result
	if !settings.Routes[source].IsDown() {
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
		shardapi.GetKeyMark.Go(settings.Routes[witness], request, ctx.GetTimeout(), func(reply *shardapi.KeyMarkReply, err error) {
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
				continue
			}
			absenceCount++
			if absenceCount == len(witnesses) {
				return new(shardapi.KeyClaim), nil
			}
		}
	}
	return nil, own.err
}

// MaintainMarks completes the marks of every witness, until ctx ends.
func (k *KeyIndex) MaintainMarks(ctx context.Context) {
	for delay := keyCopyRetryDelay; timeutil.Sleep(ctx, delay) == nil; {
		shardCount := k.view.Load().AccountShardCount
		errs := make([]error, shardCount)
		var copies sync.WaitGroup
		for source := range uint16(shardCount) {
			copies.Go(func() {
				for _, witness := range shardapi.ListWitnesses(source, shardCount) {
					errs[source] = errors.Join(errs[source], k.CopyKeys(ctx, source, witness))
				}
			})
		}
		copies.Wait()
		delay = keyCopyInterval
		if errors.Join(errs...) != nil {
			delay = keyCopyRetryDelay
		}
	}
}

var errConcurrentCopy = errors.New("another frontend is copying the keys")

// CopyKeys marks the keys of source on witness, from that witness's cursor. It yields to a frontend that is ahead of it.
func (k *KeyIndex) CopyKeys(ctx context.Context, source, witness uint16) error {
	mark, err := shardapi.GetKeyMark.CallContext(ctx, k.view.GetShard(witness), &shardapi.KeyMarkRequest{Source: source}, call.ResponseTimeout)
	if err != nil {
		return err
	}
	for cursor := &mark.Cursor; !cursor.IsComplete; {
		page, err := shardapi.ListKeys.CallContext(ctx, k.view.GetShard(source), cursor, call.ResponseTimeout)
		if err != nil {
			return err
		}
		reply, err := shardapi.MarkKeys.CallContext(ctx, k.view.GetShard(witness), &shardapi.MarkKeysRequest{Source: source, Page: *page}, call.ResponseTimeout)
		if err != nil {
			return err
		}
		cursor = reply
		if *cursor != page.End {
			return errConcurrentCopy
		}
	}
	return nil
}
