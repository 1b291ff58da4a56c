package check

import (
	"encoding/json/v2"
	"fmt"
	"maps"
	"slices"

	"golang.org/x/mod/sumdb/tlog"
)

const (
	summaryVersion  = 1
	maxExampleCount = 5
)

// Summary is what one or several machines found. Its size does not depend on the number of orders.
type Summary struct {
	Version int `json:"version"`
	// Partitions names the history files.
	Partitions  []string               `json:"partitions"`
	Quorum      int                    `json:"quorum"`
	MirrorCount int                    `json:"mirror_count"`
	Logs        map[uint16]*LogSummary `json:"logs"`
	Findings    map[Promise]*Finding   `json:"findings"`
}

// LogSummary describes the final state of one log.
type LogSummary struct {
	Size int64     `json:"size"`
	Root tlog.Hash `json:"root"`
	// LeafCount counts the entries from Config.StartIndex that are not null, and OrderedCount those among them with
	// the key of a recorded finalize request.
	LeafCount    int64 `json:"leaf_count"`
	OrderedCount int64 `json:"ordered_count"`
	// ReceivedCount counts the certificates that subscribers received. All have an index below ReceivedEnd.
	ReceivedCount int64 `json:"received_count"`
	ReceivedEnd   int64 `json:"received_end"`
	// MirrorSizes has an element for each mirror whose entries were requested: its size if all hashed to its
	// checkpoint, and otherwise 0.
	MirrorSizes map[string]int64 `json:"mirror_sizes"`
}

// Finding counts the cases of one promise.
type Finding struct {
	Checked    int64    `json:"checked"`
	Violations int64    `json:"violations"`
	Examples   []string `json:"examples,omitempty"`
}

func (f *Finding) addViolation(count int64, format string, arguments ...any) {
	f.Violations += count
	if len(f.Examples) < maxExampleCount {
		f.Examples = append(f.Examples, fmt.Sprintf(format, arguments...))
	}
}

func newSummary(keys *keySet) *Summary {
	return &Summary{
		Version: summaryVersion, Quorum: keys.quorum, MirrorCount: len(keys.cosigners) - len(keys.cas),
		Logs: map[uint16]*LogSummary{}, Findings: map[Promise]*Finding{},
	}
}

// ParseSummary decodes the JSON form of a Summary. It ignores unknown members.
func ParseSummary(data []byte) (*Summary, error) {
	summary := &Summary{Logs: map[uint16]*LogSummary{}, Findings: map[Promise]*Finding{}}
	if err := json.Unmarshal(data, summary); err != nil {
		return nil, err
	}
	if summary.Version != summaryVersion || summary.Quorum == 0 {
		return nil, fmt.Errorf(`version is %d and quorum is %d, expected version %d of the output of "mtca-sim check"`, summary.Version, summary.Quorum, summaryVersion)
	}
	if summary.Logs == nil || summary.Findings == nil || slices.Contains(slices.Collect(maps.Values(summary.Findings)), nil) ||
		slices.ContainsFunc(slices.Collect(maps.Values(summary.Logs)), func(log *LogSummary) bool { return log == nil || log.MirrorSizes == nil }) {
		return nil, fmt.Errorf("logs or findings has a null or missing member")
	}
	return summary, nil
}

func (s *Summary) getFinding(promise Promise) *Finding {
	if s.Findings[promise] == nil {
		s.Findings[promise] = &Finding{}
	}
	return s.Findings[promise]
}

// addCase counts one case of promise, and a violation unless err is nil.
func (s *Summary) addCase(promise Promise, err error) {
	s.getFinding(promise).Checked++
	if err != nil {
		s.addViolation(promise, "%v", err)
	}
}

func (s *Summary) addViolation(promise Promise, format string, arguments ...any) {
	s.getFinding(promise).addViolation(1, format, arguments...)
}

// Merge adds the summary of another machine. It fails if the two share a history file or saw different logs.
func (s *Summary) Merge(other *Summary) error {
	for _, name := range other.Partitions {
		if slices.Contains(s.Partitions, name) {
			return fmt.Errorf("two summaries include the history file %q", name)
		}
	}
	if !maps.EqualFunc(s.Logs, other.Logs, func(a, b *LogSummary) bool { return a.Size == b.Size }) {
		return fmt.Errorf("the summaries of %v and %v have logs of different sizes: check again after issuance has stopped", s.Partitions, other.Partitions)
	}
	s.Partitions = append(s.Partitions, other.Partitions...)
	for number, added := range other.Logs {
		if log := s.Logs[number]; log.Root != added.Root {
			s.addViolation(NoFork, "log %d was served with the roots %v and %v at size %d", number, log.Root, added.Root, log.Size)
		}
		s.Logs[number].merge(added)
	}
	s.addFindings(other)
	return nil
}

func (s *Summary) addFindings(other *Summary) {
	for promise, added := range other.Findings {
		finding := s.getFinding(promise)
		finding.Checked += added.Checked
		finding.Violations += added.Violations
		finding.Examples = append(finding.Examples, added.Examples...)
		finding.Examples = finding.Examples[:min(len(finding.Examples), maxExampleCount)]
	}
}

func (l *LogSummary) merge(other *LogSummary) {
	l.LeafCount, l.ReceivedEnd = max(l.LeafCount, other.LeafCount), max(l.ReceivedEnd, other.ReceivedEnd)
	l.OrderedCount += other.OrderedCount
	l.ReceivedCount += other.ReceivedCount
	for name, size := range other.MirrorSizes {
		if earlier, found := l.MirrorSizes[name]; !found || size < earlier {
			l.MirrorSizes[name] = size
		}
	}
}
