package sequenceradmin

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"slices"
	"time"

	"heliotrope.example/mtca/internal/admin"
	"heliotrope.example/mtca/internal/api/sequencerapi"
	"heliotrope.example/mtca/internal/rpc"
	"heliotrope.example/mtca/mtc"
)

// The queries that precede the revocation of a range.
const (
	// ListCertificateNames takes a range within one log, of at most namePageEntries.
	ListCertificateNames admin.Operation[sequencerapi.CertificateQuery, sequencerapi.CertificateNames] = "list-certificate-names"
	GetRenewalSchedule   admin.Operation[mtc.SerialRange, sequencerapi.RenewalSchedule]                = "get-renewal-schedule"
)

const (
	// MinRenewalNotice is the shortest time from setting a renewal window to its end. ACME clients ask for
	// renewal information every 3 hours if they run continuously, and certbot's timer runs twice a day.
	MinRenewalNotice = 12 * time.Hour
	// RenewalGracePeriod is how long after its window a client may renew: it acts at its next run, and two runs of a daily
	// cron job or of certbot's randomized timer are up to a day apart.
	RenewalGracePeriod = 24 * time.Hour

	nameBucketCount = 1 << 16
)

func (s *Service) getRenewalSchedule(_ context.Context, serials *mtc.SerialRange) (*sequencerapi.RenewalSchedule, error) {
	return sequencerapi.GetRenewalSchedule.Call(s.Sequencer, new(sequencerapi.RangeRequest(*serials)), callTimeout)
}

// ListNames serves ListCertificateNames. Next is below query.End only if the range exceeds a page.
func (s *Service) ListNames(ctx context.Context, query *sequencerapi.CertificateQuery) (*sequencerapi.CertificateNames, error) {
	return listNames(ctx, s.Sequencer, query)
}

func listNames(ctx context.Context, sequencer rpc.Caller, query *sequencerapi.CertificateQuery) (*sequencerapi.CertificateNames, error) {
	page, remaining := &sequencerapi.CertificateNames{Next: query.Start}, *query
	for remaining.End = min(query.End, query.Start+namePageEntries); page.Next < remaining.End && ctx.Err() == nil; remaining.Start = page.Next {
		part, err := sequencerapi.ListCertificateNames.Call(sequencer, &remaining, callTimeout)
		if err != nil {
			return nil, err
		}
		page.Append(part)
	}
	return page, ctx.Err()
}

// ReplacementCounts classifies the unexpired and unrevoked certificates of a range. A replacement is such a certificate
// after the range that is in no renewal window, and not below the schedule's ReplacementStart.
type ReplacementCounts struct {
	Total int
	// Unreplaced certificates have a name that is in no replacement.
	Unreplaced int
	// Uncertain certificates have a name with fewer replacements than certificates that were unexpired, at any CA, when the window was set.
	// They were renewed earlier, or belong to another server that has not renewed.
	Uncertain int
}

// ReplacementState classifies one certificate as ReplacementCounts does. A certificate has the highest state of its names.
type ReplacementState uint8

// The values of ReplacementState.
const (
	Replaced ReplacementState = iota
	Uncertain
	Unreplaced
)

// ReplacementCounter compares a range or an incident with the rest of the log. It needs about 45 bytes for each name in the range, so it runs
// in the operator's command and not on a node.
type ReplacementCounter struct {
	Logs []LogSummary
	// Schedule is that of the range or incident.
	Schedule       sequencerapi.RenewalSchedule
	ListNames      func(context.Context, *sequencerapi.CertificateQuery) (*sequencerapi.CertificateNames, error)
	ListOtherCAs   func(context.Context, *sequencerapi.OverviewRequest) (*OtherCAList, error)
	ListOtherNames func(context.Context, *OtherCAQuery) (*sequencerapi.CertificateNames, error)
	// ReportUncertainty is called with the reason if the certificates of another CA are unknown, so that none counts as replaced.
	ReportUncertainty func(error)
	// ReportProgress is called after each page, never concurrently.
	ReportProgress func(readEntryCount, totalEntryCount uint64)
}

// nameUse is one name of one certificate in the range.
type nameUse struct {
	hash             uint64
	certificateIndex uint32
	// Only the first element with this hash has these counts, which saturate. earlierCount is that of all certificates
	// that were unexpired when the window was set.
	replacementCount, earlierCount uint16
}

// CountReplacements reads the entries of serials, and then all that may replace them.
func (c *ReplacementCounter) CountReplacements(ctx context.Context, serials mtc.SerialRange) (ReplacementCounts, error) {
	states, err := c.compareNames(ctx, &sequencerapi.RenewalWindow{Start: serials.Start, End: serials.End}, func(*sequencerapi.CertificateNames, uint32) {})
	var counts [Unreplaced + 1]int
	for _, state := range states {
		counts[state]++
	}
	return ReplacementCounts{Total: len(states), Unreplaced: counts[Unreplaced], Uncertain: counts[Uncertain]}, err
}

// compareNames returns the state of each certificate in the range or set of window. visit receives each page
// of them, and the index of its first state. Replacements are found by name, because most ACME clients do not send "replaces".
// So a server with a certificate outside the set may have obtained one of them, and a name needs one more for each such certificate.
func (c *ReplacementCounter) compareNames(ctx context.Context, window *sequencerapi.RenewalWindow,
	visit func(names *sequencerapi.CertificateNames, firstIndex uint32),
) ([]ReplacementState, error) {
	replacementStart := max(window.End, c.Schedule.ReplacementStart)
	pages := ListPages(c.Logs, mtc.SerialRange{Start: window.Start, End: window.End})
	laterPages := ListPages(c.Logs, mtc.SerialRange{Start: replacementStart, End: ^mtc.Serial(0)})
	var earlierPages []mtc.SerialRange
	if len(laterPages) > 0 {
		earlierPages = listPagesSince(c.Logs, c.Schedule.FirstUnexpired, replacementStart)
	}
	progress := NewPageProgress(c.ReportProgress, slices.Concat(pages, laterPages, earlierPages))
	visitNames := func(pages []mtc.SerialRange, query sequencerapi.CertificateQuery, visit func(*sequencerapi.CertificateNames)) error {
		return VisitPages(ctx, pages, progress, func(ctx context.Context, page mtc.SerialRange) (*sequencerapi.CertificateNames, error) {
			pageQuery := query
			pageQuery.Start, pageQuery.End = page.Start, page.End
			return c.ListNames(ctx, &pageQuery)
		}, visit)
	}
	var index nameIndex
	err := visitNames(pages, sequencerapi.CertificateQuery{SetID: window.SetID}, func(names *sequencerapi.CertificateNames) {
		visit(names, index.certificateCount)
		index.addCertificates(names)
	})
	if err != nil || index.certificateCount == 0 {
		return nil, err
	}
	for _, uses := range &index.buckets {
		slices.SortFunc(uses, func(a, b nameUse) int { return cmp.Compare(a.hash, b.hash) })
	}
	if err := visitNames(laterPages, sequencerapi.CertificateQuery{IsForReplacements: true}, index.addReplacements); err != nil {
		return nil, err
	}
	if err := visitNames(earlierPages, sequencerapi.CertificateQuery{UnexpiredAt: c.Schedule.SetAt}, index.addEarlier); err != nil {
		return nil, err
	}
	bestState := Replaced
	if len(laterPages) > 0 {
		if err := c.visitOtherCAs(ctx, index.addEarlier); ctx.Err() != nil {
			return nil, ctx.Err()
		} else if err != nil {
			bestState = Uncertain
			c.ReportUncertainty(fmt.Errorf("no certificate counts as replaced, because a replacement may be the renewal of another CA's certificate: %w", err))
		}
	}
	return index.classifyCertificates(bestState), nil
}

// visitOtherCAs visits the certificates of the other CAs that had not expired when the window was set. Their renewals may come to this CA.
func (c *ReplacementCounter) visitOtherCAs(ctx context.Context, visit func(*sequencerapi.CertificateNames)) error {
	others, err := c.ListOtherCAs(ctx, &sequencerapi.OverviewRequest{UnexpiredAt: c.Schedule.SetAt})
	if err != nil {
		return err
	}
	for caIndex, list := range others.Logs {
		pages := listPagesSince(list.Logs, list.FirstUnexpired, ^mtc.Serial(0))
		err := VisitPages(ctx, pages, NewPageProgress(c.ReportProgress, pages), func(ctx context.Context, page mtc.SerialRange) (*sequencerapi.CertificateNames, error) {
			return c.ListOtherNames(ctx, &OtherCAQuery{caIndex, sequencerapi.CertificateQuery{Start: page.Start, End: page.End, UnexpiredAt: c.Schedule.SetAt}})
		}, visit)
		if err != nil {
			return err
		}
	}
	return nil
}

// nameIndex contains the names of the certificates in a range. Each bucket must be sorted by hash after the last addCertificates.
// A single slice would need more memory while it grows, and more cache misses for each search.
type nameIndex struct {
	buckets          [nameBucketCount][]nameUse
	certificateCount uint32
}

func (x *nameIndex) addCertificates(names *sequencerapi.CertificateNames) {
	hashes := names.NameHashes
	for index, nameCount := range names.NameCounts {
		for _, hash := range hashes[:nameCount] {
			if len(names.States) > 0 && names.States[index] == sequencerapi.StateExpired {
				break
			}
			bucket := &x.buckets[hash%nameBucketCount]
			*bucket = append(*bucket, nameUse{hash: hash, certificateIndex: x.certificateCount})
		}
		hashes = hashes[nameCount:]
		x.certificateCount++
	}
}

// findFirstUse returns nil for a name that is not in the index.
func (x *nameIndex) findFirstUse(hash uint64) *nameUse {
	uses := x.buckets[hash%nameBucketCount]
	if first, found := slices.BinarySearchFunc(uses, hash, func(use nameUse, hash uint64) int { return cmp.Compare(use.hash, hash) }); found {
		return &uses[first]
	}
	return nil
}

func (x *nameIndex) addReplacements(names *sequencerapi.CertificateNames) {
	for _, hash := range names.NameHashes {
		if use := x.findFirstUse(hash); use != nil && use.replacementCount < math.MaxUint16 {
			use.replacementCount++
		}
	}
}

func (x *nameIndex) addEarlier(names *sequencerapi.CertificateNames) {
	for _, hash := range names.NameHashes {
		if use := x.findFirstUse(hash); use != nil && use.earlierCount < math.MaxUint16 {
			use.earlierCount++
		}
	}
}

func (x *nameIndex) classifyCertificates(bestState ReplacementState) []ReplacementState {
	states := make([]ReplacementState, x.certificateCount)
	for _, uses := range &x.buckets {
		for len(uses) > 0 {
			useCount := 1
			for useCount < len(uses) && uses[useCount].hash == uses[0].hash {
				useCount++
			}
			state := bestState
			if replacementCount := int(uses[0].replacementCount); replacementCount == 0 {
				state = Unreplaced
			} else if replacementCount < max(useCount, int(uses[0].earlierCount)) || uses[0].earlierCount == math.MaxUint16 {
				state = Uncertain
			}
			for _, use := range uses[:useCount] {
				states[use.certificateIndex] = max(states[use.certificateIndex], state)
			}
			uses = uses[useCount:]
		}
	}
	return states
}
