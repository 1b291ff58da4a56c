// Package signingkey loads the key of a CA or a mirror, which is in a file or in a PKCS #11 token.
//
// A token's module is a C library that may hang or crash, so it runs in a child process, mtca-pkcs11. The program that
// imports this package stays static. docs/operation/keys.md describes the files and the failures.
package signingkey

import (
	"bytes"
	"crypto"
	"crypto/x509"
	"encoding/base64"
	"errors"
	"fmt"
	"path/filepath"
	"strings"

	"github.com/pelletier/go-toml/v2"

	"heliotrope.example/mtca/internal/inputfile"
	"heliotrope.example/mtca/internal/secretfile"
)

const (
	referenceVersion = 1
	// referenceTable distinguishes a reference from a private key.
	referenceTable = "[pkcs11]"
)

// Reference names a key in a token. It contains no secret.
type Reference struct {
	Version     int      `toml:"version" comment:"Format version of this file."`
	Program     string   `toml:"program" comment:"The program that loads the module: a path, or a name in PATH."`
	Module      string   `toml:"module" comment:"The PKCS #11 library of the token's vendor."`
	Environment []string `toml:"environment" comment:"Additional environment variables of the module, each as NAME=VALUE."`
	Parameters  string   `toml:"parameters" comment:"The text that C_Initialize receives in pReserved. Few modules, such as NSS, take one."`
	Token       string   `toml:"token" comment:"The label of the token."`
	Label       string   `toml:"label" comment:"The label of the private key."`
	PINFile     string   `toml:"pin_file" comment:"Holds the user PIN, and has mode 0600. A relative path starts at the directory of this file."`
	PublicKey   string   `toml:"public_key" comment:"The SubjectPublicKeyInfo in base64, with which every signature of the token is verified."`
}

type referenceFile struct {
	Reference Reference `toml:"pkcs11"`
}

// Marshal returns the contents of a key file that refers to the key with publicKey.
func (r Reference) Marshal(publicKey crypto.PublicKey) ([]byte, error) {
	der, err := x509.MarshalPKIXPublicKey(publicKey)
	if err != nil {
		return nil, err
	}
	r.Version, r.PublicKey = referenceVersion, base64.StdEncoding.EncodeToString(der)
	return toml.Marshal(referenceFile{r})
}

// ParsePublicKey decodes PublicKey.
func (r Reference) ParsePublicKey() (crypto.PublicKey, error) {
	der, err := base64.StdEncoding.DecodeString(r.PublicKey)
	if err != nil {
		return nil, err
	}
	return x509.ParsePKIXPublicKey(der)
}

// Load returns the private key in the file at path, or the *TokenKey that the file refers to. It does not contact the token.
func Load(path string) (crypto.Signer, error) {
	content, err := secretfile.Read(path)
	if err != nil {
		return nil, err
	}
	if !bytes.Contains(content, []byte(referenceTable)) {
		return secretfile.ReadPrivateKey(path)
	}
	key, err := parseReference(content)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	if !filepath.IsAbs(key.reference.PINFile) {
		key.reference.PINFile = filepath.Join(filepath.Dir(path), key.reference.PINFile)
	}
	return key, nil
}

func parseReference(content []byte) (*TokenKey, error) {
	text, err := inputfile.DecodeText(content)
	if err != nil {
		return nil, err
	}
	var file referenceFile
	err = toml.NewDecoder(bytes.NewReader(text)).DisallowUnknownFields().Decode(&file)
	if unknown, found := errors.AsType[*toml.StrictMissingError](err); found { // Its own text would quote a misplaced PIN.
		return nil, fmt.Errorf("the key %s is unknown", strings.Join(unknown.Errors[0].Key(), "."))
	} else if err != nil {
		return nil, err
	}
	r := file.Reference
	if r.Version != referenceVersion {
		return nil, fmt.Errorf("version is %d, expected %d", r.Version, referenceVersion)
	}
	if r.Program == "" || r.Module == "" || r.Token == "" || r.Label == "" || r.PINFile == "" {
		return nil, errors.New("expected a value for each of program, module, token, label and pin_file")
	}
	publicKey, err := r.ParsePublicKey()
	if err != nil {
		return nil, fmt.Errorf("public_key is not a SubjectPublicKeyInfo in base64: %w", err)
	}
	return newTokenKey(r, publicKey), nil
}
