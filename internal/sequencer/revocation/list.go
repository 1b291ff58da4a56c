package revocation

import (
	"fmt"
	"slices"
	"time"

	"heliotrope.example/mtca/internal/api/sequencerapi"
	"heliotrope.example/mtca/internal/logstore"
	"heliotrope.example/mtca/internal/rpc"
	"heliotrope.example/mtca/internal/sequencer/leadertask"
	"heliotrope.example/mtca/internal/sequencer/state"
	"heliotrope.example/mtca/verify"
)

const (
	// revocationListRefreshSeconds is far below logclient.DefaultMaxRevocationAge.
	revocationListRefreshSeconds = 5 * 60
	// The pause after each list bounds the lists per second, and gives each reader 10 MB/s to copy them.
	minRevocationListPause     = 5 * time.Millisecond
	revocationListPausePerByte = 100 * time.Nanosecond
	// listTransferTimeout is how long a reader may take for one part of a list.
	listTransferTimeout = 30 * time.Second
)

// ListPublisher issues the revocation lists that relying parties put in their snapshots.
type ListPublisher struct {
	*Config
	task      leadertask.Task
	transfers transferCache
	// latestLandmark is the number of the latest landmark that the current log had when the current list was signed.
	latestLandmark uint64

	// serials contains the single revocations below nextEvent. It belongs to the running task.
	serials   verify.SerialSet
	nextEvent sequencerapi.EventPosition
	// nextSetEvent is the position below which serials also contains the revoked sets.
	nextSetEvent sequencerapi.EventPosition
}

// NewListPublisher returns a publisher without a list.
func NewListPublisher(config *Config) *ListPublisher {
	return &ListPublisher{Config: config, transfers: transferCache{partBytes: config.PartBytes, idleTimeout: listTransferTimeout}}
}

// GetNumber returns the number of the current list, or 0.
func (p *ListPublisher) GetNumber() uint64 { return p.transfers.current.Number }

// Includes reports whether the current list has every revocation below position end.
func (p *ListPublisher) Includes(end sequencerapi.EventPosition) bool {
	return p.transfers.current.NextEvent >= end || p.transfers.current.scope.Includes(p.State)
}

// ReadPart starts a transfer of the current list at offset 0, and otherwise continues one.
func (p *ListPublisher) ReadPart(request *sequencerapi.RevocationListRequest) (*sequencerapi.RevocationListReply, error) {
	number := request.Number
	if request.Offset == 0 {
		number = p.GetNumber()
	}
	part := p.transfers.readPart(number, 0, request.Offset, p.Loop.Monotonic())
	if part == nil {
		return nil, fmt.Errorf("%w: revocation list number %d is not current", rpc.ErrRejected, number)
	}
	return &sequencerapi.RevocationListReply{Number: number, Part: *part}, nil
}

// IssueIfDue issues a list of at least minNumber at the start of a leadership, after revocations and landmarks, and periodically.
func (p *ListPublisher) IssueIfDue(minNumber uint64) {
	current, logNumber := &p.transfers.current, p.State.GetLogNumber()
	age := p.Loop.Now().Unix() - current.ThisUpdate
	if current.Number >= minNumber && current.scope.Includes(p.State) && max(age, -age) < revocationListRefreshSeconds &&
		p.latestLandmark == p.State.GetLatestLandmark(logNumber).Number {
		return
	}
	p.StartTask(&p.task, "issue the revocation list", func(finish func(error)) {
		p.commitScope(minNumber, finish, func(record state.CRLRecord, scope state.RevocationScope) {
			add := func(event *sequencerapi.Event) { p.serials.Add(event.Revocation.Serial) }
			p.visitRevocations(p.nextEvent, scope.NextEvent, add, finish, func() {
				p.nextEvent = scope.NextEvent
				// The sizes are read after the events, so they cover every event that was deleted meanwhile.
				expired, events := p.State.ListExpiredSizes(), p.State.GetEvents()
				leadertask.RunOffLoop(p.Runner, func() ([]byte, error) { return p.signList(record, scope, expired, events) }, finish, func(document []byte) {
					now, pause := p.Loop.Monotonic(), minRevocationListPause+time.Duration(len(document))*revocationListPausePerByte
					p.transfers.publish(documentSet{CRLRecord: record, scope: scope, documents: [][]byte{document}}, now)
					p.latestLandmark = events.GetLatestLandmark(logNumber).Number
					p.task.PauseUntil(now + pause)
					p.After(pause, p.Advance)
					finish(nil)
				})
			})
		})
	})
}

// signList runs off the loop.
func (p *ListPublisher) signList(record state.CRLRecord, scope state.RevocationScope, expired verify.ExpiredSizes, events *logstore.EventIndex) ([]byte, error) {
	serials := &p.serials
	for _, event := range scope.SetEvents {
		if event.RevokedSet != nil && event.Position >= p.nextSetEvent {
			for serial := range event.RevokedSet.Serials.All() {
				serials.Add(serial)
			}
		}
	}
	p.nextSetEvent = scope.NextEvent
	serials.RemoveExpired(expired)
	list := verify.RevocationList{Ranges: scope.ListRanges(expired), Revocations: verify.Revocations{
		Number: record.Number, Time: time.Unix(record.ThisUpdate, 0), Expired: expired, Serials: serials,
	}}
	list.Landmarks = listSignedLandmarks(events, uint16(len(expired)), list.Time)
	header, encoded, err := list.Sign(p.Signer)
	return slices.Concat(header, encoded), err
}

// listSignedLandmarks returns the landmarks for a list dated listTime. Beyond verify.MaxSignedLandmarks it omits
// the newest, as clients do (draft-ietf-plants-merkle-tree-certs-09, Section 7.4).
func listSignedLandmarks(events *logstore.EventIndex, logCount uint16, listTime time.Time) (signed verify.SignedLandmarks) {
	remainingCount := uint64(verify.MaxSignedLandmarks)
	for i := range logCount {
		first := events.FindExpiredLandmark(i+1, listTime.Add(-logstore.LandmarkClockTolerance).Unix()).Number
		count := min(events.GetLatestLandmark(i+1).Number-first, remainingCount)
		signed, remainingCount = append(signed, events.ExportLandmarks(i+1, first, first+count)), remainingCount-count
	}
	return signed
}
