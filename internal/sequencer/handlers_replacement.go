package sequencer

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"slices"
	"time"

	"heliotrope.example/mtca/internal/api/sequencerapi"
	"heliotrope.example/mtca/internal/logstore"
	"heliotrope.example/mtca/internal/sequencer/state"
	"heliotrope.example/mtca/mtc"
)

// maxNamedEntries bounds one reply of ListCertificateNames to 2 MB, at 100 names for each certificate.
const maxNamedEntries = 2048

func (l *leader) handleGetOverview(request *sequencerapi.OverviewRequest, reply func(*sequencerapi.Overview, error)) {
	overview := &sequencerapi.Overview{FirstUnexpired: findFirstUnexpired(l.state, request.UnexpiredAt), WindowCount: len(l.state.GetEvents().RenewalWindows)}
	if now, err := l.readClock(); err == nil {
		overview.Time = now
	}
	for index, log := range l.state.ListLogs() {
		overview.Logs = append(overview.Logs, sequencerapi.LogSummary{Size: l.state.GetPublished(uint16(index + 1)).Size, ExpiredSize: log.ExpiredSize, LoggedSize: log.Size})
	}
	reply(overview, nil)
}

// findFirstUnexpired returns a serial number below which every certificate had expired at a Unix time.
func findFirstUnexpired(view *state.View, at int64) mtc.Serial {
	events := view.GetEvents()
	for number := uint16(1); ; number++ {
		log := view.GetLog(number)
		if events.FindLastLandmark(number, func(landmark *sequencerapi.LandmarkRecord) bool { return landmark.Size <= log.ExpiredSize }).Expiry >= max(at, 1) {
			return mtc.NewSerial(number, events.FindExpiredLandmark(number, at).Size)
		} else if log.ExpiredSize < log.CertifiedSize || number == view.GetLogNumber() {
			return mtc.NewSerial(number, log.ExpiredSize)
		}
	}
}

func (l *leader) handleListCertificateNames(query *sequencerapi.CertificateQuery, reply func(*sequencerapi.CertificateNames, error)) {
	logNumber := query.Start.LogNumber()
	if logNumber == 0 || logNumber > l.state.GetLogNumber() || logNumber != query.End.LogNumber() {
		reply(nil, newRejection("the range from %s to before %s is not within one log", query.Start.Describe(), query.End.Describe()))
		return
	}
	log, sizes, events := l.state.GetStore(logNumber), l.state.GetLog(logNumber), l.state.GetEvents()
	start, end := max(query.Start.Index(), log.Tiles.MinimumIndex()), min(query.End.Index(), sizes.Size)
	if query.UnexpiredAt == 0 {
		start = max(start, sizes.ExpiredSize)
	}
	if query.IsForReplacements {
		end = min(end, sizes.CertifiedSize-sizes.AbandonedCount)
	}
	if start >= end {
		reply(&sequencerapi.CertificateNames{Next: query.End}, nil)
		return
	}
	serials := mtc.SerialRange{Start: mtc.NewSerial(logNumber, start), End: mtc.NewSerial(logNumber, min(end, start+maxNamedEntries))}
	if query.SetID != 0 {
		var next mtc.Serial
		serials, next = findMembers(&events.Sets, query.SetID, serials.Start, mtc.NewSerial(logNumber, end))
		if serials.Start == serials.End {
			reply(&sequencerapi.CertificateNames{Next: next}, nil)
			return
		}
	}
	singles, err := state.ListRevokedSerials(l.replica.State(), serials.Start, serials.End)
	now, clockErr := l.readClock()
	if err := cmp.Or(markUnavailable(err), clockErr); err != nil {
		reply(nil, err)
		return
	}
	scan := &certificateScan{query: query, serials: serials, singles: singles, events: events, now: time.Unix(now, 0)}
	l.loop.Go(func() {
		names, err := scan.readCertificates(log)
		reply(names, markUnavailable(err))
	}, func() {})
}

// findMembers returns a range of at most maxNamedEntries in [start, end) from the first member of a set to a later one.
// If the range is empty, no member is in [start, next).
func findMembers(sets *logstore.SetIndex, setID uint64, start, end mtc.Serial) (members mtc.SerialRange, next mtc.Serial) {
	if block := sets.FindBlock(setID, start); block != nil {
		for serial := range block.From(start) {
			members.Start = cmp.Or(members.Start, serial)
			if serial >= min(end, members.Start+maxNamedEntries) {
				break
			}
			members.End = serial + 1
		}
	}
	members.Start = min(members.Start, members.End)
	return members, min(end, sequencerapi.GetBlockStart(start)+sequencerapi.BlockLength)
}

// certificateScan evaluates a query for one range of entries, off the loop.
type certificateScan struct {
	query   *sequencerapi.CertificateQuery
	serials mtc.SerialRange
	singles []mtc.Serial // the ascending single revocations in serials
	events  *logstore.EventIndex
	now     time.Time
}

func (s *certificateScan) readCertificates(log *logstore.Log) (*sequencerapi.CertificateNames, error) {
	entries, err := log.Tiles.ReadEntries(s.serials.Start.Index(), s.serials.End.Index())
	if err != nil {
		return nil, err
	}
	result, isInRevokedRange := &sequencerapi.CertificateNames{Next: s.serials.End}, markRevokedRanges(s.serials, s.events.RevokedRanges)
	isForSet, omittedWindows := s.query.SetID != 0, s.listOmittedWindows()
	for offset, encoded := range entries {
		serial := s.serials.Start + mtc.Serial(offset)
		isOmitted := slices.ContainsFunc(omittedWindows, func(window *sequencerapi.RenewalWindow) bool { return s.events.Sets.Applies(window, serial) })
		if isOmitted || isForSet && !s.events.Sets.Contains(s.query.SetID, serial) {
			continue
		}
		entry, err := mtc.ParseEntry(encoded)
		if errors.Is(err, mtc.ErrNullEntry) {
			continue
		} else if err != nil {
			return nil, err
		}
		certificateState := s.getState(serial, entry.NotAfter, isInRevokedRange[offset])
		if entry.NotAfter.Unix() < s.query.UnexpiredAt || !isForSet && s.query.UnexpiredAt == 0 && certificateState != sequencerapi.StateValid {
			continue
		}
		names, err := entry.SubjectAltNames()
		if err != nil {
			return nil, err
		} else if !s.matchesQuery(entry.NotBefore.Unix(), names) {
			continue
		}
		result.Serials = append(result.Serials, serial)
		result.NameCounts = append(result.NameCounts, uint32(len(names)))
		for _, name := range names {
			hash := sha256.Sum256([]byte(name))
			result.NameHashes = append(result.NameHashes, binary.BigEndian.Uint64(hash[:]))
		}
		if isForSet {
			result.NotAfters = append(result.NotAfters, entry.NotAfter.Unix())
			result.States = append(result.States, certificateState)
		}
	}
	return result, nil
}

// listOmittedWindows returns the windows that may cover one of the entries, if the query omits their certificates.
func (s *certificateScan) listOmittedWindows() (windows []*sequencerapi.RenewalWindow) {
	for index := range s.events.RenewalWindows {
		if window := &s.events.RenewalWindows[index]; s.query.IsForReplacements && window.Start < s.serials.End && s.serials.Start < window.End {
			windows = append(windows, window)
		}
	}
	return windows
}

func (s *certificateScan) getState(serial mtc.Serial, notAfter time.Time, isInRevokedRange bool) sequencerapi.CertificateState {
	_, isSingle := slices.BinarySearch(s.singles, serial)
	switch {
	case s.now.After(notAfter):
		return sequencerapi.StateExpired
	case isSingle || isInRevokedRange || s.events.Sets.FindRevokedSet(serial) != nil:
		return sequencerapi.StateRevoked
	}
	return sequencerapi.StateValid
}

func (s *certificateScan) matchesQuery(notBefore int64, names []string) bool {
	if notBefore < s.query.IssuedFrom || s.query.IssuedBefore != 0 && notBefore >= s.query.IssuedBefore {
		return false
	}
	return len(s.query.Domains) == 0 || slices.ContainsFunc(names, func(name string) bool {
		return slices.ContainsFunc(s.query.Domains, func(domain string) bool { return sequencerapi.OverlapsDomain(name, domain) })
	})
}

// markRevokedRanges returns, by offset in serials, which certificates are in one of ranges.
func markRevokedRanges(serials mtc.SerialRange, ranges []sequencerapi.RevokedRange) []bool {
	isRevoked := make([]bool, serials.End-serials.Start)
	for _, revoked := range ranges {
		for serial := max(revoked.Start, serials.Start); serial < min(revoked.End, serials.End); serial++ {
			isRevoked[serial-serials.Start] = true
		}
	}
	return isRevoked
}

func (l *leader) handleGetRenewalSchedule(request *sequencerapi.RangeRequest, reply func(*sequencerapi.RenewalSchedule, error)) {
	events := l.state.GetEvents()
	var schedule *sequencerapi.RenewalSchedule
	l.loop.Go(func() {
		schedule = summarizeRenewalWindows(events.RenewalWindows, &events.Sets, mtc.SerialRange(*request))
	}, func() {
		if !l.IsActive() {
			reply(nil, l.newNotLeaderError())
			return
		}
		now, err := l.readClock()
		if schedule.SetAt == 0 {
			if schedule.SetAt = now; schedule.ReplacementStart != 0 { // An earlier release has set the window, after its unexpired certificates were issued.
				schedule.SetAt -= state.MaxLifetimeSeconds
			}
			schedule.FirstUnexpired = findFirstUnexpired(l.state, schedule.SetAt)
		}
		reply(schedule, err)
	})
}

// summarizeRenewalWindows skips a window whose part of serials has only later windows, or whose incident has one. If such a later window starts too late
// for a certificate, the earlier one applies, but is cut before that start. So no window in effect ends after LastWindowEnd.
// It counts from the latest window that contains serials, or else from the latest that applies.
func summarizeRenewalWindows(windows []sequencerapi.RenewalWindow, sets *logstore.SetIndex, serials mtc.SerialRange) *sequencerapi.RenewalSchedule {
	var schedule sequencerapi.RenewalSchedule
	var covered []mtc.SerialRange
	isMoved := make(map[string]bool) // by incident
	isCovered := func(part mtc.SerialRange) bool {
		return slices.ContainsFunc(covered, func(outer mtc.SerialRange) bool { return outer.Start <= part.Start && part.End <= outer.End })
	}
	for _, window := range slices.Backward(windows) {
		part := mtc.SerialRange{Start: max(window.Start, serials.Start), End: min(window.End, serials.End)}
		if window.SetID != 0 && isMoved[window.IncidentName] {
			continue
		}
		if isMoved[window.IncidentName] = true; isCovered(part) || !sets.Overlaps(&window, &sequencerapi.RenewalWindow{Start: serials.Start, End: serials.End}) {
			continue
		}
		schedule.LastWindowEnd = max(schedule.LastWindowEnd, window.WindowEnd)
		if schedule.ReplacementStart == 0 || window.SetID == 0 && part == serials {
			schedule.CountFrom(&window)
		}
		if window.SetID == 0 { // An incident may not cover all of its range.
			covered = state.MergeSerialRanges(append(covered, part))
		}
	}
	schedule.IsComplete = isCovered(serials)
	return &schedule
}
