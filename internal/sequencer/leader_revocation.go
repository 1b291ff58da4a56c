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
	keys     map[mtc.Hash]bool
	keyCount int        // the number of blocked keys at the start
	logs     []logState // at the start; later entries cannot have these keys
}

func (l *leader) advanceKeyScan() {
	blocked := l.machine.events.BlockedKeys
	if len(blocked) == l.machine.ScannedKeyCount {
		return
	}
	l.startTask(&l.keyScanTask, "revoke certificates with blocked keys", func(finish func(error)) {
		scan := &keyScan{keys: make(map[mtc.Hash]bool), keyCount: len(blocked), logs: append([]logState(nil), l.machine.Logs...)}
		for _, event := range blocked[l.machine.ScannedKeyCount:] {
			scan.keys[event.BlockedKey.Hash] = true
		}
		l.continueKeyScan(scan, 1, 0, finish)
	})
}

func (l *leader) continueKeyScan(scan *keyScan, logNumber uint16, start uint64, finish func(error)) {
	if int(logNumber) > len(scan.logs) {
		l.commit(&command{KeyScan: &keyScanResult{ScannedKeyCount: scan.keyCount}}, finish)
		return
	}
	log, sizes := l.machine.store.GetLog(logNumber), scan.logs[logNumber-1]
	// A scan is not repeated, so it skips no entry by the current time: all clocks may be ahead.
	start = max(start, sizes.getRevocationStart(), log.Tiles.MinimumIndex())
	end := min(start+keyScanChunkEntries, sizes.Size)
	if start >= end {
		l.continueKeyScan(scan, logNumber+1, 0, finish)
		return
	}
	proceed := func(err error) {
		if err != nil {
			finish(err)
		} else if l.isActive() {
			l.continueKeyScan(scan, logNumber, end, finish)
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
		if notAfter, keyHash, err := mtc.SummarizeEntry(entry); err == nil && s.keys[keyHash] {
			matches = append(matches, sequencerapi.Revocation{
				Serial: mtc.NewSerial(log.Number, start+uint64(i)), Reason: sequencerapi.ReasonKeyCompromise, NotAfter: notAfter,
			})
		}
	}
	return matches, err
}
