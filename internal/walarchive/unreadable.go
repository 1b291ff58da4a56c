package walarchive

import (
	"fmt"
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

// WithUnreadableObjects returns a view of the archive in which the objects whose names are keys of names count as corrupt.
// It is for a writer, which can replace them. A replay must wait for them instead.
func (a *Archive) WithUnreadableObjects(names *sync.Map) *Archive {
	view := *a
	view.unreadableNames = names
	return &view
}

// classifyReadError takes an error of Store.Get other than ErrNotFound.
func (a *Archive) classifyReadError(name string, err error) error {
	if a.unreadableNames != nil {
		if _, isUnreadable := a.unreadableNames.Load(name); isUnreadable {
			return fmt.Errorf("%w: %s stays unreadable: %w", ErrCorrupt, name, err)
		}
	}
	return &ReadError{Name: name, cause: err}
}
