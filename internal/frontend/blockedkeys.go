package frontend

import (
	"crypto/sha256"
	"sync"
	"sync/atomic"
	"time"

	"heliotrope.example/mtca/internal/reader/readerapi"
	"heliotrope.example/mtca/mtc"
)

// blockedKeySet holds the hashes of compromised keys. It may lag, because it only provides a clear
// error: the sequencer logs no entry with such a key.
type blockedKeySet struct {
	hashes sync.Map // mtc.Hash -> struct{}
	loaded atomic.Bool
}

func (s *blockedKeySet) add(hash mtc.Hash) { s.hashes.Store(hash, struct{}{}) }

func (s *blockedKeySet) contains(publicKeyInfo []byte) bool {
	_, found := s.hashes.Load(mtc.Hash(sha256.Sum256(publicKeyInfo)))
	return found
}

// followBlockedKeys copies the blocked keys from the readers until Close.
func (f *Frontend) followBlockedKeys() {
	type result struct {
		keys *readerapi.BlockedKeys
		err  error
	}
	var request readerapi.BlockedKeysRequest
	results := make(chan result, 1)
	for {
		readerapi.ListBlockedKeys.Go(f.settings.Load().Readers, &request, responseTimeout, func(keys *readerapi.BlockedKeys, err error) {
			if err != nil {
				time.AfterFunc(200*time.Millisecond, func() { results <- result{err: err} })
				return
			}
			results <- result{keys: keys}
		})
		select {
		case <-f.ctx.Done():
			return
		case r := <-results:
			if r.err != nil {
				f.config.Logger.Debug("reading blocked keys failed", "error", r.err)
				continue
			}
			for _, hash := range r.keys.Hashes {
				f.blockedKeys.add(hash)
			}
			request = readerapi.BlockedKeysRequest{Start: r.keys.Next, Wait: len(r.keys.Hashes) == 0}
			if request.Wait {
				f.blockedKeys.loaded.Store(true)
			}
		}
	}
}
