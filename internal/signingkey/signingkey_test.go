package signingkey

import (
	"crypto"
	"crypto/ed25519"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"heliotrope.example/mtca/internal/testutil"
)

var testKey = ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))

// TestMain lets the test binary stand in for mtca-pkcs11.
func TestMain(m *testing.M) {
	if len(os.Args) == 2 && os.Args[1] == "serve" {
		_ = Serve(fakeToken{})
		return
	}
	m.Run()
}

// fakeToken appends each PIN that it is given to a file. The message selects its fault.
type fakeToken struct{}

func (fakeToken) Open(reference Reference, _ *struct{}) error {
	pin := testutil.Must(os.ReadFile(reference.PINFile))
	attempts := testutil.Must(os.OpenFile(reference.PINFile+".attempts", os.O_APPEND|os.O_CREATE|os.O_WRONLY, 0o600))
	fmt.Fprintf(attempts, "%s ", pin)
	if string(pin) != "right" {
		return ErrPINRejected
	}
	return nil
}

func (fakeToken) Sign(message []byte, signature *[]byte) error {
	switch *signature = ed25519.Sign(testKey, message); string(message) {
	case "rejected":
		return errors.New("CKR_DATA_LEN_RANGE")
	case "wrong":
		(*signature)[0] ^= 1
	}
	return nil
}

func formatReference(program string) string {
	return string(testutil.Must(Reference{Program: program, Module: "module.so", Token: "token", Label: "key", PINFile: "pin"}.Marshal(testKey.Public())))
}

func writeFile(t *testing.T, path, text string) string {
	testutil.RequireNoError(t, os.WriteFile(path+".new", []byte(text), 0o600))
	testutil.RequireNoError(t, os.Rename(path+".new", path))
	return path
}

func startKey(t *testing.T, pin string) *TokenKey {
	directory := t.TempDir()
	writeFile(t, filepath.Join(directory, "pin"), pin)
	key := testutil.Must(Load(writeFile(t, filepath.Join(directory, "key"), formatReference(testutil.Must(os.Executable()))))).(*TokenKey)
	go key.Run(t.Context(), slog.New(slog.DiscardHandler), func() {})
	return key
}

func TestOnlyAWrongSignatureStopsTheKey(t *testing.T) {
	t.Parallel()
	key := startKey(t, "right")
	testutil.WaitUntil(t, time.Minute, key.Err)
	if _, err := key.Sign(nil, []byte("rejected"), crypto.Hash(0)); err == nil || key.Err() != nil {
		t.Errorf("a rejected message gives the error %v, and the key %v; expected only the first", err, key.Err())
	}
	if signature, err := key.Sign(nil, []byte("wrong"), crypto.Hash(0)); signature != nil || !errors.Is(err, errWrongSignature) || key.Err() == nil {
		t.Errorf("a wrong signature gives %x and the error %v, and the key %v; expected two errors", signature, err, key.Err())
	}
	testutil.WaitUntil(t, time.Minute, key.Err)
}

func TestRejectedPINIsTriedOnce(t *testing.T) {
	t.Parallel()
	key := startKey(t, "wrong")
	testutil.WaitUntil(t, time.Minute, func() error {
		if err := key.Err(); !strings.Contains(err.Error(), ErrPINRejected.Error()) {
			return err
		}
		return nil
	})
	time.Sleep(2 * probeInterval) // A slow machine can only hide a second attempt.
	writeFile(t, key.reference.PINFile, "right")
	testutil.WaitUntil(t, time.Minute, key.Err)
	if attempts := string(testutil.Must(os.ReadFile(key.reference.PINFile + ".attempts"))); attempts != "wrong right " {
		t.Errorf("the token has received the PINs %q, expected each once", attempts)
	}
}

func TestReferenceFiles(t *testing.T) {
	valid := formatReference("program")
	for text, expected := range map[string]string{
		"\ufeff" + strings.ReplaceAll(valid, "\n", "\r\n"):              "",
		valid + "pin = 'secret'\n":                                      "the key pkcs11.pin is unknown",
		strings.Replace(valid, "version = 1", "version = 2", 1):         "version is 2",
		strings.Replace(valid, "'module.so'", "''", 1):                  "expected a value",
		strings.Replace(valid, "public_key = '", "public_key = 'AA", 1): "public_key is not",
	} {
		_, err := Load(writeFile(t, filepath.Join(t.TempDir(), "key"), text))
		if message := fmt.Sprint(err); (err == nil) != (expected == "") || !strings.Contains(message, expected) || strings.Contains(message, "secret") {
			t.Errorf("the error is %v, expected %q for:\n%s", err, expected, text)
		}
	}
}

func FuzzParseReference(f *testing.F) {
	f.Add([]byte(formatReference("program")))
	f.Fuzz(func(t *testing.T, text []byte) {
		key, err := parseReference(text)
		if err != nil {
			return
		}
		if encoded, err := key.reference.Marshal(key.publicKey); err == nil {
			testutil.Must(parseReference(encoded))
		}
	})
}
