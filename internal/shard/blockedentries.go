package shard

import (
	"heliotrope.example/mtca/internal/api/shardapi"
	"heliotrope.example/mtca/internal/profile"
	"heliotrope.example/mtca/internal/shard/state"
	"heliotrope.example/mtca/mtc"
)

// entryBlocklist applies the operator's blocks to a backlog, whose entries may have been finalized hours before a block.
type entryBlocklist struct {
	ruleVersion uint64
	blocklist   *profile.Blocklist // nil if no rule blocks anything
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
