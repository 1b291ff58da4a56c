package secretfile

import (
	"bytes"
	"crypto"
	"encoding/pem"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"golang.org/x/text/encoding/unicode"

	"heliotrope.example/mtca/internal/testutil"
)

func writeSecret(t *testing.T, content []byte) string {
	path := filepath.Join(t.TempDir(), "file")
	testutil.RequireNoError(t, os.WriteFile(path, content, Mode))
	return path
}

func TestKeyPairKeepsItsWholeChainOrFails(t *testing.T) {
	server := httptest.NewTLSServer(nil) // for its certificate
	server.Close()
	source := server.TLS.Certificates[0]
	certificate := pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: source.Certificate[0]})
	chain, key := bytes.Repeat(certificate, 3), testutil.Must(MarshalPrivateKey(source.PrivateKey.(crypto.Signer)))
	for form, convert := range map[string]func(string) string{
		"CR":                      strings.NewReplacer("\n", "\r").Replace,
		"indented":                strings.NewReplacer("\n", "\n  ").Replace,
		"joined without newlines": strings.NewReplacer("-\n-", "--").Replace,
		"UTF-16": func(text string) string {
			return testutil.Must(unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(text))
		},
	} {
		pair, err := ReadKeyPair(writeSecret(t, []byte(convert(string(chain)))), writeSecret(t, []byte(convert(string(key)))))
		if err != nil || len(pair.Certificate) != 3 {
			t.Errorf("%s: error %v, expected a chain of 3 certificates", form, err)
		}
	}
	if _, err := ReadKeyPair(writeSecret(t, chain[:len(chain)-100]), writeSecret(t, key)); err == nil || !strings.Contains(err.Error(), "block 3 is truncated") {
		t.Errorf("a truncated chain gave the error %v, expected one that names block 3", err)
	}
}
