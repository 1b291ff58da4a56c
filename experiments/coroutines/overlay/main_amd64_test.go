package main

import (
	"os/exec"
	"path/filepath"
	"testing"
)

func TestFrontendBuildsWithTheOverlay(t *testing.T) {
	const moduleRoot = "../../.."
	outputDirectory := t.TempDir()
	if err := writeOverlay(moduleRoot, outputDirectory); err != nil {
		t.Fatal(err)
	}
	build := exec.CommandContext(t.Context(), "go", "build", "-overlay", filepath.Join(outputDirectory, "overlay.json"), "./internal/frontend")
	build.Dir = moduleRoot
	if output, err := build.CombinedOutput(); err != nil {
		t.Errorf("%v\n%s", err, output)
	}
}
