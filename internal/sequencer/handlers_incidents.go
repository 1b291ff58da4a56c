package sequencer

import (
	"slices"

	"heliotrope.example/mtca/internal/api/sequencerapi"
	"heliotrope.example/mtca/internal/logstore"
	"heliotrope.example/mtca/internal/rpc"
	"heliotrope.example/mtca/internal/sequencer/state"
	"heliotrope.example/mtca/verify"
)

const (
	// maxSetBytes and maxSetBlocks bound the memory of all unexpired blocks on each replica and reader.
	maxSetBytes  = 128 << 20
	maxSetBlocks = 1 << 16
	// maxSetRanges bounds the ranges of consecutive serial numbers in revoked sets, which take 16 bytes each in a set of CRLs.
	maxSetRanges = 1 << 24
)

// checkBlock accepts only logged entries. No other entry gets their serial numbers, because a log that loses entries is closed.
func checkBlock(view *state.View, block *sequencerapi.SerialBlock) error {
	if err := block.Validate(); err != nil {
		return newRejection("%v", err)
	}
	last := block.GetEnd() - 1
	if last.LogNumber() == 0 || last.LogNumber() > view.GetLogNumber() || last.Index() >= view.GetLog(last.LogNumber()).Size {
		return newRejection("%s is not in the log", last.Describe())
	}
	byteCount, events := len(block.Data), view.GetEvents().Sets.Events
	for index := range events {
		byteCount += events[index].CountBlockBytes()
	}
	if byteCount > maxSetBytes || len(events) >= maxSetBlocks {
		return newRejection("the limit of %d bytes or %d blocks for the sets of all incidents is reached; use ranges", maxSetBytes, maxSetBlocks)
	}
	return nil
}

func (l *leader) handleAddSetBlock(block *sequencerapi.SetBlock, reply func(*rpc.Empty, error)) {
	if err := checkBlock(l.state, &block.Serials); err != nil {
		reply(nil, err)
		return
	}
	l.detector.proposeChecked(&state.Command{SetBlock: block}, replyWithResult(reply))
}

// checkIncidentWindow accepts a window that moves an incident, or that starts one with a complete set.
func checkIncidentWindow(view *state.View, window *sequencerapi.RenewalWindow) error {
	if window.SetID == 0 && window.IncidentName == "" {
		return nil
	}
	if err := sequencerapi.ValidateIncidentName(window.IncidentName); err != nil {
		return newRejection("%v", err)
	}
	events := view.GetEvents()
	for _, index := range findIncidentWindows(events.RenewalWindows, view.ListExpiredSizes()) {
		if existing := &events.RenewalWindows[index]; existing.IncidentName == window.IncidentName {
			if existing.SetID != window.SetID {
				return newRejection("incident %q exists, and has other certificates", window.IncidentName)
			}
			return nil
		}
	}
	storedCount := 0
	for block := range events.Sets.ListBlocks(window.SetID) {
		storedCount += block.Count()
	}
	if window.SetID == 0 || storedCount == 0 || storedCount != window.SetSize {
		return newRejection("%d of the %d serial numbers of incident %q are stored; repeat the command", storedCount, window.SetSize, window.IncidentName)
	}
	return nil
}

// findIncidentWindows returns the ascending indexes of the latest window of each incident that has a retained certificate.
func findIncidentWindows(windows []sequencerapi.RenewalWindow, expired verify.ExpiredSizes) (indexes []int) {
	isListed := make(map[string]bool)
	for index, window := range slices.Backward(windows) {
		if window.SetID != 0 && !isListed[window.IncidentName] && !expired.Contains(window.End-1) {
			isListed[window.IncidentName] = true
			indexes = append(indexes, index)
		}
	}
	slices.Reverse(indexes)
	return indexes
}

func (l *leader) handleListIncidents(_ *rpc.Empty, reply func(*sequencerapi.IncidentList, error)) {
	events, expired := l.state.GetEvents(), l.state.ListExpiredSizes()
	l.loop.Go(func() { reply(listIncidents(events, expired), nil) }, func() {})
}

// listIncidents counts replacements from each incident's own window. Later windows for some of its certificates only extend LastWindowEnd.
func listIncidents(events *logstore.EventIndex, expired verify.ExpiredSizes) *sequencerapi.IncidentList {
	list := new(sequencerapi.IncidentList)
	for _, index := range findIncidentWindows(events.RenewalWindows, expired) {
		own := &events.RenewalWindows[index]
		schedule := sequencerapi.RenewalSchedule{IsComplete: true}
		schedule.CountFrom(own)
		for _, window := range events.RenewalWindows[index:] {
			if window.SetID == own.SetID || events.Sets.Overlaps(own, &window) {
				schedule.LastWindowEnd = max(schedule.LastWindowEnd, window.WindowEnd)
			}
		}
		list.Incidents = append(list.Incidents, sequencerapi.Incident{Window: *own, Schedule: schedule})
	}
	return list
}

func (l *leader) handleRecordIncidentSample(sample *sequencerapi.IncidentSample, reply func(*rpc.Empty, error)) {
	if err := sequencerapi.ValidateIncidentName(sample.IncidentName); err != nil {
		reply(nil, newRejection("%v", err))
		return
	}
	l.propose(&state.Command{IncidentSample: sample}, replyWithResult(reply))
}

func (l *leader) handleListIncidentHistories(_ *rpc.Empty, reply func(*sequencerapi.IncidentHistories, error)) {
	list, windows := new(sequencerapi.IncidentHistories), l.state.GetEvents().RenewalWindows
	indexes := findIncidentWindows(windows, l.state.ListExpiredSizes())
	for _, index := range slices.Backward(indexes[max(0, len(indexes)-sequencerapi.MaxIncidentHistories):]) {
		samples, err := state.ListSamples(l.replica.State(), &windows[index])
		if err != nil {
			reply(nil, markUnavailable(err))
			return
		}
		list.Histories = append(list.Histories, sequencerapi.IncidentHistory{Window: windows[index], Samples: samples})
	}
	reply(list, nil)
}

func checkRevokedSet(view *state.View, revoked *sequencerapi.RevokedSet) error {
	if err := revoked.Validate(); err != nil {
		return newRejection("%v", err)
	}
	return checkBlock(view, &revoked.Serials)
}

func (l *leader) handleRevokeSets(request *sequencerapi.RevokeSetsRequest, reply func(*rpc.Empty, error)) {
	if count := len(request.Sets); count == 0 || count > sequencerapi.CRLPartitionCount {
		reply(nil, newRejection("the request has %d sets, expected 1 to %d", count, sequencerapi.CRLPartitionCount))
		return
	}
	rangeCount := l.state.GetEvents().Sets.RevokedRangeCount
	for index := range request.Sets {
		if err := checkRevokedSet(l.state, &request.Sets[index]); err != nil {
			reply(nil, err)
			return
		}
		rangeCount += request.Sets[index].Serials.CountRanges()
	}
	if rangeCount > maxSetRanges {
		reply(nil, newRejection("the limit of %d ranges of consecutive serial numbers in revoked sets is reached; use revoke-range", maxSetRanges))
		return
	}
	done := replyWithResult(reply)
	if request.AwaitsList {
		done = replyWhenListed(l, reply)
	}
	l.detector.proposeChecked(&state.Command{RevokedSets: request.Sets}, done)
}
