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
)

const (
	// maxMessageSize bounds the text of an operator's request or of its reply.
	maxMessageSize = 64 << 10
	// maxSerialCount is the number of serial numbers after which an operation gets another record.
	maxSerialCount = 1000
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
		<-r.StartRefusal(remote.Addr(), record)
		return nil
	}
	record.Address, record.Names = EncodeAddress(remote.Addr()), subjects.Names
	detail.RangeStart, detail.RangeEnd = subjects.Range.Start, subjects.Range.End
	if account, err := base64.RawURLEncoding.DecodeString(path.Base(subjects.Account)); err == nil {
		record.Account = account
	}
	if len(subjects.Serials) <= maxSerialCount {
		record.Serials = subjects.Serials
		return r.Record(record)
	}
	records := []*Record{record}
	for serials := range slices.Chunk(subjects.Serials, maxSerialCount) {
		records = append(records, &Record{
			Kind: record.Kind, Address: record.Address, Serials: serials, Problem: record.Problem,
			NodeDetail: &NodeDetail{Action: detail.Action, Operator: detail.Operator},
		})
	}
	return r.Record(records...)
}
