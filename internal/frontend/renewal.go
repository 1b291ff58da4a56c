package frontend

import (
	"bytes"
	"encoding/base64"
	"encoding/binary"
	"math/bits"
	"math/rand/v2"
	"net/http"
	"strings"
	"time"

	"heliotrope.example/mtca/internal/acme"
	"heliotrope.example/mtca/internal/api/readerapi"
	"heliotrope.example/mtca/internal/api/sequencerapi"
	"heliotrope.example/mtca/mtc"
)

const (
	// maxRenewalPollSeconds bounds how late a client learns of a moved window. Each Retry-After is random
	// from minRenewalPollSeconds, so that the clients of one storm do not keep polling together.
	minRenewalPollSeconds = 2 * 60 * 60
	maxRenewalPollSeconds = 3 * 60 * 60
	// minWindowSeconds is the shortest window that Caddy's ACME library accepts.
	minWindowSeconds = 2
)

// fetchByCertificateID returns the record of the certificate that an RFC 9773 identifier names. Its status may be stale.
func (f *Frontend) fetchByCertificateID(e *exchange, id string) (*issuanceRecord, error) {
	keyText, serialText, _ := strings.Cut(id, ".")
	keyID, keyError := base64.RawURLEncoding.DecodeString(keyText)
	serialBytes, serialError := base64.RawURLEncoding.DecodeString(serialText)
	if keyError != nil || serialError != nil || len(keyID) == 0 || len(serialBytes) == 0 || len(id) > 128 {
		return nil, acme.NewProblem(acme.Malformed, "certificate identifier %.128q is not two base64url values joined by a period", id)
	}
	serialBytes = bytes.TrimLeft(serialBytes, "\x00")
	var serial [8]byte
	if len(serialBytes) > len(serial) {
		return nil, newNotFound("certificate " + id)
	}
	ca, err := f.findCertificateIssuer(mtc.TrustAnchorID(keyID), id)
	if err != nil {
		return nil, err
	}
	copy(serial[len(serial)-len(serialBytes):], serialBytes)
	record, err := f.fetchRecord(ca, mtc.Serial(binary.BigEndian.Uint64(serial[:])), e.getTimeout())
	if err == nil && (record == nil || record.IsUnverified) {
		return nil, newNotFound("certificate " + id)
	}
	return record, err
}

// serveRenewalInfo implements RFC 9773, Section 4.
func (f *Frontend) serveRenewalInfo(e *exchange) error {
	record, err := f.fetchByCertificateID(e, e.resource)
	if err != nil {
		return err
	}
	if record.Status.IsStale {
		return errStaleStatus
	}
	e.response.RetryAfterSeconds = minRenewalPollSeconds + rand.IntN(maxRenewalPollSeconds-minRenewalPollSeconds+1)
	return e.writeEncoded(http.StatusOK, suggestRenewal(record.Serial, record.Status).AppendJSON(e.response.BorrowBuffer()))
}

// suggestRenewal places each certificate's window inside a period: the middle third of its
// lifetime, or what the operator chose. Even clients that renew as soon as their window opens
// then turn one storm of issuance into an even rate of renewals.
func suggestRenewal(serial mtc.Serial, status *readerapi.SerialStatus) *acme.RenewalInfo {
	var info acme.RenewalInfo
	notBefore, notAfter := time.Unix(status.Entry.NotBefore, 0), time.Unix(status.Entry.NotAfter, 0)
	third := notAfter.Sub(notBefore) / 3
	start, end := notBefore.Add(third), notAfter.Add(-third)
	limit := sequencerapi.ComputeRenewalLimit(notBefore, notAfter)
	if moved := status.RenewalWindow; moved != nil && (moved.WindowStart < limit || status.Revoked) {
		start, end = time.Unix(moved.WindowStart, 0), time.Unix(min(moved.WindowEnd, limit), 0)
		info.ExplanationURL = moved.ExplanationURL
	}
	if status.Revoked { // A window in the past means "renew now".
		end = time.Unix(status.RevokedAt, 0).Add(-time.Hour)
		start = end.Add(-time.Hour)
	}
	periodSeconds := max(end.Unix()-start.Unix(), minWindowSeconds)
	widthSeconds := max(periodSeconds/sequencerapi.WindowsPerPeriod, minWindowSeconds)
	// Multiples of the golden ratio spread any range of consecutive serial numbers evenly.
	offsetSeconds, _ := bits.Mul64(uint64(serial)*0x9e3779b97f4a7c15, uint64(periodSeconds-widthSeconds+1))
	info.SuggestedWindow.Start = time.Unix(start.Unix()+int64(offsetSeconds), 0).UTC()
	info.SuggestedWindow.End = info.SuggestedWindow.Start.Add(time.Duration(widthSeconds) * time.Second)
	return &info
}
