package sequencer

import "heliotrope.example/mtca/internal/api/sequencerapi"

// replyWhenListed is replyWithResult for a revocation. It delays a success until the signed list has the
// revocation, so that the caller's next snapshot does, but for at most sequencerapi.LongPollTimeout.
func replyWhenListed[Reply any](l *leader, reply func(*Reply, error)) func(any, error) {
	return func(result any, err error) {
		nextEvent := l.state.GetNextEvent()
		l.longPolls.Wait(func() bool {
			return err != nil || !l.IsActive() || l.lists.Includes(nextEvent)
		}, func(bool) { replyWithResult(reply)(result, err) })
	}
}

func (l *leader) handleFetchRevocationList(request *sequencerapi.RevocationListRequest, reply func(*sequencerapi.RevocationListReply, error)) {
	l.longPolls.Wait(func() bool {
		return request.Offset > 0 || !l.IsActive() || l.lists.GetNumber() > request.Number
	}, func(isReady bool) {
		switch {
		case !l.IsActive():
			reply(nil, l.newNotLeaderError())
		case !isReady:
			reply(&sequencerapi.RevocationListReply{}, nil)
		default:
			reply(l.lists.ReadPart(request))
		}
	})
}

func (l *leader) handleFetchCRL(request *sequencerapi.CRLRequest, reply func(*sequencerapi.CRLReply, error)) {
	reply(l.crls.ReadPart(request))
}
