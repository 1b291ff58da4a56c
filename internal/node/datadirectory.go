package node

import (
	"context"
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
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"heliotrope.example/mtca/internal/config"
	"heliotrope.example/mtca/internal/durablefile"
	"heliotrope.example/mtca/internal/exclusive"
	"heliotrope.example/mtca/internal/timeutil"
)

const (
	ownerFileName = "owner.json"
	// ownerFormatVersion covers all files of a data directory, so a program refuses those of a later one before it reads any.
	ownerFormatVersion = 3
	// earlierOwnerFormatVersion is in the stamps of the format versions 1 and 2, whose files this program opens as they are.
	earlierOwnerFormatVersion = 1
)

var errOwnerCorrupt = errors.New(ownerFileName + " is corrupt")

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
	return owner{Name: settings.Name, Role: settings.Role, KeyHash: hashText(string(nodeKeys.identity))}.withVersion(ownerFormatVersion)
}

func (o owner) withVersion(version int) owner {
	o.Version, o.Checksum = version, hashText(fmt.Sprint(version, o))
	return o
}

func hashText(text string) string { return fmt.Sprintf("%.8x", sha256.Sum256([]byte(text))) }

func (o owner) String() string { return fmt.Sprintf("%s %q of key %s", o.Role, o.Name, o.KeyHash) }

func (o owner) marshalStamp() ([]byte, error) {
	stamp, err := json.Marshal(o)
	return append(stamp, '\n'), err
}

// watchOwner calls restoreOwner every second, and a last time in stop.
func (n *node) watchOwner() (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	var group sync.WaitGroup
	group.Go(func() {
		for isRunning := true; isRunning; n.restoreOwner() {
			isRunning = timeutil.Sleep(ctx, time.Second) == nil
		}
	})
	return func() {
		cancel()
		group.Wait()
	}
}

// restoreOwner replaces a stamp that was deleted while the node runs. The role writes its own files again, and the
// next start would refuse them without a stamp.
func (n *node) restoreOwner() {
	path := filepath.Join(n.config.DataDirectory, ownerFileName)
	if !durablefile.IsMissing(vfs.Default, path) {
		return
	}
	if writeOwner(n.config.DataDirectory, newOwner(n.config, n.keys)) == nil { // After an error, the next call tries again.
		n.logger.Error("replaced a deleted file", "path", path)
	}
}

// claimDataDirectory creates the directory at path if need be, locks it until the result is closed, and checks that
// it is empty or belongs to expected. If its stamp is corrupt, it calls handleCorruptOwner, unless that is nil, and checks again.
func claimDataDirectory(path string, expected owner, handleCorruptOwner func(cause error) error) (io.Closer, error) {
	if err := os.MkdirAll(path, 0o700); err != nil {
		return nil, fmt.Errorf("data_dir: %w", err)
	}
	lock, err := exclusive.LockDirectory(path)
	if err != nil {
		return nil, fmt.Errorf("data_dir: %w", err)
	}
	err = checkOwner(path, expected)
	if errors.Is(err, errOwnerCorrupt) && handleCorruptOwner != nil {
		if err = handleCorruptOwner(err); err == nil {
			err = checkOwner(path, expected)
		}
	}
	if err != nil {
		lock.Close()
		return nil, fmt.Errorf("data_dir %s: %w", path, err)
	}
	return lock, nil
}

// checkOwner leaves the version of the stamp unchanged, so that checking a backup does not migrate it.
func checkOwner(path string, expected owner) error {
	text, err := os.ReadFile(filepath.Join(path, ownerFileName))
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return createOwner(path, expected)
	case durablefile.IsUnreadable(err):
		return fmt.Errorf("%w: %w", errOwnerCorrupt, err)
	case err != nil:
		return err
	}
	var actual owner
	parseErr := json.Unmarshal(text, &actual)
	for _, accepted := range []owner{expected, expected.withVersion(earlierOwnerFormatVersion)} {
		stamp, err := accepted.marshalStamp()
		if err != nil {
			return err
		}
		if differsInOneBit(text, stamp) || parseErr == nil && actual != accepted && actual.Version == accepted.Version && actual.Checksum == accepted.Checksum {
			return writeOwner(path, accepted) // A crash leaves the damaged or the repaired stamp, and the next start accepts both.
		}
	}
	switch {
	case parseErr != nil:
		return fmt.Errorf("%w: %w", errOwnerCorrupt, parseErr)
	case actual.Version == 0:
		return fmt.Errorf("%w: it has no version", errOwnerCorrupt)
	case actual.Version != ownerFormatVersion && actual.Version != earlierOwnerFormatVersion:
		return fmt.Errorf("has format version %d, but this program reads the versions up to %d", actual.Version, ownerFormatVersion)
	case actual.String() != expected.String():
		return fmt.Errorf("belongs to another node, %s; this node is %s", actual, expected)
	}
	return nil
}

// migrateOwner gives the stamp that checkOwner has accepted the current version. It precedes the role's first write, so
// no earlier program opens a file of this one.
func migrateOwner(path string, current owner) error {
	var stored owner
	text, err := os.ReadFile(filepath.Join(path, ownerFileName))
	if err == nil && json.Unmarshal(text, &stored) == nil && stored.Version == current.Version {
		return nil
	}
	return writeOwner(path, current)
}

func writeOwner(path string, o owner) error {
	stamp, err := o.marshalStamp()
	if err != nil {
		return err
	}
	return durablefile.Write(filepath.Join(path, ownerFileName), stamp, 0o644)
}

func differsInOneBit(left, right []byte) bool {
	difference := make([]byte, len(left))
	bitCount := 0
	for _, value := range difference[:subtle.XORBytes(difference, left, right)] {
		bitCount += bits.OnesCount8(value)
	}
	return len(left) == len(right) && bitCount == 1
}

// isDataName reports whether name, in a data directory, may be read by the node's role.
func isDataName(name string) bool {
	return name != "lost+found" && !strings.HasPrefix(name, durablefile.TemporaryPrefix) && !strings.Contains(name, durablefile.SupersededInfix)
}

// isAuthenticatedData reports whether name needs no stamp, because its readers detect the data of another CA.
func isAuthenticatedData(role config.Role, name string) bool {
	return role == config.RoleWALArchive && name == walArchiveDirectoryName
}

// renameUnownedData sets aside the contents of a data directory whose stamp is corrupt, because they may be another
// node's. The stamp is the last, so the next start continues after a crash.
func renameUnownedData(path, suffix string) error {
	entries, err := os.ReadDir(path)
	if err != nil {
		return err
	}
	for _, entry := range entries {
		if name := entry.Name(); isDataName(name) && name != ownerFileName {
			if err := durablefile.RenameWithSuffix(vfs.Default, filepath.Join(path, name), suffix); err != nil {
				return err
			}
		}
	}
	return durablefile.RenameWithSuffix(vfs.Default, filepath.Join(path, ownerFileName), suffix)
}

func (n *node) handleCorruptOwner(cause error) error {
	suffix := durablefile.MakeSupersededSuffix(time.Now())
	n.logger.Warn("setting the local data aside and starting empty", "error", cause, "suffix", suffix)
	n.ownerCorruption = cause
	return renameUnownedData(n.config.DataDirectory, suffix)
}

func createOwner(path string, expected owner) error {
	entries, err := os.ReadDir(path)
	if err != nil {
		return err
	}
	for _, entry := range entries {
		if name := entry.Name(); isDataName(name) && !isAuthenticatedData(expected.Role, name) {
			return fmt.Errorf("holds %s but no %s, so it is not a node's data directory", name, ownerFileName)
		}
	}
	// The stamp and the directory's own name are durable before the role writes anything. After a crash, the
	// directory is therefore stamped or empty, and checkOwner accepts both.
	if err := writeOwner(path, expected); err != nil {
		return err
	}
	return durablefile.SyncDirectory(vfs.Default, filepath.Dir(path))
}
