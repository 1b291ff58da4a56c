package reader

import (
	"heliotrope.example/mtca/internal/logstore"
	"heliotrope.example/mtca/internal/tilestore/tilehttp"
)

// storedView is what a reader serves over HTTP before it is ready (I7). Its disk may be old, so that is only the tiles and
// consistency proofs below its checkpoints, which never change. It is immutable, and no RPC sees it.
type storedView struct {
	view // logs has nil for a log whose entries do not match its checkpoint
	// The sources of view.
	source *view
	store  *logstore.Store
}

// followStoredView keeps h.stored current until the reader closes.
func (h *httpHandler) followStoredView() {
	for isOpen := true; isOpen; isOpen = h.client.sleepWhileOpen(maintenanceInterval) {
		current, failure := h.views.current.Load(), h.views.failure.Load()
		// Any other failure may mean that the sequencer contradicts this disk.
		if current.ready || failure != nil && !isSequencerFailure(*failure) && !isDiskFailure(*failure) {
			h.stored.Store(nil)
		} else if stored := h.stored.Load(); stored == nil || stored.source != current || stored.store != h.storage.getStore() {
			h.stored.Store(h.buildStoredView(current))
		}
	}
}

func (h *httpHandler) buildStoredView(source *view) *storedView {
	stored := &storedView{view: view{head: source.head}, source: source, store: h.storage.getStore()}
	stored.logs = make([]*publishedLog, len(source.head.Logs))
	for i, head := range source.head.Logs {
		if log := stored.store.GetLog(uint16(i + 1)); log != nil && log.VerifyRoot(head.Size, head.Root) == nil {
			stored.logs[i] = &publishedLog{
				Log: log, tileHandler: tilehttp.NewHandler(log.Tiles, func() uint64 { return head.Size }),
			}
		}
	}
	return stored
}
