package walarchive

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
)

// ReadError says that the store has failed to return one object. That may be transient, but a store with its own checksums
// also reports corruption that way, and a bucket an object in an archival storage class.
type ReadError struct {
	Name  string
	cause error
}

func (e *ReadError) Error() string { return fmt.Sprintf("reading %s: %v", e.Name, e.cause) }

// Unwrap returns the store's error.
func (e *ReadError) Unwrap() error { return e.cause }

// CorruptObjectError is an ErrCorrupt for one object, which the store has denied or returned with wrong bytes. Either may be
// a fault of the store's read path, so the object may be intact.
type CorruptObjectError struct {
	name  string
	cause error
}

func (e *CorruptObjectError) Error() string { return e.cause.Error() }

// Unwrap returns an error that wraps ErrCorrupt.
func (e *CorruptObjectError) Unwrap() error { return e.cause }

// UnreadableError says that an object seems corrupt, or keeps failing while the store returns another. Neither proves its loss, so
// a writer replaces the object by a later snapshot, and keeps appending to its generation.
type UnreadableError struct {
	// IsBlob means that the replacement must reuse no part.
	IsBlob bool
	// IsCorrupt means that the cause is a CorruptObjectError.
	IsCorrupt bool
	cause     error
}

func (e *UnreadableError) Error() string { return e.cause.Error() }

// WithUnreadableObjects returns a view of the archive in which the objects whose names are keys of names count as corrupt,
// if they fail while another object is intact. A value is true if the name shows that the archive is the caller's.
// It is for a writer, which can replace them. A replay must wait for them instead.
func (a *Archive) WithUnreadableObjects(names *sync.Map) *Archive {
	view := *a
	view.unreadableNames = names
	return &view
}

// DiagnoseError takes an error of the archive without this view. It returns an UnreadableError for an object that is corrupt,
// or counts as corrupt in the view.
func (a *Archive) DiagnoseError(ctx context.Context, err error) error {
	if corruption, isCorrupt := errors.AsType[*CorruptObjectError](err); isCorrupt {
		return &UnreadableError{IsBlob: strings.HasPrefix(corruption.name, a.names.blobPrefix), IsCorrupt: true, cause: err}
	}
	if readError, isReadError := errors.AsType[*ReadError](err); isReadError {
		if classified := a.classifyReadError(ctx, readError.Name, readError.cause); errors.Is(classified, ErrCorrupt) {
			return &UnreadableError{IsBlob: strings.HasPrefix(readError.Name, a.names.blobPrefix), cause: err}
		}
	}
	return err
}

// classifyReadError takes an error of Store.Get other than ErrNotFound.
func (a *Archive) classifyReadError(ctx context.Context, name string, err error) error {
	readError := &ReadError{Name: name, cause: err}
	if a.unreadableNames == nil {
		return readError
	}
	isOwn, isUnreadable := a.unreadableNames.Load(name)
	if !isUnreadable {
		return readError
	}
	otherErr := a.readOtherObject(ctx, name)
	if errors.Is(otherErr, ErrNotFound) && isOwn.(bool) {
		otherErr = a.readNewObject(ctx, name)
	}
	if errors.Is(otherErr, ErrForeign) {
		return otherErr
	} else if otherErr != nil {
		return readError
	}
	if _, err = a.store.Get(ctx, name); err == nil || ctx.Err() != nil {
		return readError // An outage has just ended.
	}
	return fmt.Errorf("%w: %s stays unreadable: %w", ErrCorrupt, name, err)
}

// readNewObject returns nil if the store returns an object that it has just accepted. That proves that reads work.
//
// Recovery: no manifest names a blob of the sequence number 0, so pruning deletes one that is left.
func (a *Archive) readNewObject(ctx context.Context, unreadableName string) error {
	_, incarnation, err := a.findNewestPosition(ctx)
	if err != nil {
		return err
	}
	name := a.names.formatBlobName(blobID{hash: a.cipher.hashBlob([]byte(unreadableName))})
	if err = a.store.Create(ctx, incarnation, name, a.cipher.encrypt(name, nil)); err == nil {
		_, err = a.store.Get(ctx, name)
	}
	return errors.Join(err, a.store.Delete(ctx, name))
}

// readOtherObject returns nil if an object other than name is intact. That proves that reads work, and that the archive is this group's.
func (a *Archive) readOtherObject(ctx context.Context, name string) error {
	for _, prefix := range []string{a.names.manifestPrefix, a.names.logPrefix, a.names.blobPrefix} {
		names, _, err := a.store.List(ctx, prefix, "", 2)
		if err != nil {
			return err
		}
		for _, other := range slices.DeleteFunc(names, func(other string) bool { return other == name }) {
			if data, err := a.store.Get(ctx, other); err == nil {
				if _, _, err = a.cipher.decrypt(other, data); !errors.Is(err, ErrCorrupt) {
					return err
				}
			}
		}
	}
	return ErrNotFound
}
