package mirror

import (
	"bytes"
	"math/bits"
	"net/http"
	"sync"
	"time"

	"heliotrope.example/mtca/internal/mirror/mirrorapi"
	"heliotrope.example/mtca/mtc"
)

// subtreeSigningRate bounds, per second, the sign-subtree requests that no CA needs for issuance.
const subtreeSigningRate = 200

// handleSignSubtree cosigns a subtree of a cosigned checkpoint (tlog-witness, sign-subtree).
//
// Anyone can call it, so one shared rate limit would let anyone stall the CA. The subtrees that a
// CA asks for are exempt from the limit instead: there are few of them, and each is signed once.
func (m *Mirror) handleSignSubtree(writer http.ResponseWriter, httpRequest *http.Request) (response, error) {
	request, err := parseTextBody(writer, httpRequest, mirrorapi.ParseSignSubtreeRequest)
	if err != nil {
		return response{}, err
	}
	log, err := m.findLog(request.Checkpoint.Origin)
	if err != nil {
		return response{}, err
	}
	view := log.view.Load()
	isLatest := view.cosigned != nil && view.cosigned.isReference(request.Checkpoint)
	isExempt := isLatest && canCoverBatch(request.Subtree, view.cosigned.Size)
	if !isExempt && !m.subtreeLimiter.AllowN(time.Unix(0, int64(m.config.Loop.Monotonic())), 1) {
		return response{}, newStatusError(http.StatusTooManyRequests, "more than %d sign-subtree requests per second", subtreeSigningRate)
	}
	if !isLatest {
		if _, err := m.config.Signer.Verifier().VerifyCheckpoint(request.Checkpoint); err != nil {
			return response{}, newStatusError(http.StatusForbidden, "mirror signature: %v", err)
		}
	}
	if err := verifySubtree(request.Subtree, request.Hash, request.Checkpoint, request.Proof); err != nil {
		return response{}, err
	}
	if err := view.checkSubtreeStored(request.Subtree, request.Hash); err != nil {
		return response{}, err
	}
	sign := func() ([]byte, error) { return m.config.Signer.SignSubtree(log.Origin, request.Subtree, request.Hash) }
	if isExempt {
		sign = view.cosigned.memoize(request.Subtree, sign)
	}
	signature, err := sign()
	return newTextResponse(mirrorapi.AppendBase64Line(nil, signature)), err
}

// canCoverBatch reports whether subtree ends where one of the two subtrees that cover some
// interval [start, size) ends: at size, or at size-1 with its low bits cleared.
func canCoverBatch(subtree mtc.Subtree, size uint64) bool {
	shift := bits.TrailingZeros64(subtree.End)
	return subtree.End == size || subtree.End == (size-1)>>shift<<shift
}

// checkSubtreeStored checks that the subtree is on disk now. The request's checkpoint only shows
// that it once was.
func (v *logView) checkSubtreeStored(subtree mtc.Subtree, hash mtc.Hash) error {
	if err := v.checkCosigning(); err != nil {
		return err
	}
	if v.cosigned == nil || subtree.End > v.cosigned.Size {
		return newStatusError(http.StatusServiceUnavailable, "subtree %v is beyond the mirror checkpoint of size %d", subtree, v.getCosignedSize())
	}
	stored, err := v.storage.store.HashSubtree(subtree)
	if err == nil && stored != hash {
		return newStatusError(http.StatusUnprocessableEntity, "subtree %v has hash %v in the mirror's copy, not %v", subtree, stored, hash)
	}
	return err
}

// cosignedCheckpoint is the mirror checkpoint. Its signatures are the log's, then the mirror's.
type cosignedCheckpoint struct {
	*mtc.SignedCheckpoint
	note []byte

	mutex sync.Mutex
	// subtreeSigners holds only subtrees that pass canCoverBatch: at most 64 for each bit of Size.
	subtreeSigners map[mtc.Subtree]func() ([]byte, error)
}

func newCosignedCheckpoint(checkpoint *mtc.SignedCheckpoint) *cosignedCheckpoint {
	return &cosignedCheckpoint{SignedCheckpoint: checkpoint, note: checkpoint.Marshal(), subtreeSigners: map[mtc.Subtree]func() ([]byte, error){}}
}

// getSignature returns the mirror's cosignature.
func (c *cosignedCheckpoint) getSignature() mtc.NoteSignature { return c.Signatures[1] }

// isReference reports whether reference is this checkpoint with the mirror's own signature line,
// which then needs no verification.
func (c *cosignedCheckpoint) isReference(reference *mtc.SignedCheckpoint) bool {
	own, given := c.getSignature(), reference.Signatures[0]
	return reference.Checkpoint == c.Checkpoint && given.Name == own.Name && given.KeyID == own.KeyID && bytes.Equal(given.Signature, own.Signature)
}

// memoize returns a function that signs subtree once for all requests.
func (c *cosignedCheckpoint) memoize(subtree mtc.Subtree, sign func() ([]byte, error)) func() ([]byte, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.subtreeSigners[subtree] == nil {
		c.subtreeSigners[subtree] = sync.OnceValues(sign)
	}
	return c.subtreeSigners[subtree]
}

// withoutCosignature returns the checkpoint as it was when it was pending.
func (c *cosignedCheckpoint) withoutCosignature() *mtc.SignedCheckpoint {
	return &mtc.SignedCheckpoint{Checkpoint: c.Checkpoint, Signatures: c.Signatures[:1]}
}
