package mirror

import (
	"errors"
	"math"
	"net/http"
	"slices"
	"sync"
	"time"

	"heliotrope.example/mtca/internal/api/mirrorapi"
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
	setReadTimeout(writer, clientTimeout)

	u, err := m.readUpload(request)
	if err != nil {
		return response{}, err
	}
	view := u.log.waitForCheckpoint(u.header)
	if err := view.checkLoaded(); err != nil {
		return response{}, err
	}
	if _, err := u.log.getSizeLimit(view); err != nil {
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
	return u.receivePackages(writer, func(entryCount int) {
		m.metrics.entries.Add(float64(entryCount))
		setReadTimeout(writer, clientTimeout)
	})
}

// receivePackages saves the packages of the body, and cosigns if all of them arrive.
func (u *upload) receivePackages(writer http.ResponseWriter, onSaved func(entryCount int)) (response, error) {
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
		onSaved(received.EntryCount())
	}
	keepConnection(writer)
	signature, err := u.log.commit(u.storage, u.checkpoint)
	if err != nil {
		return u.describeError(err)
	}
	return newTextResponse(signature.AppendLine(nil)), nil
}

// waitForCheckpoint returns the view after the write that is in progress, if any. An upload that continues the pending checkpoint
// also waits for the next one, because a client may send add-entries before add-checkpoint has returned.
func (l *mirroredLog) waitForCheckpoint(header *mirrorapi.UploadHeader) *logView {
	for deadline := time.Now().Add(l.config.CheckpointTimeout); ; {
		l.mutex.Lock()
		view, viewSaved := l.view.Load(), l.viewSaved
		l.mutex.Unlock()
		if view.pending == nil || header.Start != view.pending.Size || header.End == header.Start || !time.Now().Before(deadline) {
			return view
		}
		select {
		case <-viewSaved:
		case <-time.After(time.Until(deadline)):
		}
	}
}

func keepConnection(writer http.ResponseWriter) { writer.Header().Del("Connection") }

// readUpload reads the header of a request.
func (m *Mirror) readUpload(request *http.Request) (*upload, error) {
	body, err := newUploadBody(getShare(request), request.Header.Get("Content-Encoding"))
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
	nextEntry := u.storage.getNextEntry()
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
	if u.storage.supplyRepair(received) {
		return nil
	}
	if received.Subtree.End > u.storage.store.Size() {
		u.body.share.protect()
	}
	if err := u.log.appendEntries(u.storage.store, received); err != nil {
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
	info := mirrorapi.MirrorInfo{PendingSize: checkpoint.Size, NextEntry: view.storage.getNextEntry(), Ticket: view.storage.ticketKey.seal(checkpoint)}
	return response{statusCode, mirrorapi.ContentTypeMirrorInfo, info.Marshal()}, nil
}

func (u *upload) describeError(err error) (response, error) {
	if errors.Is(err, errSuperseded) {
		return u.describeMirror(http.StatusConflict)
	}
	return response{}, err
}

// appendEntries stores authenticated entries. They are durable after commit.
func (l *mirroredLog) appendEntries(store *tilestore.Store, received *entryPackage) error {
	return l.extendStore(store, received.Subtree.End, func(*logView) error {
		if received.compressedBundle != nil {
			return store.AppendBundle(received.FirstIndex, received.compressedBundle, received.leafHashes)
		}
		return store.Append(received.FirstIndex, received.entries, received.leafHashes)
	})
}

// extendStore calls write, which extends store to end. Uploads and copies from other sources both pass through it.
func (l *mirroredLog) extendStore(store *tilestore.Store, end uint64, write func(*logView) error) error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	view := l.view.Load()
	if limit, err := l.getSizeLimit(view); end > limit {
		return err
	}
	if view.failure != nil {
		return view.failure
	}
	if view.storage == nil || view.storage.store != store {
		return errSuperseded
	}
	err := write(view)
	if errors.Is(err, tilestore.ErrConflict) {
		return l.resolveConflict(*view, err) // the new entries are proven, so the stored ones are wrong
	} else if store.Err() != nil {
		return l.recordFailure(store.Err())
	}
	return err
}

// getSizeLimit returns the size to which the store may grow now, and the reason if there is a limit.
func (l *mirroredLog) getSizeLimit(view *logView) (uint64, error) {
	switch {
	case l.isOverDiskShare.Load():
		return 0, errOverDiskShare
	case view.isFrozen:
		return view.getCosignedSize(), errFrozen
	}
	return math.MaxUint64, nil
}
