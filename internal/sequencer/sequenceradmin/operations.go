// Package sequenceradmin implements the operations of `mtca admin` that change the sequencer's
// state. Any replica accepts them and forwards them to the leader.
package sequenceradmin

import (
	"context"
	"log/slog"
	"net/http"
	"time"

	"heliotrope.example/mtca/internal/admin"
	"heliotrope.example/mtca/internal/mirror/mirrorclient"
	"heliotrope.example/mtca/internal/rpc"
	"heliotrope.example/mtca/internal/sequencer/sequencerapi"
	"heliotrope.example/mtca/mtc"
)

// The operations of a sequencer node.
const (
	RevokeRange      admin.Operation[mtc.SerialRange, admin.Empty] = "revoke-range"
	SetRenewalWindow admin.Operation[RenewalWindow, admin.Empty]   = "set-renewal-window"
	MoveToNextLog    admin.Operation[NextLogRequest, admin.Empty]  = "next-log"
	PlanNextCA       admin.Operation[NextCARequest, NextCAPlan]    = "plan-next-ca"
	MoveToNextCA     admin.Operation[NextCARequest, NextCAPlan]    = "next-ca"
	RestoreLog       admin.Operation[admin.Empty, RestoreReport]   = "restore-log"
)

// callTimeout covers a failover, and the last round before a move to the next log.
const callTimeout = 30 * time.Second

// RenewalWindow is described by sequencerapi.RenewalWindow.
type RenewalWindow struct {
	Serials        mtc.SerialRange `json:"serials"`
	Start          time.Time       `json:"start"`
	End            time.Time       `json:"end"`
	ExplanationURL string          `json:"explanation_url"`
}

// AddSubjects lets the audit trail index the request.
func (w *RenewalWindow) AddSubjects(subjects *admin.Subjects) { subjects.Range = w.Serials }

// NextLogRequest is described by sequencerapi.NextLogRequest.
type NextLogRequest struct {
	LogNumber uint16 `json:"log_number"`
	Abandon   bool   `json:"abandon"`
}

// LogList is what the previews of irreversible operations need.
type LogList struct {
	// Logs starts with log 1 and ends with the current log.
	Logs []LogSummary `json:"logs"`
}

// LogSummary is described by sequencerapi.LogHead.
type LogSummary struct {
	Size        uint64 `json:"size"`
	ExpiredSize uint64 `json:"expired_size"`
}

// Service carries out the operations. Its methods block.
type Service struct {
	// Sequencer calls the leader.
	Sequencer rpc.Caller
	// ListShards returns a caller for the leader of each shard that is not retired.
	ListShards func() []rpc.Caller
	// The remaining fields serve RestoreLog and MoveToNextCA.
	ListReaders  func() []rpc.Caller
	MirrorURLs   []string
	MirrorQuorum int
	CAs          sequencerapi.CAList
	HTTPClient   *http.Client // may be nil
	Logger       *slog.Logger

	MirrorTransports []mirrorclient.Transport // to the submission prefixes, parallel to MirrorURLs
	HasMirrorQuorum  func(selected []bool) bool
	// CheckNodes returns an error unless the nodes of the cluster can do their parts for ca.
	CheckNodes func(ca *sequencerapi.CA, skipsUnreachable bool) error
}

// Register adds the operations to server.
func (s *Service) Register(server *admin.Server) {
	s.RegisterRevocation(server)
	RevokeRange.Handle(server, func(_ context.Context, serials *mtc.SerialRange) (*admin.Empty, error) {
		return forwardOperation(s, sequencerapi.RevokeRange, &sequencerapi.RevokedRange{Start: serials.Start, End: serials.End})
	})
	SetRenewalWindow.Handle(server, func(_ context.Context, window *RenewalWindow) (*admin.Empty, error) {
		return forwardOperation(s, sequencerapi.SetRenewalWindow, &sequencerapi.RenewalWindow{
			Start: window.Serials.Start, End: window.Serials.End,
			WindowStart: window.Start.Unix(), WindowEnd: window.End.Unix(), ExplanationURL: window.ExplanationURL,
		})
	})
	MoveToNextLog.Handle(server, func(_ context.Context, request *NextLogRequest) (*admin.Empty, error) {
		return forwardOperation(s, sequencerapi.MoveToNextLog, &sequencerapi.NextLogRequest{LogNumber: request.LogNumber, Abandon: request.Abandon})
	})
	PlanNextCA.HandleQuery(server, s.planNextCA)
	MoveToNextCA.Handle(server, s.moveToNextCA)
	RestoreLog.Handle(server, func(ctx context.Context, _ *admin.Empty) (*RestoreReport, error) { return s.RestoreLog(ctx) })
}

func (s *Service) listLogs(context.Context, *admin.Empty) (*LogList, error) {
	head, err := sequencerapi.GetHead.Call(s.Sequencer, &sequencerapi.HeadRequest{}, callTimeout)
	if err != nil {
		return nil, err
	}
	list := &LogList{}
	for _, log := range head.Logs {
		list.Logs = append(list.Logs, LogSummary{Size: log.Size, ExpiredSize: log.ExpiredSize})
	}
	return list, nil
}

func forwardOperation[Request any](s *Service, method *rpc.Method[Request, rpc.Empty], request *Request) (*admin.Empty, error) {
	_, err := method.Call(s.Sequencer, request, callTimeout)
	return &admin.Empty{}, err
}
