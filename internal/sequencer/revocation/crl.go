package revocation

import (
	"crypto/x509/pkix"
	"encoding/asn1"
	"fmt"
	"time"

	"golang.org/x/crypto/cryptobyte"
	cryptobyteasn1 "golang.org/x/crypto/cryptobyte/asn1"

	"heliotrope.example/mtca/internal/api/sequencerapi"
	"heliotrope.example/mtca/internal/der"
	"heliotrope.example/mtca/internal/logstore"
	"heliotrope.example/mtca/internal/rpc"
	"heliotrope.example/mtca/internal/sequencer/leadertask"
	"heliotrope.example/mtca/internal/sequencer/state"
	"heliotrope.example/mtca/mtc"
	"heliotrope.example/mtca/verify"
)

const (
	crlValidity       = 4 * 24 * time.Hour
	crlRefreshSeconds = 6 * 60 * 60
	// crlRetentionSeconds is how long CRLs list an expired certificate. It exceeds crlRefreshSeconds,
	// so one scheduled CRL beyond the expiry lists it (RFC 5280, Section 3.3).
	crlRetentionSeconds = state.DaySeconds
	// After each set of CRLs the leader pauses for minCRLPause and about ten times that set's CPU time, so that a mass
	// revocation does not occupy a core. The size gives that time, because the elapsed time includes every stall.
	minCRLPause     = 500 * time.Millisecond
	crlPausePerByte = 200 * time.Nanosecond
	// crlIdleTimeout is how long a superseded set is kept after its replacement or its last fetch.
	crlIdleTimeout = 5 * time.Second
	// rangeRetrySeconds replaces crlRefreshSeconds after the entries of a revoked range could not be read.
	rangeRetrySeconds = 10
)

// CRLPublisher issues the CRLs of all partitions together.
type CRLPublisher struct {
	*Config
	task      leadertask.Task
	transfers transferCache

	// entries contains the single revocations below nextEvent, by partition. It belongs to the running task.
	entries   [sequencerapi.CRLPartitionCount][]crlEntry
	nextEvent sequencerapi.EventPosition
	ranges    rangeReader
	// hasUnreadRanges describes the current CRLs.
	hasUnreadRanges bool
}

// NewCRLPublisher returns a publisher without CRLs.
func NewCRLPublisher(config *Config) *CRLPublisher {
	return &CRLPublisher{Config: config, transfers: transferCache{partBytes: config.PartBytes, idleTimeout: crlIdleTimeout, keepsUnreadSets: true}}
}

// GetNumber returns the number of the current CRLs, or 0.
func (p *CRLPublisher) GetNumber() uint64 { return p.transfers.current.Number }

// ReadPart returns a part of a CRL that is current, or was until recently.
func (p *CRLPublisher) ReadPart(request *sequencerapi.CRLRequest) (*sequencerapi.CRLReply, error) {
	part := p.transfers.readPart(request.Number, int(request.Partition), request.Offset, p.Loop.Monotonic())
	if part == nil {
		return nil, fmt.Errorf("%w: partition %d of CRL number %d is not current", rpc.ErrRejected, request.Partition, request.Number)
	}
	return part, nil
}

// IssueIfDue issues CRLs of at least minNumber at the start of a leadership, after revocations, and periodically.
func (p *CRLPublisher) IssueIfDue(minNumber uint64) {
	current := &p.transfers.current
	age := p.Loop.Now().Unix() - current.ThisUpdate
	if current.Number >= minNumber && current.scope.Includes(p.State) && -state.MaxClockSkewSeconds < age && age < crlRefreshSeconds &&
		(!p.hasUnreadRanges || age < rangeRetrySeconds) {
		return
	}
	p.StartTask(&p.task, "issue CRLs", func(finish func(error)) {
		p.commitScope(minNumber, finish, func(record state.CRLRecord, scope state.RevocationScope) {
			add := func(event *sequencerapi.Event) { p.addEntry(p.State.GetEvents().ResolveRevocation(event)) }
			p.visitRevocations(p.nextEvent, scope.NextEvent, add, finish, func() {
				p.nextEvent = scope.NextEvent
				expired, unknown, events := p.State.ListExpiredSizes(), p.State.ListUnknownRanges(record.ThisUpdate), p.State.GetEvents()
				members := listRangeMembers(p.State, scope.RevokedRanges, record.ThisUpdate)
				members.hasDeletedRevocations = len(unknown) > 0
				var readError error
				leadertask.RunOffLoop(p.Runner, func() ([][]byte, error) {
					sets, entryCount := assignSets(scope.SetEvents, record.ThisUpdate, maxSetCRLEntries)
					readError = p.ranges.addEntries(&sets, &members, maxSetCRLEntries-entryCount)
					return p.signCRLs(record, append(unknown, scope.ListRanges(expired)...), &sets, expired, events)
				}, finish, func(crls [][]byte) {
					if p.hasUnreadRanges = readError != nil; p.hasUnreadRanges {
						p.Logger.Warn("reading the entries of a revoked range failed, so the CRLs list it in a critical extension", "error", readError)
					}
					now, pause := p.Loop.Monotonic(), minCRLPause
					for _, crl := range crls {
						pause += time.Duration(len(crl)) * crlPausePerByte
					}
					if p.OnCRLsSigned != nil {
						p.OnCRLsSigned(record.Number, crls)
					}
					p.transfers.publish(documentSet{CRLRecord: record, scope: scope, documents: crls}, now)
					p.task.PauseUntil(now + pause)
					finish(nil)
				})
			})
		})
	})
}

func (p *CRLPublisher) addEntry(revocation *sequencerapi.Revocation) {
	partition := &p.entries[sequencerapi.SelectCRLPartition(time.Unix(revocation.NotAfter, 0))]
	*partition = append(*partition, crlEntry{revocation.Serial, revocation.RevokedAt, revocation.NotAfter, revocation.Reason})
}

// signCRLs runs off the loop.
func (p *CRLPublisher) signCRLs(record state.CRLRecord, ranges []mtc.SerialRange, sets *[sequencerapi.CRLPartitionCount]partitionSets,
	expired verify.ExpiredSizes, events *logstore.EventIndex,
) ([][]byte, error) {
	crls, entries := make([][]byte, len(p.entries)), &p.entries
	for partition := range entries {
		distributionPoint, err := marshalDistributionPoint(p.PrefixURLs, partition)
		if err != nil {
			return nil, err
		}
		extensions := []pkix.Extension{distributionPoint}
		if merged := sets[partition].mergeRanges(ranges); len(merged) > 0 {
			extensions = append(extensions, marshalRevokedRanges(merged, sets[partition].omitsRanges || len(sets[partition].rangeSets) > 0))
		}
		entries[partition] = compactCRLEntries(entries[partition], expired)
		for i := range entries[partition] {
			entry := &entries[partition][i]
			entry.revokedAt, entry.reason = events.PreferRepeatedRevocation(entry.serial, entry.revokedAt, entry.reason)
		}
		crls[partition], err = createCRL(p.Certificate, p.Key, record, sets[partition].mergeEntries(entries[partition], events), extensions)
		if err != nil {
			return nil, fmt.Errorf("signing the CRL of partition %d: %w", partition, err)
		}
	}
	return crls, nil
}

// marshalRevokedRanges returns an extension that is critical if the entries omit one of its certificates. A verifier that does
// not know it must then reject the CRL (RFC 5280, Section 5.2), instead of accepting that certificate.
func marshalRevokedRanges(ranges []mtc.SerialRange, isCritical bool) pkix.Extension {
	const maxHeaderSize, rangeSize = 6, 16
	value := der.AppendHeader(make([]byte, 0, maxHeaderSize+len(ranges)*rangeSize), cryptobyteasn1.OCTET_STRING, len(ranges)*rangeSize)
	return pkix.Extension{Id: verify.OIDRevokedRanges, Critical: isCritical, Value: mtc.AppendSerialRanges(value, ranges)}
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
