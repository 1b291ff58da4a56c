package logbench

import (
	"context"
	"errors"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"heliotrope.example/mtca/internal/api/sequencerapi"
	"heliotrope.example/mtca/internal/rpc"
	"heliotrope.example/mtca/internal/sim/loggen"
	"heliotrope.example/mtca/internal/tilestore"
	"heliotrope.example/mtca/internal/timeutil"
	"heliotrope.example/mtca/mtc"
)

const (
	callTimeout = time.Minute
	retryDelay  = 20 * time.Millisecond
	// maxRunSize keeps a run of generated entries below sequencerapi.MaxRunBytes.
	maxRunSize = 8192
	// maxUncertifiedRuns exceeds what the sequencer accepts ahead of its mirrors.
	maxUncertifiedRuns = 4096
	// latencySampleInterval selects the entries whose latency is recorded.
	latencySampleInterval = 64
)

// stream is the entries of one shard. They arrive on schedule, however slowly the sequencer works.
type stream struct {
	sequencer  rpc.Caller
	shard      uint16
	source     *loggen.EntrySource
	firstIndex uint64 // in source, of sequence number 0
	size       uint64
	startTime  time.Time
	rate       float64

	byteCount int             // written by submitRuns
	latencies []time.Duration // written by checkOutcomes
}

func (s *stream) start(ctx context.Context, group *errgroup.Group) {
	submitted := make(chan []mtc.Hash, maxUncertifiedRuns)
	group.Go(func() error {
		defer close(submitted)
		return s.submitRuns(ctx, submitted)
	})
	group.Go(func() error { return s.checkOutcomes(ctx, submitted) })
}

func (s *stream) getArrivalTime(sequence uint64) time.Time {
	return s.startTime.Add(time.Duration(float64(sequence) / s.rate * float64(time.Second)))
}

// submitRuns sends one run at a time, when the sequencer requests it, with the entries that have arrived, and then its leaf hashes
// to submitted.
func (s *stream) submitRuns(ctx context.Context, submitted chan<- []mtc.Hash) error {
	var buffer loggen.EntryBuffer
	var dueTime time.Time
	for next := uint64(0); next < s.size; {
		if err := timeutil.Sleep(ctx, max(time.Until(s.getArrivalTime(next)), time.Until(dueTime))); err != nil {
			return err
		}
		dueTime = time.Now()
		end := min(1+uint64(time.Since(s.startTime).Seconds()*s.rate), next+maxRunSize, s.size)
		entries := s.source.Generate(&buffer, s.firstIndex+next, s.firstIndex+end)
		leafHashes, deadline := tilestore.HashEntries(entries), time.Now().Add(time.Hour).Unix()
		run := &sequencerapi.Run{Shard: s.shard, FirstSequence: next, Entries: make([]sequencerapi.RunEntry, len(entries))}
		for index, entry := range entries {
			run.Entries[index] = sequencerapi.RunEntry{Entry: entry, LeafHash: leafHashes[index], Deadline: deadline}
			s.byteCount += len(entry)
		}
		reply, err := s.submitRun(ctx, run)
		if err != nil {
			return fmt.Errorf("submit sequence numbers [%d, %d) of shard %d: %w", next, end, s.shard, err)
		}
		if len(entries) < maxRunSize {
			dueTime = dueTime.Add(reply.NextRunDelay)
		}
		select {
		case submitted <- leafHashes:
			next = end
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return nil
}

func (s *stream) submitRun(ctx context.Context, run *sequencerapi.Run) (*sequencerapi.SubmitReply, error) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	for {
		reply, err := sequencerapi.Submit.Call(s.sequencer, run, callTimeout)
		if !errors.Is(err, rpc.ErrOverloaded) || timeutil.Sleep(ctx, retryDelay) != nil {
			return reply, err
		}
	}
}

// checkOutcomes compares the certified leaf hashes with the submitted ones, and records latencies.
func (s *stream) checkOutcomes(ctx context.Context, submitted <-chan []mtc.Hash) error {
	var sequence uint64
	var certified []mtc.Hash // from sequence on
	var certificationTime time.Time
	for leafHashes := range submitted {
		for _, expected := range leafHashes {
			if len(certified) == 0 {
				var err error
				if certified, err = s.waitForCertification(ctx, sequence); err != nil {
					return fmt.Errorf("await sequence number %d of shard %d: %w", sequence, s.shard, err)
				}
				certificationTime = time.Now()
			}
			if certified[0] != expected {
				return fmt.Errorf("sequence number %d of shard %d has the leaf hash %v, expected %v", sequence, s.shard, certified[0], expected)
			}
			if sequence%latencySampleInterval == 0 {
				s.latencies = append(s.latencies, certificationTime.Sub(s.getArrivalTime(sequence)))
			}
			sequence, certified = sequence+1, certified[1:]
		}
	}
	return nil
}

// waitForCertification returns at least one certified leaf hash, starting at sequence.
func (s *stream) waitForCertification(ctx context.Context, sequence uint64) (leafHashes []mtc.Hash, err error) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	for len(leafHashes) == 0 && ctx.Err() == nil {
		reply, err := sequencerapi.AwaitCertified.Call(s.sequencer, &sequencerapi.AwaitCertifiedRequest{Shard: s.shard, FirstSequence: sequence}, callTimeout)
		if err != nil {
			return nil, err
		}
		for _, span := range reply.Spans {
			leafHashes = append(leafHashes, span.LeafHashes...)
		}
	}
	return leafHashes, ctx.Err()
}
