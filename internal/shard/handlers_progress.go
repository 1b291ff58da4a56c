package shard

import (
	"heliotrope.example/mtca/internal/api/shardapi"
	"heliotrope.example/mtca/internal/shard/state"
	"heliotrope.example/mtca/mtc"
)

func (s *Shard) readProgress(request *shardapi.ProgressRequest) (*shardapi.Progress, error) {
	progress := new(shardapi.Progress)
	progress.FinalizedCount, progress.CertifiedCount = s.state.Streams.CountCAEntries(request.CAIndex)
	progress.LoggedCount = progress.CertifiedCount
	if l := s.leader; l != nil && uint(request.CAIndex) < uint(len(l.submitters)) {
		submitter, backlog := l.submitters[request.CAIndex], s.state.Streams.FindBacklog(request.CAIndex)
		if submitter.next.Epoch == backlog.Epoch {
			progress.LoggedCount += min(max(submitter.next.Sequence, backlog.Certified), backlog.Next) - backlog.Certified
		}
	}
	for _, stream := range s.state.GetMetadata().Streams {
		if stream.Next == 0 || shardapi.GetCAIndex(stream.Epoch) != request.CAIndex {
			continue
		}
		last, err := state.GetIssuance(s.replica.BufferedState(), shardapi.Position{Epoch: stream.Epoch, Sequence: stream.Next - 1})
		if err != nil {
			return nil, err
		} else if last != nil {
			notBefore, _, _ := mtc.ReadEntryValidity(last.Entry) // The frontend has linted it.
			progress.LastNotBefore = max(progress.LastNotBefore, notBefore)
		}
	}
	return progress, nil
}
