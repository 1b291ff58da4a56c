package sequenceradmin

import (
	"context"
	"errors"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"heliotrope.example/mtca/internal/admin"
	"heliotrope.example/mtca/internal/api/sequencerapi"
	"heliotrope.example/mtca/internal/api/shardapi"
	"heliotrope.example/mtca/internal/timeutil"
)

// The queries about the logs.
const (
	// ListLogs returns the sizes of all logs, and the leader's time.
	ListLogs admin.Operation[admin.Empty, LogList] = "list-logs"
	// AwaitBacklogs is ListLogs once the logs have every order that was finalized before the call.
	AwaitBacklogs admin.Operation[BacklogRequest, LogList] = "await-backlogs"
)

const (
	// backlogTimeout covers a change of leader.
	backlogTimeout      = 15 * time.Second
	backlogPollInterval = 50 * time.Millisecond
)

// LogList is what the commands decide by.
type LogList = sequencerapi.Overview

// LogSummary describes one log.
type LogSummary = sequencerapi.LogSummary

// BacklogRequest configures AwaitBacklogs.
type BacklogRequest struct {
	// NeedsOrigins also waits, for at most backlogTimeout, until the shards know the serial numbers of the listed entries.
	NeedsOrigins bool `json:"needs_origins"`
}

// GetLeaderTime returns the time in list. The clock of the operator's machine may be wrong.
func GetLeaderTime(list *LogList) (time.Time, error) {
	if list.Time == 0 {
		return time.Time{}, errors.New("nothing was changed: the clock of the sequencer's leader is not confirmed; see its status")
	}
	return time.Unix(list.Time, 0), nil
}

// ListLogs serves the operation of that name.
func (s *Service) ListLogs(context.Context, *admin.Empty) (*LogList, error) {
	return sequencerapi.GetOverview.Call(s.Sequencer, &sequencerapi.OverviewRequest{}, callTimeout)
}

func (s *Service) awaitBacklogs(ctx context.Context, request *BacklogRequest) (*LogList, error) {
	if err := s.waitForShards(ctx, func(progress *shardapi.Progress) uint64 { return progress.LoggedCount }); err != nil {
		return nil, err
	}
	list, err := s.ListLogs(ctx, nil)
	if err == nil && request.NeedsOrigins { // After a timeout, the selection reports the certificates without an origin.
		_ = s.waitForShards(ctx, func(progress *shardapi.Progress) uint64 { return progress.CertifiedCount })
	}
	return list, err
}

// waitForShards returns once getCount has reached, on each shard, the number of orders that were finalized at the start.
func (s *Service) waitForShards(ctx context.Context, getCount func(*shardapi.Progress) uint64) error {
	group, ctx := errgroup.WithContext(ctx)
	deadline, request := time.Now().Add(backlogTimeout), &shardapi.ProgressRequest{CAIndex: s.CAIndex}
	for index, shard := range s.ListShards() {
		group.Go(func() error {
			first, err := shardapi.GetProgress.CallContext(ctx, shard, request, backlogTimeout)
			for latest := first; err == nil && getCount(latest) < first.FinalizedCount; {
				if time.Now().After(deadline) {
					err = fmt.Errorf("%d finalized orders wait for the log", first.FinalizedCount-getCount(latest))
				} else if err = timeutil.Sleep(ctx, backlogPollInterval); err == nil {
					latest, err = shardapi.GetProgress.CallContext(ctx, shard, request, backlogTimeout)
				}
			}
			if err != nil {
				return fmt.Errorf("shard-%d: %w", index+1, err)
			}
			return nil
		})
	}
	return group.Wait()
}
