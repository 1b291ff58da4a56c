package mirror

import (
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"heliotrope.example/mtca/internal/tilestore"
)

// uploadRepairTimeout bounds the wait for each bundle. The CA sends a request at least every 2 s.
const uploadRepairTimeout = 10 * time.Second

// uploadRepair passes the bundles of corrupt entries from uploads to RepairFromUpload.
type uploadRepair struct {
	nextEntry atomic.Uint64 // advanced by the upload that supplies its bundle
	end       uint64
	bundles   chan []byte
	done      chan struct{}
}

// RepairFromUpload implements maintenance.Mirror.
func (s MaintainedStore) RepairFromUpload(ctx context.Context, start, end uint64, repairStore func(tilestore.BundleSource) error) error {
	storage := s.log.view.Load().storage
	if storage == nil || storage.store != s.Store {
		return errSuperseded
	}
	repair := &uploadRepair{end: end, bundles: make(chan []byte), done: make(chan struct{})}
	repair.nextEntry.Store(start)
	storage.repair.Store(repair)
	defer close(repair.done)
	defer storage.repair.Store(nil)
	// The store compares the result with its own hashes, so concurrent uploads can at worst make it fail.
	return repairStore(func(tileIndex uint64) ([]byte, error) {
		select {
		case bundle := <-repair.bundles:
			return bundle, nil
		case <-time.After(uploadRepairTimeout):
			return nil, fmt.Errorf("no upload of bundle %d within %v", tileIndex, uploadRepairTimeout)
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	})
}

// getNextEntry returns the index at which an upload must continue.
func (s *storage) getNextEntry() uint64 {
	if repair := s.repair.Load(); repair != nil {
		if index := repair.nextEntry.Load(); index < repair.end {
			return index
		}
	}
	return s.store.Size()
}

// supplyRepair passes an authenticated package to the repair that needs it next, and reports whether there is one.
func (s *storage) supplyRepair(received *entryPackage) bool {
	repair := s.repair.Load()
	if repair == nil || received.EntryCount() != tilestore.TileWidth || received.FirstIndex >= repair.end ||
		!repair.nextEntry.CompareAndSwap(received.FirstIndex, received.Subtree.End) {
		return false
	}
	select {
	case repair.bundles <- tilestore.AppendGzipMember(nil, tilestore.EncodeBundle(nil, received.entries)):
	case <-repair.done:
	}
	return true
}
