package walarchive

import (
	"context"
	"errors"
)

// Store contains immutable objects. It is the client of a wal-archive node, a bucket, or a MemoryStore. All methods
// are safe for concurrent use and strongly consistent. After any error that is not named below, the outcome of a call
// is unknown: an error never means that an object is absent.
//
// The incarnation changes whenever the store may have lost objects, such as at each start of a node. A bucket's is
// constant.
type Store interface {
	// Create stores data durably. It returns ErrExists if the name is in use, and ErrIncarnationChanged if the store
	// has another incarnation. It does not retain data.
	Create(ctx context.Context, incarnation uint64, name string, data []byte) error
	// Get returns the object, which the caller may modify, or ErrNotFound.
	Get(ctx context.Context, name string) ([]byte, error)
	// List returns, in ascending order, the first limit names that begin with prefix and follow startAfter. The prefix
	// ends with a slash, and limit is between 1 and MaxListLimit. Each listed object is durable.
	List(ctx context.Context, prefix, startAfter string, limit int) (names []string, incarnation uint64, err error)
	// Delete removes the object if it exists. A restart of the store may undo it.
	Delete(ctx context.Context, name string) error
}

// ListingCreator is a Store that saves each append a round trip.
type ListingCreator interface {
	// CreateAndList is Create, followed by List for the first names of the object's directory.
	CreateAndList(ctx context.Context, incarnation uint64, name string, data []byte, limit int) (names []string, listedIncarnation uint64, err error)
}

// ContentMatcher is a Store whose listings contain a hash of each object.
type ContentMatcher interface {
	// IsListedWithContent reports whether a listing proves that the object was created with data. False proves nothing.
	IsListedWithContent(ctx context.Context, name string, data []byte) bool
}

// Prober is a Store that tests its service before the first Create. A caller that times its calls runs that probe itself.
type Prober interface {
	// StartProbe returns the first step, or nil if a probe has succeeded.
	StartProbe() ProbeStep
}

// ProbeStep takes about as long as a Create. next is nil after the last step, and after an error.
type ProbeStep func(ctx context.Context) (next ProbeStep, err error)

// MaxListLimit is the largest limit of Store.List, and the page size of S3.
const MaxListLimit = 1000

// The errors of a Store.
var (
	ErrExists             = errors.New("the object exists")
	ErrNotFound           = errors.New("the object does not exist")
	ErrIncarnationChanged = errors.New("the store has restarted")
)

// listAll returns all names that begin with prefix and follow startAfter.
func listAll(ctx context.Context, store Store, prefix, startAfter string) ([]string, error) {
	var names []string
	for {
		page, _, err := store.List(ctx, prefix, startAfter, MaxListLimit)
		if err != nil {
			return nil, err
		}
		names = append(names, page...)
		if len(page) < MaxListLimit {
			return names, nil
		}
		startAfter = page[len(page)-1]
	}
}
