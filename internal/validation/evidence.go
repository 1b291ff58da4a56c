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

// The values of Dissent.Result.
const (
	ResultRejected    = "rejected"
	ResultUnavailable = "unavailable"
	// ResultNotAwaited means that the outcome of the check was certain before the perspective responded.
	ResultNotAwaited = "not awaited"
)

// recordQuorum takes the last result of each perspective, which is zero if it has not responded.
func (e *Evidence) recordQuorum(perspectives []Perspective, results []perspectiveResult) {
	e.PerspectiveCount = len(perspectives)
	for index, result := range results {
		dissent := Dissent{Name: perspectives[index].Name, Result: ResultUnavailable}
		switch {
		case result.err != nil:
			dissent.Detail = truncateText(result.err.Error())
		case result.reply == nil:
			dissent.Result = ResultNotAwaited
		case result.reply.Corroborated:
			e.Perspectives = append(e.Perspectives, dissent.Name)
			e.PersistUntil = selectEarlierEnd(e.PersistUntil, result.reply.PersistUntil)
			continue
		case result.reply.Problem != nil:
			dissent.Result, dissent.Detail = ResultRejected, truncateText(result.reply.Problem.Detail)
		}
		e.Dissents = append(e.Dissents, dissent)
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
