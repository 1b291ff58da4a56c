package walarchive

import (
	"context"
	"errors"
	"fmt"
	"slices"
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

// WithUnreadableObjects returns a view of the archive in which the objects whose names are keys of names count as corrupt,
// if they fail while another object is intact.
// It is for a writer, which can replace them. A replay must wait for them instead.
func (a *Archive) WithUnreadableObjects(names *sync.Map) *Archive {
	view := *a
	view.unreadableNames = names
	return &view
}

// classifyReadError takes an error of Store.Get other than ErrNotFound.
func (a *Archive) classifyReadError(ctx context.Context, name string, err error) error {
	readError := &ReadError{Name: name, cause: err}
	if a.unreadableNames == nil {
		return readError
	}
	if _, isUnreadable := a.unreadableNames.Load(name); !isUnreadable {
		return readError
	}
	if otherErr := a.readOtherObject(ctx, name); errors.Is(otherErr, ErrForeign) {
		return otherErr
	} else if otherErr != nil {
		return readError
	}
	if _, err = a.store.Get(ctx, name); err == nil || ctx.Err() != nil {
		return readError // An outage has just ended.
	}
	return fmt.Errorf("%w: %s stays unreadable: %w", ErrCorrupt, name, err)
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
