// Package secretfile reads and encodes private keys and tokens, in files that only their owner may access.
package secretfile

import (
	"crypto"
	"crypto/tls"
	"crypto/x509"
	"encoding/hex"
	"encoding/pem"
	"fmt"
	"io/fs"
	"os"
	"slices"
	"strings"

	"heliotrope.example/mtca/internal/inputfile"
)

// Mode is the permission of every secret file.
const Mode fs.FileMode = 0o600

const pemType = "PRIVATE KEY"

// Read returns the content of the file at path, unless the group or others have access to it.
func Read(path string) ([]byte, error) {
	info, err := os.Stat(path)
	if err != nil {
		return nil, err
	}
	if mode := info.Mode().Perm(); mode&0o077 != 0 {
		return nil, fmt.Errorf("%s has mode %04o, which gives other users access to a secret; run: chmod 600 %[1]s", path, mode)
	}
	return os.ReadFile(path)
}

// ReadToken returns the text of the file at path without surrounding white space.
func ReadToken(path string) (string, error) {
	const minimumLength = 16
	content, err := Read(path)
	token := strings.TrimSpace(string(content))
	if err == nil && len(token) < minimumLength {
		err = fmt.Errorf("%s contains %d characters, expected a token of at least %d", path, len(token), minimumLength)
	}
	return token, err
}

// ReadHexKey returns the key of size bytes that the file at path contains in hexadecimal.
func ReadHexKey(path string, size int) ([]byte, error) {
	content, err := Read(path)
	if err != nil {
		return nil, err
	}
	key, err := hex.DecodeString(strings.Trim(string(content), "\uFEFF \t\r\n"))
	if err != nil || len(key) != size { // The error would quote the secret.
		return nil, fmt.Errorf("%s does not contain a key of %d hexadecimal digits", path, 2*size)
	}
	return key, nil
}

// ReadPrivateKey returns the one private key in the file at path, which is PEM or DER. It skips other
// blocks, such as the EC PARAMETERS that OpenSSL writes.
func ReadPrivateKey(path string) (crypto.Signer, error) {
	content, err := Read(path)
	if err != nil {
		return nil, err
	}
	blocks, err := inputfile.DecodeBlocks(content, pemType)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	blocks = slices.DeleteFunc(blocks, func(block *pem.Block) bool { return !strings.HasSuffix(block.Type, pemType) })
	if len(blocks) != 1 {
		return nil, fmt.Errorf("%s contains %d PEM blocks of type %s, expected one", path, len(blocks), pemType)
	}
	key, err := ParsePrivateKey(blocks[0].Bytes)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return key, nil
}

// ParsePrivateKey parses a signing key in PKCS #8, SEC 1 or PKCS #1.
func ParsePrivateKey(der []byte) (crypto.Signer, error) {
	if key, err := x509.ParseECPrivateKey(der); err == nil {
		return key, nil
	}
	if key, err := x509.ParsePKCS1PrivateKey(der); err == nil {
		return key, nil
	}
	key, err := x509.ParsePKCS8PrivateKey(der)
	if err != nil {
		return nil, fmt.Errorf("the key is encrypted, of an unsupported type, or not in PKCS #8, SEC 1 or PKCS #1: %.200s", err.Error())
	}
	signer, ok := key.(crypto.Signer)
	if !ok {
		return nil, fmt.Errorf("the key has type %T, which cannot sign", key)
	}
	return signer, nil
}

// MarshalPrivateKey returns key as PKCS #8 in PEM.
func MarshalPrivateKey(key crypto.Signer) ([]byte, error) {
	der, err := x509.MarshalPKCS8PrivateKey(key)
	return pem.EncodeToMemory(&pem.Block{Type: pemType, Bytes: der}), err
}

// ReadKeyPair returns a TLS certificate chain with its key.
func ReadKeyPair(certificatePath, keyPath string) (*tls.Certificate, error) {
	certificate, err := inputfile.ReadCertificatesPEM(certificatePath)
	if err != nil {
		return nil, err
	}
	key, err := Read(keyPath)
	if err != nil {
		return nil, err
	}
	if key, err = inputfile.NormalizePEM(key, pemType); err != nil {
		return nil, fmt.Errorf("%s: %w", keyPath, err)
	}
	pair, err := tls.X509KeyPair(certificate, key)
	if err != nil {
		return nil, fmt.Errorf("%s and %s: %w", certificatePath, keyPath, err)
	}
	return &pair, nil
}
