package sequenceradmin

import (
	"context"

	"heliotrope.example/mtca/internal/admin"
	"heliotrope.example/mtca/internal/api/sequencerapi"
)

// ListLogs returns the published sizes of all logs.
const ListLogs admin.Operation[admin.Empty, LogList] = "list-logs"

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

func (s *Service) listLogs(context.Context, *admin.Empty) (*LogList, error) {
	head, err := sequencerapi.GetHead.Call(s.Sequencer, &sequencerapi.HeadRequest{AllowRollback: true}, callTimeout)
	if err != nil {
		return nil, err
	}
	list := &LogList{}
	for _, log := range head.Logs {
		list.Logs = append(list.Logs, LogSummary{Size: log.Size, ExpiredSize: log.ExpiredSize})
	}
	return list, nil
}
