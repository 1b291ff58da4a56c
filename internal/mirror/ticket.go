package mirror

import (
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"

	"heliotrope.example/mtca/mtc"
)

// ticketKey authenticates tickets (tlog-mirror, Processing). A ticket is an HMAC followed by a
// past pending checkpoint. The key is never stored: after a restart on an old disk, that
// checkpoint is no longer known to be a prefix of the pending one.
type ticketKey [32]byte

func newTicketKey() (key ticketKey) {
	_, _ = rand.Read(key[:]) // never fails
	return key
}

func (k *ticketKey) computeTag(note []byte) []byte {
	tag := hmac.New(sha256.New, k[:])
	tag.Write(note)
	return tag.Sum(nil)
}

func (k *ticketKey) seal(checkpoint *mtc.SignedCheckpoint) []byte {
	note := checkpoint.Marshal()
	return append(k.computeTag(note), note...)
}

// open returns the checkpoint in ticket, or nil if this key did not seal it.
func (k *ticketKey) open(ticket []byte) *mtc.SignedCheckpoint {
	if len(ticket) < sha256.Size || !hmac.Equal(ticket[:sha256.Size], k.computeTag(ticket[sha256.Size:])) {
		return nil
	}
	checkpoint, _ := mtc.ParseSignedCheckpoint(ticket[sha256.Size:]) // seal wrote it
	return checkpoint
}
