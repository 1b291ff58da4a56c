package sequencer

import (
	"context"
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2"

	"heliotrope.example/mtca/internal/logstore"
	"heliotrope.example/mtca/internal/raftgroup"
	"heliotrope.example/mtca/internal/sequencer/state"
	"heliotrope.example/mtca/internal/walarchive"
)

// ExportExternal implements raftgroup.ArchivedState. The generated entries of an initial log stay out of the archive,
// because a replica links them from their directory.
func (a raftAdapter) ExportExternal(ctx context.Context, database pebble.Reader, writer *walarchive.SnapshotWriter) error {
	targets, _, err := a.machine.ReadTargets(database)
	if err != nil {
		return err
	}
	store := a.Store()
	if store == nil {
		return fmt.Errorf("%w: the log store is not open", raftgroup.ErrStorage)
	}
	return store.Export(ctx, targets, a.getLinkedSize(), writer)
}

// ImportExternal implements raftgroup.ArchivedState. The copy is verified against the roots in database.
func (a raftAdapter) ImportExternal(source *walarchive.Snapshot, database pebble.Reader, done func(error)) {
	a.cancelDownload()
	targets, end, err := a.readCopyTargets(database)
	if err == nil {
		err = a.linkInitialLog()
	}
	if err == nil {
		err = a.machine.RecordCopiedEnd(end)
	}
	if err != nil {
		a.loop.Post(func() { done(classifyStoreError(err)) })
		return
	}
	download := &logstore.Copier{Loop: a.loop, Store: a.Store()}
	a.download = download
	download.Import(source, targets, func(err error) {
		if a.download != download {
			return
		}
		if !errors.Is(err, walarchive.ErrCorrupt) { // Otherwise the local store is not at fault.
			err = classifyStoreError(err)
		}
		done(err)
	})
}

// ReadTargets returns what the log store of a stopped replica must contain for its state database.
func ReadTargets(database pebble.Reader) ([]logstore.Target, error) {
	targets, _, err := state.NewMachine(state.Options{}).ReadTargets(database)
	return targets, err
}
