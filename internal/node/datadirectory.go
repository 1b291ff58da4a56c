package node

import (
	"crypto/sha256"
	"encoding/json/v2"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"heliotrope.example/mtca/internal/config"
	"heliotrope.example/mtca/internal/durablefile"
	"heliotrope.example/mtca/internal/exclusive"
)

const (
	ownerFileName      = "owner.json"
	ownerFormatVersion = 1
)

// owner identifies the only node that may use a data directory. Any copy of its own directory is acceptable to a
// node, however old: its role catches up before it answers.
type owner struct {
	Version int         `json:"version"`
	Name    string      `json:"name"`
	Role    config.Role `json:"role"`
	// KeyHash is a prefix of the SHA-256 of the CA's public key, or of a mirror's own, in hexadecimal.
	KeyHash string `json:"key_hash"`
}

func newOwner(settings *config.Node, nodeKeys *keys) owner {
	hash := sha256.Sum256([]byte(nodeKeys.identity))
	return owner{Version: ownerFormatVersion, Name: settings.Name, Role: settings.Role, KeyHash: fmt.Sprintf("%x", hash[:8])}
}

func (o owner) String() string { return fmt.Sprintf("%s %q of key %s", o.Role, o.Name, o.KeyHash) }

// claimDataDirectory creates the directory at path if need be, locks it until the result is closed, and checks that
// it is empty or belongs to expected.
func claimDataDirectory(path string, expected owner) (io.Closer, error) {
	if err := os.MkdirAll(path, 0o700); err != nil {
		return nil, fmt.Errorf("data_dir: %w", err)
	}
	lock, err := exclusive.LockDirectory(path)
	if err != nil {
		return nil, fmt.Errorf("data_dir: %w", err)
	}
	if err := checkOwner(path, expected); err != nil {
		lock.Close()
		return nil, fmt.Errorf("data_dir %s: %w", path, err)
	}
	return lock, nil
}

func checkOwner(path string, expected owner) error {
	text, err := os.ReadFile(filepath.Join(path, ownerFileName))
	if errors.Is(err, fs.ErrNotExist) {
		return writeOwner(path, expected)
	} else if err != nil {
		return err
	}
	var actual owner
	switch err := json.Unmarshal(text, &actual); {
	case err != nil:
		return fmt.Errorf("%s is corrupt: %w", ownerFileName, err)
	case actual.Version != ownerFormatVersion:
		return fmt.Errorf("has format version %d, but this program reads version %d", actual.Version, ownerFormatVersion)
	case actual != expected:
		return fmt.Errorf("belongs to another node, %s; this node is %s", actual, expected)
	}
	return nil
}

func writeOwner(path string, expected owner) error {
	entries, err := os.ReadDir(path)
	if err != nil {
		return err
	}
	for _, entry := range entries {
		if name := entry.Name(); name != "lost+found" && !strings.HasPrefix(name, durablefile.TemporaryPrefix) {
			return fmt.Errorf("holds %s but no %s, so it is not a node's data directory", name, ownerFileName)
		}
	}
	text, err := json.Marshal(expected)
	if err != nil {
		return err
	}
	// The stamp and the directory's own name are durable before the role writes anything. After a crash, the
	// directory is therefore stamped or empty, and checkOwner accepts both.
	if err := durablefile.Write(filepath.Join(path, ownerFileName), append(text, '\n'), 0o644); err != nil {
		return err
	}
	return durablefile.SyncDirectory(filepath.Dir(path))
}
