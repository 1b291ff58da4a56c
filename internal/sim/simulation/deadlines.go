package simulation

import (
	"crypto/sha256"
	"fmt"
	"time"

	"heliotrope.example/mtca/mtc"
)

const (
	backdate      = time.Hour
	entryLifetime = day
	// caaLifetime and maxBackdate are those of the Baseline Requirements and of Chrome's policy.
	caaLifetime = 8 * time.Hour
	maxBackdate = day
	// validationLifetime is that of an authorization and the reserve for signing.
	validationLifetime = 8*time.Hour + 10*time.Minute
	maxLifetime        = 7 * day
)

// offeredEntry is a log entry that a client has built.
type offeredEntry struct {
	*expectation
	notBefore, notAfter time.Time
	// deadline is the true time at which its validation or CAA check expires.
	deadline time.Time
}

// makeEntry returns a log entry that no other call returns, and tells the auditor whose it is.
func (c *cluster) makeEntry(offered offeredEntry) []byte {
	offered.notBefore, offered.notAfter = offered.notBefore.Truncate(time.Second), offered.notAfter.Truncate(time.Second)
	entry := requireValue((&mtc.TBSEntry{
		Issuer: mtc.MarshalIssuerName(c.ca.verifier.ID()), NotBefore: offered.notBefore, NotAfter: offered.notAfter,
		PublicKeyAlgorithm: []byte{0x30, 0x05, 0x06, 0x03, 0x2b, 0x65, 0x70}, // Ed25519
		PublicKeyInfoHash:  sha256.Sum256(fmt.Append(nil, len(c.audit.entries))),
	}).Marshal())
	c.audit.entries[string(entry)] = offered
	return entry
}

// recordSignedSize notes the true time of the CA's first signature over each entry below size.
func (a *auditor) recordSignedSize(size uint64) {
	for uint64(len(a.signingTimes)) < size {
		a.signingTimes = append(a.signingTimes, a.Now())
	}
}

// recordFailed is called when a client learns that an order has failed, which only a long outage justifies.
func (a *auditor) recordFailed(order *expectation) {
	if order.serial != 0 || order.outageCount == a.outageCount || order.outageCount >= 0 && !a.mayHaveExpired(order) {
		a.report("I5", "%s failed without a long outage, or after it had serial %d", order.name, order.serial)
	}
	if !order.hasFailed {
		a.counts["failed entry"]++
	}
	order.hasFailed = true
}

// mayHaveExpired reports whether the deadline of order may be near, or that of an entry with which it may share a run.
func (a *auditor) mayHaveExpired(order *expectation) bool {
	const margin = 20 * time.Minute // the signing reserve, and the age of a timestamp that a shard accepts
	limit := a.Now().Add(margin)
	for _, entry := range a.entries {
		if entry.serial == 0 && entry.outageCount >= 0 && entry.deadline.Before(limit) && entry.deadline.After(order.startTime) {
			return true
		}
	}
	return order.startTime.Add(caaLifetime).Before(limit)
}

// checkTimes checks the entry at index of the final log against the true time of its first signature.
func (a *auditor) checkTimes(index int, entry offeredEntry) {
	signedAt := a.signingTimes[index]
	if entry.notBefore.After(signedAt) || entry.notAfter.Sub(entry.notBefore) >= maxLifetime {
		a.report("validity", "index %d is valid from %v to %v, and was signed at %v", index, entry.notBefore, entry.notAfter, signedAt)
	}
	isLate := signedAt.After(entry.deadline) || signedAt.Sub(entry.notBefore) > maxBackdate
	// The revocation of an expired certificate is deleted.
	isUsable := !a.revoked[mtc.NewSerial(1, uint64(index))] && entry.notAfter.Add(-timeTolerance).After(a.Now())
	switch {
	case isLate && entry.serial != 0:
		a.report("deadline", "%s is valid, but was signed at %v, with the deadline %v and notBefore %v", entry.name, signedAt, entry.deadline, entry.notBefore)
	case isLate && isUsable:
		a.report("deadline", "index %d is not revoked, but was signed at %v, with the deadline %v", index, signedAt, entry.deadline)
	case entry.serial == 0 && !entry.isAtRisk && (isUsable || !entry.hasFailed):
		a.report("I5", "index %d holds an entry of %+v, which is not valid", index, entry.expectation)
	case isLate:
		a.counts["late entry"]++
	}
}

// checkTimestamp reports a time that the CA has committed to, if it is in the future.
func (a *auditor) checkTimestamp(name string, timestamp time.Time) {
	if lead := timestamp.Sub(a.Now()); lead > timeTolerance {
		a.report("timestamp", "the time of %s is %v ahead", name, lead)
	}
}
