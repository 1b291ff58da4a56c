package mirror

import (
	"errors"
	"log/slog"

	"heliotrope.example/mtca/internal/tilestore"
	"heliotrope.example/mtca/mtc"
)

// storeDirectory opens and replaces the tile store of one log. The caller ensures that the store is closed.
type storeDirectory struct{ options tilestore.Options }

func newStoreDirectory(config *Config, log *LogConfig, logger *slog.Logger) storeDirectory {
	options := log.StoreOptions
	options.FS = config.FS
	options.Logger = logger
	options.Directory = GetStoreDirectory(config.FS, config.Directory, log.Origin)
	options.ReplacedDirectory = config.FS.PathJoin(config.Directory, mtc.OriginHash(log.Origin), discardedStoreName)
	options.RecordsCorruption = true
	return storeDirectory{options}
}

func (d *storeDirectory) open() (*tilestore.Store, error) {
	return tilestore.Open(d.options)
}

// openVerified opens the store, or an empty one if it is corrupt or contradicts cosigned.
func (d *storeDirectory) openVerified(cosigned *cosignedCheckpoint) (*tilestore.Store, error) {
	store, err := d.open()
	if err == nil && cosigned != nil && store.MinimumIndex() <= cosigned.Size && cosigned.Size <= store.Size() {
		// A corrupt segment is repaired later, and blocks signatures until then.
		err = checkRoot(store, cosigned.Checkpoint)
		if _, isCorrupt := errors.AsType[*tilestore.CorruptSegmentError](err); isCorrupt {
			return store, nil
		} else if err != nil {
			_ = store.Close() // nothing was written
		}
	}
	if !errors.Is(err, tilestore.ErrCorrupt) && !errors.Is(err, tilestore.ErrConflict) {
		return store, err
	}
	if err := d.discard(err); err != nil {
		return nil, err
	}
	return d.open()
}

// discard moves the closed store out of the way. Both checkpoints remain, so the mirror
// accepts only the same log again, and signs nothing until it has all of it.
//
// Recovery: if a crash undoes the rename, the same corruption is found again.
func (d *storeDirectory) discard(cause error) error {
	d.options.Logger.Error("replacing the tile store with an empty one; the CA will upload the log again", "error", cause, "moved_to", d.options.ReplacedDirectory)
	return tilestore.Discard(d.options)
}

// discardFrom is truncate after a clone: with an old state file, the mirror may have cosigned the later entries too.
func (d *storeDirectory) discardFrom(size, segmentSize uint64, cause error) error {
	d.options.Logger.Error("truncating the tile store to the cosigned size", "size", size, "error", cause, "cloned_to", d.options.ReplacedDirectory)
	if err := tilestore.CloneAside(d.options); err != nil {
		return err
	}
	return d.truncate(size, segmentSize)
}

// truncate shortens the store, whose segments have segmentSize entries, to at most size entries.
func (d *storeDirectory) truncate(size, segmentSize uint64) error {
	err := tilestore.Truncate(d.options, size)
	if errors.Is(err, tilestore.ErrCorrupt) { // No source could repair a segment with entries of the abandoned branch.
		err = tilestore.Truncate(d.options, size-size%segmentSize)
	}
	if errors.Is(err, tilestore.ErrPruned) { // The store has skipped all cosigned entries.
		return d.discard(err)
	}
	return err
}
