package revocation

import (
	"heliotrope.example/mtca/internal/api/sequencerapi"
	"heliotrope.example/mtca/internal/logstore"
	"heliotrope.example/mtca/internal/sequencer/leadertask"
	"heliotrope.example/mtca/internal/sequencer/state"
	"heliotrope.example/mtca/mtc"
)

// keyScanChunkEntries bounds the memory of one step of a key scan, and the size of its command.
const keyScanChunkEntries = 2048

// keyScan is a search of the unexpired entries for the keys that were blocked since the last one.
// An index by key would cost every issuance a random write; a scan costs only when keys are blocked,
// and serves all of them at once. A new leader starts an interrupted scan again.
type keyScan struct {
	keys     map[mtc.Hash]*sequencerapi.BlockedKey
	keyCount int         // the number of blocked keys at the start
	logs     []state.Log // the unscanned part of those at the start; later entries cannot have these keys
}

// KeyScanner revokes all certificates with blocked keys.
type KeyScanner struct {
	*Config
	task leadertask.Task
	scan *keyScan // nil unless one is unfinished
}

// NewKeyScanner returns an idle scanner.
func NewKeyScanner(config *Config) *KeyScanner { return &KeyScanner{Config: config} }

// ScanIfDue starts or continues a scan if a blocked key may have a certificate that is not revoked.
func (k *KeyScanner) ScanIfDue() {
	if !k.State.HasUnscannedKeys() {
		return
	}
	blocked := k.State.GetEvents().BlockedKeys
	k.StartTask(&k.task, "revoke certificates with blocked keys", func(finish func(error)) {
		if k.scan == nil || k.scan.keyCount != len(blocked) {
			k.scan = &keyScan{keys: make(map[mtc.Hash]*sequencerapi.BlockedKey), keyCount: len(blocked), logs: k.State.ListLogs()}
			for _, event := range blocked[k.State.GetScannedKeyCount():] {
				k.scan.keys[event.BlockedKey.Hash] = event.BlockedKey
			}
		}
		k.continueKeyScan(k.scan, finish)
	})
}

// continueKeyScan starts with the newest entries, so that no unexpired certificate waits for the archive or the repair of older ones.
func (k *KeyScanner) continueKeyScan(scan *keyScan, finish func(error)) {
	logNumber := uint16(len(scan.logs))
	if logNumber == 0 {
		k.scan = nil
		k.commit(&state.Command{KeyScan: &state.KeyScanResult{ScannedKeyCount: scan.keyCount}}, finish)
		return
	}
	log, sizes := k.State.GetStore(logNumber), &scan.logs[logNumber-1]
	// A scan is not repeated, so it skips no entry by the current time: all clocks may be ahead.
	start, end := max(sizes.GetRevocationStart(), log.Tiles.MinimumIndex()), sizes.Size
	if start >= end {
		scan.logs = scan.logs[:logNumber-1]
		k.continueKeyScan(scan, finish)
		return
	}
	start = max(start, end-1-(end-1)%min(keyScanChunkEntries, log.Tiles.SegmentSize())) // A chunk lies in one segment.
	proceed := func(err error) {
		if err != nil {
			finish(err)
		} else if sizes.Size = start; k.IsActive() {
			k.continueKeyScan(scan, finish)
		}
	}
	leadertask.RunOffLoop(k.Runner, func() ([]sequencerapi.Revocation, error) { return scan.findMatches(log, start, end) }, finish, func(matches []sequencerapi.Revocation) {
		if len(matches) == 0 {
			proceed(nil)
			return
		}
		k.commit(&state.Command{KeyScan: &state.KeyScanResult{Revocations: matches, Cause: sequencerapi.CauseBlockedKey}}, proceed)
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
