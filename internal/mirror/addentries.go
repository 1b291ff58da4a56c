package mirror

import (
	"errors"
	"fmt"
	"net/http"
	"slices"
	"sync"

	"heliotrope.example/mtca/internal/mirror/mirrorapi"
	"heliotrope.example/mtca/internal/tilestore"
	"heliotrope.example/mtca/mtc"
)

// maxExcessEntries bounds the stored entries that one request may send again.
const maxExcessEntries = 8 * mirrorapi.PackageWidth

// earlySyncInterval is the number of entries after which a long upload starts to write them while it
// receives more, which leaves little for commit to wait for.
const earlySyncInterval = 1 << 16

// errSuperseded means that the log's state moved past an upload while it ran.
var errSuperseded = errors.New("upload_end is no longer acceptable")

// upload is one add-entries request (tlog-mirror, Processing).
type upload struct {
	log    *mirroredLog
	header *mirrorapi.UploadHeader
	body   *uploadBody
	// checkpoint has the size upload_end, and was pending while storage was current.
	checkpoint *mtc.SignedCheckpoint
	storage    *storage

	earlySync sync.WaitGroup
}

func (m *Mirror) handleAddEntries(writer http.ResponseWriter, request *http.Request) (response, error) {
	// net/http would otherwise wait for the rest of the body before it sends an early response.
	writer.Header().Set("Connection", "close")
	slot := m.uploads.admit(writer)
	defer m.uploads.release(slot)

	u, err := m.readUpload(request)
	if err != nil {
		return response{}, err
	}
	view := u.log.waitForView() // A client may send add-entries before add-checkpoint has returned.
	if err := view.checkLoaded(); err != nil {
		return response{}, err
	}
	if view.pending == nil {
		return response{}, newStatusError(http.StatusUnprocessableEntity, "log %q has no pending checkpoint; call add-checkpoint first", u.log.Origin)
	}
	u.storage, u.checkpoint = view.storage, view.findCheckpoint(u.header.End, u.header.Ticket)
	if u.checkpoint == nil || !u.isNearNextEntry() {
		if u.header.Start == u.header.End { // Such a probe has no packages left to read.
			keepConnection(writer)
		}
		return u.describeMirror(http.StatusConflict)
	}

	defer u.earlySync.Wait()
	isFirst := true
	for received, err := range u.body.readPackages(u.header, func() { setReadTimeout(writer, 0) }) {
		if err != nil && isFirst {
			return response{}, newStatusError(http.StatusBadRequest, "first entry package: %v", err)
		} else if err != nil {
			keepConnection(writer)
			return u.describeMirror(http.StatusAccepted)
		}
		if err := u.savePackage(received); err != nil {
			return u.describeError(err)
		}
		isFirst = false
		m.metrics.entries.Add(float64(received.EntryCount()))
		m.uploads.recordProgress(slot)
	}
	keepConnection(writer)
	signature, err := u.log.commit(u.storage, u.checkpoint)
	if err != nil {
		return u.describeError(err)
	}
	return newTextResponse(signature.AppendLine(nil)), nil
}

// waitForView returns the view after the write that is in progress, if any.
func (l *mirroredLog) waitForView() *logView {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.view.Load()
}

func keepConnection(writer http.ResponseWriter) { writer.Header().Del("Connection") }

// readUpload reads the header of a request.
func (m *Mirror) readUpload(request *http.Request) (*upload, error) {
	body, err := newUploadBody(request.Body, request.Header.Get("Content-Encoding"))
	if err != nil {
		return nil, err
	}
	header, err := mirrorapi.ReadUploadHeader(body)
	if err != nil {
		return nil, newStatusError(http.StatusBadRequest, "malformed request: %v", err)
	}
	log, err := m.findLog(header.Origin)
	return &upload{log: log, header: header, body: body}, err
}

// isNearNextEntry reports whether the upload leaves no gap and repeats few entries.
func (u *upload) isNearNextEntry() bool {
	nextEntry := u.storage.store.Size()
	return u.header.Start <= nextEntry && min(u.header.End, nextEntry)-u.header.Start <= maxExcessEntries
}

// savePackage authenticates a package against the upload's checkpoint, and only then stores it.
func (u *upload) savePackage(received *entryPackage) error {
	if received.FirstIndex > received.Subtree.Start {
		stored, err := u.storage.store.ReadLeafHashes(received.Subtree.Start, received.FirstIndex)
		if err != nil {
			return err
		}
		received.root = mtc.HashLeaves(slices.Concat(stored, received.leafHashes))
	}
	if err := verifySubtree(received.Subtree, received.root, u.checkpoint, received.proof); err != nil {
		return err
	}
	if err := u.log.appendEntries(u.storage, received); err != nil {
		return err
	}
	if received.Subtree.End%earlySyncInterval == 0 && received.Subtree.End-u.header.Start >= earlySyncInterval {
		u.earlySync.Wait()
		// The store keeps a failure, which the next append or commit reports.
		u.earlySync.Go(func() { _ = u.storage.store.Sync() })
	}
	return nil
}

// describeMirror returns the 202 or 409 response, which keeps upload_end if that is still valid.
func (u *upload) describeMirror(statusCode int) (response, error) {
	view, checkpoint := u.log.view.Load(), u.checkpoint
	if err := view.checkLoaded(); err != nil {
		return response{}, err
	}
	if view.pending == nil {
		return response{}, newStatusError(http.StatusUnprocessableEntity, "the operator discarded the pending checkpoint")
	}
	if checkpoint == nil || !view.acceptsUpload(u.storage, checkpoint) {
		checkpoint = view.pending
	}
	info := mirrorapi.MirrorInfo{PendingSize: checkpoint.Size, NextEntry: view.storage.store.Size(), Ticket: view.storage.ticketKey.seal(checkpoint)}
	return response{statusCode, mirrorapi.ContentTypeMirrorInfo, info.Marshal()}, nil
}

func (u *upload) describeError(err error) (response, error) {
	if errors.Is(err, errSuperseded) {
		return u.describeMirror(http.StatusConflict)
	}
	return response{}, err
}

// appendEntries stores authenticated entries. They are durable after commit.
func (l *mirroredLog) appendEntries(storage *storage, received *entryPackage) error {
	view, err := l.beginWrite()
	if err != nil {
		return err
	}
	defer l.endWrite()
	if view.storage != storage {
		return errSuperseded
	}
	if received.compressedBundle != nil {
		err = storage.store.AppendBundle(received.FirstIndex, received.compressedBundle, received.leafHashes)
	} else {
		err = storage.store.Append(received.FirstIndex, received.entries, received.leafHashes)
	}
	if errors.Is(err, tilestore.ErrConflict) {
		return l.replaceStore(view, err) // the new entries are proven, so the stored ones are wrong
	} else if storage.store.Err() != nil {
		return l.recordFailure(err)
	}
	return err
}

// commit makes checkpoint the mirror checkpoint and returns its cosignature. The store holds all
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
	if isCosigned && view.checkCosigning() == nil {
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
	store := view.storage.store
	// Recovery: entries beyond the mirror checkpoint survive a crash as pending entries, or are
	// lost and uploaded again.
	if err := store.Sync(); err != nil {
		return l.recordFailure(err)
	}
	if err := checkRoot(store, checkpoint); errors.Is(err, tilestore.ErrConflict) {
		return l.replaceStore(*view, err)
	} else if err != nil {
		return err
	}
	view.isIncomplete = false
	l.updateFloorStatus(view, checkpoint.Size)
	if view.floorError != nil {
		unchanged := *l.view.Load()
		unchanged.floorError = view.floorError
		l.view.Store(&unchanged)
	}
	return view.checkCosigning()
}

// cosign signs checkpoint with a timestamp that is not zero and never precedes that of previous.
func (l *mirroredLog) cosign(checkpoint *mtc.SignedCheckpoint, previous *cosignedCheckpoint) (*cosignedCheckpoint, error) {
	timestamp := uint64(max(1, l.config.Loop.Now().Unix()))
	if previous != nil {
		timestamp = max(timestamp, previous.getSignature().Timestamp())
	}
	signature, err := l.config.Signer.SignCheckpoint(checkpoint.Checkpoint, timestamp)
	if err != nil {
		return nil, l.recordFailure(fmt.Errorf("sign checkpoint: %w", err))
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
