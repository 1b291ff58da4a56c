package certificates

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/maypok86/otter/v2"

	"heliotrope.example/mtca/internal/api/readerapi"
	"heliotrope.example/mtca/internal/frontend/call"
	"heliotrope.example/mtca/internal/frontend/cluster"
	"heliotrope.example/mtca/internal/rpc"
	"heliotrope.example/mtca/internal/workerpool"
	"heliotrope.example/mtca/mtc"
)

const (
	// maxCachedSubtrees covers the last minute of rounds. A subtree takes about 50 KB.
	maxCachedSubtrees = 512
	// coldOrderAge is the age from which an order's subtree is unlikely to be cached.
	coldOrderAge = 10 * time.Minute
	// maxPrefetchWait bounds the wait for a prefetch after the proof has arrived, since it may be for a round that the reader does not have.
	maxPrefetchWait = 50 * time.Millisecond
)

type subtreeKey struct {
	logNumber uint16
	subtree   mtc.Subtree
}

// signedSubtree is a subtree of a batch record whose CA cosignature was verified.
type signedSubtree struct {
	hash    mtc.Hash
	encoder *mtc.PEMEncoder
}

// subtreeCache stores the subtrees of recent downloads. Only a proof names its subtree, but the downloads of a round arrive together
// and would all wait for a second call. So the first of them fetches the batch record concurrently with its proof.
type subtreeCache struct {
	*otter.Cache[subtreeKey, *signedSubtree]

	mutex    sync.Mutex
	end      mtc.Serial      // of the newest subtree that was cached
	prefetch <-chan struct{} // closed when the prefetch beyond end finishes; nil without one
}

func newSubtreeCache() *subtreeCache {
	return &subtreeCache{Cache: otter.Must(&otter.Options[subtreeKey, *signedSubtree]{MaximumSize: maxCachedSubtrees})}
}

// prefetchSubtree returns nil if the subtree of issued is probably cached, or else the end of a prefetch that may cache it.
func (a *Assembler) prefetchSubtree(cache *subtreeCache, reader rpc.Caller, issued *IssuedEntry, timeout time.Duration) <-chan struct{} {
	isCold := a.view.Now().Sub(issued.Order.CreatedAt()) >= coldOrderAge
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	switch {
	case isCold:
	case issued.Serial < cache.end:
		return nil
	case cache.prefetch != nil:
		return cache.prefetch
	}
	done := make(chan struct{})
	if !isCold {
		cache.prefetch = done
	}
	go func() {
		defer close(done)
		_ = workerpool.CatchPanic(func() error { // getSignedSubtree repeats the call, and reports its error.
			record, err := readerapi.GetBatch.Call(reader, &readerapi.SerialRequest{Serial: issued.Serial}, timeout)
			if err == nil {
				key := subtreeKey{issued.Serial.LogNumber(), record.SelectSubtree(issued.Serial.Index()).Subtree}
				_, err = a.loadSubtree(cache, issued.Issuer, key, issued.Serial, func() (*readerapi.BatchRecord, error) { return record, nil })
			}
			return err
		})
		cache.mutex.Lock()
		defer cache.mutex.Unlock()
		if cache.prefetch == done {
			cache.prefetch = nil
		}
	}()
	return done
}

// getSignedSubtree returns subtree with the cosignatures of the batch record that certified issued.
func (a *Assembler) getSignedSubtree(ctx *call.Context, cache *subtreeCache, reader rpc.Caller, issued *IssuedEntry, subtree mtc.Subtree, prefetch <-chan struct{}) (*signedSubtree, error) {
	serial := issued.Serial
	key := subtreeKey{serial.LogNumber(), subtree}
	if cached, found := cache.GetIfPresent(key); found {
		return cached, nil
	}
	if prefetch != nil {
		select {
		case <-prefetch:
		case <-time.After(maxPrefetchWait):
		}
	}
	return a.loadSubtree(cache, issued.Issuer, key, serial, func() (*readerapi.BatchRecord, error) {
		return readerapi.GetBatch.Call(reader, &readerapi.SerialRequest{Serial: serial}, ctx.GetTimeout())
	})
}

// loadSubtree verifies and caches the subtree of serial in the result of fetchRecord, unless key is cached or being loaded.
func (a *Assembler) loadSubtree(cache *subtreeCache, ca *cluster.Issuer, key subtreeKey, serial mtc.Serial, fetchRecord func() (*readerapi.BatchRecord, error)) (*signedSubtree, error) {
	return cache.Get(a.ctx, key, otter.LoaderFunc[subtreeKey, *signedSubtree](func(context.Context, subtreeKey) (*signedSubtree, error) {
		record, err := fetchRecord()
		if err != nil {
			return nil, err
		}
		selected := record.SelectSubtree(serial.Index())
		index := slices.IndexFunc(selected.Cosignatures, func(c mtc.Cosignature) bool { return c.CosignerID == ca.ID })
		origin := mtc.LogOrigin(ca.ID, key.logNumber)
		if index < 0 || ca.Verifier.VerifySubtree(origin, key.subtree, selected.Hash, selected.Cosignatures[index].Signature) != nil {
			return nil, fmt.Errorf("%w: subtree %v is missing the CA's cosignature", errBadProof, key.subtree)
		}
		encoder, err := mtc.NewPEMEncoder(key.subtree, selected.Cosignatures)
		cache.mutex.Lock()
		defer cache.mutex.Unlock()
		cache.end = max(cache.end, mtc.NewSerial(key.logNumber, key.subtree.End))
		return &signedSubtree{selected.Hash, encoder}, err
	}))
}
