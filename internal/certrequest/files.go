package certrequest

import (
	"context"
	"crypto/sha256"
	"crypto/x509"
	"encoding/json/v2"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"heliotrope.example/mtca/internal/durablefile"
	"heliotrope.example/mtca/internal/exclusive"
	"heliotrope.example/mtca/internal/inputfile"
	"heliotrope.example/mtca/internal/secretfile"
	"heliotrope.example/mtca/mtc"
)

// Files in the output directory. Keys and certificates change only through saveFiles, under the directory's lock.
const (
	KeyFile        = "key.pem"
	StandaloneFile = "standalone.pem"
	// PlainFile contains only the certificate of StandaloneFile, for programs that reject other PEM blocks.
	PlainFile = "standalone-plain.pem"
	// LandmarkFile, if it exists, is the other form of StandaloneFile.
	LandmarkFile = "landmark.pem"
	// PreviousLandmarkFile serves clients that do not have the new certificate's landmark yet.
	PreviousLandmarkFile = "previous-landmark.pem"
	orderFile            = "order.json"
	// deployPendingFile exists from a change until the deploy hook succeeds.
	deployPendingFile = ".deploy-pending"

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
	// Checksums contains the checksum of each certificate by file name. A file without one is not checked.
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

func (s *orderState) encodeFile() (*durablefile.File, error) {
	encoded, err := json.Marshal(s, json.Deterministic(true))
	return newPublicFile(append(encoded, '\n')), err
}

// readOrderState returns the zero value, which causes a renewal, if the file is missing or corrupt.
func readOrderState(path string) (orderState, error) {
	state, err := inputfile.Load(path, func(data []byte) (state orderState, err error) {
		if json.Unmarshal(data, &state) != nil && state.Version <= orderVersion || state.Version == 0 {
			return orderState{}, nil
		}
		if state.Version != orderVersion {
			err = fmt.Errorf("version is %d, expected %d", state.Version, orderVersion)
		}
		return state, err
	})
	if errors.Is(err, fs.ErrNotExist) {
		return orderState{}, nil
	}
	return state, err
}

func (r *requester) findPath(file string) string { return filepath.Join(r.OutputDirectory, file) }

// runLocked calls action once no other run changes the output directory, and after it has recovered from a crash.
func (r *requester) runLocked(ctx context.Context, action func() error) error {
	if err := durablefile.CreateDirectory(vfs.Default, r.OutputDirectory, 0o755); err != nil {
		return err
	}
	lock, err := exclusive.LockDirectory(r.OutputDirectory)
	for errors.Is(err, exclusive.ErrLocked) && ctx.Err() == nil {
		lock, err = exclusive.LockDirectory(r.OutputDirectory)
	}
	if err != nil {
		return err
	}
	defer lock.Close()
	if err := durablefile.RecoverSet(r.OutputDirectory); err != nil {
		return err
	}
	return action()
}

func newPublicFile(content []byte) *durablefile.File {
	return &durablefile.File{Content: content, Mode: publicMode}
}

// saveFiles changes all files at once. A crash leaves all of the old or all of the new ones.
func (r *requester) saveFiles(files durablefile.Set) error {
	files[deployPendingFile] = newPublicFile(nil) // Another run, such as a daemon, may have a hook.
	err := durablefile.WriteSet(r.OutputDirectory, files)
	if r.OnChange != nil {
		r.OnChange() // An error may have followed the change.
	}
	return err
}

// saveStandaloneCertificate replaces the certificate, and KeyFile too if r.key is new.
func (r *requester) saveStandaloneCertificate(certificate []byte, leaf *x509.Certificate, state *orderState, keepPrevious bool) (err error) {
	files := durablefile.Set{StandaloneFile: newPublicFile(certificate), PlainFile: newPlainFile(leaf), LandmarkFile: nil}
	if files[orderFile], err = state.encodeFile(); err != nil {
		return err
	}
	if !keepPrevious || r.key.isNew {
		files[PreviousLandmarkFile] = nil
	} else if previous, err := os.ReadFile(r.findPath(LandmarkFile)); err == nil {
		files[PreviousLandmarkFile] = newPublicFile(previous)
	}
	if r.key.isNew {
		if err := r.addKeyFiles(files); err != nil {
			return err
		}
	}
	return r.saveFiles(files)
}

// addKeyFiles adds r.key to files, and a copy of the key that it replaces.
func (r *requester) addKeyFiles(files durablefile.Set) error {
	encoded, err := secretfile.MarshalPrivateKey(r.key.Signer)
	if err != nil {
		return err
	}
	files[KeyFile] = &durablefile.File{Content: encoded, Mode: secretfile.Mode}
	replaced, err := os.ReadFile(r.findPath(KeyFile))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	digest := sha256.Sum256(replaced)
	files[fmt.Sprintf("replaced-key-%x.pem", digest[:8])] = &durablefile.File{Content: replaced, Mode: secretfile.Mode}
	return err
}
