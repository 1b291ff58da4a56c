package certrequest

import (
	"cmp"
	"crypto"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/mldsa"
	"crypto/rand"
	"crypto/rsa"
	"crypto/sha256"
	"encoding/json/v2"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"heliotrope.example/mtca/internal/durablefile"
	"heliotrope.example/mtca/internal/inputfile"
	"heliotrope.example/mtca/internal/secretfile"
	"heliotrope.example/mtca/mtc"
)

// Files in the output directory. A renewal keeps the key, so that no crash can separate a
// certificate from its key.
const (
	KeyFile        = "key.pem"
	StandaloneFile = "standalone.pem"
	// PlainFile holds only the certificate of StandaloneFile, for programs that refuse other PEM blocks.
	PlainFile = "standalone-plain.pem"
	// LandmarkFile, if it exists, is the other form of StandaloneFile.
	LandmarkFile = "landmark.pem"
	// PreviousLandmarkFile serves clients that do not have the new certificate's landmark yet.
	PreviousLandmarkFile = "previous-landmark.pem"
	orderFile            = "order.json"

	orderVersion = 1
	publicMode   = 0o644
)

// orderState describes the order that produced StandaloneFile.
type orderState struct {
	Version     int    `json:"version"`
	AccountURL  string `json:"account_url"`
	Profile     string `json:"profile,omitempty"`
	Serial      string `json:"serial"`
	LandmarkURL string `json:"landmark_url,omitempty"`
	// PreviousWindowStart is the start of the replaced certificate's renewal window at its replacement, in Unix seconds.
	PreviousWindowStart int64 `json:"previous_window_start,omitzero"`
	// WindowStart is the start of this certificate's renewal window when a run first saw it, or 0.
	WindowStart int64 `json:"window_start,omitzero"`
	// Checksums holds the checksum of each certificate by file name. A file without one is not checked.
	Checksums map[string]string `json:"checksums,omitempty"`
}

// computeChecksum returns the hash of the first certificate in a file, followed by that of its properties if it has any.
// A subscriber without a snapshot can verify neither the proof nor the properties.
func computeChecksum(contents []byte) (checksum string) {
	blocks, _ := inputfile.DecodeBlocks(contents, mtc.PEMTypeCertificate) // Without blocks, the result matches no checksum.
	for _, block := range blocks {
		switch hash := fmt.Sprintf("%x", sha256.Sum256(block.Bytes)); block.Type {
		case mtc.PEMTypeProperties:
			checksum = hash
		case mtc.PEMTypeCertificate:
			return hash + checksum
		}
	}
	return ""
}

// matchesChecksum accepts StandaloneFile without its properties, which that form does not need.
func (s *orderState) matchesChecksum(directory, file string) bool {
	contents, _ := os.ReadFile(filepath.Join(directory, file)) // An unreadable file matches no checksum.
	actual, expected := computeChecksum(contents), s.Checksums[file]
	return expected == "" || actual == expected || file == StandaloneFile && actual != "" && strings.HasPrefix(expected, actual)
}

func (s *orderState) save(directory string) error {
	encoded, err := json.Marshal(s, json.Deterministic(true))
	if err != nil {
		return err
	}
	return durablefile.Write(filepath.Join(directory, orderFile), append(encoded, '\n'), publicMode)
}

// readOrderState returns the zero value if there is no file.
func readOrderState(path string) (orderState, error) {
	state, err := inputfile.Load(path, func(data []byte) (state orderState, err error) {
		if err = json.Unmarshal(data, &state); err == nil && state.Version != orderVersion {
			err = fmt.Errorf("version is %d, expected %d", state.Version, orderVersion)
		}
		return state, err
	})
	if errors.Is(err, fs.ErrNotExist) {
		return orderState{}, nil
	}
	return state, err
}

// saveStandaloneCertificate replaces the certificate in directory. After a crash before the second
// write, the next run renews again or fetches LandmarkFile again; after one between the writes, the
// serial in orderFile differs and the next run orders a new certificate.
func saveStandaloneCertificate(directory string, certificate []byte, state orderState, keepPrevious bool) error {
	previousPath := filepath.Join(directory, PreviousLandmarkFile)
	err := os.Rename(filepath.Join(directory, LandmarkFile), previousPath)
	if !keepPrevious && (err == nil || errors.Is(err, fs.ErrNotExist)) {
		err = os.Remove(previousPath)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if err := durablefile.Write(filepath.Join(directory, StandaloneFile), certificate, publicMode); err != nil {
		return err
	}
	return state.save(directory)
}

// loadOrCreateKey never replaces an existing key, even one that a concurrent run has just created.
func loadOrCreateKey(path, keyType string) (crypto.Signer, error) {
	key, err := secretfile.ReadPrivateKey(path)
	if errors.Is(err, fs.ErrNotExist) {
		if err = createKey(path, cmp.Or(keyType, "p256")); err == nil {
			key, err = secretfile.ReadPrivateKey(path)
		}
	}
	if err != nil {
		return nil, err
	}
	if actual := describeKey(key.Public()); keyType != "" && actual != keyType {
		return nil, fmt.Errorf("%s has type %s, but --key-type is %s; move the file away to get a new key", path, actual, keyType)
	}
	return key, nil
}

func createKey(path, keyType string) error {
	key, err := generateKey(keyType)
	if err != nil {
		return err
	}
	encoded, err := secretfile.MarshalPrivateKey(key)
	if err != nil {
		return err
	}
	if err := os.MkdirAll(filepath.Dir(path), 0o755); err != nil {
		return err
	}
	// The key is complete and durable before it has its name, and before anything is signed with it.
	temporaryPath := filepath.Join(filepath.Dir(path), durablefile.TemporaryPrefix+rand.Text())
	if err := durablefile.Write(temporaryPath, encoded, secretfile.Mode); err != nil {
		return err
	}
	defer os.Remove(temporaryPath)
	if err := os.Link(temporaryPath, path); err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	return durablefile.SyncDirectory(vfs.Default, filepath.Dir(path))
}

func generateKey(keyType string) (crypto.Signer, error) {
	switch keyType {
	case "p256":
		return ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	case "p384":
		return ecdsa.GenerateKey(elliptic.P384(), rand.Reader)
	case "rsa2048":
		return rsa.GenerateKey(rand.Reader, 2048)
	case "rsa3072":
		return rsa.GenerateKey(rand.Reader, 3072)
	case "rsa4096":
		return rsa.GenerateKey(rand.Reader, 4096)
	case "mldsa44":
		return mldsa.GenerateKey(mldsa.MLDSA44())
	case "mldsa65":
		return mldsa.GenerateKey(mldsa.MLDSA65())
	case "mldsa87":
		return mldsa.GenerateKey(mldsa.MLDSA87())
	}
	return nil, fmt.Errorf("key type is %q, expected p256, p384, rsa2048, rsa3072, rsa4096, mldsa44, mldsa65 or mldsa87", keyType)
}

// describeKey is the inverse of generateKey.
func describeKey(publicKey crypto.PublicKey) string {
	switch key := publicKey.(type) {
	case *ecdsa.PublicKey:
		return fmt.Sprint("p", key.Params().BitSize)
	case *rsa.PublicKey:
		return fmt.Sprint("rsa", key.N.BitLen())
	case *mldsa.PublicKey:
		return strings.ToLower(strings.ReplaceAll(key.Parameters().String(), "-", ""))
	}
	return fmt.Sprintf("%T", publicKey)
}
