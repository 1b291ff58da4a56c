package sequencer

import (
	"crypto/x509/pkix"
	"encoding/asn1"
	"fmt"
	"slices"
	"time"

	"golang.org/x/crypto/cryptobyte"
	cryptobyteasn1 "golang.org/x/crypto/cryptobyte/asn1"

	"heliotrope.example/mtca/internal/sequencer/sequencerapi"
	"heliotrope.example/mtca/mtc"
	"heliotrope.example/mtca/verify"
)

const (
	crlValidity       = 4 * 24 * time.Hour
	crlRefreshSeconds = 6 * 60 * 60
	// crlRetentionSeconds is how long CRLs list an expired certificate. It exceeds crlRefreshSeconds,
	// so one scheduled CRL beyond the expiry lists it (RFC 5280, Section 3.3).
	crlRetentionSeconds = daySeconds
	// After each set of CRLs the leader pauses for minCRLPause and about ten times that set's CPU time, so that a mass
	// revocation does not occupy a core. The size gives that time, because the elapsed time includes every stall.
	minCRLPause     = 500 * time.Millisecond
	crlPausePerByte = 200 * time.Nanosecond
	// crlIdleTimeout is how long a superseded set is kept after its replacement or its last fetch.
	crlIdleTimeout = 5 * time.Second
)

// signedCRLs holds the DER CRL of each partition.
type signedCRLs struct {
	crlRecord
	lastUseTime time.Duration
	scope       revocationScope
	partitions  [sequencerapi.CRLPartitionCount][]byte
}

// crlEntries holds the single revocations below nextEvent. It belongs to the running task.
type crlEntries struct {
	partitions [sequencerapi.CRLPartitionCount][]crlEntry
	nextEvent  sequencerapi.EventPosition
}

func (l *leader) addCRLEntry(revocation *sequencerapi.Revocation) {
	partition := &l.crlEntries.partitions[sequencerapi.SelectCRLPartition(time.Unix(revocation.NotAfter, 0))]
	revokedAt := l.machine.events.GetRevocationTime(revocation.Serial, revocation.RevokedAt)
	*partition = append(*partition, crlEntry{revocation.Serial, revokedAt, revocation.NotAfter, revocation.Reason})
}

// advanceCRLs issues CRLs at the start of a leadership, after revocations, and periodically. The
// key signs only after the record with their number and contents is committed (I1).
func (l *leader) advanceCRLs() {
	if l.crls != nil && l.crls.Number >= l.check.minCRLNumber && l.crls.scope.includes(&l.machine) {
		if age := l.loop.Now().Unix() - l.crls.ThisUpdate; -maxClockSkewSeconds < age && age < crlRefreshSeconds {
			return
		}
	}
	l.startTask(&l.crlTask, "issue CRLs", func(finish func(error)) {
		l.commitRevocationScope(finish, func(record crlRecord, scope revocationScope) {
			l.visitRevocations(l.crlEntries.nextEvent, scope.nextEvent, l.addCRLEntry, finish, func() {
				l.crlEntries.nextEvent = scope.nextEvent
				expired, unknown := l.machine.listExpiredSizes(), l.machine.listUnknownRanges(record.ThisUpdate)
				runOffLoop(l, func() (*signedCRLs, error) {
					return l.signCRLs(record, mergeSerialRanges(append(unknown, scope.listRanges(expired)...)), expired)
				}, finish, func(signed *signedCRLs) {
					now := l.loop.Monotonic()
					signed.scope = scope
					l.supersedeCRLs(now)
					l.crls, l.crlTask.notBefore = signed, now+minCRLPause
					for _, crl := range signed.partitions {
						l.crlTask.notBefore += time.Duration(len(crl)) * crlPausePerByte
					}
					finish(nil)
				})
			})
		})
	})
}

// supersedeCRLs keeps the current set for readers that have yet to finish it, and drops idle sets.
func (l *leader) supersedeCRLs(now time.Duration) {
	l.supersededCRLs = slices.DeleteFunc(l.supersededCRLs, func(set *signedCRLs) bool { return now-set.lastUseTime > crlIdleTimeout })
	if l.crls != nil {
		l.crls.lastUseTime = now
		l.supersededCRLs = append(l.supersededCRLs, l.crls)
	}
}

// findCRLs returns the set with number, or nil, and restarts its idle timeout.
func (l *leader) findCRLs(number uint64) *signedCRLs {
	for _, set := range append([]*signedCRLs{l.crls}, l.supersededCRLs...) {
		if set != nil && set.Number == number {
			set.lastUseTime = l.loop.Monotonic()
			return set
		}
	}
	return nil
}

// listUnknownRanges returns the entries whose revocations are deleted although their landmark has not expired at a Unix
// time, because the clocks were set back. A CRL cannot say that a status is unknown, so it lists them as revoked.
func (m *machine) listUnknownRanges(now int64) (ranges []mtc.SerialRange) {
	for i, size := range m.listExpiredSizes() {
		logNumber := uint16(i + 1)
		start := max(mtc.NewSerial(logNumber, m.events.FindExpiredLandmark(logNumber, now).Size), mtc.NewSerial(1, m.initialLog.Size))
		if end := mtc.NewSerial(logNumber, size); start < end {
			ranges = append(ranges, mtc.SerialRange{Start: start, End: end})
		}
	}
	return ranges
}

// signCRLs runs off the loop.
func (l *leader) signCRLs(record crlRecord, ranges []mtc.SerialRange, expired verify.ExpiredSizes) (*signedCRLs, error) {
	var extensions []pkix.Extension
	if len(ranges) > 0 {
		// It is not critical, because other verifiers would then refuse the CRL for all certificates.
		value, err := asn1.Marshal(mtc.AppendSerialRanges(nil, ranges))
		if err != nil {
			return nil, err
		}
		extensions = append(extensions, pkix.Extension{Id: verify.OIDRevokedRanges, Value: value})
	}
	signed, entries := &signedCRLs{crlRecord: record}, &l.crlEntries.partitions
	for partition := range entries {
		distributionPoint, err := marshalDistributionPoint(append([]string{l.config.PrefixURL}, l.config.FormerPrefixURLs...), partition)
		if err != nil {
			return nil, err
		}
		entries[partition] = compactCRLEntries(entries[partition], expired)
		signed.partitions[partition], err = createCRL(l.certificate, l.config.Key, record, entries[partition], append([]pkix.Extension{distributionPoint}, extensions...))
		if err != nil {
			return nil, fmt.Errorf("signing the CRL of partition %d: %w", partition, err)
		}
	}
	return signed, nil
}

// marshalDistributionPoint returns an issuingDistributionPoint extension with the URL of
// partition under each of prefixURLs, and onlyContainsUserCerts (RFC 5280, Section 5.2.5).
func marshalDistributionPoint(prefixURLs []string, partition int) (pkix.Extension, error) {
	var builder cryptobyte.Builder
	builder.AddASN1(cryptobyteasn1.SEQUENCE, func(point *cryptobyte.Builder) {
		point.AddASN1(cryptobyteasn1.Tag(0).ContextSpecific().Constructed(), func(name *cryptobyte.Builder) {
			name.AddASN1(cryptobyteasn1.Tag(0).ContextSpecific().Constructed(), func(fullName *cryptobyte.Builder) {
				for _, prefixURL := range prefixURLs {
					url := sequencerapi.FormatCRLURL(prefixURL, partition)
					fullName.AddASN1(cryptobyteasn1.Tag(6).ContextSpecific(), func(uri *cryptobyte.Builder) { uri.AddBytes([]byte(url)) })
				}
			})
		})
		point.AddASN1(cryptobyteasn1.Tag(1).ContextSpecific(), func(flag *cryptobyte.Builder) { flag.AddUint8(0xff) })
	})
	value, err := builder.Bytes()
	return pkix.Extension{Id: asn1.ObjectIdentifier{2, 5, 29, 28}, Critical: true, Value: value}, err
}
