package audit

import (
	"encoding/base64"
	"encoding/json/jsontext"
	"encoding/json/v2"
	"net/netip"
	"path"
	"slices"

	"heliotrope.example/mtca/internal/acme"
	"heliotrope.example/mtca/internal/admin"
	"heliotrope.example/mtca/internal/api/sequencerapi"
	"heliotrope.example/mtca/mtc"
)

const (
	// maxMessageSize bounds the text of an operator's request or of its reply.
	maxMessageSize = 64 << 10
	// maxRepeatedMessageSize exceeds the summary of a request with many subjects.
	maxRepeatedMessageSize = 1 << 10
	// maxSubjectCount is the number of serial numbers, or of names, after which an operation gets another record.
	maxSubjectCount = 1000
	// MaxLabelSize bounds a name, a path, or another short text that a client controls.
	MaxLabelSize = 256
)

// NewNodeRecord returns a record with message in JSON. message and failure may be nil.
func NewNodeRecord(kind Kind, message any, failure error) *Record {
	record := &Record{Kind: kind, NodeDetail: new(NodeDetail)}
	if message != nil {
		encoded, err := json.Marshal(message, jsontext.AllowInvalidUTF8(true), json.Deterministic(true))
		if err != nil {
			encoded = []byte(err.Error())
		}
		record.NodeDetail.Message = Truncate(string(encoded), maxMessageSize)
	}
	if failure != nil {
		record.Problem = &acme.Problem{Type: "error", Detail: Truncate(failure.Error(), maxMessageSize)}
	}
	return record
}

var adminKinds = [...]Kind{admin.StageDenied: KindAdminDenied, admin.StageStarted: KindAdminStarted, admin.StageFinished: KindAdminFinished}

// RecordAdminEvent is the recorder of an admin.Server.
func (r *Recorder) RecordAdminEvent(event *admin.Event) error {
	record, subjects := NewNodeRecord(adminKinds[event.Stage], event.Message, event.Err), &event.Subjects
	detail := record.NodeDetail
	detail.Action, detail.Operator = Truncate(event.Operation, MaxLabelSize), Truncate(event.Operator, MaxLabelSize)
	remote, _ := netip.ParseAddrPort(event.RemoteAddress)
	if event.Stage == admin.StageDenied {
		<-r.StartRejection(remote.Addr(), record)
		return nil
	}
	record.Address = EncodeAddress(remote.Addr())
	detail.RangeStart, detail.RangeEnd = subjects.Range.Start, subjects.Range.End
	if account, err := base64.RawURLEncoding.DecodeString(path.Base(subjects.Account)); err == nil {
		record.Account = account
	}
	var names []string
	for _, name := range subjects.Names {
		names = append(names, Truncate(name, MaxLabelSize))
	}
	slices.Sort(names)
	serials := slices.Clone(subjects.Serials)
	var blockRecords []*Record
	for _, subject := range subjects.Blocks {
		switch block := sequencerapi.SerialBlock(subject); {
		case block.Validate() != nil: // The sequencer rejects it.
		case block.Count() <= maxSubjectCount:
			serials = slices.AppendSeq(serials, block.All())
		default:
			next := newContinuation(record)
			next.NodeDetail.Block, blockRecords = &block, append(blockRecords, next)
		}
	}
	return r.Record(append(splitRecord(record, slices.Compact(names), serials), blockRecords...)...)
}

// newContinuation returns a record of the same step as first, without its subjects. It repeats a short message.
func newContinuation(first *Record) *Record {
	detail := &NodeDetail{Action: first.NodeDetail.Action, Operator: first.NodeDetail.Operator}
	if len(first.NodeDetail.Message) <= maxRepeatedMessageSize {
		detail.Message = first.NodeDetail.Message
	}
	return &Record{Kind: first.Kind, Address: first.Address, Problem: first.Problem, NodeDetail: detail}
}

// splitRecord returns record with the first names and serials, and continuations for the others.
func splitRecord(record *Record, names []string, serials []mtc.Serial) []*Record {
	records := []*Record{record}
	for {
		nameCount, serialCount := min(len(names), maxSubjectCount), min(len(serials), maxSubjectCount)
		last := records[len(records)-1]
		last.Names, last.Serials = names[:nameCount], serials[:serialCount]
		names, serials = names[nameCount:], serials[serialCount:]
		if len(names) == 0 && len(serials) == 0 {
			return records
		}
		records = append(records, newContinuation(record))
	}
}
