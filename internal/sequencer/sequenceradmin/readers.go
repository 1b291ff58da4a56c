package sequenceradmin

import (
	"context"
	"fmt"
	"time"

	"heliotrope.example/mtca/internal/admin"
	"heliotrope.example/mtca/internal/api/readerapi"
	"heliotrope.example/mtca/internal/api/sequencerapi"
	"heliotrope.example/mtca/internal/rpc"
	"heliotrope.example/mtca/internal/timeutil"
)

// AwaitReader succeeds once a reader has stored every committed revocation.
const AwaitReader admin.Operation[admin.Empty, admin.Empty] = "await-reader"

func (s *Service) awaitReader(ctx context.Context, _ *admin.Empty) (*admin.Empty, error) {
	head, err := sequencerapi.GetHead.Call(s.Sequencer, &sequencerapi.HeadRequest{}, callTimeout)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, readerapi.MaxViewAge)
	defer cancel()
	readers := s.ListReaders()
	confirmations := make(chan struct{}, len(readers))
	for _, reader := range readers {
		go func() {
			for delay := time.Duration(0); timeutil.Sleep(ctx, delay) == nil; delay = readerRetryDelay {
				if stored, err := readerapi.GetStoredHead.Call(reader, &rpc.Empty{}, queryTimeout); err == nil && stored.NextEvent >= head.NextEvent {
					confirmations <- struct{}{}
					return
				}
			}
		}()
	}
	select {
	case <-confirmations:
		return &admin.Empty{}, nil
	case <-ctx.Done():
		return nil, fmt.Errorf("no reader has confirmed it within %v", readerapi.MaxViewAge)
	}
}
