package datadir

import (
	"crypto/sha256"
	"crypto/subtle"
	"encoding/json/v2"
	"errors"
	"fmt"
	"io/fs"
	"math/bits"
	"os"
	"path/filepath"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"heliotrope.example/mtca/internal/config"
	"heliotrope.example/mtca/internal/durablefile"
)

const (
	ownerFileName = "owner.json"
	// ownerFormatVersion covers all files of a data directory, so a program rejects those of a later one before it reads any.
	ownerFormatVersion = 4
)

// acceptedOwnerVersions are those of the directories that this program opens as they are. The format versions 1 and 2 both have 1.
var acceptedOwnerVersions = []int{ownerFormatVersion, 3, 1}

var errOwnerCorrupt = errors.New(ownerFileName + " is corrupt")

// Owner identifies the only node that may use a data directory. Any copy of its own directory is acceptable to a
// node, however old: its role catches up before it responds.
type Owner struct {
	Version int         `json:"version"`
	Name    string      `json:"name"`
	Role    config.Role `json:"role"`
	// KeyHash is a prefix of the SHA-256 of the CA's public key, or of a mirror's own, in hexadecimal.
	KeyHash string `json:"key_hash"`
	// Checksum covers the other fields, so that the stamps of two nodes differ in more than one bit.
	Checksum string `json:"checksum"`
}

// NewOwner takes the public key of the node's CA, or of a mirror.
func NewOwner(settings *config.Node, identity config.PublicKey) Owner {
	return Owner{Name: settings.Name, Role: settings.Role, KeyHash: hashText(string(identity))}.withVersion(ownerFormatVersion)
}

func (o Owner) withVersion(version int) Owner {
	o.Version, o.Checksum = version, hashText(fmt.Sprint(version, o))
	return o
}

func hashText(text string) string { return fmt.Sprintf("%.8x", sha256.Sum256([]byte(text))) }

// String names the node in errors. It is also an input of Checksum, so it is part of the format.
func (o Owner) String() string { return fmt.Sprintf("%s %q of key %s", o.Role, o.Name, o.KeyHash) }

func (o Owner) marshalStamp() ([]byte, error) {
	stamp, err := json.Marshal(o)
	return append(stamp, '\n'), err
}

// checkOwner leaves the version of the stamp unchanged, so that checking a backup does not migrate it. Unless mayRepair, it rewrites no stamp.
func checkOwner(path string, expected Owner, mayRepair bool) error {
	text, err := os.ReadFile(filepath.Join(path, ownerFileName))
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return createOwner(path, expected)
	case durablefile.IsUnreadable(err):
		return fmt.Errorf("%w: %w", errOwnerCorrupt, err)
	case err != nil:
		return err
	}
	var actual Owner
	parseErr := json.Unmarshal(text, &actual)
	for _, version := range acceptedOwnerVersions {
		accepted := expected.withVersion(version)
		stamp, err := accepted.marshalStamp()
		if err != nil {
			return err
		}
		if differsInOneBit(text, stamp) || parseErr == nil && actual != accepted && actual.Version == accepted.Version && actual.Checksum == accepted.Checksum {
			if !mayRepair {
				return fmt.Errorf("%w; the node repairs it at its start", errOwnerCorrupt)
			}
			return writeOwner(path, accepted) // A crash leaves the corrupt or the repaired stamp, and the next start accepts both.
		}
	}
	switch {
	case parseErr != nil:
		return fmt.Errorf("%w: %w", errOwnerCorrupt, parseErr)
	case actual.Version == 0:
		return fmt.Errorf("%w: it has no version", errOwnerCorrupt)
	case !slices.Contains(acceptedOwnerVersions, actual.Version):
		return fmt.Errorf("has format version %d, but this program reads the versions up to %d", actual.Version, ownerFormatVersion)
	case actual.String() != expected.String():
		return fmt.Errorf("belongs to another node, %s; this node is %s", actual, expected)
	}
	return nil
}

func createOwner(path string, expected Owner) error {
	entries, err := os.ReadDir(path)
	if err != nil {
		return err
	}
	for _, entry := range entries {
		if name := entry.Name(); isDataName(name) && !isAuthenticatedData(expected.Role, name) {
			return fmt.Errorf("contains %s but no %s, so it is not a node's data directory", name, ownerFileName)
		}
	}
	// The stamp and the directory's own name are durable before the role writes anything. After a crash, the
	// directory is therefore stamped or empty, and checkOwner accepts both.
	if err := writeOwner(path, expected); err != nil {
		return err
	}
	return durablefile.SyncDirectory(vfs.Default, filepath.Dir(path))
}

// migrateOwner gives the stamp that checkOwner has accepted the current version. It precedes the role's first write, so
// no earlier program opens a file of this one.
func migrateOwner(path string, current Owner) error {
	var stored Owner
	text, err := os.ReadFile(filepath.Join(path, ownerFileName))
	if err == nil && json.Unmarshal(text, &stored) == nil && stored.Version == current.Version {
		return nil
	}
	return writeOwner(path, current)
}

func writeOwner(path string, o Owner) error {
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
