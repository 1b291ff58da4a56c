package mirror

import "heliotrope.example/mtca/internal/admin"

// DiscardPending is the admin operation that calls Mirror.DiscardPending.
const DiscardPending admin.Operation[DiscardPendingRequest, LogStatus] = "discard-pending"

// DiscardPendingRequest selects the log of DiscardPending.
type DiscardPendingRequest struct {
	Origin string `json:"origin"`
}

// DiscardPending returns a log to its last cosigned checkpoint, so that the mirror accepts another
// branch from there on. It is always safe: the mirror has signed nothing beyond that checkpoint.
func (m *Mirror) DiscardPending(origin string) (LogStatus, error) {
	log, err := m.findLog(origin)
	if err != nil {
		return LogStatus{}, err
	}
	err = log.discardPending()
	return log.getStatus(), err
}

// OverrideFloor lets the mirror cosign without having reached its floors, until the next restart.
// The operator asserts that the disk holds everything that the mirror has signed.
func (m *Mirror) OverrideFloor() {
	for _, log := range m.logs {
		log.setFloor(&floor{})
	}
}
