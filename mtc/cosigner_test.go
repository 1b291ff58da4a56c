package mtc

import (
	"bytes"
	"compress/gzip"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/mldsa"
	"crypto/rand"
	"errors"
	"reflect"
	"strings"
	"testing"

	"filippo.io/torchwood"
	"golang.org/x/mod/sumdb/note"
	"golang.org/x/mod/sumdb/tlog"

	"heliotrope.example/mtca/internal/testutil"
)

const (
	testCAID   = TrustAnchorID("\x81\xfd\x59\x01")
	testOrigin = "oid/1.3.6.1.4.1.32473.1.0.1"
	testNote   = testOrigin + "\n12\n47DEQpj8HBSa+/TImW+5JCeuQeRkm5NMpJWZG3hSuFU=\n\n— name AAAAAQI=\n"
)

func newTestSigner(scheme Scheme) *Signer {
	return testutil.Must(NewSigner(testCAID, testutil.Must(GenerateKey(scheme))))
}

func runForEachScheme(t *testing.T, test func(t *testing.T, signer *Signer)) {
	for _, scheme := range []Scheme{SchemeMLDSA44, SchemeEd25519Padded} {
		t.Run(string(scheme), func(t *testing.T) { test(t, newTestSigner(scheme)) })
	}
}

func TestSubtreeSignatureCoversEveryField(t *testing.T) {
	runForEachScheme(t, func(t *testing.T, signer *Signer) {
		verifier, s, hash := signer.Verifier(), Subtree{0, 13}, HashLeaf(nil)
		signature := testutil.Must(signer.SignSubtree(testOrigin, s, hash))
		if err := verifier.VerifySubtree(testOrigin, s, hash, signature); err != nil || len(signature) != SignatureSize {
			t.Fatalf("signature has %d bytes, error %v", len(signature), err)
		}
		changeByte := func(offset int) []byte {
			changed := bytes.Clone(signature)
			changed[offset] ^= 1
			return changed
		}
		renamed := testutil.Must(NewVerifier(testCAID.Child(1), verifier.PublicKey()))
		timestamped := testutil.Must(signer.SignCheckpoint(Checkpoint{testOrigin, s.End, hash}, 1_800_000_000))
		for name, err := range map[string]error{
			"origin":     verifier.VerifySubtree(LogOrigin(testCAID, 2), s, hash, signature),
			"start":      verifier.VerifySubtree(testOrigin, Subtree{8, 13}, hash, signature),
			"end":        verifier.VerifySubtree(testOrigin, Subtree{0, 14}, hash, signature),
			"hash":       verifier.VerifySubtree(testOrigin, s, flipBit(hash), signature),
			"cosigner":   renamed.VerifySubtree(testOrigin, s, hash, signature),
			"timestamp":  verifier.VerifySubtree(testOrigin, s, hash, timestamped.Signature[timestampSize:]),
			"first byte": verifier.VerifySubtree(testOrigin, s, hash, changeByte(0)),
			"last byte":  verifier.VerifySubtree(testOrigin, s, hash, changeByte(SignatureSize-1)),
			"length":     verifier.VerifySubtree(testOrigin, s, hash, signature[:64]),
		} {
			if !errors.Is(err, ErrInvalidSignature) {
				t.Errorf("changed %s: error is %v", name, err)
			}
		}
		if _, err := signer.SignSubtree(testOrigin, Subtree{1, 3}, hash); err == nil {
			t.Error("an invalid subtree is signed")
		}
	})
}

func TestPaddingDoesNotCompress(t *testing.T) {
	var compressed bytes.Buffer
	writer := gzip.NewWriter(&compressed)
	testutil.Must(writer.Write(testutil.Must(newTestSigner(SchemeEd25519Padded).SignSubtree(testOrigin, Subtree{0, 1}, Hash{}))))
	if err := writer.Close(); err != nil || compressed.Len() < SignatureSize {
		t.Errorf("the signature compresses to %d bytes, error %v", compressed.Len(), err)
	}
}

func TestCheckpointSignature(t *testing.T) {
	runForEachScheme(t, func(t *testing.T, signer *Signer) {
		signed := &SignedCheckpoint{Checkpoint: Checkpoint{testOrigin, 12, HashLeaf(nil)}}
		signed.Signatures = []NoteSignature{{"unknown", 1, []byte{2}}, testutil.Must(signer.SignCheckpoint(signed.Checkpoint, 1_800_000_000))}
		parsed := testutil.Must(ParseSignedCheckpoint(signed.Marshal()))
		if line, err := signer.Verifier().VerifyCheckpoint(parsed); err != nil || line.Timestamp() != 1_800_000_000 || !reflect.DeepEqual(parsed, signed) {
			t.Fatalf("timestamp is %d, error %v", line.Timestamp(), err)
		}
		if _, err := newTestSigner(SchemeMLDSA44).Verifier().VerifyCheckpoint(parsed); !errors.Is(err, ErrMissingSignature) {
			t.Errorf("another key with the same name: error is %v", err)
		}
		for name, mutate := range map[string]func(*SignedCheckpoint){
			"size":       func(c *SignedCheckpoint) { c.Size++ },
			"timestamp":  func(c *SignedCheckpoint) { c.Signatures[1].Signature[7]++ },
			"short line": func(c *SignedCheckpoint) { c.Signatures[1].Signature = []byte{1} },
		} {
			mutated := testutil.Must(ParseSignedCheckpoint(signed.Marshal()))
			mutate(mutated)
			if _, err := signer.Verifier().VerifyCheckpoint(mutated); !errors.Is(err, ErrInvalidSignature) {
				t.Errorf("%s: error is %v", name, err)
			}
		}
	})
}

func TestSignaturesInteroperateWithTorchwood(t *testing.T) {
	key := testutil.Must(GenerateKey(SchemeMLDSA44))
	signer, peer := testutil.Must(NewSigner(testCAID, key)), testutil.Must(torchwood.NewCosignatureSigner("oid/1.3.6.1.4.1.32473.1", key))
	hash := HashLeaf(nil)
	if !peer.Verifier().VerifySubtreeRaw(testOrigin, 8, 13, tlog.Hash(hash), testutil.Must(signer.SignSubtree(testOrigin, Subtree{8, 13}, hash))) {
		t.Error("torchwood rejects the subtree signature")
	}
	if err := signer.Verifier().VerifySubtree(testOrigin, Subtree{8, 13}, hash, testutil.Must(peer.SignSubtreeRaw(testOrigin, 8, 13, tlog.Hash(hash)))); err != nil {
		t.Error(err)
	}
	signed := &SignedCheckpoint{Checkpoint: Checkpoint{testOrigin, 13, hash}}
	signed.Signatures = append(signed.Signatures, testutil.Must(signer.SignCheckpoint(signed.Checkpoint, 1_800_000_000)))
	opened, err := note.Open(signed.Marshal(), note.VerifierList(peer.Verifier()))
	if err != nil {
		t.Fatal(err)
	}
	resigned := testutil.Must(ParseSignedCheckpoint(testutil.Must(note.Sign(&note.Note{Text: opened.Text}, peer))))
	if _, err := signer.Verifier().VerifyCheckpoint(resigned); err != nil {
		t.Error(err)
	}
}

func TestUnsupportedKeysAreRejected(t *testing.T) {
	_, ecdsaErr := NewSigner(testCAID, testutil.Must(ecdsa.GenerateKey(elliptic.P256(), rand.Reader)))
	_, mldsaErr := NewSigner(testCAID, testutil.Must(mldsa.GenerateKey(mldsa.MLDSA65())))
	_, idErr := NewSigner("", testutil.Must(GenerateKey(SchemeMLDSA44)))
	_, schemeErr := GenerateKey("rsa")
	if ecdsaErr == nil || mldsaErr == nil || idErr == nil || schemeErr == nil {
		t.Errorf("errors are %v, %v, %v and %v", ecdsaErr, mldsaErr, idErr, schemeErr)
	}
}

func TestMalformedCheckpointsAreRejected(t *testing.T) {
	if parsed, err := ParseSignedCheckpoint([]byte(strings.Replace(testNote, "\n\n", "\nextension\n\n", 1))); err != nil || parsed.Size != 12 {
		t.Fatalf("a note with an extension line gives error %v", err)
	}
	for name, replacement := range map[string][2]string{
		"CRLF":                {"\n12\n", "\r\n12\r\n"},
		"empty origin":        {testOrigin, ""},
		"leading zero":        {"\n12\n", "\n012\n"},
		"sign":                {"\n12\n", "\n+12\n"},
		"noncanonical base64": {"FU=", "FV="},
		"short root":          {"47DE", ""},
		"no empty line":       {"\n\n", "\n"},
		"two empty lines":     {"\n\n", "\n\n\n"},
		"no signature":        {"— name AAAAAQI=\n", ""},
		"hyphen":              {"—", "-"},
		"no final newline":    {"QI=\n", "QI="},
		"key ID only":         {"AAAAAQI=", "AAAAAQ=="},
		"plus in name":        {"name", "na+me"},
		"invalid UTF-8":       {"name", "na\xffme"},
		"repeated key":        {"QI=\n", "QI=\n— name AAAAAQM=\n"},
		"too large":           {"\n\n", "\n" + strings.Repeat("x", MaxNoteSize) + "\n\n"},
	} {
		if _, err := ParseSignedCheckpoint([]byte(strings.Replace(testNote, replacement[0], replacement[1], 1))); err == nil {
			t.Errorf("%s: the note is accepted", name)
		}
	}
}

func TestUnknownSignerMayHaveALongName(t *testing.T) {
	_, err := ParseSignedCheckpoint([]byte(testNote + "— " + strings.Repeat("w", maxNameLength+1) + " AAAAAQI=\n"))
	testutil.RequireNoError(t, err)
}

func FuzzParseSignedCheckpoint(f *testing.F) {
	f.Add([]byte(testNote))
	f.Fuzz(func(t *testing.T, data []byte) {
		parsed, err := ParseSignedCheckpoint(data)
		if err != nil {
			return
		}
		_, lines, _ := bytes.Cut(data, []byte("\n\n"))
		if !bytes.HasSuffix(parsed.Marshal(), lines) || !reflect.DeepEqual(parsed, testutil.Must(ParseSignedCheckpoint(parsed.Marshal()))) ||
			!reflect.DeepEqual(parsed.Signatures, testutil.Must(ParseNoteSignatures(lines))) {
			t.Errorf("%q is encoded as %q", data, parsed.Marshal())
		}
	})
}
