package node

import (
	"crypto/sha256"
	"crypto/subtle"
	"encoding/json/v2"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math/bits"
	"os"
	"path/filepath"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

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
	// Checksum covers the other fields, so that the stamps of two nodes differ in more than one bit.
	Checksum string `json:"checksum"`
}

func newOwner(settings *config.Node, nodeKeys *keys) owner {
	hashText := func(text string) string { return fmt.Sprintf("%.8x", sha256.Sum256([]byte(text))) }
	result := owner{Version: ownerFormatVersion, Name: settings.Name, Role: settings.Role, KeyHash: hashText(string(nodeKeys.identity))}
	result.Checksum = hashText(fmt.Sprint(result.Version, result))
	return result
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
	stamp, err := json.Marshal(expected)
	if err != nil {
		return err
	}
	stamp = append(stamp, '\n')
	text, err := os.ReadFile(filepath.Join(path, ownerFileName))
	if errors.Is(err, fs.ErrNotExist) {
		return writeOwner(path, stamp)
	} else if err != nil {
		return err
	}
	if differsInOneBit(text, stamp) {
		// A crash leaves the damaged or the repaired stamp, and the next start accepts both.
		return durablefile.Write(filepath.Join(path, ownerFileName), stamp, 0o644)
	}
	var actual owner
	switch err := json.Unmarshal(text, &actual); {
	case err != nil:
		return fmt.Errorf("%s is corrupt: %w", ownerFileName, err)
	case actual.Version != ownerFormatVersion:
		return fmt.Errorf("has format version %d, but this program reads version %d", actual.Version, ownerFormatVersion)
	case actual.String() != expected.String():
		return fmt.Errorf("belongs to another node, %s; this node is %s", actual, expected)
	}
	return nil
}

func differsInOneBit(left, right []byte) bool {
	difference := make([]byte, len(left))
	bitCount := 0
	for _, value := range difference[:subtle.XORBytes(difference, left, right)] {
		bitCount += bits.OnesCount8(value)
	}
	return len(left) == len(right) && bitCount == 1
}

func writeOwner(path string, stamp []byte) error {
	entries, err := os.ReadDir(path)
	if err != nil {
		return err
	}
	for _, entry := range entries {
		if name := entry.Name(); name != "lost+found" && !strings.HasPrefix(name, durablefile.TemporaryPrefix) {
			return fmt.Errorf("holds %s but no %s, so it is not a node's data directory", name, ownerFileName)
		}
	}
	// The stamp and the directory's own name are durable before the role writes anything. After a crash, the
	// directory is therefore stamped or empty, and checkOwner accepts both.
	if err := durablefile.Write(filepath.Join(path, ownerFileName), stamp, 0o644); err != nil {
		return err
	}
	return durablefile.SyncDirectory(vfs.Default, filepath.Dir(path))
}
