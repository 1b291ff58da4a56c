package walarchive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
)

// Head describes the newest object of the log. It is comparable.
type Head struct {
	// Incarnation is the store's.
	Incarnation uint64
	// Generation is 0 if the archive has no log object and no snapshot. FirstIndex is 0 for the first object of a generation.
	Generation, FirstIndex uint64
	Last                   EntryID
	IsSuspended            bool
	// IsCorrupt says that the object is unreadable, so that Last and IsSuspended are unknown.
	IsCorrupt bool
	// Tag links the next object to this one.
	Tag [tagSize]byte
}

// formatHeadName returns "" for an empty log.
func (a *Archive) formatHeadName(head Head) string {
	if head.Generation == 0 {
		return ""
	}
	return a.names.formatLogName(logPosition{head.Generation, head.FirstIndex})
}

// findNewestPosition returns the zero position for an empty log.
func (a *Archive) findNewestPosition(ctx context.Context) (position logPosition, incarnation uint64, err error) {
	name, incarnation, err := a.findFirstName(ctx, a.names.logPrefix, "")
	if err != nil || name == "" {
		return logPosition{}, incarnation, err
	}
	position, err = a.names.parseLogName(name)
	return position, incarnation, err
}

// HasSameName reports whether h and other name the same object.
func (h Head) HasSameName(other Head) bool {
	return h.Generation == other.Generation && h.FirstIndex == other.FirstIndex
}

// FindHead returns the head. It returns ErrForeign for the archive of another CA or key. With a ReadError, it returns the result of ListHead.
func (a *Archive) FindHead(ctx context.Context) (Head, error) {
	listed, err := a.ListHead(ctx)
	if err != nil {
		return Head{}, err
	}
	return a.FindHeadFrom(ctx, listed)
}

// FindHeadFrom is FindHead for a caller that has the result of ListHead.
func (a *Archive) FindHeadFrom(ctx context.Context, listed Head) (Head, error) {
	for {
		head, err := a.ReadHead(ctx, listed)
		if _, isReadError := errors.AsType[*ReadError](err); isReadError {
			return listed, err
		} else if !errors.Is(err, ErrHeadChanged) {
			return head, err
		}
		if listed, err = a.ListHead(ctx); err != nil {
			return Head{}, err
		}
	}
}

// FindIntactPredecessor returns the newest intact one of the few objects before head in its generation, or the zero Head.
func (a *Archive) FindIntactPredecessor(ctx context.Context, head Head) Head {
	const maxObjects = 4
	names, _, _ := a.store.List(ctx, a.names.logPrefix, a.formatHeadName(head), maxObjects) // A failure finds none.
	objects := make([]*logObject, len(names))
	_ = a.runInParallel(ctx, len(names), func(ctx context.Context, index int) error { // Reads that hang then share one timeout.
		if position, err := a.names.parseLogName(names[index]); err == nil && position.generation == head.Generation {
			objects[index], _ = a.readLogObject(ctx, position)
		}
		return nil
	})
	for _, object := range objects {
		if object != nil {
			head.FirstIndex = object.position.firstIndex
			head.Last, head.IsSuspended, head.IsCorrupt, head.Tag = object.Last, object.IsSuspended, false, object.tag
			return head
		}
	}
	return Head{}
}

// ListHead is the first step of FindHead. Its result has only Incarnation, Generation and FirstIndex.
func (a *Archive) ListHead(ctx context.Context) (Head, error) {
	position, incarnation, err := a.findNewestPosition(ctx)
	return Head{Incarnation: incarnation, Generation: position.generation, FirstIndex: position.firstIndex}, err
}

// ReadHead completes the result of ListHead. It returns ErrHeadChanged if that object has been pruned since.
func (a *Archive) ReadHead(ctx context.Context, head Head) (Head, error) {
	if head.Generation == 0 {
		return a.findHeadOfEmptyLog(ctx, head)
	}
	object, err := a.readLogObject(ctx, logPosition{head.Generation, head.FirstIndex})
	if err == nil {
		head.Last, head.IsSuspended, head.Tag = object.Last, object.IsSuspended, object.tag
	} else if errors.Is(err, ErrCorrupt) {
		head.IsCorrupt, err = true, a.CheckHead(ctx, head)
	}
	if err != nil {
		return Head{}, err
	}
	return head, nil
}

// findHeadOfEmptyLog returns empty only if there is no snapshot either. Pruning never empties the log, so otherwise its
// objects are lost or unlisted. The head is then corrupt, and at the snapshot's index or later.
func (a *Archive) findHeadOfEmptyLog(ctx context.Context, empty Head) (Head, error) {
	newest, err := a.findManifest(ctx)
	if errors.Is(err, ErrCorrupt) {
		newest = &manifest{generation: 1} // Any generation may follow it.
	} else if err != nil {
		return Head{}, err
	}
	if newest == nil {
		return empty, nil
	}
	if err := a.CheckHead(ctx, empty); err != nil {
		return Head{}, err
	}
	return Head{Incarnation: empty.Incarnation, Generation: newest.generation, FirstIndex: newest.index, IsCorrupt: true}, nil
}

// CheckHead returns nil if head is still the newest object, in the same incarnation of the store, and ErrHeadChanged
// if it is not.
func (a *Archive) CheckHead(ctx context.Context, head Head) error {
	newest, incarnation, err := a.findFirstName(ctx, a.names.logPrefix, "")
	if err != nil {
		return err
	}
	return checkNewest(newest, incarnation, a.formatHeadName(head), head.Incarnation)
}

func checkNewest(name string, incarnation uint64, expectedName string, expectedIncarnation uint64) error {
	if incarnation != expectedIncarnation {
		return fmt.Errorf("%w: %w", ErrHeadChanged, ErrIncarnationChanged)
	}
	if name != expectedName {
		return fmt.Errorf("%w: the newest object is %q, expected %q", ErrHeadChanged, name, expectedName)
	}
	return nil
}

// Append stores batch as the successor of head, or as the first object of a later generation, and returns the new
// head. Only the first object of a generation may be empty, and it may start at any index.
//
// The conditional create decides between two writers with the same head. It does not stop a writer whose name has been
// pruned, whose generation has been closed, or whose store has been emptied. So Append then lists the newest two
// objects, and succeeds only if they are the new object and, within a generation, head. It returns ErrHeadChanged if
// another writer was first or the store has restarted, ErrCorrupt if head is missing, and ErrForeign. After any error the object
// may exist.
func (a *Archive) Append(ctx context.Context, head Head, generation uint64, batch Batch) (Head, error) {
	if err := checkBatch(head, generation, batch); err != nil {
		return Head{}, err
	}
	next := Head{Incarnation: head.Incarnation, Generation: generation, Last: batch.Last, IsSuspended: batch.IsSuspended}
	var previousTag objectTag
	if generation == head.Generation {
		next.FirstIndex = batch.Previous.Index + 1
		previousTag = head.Tag
	}
	name := a.formatHeadName(next)
	data, tag := a.cipher.encryptInPlace(name, compressPieces(encodeLogObject(previousTag, batch), a.parallelism))
	next.Tag = tag
	var newest [2]string
	names, incarnation, err := a.createLogObject(ctx, head.Incarnation, name, data, len(newest))
	if errors.Is(err, ErrExists) {
		return Head{}, &RejectedAppendError{classifyCreateError(name, err), next, data}
	} else if err != nil {
		return Head{}, classifyCreateError(name, err)
	}
	copy(newest[:], names)
	err = checkNewest(newest[0], incarnation, name, head.Incarnation)
	if expected := a.formatHeadName(head); err == nil && generation == head.Generation && newest[1] != expected {
		cause := "is old or has lost objects"
		if newest[1] == "" {
			cause = "is empty but for the new object"
		}
		err = fmt.Errorf("%w: its log %s: the predecessor of %s is %q, expected %s", ErrCorrupt, cause, name, newest[1], expected)
	}
	if err != nil {
		return Head{}, cmp.Or(a.undoForeignAppend(ctx, name, names), err)
	}
	return next, nil
}

// RejectedAppendError is the ErrHeadChanged of an append whose name is in use. That object may be the append's own, because the
// client of a bucket repeats a request whose response is lost.
type RejectedAppendError struct {
	cause error
	head  Head
	data  []byte
}

func (e *RejectedAppendError) Error() string { return e.cause.Error() }
func (e *RejectedAppendError) Unwrap() error { return e.cause }

// FindProvenHead follows a failed read of listed. It returns that head if the store proves that rejected, which may be nil, has
// created it, and otherwise the result of FindIntactPredecessor. Each object has a random salt, so no other writer has the same data.
func (a *Archive) FindProvenHead(ctx context.Context, listed Head, rejected *RejectedAppendError) Head {
	matcher, isMatcher := a.store.(ContentMatcher)
	if isMatcher && rejected != nil && rejected.head.Incarnation == listed.Incarnation && rejected.head.HasSameName(listed) &&
		matcher.IsListedWithContent(ctx, a.formatHeadName(listed), rejected.data) {
		return rejected.head
	}
	return a.FindIntactPredecessor(ctx, listed)
}

// undoForeignAppend deletes the object createdName, and returns ErrForeign, if the first other one of newestNames belongs to
// another CA. As the head, that object would make the archive look like a corrupt one of this CA, which a leader replaces.
func (a *Archive) undoForeignAppend(ctx context.Context, createdName string, newestNames []string) error {
	index := slices.IndexFunc(newestNames, func(name string) bool { return name != createdName })
	if index < 0 {
		return nil
	}
	if _, _, err := a.readObject(ctx, newestNames[index]); errors.Is(err, ErrForeign) {
		return errors.Join(err, a.store.Delete(ctx, createdName))
	}
	return nil
}

// createLogObject creates an object, and then lists the newest ones.
func (a *Archive) createLogObject(ctx context.Context, incarnation uint64, name string, data []byte, listLimit int) ([]string, uint64, error) {
	if creator, isCreator := a.store.(ListingCreator); isCreator {
		return creator.CreateAndList(ctx, incarnation, name, data, listLimit)
	}
	if err := a.store.Create(ctx, incarnation, name, data); err != nil {
		return nil, 0, err
	}
	return a.store.List(ctx, a.names.logPrefix, "", listLimit)
}

func checkBatch(head Head, generation uint64, batch Batch) error {
	switch {
	case !batch.hasConsistentIndexes():
		return fmt.Errorf("the batch after index %d has %d entries, but ends at index %d",
			batch.Previous.Index, len(batch.Entries), batch.Last.Index)
	case generation == 0:
		return errors.New("generation 0 is reserved for an empty archive")
	case generation < head.Generation:
		return fmt.Errorf("%w: generation %d has replaced generation %d", ErrHeadChanged, head.Generation, generation)
	case generation > head.Generation:
		return nil
	case head.IsCorrupt:
		return fmt.Errorf("%w: the newest object of generation %d is unreadable", ErrCorrupt, generation)
	case batch.Previous != head.Last:
		return fmt.Errorf("the batch follows the entry %+v, but the head is %+v", batch.Previous, head.Last)
	case len(batch.Entries) == 0:
		return fmt.Errorf("the batch after index %d is empty", batch.Previous.Index)
	}
	return nil
}
