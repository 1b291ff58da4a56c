package sequencer

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"slices"
	"time"

	"heliotrope.example/mtca/internal/logstore"
	"heliotrope.example/mtca/internal/sequencer/sequencerapi"
	"heliotrope.example/mtca/internal/sequencer/state"
	"heliotrope.example/mtca/mtc"
)

// maxNamedEntries bounds one reply of ListCertificateNames to 2 MB, at 100 names for each certificate.
const maxNamedEntries = 2048

func (l *leader) handleListCertificateNames(request *sequencerapi.RangeRequest, reply func(*sequencerapi.CertificateNames, error)) {
	logNumber := request.Start.LogNumber()
	if logNumber == 0 || logNumber > l.state.GetLogNumber() || logNumber != request.End.LogNumber() {
		reply(nil, newRejection("the range from %s to before %s is not within one log", request.Start.Describe(), request.End.Describe()))
		return
	}
	log, sizes := l.state.GetStore(logNumber), l.state.GetLog(logNumber)
	start, end := max(request.Start.Index(), sizes.ExpiredSize, log.Tiles.MinimumIndex()), min(request.End.Index(), sizes.CertifiedSize-sizes.AbandonedCount)
	if start >= end {
		reply(&sequencerapi.CertificateNames{Next: request.End}, nil)
		return
	}
	serials := mtc.SerialRange{Start: mtc.NewSerial(logNumber, start), End: mtc.NewSerial(logNumber, min(end, start+maxNamedEntries))}
	revoked, err := state.ListRevokedSerials(l.replica.State(), serials.Start, serials.End)
	if err != nil {
		reply(nil, markUnavailable(err))
		return
	}
	ranges, now := l.state.GetEvents().RevokedRanges, l.loop.Now()
	l.loop.Go(func() {
		names, err := readCertificateNames(log, serials, markRevoked(serials, revoked, ranges), now)
		reply(names, markUnavailable(err))
	}, func() {})
}

// markRevoked returns, by offset in serials, which certificates are revoked.
func markRevoked(serials mtc.SerialRange, singles []mtc.Serial, ranges []sequencerapi.RevokedRange) []bool {
	isRevoked := make([]bool, serials.End-serials.Start)
	for _, serial := range singles {
		isRevoked[serial-serials.Start] = true
	}
	for _, revoked := range ranges {
		for serial := max(revoked.Start, serials.Start); serial < min(revoked.End, serials.End); serial++ {
			isRevoked[serial-serials.Start] = true
		}
	}
	return isRevoked
}

// readCertificateNames runs off the loop.
func readCertificateNames(log *logstore.Log, serials mtc.SerialRange, isRevoked []bool, now time.Time) (*sequencerapi.CertificateNames, error) {
	entries, err := log.Tiles.ReadEntries(serials.Start.Index(), serials.End.Index())
	if err != nil {
		return nil, err
	}
	result := &sequencerapi.CertificateNames{Next: serials.End}
	for offset, encoded := range entries {
		entry, err := mtc.ParseEntry(encoded)
		if isRevoked[offset] || errors.Is(err, mtc.ErrNullEntry) || err == nil && now.After(entry.NotAfter) {
			continue
		} else if err != nil {
			return nil, err
		}
		names, err := entry.SubjectAltNames()
		if err != nil {
			return nil, err
		}
		result.NameCounts = append(result.NameCounts, uint32(len(names)))
		for _, name := range names {
			hash := sha256.Sum256([]byte(name))
			result.NameHashes = append(result.NameHashes, binary.BigEndian.Uint64(hash[:]))
		}
	}
	return result, nil
}

func (l *leader) handleGetRenewalSchedule(request *sequencerapi.RangeRequest, reply func(*sequencerapi.RenewalSchedule, error)) {
	windows := l.state.GetEvents().RenewalWindows
	l.loop.Go(func() { reply(summarizeRenewalWindows(windows, mtc.SerialRange(*request)), nil) }, func() {})
}

// summarizeRenewalWindows skips a window whose part of serials has only later windows. If such a later window starts too late
// for a certificate, the earlier one applies, but is cut before that start. So no window in effect ends after LastWindowEnd.
func summarizeRenewalWindows(windows []sequencerapi.RenewalWindow, serials mtc.SerialRange) *sequencerapi.RenewalSchedule {
	var schedule sequencerapi.RenewalSchedule
	var covered []mtc.SerialRange
	isCovered := func(part mtc.SerialRange) bool {
		return slices.ContainsFunc(covered, func(outer mtc.SerialRange) bool { return outer.Start <= part.Start && part.End <= outer.End })
	}
	for _, window := range slices.Backward(windows) {
		part := mtc.SerialRange{Start: max(window.Start, serials.Start), End: min(window.End, serials.End)}
		if part.Start < part.End && !isCovered(part) {
			schedule.LastWindowEnd = max(schedule.LastWindowEnd, window.WindowEnd)
			schedule.ReplacementStart = max(schedule.ReplacementStart, window.End, window.NextSerial)
			schedule.HasWiderWindow = schedule.HasWiderWindow || window.Start < serials.Start || window.End > serials.End
			covered = state.MergeSerialRanges(append(covered, part))
		}
	}
	schedule.IsComplete = isCovered(serials)
	return &schedule
}
