package testkey

import (
	"bytes"
	"crypto"
	"crypto/rsa"
	"crypto/sha256"
	"crypto/x509"
	"slices"
	"strings"
	"testing"

	"heliotrope.example/mtca/internal/testutil"
)

func deriveKey(t testing.TB, factory *Factory, keyType Type, index int) crypto.Signer {
	t.Helper()
	key, err := factory.DeriveKey(keyType, sha256.Sum256([]byte{byte(index)}))
	if err != nil {
		t.Fatal(err)
	}
	return key
}

func TestStandardLibraryAcceptsCSRs(t *testing.T) {
	factory, otherFactory := NewFactory(), NewFactory()
	otherFactory.StandardECDSA = true
	names := []string{"a.test", "www.a.test"}
	modulusBits := map[Type]int{RSA2048: 2048, RSA3072: 3072, RSA4096: 4096}
	for _, keyType := range []Type{P256, P384, RSA2048, RSA3072, RSA4096, MLDSA44, MLDSA65, MLDSA87} {
		t.Run(string(keyType), func(t *testing.T) {
			seen := map[string]bool{}
			for index := range 20 {
				der, publicKeyInfo, err := CreateCSR(deriveKey(t, factory, keyType, index), names)
				if err != nil {
					t.Fatal(err)
				}
				csr, err := x509.ParseCertificateRequest(der)
				if err != nil {
					t.Fatal(err)
				}
				if err := csr.CheckSignature(); err != nil {
					t.Fatal(err)
				}
				if !slices.Equal(csr.DNSNames, names) || !bytes.Equal(csr.RawSubjectPublicKeyInfo, publicKeyInfo) {
					t.Fatalf("CSR has names %q and key %x, expected %q and %x", csr.DNSNames, csr.RawSubjectPublicKeyInfo, names, publicKeyInfo)
				}
				if key, isRSA := csr.PublicKey.(*rsa.PublicKey); isRSA && key.N.BitLen() != modulusBits[keyType] {
					t.Fatalf("modulus has %d bits", key.N.BitLen())
				}
				again := deriveKey(t, otherFactory, keyType, index).Public()
				if !again.(interface{ Equal(crypto.PublicKey) bool }).Equal(csr.PublicKey) {
					t.Fatalf("seed %d gave two different keys", index)
				}
				if seen[string(publicKeyInfo)] {
					t.Fatalf("seed %d repeated an earlier key", index)
				}
				seen[string(publicKeyInfo)] = true
			}
		})
	}
}

func TestGeneratedKeysAreDistinctAndSignValidCSRs(t *testing.T) {
	factory, seen := NewFactory(), map[string]bool{}
	for _, keyType := range []Type{P256, P384, RSA2048} {
		for index := range 600 { // One signature in 256 has a shorter integer.
			key, err := factory.GenerateKey(keyType)
			if err != nil {
				t.Fatal(err)
			}
			names := slices.Repeat([]string{strings.Repeat("a", 1+index%200)}, 1+index%3)
			der, publicKeyInfo, err := CreateCSR(key, names)
			if err != nil {
				t.Fatal(err)
			}
			csr, err := x509.ParseCertificateRequest(der)
			if err != nil {
				t.Fatal(err)
			}
			if err := csr.CheckSignature(); err != nil || !slices.Equal(csr.DNSNames, names) || seen[string(publicKeyInfo)] {
				t.Fatalf("%s key %d: error %v, names %q, repeated: %v", keyType, index, err, csr.DNSNames, seen[string(publicKeyInfo)])
			}
			seen[string(publicKeyInfo)] = true
		}
	}
}

func TestDerivedPublicKeysAreDistinctAndWellFormed(t *testing.T) {
	factory, otherFactory, seen := NewFactory(), NewFactory(), map[string]bool{}
	for _, keyType := range []Type{P256, P384, RSA2048, RSA4096, MLDSA44} {
		for index := range byte(50) {
			seed := sha256.Sum256([]byte{index})
			keyInfo := testutil.Must(factory.DerivePublicKey(keyType, seed))
			_, err := x509.ParsePKIXPublicKey(keyInfo)
			if err != nil || seen[string(keyInfo)] || !bytes.Equal(keyInfo, testutil.Must(otherFactory.DerivePublicKey(keyType, seed))) {
				t.Fatalf("%s key %d is repeated, not deterministic, or has the error %v", keyType, index, err)
			}
			seen[string(keyInfo)] = true
		}
	}
}

func BenchmarkSign(b *testing.B) {
	factory, digest := NewFactory(), sha256.Sum256(nil)
	for _, keyType := range []Type{P256, P384, RSA2048, RSA4096} {
		key := deriveKey(b, factory, keyType, 0)
		b.Run(string(keyType), func(b *testing.B) {
			for b.Loop() {
				if _, err := key.Sign(nil, digest[:], crypto.SHA256); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}
