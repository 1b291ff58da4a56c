package walarchive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"strings"
	"sync"

	"golang.org/x/sync/errgroup"
)

// The errors of an Archive. Any other error is a failure of the store, and the call may be repeated.
var (
	// ErrHeadChanged says that another writer was first, or that the store has restarted. FindHead gives the new head.
	ErrHeadChanged = errors.New("the archive has changed")
	// ErrCorrupt says that an object is corrupt or missing. Only a later snapshot repairs that.
	ErrCorrupt = errors.New("the archive is corrupt")
	// ErrPruned says that a newer snapshot has replaced the requested data.
	ErrPruned = errors.New("the archive has pruned the data")
	// ErrForeign says that an object is intact, but was written by another CA or with another key.
	ErrForeign = errors.New("the archive belongs to another CA or was written with another key")
)

// KeySize is the length of Options.Key.
const KeySize = 32

const defaultPartBytes = 1 << 20

// Options configures an Archive.
type Options struct {
	Store Store
	// Group is the first element of each object's name.
	Group string
	// Key is a secret of KeySize bytes. CA identifies the CA. Objects can be read only with the same two values.
	Key []byte
	CA  string
	// Parallelism limits the concurrent store calls of one method call. 0 means 1.
	Parallelism int
	// PartBytes is the mean size of a part of a state database. 0 means 1 MiB.
	PartBytes int
	// Logger may be nil.
	Logger *slog.Logger
}

// Archive is the archive of one group. It has no mutable state, and is safe for concurrent use.
type Archive struct {
	store       Store
	names       objectNames
	cipher      *objectCipher
	parallelism int
	partBytes   int
	logger      *slog.Logger
	// unreadableNames is nil except in the result of WithUnreadableObjects.
	unreadableNames *sync.Map
}

// New checks the options. It does not call the store.
func New(options Options) (*Archive, error) {
	if len(options.Key) != KeySize {
		return nil, fmt.Errorf("the archive's key has %d bytes, expected %d", len(options.Key), KeySize)
	}
	if options.Group == "" || strings.Contains(options.Group, "/") {
		return nil, fmt.Errorf("the archive's group name %q is empty or contains a slash", options.Group)
	}
	return &Archive{
		store:       options.Store,
		names:       newObjectNames(options.Group),
		cipher:      newObjectCipher(options.Key, options.CA),
		parallelism: max(options.Parallelism, 1),
		partBytes:   cmp.Or(options.PartBytes, defaultPartBytes),
		logger:      cmp.Or(options.Logger, slog.New(slog.DiscardHandler)),
	}, nil
}

// GetKeyID returns the value by which an object names its key and CA.
func (a *Archive) GetKeyID() [keyIDSize]byte { return [keyIDSize]byte(a.cipher.keyID) }

// StartProbe returns nil unless the store's next create would include a probe; see Prober.
func (a *Archive) StartProbe() ProbeStep {
	if prober, isProber := a.store.(Prober); isProber {
		return prober.StartProbe()
	}
	return nil
}

// readObject returns the plaintext of an object that must exist, so that its absence is ErrCorrupt and ErrNotFound.
func (a *Archive) readObject(ctx context.Context, name string) ([]byte, objectTag, error) {
	data, err := a.store.Get(ctx, name)
	if errors.Is(err, ErrNotFound) {
		return nil, objectTag{}, &CorruptObjectError{name, fmt.Errorf("%w: %s: %w", ErrCorrupt, name, ErrNotFound)}
	}
	if err != nil {
		return nil, objectTag{}, a.classifyReadError(ctx, name, err)
	}
	plaintext, tag, err := a.cipher.decrypt(name, data)
	if errors.Is(err, ErrCorrupt) {
		err = &CorruptObjectError{name, err}
	}
	return plaintext, tag, err
}

// createObject stores an encrypted object. A conflict and a restart of the store are ErrHeadChanged too.
func (a *Archive) createObject(ctx context.Context, incarnation uint64, name string, data []byte) error {
	return classifyCreateError(name, a.store.Create(ctx, incarnation, name, data))
}

func classifyCreateError(name string, err error) error {
	if errors.Is(err, ErrExists) || errors.Is(err, ErrIncarnationChanged) {
		return fmt.Errorf("%w: creating %s: %w", ErrHeadChanged, name, err)
	}
	if err != nil {
		return fmt.Errorf("creating %s: %w", name, err)
	}
	return nil
}

// findFirstName returns the first name with the prefix after startAfter, or "".
func (a *Archive) findFirstName(ctx context.Context, prefix, startAfter string) (name string, incarnation uint64, err error) {
	names, incarnation, err := a.store.List(ctx, prefix, startAfter, 1)
	if err != nil {
		return "", 0, fmt.Errorf("listing %s: %w", prefix, err)
	}
	if len(names) == 0 {
		return "", incarnation, nil
	}
	return names[0], incarnation, nil
}

// runInParallel calls run for each index below count, and returns the first error.
func (a *Archive) runInParallel(ctx context.Context, count int, run func(ctx context.Context, index int) error) error {
	if a.parallelism == 1 {
		for index := range count {
			if err := run(ctx, index); err != nil {
				return err
			}
		}
		return nil
	}
	group, groupContext := errgroup.WithContext(ctx)
	group.SetLimit(a.parallelism)
	for index := 0; index < count && groupContext.Err() == nil; index++ {
		group.Go(func() error { return run(groupContext, index) })
	}
	return cmp.Or(group.Wait(), ctx.Err())
}
