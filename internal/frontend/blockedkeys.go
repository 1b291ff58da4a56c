package frontend

import (
	"sync"
	"sync/atomic"
	"time"

	"heliotrope.example/mtca/internal/reader/readerapi"
	"heliotrope.example/mtca/internal/timeutil"
	"heliotrope.example/mtca/mtc"
)

// blockedKeySet holds the hashes of compromised keys. It follows the sequencer with a short delay,
// during which the sequencer itself refuses entries with such a key.
type blockedKeySet struct {
	hashes sync.Map // mtc.Hash -> struct{}
	loaded atomic.Bool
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

// followBlockedKeys copies the blocked keys and the number of the current log from the readers until Close.
func (f *Frontend) followBlockedKeys() {
	const retryDelay = 200 * time.Millisecond
	var request readerapi.BlockedKeysRequest
	for f.ctx.Err() == nil {
		keys, err := readerapi.ListBlockedKeys.CallContext(f.ctx, f.settings.Load().Readers, &request, responseTimeout)
		if err != nil {
			f.config.Logger.Debug("reading blocked keys failed", "error", err)
			_ = timeutil.Sleep(f.ctx, retryDelay) // The loop condition checks f.ctx.
			continue
		}
		f.currentLog.Store(uint32(keys.LogNumber))
		for _, hash := range keys.Hashes {
			f.blockedKeys.add(hash)
		}
		request = readerapi.BlockedKeysRequest{Start: keys.Next, Wait: len(keys.Hashes) == 0}
		if request.Wait {
			f.blockedKeys.loaded.Store(true)
		}
	}
}
