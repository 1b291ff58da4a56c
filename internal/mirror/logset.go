package mirror

import (
	"fmt"
	"net/http"
	"slices"

	"golang.org/x/time/rate"

	"heliotrope.example/mtca/mtc"
)

// logSet contains the logs of a mirror. It is immutable.
type logSet struct {
	ordered  []*mirroredLog // in the order of their configurations
	byOrigin map[string]*mirroredLog
	byPath   map[string]*mirroredLog
}

func (m *Mirror) listLogs() []*mirroredLog { return m.logs.Load().ordered }

func (m *Mirror) findLog(origin string) (*mirroredLog, error) {
	log := m.logs.Load().byOrigin[origin]
	if log == nil {
		return nil, newStatusError(http.StatusNotFound, "unknown log origin %.255q", origin)
	}
	return log, nil
}

// SetLogs replaces the logs that the mirror accepts. It opens added ones, closes removed ones and leaves their files, and freezes or
// unfreezes the others without an interruption. A log below its minimum size is opened again, so that it uses its new sources and peers.
// After an error nothing has changed.
func (m *Mirror) SetLogs(configs []LogConfig) error {
	m.setMutex.Lock()
	defer m.setMutex.Unlock()
	if m.isClosed {
		return errClosed
	}
	previous := m.logs.Load()
	next := &logSet{byOrigin: make(map[string]*mirroredLog), byPath: make(map[string]*mirroredLog)}
	limiters := make(map[mtc.TrustAnchorID]*rate.Limiter)
	for _, log := range previous.ordered {
		limiters[log.Verifier.ID()] = log.subtreeLimiter
	}
	for _, config := range configs {
		log, caID := previous.byOrigin[config.Origin], config.Verifier.ID()
		switch {
		case next.byOrigin[config.Origin] != nil:
			return fmt.Errorf("log %q is configured twice", config.Origin)
		case len(config.Sources) == 0:
			return fmt.Errorf("log %q has no source to ask for its size", config.Origin)
		case log != nil && log.Verifier.FormatVerifierKey() != config.Verifier.FormatVerifierKey():
			return fmt.Errorf("log %q has another key than before, and a new key needs a new CA ID", config.Origin)
		case limiters[caID] == nil:
			limiters[caID] = rate.NewLimiter(subtreeSigningRate, subtreeSigningRate)
		}
		if log == nil {
			log = newMirroredLog(&m.config, config, limiters[caID])
		} else if log.needsReopening(config) {
			checkpoints := log.listUnreachedCheckpoints()
			log = newMirroredLog(&m.config, config, limiters[caID])
			log.inheritedCheckpoints = checkpoints
		}
		next.ordered, next.byOrigin[log.Origin], next.byPath[log.path] = append(next.ordered, log), log, log
	}
	for _, log := range previous.ordered {
		if next.byOrigin[log.Origin] != log {
			if err := log.close(); err != nil { // All that it has cosigned is durable.
				log.logger.Warn("closing the log failed", "error", err)
			}
		}
	}
	for index, log := range next.ordered {
		if previous.byOrigin[log.Origin] == log {
			log.setFrozen(configs[index].IsFrozen)
			continue
		}
		log.recoverStorage()
		if !log.IsFrozen {
			m.config.Loop.Post(func() { newMinimumSizeResolver(log).query(0) })
		}
	}
	m.logs.Store(next)
	return nil
}

// needsReopening reports whether the log must be opened again for config to take effect. A log that serves reads without
// its minimum size stays open, unless config changes how the minimum size is obtained. A log that was opened as frozen never asks for it.
func (l *mirroredLog) needsReopening(config LogConfig) bool {
	view := l.view.Load()
	if l.JoinIndex != config.JoinIndex {
		return true
	}
	isQueryChanged := l.IsFrozen || l.FloorFromCheckpoint != config.FloorFromCheckpoint || !slices.Equal(l.URLs, config.URLs)
	return view.minimumSizeError != nil && !config.IsFrozen && (isQueryChanged || view.checkServing() != nil)
}

func (l *mirroredLog) setFrozen(isFrozen bool) {
	l.mutex.Lock() // No checkpoint is cosigned after the return.
	defer l.mutex.Unlock()
	view := *l.view.Load()
	view.isFrozen = isFrozen
	l.view.Store(&view)
}
