package monitor

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"heliotrope.example/mtca/logclient"
	"heliotrope.example/mtca/mtc"
)

// chunkSize is the number of entries between two saves of the state. It bounds
// the tiles and findings that an audit keeps in memory.
const chunkSize = 1 << 18

// finding is an event about one entry.
type finding struct {
	index uint64
	event Event
}

// bundleResult is the outcome of auditing one bundle.
type bundleResult struct {
	err      error
	findings []finding
}

// auditCopy downloads and hashes the source's copy up to its checkpoint.
func (f *follower) auditCopy(ctx context.Context) error {
	unprovenErr := f.resolveUnproven(ctx)
	if _, isProblem := errors.AsType[*problem](unprovenErr); unprovenErr != nil && !isProblem {
		return unprovenErr
	}
	if f.checkpoint == nil {
		return nil
	}
	if !f.state.hasProgress && f.state.AuditedSize >= f.checkpoint.Size {
		f.recordProgress(f.state.AuditedSize, nil)
	}
	if err := f.checkLoss(); err != nil {
		return err
	}
	sampleErr := f.checkSample(ctx)
	for f.state.AuditedSize < f.checkpoint.Size {
		start := f.state.AuditedSize
		end, findings, auditErr := f.auditChunk(ctx, start, min(start/chunkSize*chunkSize+chunkSize, f.checkpoint.Size))
		if end > start {
			f.recordProgress(end, findings)
		}
		if err := f.monitor.saveState(); err != nil {
			return err
		}
		if errors.Is(auditErr, logclient.ErrNotFound) && f.skipPrunedEntries(ctx, auditErr) {
			continue
		}
		if auditErr != nil {
			return f.classifyReadError(auditErr)
		}
	}
	if err := cmp.Or(sampleErr, unprovenErr, f.checkLag(ctx), f.checkStartIndex()); err != nil {
		return err
	}
	f.reportRecovery()
	return nil
}

// checkStartIndex returns a problem of the CA if the start index also skips future entries, as one that was meant for another log does.
func (f *follower) checkStartIndex() error {
	if size := f.getLatestSize(); f.mirror == nil && size < f.startIndex {
		return &problem{kind: KindGap, err: fmt.Errorf("the start index is %d, but the log has only %d entries, so no new entry is audited", f.startIndex, size)}
	}
	return nil
}

// auditChunk audits [start, end) with concurrent workers. It returns the end of
// the valid prefix of that interval, the findings in it, and what ended it.
func (f *follower) auditChunk(ctx context.Context, start, end uint64) (validEnd uint64, findings []finding, err error) {
	tree, firstBundle := f.client.NewTree(*f.checkpoint), start/mtc.TileWidth
	results := make([]bundleResult, (end-1)/mtc.TileWidth+1-firstBundle)
	var nextOffset atomic.Uint64
	var hasFailed atomic.Bool
	var workers sync.WaitGroup
	for range min(f.monitor.config.Concurrency, len(results)) {
		workers.Go(func() {
			var buffer []byte
			// A worker finishes every offset that it takes, so no result before the first error is missing.
			for !hasFailed.Load() {
				offset := nextOffset.Add(1) - 1
				if offset >= uint64(len(results)) {
					return
				}
				if results[offset] = f.auditBundle(ctx, tree, firstBundle+offset, start, &buffer); results[offset].err != nil {
					hasFailed.Store(true)
				}
			}
		})
	}
	workers.Wait()
	for offset, result := range results {
		if result.err != nil {
			return max(start, (firstBundle+uint64(offset))*mtc.TileWidth), findings, result.err
		}
		findings = append(findings, result.findings...)
	}
	return end, findings, nil
}

// auditBundle authenticates a bundle and scans its entries from index start.
func (f *follower) auditBundle(ctx context.Context, tree *logclient.Tree, bundleIndex, start uint64, buffer *[]byte) (result bundleResult) {
	entries, err := retryRequest(ctx, func() ([][]byte, error) { return tree.ReadBundle(ctx, bundleIndex, buffer) })
	if err != nil {
		return bundleResult{err: err}
	}
	f.monitor.mutex.Lock()
	start = f.log.skipReported(max(start, bundleIndex*mtc.TileWidth))
	f.monitor.mutex.Unlock()
	for i, entry := range entries {
		if index := bundleIndex*mtc.TileWidth + uint64(i); index >= start {
			result.findings = f.monitor.scanEntry(result.findings, index, entry)
		}
	}
	return result
}

// scanEntry appends a finding if the entry names a watched domain or is malformed.
func (m *Monitor) scanEntry(findings []finding, index uint64, entry []byte) []finding {
	parsed, err := mtc.ParseEntry(entry)
	if errors.Is(err, mtc.ErrNullEntry) {
		return findings
	}
	var names []string
	if err == nil {
		names, err = parsed.SubjectAltNames()
	}
	if err != nil {
		return append(findings, finding{index, Event{Kind: KindInvalidEntry, Message: fmt.Sprintf("entry %d: %v", index, err)}})
	}
	if !slices.ContainsFunc(names, m.watchlist.matchesName) {
		return findings
	}
	return append(findings, finding{index, Event{
		Kind:        KindCertificate,
		Message:     fmt.Sprintf("entry %d for %s, public key hash %v", index, strings.Join(names, ", "), parsed.PublicKeyInfoHash),
		Certificate: &Certificate{index, names, parsed.NotBefore, parsed.NotAfter, parsed.PublicKeyInfoHash},
	}})
}

// recordProgress advances the audit to auditedSize, and reports the findings that no other source has reported.
func (f *follower) recordProgress(auditedSize uint64, findings []finding) {
	f.monitor.mutex.Lock()
	defer f.monitor.mutex.Unlock()
	for _, found := range findings {
		if f.log.skipReported(found.index) == found.index {
			f.reportEvent(found.event)
		}
	}
	f.log.ReportedSize = max(f.log.ReportedSize, auditedSize)
	f.log.searched[f.runStart] = max(f.log.searched[f.runStart], auditedSize)
	f.state.AuditedSize, f.state.hasProgress = auditedSize, true
	progress := &Progress{AuditedSize: min(auditedSize, f.checkpoint.Size), TreeSize: f.checkpoint.Size}
	if f.log.Latest.SignedCheckpoint != nil {
		progress.LatestSize = f.log.Latest.Size
	}
	message := fmt.Sprintf("audited %d of %d entries", progress.AuditedSize, progress.TreeSize)
	if f.startIndex > 0 {
		message += fmt.Sprintf(", except those below index %d", f.startIndex)
	}
	if progress.TreeSize < progress.LatestSize {
		message += fmt.Sprintf("; the source is %d entries behind", progress.LatestSize-progress.TreeSize)
	}
	f.reportEvent(Event{Kind: KindProgress, Message: message, Progress: progress})
}
