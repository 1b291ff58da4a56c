package check

import (
	"context"
	"fmt"
	"runtime"
	"slices"
	"time"

	"filippo.io/torchwood"
	"golang.org/x/mod/sumdb/tlog"
	"golang.org/x/sync/errgroup"

	"heliotrope.example/mtca/internal/sim/history"
)

// rangeSize entries are read by one goroutine. It is a multiple of the 50 bundles that torchwood fetches at once.
const rangeSize = 8 * 50 * torchwood.TileWidth

// leaf is a log entry that concerns an order of this machine.
type leaf struct {
	serial     serial
	key, names history.Digest
	hash       leafHashPrefix
	notBefore  history.Time
}

// rangeResult is what a range of entries contributes to the checks.
type rangeResult struct {
	leafCount      int64
	leaves         []leaf
	latestNotAfter map[int]int64 // by index in finalLog.landmarks
	// validity is that of the last entry, which most of its successors share, and notBefore and notAfter are its times.
	validity            string
	notBefore, notAfter time.Time
}

// scanCopies reads all entries of the selected sources. It matches the first complete copy with the orders, and if no
// selected copy is complete, continues with the others.
func (c *checker) scanCopies(ctx context.Context, log *finalLog) {
	first := 0
	if c.config.Copy != nil {
		first = int(*c.config.Copy % uint(len(log.sources)))
	}
	isMatched := false
	for _, source := range slices.Concat(log.sources[first:], log.sources[:first]) {
		var verifiedSize int64
		if source.err == nil {
			mustMatch := !isMatched && log.isServedBy(source)
			results, err := c.scanCopy(ctx, log, source, mustMatch)
			if c.summary.addCase(CopiesAgree, err); err == nil {
				verifiedSize = source.checkpoint.N
			}
			if err == nil && mustMatch {
				c.matchLeaves(log, results)
				isMatched = true
			}
		}
		if source.mirrorName != "" {
			log.summary.MirrorSizes[source.mirrorName] = verifiedSize
		}
		if isMatched && c.config.Copy != nil {
			return
		}
	}
}

// scanCopy verifies that the entries of source hash to its checkpoint. With mustMatch it also decodes them.
func (c *checker) scanCopy(ctx context.Context, log *finalLog, source *source, mustMatch bool) ([]*rangeResult, error) {
	var start int64
	if log.number == 1 {
		start = c.config.StartIndex
	}
	var results []*rangeResult
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(min(2*runtime.GOMAXPROCS(0), maxConnections))
	for ; start < source.checkpoint.N; start += rangeSize {
		result := &rangeResult{latestNotAfter: map[int]int64{}}
		results = append(results, result)
		rangeStart := start
		group.Go(func() error {
			return readRange(ctx, source, rangeStart, func(index int64, encoded []byte) error {
				if !mustMatch {
					return nil
				}
				return c.visitEntry(log, index, encoded, result)
			})
		})
	}
	if err := group.Wait(); err != nil {
		return nil, fmt.Errorf("entries of %s: %w", source.url, err)
	}
	return results, nil
}

// readRange visits up to rangeSize entries from start, each authenticated by the source's checkpoint.
func readRange(ctx context.Context, source *source, start int64, visit func(index int64, encoded []byte) error) error {
	client, err := torchwood.NewClient(source)
	if err != nil {
		return err
	}
	for index, encoded := range client.AllEntries(ctx, source.checkpoint.Tree, start) {
		if err := visit(index, encoded); err != nil {
			return fmt.Errorf("index %d: %w", index, err)
		}
		if index+1 == start+rangeSize {
			break
		}
	}
	return client.Err()
}

// visitEntry runs concurrently, and changes only result.
func (c *checker) visitEntry(log *finalLog, index int64, encoded []byte, result *rangeResult) error {
	parsed, err := parseEntry(encoded)
	if err != nil || parsed.isNull {
		return err
	}
	result.leafCount++
	if result.validity == "" || result.validity != string(parsed.validity) {
		if result.notBefore, result.notAfter, err = parsed.parseValidity(); err != nil {
			return err
		}
		result.validity = string(parsed.validity)
	}
	if landmarkIndex := log.findLandmark(index); landmarkIndex < len(log.landmarks) {
		result.latestNotAfter[landmarkIndex] = max(result.latestNotAfter[landmarkIndex], result.notAfter.Unix())
	}
	isOrdered := c.ordersByKey[parsed.key] != nil
	if !isOrdered && len(c.unvalidatedNames) == 0 {
		return nil
	}
	if names := parsed.computeNamesDigest(); isOrdered || c.unvalidatedNames[names] {
		hash := tlog.RecordHash(encoded)
		result.leaves = append(result.leaves, leaf{newSerial(log.number, index), parsed.key, names, leafHashPrefix(hash[:]), history.Time(result.notBefore.UnixMicro())})
	}
	return nil
}

func (c *checker) matchLeaves(log *finalLog, results []*rangeResult) {
	latestNotAfter := map[int]int64{}
	for _, result := range results {
		log.summary.LeafCount += result.leafCount
		for index, notAfter := range result.latestNotAfter {
			latestNotAfter[index] = max(latestNotAfter[index], notAfter)
		}
		for _, found := range result.leaves {
			if c.unvalidatedNames[found.names] {
				c.summary.addViolation(Validation, "serial %v is for names whose challenge response was wrong", found.serial)
			}
			if order := c.ordersByKey[found.key]; order != nil {
				log.summary.OrderedCount++
				c.matchLeaf(order, found)
			}
		}
	}
	c.checkLandmarks(log, latestNotAfter)
}
