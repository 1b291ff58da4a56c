package monitor

import (
	"encoding/json/v2"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"path/filepath"
	"slices"
	"time"

	"heliotrope.example/mtca/internal/durablefile"
	"heliotrope.example/mtca/internal/inputfile"
	"heliotrope.example/mtca/mtc"
	"heliotrope.example/mtca/verify"
)

const (
	stateVersion  = 1
	stateFileName = "state.json"
)

// state is what the monitor resumes from.
type state struct {
	Version int                  `json:"version"`
	Logs    map[uint16]*logState `json:"logs"`
	// WatchedDomains is sorted. Every entry that skipReported passes was compared with all of them.
	WatchedDomains []string `json:"watched_domains"`
	// CAID, LogURLHash and StartIndex tie the directory and the options to one CA. Earlier releases did not store them.
	CAID       mtc.TrustAnchorID `json:"ca_id,omitzero"`
	LogURLHash mtc.Hash          `json:"log_url_hash,omitzero"`
	StartIndex uint64            `json:"start_index,omitzero"`
}

type logState struct {
	// Latest is the largest checkpoint with a valid CA signature that extends all
	// earlier values. Every audited checkpoint is a prefix of it.
	Latest storedCheckpoint `json:"latest_checkpoint,omitzero"`
	// ReportedSize is the number of entries whose watched names have been reported.
	ReportedSize uint64                  `json:"reported_size"`
	Sources      map[string]*sourceState `json:"sources"`
	// SkippedSize is the number of leading entries that a start index may have kept from the audit.
	SkippedSize uint64 `json:"skipped_size,omitzero"`
	// If UncoveredSize is not zero, the revocation list has needed that size since UncoveredSince, and Latest is smaller.
	UncoveredSize  uint64    `json:"uncovered_size,omitzero"`
	UncoveredSince time.Time `json:"uncovered_since,omitzero"`

	reportedGaps []mtc.Checkpoint // by this process
	// searched maps the start of each run of entries that this process has audited at some source to its end.
	searched map[uint64]uint64
}

// sourceState belongs to one source's copy of one log.
type sourceState struct {
	// AuditedSize is the number of entries that the source has served correctly.
	AuditedSize uint64 `json:"audited_size"`
	// PreviousSize is the largest AuditedSize before a restart of the audit, or the end of pruned entries that no source had served.
	PreviousSize uint64 `json:"previous_size,omitzero"`
	// If LagTarget is not zero, another source had that size at LagStart, and this one has not reached it.
	LagTarget uint64    `json:"lag_target,omitzero"`
	LagStart  time.Time `json:"lag_start,omitzero"`
	// EvidenceFile is set while the source serves a fork, so that one fork yields one file.
	EvidenceFile string `json:"evidence_file,omitempty"`
	// Unproven contains the source's CA-signed checkpoints that are proven neither consistent nor forked.
	Unproven []storedCheckpoint `json:"unproven_checkpoints,omitempty"`
	// FailedSample is the index of an audited entry that could not be read again.
	FailedSample *uint64 `json:"failed_sample,omitzero"`

	// reportedKind is the ongoing problem that this process has reported, if any.
	reportedKind Kind
	// hasProgress is true once this process has reported the source's position.
	hasProgress bool
}

// storedCheckpoint is stored as its signed note.
type storedCheckpoint struct{ *mtc.SignedCheckpoint }

func (c storedCheckpoint) MarshalText() ([]byte, error) { return c.Marshal(), nil }

func (c *storedCheckpoint) UnmarshalText(note []byte) (err error) {
	c.SignedCheckpoint, err = mtc.ParseSignedCheckpoint(note)
	return err
}

// loadState returns the state in directory, or an empty one.
func loadState(directory string, policy *verify.Policy) (*state, error) {
	loaded, err := inputfile.Load(filepath.Join(directory, stateFileName), func(data []byte) (*state, error) {
		return parseState(data, policy)
	})
	if errors.Is(err, fs.ErrNotExist) {
		return &state{Version: stateVersion, Logs: map[uint16]*logState{}}, nil
	}
	return loaded, err
}

func parseState(data []byte, policy *verify.Policy) (*state, error) {
	parsed := &state{}
	if err := json.Unmarshal(data, parsed); err != nil {
		return nil, err
	}
	if parsed.Version != stateVersion || parsed.Logs == nil {
		return nil, fmt.Errorf("not a monitor state of version %d", stateVersion)
	}
	for number, log := range parsed.Logs {
		if log == nil || log.Sources == nil || slices.Contains(slices.Collect(maps.Values(log.Sources)), nil) {
			return nil, fmt.Errorf("log %d has a null or missing source", number)
		}
		var checkpoints []storedCheckpoint
		if log.Latest.SignedCheckpoint != nil {
			checkpoints = append(checkpoints, log.Latest)
		}
		for _, source := range log.Sources {
			checkpoints = append(checkpoints, source.Unproven...)
		}
		for _, stored := range checkpoints {
			if stored.SignedCheckpoint == nil {
				return nil, fmt.Errorf("log %d has a null checkpoint", number)
			}
			if _, err := policy.CAVerifier().VerifyCheckpoint(stored.SignedCheckpoint); err != nil {
				return nil, fmt.Errorf("the state is corrupt or belongs to another CA: %w", err)
			}
		}
	}
	return parsed, nil
}

// setWatchedDomains starts every audit again if one of the sorted domains is new. The checkpoints remain.
func (s *state) setWatchedDomains(domains []string) {
	isNew := func(domain string) bool {
		_, found := slices.BinarySearch(s.WatchedDomains, domain)
		return !found
	}
	if slices.ContainsFunc(domains, isNew) {
		for _, log := range s.Logs {
			log.restartAudit()
		}
	}
	s.WatchedDomains = domains
}

func (l *logState) restartAudit() {
	l.ReportedSize, l.SkippedSize = 0, 0
	for _, source := range l.Sources {
		source.AuditedSize, source.PreviousSize = 0, max(source.PreviousSize, source.AuditedSize)
	}
}

// skipReported returns index if its entry may be unreported, and otherwise the end of a run of reported entries. A restarted
// audit may have skipped entries below ReportedSize, so within its range only what this process has searched counts.
func (l *logState) skipReported(index uint64) uint64 {
	for start, end := range l.searched {
		if start <= index && index < end {
			return end
		}
	}
	for _, source := range l.Sources {
		if index < source.PreviousSize {
			return index
		}
	}
	return max(index, l.ReportedSize)
}

// getSource returns the state of a log and of one source's copy, and creates what is missing.
func (s *state) getSource(logNumber uint16, sourceName string) (*logState, *sourceState) {
	if s.Logs[logNumber] == nil {
		s.Logs[logNumber] = &logState{Sources: map[string]*sourceState{}}
	}
	log := s.Logs[logNumber]
	if log.Sources[sourceName] == nil {
		log.Sources[sourceName] = &sourceState{}
	}
	return log, log.Sources[sourceName]
}

// saveState writes the state if it has changed. The caller does not hold m.mutex.
//
// Events are reported before the state that follows them is saved, so a crash can
// repeat a report but not lose one. loadState recovers the last saved state.
func (m *Monitor) saveState() error {
	m.saveMutex.Lock()
	defer m.saveMutex.Unlock()
	m.mutex.Lock()
	data, err := json.Marshal(m.state, json.Deterministic(true))
	m.mutex.Unlock()
	if err != nil || string(data) == m.savedState {
		return errors.Join(err, m.getReportError())
	}
	if err := m.flushEvents(); err != nil {
		return err
	}
	if err := durablefile.Write(filepath.Join(m.config.StateDirectory, stateFileName), data, 0o644); err != nil {
		return err
	}
	m.savedState = string(data)
	return nil
}

// flushEvents returns nil once every reported event is durable.
func (m *Monitor) flushEvents() error {
	if err := m.getReportError(); err != nil || m.config.Flush == nil {
		return err
	}
	return m.config.Flush()
}

func (m *Monitor) getReportError() error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.reportErr
}
