package sequencer

import (
	"crypto/rand"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/asn1"
	"errors"
	"fmt"
	"maps"
	"math/big"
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
	// After each set of CRLs the leader pauses for minCRLPause and crlPauseFactor times as long as
	// that set took, so that a mass revocation does not occupy a core.
	minCRLPause    = 500 * time.Millisecond
	crlPauseFactor = 10
	// crlRetrySeconds is the age at which a set that lacks the CRLs of a CA is replaced.
	crlRetrySeconds = 10
)

// signedCRLs holds the DER CRL of each partition, for each CA whose key worked.
type signedCRLs struct {
	crlRecord
	scope      revocationScope
	partitions map[sequencerapi.CAIndex][][]byte
}

// advanceCRLs issues CRLs at the start of a leadership, after revocations, and periodically. The
// key signs only after the record with their number and contents is committed (I1).
func (l *leader) advanceCRLs() {
	signers := l.listSigningAuthorities()
	if len(signers) == 0 {
		return
	}
	if l.crls != nil && l.crls.scope.includes(&l.machine) {
		maxAge := int64(crlRefreshSeconds)
		if !hasEachDocument(signers, l.crls.partitions) {
			maxAge = crlRetrySeconds
		}
		if age := l.loop.Now().Unix() - l.crls.ThisUpdate; -maxClockSkewSeconds < age && age < maxAge {
			return
		}
	}
	l.startTask(&l.crlTask, "issue CRLs", func(finish func(error)) {
		startTime := l.loop.Monotonic()
		l.commitRevocationScope(finish, func(record crlRecord, scope revocationScope) {
			revocations, ranges := make(map[mtc.Serial]*sequencerapi.Revocation), scope.listRanges(l.machine.listExpiredSizes())
			l.visitRevocations(0, scope.nextEvent, func(revocation *sequencerapi.Revocation) { revocations[revocation.Serial] = revocation }, finish, func() {
				runOffLoop(l, func() (*signedCRLs, error) { return l.signCRLSet(signers, record, revocations, ranges) }, finish, func(signed *signedCRLs) {
					now := l.loop.Monotonic()
					signed.scope = scope
					if l.config.ReportCRLs != nil {
						l.config.ReportCRLs(record.Number, len(revocations), len(ranges))
					}
					l.crls, l.crlTask.notBefore = signed, now+minCRLPause+crlPauseFactor*min(now-startTime, time.Minute)
					finish(nil)
				})
			})
		})
	})
}

// signCRLSet runs off the loop. It returns an error only if it has the CRLs of none of signers.
func (l *leader) signCRLSet(signers []*authority, record crlRecord, revocations map[mtc.Serial]*sequencerapi.Revocation, ranges []mtc.SerialRange) (*signedCRLs, error) {
	signed := &signedCRLs{crlRecord: record, partitions: make(map[sequencerapi.CAIndex][][]byte)}
	var failures error
	for _, ca := range signers {
		if partitions, err := l.signCRLs(ca, record, revocations, ca.Index.ToPublicRanges(ranges)); err == nil {
			signed.partitions[ca.Index] = partitions
		} else {
			failures = errors.Join(failures, fmt.Errorf("CA %v: %w", ca.ID(), err))
		}
	}
	if len(signed.partitions) == 0 {
		return nil, failures
	}
	if failures != nil { // A token may refuse one CA's large CRL, and sign everything else.
		l.logger.Warn("issuing the CRLs of the other CAs only", "error", failures)
	}
	return signed, nil
}

// signCRLs runs off the loop.
func (l *leader) signCRLs(ca *authority, record crlRecord, revocations map[mtc.Serial]*sequencerapi.Revocation, ranges []mtc.SerialRange) ([][]byte, error) {
	var extensions []pkix.Extension
	if len(ranges) > 0 {
		// It is not critical, because other verifiers would then refuse the CRL for all certificates.
		value, err := asn1.Marshal(mtc.AppendSerialRanges(nil, ranges))
		if err != nil {
			return nil, err
		}
		extensions = append(extensions, pkix.Extension{Id: verify.OIDRevokedRanges, Value: value})
	}
	var entries [sequencerapi.CRLPartitionCount][]x509.RevocationListEntry
	for _, serial := range slices.Sorted(maps.Keys(revocations)) {
		if revocation := revocations[serial]; ca.Index.GetSerials().Contains(serial) && revocation.NotAfter+crlRetentionSeconds >= record.ThisUpdate {
			partition := revocation.GetCRLPartition()
			entries[partition] = append(entries[partition], x509.RevocationListEntry{
				SerialNumber:   new(big.Int).SetUint64(uint64(sequencerapi.ToPublicSerial(serial))),
				RevocationTime: time.Unix(revocation.RevokedAt, 0), ReasonCode: revocation.Reason,
			})
		}
	}
	var prefixURLs []string
	for _, baseURL := range append([]string{l.config.PrefixURL}, l.config.FormerPrefixURLs...) {
		prefixURLs = append(prefixURLs, ca.Index.FormatPrefixURL(baseURL, ca.ID()))
	}
	signed, thisUpdate := make([][]byte, len(entries)), time.Unix(record.ThisUpdate, 0)
	for partition := range entries {
		distributionPoint, err := marshalDistributionPoint(prefixURLs, partition)
		if err != nil {
			return nil, err
		}
		if signed[partition], err = x509.CreateRevocationList(rand.Reader, &x509.RevocationList{
			Number: new(big.Int).SetUint64(record.Number), ThisUpdate: thisUpdate, NextUpdate: thisUpdate.Add(crlValidity),
			RevokedCertificateEntries: entries[partition], ExtraExtensions: append([]pkix.Extension{distributionPoint}, extensions...),
		}, ca.parsed, ca.key); err != nil {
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
