package provision

import (
	"encoding/json/v2"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"heliotrope.example/mtca/internal/durablefile"
	"heliotrope.example/mtca/internal/secretfile"
)

// pendingFile exists from the first write of a change to an existing directory until ConfirmReported.
const pendingFile = "provisioning/pending.json"

// pendingChange makes a change of several files atomic, and keeps its paths until the operator has seen them.
type pendingChange struct {
	// Files may not be in place yet.
	Files []outputFile `json:"files"`
	// Paths also has those of earlier runs that were not reported.
	Paths []string `json:"paths"`
}

func (o *output) storePending(change pendingChange) error {
	content, err := json.Marshal(change)
	if err != nil {
		return err
	}
	return durablefile.Write(o.getPath(pendingFile), content, secretfile.Mode)
}

// applyPending writes the files of change. After a crash, resumePending repeats it.
func (o *output) applyPending(change pendingChange) error {
	if err := o.writeFiles(change.Files); err != nil {
		return err
	}
	return o.storePending(pendingChange{Paths: change.Paths})
}

// resumePending completes an interrupted change, and notes its paths for the result of write.
func (o *output) resumePending() error {
	content, err := os.ReadFile(o.getPath(pendingFile))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	var change pendingChange
	if err == nil {
		err = json.Unmarshal(content, &change)
	}
	if err == nil && len(change.Files) > 0 {
		err = o.applyPending(change)
	}
	if err != nil {
		return fmt.Errorf("completing the interrupted change in %s: %w", o.getPath(pendingFile), err)
	}
	o.unreportedPaths = change.Paths
	return nil
}

// ConfirmReported records that the operator has the paths that Update or RotateInternalTLS returned. Until then, each
// later call returns them again.
func ConfirmReported(directory string) error {
	if err := os.Remove(filepath.Join(directory, pendingFile)); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}
