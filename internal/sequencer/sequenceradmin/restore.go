package sequenceradmin

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"heliotrope.example/mtca/internal/api/mirrorapi"
	"heliotrope.example/mtca/internal/api/mirrorclient"
	"heliotrope.example/mtca/internal/api/sequencerapi"
	"heliotrope.example/mtca/internal/rpc"
	"heliotrope.example/mtca/internal/tilestore"
	"heliotrope.example/mtca/internal/useragent"
	"heliotrope.example/mtca/logclient"
	"heliotrope.example/mtca/mtc"
)

const (
	// queryTimeout bounds the wait for a mirror's checkpoint or a reader's head.
	queryTimeout = 5 * time.Second
	// concurrentBundles are downloaded at once, to hide the round trip to the mirror.
	concurrentBundles = 32
)

var errSuperseded = errors.New("another `mtca admin recover` has taken over, or the halt has ended")

// restore returns to a halted sequencer what the sources store of its current log, and closes that log. Every step is
// committed, so the next attempt continues an interrupted one.
type restore struct {
	*Service
	*sources
	// id keeps the steps of an overlapping restore from mixing with these; see sequencerapi.RestoreStep.
	id        uint64
	logNumber uint16
	progress  *sequencerapi.Progress

	mirror        mirrorCheckpoint  // the largest
	trees         []*logclient.Tree // of the mirrors that have it
	pending       mirrorCheckpoint  // the largest pending one, whose entries may be lost
	sourceReaders []rpc.Caller      // the readers that store the log; the first has the most events
	published     sequencerapi.LogHead
	nextEvent     sequencerapi.EventPosition
	// revocationStarts is RestoreStep.RevocationStarts for sourceReaders.
	revocationStarts []uint64
	// largestSize is that of all mirrors and readers, of whatever history.
	largestSize uint64

	wasLogClosed     bool // a reader stores a later log
	hasForeignReader bool // a reader stores events of another history
	// isForked means that the log is no prefix of the readers'. It then gets only their revocations.
	isForked bool
}

type mirrorCheckpoint struct {
	mtc.Checkpoint
	timestamp uint64
	url       string
	tree      *logclient.Tree
}

// closeLog takes the entries from a mirror or else a reader, and the batch records, landmarks and revocations from the readers.
// It gives up what conflicts with the sequencer's sealed entries. Any other error leaves the sequencer halted.
func (r *restore) closeLog(ctx context.Context) error {
	closing := &sequencerapi.NextLogRequest{LogNumber: r.progress.LogNumber, Abandon: true, IsSalvaged: true, ShardCount: r.GetShardCount(), RestoreID: r.id}
	err := runSteps(ctx, r.selectMirror, r.selectReader, r.restoreEntries, r.restoreBatches, r.markUnclaimed, r.restoreHead, r.restoreEvents, r.restoreDeletions)
	if err == nil {
		closing.SignedSize, err = r.findSignedSize()
	} else if isConflict(err) {
		r.Logger.Warn("restoring only what the readers hold of the log", "error", err)
		err = runSteps(ctx, r.selectReader, r.restorePublished, r.markUnclaimed, r.restoreEvents)
	}
	if err != nil {
		return err
	}
	closing.MatchesReaders = !r.hasForeignReader && r.matchesReaders(ctx)
	closing.IssuedEnd = r.findIssuedEnd()
	_, err = sequencerapi.MoveToNextLog.Call(r.Sequencer, closing, callTimeout)
	return err
}

// findIssuedEnd returns NextLogRequest.IssuedEnd. A certificate needs a quorum of mirrors, of which one must have responded. If a mirror
// has lost its data too, only the readers show its certificates, so a second mirror must make up for an omitted reader.
func (r *restore) findIssuedEnd() mtc.Serial {
	if len(r.waiver.MirrorIDs)+min(len(r.waiver.ReaderIndexes), 1) >= r.MirrorQuorum {
		return mtc.NewSerial(r.logNumber+1, 0)
	}
	return mtc.NewSerial(r.logNumber, r.largestSize)
}

func isConflict(err error) bool {
	return errors.Is(err, errForked) || errors.Is(err, tilestore.ErrConflict)
}

func runSteps(ctx context.Context, steps ...func(context.Context) error) error {
	for _, step := range steps {
		if err := step(ctx); err != nil {
			return err
		}
	}
	return nil
}

// commit returns errForked for a step that does not fit the log.
func (r *restore) commit(step *sequencerapi.RestoreStep) error {
	step.RestoreID, step.LogNumber, step.IsFirst = r.id, r.logNumber, r.progress == nil
	progress, err := sequencerapi.Restore.Call(r.Sequencer, step, callTimeout)
	switch {
	case err == nil && progress.IsSuperseded:
		return errSuperseded
	case err == nil:
		r.progress = progress
	case errors.Is(err, rpc.ErrRejected):
		return fmt.Errorf("%w: %w", errForked, err)
	}
	return err
}

// selectMirror finds the largest checkpoint of the mirrors, and checks that it is consistent with the others and with
// the sequencer's log.
func (r *restore) selectMirror(ctx context.Context) error {
	responses, pending, errs := make([]mirrorCheckpoint, len(r.mirrors)), make([]mirrorCheckpoint, len(r.mirrors)), make([]error, len(r.mirrors))
	var group sync.WaitGroup
	for i, mirror := range r.mirrors {
		group.Go(func() {
			responses[i], errs[i] = r.fetchCheckpoint(ctx, mirror, r.progress.LogNumber, mirrorapi.PathStoredCheckpoint)
			if errs[i] == nil {
				pending[i], errs[i] = r.fetchCheckpoint(ctx, mirror, r.progress.LogNumber, mirrorapi.PathPendingCheckpoint)
			}
		})
	}
	group.Wait()
	if err := errors.Join(errs...); err != nil {
		return err
	}
	r.mirror.Root = mtc.HashEmpty()
	for i, response := range responses {
		if pending[i].Size > r.pending.Size {
			r.pending = pending[i]
		}
		if response.Size > r.mirror.Size {
			r.mirror = response
		}
	}
	r.largestSize = max(r.largestSize, r.mirror.Size, r.pending.Size)
	for _, prefix := range responses {
		if prefix.tree != nil && prefix.Checkpoint == r.mirror.Checkpoint {
			r.trees = append(r.trees, prefix.tree)
		}
	}
	for _, prefix := range responses {
		// A stale mirror may be below the minimum index.
		if err := r.checkPrefix(ctx, prefix); err != nil && !errors.Is(err, logclient.ErrNotFound) {
			return err
		}
	}
	err := r.compareSequencer(ctx)
	if errors.Is(err, errForked) && r.hasUnsealedEntries() {
		if err = r.discardUnsealedEntries("they differ from the mirrors'"); err == nil {
			err = r.compareSequencer(ctx)
		}
	}
	if errors.Is(err, logclient.ErrNotFound) {
		return nil // restoreEntries compares again once the readers have extended the log.
	}
	return err
}

func (r *restore) hasUnsealedEntries() bool {
	return r.progress.Size > max(r.progress.SealedSize, r.progress.CertifiedSize)
}

func (r *restore) discardUnsealedEntries(reason string) error {
	r.Logger.Warn("discarding the unsealed entries of the backup", "reason", reason, "size", r.progress.Size, "sealed_size", r.progress.SealedSize)
	return r.commit(&sequencerapi.RestoreStep{DiscardedRoot: r.progress.Root})
}

// readMirrors returns the first successful result of r.trees, and moves that tree to the front.
func readMirrors[Result any](r *restore, read func(*logclient.Tree) (Result, error)) (result Result, failures error) {
	for i, tree := range r.trees {
		found, err := read(tree)
		if err == nil {
			r.trees[0], r.trees[i] = tree, r.trees[0]
			return found, nil
		}
		failures = errors.Join(failures, err)
	}
	return result, failures
}

var errForked = errors.New("the log has forked")

func (r *restore) compareSequencer(ctx context.Context) (err error) {
	prefix := mirrorCheckpoint{Checkpoint: mtc.Checkpoint{Size: min(r.progress.Size, r.mirror.Size)}, url: "the sequencer"}
	if prefix.Root, err = r.fetchRoot(prefix.Size); err != nil {
		return err
	}
	return r.checkPrefix(ctx, prefix)
}

// fetchRoot returns the root of the sequencer's first size entries.
func (r *restore) fetchRoot(size uint64) (mtc.Hash, error) {
	if size == r.progress.Size {
		return r.progress.Root, nil
	}
	reply, err := sequencerapi.ConfirmRoot.Call(r.Sequencer, &sequencerapi.ConfirmRequest{LogNumber: r.progress.LogNumber, Size: size}, callTimeout)
	if err != nil {
		return mtc.Hash{}, err
	}
	return reply.Root, nil
}

func (r *restore) checkPrefix(ctx context.Context, prefix mirrorCheckpoint) error {
	if prefix.Size == 0 {
		return nil
	}
	hashes, err := readMirrors(r, func(tree *logclient.Tree) ([]mtc.Hash, error) {
		return tree.HashSubtrees(ctx, mtc.Subtree{End: prefix.Size})
	})
	if err == nil && hashes[0] != prefix.Root {
		err = fmt.Errorf("%w: the first %d entries of %s differ from those of %s", errForked, prefix.Size, prefix.url, r.mirror.url)
	}
	return err
}

// fetchCheckpoint returns size 0 for a mirror that has no checkpoint yet. For a mirror that does not
// serve path, it returns the mirror checkpoint.
func (s *Service) fetchCheckpoint(ctx context.Context, mirror Mirror, logNumber uint16, path string) (mirrorCheckpoint, error) {
	origin := mtc.LogOrigin(s.CASigner.Verifier().ID(), logNumber)
	client, err := logclient.New(mirror.URL+"/"+mtc.OriginHash(origin), s.HTTPClient)
	if err = errors.Join(err, ctx.Err()); err != nil {
		return mirrorCheckpoint{}, err
	}
	var checkpoint *mtc.SignedCheckpoint
	response, err := s.fetchText(ctx, client.URL()+path)
	if err == nil {
		checkpoint, err = response.ParseCheckpoint(origin, s.CASigner.Verifier())
	}
	if errors.Is(err, errors.ErrUnsupported) && path != mirrorapi.PathCheckpoint {
		return s.fetchCheckpoint(ctx, mirror, logNumber, mirrorapi.PathCheckpoint)
	} else if response != nil && response.StatusCode == http.StatusForbidden {
		return mirrorCheckpoint{}, s.confirmEmptyMirror(ctx, mirror, origin)
	} else if err != nil && (response == nil || response.StatusCode != http.StatusNotFound) {
		return mirrorCheckpoint{}, fmt.Errorf("%s: %w", client.URL(), err)
	} else if checkpoint == nil {
		return mirrorCheckpoint{}, nil
	}
	signature, err := s.CASigner.Verifier().VerifyCheckpoint(checkpoint)
	return mirrorCheckpoint{checkpoint.Checkpoint, signature.Timestamp(), client.URL(), client.NewTree(checkpoint.Checkpoint)}, err
}

// confirmEmptyMirror distinguishes a bucket's status 403 for a missing checkpoint from a gateway that rejects all reads.
func (s *Service) confirmEmptyMirror(ctx context.Context, mirror Mirror, origin string) error {
	results := make(chan error, 1)
	s.Loop.Post(func() {
		mirrorclient.ConfirmEmptyLog(s.Loop, mirror.Transport, origin, s.CASigner, func(err error) { results <- err })
	})
	select {
	case err := <-results:
		if err != nil {
			return fmt.Errorf("%s: %w", mirror.URL, err)
		}
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (s *Service) fetchText(ctx context.Context, url string) (*mirrorclient.Response, error) {
	ctx, cancel := context.WithTimeout(ctx, queryTimeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return nil, err
	}
	request.Header.Set("User-Agent", useragent.Get())
	response, err := cmp.Or(s.HTTPClient, logclient.NewHTTPClient(1)).Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(io.LimitReader(response.Body, mirrorapi.MaxTextSize))
	return &mirrorclient.Response{StatusCode: response.StatusCode, Body: body}, err
}

// findSignedSize returns the size at which the log ends. It includes a pending checkpoint that is a prefix of the log, so that
// its mirror accepts the last seal. The pending entries of a log that was closed before may be in the next one.
func (r *restore) findSignedSize() (uint64, error) {
	if r.wasLogClosed || r.pending.Size <= r.mirror.Size || r.pending.Size > r.progress.Size {
		return r.mirror.Size, nil
	}
	root, err := r.fetchRoot(r.pending.Size)
	if root != r.pending.Root {
		return r.mirror.Size, err
	}
	return r.pending.Size, nil
}

func (r *restore) restoreEntries(ctx context.Context) error {
	if r.published.Size > r.mirror.Size { // The mirrors that had it are omitted or rolled back.
		if err := r.compareSequencer(ctx); err != nil && !errors.Is(err, logclient.ErrNotFound) {
			return err
		}
		return runSteps(ctx, r.selectPublishedCheckpoint, r.restorePublishedEntries)
	}
	mirrorErr := r.restoreMirroredEntries(ctx)
	if mirrorErr == nil || r.progress.Size >= r.published.Size {
		return mirrorErr
	}
	if err := r.restorePublishedEntries(ctx); err != nil {
		return errors.Join(mirrorErr, err)
	}
	return r.restoreMirroredEntries(ctx)
}

func (r *restore) restoreMirroredEntries(ctx context.Context) error {
	err := r.compareSequencer(ctx)
	for r.progress.Size < r.mirror.Size && err == nil {
		start := r.progress.Size
		var entries [][]byte
		if entries, err = readMirrors(r, func(tree *logclient.Tree) ([][]byte, error) { return r.downloadEntries(ctx, tree, start) }); err == nil {
			err = r.commitEntries(start, entries)
		}
	}
	return err
}

// commitEntries appends verified entries at index start.
func (r *restore) commitEntries(start uint64, entries [][]byte) error {
	for len(entries) > 0 {
		// The entries of one step are all in batch records, or all unclaimed.
		restored := &sequencerapi.RestoredEntries{FirstIndex: start, Unclaimed: start >= r.published.Size}
		for byteCount := 0; len(entries) > 0 && byteCount < sequencerapi.MaxRunBytes; entries = entries[1:] {
			if !restored.Unclaimed && start+uint64(len(restored.Entries)) == r.published.Size {
				break
			}
			restored.Entries, byteCount = append(restored.Entries, entries[0]), byteCount+len(entries[0])
		}
		if err := r.commit(&sequencerapi.RestoreStep{Entries: restored}); err != nil {
			return err
		}
		start += uint64(len(restored.Entries))
		r.Logger.Info("restoring entries", "size", r.progress.Size, "target_size", r.mirror.Size)
	}
	return nil
}

// downloadEntries returns entries from start that are authenticated by the CA's checkpoint.
func (r *restore) downloadEntries(ctx context.Context, tree *logclient.Tree, start uint64) (entries [][]byte, err error) {
	first := start / mtc.TileWidth
	bundles := make([][][]byte, min(concurrentBundles, (r.mirror.Size-1)/mtc.TileWidth-first+1))
	group, ctx := errgroup.WithContext(ctx)
	for i := range bundles {
		group.Go(func() (err error) {
			bundles[i], err = tree.ReadBundle(ctx, first+uint64(i), new([]byte))
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	for _, bundle := range bundles {
		entries = append(entries, bundle...)
	}
	return entries[start%mtc.TileWidth:], nil
}

func (r *restore) restoreBatches(ctx context.Context) error {
	if err := r.commit(&sequencerapi.RestoreStep{ExpiredSize: r.published.ExpiredSize}); err != nil {
		return err
	}
	for r.progress.CertifiedSize < r.published.Size && ctx.Err() == nil {
		records, err := r.fetchBatches(r.progress.CertifiedSize)
		if err != nil {
			return err
		}
		if err := r.commit(&sequencerapi.RestoreStep{Batches: records, ReplacedCertifiedSize: r.progress.CertifiedSize}); err != nil {
			return err
		}
	}
	return ctx.Err()
}

// fetchBatches returns a reader's records from the last boundary up to start that the sequencer's have too.
// They differ if the backup is from before another restore, which certified the same entries again.
func (r *restore) fetchBatches(start uint64) ([]sequencerapi.BatchRecord, error) {
	for {
		request := &sequencerapi.BatchesRequest{LogNumber: r.progress.LogNumber, Start: start, End: r.published.Size}
		list, err := callReaders(r, sequencerapi.FetchBatches, request)
		if err != nil {
			return nil, err
		} else if len(list.Records) == 0 || list.Records[0].Start > start {
			return nil, fmt.Errorf("the reader's batch records are missing index %d", start)
		} else if list.Records[0].Start == start {
			return list.Records, nil
		}
		request.Start, request.End = list.Records[0].Start, list.Records[0].Start+1
		own, err := sequencerapi.FetchBatches.Call(r.Sequencer, request, callTimeout)
		if err != nil {
			return nil, err
		}
		start = own.Records[0].Start
	}
}

// markUnclaimed covers the entries for which an earlier attempt had counted on another reader's batch records.
func (r *restore) markUnclaimed(ctx context.Context) (err error) {
	for r.progress.HasUnmarkedEntries && err == nil {
		err = cmp.Or(ctx.Err(), r.commit(&sequencerapi.RestoreStep{MarkUnclaimed: true}))
	}
	return err
}

func (r *restore) restoreHead(context.Context) error {
	return r.commit(&sequencerapi.RestoreStep{Head: &sequencerapi.RestoredHead{
		SealedSize: r.mirror.Size, SealedRoot: r.mirror.Root, SealedTimestamp: r.mirror.timestamp, Published: r.published,
	}})
}

// restoreDeletions keeps the sequencer from taking the certificates whose revocations the readers have deleted for unrevoked ones.
func (r *restore) restoreDeletions(context.Context) error {
	return r.commit(&sequencerapi.RestoreStep{RevocationStarts: r.revocationStarts})
}

func (r *restore) restoreEvents(ctx context.Context) error {
	for r.progress.NextEvent < r.nextEvent && ctx.Err() == nil {
		list, err := callReaders(r, sequencerapi.FetchEvents, &sequencerapi.EventsRequest{Start: r.progress.NextEvent, End: r.nextEvent})
		if err != nil {
			return err
		}
		list.Events = slices.DeleteFunc(list.Events, func(event sequencerapi.Event) bool { return r.isForked && event.Landmark != nil })
		if err := r.commit(&sequencerapi.RestoreStep{Events: list}); err != nil {
			return err
		}
	}
	return ctx.Err()
}
