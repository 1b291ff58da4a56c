//go:build mutation

package simulation

import (
	"encoding/json/jsontext"
	"encoding/json/v2"
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"heliotrope.example/mtca/internal/testutil"
)

func TestMutationsAreDetected(t *testing.T) {
	for _, m := range listAllMutations() {
		t.Run(m.name, func(t *testing.T) {
			failure, output := findExpectedFailure(t, m)
			if failure == "" {
				t.Fatalf("%s reported no failure with %q:\n%s", m.testName, m.expected, output[max(len(output)-3000, 0):])
			}
			t.Logf("%s failed with: %.200s", m.testName, strings.TrimSpace(failure))
		})
	}
}

// findExpectedFailure runs the test of m until it reports an error that matches m.expected, and returns that line, or "".
func findExpectedFailure(t *testing.T, m mutation) (failure, output string) {
	binary := filepath.Join(t.TempDir(), "mutated.test")
	build := exec.CommandContext(t.Context(), "go", "test", "-c", "-vet=off", "-ldflags=-s -w", "-overlay", writeOverlay(t, m), "-o", binary, m.testPackage)
	if buildOutput, err := build.CombinedOutput(); err != nil {
		t.Fatalf("building %s: %v\n%s", m.testPackage, err, buildOutput)
	}
	command := exec.CommandContext(t.Context(), binary, "-test.v=test2json", "-test.timeout=30m", "-test.run=^"+m.testName)
	command.Dir, command.Stderr = m.testPackage, t.Output()
	converter := exec.CommandContext(t.Context(), "go", "tool", "test2json")
	converter.Stdin = testutil.Must(command.StdoutPipe())
	events := jsontext.NewDecoder(testutil.Must(converter.StdoutPipe()))
	testutil.RequireNoError(t, errors.Join(command.Start(), converter.Start()))
	defer func() {
		for _, started := range []*exec.Cmd{command, converter} {
			_, _ = started.Process.Kill(), started.Wait() // The result is in the events.
		}
	}()

	var text strings.Builder
	for expected := regexp.MustCompile(m.expected); ; {
		var event struct{ Output, OutputType string }
		if json.UnmarshalDecode(events, &event) != nil {
			return "", text.String()
		}
		if strings.HasPrefix(event.OutputType, "error") && expected.MatchString(event.Output) {
			return event.Output, text.String()
		}
		text.WriteString(event.Output)
	}
}

func writeOverlay(t *testing.T, m mutation) (overlayPath string) {
	path, mutated := applyMutation(t, m)
	mutatedPath, overlayPath := filepath.Join(t.TempDir(), "mutated.go"), filepath.Join(t.TempDir(), "overlay.json")
	overlay, err := json.Marshal(map[string]map[string]string{"Replace": {path: mutatedPath}})
	if err := errors.Join(err, os.WriteFile(mutatedPath, mutated, 0o600), os.WriteFile(overlayPath, overlay, 0o600)); err != nil {
		t.Fatal(err)
	}
	return overlayPath
}
