package sequenceradmin

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"heliotrope.example/mtca/internal/reader/readerapi"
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

// RestoreReport describes a completed restore.
type RestoreReport struct {
	LogNumber    uint16 `json:"log_number"`
	PreviousSize uint64 `json:"previous_size"`
	Size         uint64 `json:"size"`
	// CertifiedSize is the end of the restored batch records. A new round certifies the rest.
	CertifiedSize uint64 `json:"certified_size"`
	MirrorURL     string `json:"mirror_url"`
}

// restore is one attempt. Every step is committed, so the next attempt continues an interrupted one.
type restore struct {
	*Service
	progress *sequencerapi.Progress

	mirror    mirrorCheckpoint // the largest
	reader    rpc.Caller       // the one that holds most
	published sequencerapi.LogHead
	nextEvent sequencerapi.EventPosition
}

type mirrorCheckpoint struct {
	mtc.Checkpoint
	timestamp uint64
	url       string
	tree      *logclient.Tree
}

// RestoreLog returns to a sequencer that has halted after a rollback what it lost of the current
// log: the entries from a mirror, and the batch records, high-water marks, landmarks and
// revocations from a reader. It then ends the halt, and the leader repeats its rollback check.
func (s *Service) RestoreLog(ctx context.Context) (*RestoreReport, error) {
	r := &restore{Service: s}
	if err := r.commit(&sequencerapi.RestoreStep{}); err != nil {
		return nil, err
	}
	previousSize := r.progress.Size
	for _, step := range []func(context.Context) error{
		r.selectMirror, r.selectReader, r.restoreEntries, r.restoreBatches, r.restoreHead, r.restoreEvents,
	} {
		if err := step(ctx); err != nil {
			return nil, err
		}
	}
	if err := r.commit(&sequencerapi.RestoreStep{Resume: true}); err != nil {
		return nil, err
	}
	return &RestoreReport{r.progress.LogNumber, previousSize, r.progress.Size, r.progress.CertifiedSize, r.mirror.url}, nil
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
	var group sync.WaitGroup
	for i, url := range r.MirrorURLs {
		group.Go(func() { answers[i], errs[i] = r.fetchCheckpoint(ctx, url) })
	}
	group.Wait()
	prefixes := []mirrorCheckpoint{{Checkpoint: mtc.Checkpoint{Size: r.progress.Size, Root: r.progress.Root}, url: "the sequencer"}}
	r.mirror.Root = mtc.HashEmpty()
	for i, answer := range answers {
		if errs[i] == nil {
			prefixes = append(prefixes, answer)
			if answer.Size > r.mirror.Size {
				r.mirror = answer
			}
		}
	}
	if answerCount := len(prefixes) - 1; answerCount < r.MirrorQuorum {
		return fmt.Errorf("%d mirrors answered, but only %d are sure to include the last certified checkpoint: %w", answerCount, r.MirrorQuorum, errors.Join(errs...))
	}
	for _, prefix := range prefixes {
		if prefix.Size == 0 || prefix.Size > r.mirror.Size {
			continue // A longer log of the sequencer is checked by restoreHead.
		}
		hashes, err := r.mirror.tree.HashSubtrees(ctx, mtc.Subtree{End: prefix.Size})
		if err != nil {
			return err
		}
		if hashes[0] != prefix.Root {
			return fmt.Errorf("the log has forked: the first %d entries of %s differ from those of %s; move to the next log", prefix.Size, prefix.url, r.mirror.url)
		}
	}
	return nil
}

// fetchCheckpoint returns size 0 for a mirror that has no checkpoint yet.
func (r *restore) fetchCheckpoint(ctx context.Context, mirrorURL string) (mirrorCheckpoint, error) {
	ca, err := r.CAs.FindByLog(r.progress.LogNumber)
	if err != nil {
		return mirrorCheckpoint{}, err
	}
	origin := ca.FormatOrigin(r.progress.LogNumber)
	client, err := logclient.New(mirrorURL+"/"+mtc.OriginHash(origin), r.HTTPClient)
	if err != nil {
		return mirrorCheckpoint{}, err
	}
	ctx, cancel := context.WithTimeout(ctx, queryTimeout)
	defer cancel()
	checkpoint, err := client.FetchCheckpoint(ctx)
	if errors.Is(err, logclient.ErrNotFound) {
		return mirrorCheckpoint{}, nil
	} else if err != nil {
		return mirrorCheckpoint{}, err
	}
	signature, err := ca.VerifyCheckpoint(checkpoint)
	if err == nil && checkpoint.Origin != origin {
		err = fmt.Errorf("the checkpoint has origin %q, expected %q", checkpoint.Origin, origin)
	}
	if err != nil {
		return mirrorCheckpoint{}, fmt.Errorf("%s: %w", client.URL(), err)
	}
	return mirrorCheckpoint{checkpoint.Checkpoint, signature.Timestamp(), client.URL(), client.NewTree(checkpoint.Checkpoint)}, nil
}

// selectReader needs every reader, because any one of them may be alone in having published a
// landmark or a revocation.
func (r *restore) selectReader(context.Context) error {
	logNumber := r.progress.LogNumber
	for i, reader := range r.ListReaders() {
		head, err := readerapi.GetStoredHead.Call(reader, &rpc.Empty{}, queryTimeout)
		if err != nil {
			return fmt.Errorf("reader %d does not answer; start it, on an empty disk if its own is lost: %w", i+1, err)
		}
		if len(head.Logs) < int(logNumber) {
			continue
		}
		published, nextEvent := head.Logs[logNumber-1], min(head.NextEvent, sequencerapi.GetFirstEvent(logNumber+1))
		if nextEvent > r.nextEvent || nextEvent == r.nextEvent && published.Size > r.published.Size {
			r.reader, r.published, r.nextEvent = reader, published, nextEvent
		}
	}
	switch {
	case r.published.Size > max(r.mirror.Size, r.progress.Size):
		return fmt.Errorf("a reader has published size %d, but the largest checkpoint of the mirrors that answered has size %d", r.published.Size, r.mirror.Size)
	case r.published.ExpiredSize > r.progress.CertifiedSize:
		return fmt.Errorf("the sequencer's state is too old: it ends at index %d, and readers keep batch records from index %d; move to the next log",
			r.progress.CertifiedSize, r.published.ExpiredSize)
	}
	return nil
}

func (r *restore) restoreEntries(ctx context.Context) error {
	for r.progress.Size < r.mirror.Size {
		start := r.progress.Size
		entries, err := r.downloadEntries(ctx, start)
		if err != nil {
			return err
		}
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
		r.Logger.Info("restoring entries", "size", r.progress.Size, "target_size", r.mirror.Size)
	}
	return nil
}

// downloadEntries returns entries from start that are authenticated by the CA's checkpoint.
func (r *restore) downloadEntries(ctx context.Context, start uint64) (entries [][]byte, err error) {
	first := start / mtc.TileWidth
	bundles := make([][][]byte, min(concurrentBundles, (r.mirror.Size-1)/mtc.TileWidth-first+1))
	group, ctx := errgroup.WithContext(ctx)
	for i := range bundles {
		group.Go(func() (err error) {
			bundles[i], err = r.mirror.tree.ReadBundle(ctx, first+uint64(i), new([]byte))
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
	for r.progress.CertifiedSize < r.published.Size && ctx.Err() == nil {
		list, err := sequencerapi.FetchBatches.Call(r.reader,
			&sequencerapi.BatchesRequest{LogNumber: r.progress.LogNumber, Start: r.progress.CertifiedSize, End: r.published.Size}, callTimeout)
		if err != nil {
			return err
		}
		if err := r.commit(&sequencerapi.RestoreStep{Batches: list.Records}); err != nil {
			return err
		}
	}
	return ctx.Err()
}

func (r *restore) restoreHead(context.Context) error {
	return r.commit(&sequencerapi.RestoreStep{Head: &sequencerapi.RestoredHead{
		SealedSize: r.mirror.Size, SealedRoot: r.mirror.Root, SealedTimestamp: r.mirror.timestamp, Published: r.published,
	}})
}

func (r *restore) restoreEvents(ctx context.Context) error {
	for r.progress.NextEvent < r.nextEvent && ctx.Err() == nil {
		list, err := sequencerapi.FetchEvents.Call(r.reader, &sequencerapi.EventsRequest{Start: r.progress.NextEvent, End: r.nextEvent}, callTimeout)
		if err != nil {
			return err
		}
		if err := r.commit(&sequencerapi.RestoreStep{Events: list}); err != nil {
			return err
		}
	}
	return ctx.Err()
}
