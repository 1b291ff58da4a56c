package mirror

import (
	"net/http"
	"slices"
	"sync"
)

// maxUploadCount bounds the concurrent add-entries requests, and so their memory: each holds one
// package of at most 16 MiB, and a few small ones.
const maxUploadCount = 16

// uploadTracker bounds uploads without letting idle clients lock out the CA. No caller is
// authenticated, so a new upload is never refused: it interrupts the least productive one.
type uploadTracker struct {
	mutex sync.Mutex
	slots []*uploadSlot // by the time of admission or last progress, oldest first
}

type uploadSlot struct {
	writer      http.ResponseWriter
	hasProgress bool // has delivered an authenticated package
}

func (t *uploadTracker) admit(writer http.ResponseWriter) *uploadSlot {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if len(t.slots) == maxUploadCount {
		index := max(0, slices.IndexFunc(t.slots, func(slot *uploadSlot) bool { return !slot.hasProgress }))
		setReadTimeout(t.slots[index].writer, 0)
		t.slots = slices.Delete(t.slots, index, index+1)
	}
	slot := &uploadSlot{writer: writer}
	t.append(slot)
	return slot
}

// recordProgress gives an upload time for its next package, unless it was interrupted.
func (t *uploadTracker) recordProgress(slot *uploadSlot) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.remove(slot) {
		slot.hasProgress = true
		t.append(slot)
	}
}

// release must be called before the slot's handler returns.
func (t *uploadTracker) release(slot *uploadSlot) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.remove(slot)
}

func (t *uploadTracker) append(slot *uploadSlot) {
	setReadTimeout(slot.writer, clientTimeout)
	t.slots = append(t.slots, slot)
}

func (t *uploadTracker) remove(slot *uploadSlot) (found bool) {
	index := slices.Index(t.slots, slot)
	if index >= 0 {
		t.slots = slices.Delete(t.slots, index, index+1)
	}
	return index >= 0
}
