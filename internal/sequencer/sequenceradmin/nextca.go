package sequenceradmin

import (
	"context"
	"errors"
	"fmt"
	"sync"

	"heliotrope.example/mtca/internal/mirror/mirrorclient"
	"heliotrope.example/mtca/internal/sequencer/sequencerapi"
	"heliotrope.example/mtca/mtc"
)

// NextCARequest names the CA that takes over.
type NextCARequest struct {
	ID mtc.TrustAnchorID `json:"id"`
	// Abandon is described by sequencerapi.NextLogRequest. It also disregards the nodes that do not answer.
	Abandon bool `json:"abandon"`
}

// NextCAPlan describes a move to another CA.
type NextCAPlan struct {
	// CurrentID is the requested ID if that CA has taken over already.
	CurrentID mtc.TrustAnchorID `json:"current_id"`
	// LogNumber is the current log, and NextLogNumber the cluster's number of the first log of the requested CA.
	LogNumber     uint16 `json:"log_number"`
	NextLogNumber uint16 `json:"next_log_number"`
	// MirrorFailures describes the mirrors that are not prepared. The others are a quorum.
	MirrorFailures []string `json:"mirror_failures"`
}

// planNextCA returns an error unless the requested CA could issue at once. The move cannot be undone, and would otherwise
// stop issuance.
func (s *Service) planNextCA(ctx context.Context, request *NextCARequest) (*NextCAPlan, error) {
	next := s.CAs.FindByID(request.ID)
	if next == nil {
		return nil, fmt.Errorf("CA %v was not in ca.successors when this node started", request.ID)
	}
	list, err := s.listLogs(ctx, nil)
	if err != nil {
		return nil, err
	}
	current, err := s.CAs.FindByLog(uint16(len(list.Logs)))
	if err != nil {
		return nil, err
	}
	plan := &NextCAPlan{CurrentID: current.ID(), LogNumber: uint16(len(list.Logs)), NextLogNumber: next.Index.GetFirstLog()}
	if next.Index < current.Index {
		return nil, fmt.Errorf("CA %v precedes the current CA %v in the cluster file, so it cannot take over", next.ID(), current.ID())
	} else if next == current {
		return plan, nil
	}
	if err := s.CheckNodes(next, request.Abandon); err != nil {
		return nil, fmt.Errorf("CA %v cannot take over yet:\n%w", next.ID(), err)
	}
	failures, isPrepared := make([]error, len(s.MirrorTransports)), make([]bool, len(s.MirrorTransports))
	var checks sync.WaitGroup
	for i, transport := range s.MirrorTransports {
		checks.Go(func() { failures[i] = mirrorclient.CheckOrigin(transport, next.FormatOrigin(plan.NextLogNumber)) })
	}
	checks.Wait()
	for i, err := range failures {
		if isPrepared[i] = err == nil; err != nil {
			failures[i] = fmt.Errorf("mirror %s: %w", s.MirrorURLs[i], err)
			plan.MirrorFailures = append(plan.MirrorFailures, failures[i].Error())
		}
	}
	if !s.HasMirrorQuorum(isPrepared) {
		return nil, fmt.Errorf("CA %v cannot take over yet, because no quorum of mirrors accepts its log:\n%w", next.ID(), errors.Join(failures...))
	}
	return plan, nil
}

func (s *Service) moveToNextCA(ctx context.Context, request *NextCARequest) (*NextCAPlan, error) {
	for {
		// The sequencer ignores the request if another command has closed the log meanwhile.
		plan, err := s.planNextCA(ctx, request)
		if err != nil || plan.CurrentID == request.ID {
			return plan, err
		}
		if _, err := forwardOperation(s, sequencerapi.MoveToNextLog, &sequencerapi.NextLogRequest{
			LogNumber: plan.LogNumber, Abandon: request.Abandon, NextCA: sequencerapi.FindCAIndex(plan.NextLogNumber),
		}); err != nil {
			return nil, err
		}
	}
}
