package shard

import (
	"cmp"
	"slices"
	"time"

	"heliotrope.example/mtca/internal/api/shardapi"
	"heliotrope.example/mtca/internal/profile"
	"heliotrope.example/mtca/internal/shard/state"
	"heliotrope.example/mtca/internal/writebuffer"
	"heliotrope.example/mtca/mtc"
)

// entryBlocklist applies the operator's blocks to a backlog, whose entries may have been finalized hours before a block.
type entryBlocklist struct {
	ruleVersion uint64
	blocklist   *profile.Blocklist // nil if no rule blocks anything
}

const (
	// A probe confirms the shard's rules for ruleConfirmationLifetime. Each frontend sends four a second.
	ruleConfirmationLifetime = time.Second
	// The frontend's own check covers an entry for minUncheckedAge, because a change of the rules takes that long to return.
	minUncheckedAge = shardapi.WithholdTime
	// maxRuleWait keeps the backlog moving without a frontend, when no rule can change either.
	maxRuleWait = 3 * time.Second
	// searchPageEntries bounds the entries that one call of FindBlockedEntry reads.
	searchPageEntries = 1 << 13
)

// ruleProbes contains what the probes of frontends have said about the rules.
type ruleProbes struct {
	highestVersion uint64
	lastTime       time.Duration // monotonic; 0 before the first
}

func (p *ruleProbes) recordProbe(version uint64, now time.Duration) {
	p.highestVersion, p.lastTime = max(p.highestVersion, version), now
}

// mustWaitForRules reports whether a run from first may contain an entry that was blocked while this shard was down or cut off.
func (s *submitter) mustWaitForRules(first shardapi.Position) bool {
	now, probes := s.loop.Monotonic(), s.ruleProbes
	if probes.lastTime != 0 && now-probes.lastTime < ruleConfirmationLifetime && probes.highestVersion <= s.state.GetMetadata().RuleVersion {
		s.ruleWaitEnd = 0
		return false
	}
	if s.ruleWaitEnd != 0 {
		return now < s.ruleWaitEnd
	}
	issuance, _ := state.GetIssuance(s.replica.BufferedState(), first) // fillRun reports a failed read.
	if issuance == nil || s.loop.Now().Sub(time.Unix(issuance.CAATime+1, 0)) < minUncheckedAge {
		return false
	}
	s.ruleWaitEnd = now + maxRuleWait
	return true
}

// updateBlocklist follows the rules that the shard has stored.
func (s *submitter) updateBlocklist() error {
	if s.blocked.ruleVersion == s.state.GetMetadata().RuleVersion {
		return nil
	}
	list, err := state.GetRules(s.replica.BufferedState())
	if err != nil {
		return err
	}
	s.blocked = entryBlocklist{ruleVersion: s.state.GetMetadata().RuleVersion}
	if names, keyHashes := list.ListBlocked(); len(names)+len(keyHashes) > 0 {
		if s.blocked.blocklist, err = profile.NewBlocklist(names, keyHashes); err != nil {
			s.logger.Error("a stored rule is invalid, and the others apply", "error", err)
		}
	}
	return nil
}

// containsEntry reports whether a name, the key or the account's key of issuance is blocked.
func (b entryBlocklist) containsEntry(issuance *shardapi.Issuance) bool {
	if b.blocklist == nil {
		return false
	}
	entry, err := mtc.ParseEntry(issuance.Entry)
	if err != nil {
		return false // The sequencer logs no entry that is malformed.
	}
	names, err := entry.SubjectAltNames()
	return err != nil || b.blocklist.ContainsKey(entry.PublicKeyInfoHash) || b.blocklist.ContainsKey(issuance.AccountKeyHash) || b.blocklist.ContainsAny(names)
}

func (s *Shard) respondWithBlockedEntry(request *shardapi.BlockedEntryRequest, reply func(*shardapi.BlockedEntryReply, error)) error {
	loggedEnds := make(map[uint16]uint64) // by epoch
	if request.SkipsLogged && s.leader != nil {
		for _, submitter := range s.leader.submitters {
			// The sequencer may lose these entries, but they would be sent again under the rules.
			loggedEnds[submitter.next.Epoch] = max(loggedEnds[submitter.next.Epoch], submitter.next.Sequence)
		}
	}
	queueOperatorRead(&s.reads, func(view *state.State, reader writebuffer.Reader) (*shardapi.BlockedEntryReply, error) {
		blocklist, _ := profile.NewBlocklist((&shardapi.RuleList{Rules: request.Rules}).ListBlocked()) // As in updateBlocklist, the valid rules apply.
		return entryBlocklist{blocklist: blocklist}.searchBacklog(reader, view.GetMetadata().Streams, request.Start, loggedEnds)
	}, reply)
	return nil
}

// searchBacklog reads the undecided entries of streams from start and their loggedEnds on, up to a blocked one or the end of a full page.
func (b entryBlocklist) searchBacklog(
	reader writebuffer.Reader, streams []state.Stream, start shardapi.Position, loggedEnds map[uint16]uint64,
) (*shardapi.BlockedEntryReply, error) {
	result := new(shardapi.BlockedEntryReply)
	for _, stream := range slices.SortedFunc(slices.Values(streams), func(a, b state.Stream) int { return cmp.Compare(a.Epoch, b.Epoch) }) {
		first := max(stream.Certified, loggedEnds[stream.Epoch])
		if stream.Epoch == start.Epoch {
			first = max(first, start.Sequence)
		}
		if stream.Epoch < start.Epoch || first >= stream.Next {
			continue
		}
		end := min(stream.Next, first+searchPageEntries)
		result.Next = &shardapi.Position{Epoch: stream.Epoch, Sequence: first}
		err := state.ScanIssuances(reader, stream.Epoch, first, end, func(issuance *shardapi.Issuance) bool {
			if b.containsEntry(issuance) {
				result.Order = new(issuance.Order)
				return false
			}
			result.Next.Sequence++
			return true
		})
		if err != nil || result.Order != nil || end < stream.Next {
			return result, err
		}
		result.Next = nil // Later entries of this stream are sent under the rules.
	}
	return result, nil
}
