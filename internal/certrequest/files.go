package certrequest

import (
	"bytes"
	"crypto/sha256"
	"encoding/json/v2"
	"encoding/pem"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"

	"heliotrope.example/mtca/internal/acmeclient"
	"heliotrope.example/mtca/internal/durablefile"
	"heliotrope.example/mtca/internal/exclusive"
	"heliotrope.example/mtca/internal/inputfile"
	"heliotrope.example/mtca/internal/secretfile"
	"heliotrope.example/mtca/mtc"
)

// Files in the output directory. They change only through saveFiles, under the directory's lock.
const (
	KeyFile        = "key.pem"
	StandaloneFile = "standalone.pem"
	// LandmarkFile, if it exists, is the other form of StandaloneFile.
	LandmarkFile = "landmark.pem"
	// PreviousLandmarkFile serves clients that do not have the new certificate's landmark yet.
	PreviousLandmarkFile = "previous-landmark.pem"
	// The plain files have no CERTIFICATE PROPERTIES block, which GnuTLS and Java refuse.
	PlainStandaloneFile = "standalone-plain.pem"
	PlainLandmarkFile   = "landmark-plain.pem"
	orderFile           = "order.json"
	// deployPendingFile exists from a change until the deploy hook succeeds.
	deployPendingFile = ".deploy-pending"

	orderVersion = 1
	publicMode   = 0o644
)

var plainFiles = map[string]string{StandaloneFile: PlainStandaloneFile, LandmarkFile: PlainLandmarkFile}

// orderState describes the order that produced StandaloneFile.
type orderState struct {
	Version     int    `json:"version"`
	AccountURL  string `json:"account_url"`
	Profile     string `json:"profile,omitempty"`
	Serial      string `json:"serial"`
	LandmarkURL string `json:"landmark_url,omitempty"`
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

func (r *requester) findPath(file string) string { return filepath.Join(r.OutputDirectory, file) }

// runLocked calls action while it holds the lock of the output directory, after it has recovered from a crash.
func (r *requester) runLocked(action func() error) error {
	if err := durablefile.CreateDirectory(vfs.Default, r.OutputDirectory, 0o755); err != nil {
		return err
	}
	lock, err := exclusive.LockDirectory(r.OutputDirectory)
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

// saveFiles changes all files, and their plain copies, at once. A crash leaves all of the old or all of the new ones.
func (r *requester) saveFiles(files durablefile.Set) error {
	for name, plainName := range plainFiles {
		if file, isChanged := files[name]; file != nil {
			plain, err := encodePlainPEM(file.Content)
			if err != nil {
				return err
			}
			files[plainName] = newPublicFile(plain)
		} else if isChanged {
			files[plainName] = nil
		}
	}
	if r.DeployHook != "" {
		files[deployPendingFile] = newPublicFile(nil)
	}
	if err := durablefile.WriteSet(r.OutputDirectory, files); err != nil {
		return err
	}
	if r.OnChange != nil {
		r.OnChange()
	}
	return nil
}

func encodePlainPEM(data []byte) (plain []byte, err error) {
	certificates, err := acmeclient.ParseCertificates(data)
	for _, certificate := range certificates {
		plain = append(plain, pem.EncodeToMemory(&pem.Block{Type: mtc.PEMTypeCertificate, Bytes: certificate.Raw})...)
	}
	return plain, err
}

// restorePlainFiles writes the plain copy of each readable certificate file, if it is missing or different.
func (r *requester) restorePlainFiles() error {
	files := durablefile.Set{}
	for name, plainName := range plainFiles {
		actual, _ := os.ReadFile(r.findPath(plainName))
		if expected, err := inputfile.Load(r.findPath(name), encodePlainPEM); err == nil && !bytes.Equal(actual, expected) {
			files[plainName] = newPublicFile(expected)
		}
	}
	if len(files) == 0 {
		return nil
	}
	return r.saveFiles(files)
}

// saveStandaloneCertificate replaces the certificate, and KeyFile too if r.key is new.
func (r *requester) saveStandaloneCertificate(certificate []byte, state orderState, keepPrevious bool) error {
	encodedState, err := json.Marshal(state)
	if err != nil {
		return err
	}
	files := durablefile.Set{StandaloneFile: newPublicFile(certificate), orderFile: newPublicFile(append(encodedState, '\n')), LandmarkFile: nil}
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
