package walarchive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
)

// partsPerList keeps a list of parts near 1 MB.
const partsPerList = 8192

// SnapshotWriter uploads one snapshot. Its methods are safe for concurrent use, and Commit is the last call.
//
// The manifests of a group form one chain, across generations: a writer reads the newest, its parent, and creates the
// next sequence number only if it is absent. It refers only to blobs that its parent names, and to blobs uploaded for
// its own sequence number, possibly by an earlier leader. So once manifest N exists, no later manifest names a blob
// from before N that N does not name. The writer of N may delete those blobs at any later time.
type SnapshotWriter struct {
	archive               *Archive
	incarnation, sequence uint64
	// parent is nil if there is no manifest, or if it is unreadable.
	parent *Snapshot
	// isParentIntact is false if a blob of the parent is missing, or after DisableReuse. Corruption rarely affects one
	// object only, so all parts are then uploaded again.
	isParentIntact bool
	parentSequence uint64
	// skipsReads is set by BeginSnapshotWithoutReads.
	skipsReads bool

	mutex sync.Mutex
	blobs map[blobHash]blobID // the stored blobs that the manifest may name
	// uploadedNames are the blobs of this sequence number that existed at the start.
	uploadedNames map[string]bool
	parts         map[string]part
}

// SnapshotInfo describes a snapshot for Commit.
type SnapshotInfo struct {
	Generation, Index uint64
	Metadata          []byte
	// KeepsPrevious exempts the last snapshot of an earlier generation, and the log after it, from pruning.
	KeepsPrevious bool
}

// BeginSnapshot starts the successor of the newest snapshot.
func (a *Archive) BeginSnapshot(ctx context.Context) (*SnapshotWriter, error) {
	return a.beginSnapshot(ctx, false)
}

// BeginSnapshotWithoutReads is BeginSnapshot for a store that lists and accepts objects, but returns none. It reuses no part.
func (a *Archive) BeginSnapshotWithoutReads(ctx context.Context) (*SnapshotWriter, error) {
	return a.beginSnapshot(ctx, true)
}

func (a *Archive) beginSnapshot(ctx context.Context, skipsReads bool) (*SnapshotWriter, error) {
	parentSequence, incarnation, err := a.findNewestSequence(ctx)
	if err != nil {
		return nil, err
	}
	w := &SnapshotWriter{
		archive: a, incarnation: incarnation, sequence: parentSequence + 1, parentSequence: parentSequence, skipsReads: skipsReads,
		blobs: map[blobHash]blobID{}, parts: map[string]part{},
	}
	if parentSequence == 0 {
		// An emptied store must not repeat the names that a paused pruner is about to delete. Generation numbers
		// follow the clock, so they grow faster than sequence numbers.
		head, _, err := a.findNewestPosition(ctx)
		if err != nil {
			return nil, err
		}
		w.sequence += head.generation
	} else if !skipsReads {
		w.parent, err = a.readSnapshot(ctx, parentSequence)
		if err != nil && !errors.Is(err, ErrCorrupt) {
			return nil, err
		}
	}
	stored, err := a.listStoredBlobs(ctx)
	if err != nil {
		return nil, err
	}
	w.isParentIntact = w.parent != nil && a.checkBlobsExist(w.parent, stored) == nil
	if w.isParentIntact {
		for _, blob := range w.parent.listBlobs() {
			w.blobs[blob.hash] = blob
		}
	}
	ownPrefix := a.names.formatBlobPrefix(w.sequence)
	maps.DeleteFunc(stored, func(name string, _ bool) bool { return !strings.HasPrefix(name, ownPrefix) })
	w.uploadedNames = stored
	return w, nil
}

func (a *Archive) listStoredBlobs(ctx context.Context) (map[string]bool, error) {
	names, err := listAll(ctx, a.store, a.names.blobPrefix, "")
	if err != nil {
		return nil, fmt.Errorf("listing %s: %w", a.names.blobPrefix, err)
	}
	stored := make(map[string]bool, len(names))
	for _, name := range names {
		stored[name] = true
	}
	return stored, nil
}

func (a *Archive) checkBlobsExist(snapshot *Snapshot, stored map[string]bool) error {
	for _, blob := range snapshot.listBlobs() {
		if name := a.names.formatBlobName(blob); !stored[name] {
			return fmt.Errorf("%w: %s: %w", ErrCorrupt, name, ErrNotFound)
		}
	}
	return nil
}

// DisableReuse makes the writer upload all parts again. It precedes the first part.
func (w *SnapshotWriter) DisableReuse() {
	w.isParentIntact = false
	clear(w.blobs)
}

// AddPart adds a part, and uploads it unless the archive has the same content. Names that begin with "state/" are
// reserved.
func (w *SnapshotWriter) AddPart(ctx context.Context, name string, data []byte) error {
	blob, err := w.storeBlob(ctx, data)
	if err != nil {
		return err
	}
	w.recordPart(part{name, blob, int64(len(data))})
	return nil
}

// ReusePart adds the previous snapshot's part of that name, and reports whether there is one. The name must determine
// the content.
func (w *SnapshotWriter) ReusePart(name string) bool {
	if !w.isParentIntact {
		return false
	}
	index, exists := w.parent.searchPart(name)
	if exists {
		w.recordPart(w.parent.parts[index])
	}
	return exists
}

// ReuseParts is ReusePart for all parts that begin with prefix. It reports whether there are any.
func (w *SnapshotWriter) ReuseParts(prefix string) bool {
	if !w.isParentIntact {
		return false
	}
	names := w.parent.ListParts(prefix)
	for _, name := range names {
		w.ReusePart(name)
	}
	return len(names) > 0
}

// RunInParallel calls run for each index below count, within the archive's parallelism, and returns the first error.
func (w *SnapshotWriter) RunInParallel(ctx context.Context, count int, run func(ctx context.Context, index int) error) error {
	return w.archive.runInParallel(ctx, count, run)
}

func (w *SnapshotWriter) recordPart(added part) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.parts[added.name] = added
}

func (w *SnapshotWriter) findBlob(hash blobHash) (blob blobID, isStored bool) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	blob, isStored = w.blobs[hash]
	return blob, isStored
}

// storeBlob does not keep data.
func (w *SnapshotWriter) storeBlob(ctx context.Context, data []byte) (blobID, error) {
	a := w.archive
	hash := a.cipher.hashBlob(data)
	blob, isStored := w.findBlob(hash)
	if isStored {
		return blob, nil
	}
	blob = blobID{w.sequence, hash}
	if err := w.uploadBlob(ctx, a.names.formatBlobName(blob), data); err != nil {
		return blobID{}, err
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.blobs[hash] = blob
	return blob, nil
}

// uploadBlob keeps the blob of an interrupted writer only if it is intact, because no scrubber has read it.
func (w *SnapshotWriter) uploadBlob(ctx context.Context, name string, data []byte) error {
	a := w.archive
	if w.uploadedNames[name] {
		_, _, err := a.readObject(ctx, name)
		if !errors.Is(err, ErrCorrupt) {
			return err
		}
		if !errors.Is(err, ErrNotFound) {
			if err := a.store.Delete(ctx, name); err != nil {
				return fmt.Errorf("deleting %s: %w", name, err)
			}
		}
	}
	err := a.createObject(ctx, w.incarnation, name, a.cipher.encrypt(name, data))
	if errors.Is(err, ErrExists) {
		return nil
	}
	return err
}

// Commit makes the snapshot the newest one, and prunes what it replaces. It returns ErrHeadChanged if another writer
// was first, if the archive has a later snapshot or generation, or if the store has restarted or lost an uploaded blob.
// It returns ErrForeign if the store has become another CA's. A failure of pruning is only logged, because the next Commit repeats it.
func (w *SnapshotWriter) Commit(ctx context.Context, info SnapshotInfo) (*Snapshot, error) {
	a := w.archive
	snapshot, err := w.createManifest(ctx, info)
	if err := cmp.Or(w.undoForeignUpload(ctx, info.Generation), err); err != nil {
		return nil, err
	}
	if err := a.prune(ctx, snapshot, w.incarnation); err != nil {
		a.logger.Warn("pruning the WAL archive failed; the next snapshot repeats it", "error", err)
	}
	return snapshot, nil
}

// findHead accepts an unreadable head of the snapshot's generation, whose name shows that the log is not another CA's.
func (w *SnapshotWriter) findHead(ctx context.Context, generation uint64) (Head, error) {
	head, err := w.archive.ListHead(ctx)
	if err != nil || w.skipsReads && head.Generation == generation {
		return head, err
	}
	head, err = w.archive.FindHeadFrom(ctx, head)
	if _, isReadError := errors.AsType[*ReadError](err); isReadError && head.Generation == generation {
		return head, nil
	}
	return head, err
}

// undoForeignUpload deletes the writer's objects, and returns ErrForeign, if the log belongs to another CA. A bucket has no
// incarnation, so its objects may have been replaced since BeginSnapshot.
func (w *SnapshotWriter) undoForeignUpload(ctx context.Context, generation uint64) error {
	a := w.archive
	_, foreignErr := w.findHead(ctx, generation)
	if !errors.Is(foreignErr, ErrForeign) {
		return foreignErr
	}
	var names []string
	for _, blob := range w.blobs {
		if blob.sequence == w.sequence {
			names = append(names, a.names.formatBlobName(blob)) // The name has a hash under this CA's key.
		}
	}
	slices.Sort(names)
	if _, err := a.readManifest(ctx, w.sequence); err == nil {
		names = slices.Insert(names, 0, a.names.formatManifestName(w.sequence))
	}
	return errors.Join(foreignErr, a.deleteObjects(ctx, names))
}

func (w *SnapshotWriter) createManifest(ctx context.Context, info SnapshotInfo) (*Snapshot, error) {
	a := w.archive
	snapshot, err := w.storePartLists(ctx, info)
	if err != nil {
		return nil, err
	}
	if err := w.checkCommit(ctx, snapshot); err != nil {
		return nil, err
	}
	if info.KeepsPrevious {
		if err := w.keepPrevious(ctx, info.Generation); err != nil {
			return nil, err
		}
	}
	// A crash before this create leaves blobs that the next writer reuses, or that its pruning deletes.
	name := a.names.formatManifestName(w.sequence)
	if err := a.createObject(ctx, w.incarnation, name, a.cipher.encrypt(name, snapshot.manifest.encode())); err != nil {
		return nil, err
	}
	// The create also succeeds if a manifest of this number existed and has been pruned.
	newest, incarnation, err := a.findFirstName(ctx, a.names.manifestPrefix, "")
	if err != nil {
		return nil, err
	}
	return snapshot, checkNewest(newest, incarnation, name, w.incarnation)
}

func (w *SnapshotWriter) storePartLists(ctx context.Context, info SnapshotInfo) (*Snapshot, error) {
	parts := slices.SortedFunc(maps.Values(w.parts), func(a, b part) int { return strings.Compare(a.name, b.name) })
	root := &manifest{sequence: w.sequence, generation: info.Generation, index: info.Index, metadata: info.Metadata}
	for list := range slices.Chunk(parts, partsPerList) {
		blob, err := w.storeBlob(ctx, encodePartList(list))
		if err != nil {
			return nil, err
		}
		root.partLists = append(root.partLists, blob)
	}
	return w.archive.newSnapshot(root, parts), nil
}

// checkCommit rejects a snapshot that could not replace its parent.
func (w *SnapshotWriter) checkCommit(ctx context.Context, snapshot *Snapshot) error {
	a := w.archive
	if w.parent != nil && !snapshot.manifest.covers(w.parent.Generation, w.parent.Index) {
		return fmt.Errorf("%w: it has a snapshot at index %d of generation %d, after index %d of generation %d",
			ErrHeadChanged, w.parent.Index, w.parent.Generation, snapshot.Index, snapshot.Generation)
	}
	stored, err := a.listStoredBlobs(ctx)
	if err != nil {
		return err
	}
	if err := a.checkBlobsExist(snapshot, stored); err != nil {
		return fmt.Errorf("%w: a part was deleted during the upload: %s", ErrHeadChanged, err.Error())
	}
	head, err := w.findHead(ctx, snapshot.Generation)
	if err == nil && head.Generation > snapshot.Generation {
		return fmt.Errorf("%w: generation %d has replaced generation %d", ErrHeadChanged, head.Generation, snapshot.Generation)
	}
	if err == nil && w.parent == nil && w.parentSequence != 0 && head.Generation == snapshot.Generation {
		return w.checkLogFollows(ctx, snapshot)
	}
	return err
}

// checkLogFollows stands in for the comparison with an unreadable parent, which may be later and may have pruned the log.
func (w *SnapshotWriter) checkLogFollows(ctx context.Context, snapshot *Snapshot) error {
	name, err := w.archive.findFirstNeededName(ctx, snapshot.manifest)
	if err != nil {
		return err
	}
	if position, err := w.archive.names.parseLogName(name); err != nil || position.generation != snapshot.Generation {
		return fmt.Errorf("%w: the log of generation %d starts after index %d", ErrHeadChanged, snapshot.Generation, snapshot.Index+1)
	}
	return nil
}

func (w *SnapshotWriter) keepPrevious(ctx context.Context, generation uint64) error {
	kept := keptRange{sequence: w.parentSequence, lastGeneration: generation - 1}
	if w.parent != nil {
		kept.firstGeneration = w.parent.Generation
	}
	if kept.firstGeneration >= generation {
		return nil
	}
	name := w.archive.names.formatKeptName(kept)
	err := w.archive.createObject(ctx, w.incarnation, name, w.archive.cipher.encrypt(name, nil))
	if errors.Is(err, ErrExists) {
		return nil
	}
	return err
}
