package testlog

import (
	"cmp"
	"crypto/rand"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/asn1"
	"math/big"
	"net/http"
	"sync"
	"time"

	"heliotrope.example/mtca/internal/testutil"
	"heliotrope.example/mtca/mtc"
	"heliotrope.example/mtca/verify"
)

// newCRLHandler serves one complete CRL with the revocations of view for every partition.
func (ca *CA) newCRLHandler(view View, defaultNumber uint64) http.Handler {
	thisUpdate := cmp.Or(view.Time, time.Now())
	signCRL := sync.OnceValue(func() []byte {
		template := &x509.RevocationList{
			Number: new(big.Int).SetUint64(cmp.Or(view.ListNumber, defaultNumber)), ThisUpdate: thisUpdate, NextUpdate: thisUpdate.AddDate(0, 0, 4),
			ExtraExtensions: []pkix.Extension{{Id: verify.OIDRevokedRanges, Value: testutil.Must(asn1.Marshal(mtc.AppendSerialRanges(nil, view.Revoked)))}},
		}
		for _, serial := range view.RevokedSerials {
			entry := x509.RevocationListEntry{SerialNumber: new(big.Int).SetUint64(uint64(serial)), RevocationTime: thisUpdate}
			template.RevokedCertificateEntries = append(template.RevokedCertificateEntries, entry)
		}
		issuer := &x509.Certificate{RawSubject: mtc.MarshalIssuerName(ca.Signer.ID()), SubjectKeyId: []byte(ca.Signer.ID()), KeyUsage: x509.KeyUsageCRLSign}
		return testutil.Must(x509.CreateRevocationList(rand.Reader, template, issuer, ca.Key))
	})
	return http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { _, _ = w.Write(signCRL()) })
}
