package backup

import (
	"cmp"
	"context"
	"encoding/json/v2"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"path"
	"slices"
	"time"
)

const (
	objectTimeout       = time.Minute
	concurrentReadCount = 16
	// The random suffix separates the generations that two leaders start at once.
	generationNameFormat = "%08d-%08x"
	manifestName         = "manifest"
	headName             = "head"
	snapshotPrefix       = "snapshot"
	logPrefix            = "log"
)

// Repository is the backup of one group.
type Repository struct {
	Destination Destination
	// Prefix, which may be empty, precedes all keys. Checksums do not cover it, so a backup can move.
	Prefix   string
	Identity Identity
}

// generation is a snapshot and the log that follows it.
type generation struct {
	name     string
	number   uint64
	manifest manifest
	head     head
	// manifestError wraps fs.ErrNotExist if the snapshot was not finished, and ErrDamaged in any case.
	manifestError error
	headError     error // in a Selection only
}

func newGeneration(number uint64) *generation {
	return &generation{name: fmt.Sprintf(generationNameFormat, number, rand.Uint32()), number: number}
}

func (g *generation) getKey(elements ...string) string {
	return path.Join(g.name, path.Join(elements...))
}

func (g *generation) getPartKey(index int) string {
	return g.getKey(snapshotPrefix, fmt.Sprintf("%08d", index))
}

func (r *Repository) locateKey(key string) string { return path.Join(r.Prefix, r.Identity.Group, key) }

// writeObject returns the stored bytes, which reuse buffer.
func (r *Repository) writeObject(ctx context.Context, buffer []byte, key string, content []byte) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, objectTimeout)
	defer cancel()
	object := encodeObject(buffer, path.Join(r.Identity.Group, key), content)
	return object, r.Destination.PutObject(ctx, r.locateKey(key), object)
}

func (r *Repository) readObject(ctx context.Context, key string) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, objectTimeout)
	defer cancel()
	object, err := r.Destination.GetObject(ctx, r.locateKey(key))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("%w: %w", ErrDamaged, err)
	} else if err != nil {
		return nil, err
	}
	return decodeObject(path.Join(r.Identity.Group, key), object)
}

// readAhead returns a function whose calls give the results of readObject for keys in order. The reads overlap, because a
// generation may have half a million segments. They end with ctx.
func (r *Repository) readAhead(ctx context.Context, keys []string) (readNext func() ([]byte, error)) {
	type result struct {
		content []byte
		err     error
	}
	var pending []chan result
	return func() ([]byte, error) {
		for ; len(keys) > 0 && len(pending) < concurrentReadCount; keys = keys[1:] {
			done := make(chan result, 1)
			pending = append(pending, done)
			go func(key string) {
				content, err := r.readObject(ctx, key)
				done <- result{content, cmp.Or(ctx.Err(), err)}
			}(keys[0])
		}
		next := <-pending[0]
		pending = pending[1:]
		return next.content, next.err
	}
}

func (r *Repository) writeJSON(ctx context.Context, key string, value any) error {
	content, err := json.Marshal(value)
	if err == nil {
		_, err = r.writeObject(ctx, nil, key, content)
	}
	return err
}

func (r *Repository) readJSON(ctx context.Context, key string, value any) error {
	content, err := r.readObject(ctx, key)
	if err != nil {
		return err
	}
	return json.Unmarshal(content, value)
}

// listGenerations returns all generations with their manifests, oldest first. It fails if one belongs to another CA.
func (r *Repository) listGenerations(ctx context.Context) (generations []*generation, err error) {
	ctx, cancel := context.WithTimeout(ctx, objectTimeout)
	defer cancel()
	names, err := r.Destination.ListNames(ctx, r.locateKey(""))
	if err != nil {
		return nil, err
	}
	slices.Sort(names)
	for _, name := range names {
		g, suffix := &generation{name: name}, uint32(0)
		if _, err := fmt.Sscanf(name, generationNameFormat, &g.number, &suffix); err != nil || name != fmt.Sprintf(generationNameFormat, g.number, suffix) {
			continue // Another program's file is neither read nor deleted.
		}
		g.manifestError = r.readJSON(ctx, g.getKey(manifestName), &g.manifest)
		switch {
		case g.manifestError == nil && g.manifest.Identity != r.Identity:
			return nil, fmt.Errorf("%s is a backup of the CA with key %s, but this node belongs to the CA with key %s", r.locateKey(name), g.manifest.CA, r.Identity.CA)
		case g.manifestError != nil && !errors.Is(g.manifestError, ErrDamaged):
			return nil, g.manifestError
		}
		generations = append(generations, g)
	}
	return generations, nil
}

func (g *generation) isUnfinished() bool { return errors.Is(g.manifestError, fs.ErrNotExist) }

// checkParts checks that all parts of the snapshot of g exist.
func (r *Repository) checkParts(ctx context.Context, g *generation) error {
	ctx, cancel := context.WithTimeout(ctx, objectTimeout)
	defer cancel()
	names, err := r.Destination.ListNames(ctx, r.locateKey(g.getKey(snapshotPrefix)))
	if err != nil {
		return err
	}
	slices.Sort(names)
	for index := range g.manifest.PartCount {
		if _, isFound := slices.BinarySearch(names, path.Base(g.getPartKey(index))); !isFound {
			return fmt.Errorf("%w: %s is missing", ErrDamaged, r.locateKey(g.getPartKey(index)))
		}
	}
	return nil
}

// listSegments returns the log of g in the order of the first indexes.
func (r *Repository) listSegments(ctx context.Context, g *generation) (segments []segment, err error) {
	names, err := r.Destination.ListNames(ctx, r.locateKey(g.getKey(logPrefix)))
	for _, name := range names {
		if parsed, ok := parseSegmentName(name); ok {
			segments = append(segments, parsed)
		}
	}
	slices.SortFunc(segments, func(a, b segment) int { return cmp.Compare(a.firstIndex, b.firstIndex) })
	return segments, err
}

// removeGeneration deletes the manifest first, so an interruption leaves an unfinished generation, which is deleted again.
func (r *Repository) removeGeneration(ctx context.Context, g *generation) error {
	if err := r.Destination.RemovePrefix(ctx, r.locateKey(g.getKey(manifestName))); err != nil {
		return err
	}
	return r.Destination.RemovePrefix(ctx, r.locateKey(g.name))
}
