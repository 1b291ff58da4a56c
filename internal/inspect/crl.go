package inspect

import (
	"crypto/x509"
	"fmt"

	"heliotrope.example/mtca/internal/api/sequencerapi"
	"heliotrope.example/mtca/mtc"
	"heliotrope.example/mtca/verify"
)

func (i Inspector) describeCRL(der []byte) (Item, error) {
	list, err := x509.ParseRevocationList(der)
	if err != nil {
		return nil, err
	}
	ranges, err := verify.FindRevokedRanges(list)
	if err != nil {
		return nil, err
	}
	issuer := list.Issuer.String()
	id, err := mtc.ParseIssuerName(list.RawIssuer)
	if err == nil {
		issuer = id.String()
	}
	urls, err := verify.FindCRLScope(list.Extensions)
	if err != nil {
		urls = []string{err.Error()}
	}
	signature := i.describeSignature(
		func(cosigner *mtc.Verifier) bool { return cosigner.ID() == id },
		func(cosigner *mtc.Verifier) error { return verify.CheckCRLSignature(cosigner, list) })
	return Item{
		{"Type", "CRL"}, {"Issuer", issuer}, {"Number", list.Number.String()}, {"This update", formatTime(list.ThisUpdate)},
		{"Next update", formatTime(list.NextUpdate)}, {"Distribution points", urls}, {"Signature", signature},
		{"Revoked certificates", formatList(list.RevokedCertificateEntries, describeCRLEntry)},
		{"Revoked ranges", formatList(ranges, func(revoked mtc.SerialRange) string {
			return fmt.Sprintf("%s to before %s", revoked.Start.Describe(), revoked.End.Describe())
		})},
	}, nil
}

func describeCRLEntry(entry x509.RevocationListEntry) string {
	serial := fmt.Sprintf("serial number %x", entry.SerialNumber)
	if entry.SerialNumber.IsUint64() {
		serial = mtc.Serial(entry.SerialNumber.Uint64()).Describe()
	}
	return fmt.Sprintf("%s, since %s, %s", serial, formatTime(entry.RevocationTime), sequencerapi.FormatRevocationReason(entry.ReasonCode))
}
