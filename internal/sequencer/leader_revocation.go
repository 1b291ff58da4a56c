package sequencer

import (
	"heliotrope.example/mtca/internal/logstore"
	"heliotrope.example/mtca/internal/sequencer/sequencerapi"
	"heliotrope.example/mtca/mtc"
)

// keyScanChunkEntries bounds the memory of one step of a key scan, and the size of its command.
const keyScanChunkEntries = 2048

// keyScan is a search of the unexpired entries for the keys that were blocked since the last one.
// An index by key would cost every issuance a random write; a scan costs only when keys are blocked,
// and serves all of them at once. A new leader starts an interrupted scan again.
type keyScan struct {
	keys     map[mtc.Hash]*sequencerapi.BlockedKey
	keyCount int        // the number of blocked keys at the start
	logs     []logState // the unscanned part of those at the start; later entries cannot have these keys
}

func (l *leader) advanceKeyScan() {
	blocked := l.machine.events.BlockedKeys
	if len(blocked) == l.machine.ScannedKeyCount {
		return
	}
	l.startTask(&l.keyScanTask, "revoke certificates with blocked keys", func(finish func(error)) {
		if l.keyScan == nil || l.keyScan.keyCount != len(blocked) {
			l.keyScan = &keyScan{keys: make(map[mtc.Hash]*sequencerapi.BlockedKey), keyCount: len(blocked), logs: append([]logState(nil), l.machine.Logs...)}
			for _, event := range blocked[l.machine.ScannedKeyCount:] {
				l.keyScan.keys[event.BlockedKey.Hash] = event.BlockedKey
			}
		}
		l.continueKeyScan(l.keyScan, finish)
	})
}

// continueKeyScan starts with the newest entries, so that no unexpired certificate waits for the archive or the repair of older ones.
func (l *leader) continueKeyScan(scan *keyScan, finish func(error)) {
	logNumber := uint16(len(scan.logs))
	if logNumber == 0 {
		l.keyScan = nil
		l.commit(&command{KeyScan: &keyScanResult{ScannedKeyCount: scan.keyCount}}, finish)
		return
	}
	log, sizes := l.machine.store.GetLog(logNumber), &scan.logs[logNumber-1]
	// A scan is not repeated, so it skips no entry by the current time: all clocks may be ahead.
	start, end := max(sizes.getRevocationStart(), log.Tiles.MinimumIndex()), sizes.Size
	if start >= end {
		scan.logs = scan.logs[:logNumber-1]
		l.continueKeyScan(scan, finish)
		return
	}
	start = max(start, end-1-(end-1)%min(keyScanChunkEntries, log.Tiles.SegmentSize())) // A chunk lies in one segment.
	proceed := func(err error) {
		if err != nil {
			finish(err)
		} else if sizes.Size = start; l.isActive() {
			l.continueKeyScan(scan, finish)
		}
	}
	runOffLoop(l, func() ([]sequencerapi.Revocation, error) { return scan.findMatches(log, start, end) }, finish, func(matches []sequencerapi.Revocation) {
		if len(matches) == 0 {
			proceed(nil)
			return
		}
		l.commit(&command{KeyScan: &keyScanResult{Revocations: matches}}, proceed)
	})
}

// findMatches runs off the loop.
func (s *keyScan) findMatches(log *logstore.Log, start, end uint64) (matches []sequencerapi.Revocation, err error) {
	entries, err := log.Tiles.ReadEntries(start, end)
	for i, entry := range entries {
		if notAfter, keyHash, err := mtc.SummarizeEntry(entry); err == nil && s.keys[keyHash] != nil {
			matches = append(matches, sequencerapi.Revocation{
				Serial: mtc.NewSerial(log.Number, start+uint64(i)), Reason: sequencerapi.ReasonKeyCompromise, NotAfter: notAfter,
				IsByOperator: s.keys[keyHash].IsByOperator,
			})
		}
	}
	return matches, err
}
