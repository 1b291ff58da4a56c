package simulation

import (
	"crypto/sha256"
	"fmt"
	"maps"
	"slices"
	"time"

	"heliotrope.example/mtca/internal/sim/simenv"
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
	// The sequencer needs admissionMargin until the deadline to log an entry, and signingMargin to sign it.
	admissionMargin, signingMargin = 5 * time.Minute, 2 * time.Minute
	// maxTimestampAge is that of the oldest frontend's timestamp that a shard accepts.
	maxTimestampAge = 5 * time.Minute
	// clockReadDelay exceeds the sequencer's tick, at which it retries reading an unconfirmed clock.
	clockReadDelay = 200 * time.Millisecond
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

// signingWindow is the time in which a leader signs the entries in [start, end) for the first time, and reads its clock.
type signingWindow struct {
	start, end uint64
	closedAt   time.Time // in true time; the present while the window is open
	// process has run with a confirmed clock from the elapsed time activeSince.
	process     *simenv.Process
	activeSince time.Duration
}

// leadership is one term of one process.
type leadership struct {
	process *simenv.Process
	term    uint64
}

// openSigningWindow is called when n signs a checkpoint. Entries with a batch record need no further evidence of their time.
func (a *auditor) openSigningWindow(n *node, size uint64) {
	signer := leadership{n.Process(), n.replica.Status().Term}
	window := &signingWindow{end: size, closedAt: a.Now(), process: signer.process, activeSince: a.Elapsed()}
	if previous := a.lastWindows[signer]; previous != nil {
		if window.start = previous.end; size <= previous.end {
			window.start = previous.start
		}
	}
	for _, replica := range a.sequencers.nodes {
		window.start = max(window.start, replica.sequencer.Status().CertifiedSize)
	}
	a.lastWindows[signer], a.windows, a.openWindows = window, append(a.windows, window), append(a.openWindows, window)
}

// observeSigningWindows runs between all events. It closes a window once its process has ended, or has had time to read its clock.
func (a *auditor) observeSigningWindows() {
	for _, n := range a.sequencers.nodes {
		a.maxWorkLatency = max(a.maxWorkLatency, n.WorkLatency)
	}
	a.openWindows = slices.DeleteFunc(a.openWindows, func(window *signingWindow) bool {
		if !window.process.IsAlive() {
			return true
		}
		if window.closedAt = a.Now(); window.process.IsPaused() || window.process.CheckClock() != nil {
			window.activeSince = a.Elapsed()
		}
		return a.Elapsed()-window.activeSince > a.maxWorkLatency+clockReadDelay
	})
}

// computeEarliestDeadline allows for the oldest timestamp that a shard accepts.
func (e *expectation) computeEarliestDeadline() time.Time {
	return e.startTime.Add(caaLifetime - maxTimestampAge - timeTolerance)
}

func selectEarliest(times ...time.Time) time.Time { return slices.MinFunc(times, time.Time.Compare) }

// recordFailed is called when a client learns that an order has failed, which only a long outage justifies.
func (a *auditor) recordFailed(order *expectation) {
	if order.serial != 0 || order.outageCount == a.outageCount {
		a.report("I5", "%s failed without a long outage, or after it had serial %d", order.name, order.serial)
	}
	if !order.hasFailed {
		a.counts["failed entry"]++
		a.checkFailureCause(order)
	}
	order.hasFailed = true
}

// checkFailureCause accepts only the causes in docs/design/log.md, Deadlines.
func (a *auditor) checkFailureCause(order *expectation) {
	switch entry := order.submission; {
	case entry == nil:
		if a.Now().Before(order.computeEarliestDeadline()) {
			a.report("I5", "%s started at %v, and failed without an entry at %v", order.name, order.startTime, a.Now())
		}
	case entry.loggedSerial == 0:
		a.report("I5", "%s failed before the sequencer reported the outcome of its entry", order.name)
	case entry.isNull:
		loggedBy := a.signingTimes[entry.loggedSerial.Index()]
		if !entry.acknowledgedAt.IsZero() {
			loggedBy = selectEarliest(loggedBy, entry.acknowledgedAt)
		}
		if order.outageCount >= 0 && entry.sentDeadline.After(loggedBy.Add(admissionMargin+timeTolerance)) {
			a.report("I5", "%s became a null entry by %v, with the deadline %v", order.name, loggedBy, entry.sentDeadline)
		}
	case entry.notAfter.After(a.Now().Add(timeTolerance)) && (!entry.isWithheld || !a.mayBeLate(entry)):
		a.report("I5", "%s failed, although index %d was signed in time and has not expired", order.name, entry.loggedSerial.Index())
	}
}

// mayBeLate reports whether a leader had to sign entry near or after the deadline of an entry in its run.
func (a *auditor) mayBeLate(entry *submission) bool {
	deadline, index := entry.sentDeadline, entry.loggedSerial.Index()
	for _, other := range slices.Concat(entry.runs...) {
		if !other.isNull {
			deadline = selectEarliest(deadline, other.sentDeadline)
		}
	}
	return slices.ContainsFunc(a.windows, func(window *signingWindow) bool {
		return window.start <= index && index < window.end && deadline.Before(window.closedAt.Add(signingMargin+timeTolerance))
	})
}

// checkRevocations requires a late entry and a failed order for each revocation, because no client requests one.
func (a *auditor) checkRevocations() {
	for _, serial := range slices.Sorted(maps.Keys(a.revoked)) {
		if entry := a.outcomes[serial]; entry == nil || entry.isNull || !entry.hasFailed || !a.mayBeLate(entry) {
			a.report("revocation", "index %d is revoked, but is not a late entry of a failed order", serial.Index())
		}
	}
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
