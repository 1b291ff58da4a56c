package certrequest

import (
	"cmp"
	"crypto"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/mldsa"
	"crypto/rand"
	"crypto/rsa"
	"crypto/x509"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"heliotrope.example/mtca/internal/acme"
	"heliotrope.example/mtca/internal/durablefile"
	"heliotrope.example/mtca/internal/secretfile"
)

const defaultKeyType = "p256"

// certificateKey is the key for the next certificate.
type certificateKey struct {
	crypto.Signer
	publicKeyInfo []byte
	// isNew means that the key is only in memory. It is saved together with its first certificate.
	isNew bool
}

// loadCertificateKey returns a new key if there is neither a file nor a symbolic link at path.
func loadCertificateKey(path, keyType string) (certificateKey, error) {
	key, err := secretfile.ReadPrivateKey(path)
	if errors.Is(err, fs.ErrNotExist) {
		if _, linkErr := os.Lstat(path); !errors.Is(linkErr, fs.ErrNotExist) {
			return certificateKey{}, cmp.Or(linkErr, fmt.Errorf("%s is a symbolic link to a missing file; restore that file, or remove the link to get a new key", path))
		}
		return generateCertificateKey(cmp.Or(keyType, defaultKeyType))
	} else if err != nil {
		return certificateKey{}, err
	}
	if actual := describeKey(key.Public()); keyType != "" && actual != keyType {
		return certificateKey{}, fmt.Errorf("%s has type %s, but --key-type is %s; move the file away to get a new key", path, actual, keyType)
	}
	publicKeyInfo, err := x509.MarshalPKIXPublicKey(key.Public())
	return certificateKey{Signer: key, publicKeyInfo: publicKeyInfo}, err
}

func generateCertificateKey(keyType string) (certificateKey, error) {
	key, err := generateKey(keyType)
	if err != nil {
		return certificateKey{}, err
	}
	publicKeyInfo, err := x509.MarshalPKIXPublicKey(key.Public())
	return certificateKey{Signer: key, publicKeyInfo: publicKeyInfo, isNew: true}, err
}

// isCompromiseReport reports whether err rejects a certificate request because its key is compromised. ACME has no
// problem type for that, and a key that is rejected for another reason must not be replaced.
func isCompromiseReport(err error) bool {
	problem, isProblem := errors.AsType[*acme.Problem](err)
	return isProblem && (problem.Type == acme.BadCSR || problem.Type == acme.BadPublicKey) && strings.Contains(strings.ToLower(problem.Detail), "compromise")
}

// loadOrCreateAccountKey never replaces an existing key, even one that a concurrent run has just created.
func loadOrCreateAccountKey(path string) (crypto.Signer, error) {
	key, err := secretfile.ReadPrivateKey(path)
	if !errors.Is(err, fs.ErrNotExist) {
		return key, err
	}
	if err := createKey(path, defaultKeyType); err != nil {
		return nil, err
	}
	return secretfile.ReadPrivateKey(path)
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
