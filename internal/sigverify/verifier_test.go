package sigverify

import (
	"bytes"
	"crypto"
	"crypto/ecdsa"
	"crypto/ed25519"
	"crypto/elliptic"
	"crypto/mldsa"
	"crypto/rand"
	"crypto/rsa"
	"crypto/x509"
	"errors"
	"math/big"
	mathrand "math/rand/v2"
	"sync"
	"testing"

	"heliotrope.example/mtca/internal/sigverify/ecverify"
	"heliotrope.example/mtca/internal/testutil"
)

// sample is a valid signature.
type sample struct {
	name                              string
	algorithm                         x509.SignatureAlgorithm
	key                               crypto.PublicKey
	publicKeyInfo, message, signature []byte
}

func newSample(t testing.TB, name string, algorithm x509.SignatureAlgorithm, key crypto.Signer, hash crypto.Hash) *sample {
	t.Helper()
	s := &sample{name: name, algorithm: algorithm, key: key.Public(), message: bytes.Repeat([]byte("message"), 60)}
	var err error
	if s.signature, err = crypto.SignMessage(key, rand.Reader, s.message, hash); err != nil {
		t.Fatal(err)
	}
	if s.publicKeyInfo, err = x509.MarshalPKIXPublicKey(s.key); err != nil {
		t.Fatal(err)
	}
	return s
}

func newP256Sample(t testing.TB) *sample {
	return newSample(t, "P-256", x509.ECDSAWithSHA256, testutil.Must(ecdsa.GenerateKey(elliptic.P256(), rand.Reader)), crypto.SHA256)
}

func newSamples(t testing.TB, rsaBits int) []*sample {
	return []*sample{
		newP256Sample(t),
		newSample(t, "P-384", x509.ECDSAWithSHA384, testutil.Must(ecdsa.GenerateKey(elliptic.P384(), rand.Reader)), crypto.SHA384),
		newSample(t, "RSA", x509.SHA256WithRSA, testutil.Must(rsa.GenerateKey(rand.Reader, rsaBits)), crypto.SHA256),
		newSample(t, "ML-DSA-44", x509.MLDSA44, testutil.Must(mldsa.GenerateKey(mldsa.MLDSA44())), 0),
	}
}

func (s *sample) verify(verifier *Verifier) error {
	return verifier.VerifyX509(s.publicKeyInfo, s.algorithm, s.message, s.signature)
}

func (s *sample) verifyStandard() error {
	key, err := x509.ParsePKIXPublicKey(s.publicKeyInfo)
	if err != nil {
		return err
	}
	return (&x509.Certificate{PublicKey: key}).CheckSignature(s.algorithm, s.message, s.signature)
}

func TestConcurrentUseAcrossTableSizes(t *testing.T) {
	verifier := NewRequestVerifier()
	samples := newSamples(t, 2056) // not a multiple of the word size
	var group sync.WaitGroup
	for range 4 {
		group.Go(func() {
			for range ecverify.LargeTableUseCount {
				for _, valid := range samples {
					invalid := *valid
					invalid.message = valid.message[1:]
					if validErr, invalidErr := valid.verify(verifier), invalid.verify(verifier); validErr != nil || !errors.Is(invalidErr, ErrInvalidSignature) {
						t.Errorf("%s: %v for the valid signature, %v for the invalid one", valid.name, validErr, invalidErr)
					}
				}
			}
		})
	}
	group.Wait()
}

func TestRejectsMismatchedAlgorithmsAndKeys(t *testing.T) {
	verifier := NewAccountVerifier()
	samples := newSamples(t, 2048)
	for _, valid := range samples {
		for algorithm := range x509.MLDSA87 + 2 {
			changed := *valid
			if changed.algorithm = algorithm; (changed.verify(verifier) == nil) != (algorithm == valid.algorithm) {
				t.Errorf("%s with %s: %v", valid.name, algorithm, changed.verify(verifier))
			}
		}
	}
	offCurve := newP256Sample(t)
	offCurve.publicKeyInfo[len(offCurve.publicKeyInfo)-1] ^= 1
	for _, unsupported := range []*sample{
		offCurve,
		newSample(t, "P-521", x509.ECDSAWithSHA512, testutil.Must(ecdsa.GenerateKey(elliptic.P521(), rand.Reader)), crypto.SHA512),
		{name: "RSA-512", publicKeyInfo: testutil.Must(x509.MarshalPKIXPublicKey(&rsa.PublicKey{N: new(big.Int).SetBit(big.NewInt(1), 511, 1), E: 65537}))},
		newSample(t, "Ed25519", x509.PureEd25519, ed25519.NewKeyFromSeed(make([]byte, 32)), 0),
	} {
		if err := unsupported.verify(verifier); err == nil || errors.Is(err, ErrInvalidSignature) {
			t.Errorf("%s: %v, expected an invalid key", unsupported.name, err)
		}
	}
}

func TestCacheIsBoundedAndKeepsBusyKeys(t *testing.T) {
	const byteLimit = 256 << 10
	verifier := &Verifier{cache: newKeyCache(byteLimit), smallTableUseCount: 1}
	busy := newP256Sample(t)
	for range 500 {
		if err := errors.Join(busy.verify(verifier), newP256Sample(t).verify(verifier)); err != nil {
			t.Fatal(err)
		}
	}
	total := 0
	for _, generation := range []map[string]*cacheEntry{verifier.cache.current, verifier.cache.previous} {
		for _, entry := range generation {
			total += entry.getSize()
		}
	}
	if total > byteLimit {
		t.Errorf("the cache holds %d bytes, more than %d", total, byteLimit)
	}
	if key, useCount := verifier.cache.recordUse(busy.publicKeyInfo); useCount != 501 || key.getSize() < 32<<10 {
		t.Errorf("the busy key has %d uses and a table of %d bytes, expected 501 and a large table", useCount, key.getSize())
	}
}

// FuzzVerifyX509 compares the verifier with crypto/x509 on changed keys, messages and signatures.
func FuzzVerifyX509(f *testing.F) {
	for _, s := range newSamples(f, 2048) {
		f.Add(s.publicKeyInfo, int(s.algorithm), s.message, s.signature)
	}
	verifier := NewAccountVerifier()
	f.Fuzz(func(t *testing.T, publicKeyInfo []byte, algorithm int, message, signature []byte) {
		s := sample{publicKeyInfo: publicKeyInfo, algorithm: x509.SignatureAlgorithm(algorithm), message: message, signature: signature}
		err := s.verify(verifier)
		if err != nil && !errors.Is(err, ErrInvalidSignature) {
			return // Fewer keys and algorithms are supported.
		}
		if standardErr := s.verifyStandard(); (err == nil) != (standardErr == nil) {
			t.Fatalf("result %v, but crypto/x509 gives %v", err, standardErr)
		}
	})
}

func BenchmarkVerifyX509(b *testing.B) {
	samples := newSamples(b, 2048)
	samples = append(samples, newSample(b, "RSA-4096", x509.SHA256WithRSA, testutil.Must(rsa.GenerateKey(rand.Reader, 4096)), crypto.SHA256))
	for _, s := range samples {
		certificate, verifier := &x509.Certificate{PublicKey: s.key}, NewRequestVerifier()
		run := func(name string, verify func() error) {
			b.Run(s.name+"/"+name, func(b *testing.B) {
				b.ReportAllocs()
				for b.Loop() {
					if err := verify(); err != nil {
						b.Fatal(err)
					}
				}
			})
		}
		run("standard", func() error { return certificate.CheckSignature(s.algorithm, s.message, s.signature) })
		run("first-use", func() error { verifier.cache.removeEntry(s.publicKeyInfo); return s.verify(verifier) })
		run("busy", func() error { return s.verify(verifier) })
	}
}

// BenchmarkZipfAccounts reports the time for the 5 signatures of one order, with accounts drawn from
// a Zipf distribution over a million. Each operation draws an account, so run at least 100,000.
func BenchmarkZipfAccounts(b *testing.B) {
	accounts := mathrand.NewZipf(mathrand.New(mathrand.NewPCG(1, 2)), 1.01, 1, 1_000_000-1)
	samples, orders := map[uint64]*sample{}, make([]*sample, b.N)
	for index := range orders {
		account := accounts.Uint64()
		if samples[account] == nil {
			samples[account] = newP256Sample(b)
		}
		orders[index] = samples[account]
	}
	verifier := NewAccountVerifier()
	b.ResetTimer()
	for _, order := range orders {
		for range 5 {
			if err := order.verify(verifier); err != nil {
				b.Fatal(err)
			}
		}
	}
}
