package sequenceradmin

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"heliotrope.example/mtca/internal/admin"
	"heliotrope.example/mtca/internal/sequencer/sequencerapi"
	"heliotrope.example/mtca/mtc"
)

// The queries that precede the revocation of a range.
const (
	// ListCertificateNames takes a range within one log, of at most namePageEntries.
	ListCertificateNames admin.Operation[mtc.SerialRange, sequencerapi.CertificateNames] = "list-certificate-names"
	GetRenewalSchedule   admin.Operation[mtc.SerialRange, RenewalSchedule]               = "get-renewal-schedule"
)

const (
	// MinRenewalNotice is the shortest time from setting a renewal window to its end. ACME clients ask for
	// renewal information every 3 hours if they run continuously, and certbot's timer runs twice a day.
	MinRenewalNotice = 12 * time.Hour
	// RenewalGracePeriod is how long after its window a client may renew: it acts at its next run, and two runs of a daily
	// cron job or of certbot's randomized timer are up to a day apart.
	RenewalGracePeriod = 24 * time.Hour

	namePageEntries = 1 << 16
	nameBucketCount = 1 << 16
	// concurrentNamePages is the number of cores that a count takes on the sequencer's leader.
	concurrentNamePages = 2
)

// RenewalSchedule is described by sequencerapi.RenewalSchedule.
type RenewalSchedule struct {
	LastWindowEnd    time.Time  `json:"last_window_end,omitzero"`
	IsComplete       bool       `json:"is_complete"`
	ReplacementStart mtc.Serial `json:"replacement_start,omitzero"`
	HasWiderWindow   bool       `json:"has_wider_window"`
}

func (s *Service) getRenewalSchedule(_ context.Context, serials *mtc.SerialRange) (*RenewalSchedule, error) {
	reply, err := sequencerapi.GetRenewalSchedule.Call(s.Sequencer, new(sequencerapi.RangeRequest(*serials)), callTimeout)
	if err != nil {
		return nil, err
	}
	schedule := &RenewalSchedule{IsComplete: reply.IsComplete, ReplacementStart: reply.ReplacementStart, HasWiderWindow: reply.HasWiderWindow}
	if reply.LastWindowEnd != 0 {
		schedule.LastWindowEnd = time.Unix(reply.LastWindowEnd, 0).UTC()
	}
	return schedule, nil
}

// ListNames answers ListCertificateNames. Next is below serials.End only if the range exceeds a page.
func (s *Service) ListNames(ctx context.Context, serials *mtc.SerialRange) (*sequencerapi.CertificateNames, error) {
	page := &sequencerapi.CertificateNames{Next: serials.Start}
	for end := min(serials.End, serials.Start+namePageEntries); page.Next < end && ctx.Err() == nil; {
		part, err := sequencerapi.ListCertificateNames.Call(s.Sequencer, &sequencerapi.RangeRequest{Start: page.Next, End: end}, callTimeout)
		if err != nil {
			return nil, err
		}
		page.Next = part.Next
		page.NameCounts = append(page.NameCounts, part.NameCounts...)
		page.NameHashes = append(page.NameHashes, part.NameHashes...)
	}
	return page, ctx.Err()
}

// ReplacementCounts classifies the unexpired and unrevoked certificates of a range. A replacement is such a certificate
// after the range, and not below ReplacementCounter.ReplacementStart.
type ReplacementCounts struct {
	Total int
	// Unreplaced certificates have a name that is in no replacement.
	Unreplaced int
	// Uncertain certificates share a name with others in the range, and that name has fewer replacements than certificates.
	// They were renewed earlier, or belong to another server that has not renewed.
	Uncertain int
}

// ReplacementCounter compares a range with the rest of the log. It needs about 45 bytes for each name in the range, so it runs
// in the operator's command and not on a node.
type ReplacementCounter struct {
	Logs []LogSummary
	// ReplacementStart is that of the range's RenewalSchedule. An earlier certificate may be another server's, or be revoked next.
	ReplacementStart mtc.Serial
	ListNames        func(context.Context, *mtc.SerialRange) (*sequencerapi.CertificateNames, error)
	// ReportProgress is called after each page, never concurrently.
	ReportProgress func(readEntryCount, totalEntryCount uint64)
}

// nameUse is one name of one certificate in the range.
type nameUse struct {
	hash             uint64
	certificateIndex uint32
	// replacementCount is used only in the first element with this hash.
	replacementCount uint32
}

// CountReplacements reads the entries of serials, and then all that may replace them. Replacements are found by name, because
// most ACME clients do not send "replaces".
func (c *ReplacementCounter) CountReplacements(ctx context.Context, serials mtc.SerialRange) (ReplacementCounts, error) {
	pages, laterPages := c.listPages(serials), c.listPages(mtc.SerialRange{Start: max(serials.End, c.ReplacementStart), End: ^mtc.Serial(0)})
	var readEntryCount, totalEntryCount uint64
	for _, page := range slices.Concat(pages, laterPages) {
		totalEntryCount += uint64(page.End - page.Start)
	}
	visitPages := func(pages []mtc.SerialRange, visit func(*sequencerapi.CertificateNames)) error {
		var mutex sync.Mutex
		group, ctx := errgroup.WithContext(ctx)
		group.SetLimit(concurrentNamePages)
		for _, page := range pages {
			group.Go(func() error {
				names, err := c.ListNames(ctx, &page)
				if err != nil {
					return err
				}
				mutex.Lock()
				defer mutex.Unlock()
				visit(names)
				readEntryCount += uint64(page.End - page.Start)
				c.ReportProgress(readEntryCount, totalEntryCount)
				return nil
			})
		}
		return group.Wait()
	}

	var index nameIndex
	if err := visitPages(pages, index.addCertificates); err != nil || index.certificateCount == 0 {
		return ReplacementCounts{}, err
	}
	for _, uses := range &index.buckets {
		slices.SortFunc(uses, func(a, b nameUse) int { return cmp.Compare(a.hash, b.hash) })
	}
	if err := visitPages(laterPages, index.addReplacements); err != nil {
		return ReplacementCounts{}, err
	}
	return index.classifyCertificates(), nil
}

// listPages divides the certified entries of serials that may be unexpired.
func (c *ReplacementCounter) listPages(serials mtc.SerialRange) (pages []mtc.SerialRange) {
	for index, log := range c.Logs {
		logNumber := uint16(index + 1)
		end := min(serials.End, mtc.NewSerial(logNumber, log.Size))
		for start := max(serials.Start, mtc.NewSerial(logNumber, log.ExpiredSize)); start < end; start += namePageEntries {
			pages = append(pages, mtc.SerialRange{Start: start, End: min(end, start+namePageEntries)})
		}
	}
	return pages
}

// nameIndex holds the names of the certificates in a range. Each bucket must be sorted by hash after the last addCertificates.
// A single slice would need more memory while it grows, and more cache misses for each search.
type nameIndex struct {
	buckets          [nameBucketCount][]nameUse
	certificateCount uint32
}

func (x *nameIndex) addCertificates(names *sequencerapi.CertificateNames) {
	hashes := names.NameHashes
	for _, nameCount := range names.NameCounts {
		for _, hash := range hashes[:nameCount] {
			bucket := &x.buckets[hash%nameBucketCount]
			*bucket = append(*bucket, nameUse{hash: hash, certificateIndex: x.certificateCount})
		}
		hashes = hashes[nameCount:]
		x.certificateCount++
	}
}

func (x *nameIndex) addReplacements(names *sequencerapi.CertificateNames) {
	for _, hash := range names.NameHashes {
		uses := x.buckets[hash%nameBucketCount]
		if first, found := slices.BinarySearchFunc(uses, hash, func(use nameUse, hash uint64) int { return cmp.Compare(use.hash, hash) }); found {
			uses[first].replacementCount++
		}
	}
}

func (x *nameIndex) classifyCertificates() ReplacementCounts {
	const replaced, uncertain, unreplaced = 0, 1, 2
	states := make([]uint8, x.certificateCount)
	for _, uses := range &x.buckets {
		for len(uses) > 0 {
			useCount := 1
			for useCount < len(uses) && uses[useCount].hash == uses[0].hash {
				useCount++
			}
			state := uint8(replaced)
			if replacementCount := int(uses[0].replacementCount); replacementCount == 0 {
				state = unreplaced
			} else if replacementCount < useCount {
				state = uncertain
			}
			for _, use := range uses[:useCount] {
				states[use.certificateIndex] = max(states[use.certificateIndex], state)
			}
			uses = uses[useCount:]
		}
	}
	var counts [3]int
	for _, state := range states {
		counts[state]++
	}
	return ReplacementCounts{Total: len(states), Unreplaced: counts[unreplaced], Uncertain: counts[uncertain]}
}
