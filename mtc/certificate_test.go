package mtc

import (
	"bytes"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/asn1"
	"encoding/pem"
	"errors"
	"os"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/crypto/cryptobyte"

	"heliotrope.example/mtca/internal/testutil"
)

// newTestCertificate returns the inputs of a certificate for name, with arbitrary hashes and signatures.
func newTestCertificate(name string, cosignatureCount int) (*TBSEntry, *Certificate) {
	key := testutil.Must(ecdsa.GenerateKey(elliptic.P256(), rand.Reader))
	publicKeyInfo := testutil.Must(x509.MarshalPKIXPublicKey(key.Public()))
	names := testutil.Must(asn1.Marshal([]asn1.RawValue{
		{Class: asn1.ClassContextSpecific, Tag: 2, Bytes: []byte(name)},
		{Class: asn1.ClassContextSpecific, Tag: 7, Bytes: []byte{192, 0, 2, 1}},
	}))
	entry := &TBSEntry{
		EntryExtensions: []byte{},
		Issuer:          MarshalIssuerName(testCAID),
		NotBefore:       time.Date(2049, 12, 30, 0, 0, 0, 0, time.UTC),
		NotAfter:        time.Date(2050, 1, 5, 23, 59, 59, 0, time.UTC),
		Subject:         []byte{0x30, 0},
		Extensions:      testutil.Must(asn1.Marshal([]pkix.Extension{{Id: asn1.ObjectIdentifier{2, 5, 29, 17}, Critical: true, Value: names}})),
	}
	if err := entry.SetPublicKey(publicKeyInfo); err != nil {
		panic(err)
	}
	proof := Proof{Extensions: []byte{}, Subtree: Subtree{0, 1 << 13}, InclusionProof: newMemoryTree(13)[0]}
	for i := range cosignatureCount {
		signature := make([]byte, SignatureSize)
		rand.Read(signature)
		proof.Cosignatures = append(proof.Cosignatures, Cosignature{testCAID.Child(uint64(i)), signature})
	}
	return entry, &Certificate{testutil.Must(entry.Marshal()), publicKeyInfo, NewSerial(1, 5000), proof}
}

func marshalCertificate(c *Certificate) ([]byte, error) {
	return AppendCertificate(nil, c.Entry, c.PublicKeyInfo, c.Serial, &c.Proof)
}

func TestCertificateRoundTrip(t *testing.T) {
	for _, logNumber := range []uint16{1, 127, 128, 32768, MaxLogNumber} {
		entry, certificate := newTestCertificate("a.example", 4)
		certificate.Serial = NewSerial(logNumber, 5000)
		der := testutil.Must(marshalCertificate(certificate))
		if parsed, err := ParseCertificate(der); err != nil || !reflect.DeepEqual(parsed, certificate) {
			t.Fatalf("log %d: the parsed certificate differs, error %v", logNumber, err)
		}
		standard := testutil.Must(x509.ParseCertificate(der))
		if standard.SerialNumber.Uint64() != uint64(certificate.Serial) || !standard.NotBefore.Equal(entry.NotBefore) ||
			!standard.NotAfter.Equal(entry.NotAfter) || standard.VerifyHostname("a.example") != nil {
			t.Errorf("crypto/x509 reads serial %v, validity %v to %v, names %v", standard.SerialNumber, standard.NotBefore, standard.NotAfter, standard.DNSNames)
		}
	}
}

func TestEntryRoundTrip(t *testing.T) {
	entry, _ := newTestCertificate("a.example", 0)
	entry.EntryExtensions = []byte{0x0a, 0x0a, 0, 1, 0xff}
	encoded := testutil.Must(entry.Marshal())
	if parsed, err := ParseEntry(encoded); err != nil || !reflect.DeepEqual(parsed, entry) {
		t.Fatalf("entry is parsed as %+v, error %v", parsed, err)
	}
	if names, err := entry.SubjectAltNames(); err != nil || !slices.Equal(names, []string{"a.example", "192.0.2.1"}) {
		t.Errorf("names are %v, error %v", names, err)
	}
	if notAfter, hash, err := SummarizeEntry(encoded); err != nil || notAfter != entry.NotAfter.Unix() || hash != entry.PublicKeyInfoHash {
		t.Errorf("summary is %d and %v, error %v", notAfter, hash, err)
	}
	if _, err := ParseEntry(NullEntry()); !errors.Is(err, ErrNullEntry) {
		t.Errorf("the null entry gives error %v", err)
	}
	entry.Extensions = make([]byte, MaxEntrySize)
	if _, err := entry.Marshal(); err == nil {
		t.Error("an oversized entry is encoded")
	}
}

func TestReferenceCertificatesAreReproduced(t *testing.T) {
	for _, name := range []string{"standalone", "standalone_grease_cosignature", "landmark", "mldsa_key_standalone", "rsa_key_standalone"} {
		text := testutil.Must(os.ReadFile(testutil.FindVector(t, "certificates/"+name+".pem")))
		propertiesBlock, rest := pem.Decode(text)
		block, _ := pem.Decode(rest)
		certificate := testutil.Must(ParseCertificate(block.Bytes))
		if der, err := marshalCertificate(certificate); err != nil || !bytes.Equal(der, block.Bytes) {
			t.Errorf("%s: the encoded certificate differs, error %v", name, err)
		}
		if entry := testutil.Must(testutil.Must(ParseEntry(certificate.Entry)).Marshal()); !bytes.Equal(entry, certificate.Entry) {
			t.Errorf("%s: the encoded entry differs", name)
		}
		properties := NewStandaloneProperties(testCAID)
		if name == "landmark" {
			properties = NewLandmarkProperties(testCAID, 1, 2)
		}
		if !bytes.Equal(properties.Marshal(), propertiesBlock.Bytes) {
			t.Errorf("%s: properties are %x, expected %x", name, properties.Marshal(), propertiesBlock.Bytes)
		}
	}
}

func TestMismatchedCertificateInputsAreRejected(t *testing.T) {
	for name, mutate := range map[string]func(*Certificate){
		"other key":         func(c *Certificate) { c.PublicKeyInfo = append(c.PublicKeyInfo[:len(c.PublicKeyInfo)-1], 0, 0) },
		"null entry":        func(c *Certificate) { c.Entry = NullEntry() },
		"log number 0":      func(c *Certificate) { c.Serial = 5000 },
		"index outside":     func(c *Certificate) { c.Serial = NewSerial(1, 1<<13) },
		"short proof":       func(c *Certificate) { c.Proof.InclusionProof = c.Proof.InclusionProof[1:] },
		"other extensions":  func(c *Certificate) { c.Proof.Extensions = []byte{0, 1, 0, 0} },
		"repeated cosigner": func(c *Certificate) { c.Proof.Cosignatures[1] = c.Proof.Cosignatures[0] },
		"unsorted":          func(c *Certificate) { slices.Reverse(c.Proof.Cosignatures) },
	} {
		_, certificate := newTestCertificate("a.example", 2)
		mutate(certificate)
		if _, err := marshalCertificate(certificate); err == nil {
			t.Errorf("%s: the certificate is encoded", name)
		}
	}
}

func TestPEMEncoderMatchesEncodingPEM(t *testing.T) {
	nameLengths := []int{5000} // exceeds the stack buffer
	for length := range 2 * pemLineBytes {
		nameLengths = append(nameLengths, length+1)
	}
	for _, signatureSize := range []int{-1, 0, 1, 2, 40, SignatureSize} {
		for _, nameLength := range nameLengths {
			_, c := newTestCertificate(strings.Repeat("a", nameLength), min(signatureSize+1, 1))
			for i := range c.Proof.Cosignatures {
				c.Proof.Cosignatures[i].Signature = c.Proof.Cosignatures[i].Signature[:signatureSize]
			}
			encoder := testutil.Must(NewPEMEncoder(c.Proof.Subtree, c.Proof.Cosignatures))
			actual := testutil.Must(encoder.AppendCertificate([]byte("prefix"), c.Entry, c.PublicKeyInfo, c.Serial, c.Proof.InclusionProof))
			expected := pem.EncodeToMemory(&pem.Block{Type: PEMTypeCertificate, Bytes: testutil.Must(marshalCertificate(c))})
			if string(actual) != "prefix"+string(expected) {
				t.Fatalf("name of %d bytes, signature of %d bytes:\n%s\nexpected:\n%s", nameLength, signatureSize, actual, expected)
			}
		}
	}
}

func TestHotPathsDoNotAllocate(t *testing.T) {
	_, c := newTestCertificate("a.example", 4)
	encoder, buffer := testutil.Must(NewPEMEncoder(c.Proof.Subtree, c.Proof.Cosignatures)), make([]byte, 0, 16<<10)
	for name, operation := range map[string]func(){
		"EvaluateProof":     func() { testutil.Must(c.EvaluateProof()) },
		"SummarizeEntry":    func() { _, _, _ = SummarizeEntry(c.Entry) },
		"AppendCertificate": func() { testutil.Must(AppendCertificate(buffer, c.Entry, c.PublicKeyInfo, c.Serial, &c.Proof)) },
		"PEMEncoder": func() {
			testutil.Must(encoder.AppendCertificate(buffer, c.Entry, c.PublicKeyInfo, c.Serial, c.Proof.InclusionProof))
		},
	} {
		if count := testing.AllocsPerRun(10, operation); count != 0 {
			t.Errorf("%s allocates %v times", name, count)
		}
	}
}

func newTestCA(scheme Scheme) CA {
	return CA{
		ID: testCAID, PublicKey: newTestSigner(scheme).Verifier().PublicKey(), PrefixURLs: []string{"https://a.example/log", "https://b.example"},
		NotBefore: time.Date(2026, 1, 1, 0, 0, 0, 0, time.UTC), NotAfter: time.Date(2056, 1, 1, 0, 0, 0, 0, time.UTC),
	}
}

func TestCACertificateRoundTrip(t *testing.T) {
	for _, scheme := range []Scheme{SchemeMLDSA44, SchemeEd25519Padded} {
		ca := newTestCA(scheme)
		der := testutil.Must(CreateCACertificate(ca))
		ca.MinSerial, ca.MaxSerial = 1<<48, 6<<48-1
		if parsed, err := ParseCACertificate(der); err != nil || !reflect.DeepEqual(*parsed, ca) {
			t.Errorf("%s: CA is parsed as %+v, error %v", scheme, parsed, err)
		}
		standard := testutil.Must(x509.ParseCertificate(der))
		if standard.KeyUsage != x509.KeyUsageCertSign|x509.KeyUsageCRLSign || string(standard.SubjectKeyId) != string(testCAID) || len(standard.Signature) != 0 {
			t.Errorf("%s: key usage %v, key ID %x, signature %x", scheme, standard.KeyUsage, standard.SubjectKeyId, standard.Signature)
		}
	}
	ca := newTestCA(SchemeMLDSA44)
	ca.PrefixURLs = []string{"https://bücher.example"}
	if _, err := CreateCACertificate(ca); err == nil {
		t.Error("a prefix URL that is not an IA5String is accepted")
	}
	if _, certificate := newTestCertificate("a.example", 0); IsCACertificate(testutil.Must(marshalCertificate(certificate))) {
		t.Error("an end-entity certificate is accepted as a CA")
	}
}

// An accepted certificate has one encoding, so no byte can change without changing the entry or the proof.
func FuzzParseCertificate(f *testing.F) {
	_, seed := newTestCertificate("a.example", 1)
	seed.Proof.Cosignatures[0].Signature = []byte{1}
	f.Add(testutil.Must(marshalCertificate(seed)))
	f.Fuzz(func(t *testing.T, der []byte) {
		certificate, err := ParseCertificate(der)
		if err != nil {
			return
		}
		if _, err := certificate.EvaluateProof(); err != nil {
			return
		}
		if encoded, err := marshalCertificate(certificate); err != nil || !bytes.Equal(encoded, der) {
			t.Errorf("%x is encoded as %x, error %v", der, encoded, err)
		}
	})
}

func FuzzParseEntry(f *testing.F) {
	_, seed := newTestCertificate("a.example", 0)
	f.Add(seed.Entry)
	f.Fuzz(func(t *testing.T, data []byte) {
		entry, err := ParseEntry(data)
		if err != nil {
			return
		}
		_, _ = entry.SubjectAltNames() // must not panic
		if encoded, err := entry.Marshal(); err == nil && !reflect.DeepEqual(testutil.Must(ParseEntry(encoded)), entry) {
			t.Errorf("%x is encoded as %x", data, encoded)
		}
	})
}

func FuzzReadTime(f *testing.F) {
	f.Add([]byte("\x17\x0d500228235959Z"))
	f.Add([]byte("\x17\x0d270229000000Z"))
	f.Add([]byte("\x18\x0f20500101240000Z"))
	f.Fuzz(func(t *testing.T, data []byte) {
		var actual, expected time.Time
		if input := cryptobyte.String(data); !readTime(&input, &actual) {
			return
		}
		if _, err := asn1.Unmarshal(data, &expected); err != nil || !actual.Equal(expected) {
			t.Errorf("%q is read as %v; encoding/asn1 gives %v, error %v", data, actual, expected, err)
		}
	})
}

func FuzzParseCACertificate(f *testing.F) {
	f.Add(testutil.Must(CreateCACertificate(newTestCA(SchemeEd25519Padded))))
	f.Fuzz(func(t *testing.T, der []byte) {
		if ca, err := ParseCACertificate(der); err == nil {
			if _, err := NewVerifier(ca.ID, ca.PublicKey); err != nil || ca.MinSerial.LogNumber() == 0 {
				t.Errorf("accepted CA %+v gives error %v", ca, err)
			}
		}
	})
}

func FuzzParseBundle(f *testing.F) {
	f.Add([]byte{0, 1, 'a', 0, 0}, uint8(2))
	f.Fuzz(func(t *testing.T, data []byte, entryCount uint8) {
		entries, err := ParseBundle(data, int(entryCount))
		var encoded []byte
		for _, entry := range entries {
			encoded = append(appendUint(encoded, uint64(len(entry)), 2), entry...)
		}
		if err == nil && (len(entries) != int(entryCount) || !bytes.Equal(encoded, data)) {
			t.Errorf("%x is parsed as %x", data, entries)
		}
	})
}

func BenchmarkEncodeCertificate(b *testing.B) {
	_, c := newTestCertificate("www.subscriber.example", 4)
	encoder, buffer := testutil.Must(NewPEMEncoder(c.Proof.Subtree, c.Proof.Cosignatures)), make([]byte, 0, 16<<10)
	b.Run("DER", func(b *testing.B) {
		for b.Loop() {
			testutil.Must(AppendCertificate(buffer, c.Entry, c.PublicKeyInfo, c.Serial, &c.Proof))
		}
	})
	b.Run("encoding/pem", func(b *testing.B) {
		var output bytes.Buffer
		for b.Loop() {
			output.Reset()
			der := testutil.Must(AppendCertificate(buffer, c.Entry, c.PublicKeyInfo, c.Serial, &c.Proof))
			_ = pem.Encode(&output, &pem.Block{Type: PEMTypeCertificate, Bytes: der})
		}
	})
	b.Run("PEMEncoder", func(b *testing.B) {
		for b.Loop() {
			testutil.Must(encoder.AppendCertificate(buffer, c.Entry, c.PublicKeyInfo, c.Serial, c.Proof.InclusionProof))
		}
	})
}
