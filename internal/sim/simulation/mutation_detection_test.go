//go:build mutation

package simulation

import (
	"bytes"
	"encoding/json/v2"
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"testing"
)

func TestMutationsAreDetected(t *testing.T) {
	for _, m := range listAllMutations() {
		t.Run(m.name, func(t *testing.T) {
			command := exec.CommandContext(t.Context(), "go", "test", "-vet=off", "-timeout=5m", "-overlay", writeOverlay(t, m), "-run", "^"+m.testName, m.testPackage)
			output, err := command.CombinedOutput()
			matches := regexp.MustCompile(".*"+m.expected+".*").FindAll(output, -1)
			if err == nil || len(matches) == 0 {
				t.Fatalf("%s ended with error %v, expected a failure with %q:\n%s", m.testName, err, m.expected, output[max(len(output)-3000, 0):])
			}
			t.Logf("%s failed %d times, first with: %.200s", m.testName, len(matches), bytes.TrimSpace(matches[0]))
		})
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
