package mirror

import (
	"cmp"
	"errors"
	"fmt"
	"strings"

	"heliotrope.example/mtca/internal/admin"
	"heliotrope.example/mtca/internal/tilestore"
)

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

// OverrideMinimumSizes is the admin operation that calls Mirror.OverrideMinimumSizes.
const OverrideMinimumSizes admin.Operation[OverrideRequest, admin.Empty] = "override-log-floors"

// OverrideRequest selects the logs of OverrideMinimumSizes.
type OverrideRequest struct {
	Origins []string `json:"origins"`
}

// OverrideMinimumSizes lets the mirror cosign the logs with origins without having reached their minimum sizes,
// until the next restart. The operator vouches that the disk stores everything that the mirror has
// signed of them. After an error nothing has changed.
func (m *Mirror) OverrideMinimumSizes(origins ...string) error {
	if len(origins) == 0 {
		var waiting []string
		for _, log := range m.listLogs() {
			if err := log.view.Load().minimumSizeError; err != nil {
				waiting = append(waiting, fmt.Sprintf("%s (%v)", log.Origin, err))
			}
		}
		return fmt.Errorf("on a mirror, override-floor needs --origin for each log; below their floors: %s", cmp.Or(strings.Join(waiting, ", "), "none"))
	}
	var logs []*mirroredLog
	for _, origin := range origins {
		log, err := m.findLog(origin)
		if err != nil {
			return err
		}
		if err := log.view.Load().minimumSizeError; errors.Is(err, tilestore.ErrConflict) {
			return fmt.Errorf("the minimum size of %s cannot be overridden: %w", origin, err)
		}
		logs = append(logs, log)
	}
	for _, log := range logs {
		log.setMinimumSize(&minimumSize{})
	}
	return nil
}
