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

	"heliotrope.example/mtca/internal/mirror/mirrorapi"
	"heliotrope.example/mtca/internal/mirror/mirrorclient"
	"heliotrope.example/mtca/internal/rpc"
	"heliotrope.example/mtca/internal/sequencer/sequencerapi"
	"heliotrope.example/mtca/logclient"
	"heliotrope.example/mtca/mtc"
)

const (
	// queryTimeout bounds the wait for a mirror's checkpoint or a reader's head.
	queryTimeout = 5 * time.Second
	// concurrentBundles are downloaded at once, to hide the round trip to the mirror.
	concurrentBundles = 32
)

// RestoreRequest holds the options of a restore.
type RestoreRequest struct {
	// Unless every reader has run since before the rollback, their state may be older than what they
	// published. AreReadersCurrent states that it is not, and AcceptDataLoss accepts that it may be.
	AreReadersCurrent bool `json:"readers_are_current,omitzero"`
	AcceptDataLoss    bool `json:"accept_data_loss,omitzero"`
}

// RestoreReport describes a completed restore.
type RestoreReport struct {
	LogNumber    uint16 `json:"log_number"`
	PreviousSize uint64 `json:"previous_size"`
	Size         uint64 `json:"size"`
	// CertifiedSize is the end of the restored batch records. A new round certifies the rest.
	CertifiedSize uint64 `json:"certified_size"`
	MirrorURL     string `json:"mirror_url"`
	// AreReadersBehind means that no reader had the last entries, nor therefore any event that followed them.
	AreReadersBehind bool `json:"readers_are_behind,omitzero"`
	HasLostLandmarks bool `json:"has_lost_landmarks,omitzero"`
}

// restore is one attempt. Every step is committed, so the next attempt continues an interrupted one.
type restore struct {
	*Service
	request  *RestoreRequest
	progress *sequencerapi.Progress

	mirror    mirrorCheckpoint  // the largest
	trees     []*logclient.Tree // of the mirrors that have it
	pending   mirrorCheckpoint  // the largest pending one, whose entries may be lost
	readers   []rpc.Caller      // those that hold the log; the first holds the most events
	seals     []heldSeal
	published sequencerapi.LogHead
	nextEvent sequencerapi.EventPosition

	areReadersComplete bool
	wasLogClosed       bool  // a reader holds a later log
	mirrorErrors       error // of the mirrors that did not answer
	foreignReaders     []int // the numbers of those that hold events of another history
	// isSalvage keeps null entries out of a log that is abandoned, and skipsLandmarks its landmarks.
	isSalvage, skipsLandmarks bool
}

type mirrorCheckpoint struct {
	mtc.Checkpoint
	timestamp uint64
	url       string
	tree      *logclient.Tree
}

// RestoreLog returns to a sequencer that has halted after a rollback what it lost of the current
// log: the entries from a mirror and from seal records, and the batch records, high-water marks, landmarks and
// revocations from a reader. It then ends the halt, and the leader repeats its rollback check.
func (s *Service) RestoreLog(ctx context.Context) (*RestoreReport, error) {
	return s.RunRestore(ctx, &RestoreRequest{})
}

// RunRestore is RestoreLog with options.
func (s *Service) RunRestore(ctx context.Context, request *RestoreRequest) (*RestoreReport, error) {
	r := &restore{Service: s, request: request}
	if err := r.commit(&sequencerapi.RestoreStep{}); err != nil {
		return nil, err
	}
	previousSize := r.progress.Size
	if err := runSteps(ctx, r.restoreData, r.checkPending, r.checkSeals, r.checkForeignReaders); err != nil {
		return nil, err
	}
	report := &RestoreReport{
		LogNumber: r.progress.LogNumber, PreviousSize: previousSize, Size: r.progress.Size, CertifiedSize: r.progress.CertifiedSize, MirrorURL: r.mirror.url,
	}
	if err := r.assessLoss(report); err != nil {
		return nil, err
	}
	return report, r.commit(&sequencerapi.RestoreStep{HasLostLandmarks: report.HasLostLandmarks, CheckedSize: r.getCheckedSize(), Resume: true})
}

func (r *restore) restoreData(ctx context.Context) error {
	return runSteps(ctx, r.selectMirror, r.selectReader, r.restoreEntries, r.restoreBatches, r.markUnclaimed, r.restoreHead, r.restoreSealedEntries, r.restoreEvents)
}

func runSteps(ctx context.Context, steps ...func(context.Context) error) error {
	for _, step := range steps {
		if err := step(ctx); err != nil {
			return err
		}
	}
	return nil
}

func (r *restore) areReadersCurrent() bool {
	return r.areReadersComplete || r.request.AreReadersCurrent
}

// getCheckedSize returns RestoreStep.CheckedSize. A download needs a reader's batch record, so only current readers
// prove that an entry on the mirrors was not delivered.
func (r *restore) getCheckedSize() uint64 {
	if r.areReadersCurrent() {
		return 0
	}
	return r.mirror.Size
}

// assessLoss sets what report may have lost with the readers' disks, unless the operator must accept that first.
func (r *restore) assessLoss(report *RestoreReport) error {
	if r.areReadersCurrent() {
		return nil
	}
	report.AreReadersBehind = r.mirror.Size > r.progress.CertifiedSize
	report.HasLostLandmarks = report.AreReadersBehind && r.progress.IsLandmarkDue
	finding := fmt.Sprintf("the readers hold log %d up to size %d of %d, and not all have run since the rollback", report.LogNumber, r.published.Size, r.mirror.Size)
	if len(r.readers) == 0 && r.mirror.Size > 0 {
		finding = fmt.Sprint("no reader holds log ", report.LogNumber)
	} else if !report.HasLostLandmarks {
		return nil
	}
	if r.request.AcceptDataLoss {
		return nil
	}
	return fmt.Errorf("%s, so later revocations and landmarks may be lost; start each reader with its newest data directory, and add "+
		"--readers-are-current if none was lost or restored, or else --accept-data-loss, after which the log may get no further landmark", finding)
}

func (r *restore) commit(step *sequencerapi.RestoreStep) error {
	progress, err := sequencerapi.Restore.Call(r.Sequencer, step, callTimeout)
	if err == nil {
		r.progress = progress
	}
	return err
}

// selectMirror finds the largest checkpoint on a quorum of mirrors, and checks that it is consistent
// with the others and with the sequencer's log.
func (r *restore) selectMirror(ctx context.Context) error {
	answers, errs := make([]mirrorCheckpoint, len(r.MirrorURLs)), make([]error, len(r.MirrorURLs))
	pending, seals := make([]mirrorCheckpoint, len(r.MirrorURLs)), make([][]heldSeal, len(r.MirrorURLs))
	var group sync.WaitGroup
	for i, url := range r.MirrorURLs {
		group.Go(func() {
			if answers[i], errs[i] = r.fetchCheckpoint(ctx, url, mirrorapi.PathStoredCheckpoint); errs[i] == nil {
				pending[i], errs[i] = r.fetchCheckpoint(ctx, url, mirrorapi.PathPendingCheckpoint)
			}
			if errs[i] == nil {
				seals[i], errs[i] = r.fetchSeals(ctx, url)
			}
		})
	}
	group.Wait()
	r.seals = slices.Concat(seals...)
	var prefixes []mirrorCheckpoint
	r.mirror.Root = mtc.HashEmpty()
	for i, answer := range answers {
		if errs[i] == nil {
			prefixes = append(prefixes, answer)
			if pending[i].Size > r.pending.Size {
				r.pending = pending[i]
			}
			if answer.Size > r.mirror.Size {
				r.mirror = answer
			}
		}
	}
	r.mirrorErrors = errors.Join(errs...)
	if answerCount := len(prefixes); answerCount < r.MirrorQuorum {
		return fmt.Errorf("%d mirrors answered, but only %d are sure to include the last certified checkpoint: %w", answerCount, r.MirrorQuorum, r.mirrorErrors)
	}
	for _, prefix := range prefixes {
		if prefix.tree != nil && prefix.Checkpoint == r.mirror.Checkpoint {
			r.trees = append(r.trees, prefix.tree)
		}
	}
	for _, prefix := range prefixes {
		// A stale mirror may be below the minimum index. The leader compares every mirror again after the halt.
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
		err = fmt.Errorf("%w: the first %d entries of %s differ from those of %s; move to the next log", errForked, prefix.Size, prefix.url, r.mirror.url)
	}
	return err
}

// fetchCheckpoint returns size 0 for a mirror that has no checkpoint yet. For a mirror that does not
// serve path, it returns the mirror checkpoint.
func (r *restore) fetchCheckpoint(ctx context.Context, mirrorURL, path string) (mirrorCheckpoint, error) {
	origin := mtc.LogOrigin(r.CAVerifier.ID(), r.progress.LogNumber)
	client, err := logclient.New(mirrorURL+"/"+mtc.OriginHash(origin), r.HTTPClient)
	if err = errors.Join(err, ctx.Err()); err != nil {
		return mirrorCheckpoint{}, err
	}
	var checkpoint *mtc.SignedCheckpoint
	response, err := r.fetchText(ctx, client.URL()+path)
	if err == nil {
		checkpoint, err = response.ParseCheckpoint(origin, r.CAVerifier)
	}
	if errors.Is(err, errors.ErrUnsupported) && path != mirrorapi.PathCheckpoint {
		return r.fetchCheckpoint(ctx, mirrorURL, mirrorapi.PathCheckpoint)
	} else if err != nil && (response == nil || response.StatusCode != http.StatusNotFound) {
		return mirrorCheckpoint{}, fmt.Errorf("%s: %w", client.URL(), err)
	} else if checkpoint == nil {
		return mirrorCheckpoint{}, nil
	}
	signature, err := r.CAVerifier.VerifyCheckpoint(checkpoint)
	return mirrorCheckpoint{checkpoint.Checkpoint, signature.Timestamp(), client.URL(), client.NewTree(checkpoint.Checkpoint)}, err
}

func (r *restore) fetchText(ctx context.Context, url string) (*mirrorclient.Response, error) {
	ctx, cancel := context.WithTimeout(ctx, queryTimeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return nil, err
	}
	response, err := cmp.Or(r.HTTPClient, logclient.NewHTTPClient(1)).Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(io.LimitReader(response.Body, mirrorapi.MaxTextSize))
	return &mirrorclient.Response{StatusCode: response.StatusCode, Body: body}, err
}

// checkPending keeps the halt if new entries would give a signed size a second root.
func (r *restore) checkPending(context.Context) error {
	if r.pending.Size <= r.progress.Size {
		if root, err := r.fetchRoot(r.pending.Size); err != nil || r.pending.Size == 0 || root == r.pending.Root {
			return err
		}
	}
	return r.newLostEntriesError(r.pending.url, "a checkpoint", r.pending.Size)
}

func (r *restore) newLostEntriesError(holder, evidence string, size uint64) error {
	return fmt.Errorf("log %d is restored to size %d, but cannot continue: %s holds %s of size %d whose entries no mirror serves; "+
		"start any stopped mirror and repeat the command, or run next-log --from %[1]d --abandon", r.progress.LogNumber, r.progress.Size, holder, evidence, size)
}

func (r *restore) restoreEntries(ctx context.Context) error {
	if r.published.Size > max(r.mirror.Size, r.progress.Size) {
		return fmt.Errorf("a reader has published size %d, but the largest checkpoint of the mirrors that answered has size %d", r.published.Size, r.mirror.Size)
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
			return nil, fmt.Errorf("the reader's batch records lack index %d", start)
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

func (r *restore) restoreEvents(ctx context.Context) error {
	for r.progress.NextEvent < r.nextEvent && ctx.Err() == nil {
		list, err := callReaders(r, sequencerapi.FetchEvents, &sequencerapi.EventsRequest{Start: r.progress.NextEvent, End: r.nextEvent})
		if err == nil && !r.isSalvage {
			err = r.reserveRevokedIndexes(list.Events)
		}
		if err != nil {
			return err
		}
		list.Events = slices.DeleteFunc(list.Events, func(event sequencerapi.Event) bool { return r.skipsLandmarks && event.Landmark != nil })
		if err := r.commit(&sequencerapi.RestoreStep{Events: list}); err != nil {
			return err
		}
	}
	return ctx.Err()
}

// reserveRevokedIndexes appends null entries up to the last index that events revoke. Such an index
// belonged to an entry that no mirror received, and another certificate must not get it.
func (r *restore) reserveRevokedIndexes(events []sequencerapi.Event) error {
	var end mtc.Serial
	for _, event := range events {
		end = max(end, event.GetRevokedEnd())
	}
	for end.LogNumber() == r.progress.LogNumber && r.progress.Size < end.Index() {
		entries := slices.Repeat([][]byte{mtc.NullEntry()}, int(min(end.Index()-r.progress.Size, sequencerapi.MaxRunEntries)))
		if err := r.commit(&sequencerapi.RestoreStep{Entries: &sequencerapi.RestoredEntries{FirstIndex: r.progress.Size, Entries: entries}}); err != nil {
			return err
		}
	}
	return nil
}
