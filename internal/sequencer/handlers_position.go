package sequencer

import (
	"heliotrope.example/mtca/internal/api/mirrorapi"
	"heliotrope.example/mtca/internal/api/sequencerapi"
	"heliotrope.example/mtca/internal/sequencer/state"
	"heliotrope.example/mtca/mtc"
)

func (l *leader) handleGetShardPosition(request *sequencerapi.ShardRequest, reply func(*sequencerapi.ShardPosition, error)) {
	replyLinearizably(l, reply, func() (*sequencerapi.ShardPosition, error) {
		position, err := l.state.ReadShardPosition(l.replica.State(), request.Shard)
		return position, markUnavailable(err)
	})
}

func (l *leader) handleListAccounts(request *sequencerapi.AccountsRequest, reply func(*sequencerapi.AccountPage, error)) {
	replyLinearizably(l, reply, func() (*sequencerapi.AccountPage, error) {
		page, err := state.ListAccounts(l.replica.State(), request)
		return page, markUnavailable(err)
	})
}

func (l *leader) handleStoreRestrictions(batch *sequencerapi.RestrictionBatch, reply func(*sequencerapi.RestrictionCursor, error)) {
	l.propose(&state.Command{Restrictions: batch}, replyWithResult(reply))
}

func (l *leader) handleListRestrictions(request *sequencerapi.RestrictionsRequest, reply func(*sequencerapi.RestrictionPage, error)) {
	replyLinearizably(l, reply, func() (*sequencerapi.RestrictionPage, error) {
		page, err := state.ListRestrictions(l.replica.State(), request)
		return page, markUnavailable(err)
	})
}

// handleGetSealedSize signs the size of the last committed seal (I1), which it reads after the nonces
// of the request were chosen.
func (l *leader) handleGetSealedSize(request *sequencerapi.SealedSizeRequest, reply func(*sequencerapi.SealedSizeReply, error)) {
	l.replica.Read(func(err error) {
		if err != nil {
			reply(nil, err)
			return
		}
		sealed := new(sequencerapi.SealedSizeReply)
		if request.LogNumber != 0 && request.LogNumber <= l.state.GetLogNumber() {
			sealed.Size = l.state.GetLog(request.LogNumber).Seal.Size
		}
		if request.NonceRoot == (mtc.Hash{}) {
			reply(sealed, nil)
			return
		}
		l.loop.Go(func() {
			sealed.Signature, err = mirrorapi.SignSealedSize(l.signer, mtc.LogOrigin(l.ca.ID, request.LogNumber), sealed.Size, request.NonceRoot)
		}, func() { reply(sealed, markUnavailable(err)) })
	})
}
