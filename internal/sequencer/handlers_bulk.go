package sequencer

import (
	"errors"
	"slices"
	"strings"

	"heliotrope.example/mtca/internal/logstore"
	"heliotrope.example/mtca/internal/sequencer/sequencerapi"
	"heliotrope.example/mtca/internal/tilestore"
	"heliotrope.example/mtca/mtc"
)

// readLogsOffLoop calls read off the loop, with logs that have every committed entry, and then next on the loop.
func readLogsOffLoop[Reply any](l *leader, reply func(*Reply, error), read func([]logView) error, next func()) {
	l.replica.Read(func(err error) {
		if err != nil {
			reply(nil, err)
			return
		}
		logs := make([]logView, len(l.machine.Logs))
		for i, sizes := range l.machine.Logs {
			logs[i] = logView{l.machine.store.GetLog(uint16(i + 1)), sizes.Size}
		}
		l.loop.Go(func() { err = read(logs) }, func() {
			switch {
			case err != nil:
				reply(nil, markUnavailable(err))
			case !l.isActive():
				reply(nil, l.newNotLeaderError())
			default:
				next()
			}
		})
	})
}

// logView is a log and its size at one instant.
type logView struct {
	*logstore.Log
	size uint64
}

func findLog(logs []logView, serial mtc.Serial) (_ logView, hasSerial bool) {
	if number := int(serial.LogNumber()); number > 0 && number <= len(logs) {
		return logs[number-1], serial.Index() < logs[number-1].size
	}
	return logView{}, false
}

// revocationCandidate is what the log says about one serial number. Without a certificate, only outcome is set.
type revocationCandidate struct {
	outcome    sequencerapi.RevocationOutcome
	revocation sequencerapi.Revocation
	keyHash    mtc.Hash
}

// readCandidates decompresses a bundle once for consecutive serial numbers in it.
func readCandidates(logs []logView, request *sequencerapi.BulkRevocationRequest) ([]revocationCandidate, error) {
	candidates := make([]revocationCandidate, len(request.Serials))
	var bundleStart mtc.Serial
	var bundle [][]byte // nil if it is pruned
	for i, serial := range request.Serials {
		candidate := &candidates[i]
		log, hasSerial := findLog(logs, serial)
		if !hasSerial {
			candidate.outcome = sequencerapi.OutcomeNotInLog
			continue
		}
		var err error
		if start := serial - serial%tilestore.TileWidth; start != bundleStart {
			bundleStart = start
			bundle, err = log.Tiles.ReadEntries(start.Index(), min(start.Index()+tilestore.TileWidth, log.size))
			if err != nil && !errors.Is(err, tilestore.ErrPruned) {
				return nil, err
			}
		}
		if bundle == nil {
			candidate.outcome = sequencerapi.OutcomeExpired
		} else if candidate.revocation, candidate.keyHash, err = sequencerapi.NewRevocation(serial, bundle[serial-bundleStart], request.Reason); err != nil {
			candidate.outcome = sequencerapi.OutcomeNotCertificate
		}
	}
	return candidates, nil
}

func (l *leader) handleRevokeSerials(request *sequencerapi.BulkRevocationRequest, reply func(*sequencerapi.BulkRevocationReply, error)) {
	switch {
	case !sequencerapi.IsRevocationReason(request.Reason):
		reply(nil, newRejection("revocation reason %d is not allowed here", request.Reason))
	case len(request.Serials) > sequencerapi.MaxBulkSerials:
		reply(nil, newRejection("the request has %d serial numbers, expected at most %d", len(request.Serials), sequencerapi.MaxBulkSerials))
	default:
		var candidates []revocationCandidate
		readLogsOffLoop(l, reply, func(logs []logView) (err error) {
			candidates, err = readCandidates(logs, request)
			return err
		}, func() { l.revokeCandidates(request, candidates, reply) })
	}
}

func (l *leader) revokeCandidates(
	request *sequencerapi.BulkRevocationRequest, candidates []revocationCandidate, reply func(*sequencerapi.BulkRevocationReply, error),
) {
	result := &sequencerapi.BulkRevocationReply{Outcomes: make([]sequencerapi.RevocationOutcome, len(candidates))}
	var changes []revocationCommand
	for i := range candidates {
		outcome, err := l.decideOutcome(&candidates[i])
		if err != nil {
			reply(nil, markUnavailable(err))
			return
		}
		if cause := outcome.DescribeError(); cause != "" && !request.DryRun {
			reply(nil, newRejection("%s %s", request.Serials[i].Describe(), cause))
			return
		}
		if result.Outcomes[i] = outcome; outcome == sequencerapi.OutcomeRevoked {
			changes = append(changes, newRevocationCommand(candidates[i].revocation, candidates[i].keyHash, request.Reason == sequencerapi.ReasonKeyCompromise))
		}
	}
	switch {
	case request.DryRun || len(changes) == 0:
		reply(result, nil)
	case l.hasOutdatedNode():
		reply(nil, newRejection("a sequencer replica or reader runs the first version; finish the upgrade, or use --serial"))
	default:
		l.proposeChecked(&command{Revocations: changes}, replyWhenListed(l, func(_ *sequencerapi.BulkRevocationReply, err error) { reply(result, err) }))
	}
}

func (l *leader) decideOutcome(candidate *revocationCandidate) (sequencerapi.RevocationOutcome, error) {
	if candidate.outcome != 0 {
		return candidate.outcome, nil
	}
	revocation := &candidate.revocation
	if revocation.Reason == sequencerapi.ReasonKeyCompromise && !l.machine.blockedKeys[candidate.keyHash] {
		return sequencerapi.OutcomeRevoked, nil // The key of an expired certificate may be in use too.
	}
	previous, err := readRevocation(l.replica.State(), revocation.Serial)
	switch {
	case previous != nil && !replacesReason(previous.Reason, revocation.Reason):
		return sequencerapi.OutcomeAlreadyRevoked, nil
	case revocation.NotAfter < l.getExpiryLimit():
		return sequencerapi.OutcomeExpired, err
	default:
		return sequencerapi.OutcomeRevoked, err
	}
}

// getExpiryLimit returns the Unix time before which a certificate has expired by every clock. It is 0 while this replica's clock may be wrong.
func (l *leader) getExpiryLimit() int64 {
	now, err := l.readClock()
	if err != nil {
		return 0
	}
	return now - maxClockSkewSeconds
}

func (l *leader) handleSearchNames(request *sequencerapi.NameSearchRequest, reply func(*sequencerapi.NameSearchReply, error)) {
	result, expiryLimit := new(sequencerapi.NameSearchReply), l.getExpiryLimit()
	readLogsOffLoop(l, reply, func(logs []logView) (err error) {
		log, hasSerial := findLog(logs, request.First)
		if result.LogSize = log.size; hasSerial {
			result.Serials, err = searchNames(log, request, expiryLimit)
		}
		return err
	}, func() { reply(result, nil) })
}

func searchNames(log logView, request *sequencerapi.NameSearchRequest, expiryLimit int64) (serials []mtc.Serial, _ error) {
	selected := make(map[string]bool)
	for _, name := range request.Names {
		selected[name] = true
	}
	isSelected := func(name string) bool {
		for suffix, hasParent := name, true; hasParent; _, suffix, hasParent = strings.Cut(suffix, ".") {
			if selected[suffix] {
				return suffix == name || request.Subdomains
			}
		}
		return false
	}
	end := min(request.First.Index()+sequencerapi.MaxSearchedEntries, log.size)
	for start := max(request.First.Index(), log.Tiles.MinimumIndex()); start < end; start += keyScanChunkEntries {
		entries, err := log.Tiles.ReadEntries(start, min(start+keyScanChunkEntries, end))
		if err != nil {
			return nil, err
		}
		for offset, entry := range entries {
			fields, err := mtc.ParseEntry(entry)
			if err != nil || fields.NotAfter.Unix() < expiryLimit {
				continue
			}
			if names, _ := fields.SubjectAltNames(); slices.ContainsFunc(names, isSelected) {
				serials = append(serials, mtc.NewSerial(log.Number, start+uint64(offset)))
			}
		}
	}
	return serials, nil
}
