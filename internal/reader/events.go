package reader

import (
	"slices"

	"heliotrope.example/mtca/internal/api/sequencerapi"
	"heliotrope.example/mtca/mtc"
)

func isExpired(logs []sequencerapi.LogHead, serial mtc.Serial) bool {
	return int(serial.LogNumber()) <= len(logs) && serial.Index() < logs[serial.LogNumber()-1].GetRevocationStart()
}

func isEventExpired(logs []sequencerapi.LogHead, event *sequencerapi.Event) bool {
	return event.IsExpired(func(serial mtc.Serial) bool { return isExpired(logs, serial) })
}

// deleteExpiredRevocations removes from memory what has expired in the logs of next.
func (s *diskStorage) deleteExpiredRevocations(next *view) {
	logs, memberCount := next.head.Logs, 0
	for _, event := range next.events.Sets.DeleteExpired(func(serial mtc.Serial) bool { return isExpired(logs, serial) }) {
		memberCount += event.GetBlock().Count()
	}
	s.revocations.deleteExpired(logs)
	s.revocations.addExpiredCount(memberCount)
}

// compactEvents removes expired revocations from the event file once they are the majority. After a
// failure, the next expiry or restart brings another attempt.
func (s *diskStorage) compactEvents() error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	logs, isMajority := s.revocations.takeExpiredMajority()
	if !isMajority || !s.isOpen {
		return nil
	}
	return s.events.Load().Compact(s.client.ctx, func(event sequencerapi.Event) bool { return isEventExpired(logs, &event) })
}

func (s *diskStorage) addEvents(next *view, list *sequencerapi.EventList) {
	for _, event := range list.Events {
		next.events.Add(&event)
		next.lastEvent = &event
		if event.Revocation != nil {
			s.revocations.put(next.events.ResolveRevocation(&event))
		}
	}
	lastEvents := slices.Concat(next.head.LastEvents, list.Events[max(0, len(list.Events)-lastEventCount):])
	next.head.NextEvent, next.head.LastEvents = list.Next, trimLastEvents(lastEvents)
}

// trimLastEvents returns the longest suffix of events that has at most lastEventCount of them, and fits in one list of the sequencer.
func trimLastEvents(events []sequencerapi.Event) []sequencerapi.Event {
	blockBytes := 0
	for index := range slices.Backward(events) {
		if blockBytes += events[index].CountBlockBytes(); len(events)-index > lastEventCount || blockBytes >= sequencerapi.MaxListedBlockBytes {
			return events[index+1:]
		}
	}
	return events
}
