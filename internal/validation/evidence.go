package validation

import (
	"fmt"
	"strings"
	"time"
)

// MethodCAA is the Method of the evidence that CheckCAA returns.
const MethodCAA = "caa"

const (
	evidenceVersion = 1
	// Subscribers control the recorded text, and every replica stores it, so it is bounded.
	maxEvidenceTextSize    = 256
	maxEvidenceRecordCount = 8
)

func newEvidence(method string) Evidence {
	return Evidence{Version: evidenceVersion, Time: time.Now().Unix(), Method: method}
}

func (e *Evidence) recordQuorum(corroborating *quorum, perspectiveCount int) {
	e.PerspectiveCount = perspectiveCount
	e.PersistUntil = selectEarlierEnd(e.PersistUntil, corroborating.persistUntil)
	for _, perspective := range corroborating.members {
		e.Perspectives = append(e.Perspectives, perspective.Name)
	}
}

// selectEarlierEnd returns the earlier of two Unix times, where 0 means no end.
func selectEarlierEnd(a, b int64) int64 {
	if a == 0 || b == 0 {
		return max(a, b)
	}
	return min(a, b)
}

func (e *Evidence) encode() []byte {
	encoded, err := e.MarshalMsg(nil)
	if err != nil {
		panic(err) // Evidence has no field whose encoding can fail.
	}
	return encoded
}

// DecodeEvidence parses the evidence that Validate or CheckCAA returned.
func DecodeEvidence(encoded []byte) (*Evidence, error) {
	var evidence Evidence
	if _, err := evidence.UnmarshalMsg(encoded); err != nil {
		return nil, fmt.Errorf("decoding validation evidence: %w", err)
	}
	if evidence.Version != evidenceVersion {
		return nil, fmt.Errorf("validation evidence has version %d, expected %d", evidence.Version, evidenceVersion)
	}
	return &evidence, nil
}

// truncateText shortens subscriber-controlled text for evidence and problem details. The result is
// valid UTF-8, which JSON requires.
func truncateText(text string) string {
	if len(text) > maxEvidenceTextSize {
		text = text[:maxEvidenceTextSize] + "..."
	}
	return strings.ToValidUTF8(text, "\uFFFD")
}
