// Package sequenceradmin implements the operations of `mtca admin` that change the sequencer's
// state. Any replica accepts them and forwards them to the leader.
package sequenceradmin

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net/http"
	"time"

	"heliotrope.example/mtca/internal/admin"
	"heliotrope.example/mtca/internal/api/mirrorclient"
	"heliotrope.example/mtca/internal/api/sequencerapi"
	"heliotrope.example/mtca/internal/eventloop"
	"heliotrope.example/mtca/internal/rpc"
	"heliotrope.example/mtca/mtc"
)

// The operations of a sequencer node.
const (
	Revoke           admin.Operation[RevokeRequest, RevokeReply]   = "revoke"
	RevokeRange      admin.Operation[mtc.SerialRange, admin.Empty] = "revoke-range"
	SetRenewalWindow admin.Operation[RenewalWindow, admin.Empty]   = "set-renewal-window"
	MoveToNextLog    admin.Operation[NextLogRequest, admin.Empty]  = "next-log"
)

// callTimeout covers a failover, and the last round before a move to the next log.
const callTimeout = 30 * time.Second

// maxCommandDelay covers the time between a command's own check of a window and the replica's: its audit record and a failover.
const maxCommandDelay = 2 * callTimeout

// RevokeRequest is described by sequencerapi.RevokeRequest.
type RevokeRequest struct {
	Serial   mtc.Serial `json:"serial"`
	Reason   int        `json:"reason"`
	BlockKey bool       `json:"block_key"`
}

// AddSubjects implements admin.Subject.
func (r *RevokeRequest) AddSubjects(subjects *admin.Subjects) {
	subjects.Serials = append(subjects.Serials, r.Serial)
}

// RevokeReply is described by sequencerapi.RevokeReply.
type RevokeReply struct {
	AlreadyRevoked   bool `json:"already_revoked"`
	IsKeyCopyPending bool `json:"key_copy_pending,omitzero"`
}

// RenewalWindow is described by sequencerapi.RenewalWindow.
type RenewalWindow struct {
	Serials        mtc.SerialRange `json:"serials"`
	Start          time.Time       `json:"start"`
	End            time.Time       `json:"end"`
	ExplanationURL string          `json:"explanation_url"`
	IncidentName   string          `json:"incident_name,omitzero"`
	SetID          uint64          `json:"set_id,omitzero"`
	SetSize        int             `json:"set_size,omitzero"`
}

// AddSubjects implements admin.Subject. The certificates of an incident are the subjects of AddSetBlock.
func (w *RenewalWindow) AddSubjects(subjects *admin.Subjects) {
	if w.SetID == 0 {
		subjects.Range = w.Serials
	}
}

// NextLogRequest completes the log with LogNumber and continues with the next, unless that log is closed already.
type NextLogRequest struct {
	LogNumber uint16 `json:"log_number"`
}

// Mirror is a mirror that is not retired.
type Mirror struct {
	Name string // mirror-N for the Nth of the cluster file
	ID   string
	URL  string // for reads
	// Transport is the submission prefix.
	Transport mirrorclient.Transport
}

// Service carries out the operations. Its methods block.
type Service struct {
	// Sequencer calls the leader.
	Sequencer rpc.Caller
	// ListShards returns a caller for the leader of each shard.
	ListShards func() []rpc.Caller
	CAIndex    int
	// GetOtherCAs returns the cluster's other CAs, except the reserves.
	GetOtherCAs func() []OtherCA
	// The remaining fields serve PlanRecovery and Recover.
	ListReaders func() []rpc.Caller
	// ReaderStartTimeout is how long a reader that does not respond is asked again.
	ReaderStartTimeout time.Duration
	Mirrors            []Mirror
	MirrorQuorum       int
	// GetShardCount returns the number of shards, which must include all that have had orders.
	GetShardCount func() int
	// LogNumber is sequencer.Config.LogNumber, and MaxLogNumber the limit in the CA certificate.
	LogNumber, MaxLogNumber uint16
	CASigner                *mtc.Signer
	Loop                    eventloop.Loop // for the callbacks of Mirror.Transport
	HTTPClient              *http.Client   // may be nil
	Logger                  *slog.Logger
}

// Register adds the operations to server.
func (s *Service) Register(server *admin.Server) {
	ListLogs.HandleQuery(server, s.ListLogs)
	AwaitBacklogs.HandleQuery(server, s.awaitBacklogs)
	ListOtherCAs.HandleQuery(server, s.DescribeOtherCAs)
	ListOtherCertificateNames.HandleQuery(server, s.ListOtherNames)
	ListCertificateNames.HandleQuery(server, s.ListNames)
	GetRenewalSchedule.HandleQuery(server, s.getRenewalSchedule)
	s.registerIncidents(server)
	AwaitReader.HandleQuery(server, s.awaitReader)
	Revoke.Handle(server, func(_ context.Context, request *RevokeRequest) (*RevokeReply, error) {
		reply, err := sequencerapi.Revoke.Call(s.Sequencer, &sequencerapi.RevokeRequest{
			Serial: request.Serial, Reason: request.Reason, BlockKey: request.BlockKey, RequestID: rand.Uint64(), IsByOperator: true,
		}, callTimeout)
		if err != nil {
			return nil, err
		}
		return &RevokeReply{AlreadyRevoked: reply.AlreadyRevoked, IsKeyCopyPending: reply.IsKeyCopyPending}, nil
	})
	RevokeRange.Handle(server, func(_ context.Context, serials *mtc.SerialRange) (*admin.Empty, error) {
		return forwardOperation(s, sequencerapi.RevokeRange, &sequencerapi.RevokedRange{Start: serials.Start, End: serials.End})
	})
	SetRenewalWindow.Handle(server, s.SetWindow)
	MoveToNextLog.Handle(server, func(_ context.Context, request *NextLogRequest) (*admin.Empty, error) {
		return forwardOperation(s, sequencerapi.MoveToNextLog, &sequencerapi.NextLogRequest{LogNumber: request.LogNumber})
	})
}

// SetWindow serves SetRenewalWindow.
func (s *Service) SetWindow(ctx context.Context, window *RenewalWindow) (*admin.Empty, error) {
	list, err := s.ListLogs(ctx, nil)
	if err := cmp.Or(err, ctx.Err()); err != nil { // The operator may have run another command since interrupting this one.
		return nil, err
	}
	if now, err := GetLeaderTime(list); err != nil {
		return nil, err
	} else if window.End.Add(maxCommandDelay).Before(now) {
		return nil, fmt.Errorf("the window ends at %v, before the time of the sequencer's leader, %v", window.End.UTC(), now.UTC())
	}
	return forwardOperation(s, sequencerapi.SetRenewalWindow, &sequencerapi.RenewalWindow{
		Start: window.Serials.Start, End: window.Serials.End,
		WindowStart: window.Start.Unix(), WindowEnd: window.End.Unix(), ExplanationURL: window.ExplanationURL,
		IncidentName: window.IncidentName, SetID: window.SetID, SetSize: window.SetSize, Number: list.WindowCount + 1,
	})
}

func forwardOperation[Request any](s *Service, method *rpc.Method[Request, rpc.Empty], request *Request) (*admin.Empty, error) {
	_, err := method.Call(s.Sequencer, request, callTimeout)
	return &admin.Empty{}, err
}
