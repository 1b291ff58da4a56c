package sequencer

import (
	"heliotrope.example/mtca/internal/mirror/mirrorapi"
	"heliotrope.example/mtca/internal/sequencer/sequencerapi"
	"heliotrope.example/mtca/mtc"
)

// handleGetSealedSize signs the size of the last committed seal (I1), which it reads after the nonces
// of the request were chosen. A halted sequencer answers too, because a restore needs the mirrors.
func (l *leader) handleGetSealedSize(request *sequencerapi.SealedSizeRequest, reply func(*sequencerapi.SealedSizeReply, error)) {
	l.replica.Read(func(err error) {
		if err != nil {
			reply(nil, err)
			return
		}
		sealed := new(sequencerapi.SealedSizeReply)
		if request.LogNumber != 0 && request.LogNumber <= l.machine.getLogNumber() {
			sealed.Size = l.machine.Logs[request.LogNumber-1].Seal.Size
		}
		if request.NonceRoot == (mtc.Hash{}) {
			reply(sealed, nil)
			return
		}
		ca, err := l.findSigningAuthority(request.LogNumber)
		if err != nil {
			reply(nil, markUnavailable(err))
			return
		}
		l.loop.Go(func() {
			sealed.Signature, err = mirrorapi.SignSealedSize(ca.signer, ca.FormatOrigin(request.LogNumber), sealed.Size, request.NonceRoot)
		}, func() { reply(sealed, markUnavailable(err)) })
	})
}
