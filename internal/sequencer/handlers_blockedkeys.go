package sequencer

import (
	"fmt"

	"heliotrope.example/mtca/internal/api/sequencerapi"
	"heliotrope.example/mtca/internal/rpc"
	"heliotrope.example/mtca/internal/sequencer/state"
)

func (l *leader) handleBlockKeys(request *sequencerapi.BlockKeysRequest, reply func(*sequencerapi.BlockKeysReply, error)) {
	if len(request.Keys) > sequencerapi.MaxCopiedKeys {
		reply(nil, newRejection("the request has %d keys, expected at most %d", len(request.Keys), sequencerapi.MaxCopiedKeys))
		return
	}
	var events []sequencerapi.Event
	for i, key := range request.Keys {
		if !l.state.IsKeyBlocked(key.Hash) {
			events = append(events, sequencerapi.Event{BlockedKey: &request.Keys[i]})
		}
	}
	replyWithCount := func(_ any, err error) {
		reply(&sequencerapi.BlockKeysReply{KeyCount: len(l.state.GetEvents().BlockedKeys)}, err)
	}
	if len(events) == 0 {
		replyWithCount(nil, nil)
		return
	}
	l.detector.proposeChecked(&state.Command{RepeatedEvents: events}, replyWithCount)
}

// continueWhenKeysAreCopied returns a callback for a command that blocks a key. It calls next once every other active CA has
// that key, so that none of them certifies it after the reply, and any one CA's list has all confirmed keys.
func (l *leader) continueWhenKeysAreCopied(isByOperator bool, next func(any, error)) func(any, error) {
	return func(result any, err error) {
		if err != nil {
			next(result, err)
			return
		}
		l.updateStatus() // After the reply, UnscannedKeyCount must include the key.
		keyCount := len(l.state.GetEvents().BlockedKeys)
		l.longPolls.Wait(func() bool { return l.keyCopier.HasCopied(keyCount) }, func(isCopied bool) {
			if !isCopied && isByOperator { // The command continues with its other certificates.
				result.(*sequencerapi.RevokeReply).IsKeyCopyPending = true
			} else if !isCopied {
				err = fmt.Errorf("%w: the certificate is revoked, but another active CA has not blocked its key yet", rpc.ErrUnavailable)
			}
			next(result, err)
		})
	}
}
