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

func newEvidence(method string, now time.Time) Evidence {
	return Evidence{Version: evidenceVersion, Time: now.Unix(), Method: method}
}

// The values of Dissent.Result.
const (
	ResultRefused     = "refused"
	ResultUnavailable = "unavailable"
	// ResultNotAwaited means that the other perspectives had decided the check first.
	ResultNotAwaited = "not awaited"
)

// recordResults requires for each of perspectives its result, which is zero if none has arrived.
func (e *Evidence) recordResults(perspectives []Perspective, results []perspectiveResult) {
	e.PerspectiveCount = len(perspectives)
	for index, result := range results {
		dissent := Dissent{Name: perspectives[index].Name, Result: ResultUnavailable}
		switch {
		case result.err != nil:
			dissent.Detail = truncateText(result.err.Error())
		case result.verdict == nil:
			dissent.Result = ResultNotAwaited
		case result.verdict.Corroborated:
			e.Perspectives = append(e.Perspectives, dissent.Name)
			continue
		case result.verdict.Problem != nil:
			dissent.Result, dissent.Detail = ResultRefused, truncateText(result.verdict.Problem.Error())
		}
		e.Dissents = append(e.Dissents, dissent)
	}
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
