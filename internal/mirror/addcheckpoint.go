package mirror

import (
	"net/http"

	"heliotrope.example/mtca/internal/api/mirrorapi"
	"heliotrope.example/mtca/mtc"
)

// handleAddCheckpoint advances the pending checkpoint (tlog-witness, add-checkpoint). It signs
// nothing (tlog-mirror, add-checkpoint).
func (m *Mirror) handleAddCheckpoint(writer http.ResponseWriter, httpRequest *http.Request) (response, error) {
	request, err := parseTextBody(writer, httpRequest, mirrorapi.ParseAddCheckpointRequest)
	if err != nil {
		return response{}, err
	}
	checkpoint := request.Checkpoint
	log, err := m.findLog(checkpoint.Origin)
	if err != nil {
		return response{}, err
	}
	logSignature, err := log.Verifier.VerifyCheckpoint(checkpoint)
	if err != nil {
		return response{}, newStatusError(http.StatusForbidden, "log signature: %v", err)
	}
	if request.OldSize > checkpoint.Size {
		return response{}, newStatusError(http.StatusBadRequest, "old size %d exceeds checkpoint size %d", request.OldSize, checkpoint.Size)
	}
	checkpoint.Signatures = []mtc.NoteSignature{logSignature} // the others are unverified
	log.announceSize(checkpoint.Size)
	return log.advancePending(request, getShare(httpRequest).protect)
}

// advancePending compares the old size, checks the proof and stores the checkpoint, atomically. It calls onAccepted for a new one.
func (l *mirroredLog) advancePending(request *mirrorapi.AddCheckpointRequest, onAccepted func()) (response, error) {
	view, err := l.beginWrite()
	if err != nil {
		return response{}, err
	}
	defer l.endWrite()
	if size := view.getPendingSize(); request.OldSize != size {
		return response{http.StatusConflict, mirrorapi.ContentTypeSize, mirrorapi.MarshalSize(size)}, nil
	}
	if err := verifyExtension(view.pending, request); err != nil {
		l.rejectionLogLimiter.Do(func() {
			l.logger.Warn("rejected a checkpoint that the log signed", "size", request.Checkpoint.Size,
				"root", request.Checkpoint.Root, "pending_size", request.OldSize, "error", err)
		})
		return response{}, err
	}
	if view.pending == nil || request.Checkpoint.Size > request.OldSize {
		onAccepted()
		// Recovery: a crash leaves the old pending checkpoint or the new one, which extends it.
		// The client learns which from a 409.
		view.setPending(request.Checkpoint)
		err = l.saveView(view)
	}
	return newTextResponse(nil), err
}

// verifyExtension checks that the request's checkpoint extends pending, which may be nil.
func verifyExtension(pending *mtc.SignedCheckpoint, request *mirrorapi.AddCheckpointRequest) error {
	checkpoint := request.Checkpoint
	switch {
	case checkpoint.Size == 0 && checkpoint.Root != mtc.HashEmpty():
		return newStatusError(http.StatusUnprocessableEntity, "checkpoint of size 0 has root %v, expected %v", checkpoint.Root, mtc.HashEmpty())
	case request.OldSize == 0 && len(request.Proof) > 0:
		return newStatusError(http.StatusUnprocessableEntity, "proof from old size 0 has %d hashes, expected none", len(request.Proof))
	case request.OldSize == 0:
		return nil
	}
	return verifySubtree(mtc.Subtree{End: pending.Size}, pending.Root, checkpoint, request.Proof)
}

// verifySubtree checks a subtree consistency proof from a request.
func verifySubtree(subtree mtc.Subtree, hash mtc.Hash, checkpoint *mtc.SignedCheckpoint, proof []mtc.Hash) error {
	if err := mtc.VerifyConsistencyProof(subtree, hash, checkpoint.Size, checkpoint.Root, proof); err != nil {
		return newStatusError(http.StatusUnprocessableEntity, "%v", err)
	}
	return nil
}
