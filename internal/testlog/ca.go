// Package testlog provides an in-memory CA and its logs for tests of relying
// parties and monitors. Unlike the real CA, it signs whatever a test asks for.
package testlog

import (
	"crypto"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/asn1"
	"net/netip"
	"testing"
	"time"

	"heliotrope.example/mtca/internal/testutil"
	"heliotrope.example/mtca/mtc"
	"heliotrope.example/mtca/verify"
)

const (
	// ID is the CA ID 32473.1.
	ID = mtc.TrustAnchorID("\x81\xfd\x59\x01")
	// mirrorArc is 32473.2. Mirror i has the ID 32473.2.<i+1>.
	mirrorArc = mtc.TrustAnchorID("\x81\xfd\x59\x02")

	// Lifetime is the validity period of certificates.
	Lifetime = 7 * 24 * time.Hour
)

// CA is a CA with five mirrors and a quorum of three.
type CA struct {
	t       testing.TB
	Key     crypto.Signer // of Signer
	Signer  *mtc.Signer
	Mirrors []*mtc.Signer
	Trust   *verify.Trust
	Policy  *verify.Policy

	// SubscriberKey is the key of every certificate.
	SubscriberKey crypto.Signer
	publicKeyInfo []byte
}

// NewCA returns a CA with new keys.
func NewCA(t testing.TB, scheme mtc.Scheme) *CA {
	key := testutil.Must(mtc.GenerateKey(scheme))
	ca := &CA{t: t, Key: key, Signer: testutil.Must(mtc.NewSigner(ID, key))}
	var verifiers []*mtc.Verifier
	for i := range uint64(5) {
		mirror := testutil.Must(mtc.NewSigner(mirrorArc.Child(i+1), testutil.Must(mtc.GenerateKey(scheme))))
		ca.Mirrors, verifiers = append(ca.Mirrors, mirror), append(verifiers, mirror.Verifier())
	}
	certificate := testutil.Must(mtc.CreateCACertificate(mtc.CA{
		ID: ID, PublicKey: ca.Signer.Verifier().PublicKey(), NotBefore: time.Now().AddDate(-1, 0, 0), NotAfter: time.Now().AddDate(10, 0, 0),
	}))
	ca.Trust = testutil.Must(verify.NewTrust(certificate, 3, verifiers))
	ca.Policy = testutil.Must(verify.NewPolicy(ca.Trust))
	ca.SubscriberKey = testutil.Must(ecdsa.GenerateKey(elliptic.P256(), rand.Reader))
	ca.publicKeyInfo = testutil.Must(x509.MarshalPKIXPublicKey(ca.SubscriberKey.Public()))
	return ca
}

// AddFurtherCA returns the CA 32473.3 with the mirrors of ca, and its server. It adds that CA to ca.Trust and ca.Policy.
func (ca *CA) AddFurtherCA(isReserve bool) (*CA, *Server) {
	further := *ca
	further.Key = testutil.Must(mtc.GenerateKey(ca.Signer.Verifier().Scheme()))
	further.Signer = testutil.Must(mtc.NewSigner(testutil.Must(mtc.ParseTrustAnchorID("32473.3")), further.Key))
	server := further.NewServer()
	certificate := testutil.Must(mtc.CreateCACertificate(mtc.CA{
		ID: further.Signer.ID(), PublicKey: further.Key.Public(), PrefixURLs: []string{server.URL},
		NotBefore: ca.Policy.CA().NotBefore, NotAfter: ca.Policy.CA().NotAfter,
	}))
	further.Trust = testutil.Must(verify.NewTrust(certificate, 3, ca.Policy.Mirrors()))
	further.Policy = testutil.Must(verify.NewPolicy(further.Trust))
	ca.Trust.FurtherCAs = []verify.FurtherCA{{Certificate: further.Trust.CACertificate, IsReserve: isReserve}}
	ca.Policy = testutil.Must(verify.NewPolicy(ca.Trust))
	return &further, server
}

// SelectSigners returns the CA and the mirrors with the given indexes.
func (ca *CA) SelectSigners(mirrorIndexes ...int) []*mtc.Signer {
	signers := []*mtc.Signer{ca.Signer}
	for _, i := range mirrorIndexes {
		signers = append(signers, ca.Mirrors[i])
	}
	return signers
}

// NewEntry returns an entry for a DNS name or IP address, valid for Lifetime from notBefore.
func (ca *CA) NewEntry(name string, notBefore time.Time, extraExtensions ...pkix.Extension) []byte {
	generalName := asn1.RawValue{Class: asn1.ClassContextSpecific, Tag: 2, Bytes: []byte(name)}
	if address, err := netip.ParseAddr(name); err == nil {
		generalName.Tag, generalName.Bytes = 7, address.AsSlice()
	}
	subjectAltName := pkix.Extension{Id: asn1.ObjectIdentifier{2, 5, 29, 17}, Critical: true, Value: testutil.Must(asn1.Marshal([]asn1.RawValue{generalName}))}
	entry := mtc.TBSEntry{
		Issuer:     mtc.MarshalIssuerName(ca.Signer.ID()),
		NotBefore:  notBefore,
		NotAfter:   notBefore.Add(Lifetime - time.Second),
		Extensions: testutil.Must(asn1.Marshal(append([]pkix.Extension{subjectAltName}, extraExtensions...))),
	}
	if err := entry.SetPublicKey(ca.publicKeyInfo); err != nil {
		ca.t.Fatal(err)
	}
	return testutil.Must(entry.Marshal())
}
