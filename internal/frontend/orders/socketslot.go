package orders

import (
	"context"
	"sync"
	"time"

	"heliotrope.example/mtca/internal/admission"
	"heliotrope.example/mtca/internal/validation"
)

// socketSlots divides the file descriptors for validations between the clients. A socket that stays open for
// validation.SlowCheckAge also needs one of the slow slots, so sites that hang leave half of the descriptors to those that respond.
type socketSlots struct{ all, slow *admission.Slots }

func newSocketSlots(capacity int) socketSlots {
	return socketSlots{all: admission.NewSlots(capacity), slow: admission.NewSlots(capacity - capacity/2)}
}

// socketSlot is the validation.SocketSlot of one job, which it cancels if there is no slot. It is safe for concurrent use.
type socketSlot struct {
	slots  *socketSlots
	client admission.Client
	cancel context.CancelFunc

	mutex sync.Mutex
	// Each is zero unless it is acquired.
	slot, slowSlot admission.Slot
	slowTimer      *time.Timer
}

// Acquire implements validation.SocketSlot.
func (s *socketSlot) Acquire() (ok bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.slot != (admission.Slot{}) {
		return true
	}
	if s.slot, ok = s.slots.all.Acquire(s.client, 1); !ok {
		s.cancel()
		return false
	}
	s.slowTimer = time.AfterFunc(validation.SlowCheckAge, func() {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		if s.slot != (admission.Slot{}) && !s.acquireSlowSlot() {
			s.cancel()
		}
	})
	return true
}

// acquireSlowSlot requires the mutex, or that no other goroutine has s yet.
func (s *socketSlot) acquireSlowSlot() bool {
	if s.slowSlot == (admission.Slot{}) {
		s.slowSlot, _ = s.slots.slow.Acquire(s.client, 1)
	}
	return s.slowSlot != admission.Slot{}
}

// Release implements validation.SocketSlot.
func (s *socketSlot) Release() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.slot != (admission.Slot{}) {
		s.slowTimer.Stop()
		s.slot.Release()
		s.slot = admission.Slot{}
	}
	if s.slowSlot != (admission.Slot{}) {
		s.slowSlot.Release()
		s.slowSlot = admission.Slot{}
	}
}
