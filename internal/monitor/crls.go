package monitor

import (
	"context"
	"crypto/x509"
	"errors"
	"fmt"
	"math"
	"slices"
	"sort"
	"strings"
	"time"

	"heliotrope.example/mtca/internal/api/sequencerapi"
	"heliotrope.example/mtca/mtc"
	"heliotrope.example/mtca/verify"
)

const (
	// crlInterval is the time between two downloads of correct CRLs, which are far larger than the revocation list.
	crlInterval = time.Hour
	// crlRetryInterval applies after a problem.
	crlRetryInterval = time.Minute
	// maxCRLSize allows 6 million entries. Parsing takes about 20 times as much memory.
	maxCRLSize = 256 << 20
	// maxMissingSamples bounds the entries that are read to find whether the serial numbers that the CRLs omit have expired.
	maxMissingSamples = 64
)

// crlAudit is the state between two checks of the CRLs.
type crlAudit struct {
	dueTime time.Time
	// earlierList is the list of the last successful check, or of an earlier run. It may be nil.
	earlierList *signedList
}

func (c *crlAudit) isDue() bool { return !time.Now().Before(c.dueTime) }

// crlSet summarizes the CRLs of all partitions. Readers may serve them from different sets, so each has its own number.
type crlSet struct {
	serials              verify.SerialSet
	ranges               [][]mtc.SerialRange // by partition; the CA lists them in ascending order
	minNumber, maxNumber uint64
}

// checkCRLs compares the CRLs with the revocation list. The CA numbers both from one counter, so the document with the
// higher number must have the other's revocations. After MaxLag, the CRLs must have them whatever their number.
func (a *statementAuditor) checkCRLs(ctx context.Context) error {
	a.crls.dueTime = time.Now().Add(crlRetryInterval)
	crls, err := a.fetchCRLs(ctx)
	if err != nil {
		return err
	}
	if serial, found := findMissingSerial(&crls.serials, a.list.Serials, a.list.Expired, a.list.Ranges...); found && crls.maxNumber < a.list.Number {
		return &problem{kind: KindInvalidRevocations, err: fmt.Errorf("a CRL revokes %s, but the later revocation list %d does not", serial.Describe(), a.list.Number)}
	}
	for _, list := range []*signedList{a.list, a.crls.earlierList} {
		if list != nil && (list.Number < crls.minNumber || a.readCAClock().Sub(list.Time) > a.monitor.config.MaxLag) {
			if err := a.findOmission(ctx, crls, list); err != nil {
				return &problem{kind: KindInvalidRevocations, err: fmt.Errorf("revocation list %d revokes %w", list.Number, err)}
			}
			break
		}
	}
	a.crls = crlAudit{dueTime: time.Now().Add(crlInterval), earlierList: a.list}
	return nil
}

func (a *statementAuditor) fetchCRLs(ctx context.Context) (*crlSet, error) {
	crls, client := &crlSet{minNumber: math.MaxUint64}, a.monitor.sources[0][0].client
	for partition := range sequencerapi.CRLPartitionCount {
		der, err := retryRequest(ctx, func() ([]byte, error) { return client.FetchCRL(ctx, partition, maxCRLSize) })
		if err != nil {
			return nil, &problem{kind: KindUnavailable, err: err}
		}
		nextUpdate, err := crls.addCRL(a.monitor.config.Policy, der, partition)
		if err != nil {
			return nil, &problem{kind: KindInvalidRevocations, err: fmt.Errorf("CRL %d: %w", partition, err)}
		}
		if time.Now().After(nextUpdate) || a.list.Time.After(nextUpdate) {
			return nil, &problem{kind: KindLagging, err: fmt.Errorf("CRL %d has the nextUpdate %s, so verifiers reject it", partition, nextUpdate.UTC().Format(time.RFC3339))}
		}
	}
	return crls, nil
}

func (s *crlSet) addCRL(policy *verify.Policy, der []byte, partition int) (nextUpdate time.Time, _ error) {
	crl, err := x509.ParseRevocationList(der)
	if err != nil {
		return time.Time{}, err
	}
	urls, scopeErr := verify.FindCRLScope(crl.Extensions)
	ranges, rangesErr := verify.FindRevokedRanges(crl)
	if err := errors.Join(verify.CheckCRLSignature(policy.CAVerifier(), crl), scopeErr, rangesErr); err != nil {
		return time.Time{}, err
	}
	suffix := fmt.Sprintf("/crl/%d.crl", partition)
	if len(urls) > 0 && !slices.ContainsFunc(urls, func(url string) bool { return strings.HasSuffix(url, suffix) }) {
		return time.Time{}, fmt.Errorf("it covers the certificates that name %q, expected a URL that ends in %s", urls, suffix)
	}
	if crl.Number == nil || !crl.Number.IsUint64() {
		return time.Time{}, fmt.Errorf("its number is %v, expected one of 64 bits", crl.Number)
	}
	s.ranges = append(s.ranges, ranges)
	s.minNumber, s.maxNumber = min(s.minNumber, crl.Number.Uint64()), max(s.maxNumber, crl.Number.Uint64())
	for _, entry := range crl.RevokedCertificateEntries {
		if entry.SerialNumber.IsUint64() {
			s.serials.Add(mtc.Serial(entry.SerialNumber.Uint64()))
		}
	}
	return crl.NextUpdate, nil
}

// hasRangeWith reports whether a range of any CRL contains serial.
func (s *crlSet) hasRangeWith(serial mtc.Serial) bool {
	return slices.ContainsFunc(s.ranges, func(ranges []mtc.SerialRange) bool {
		index := sort.Search(len(ranges), func(i int) bool { return ranges[i].End > serial })
		return index < len(ranges) && ranges[index].Contains(serial)
	})
}

// findOmission describes an unexpired revocation of list that crls omit, or returns nil. CRLs drop a certificate
// days before the list does, so only its entry shows whether it may be missing.
func (a *statementAuditor) findOmission(ctx context.Context, crls *crlSet, list *signedList) error {
	now := a.readCAClock()
	expired := make(verify.ExpiredSizes, len(a.list.Landmarks))
	copy(expired, a.list.Expired)
	for index := range expired {
		expired[index] = max(expired[index], a.list.Landmarks.SelectActive(uint16(index+1), now)[0].Size)
	}
	for partition, ranges := range crls.ranges {
		if revoked, found := findMissingRange(list.Ranges, ranges, expired); found {
			return fmt.Errorf("the range from %s to before %s, but CRL %d does not", revoked.Start.Describe(), revoked.End.Describe(), partition)
		}
	}
	missing, followers, sampleCount := list.Serials.Subtract(&crls.serials), a.monitor.sources[0], 0
	missing.RemoveExpired(expired)
	for serial := range missing.Backward() {
		if crls.hasRangeWith(serial) { // A large set is listed as ranges.
			continue
		}
		offset := int(serial.LogNumber()) - int(a.monitor.firstLogNumber)
		if sampleCount++; sampleCount > maxMissingSamples || offset < 0 {
			break
		}
		if offset >= len(followers) || followers[offset].checkpoint == nil || serial.Index() >= followers[offset].checkpoint.Size {
			continue
		}
		f := followers[offset]
		entry, readErr := f.client.NewTree(*f.checkpoint).ReadEntry(ctx, serial.Index())
		if _, notAfter, err := mtc.ReadEntryValidity(entry); readErr == nil && err == nil && notAfter > now.Unix() {
			return fmt.Errorf("%s, which is unexpired, but no CRL does", serial.Describe())
		}
	}
	return nil
}
