package frontend

import (
	"encoding/base64"
	"math/big"
	"math/bits"
	"net/http"
	"slices"
	"strings"
	"time"

	"heliotrope.example/mtca/internal/acme"
	"heliotrope.example/mtca/internal/reader/readerapi"
	"heliotrope.example/mtca/internal/shard/shardapi"
	"heliotrope.example/mtca/mtc"
)

const (
	// renewalPollSeconds bounds how late a client learns of a moved window.
	renewalPollSeconds = 3 * 60 * 60
	// windowsPerPeriod is the ratio of a renewal period to the window of one certificate in it.
	windowsPerPeriod = 16
)

// parseCertificateID returns the serial number in an RFC 9773 identifier.
func (f *Frontend) parseCertificateID(id string) (mtc.Serial, error) {
	keyText, serialText, _ := strings.Cut(id, ".")
	keyID, keyError := base64.RawURLEncoding.DecodeString(keyText)
	serialBytes, serialError := base64.RawURLEncoding.DecodeString(serialText)
	if keyError != nil || serialError != nil || len(keyID) == 0 || len(serialBytes) == 0 || len(id) > 128 {
		return 0, acme.NewProblem(acme.Malformed, "certificate identifier %.128q is not two base64url values joined by a period", id)
	}
	serial, ca := new(big.Int).SetBytes(serialBytes), f.config.CAs.FindByID(mtc.TrustAnchorID(keyID))
	if ca == nil || !serial.IsUint64() {
		return 0, newNotFound("certificate " + id)
	}
	return ca.Index.ToClusterSerial(mtc.Serial(serial.Uint64())), nil
}

// serveRenewalInfo implements RFC 9773, Section 4. It needs only a reader, so it works during an outage of issuance.
func (f *Frontend) serveRenewalInfo(e *exchange) error {
	serial, err := f.parseCertificateID(e.resource)
	if err != nil {
		return err
	}
	status, err := readerapi.GetRenewalStatus.Call(f.settings.Load().Readers, &readerapi.SerialRequest{Serial: serial}, e.getTimeout())
	if err != nil {
		return err
	}
	if !status.IsFound {
		return newNotFound("certificate " + e.resource)
	}
	notBefore, notAfter := time.Unix(status.NotBefore, 0), time.Unix(status.NotAfter, 0)
	if status.IsExpired { // Any window in the past will do.
		notAfter = f.config.Clock.Now().Truncate(24 * time.Hour).Add(-24 * time.Hour)
		notBefore = notAfter.Add(-24 * time.Hour)
	}
	e.response.RetryAfterSeconds = renewalPollSeconds
	return e.writeJSON(http.StatusOK, suggestRenewal(serial, notBefore, notAfter, &status.Status))
}

// suggestRenewal places each certificate's window inside a period: the middle third of its
// lifetime, or what the operator chose. Even clients that renew as soon as their window opens
// then turn one storm of issuance into an even rate of renewals.
func suggestRenewal(serial mtc.Serial, notBefore, notAfter time.Time, status *readerapi.SerialStatus) *acme.RenewalInfo {
	var info acme.RenewalInfo
	third := notAfter.Sub(notBefore) / 3
	start, end := notBefore.Add(third), notAfter.Add(-third)
	switch moved := status.RenewalWindow; {
	case status.Revoked: // A window in the past means "renew now".
		end = time.Unix(status.RevokedAt, 0).Add(-time.Hour)
		start = end.Add(-time.Hour)
	case moved != nil:
		start, end, info.ExplanationURL = time.Unix(moved.WindowStart, 0), time.Unix(moved.WindowEnd, 0), moved.ExplanationURL
	}
	periodSeconds := max(end.Unix()-start.Unix(), 1)
	widthSeconds := max(periodSeconds/windowsPerPeriod, 1)
	// Multiples of the golden ratio spread any range of consecutive serial numbers evenly.
	offsetSeconds, _ := bits.Mul64(uint64(serial)*0x9e3779b97f4a7c15, uint64(periodSeconds-widthSeconds+1))
	info.SuggestedWindow.Start = time.Unix(start.Unix()+int64(offsetSeconds), 0).UTC()
	info.SuggestedWindow.End = info.SuggestedWindow.Start.Add(time.Duration(widthSeconds) * time.Second)
	return &info
}

// findReplacedCertificate checks the "replaces" field of a new order (RFC 9773, Section 5), and returns
// the record of that certificate.
func (f *Frontend) findReplacedCertificate(e *exchange, order *shardapi.Order) (*issuanceRecord, error) {
	serial, err := f.parseCertificateID(order.Replaces)
	if err != nil {
		return nil, err
	}
	record, err := f.fetchIssuance(serial, e.getTimeout())
	if err != nil {
		return nil, err
	}
	if record == nil {
		return nil, newNotFound("certificate " + order.Replaces)
	}
	if record.Issuance != nil && record.Issuance.Account != order.Account {
		return nil, acme.NewProblem(acme.Unauthorized, `the certificate in "replaces" belongs to another account`)
	}
	identifiers, err := record.listIdentifiers()
	if err == nil && !slices.ContainsFunc(identifiers, func(old acme.Identifier) bool { return slices.Contains(order.Identifiers, old) }) {
		err = acme.NewProblem(acme.Malformed, `the certificate in "replaces" has none of the order's identifiers`)
	}
	return record, err
}
