package check

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"filippo.io/torchwood"
	"golang.org/x/mod/sumdb/tlog"
)

const (
	// trustedLogCount log numbers are trusted from the start. Higher ones are checked as long as they are in use.
	trustedLogCount = 5
	pollInterval    = 200 * time.Millisecond
)

// finalLog is a log after the run.
type finalLog struct {
	number  uint16
	origin  string
	sources []*source // readers first
	// tree is the largest that a source serves. hashReaders read it from each source that serves it.
	tree        tlog.Tree
	hashReaders []tlog.HashReader
	hashes      sync.Map // subtree to tlog.Hash; memoizes hashFinalSubtree
	landmarks   []landmark
	summary     *LogSummary
}

// openLogs finds the logs in use, and checks that their readers and mirrors agree.
func (c *checker) openLogs(ctx context.Context) error {
	if len(c.config.Readers) == 0 || len(c.config.Mirrors) == 0 {
		return errors.New("name the servers with --endpoints, or with --reader and --mirror")
	}
	for index, ca := range c.keys.cas {
		readers := c.config.Readers
		if index > 0 {
			readers = strings.FieldsFunc(c.config.FurtherReaders[strings.TrimPrefix(ca.name, enterpriseName)], func(r rune) bool { return r == ',' })
		}
		if len(readers) == 0 {
			continue
		}
		if err := c.openLogsOfCA(ctx, uint16(index*logNumberStride), readers); err != nil {
			return err
		}
	}
	return nil
}

// openLogsOfCA opens the logs whose numbers in the checker follow base.
func (c *checker) openLogsOfCA(ctx context.Context, base uint16, readers []string) error {
	var firstError error
	earlierCount := len(c.logs)
	for number, isUsed := base+1, false; number <= base+trustedLogCount || isUsed; number++ {
		log, err := c.newFinalLog(number, readers)
		if err != nil {
			return err
		}
		c.fetchCheckpoints(ctx, log)
		firstError = cmp.Or(firstError, log.sources[0].err)
		if isUsed = log.tree.N > 0; isUsed {
			c.waitUntilConverged(ctx, log)
			c.logs, c.summary.Logs[number] = append(c.logs, log), log.summary
			c.compareSources(ctx, log)
			c.fetchLandmarks(ctx, log)
		}
	}
	if len(c.logs) == earlierCount {
		return fmt.Errorf("no reader or mirror serves a valid checkpoint: %w", firstError)
	}
	return nil
}

func (c *checker) newFinalLog(number uint16, readers []string) (*finalLog, error) {
	log := &finalLog{
		number: number, origin: c.keys.formatOrigin(number),
		summary: &LogSummary{MirrorSizes: map[string]int64{}},
	}
	client := newHTTPClient()
	var errs []error
	addSource := func(prefix, name, mirrorName string) {
		source, err := newSource(strings.TrimSuffix(prefix, "/")+"/"+name, mirrorName, client)
		log.sources, errs = append(log.sources, source), append(errs, err)
	}
	for _, prefix := range readers {
		addSource(prefix, fmt.Sprint(number%logNumberStride), "")
	}
	for _, name := range slices.Sorted(maps.Keys(c.config.Mirrors)) {
		addSource(c.config.Mirrors[name], fmt.Sprintf("%x", sha256.Sum256([]byte(log.origin))), name)
	}
	return log, errors.Join(errs...)
}

func (c *checker) fetchCheckpoints(ctx context.Context, log *finalLog) {
	var group sync.WaitGroup
	for _, source := range log.sources {
		group.Go(func() { source.checkpoint, source.err = source.fetchCheckpoint(ctx, c.keys, log.origin) })
	}
	group.Wait()
	for _, source := range log.sources {
		if source.err == nil && source.checkpoint.N > log.tree.N {
			log.tree = source.checkpoint.Tree
		}
	}
	log.summary.Size, log.summary.Root = log.tree.N, log.tree.Hash
}

func (l *finalLog) isServedBy(source *source) bool {
	return source.err == nil && source.checkpoint.Tree == l.tree
}

// waitUntilConverged returns when every source serves the largest tree, or after Config.Timeout.
func (c *checker) waitUntilConverged(ctx context.Context, log *finalLog) {
	isBehind := func(source *source) bool { return !log.isServedBy(source) }
	for deadline := time.Now().Add(c.config.Timeout); slices.ContainsFunc(log.sources, isBehind) && time.Now().Before(deadline) && ctx.Err() == nil; {
		time.Sleep(pollInterval)
		c.fetchCheckpoints(ctx, log)
	}
}

func (c *checker) compareSources(ctx context.Context, log *finalLog) {
	for _, source := range log.sources {
		if log.isServedBy(source) {
			log.hashReaders = append(log.hashReaders, torchwood.TileHashReaderWithContext(ctx, log.tree, source))
		}
	}
	for _, source := range log.sources {
		if source.err != nil {
			c.summary.addViolation(CopiesAgree, "%v", source.err)
			continue
		}
		if !log.isServedBy(source) {
			c.summary.addViolation(CopiesAgree, "%s serves %v, expected %v", source.url, source.checkpoint.Tree, log.tree)
		}
		err := c.compareWithFinalLog(subtree{log.origin, 0, source.checkpoint.N}, source.checkpoint.Hash)
		if err != nil {
			err = fmt.Errorf("checkpoint of %s: %w", source.url, err)
		}
		c.summary.addCase(NoFork, err)
	}
}

// findFinalLog returns nil if no source serves origin.
func (c *checker) findFinalLog(origin string) *finalLog {
	if index := slices.IndexFunc(c.logs, func(log *finalLog) bool { return log.origin == origin }); index >= 0 {
		return c.logs[index]
	}
	return nil
}

// hashFinalSubtree returns the hash that requested has in the final log, from the first source that proves it.
func (c *checker) hashFinalSubtree(requested subtree) (hash tlog.Hash, err error) {
	log := c.findFinalLog(requested.origin)
	if log == nil {
		return hash, fmt.Errorf("no reader or mirror serves the log %s", requested.origin)
	}
	if hash, found := log.hashes.Load(requested); found {
		return hash.(tlog.Hash), nil
	}
	if requested.end > log.tree.N || !torchwood.ValidSubtree(requested.start, requested.end) {
		return hash, fmt.Errorf("%v is not a subtree of the final log of size %d", requested, log.tree.N)
	}
	err = fmt.Errorf("no reader or mirror serves size %d of %s any longer", log.tree.N, log.origin)
	for _, reader := range log.hashReaders {
		if hash, err = torchwood.SubtreeHash(requested.start, requested.end, reader); err == nil {
			log.hashes.Store(requested, hash)
			break
		}
	}
	return hash, err
}
