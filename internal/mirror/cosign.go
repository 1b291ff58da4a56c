package mirror

import (
	"bytes"
	"errors"
	"fmt"
	"net/http"
	"sync"

	"heliotrope.example/mtca/internal/tilestore"
	"heliotrope.example/mtca/mtc"
)

// cosignedCheckpoint is the mirror checkpoint. Its signatures are the log's, then the mirror's.
type cosignedCheckpoint struct {
	*mtc.SignedCheckpoint
	note []byte

	mutex sync.Mutex
	// subtreeSigners contains only subtrees that pass canCoverBatch: at most 64 for each bit of Size.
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

// memoize returns a function that signs subtree once for all requests. A failure is not kept.
func (c *cosignedCheckpoint) memoize(subtree mtc.Subtree, sign func() ([]byte, error)) func() ([]byte, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.subtreeSigners[subtree] == nil {
		c.subtreeSigners[subtree] = sync.OnceValues(func() ([]byte, error) {
			signature, err := sign()
			if err != nil {
				c.mutex.Lock()
				defer c.mutex.Unlock()
				delete(c.subtreeSigners, subtree)
			}
			return signature, err
		})
	}
	return c.subtreeSigners[subtree]
}

// withoutCosignature returns the checkpoint as it was when it was pending.
func (c *cosignedCheckpoint) withoutCosignature() *mtc.SignedCheckpoint {
	return &mtc.SignedCheckpoint{Checkpoint: c.Checkpoint, Signatures: c.Signatures[:1]}
}

// commit makes checkpoint the mirror checkpoint and returns its cosignature. The store contains all
// of its entries. This is the only function that signs a checkpoint.
func (l *mirroredLog) commit(storage *storage, checkpoint *mtc.SignedCheckpoint) (mtc.NoteSignature, error) {
	view, err := l.beginWrite()
	if err != nil {
		return mtc.NoteSignature{}, err
	}
	defer l.endWrite()
	if !view.acceptsUpload(storage, checkpoint) {
		return mtc.NoteSignature{}, errSuperseded
	}
	isCosigned := view.cosigned != nil && view.cosigned.Size == checkpoint.Size
	// The CA probes an idle log in this way. Sync finds deleted files, and prepareCosigning gets its error again.
	if isCosigned && storage.store.Sync() == nil && !l.stateFile.isDeleted() && view.checkCosigning() == nil {
		return view.cosigned.getSignature(), nil
	}
	if err := l.prepareCosigning(&view, checkpoint.Checkpoint); err != nil {
		return mtc.NoteSignature{}, err
	}
	if !isCosigned {
		if view.cosigned, err = l.cosign(checkpoint, view.cosigned); err != nil {
			return mtc.NoteSignature{}, err
		}
	}
	// Recovery: the signature leaves the process only after this write, so open finds every
	// checkpoint that anyone has seen cosigned.
	if err := l.saveView(view); err != nil {
		return mtc.NoteSignature{}, err
	}
	return view.cosigned.getSignature(), nil
}

// prepareCosigning establishes in view all that a cosignature on checkpoint states: the entries
// are durable, they hash to its root, and the mirror has signed nothing larger or different.
func (l *mirroredLog) prepareCosigning(view *logView, checkpoint mtc.Checkpoint) error {
	if err := l.verifyStored(view, checkpoint); err != nil {
		return err
	}
	if view.minimumSizeError != nil {
		unchanged := *l.view.Load()
		unchanged.minimumSizeError = view.minimumSizeError
		l.view.Store(&unchanged)
	}
	return view.checkCosigning()
}

// verifyStored makes the entries of checkpoint durable, checks their root, and updates view. The caller holds mutex.
func (l *mirroredLog) verifyStored(view *logView, checkpoint mtc.Checkpoint) error {
	store := view.storage.store
	// Recovery: entries beyond the mirror checkpoint survive a crash as pending entries, or are
	// lost and uploaded again.
	if err := store.Sync(); err != nil {
		return l.recordFailure(err)
	}
	if err := checkRoot(store, checkpoint); errors.Is(err, tilestore.ErrConflict) {
		return l.resolveConflict(*view, err)
	} else if err != nil {
		return err
	}
	view.isIncomplete = false
	l.updateMinimumSizeStatus(view, checkpoint.Size)
	return nil
}

// cosign signs checkpoint with a timestamp that is not zero and never precedes that of previous.
func (l *mirroredLog) cosign(checkpoint *mtc.SignedCheckpoint, previous *cosignedCheckpoint) (*cosignedCheckpoint, error) {
	if err := l.config.Loop.CheckClock(); err != nil {
		return nil, newStatusError(http.StatusServiceUnavailable, "%v", err)
	}
	timestamp := uint64(max(1, l.config.Loop.Now().Unix()))
	if previous != nil {
		timestamp = max(timestamp, previous.getSignature().Timestamp())
	}
	signature, err := l.config.Signer.SignCheckpoint(checkpoint.Checkpoint, timestamp)
	if err != nil {
		return nil, newStatusError(http.StatusServiceUnavailable, "sign checkpoint: %v", err)
	}
	return newCosignedCheckpoint(&mtc.SignedCheckpoint{
		Checkpoint: checkpoint.Checkpoint,
		Signatures: []mtc.NoteSignature{checkpoint.Signatures[0], signature},
	}), nil
}

// checkRoot returns tilestore.ErrConflict if the stored entries do not hash to checkpoint's root.
func checkRoot(store *tilestore.Store, checkpoint mtc.Checkpoint) error {
	root, err := store.Root(checkpoint.Size)
	if err == nil && root != checkpoint.Root {
		return fmt.Errorf("%w: the checkpoint of size %d has root %v, the stored entries have %v", tilestore.ErrConflict, checkpoint.Size, checkpoint.Root, root)
	}
	return err
}
