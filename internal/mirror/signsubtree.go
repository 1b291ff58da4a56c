package mirror

import (
	"context"
	"math/bits"
	"net/http"
	"slices"
	"time"

	"heliotrope.example/mtca/internal/api/mirrorapi"
	"heliotrope.example/mtca/mtc"
)

const (
	// subtreeSigningRate bounds, per second and CA, the sign-subtree requests that no CA needs for issuance.
	subtreeSigningRate = 200
	// These bound the subtree signatures in progress, so that a slow key has no queue in front of a checkpoint.
	maxExemptSignatures, maxOtherSignatures = 4, 1
	// signerWaitTimeout bounds the wait of a request that is not exempt for its turn.
	signerWaitTimeout = time.Second
)

var errSignerBusy = newStatusError(http.StatusTooManyRequests, "the mirror's key is busy with other sign-subtree requests")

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
	if !isExempt && !log.subtreeLimiter.AllowN(time.Unix(0, int64(m.config.Loop.Monotonic())), 1) {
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
	if err := view.checkSubtreeStored(request.Subtree, request.Hash, log.JoinIndex); err != nil {
		return response{}, err
	}
	sign := func() ([]byte, error) {
		slots, timeout := m.otherSlots, signerWaitTimeout
		if isExempt {
			slots, timeout = m.exemptSlots, clientTimeout
		}
		ctx, cancel := context.WithTimeout(context.Background(), timeout)
		defer cancel()
		if slots.Acquire(ctx, 1) != nil {
			return nil, errSignerBusy
		}
		defer slots.Release(1)
		return m.config.Signer.SignSubtree(log.Origin, request.Subtree, request.Hash)
	}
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
// that it once was. A batch's subtree can start before the batch, so it may include entries that the
// mirror has pruned, but none that it has skipped or that are below joinIndex, which may be unexpired.
func (v *logView) checkSubtreeStored(subtree mtc.Subtree, hash mtc.Hash, joinIndex uint64) error {
	if err := v.checkCosigning(); err != nil {
		return err
	}
	if v.cosigned == nil || subtree.End > v.cosigned.Size {
		return newStatusError(http.StatusServiceUnavailable, "subtree %v is beyond the mirror checkpoint of size %d", subtree, v.getCosignedSize())
	}
	store := v.storage.store
	if minimum := store.MinimumIndex(); subtree.Start < minimum && (subtree.End <= minimum || subtree.Start < max(joinIndex, store.SkippedIndex())) {
		return newStatusError(http.StatusGone, "subtree %v starts below the mirror's minimum index %d", subtree, minimum)
	}
	if subtree.End <= v.storage.toleratedCount.Load()*store.SegmentSize() && slices.ContainsFunc(store.Repairer.CorruptSegments(), func(number uint64) bool {
		return subtree.Start/store.SegmentSize() <= number && number*store.SegmentSize() < subtree.End
	}) {
		return newStatusError(http.StatusGone, "subtree %v includes a segment that the mirror has lost and the CA has pruned", subtree)
	}
	stored, err := store.HashSubtree(subtree)
	if err == nil && stored != hash {
		return newStatusError(http.StatusUnprocessableEntity, "subtree %v has hash %v in the mirror's copy, not %v", subtree, stored, hash)
	}
	return err
}
