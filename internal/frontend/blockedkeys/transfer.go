package blockedkeys

import (
	"errors"
	"fmt"
	"slices"

	"heliotrope.example/mtca/internal/api/readerapi"
	"heliotrope.example/mtca/internal/api/sequencerapi"
	"heliotrope.example/mtca/internal/frontend/call"
	"heliotrope.example/mtca/internal/frontend/cluster"
	"heliotrope.example/mtca/mtc"
)

// Transfer gives target, before its first share, every key that this frontend or a reader of another active CA has.
// That CA's sequencer may be lost, and so copy nothing. After an error, target has the keys that could be read.
func (s *Set) Transfer(settings *cluster.Snapshot, target *cluster.Issuer) (failures error) {
	for index := range settings.Issuers {
		if source := &settings.Issuers[index]; source.IsRetired && source.Share > 0 {
			failures = errors.Join(failures, fmt.Errorf("CA %v may lack blocked keys of CA %v, which was retired with %d%% of the names", target.ID, source.ID, source.Share))
		} else if source.IsActive() && index != target.Index {
			if err := s.readStoredKeys(source); err != nil {
				failures = errors.Join(failures, fmt.Errorf("CA %v may lack blocked keys of CA %v: %w", target.ID, source.ID, err))
			}
		}
	}
	var keys []sequencerapi.BlockedKey
	for hash := range s.hashes.Range {
		keys = append(keys, sequencerapi.BlockedKey{Hash: hash.(mtc.Hash)})
	}
	for chunk := range slices.Chunk(keys, sequencerapi.MaxCopiedKeys) {
		if _, err := sequencerapi.BlockKeys.Call(&target.Routes.Sequencer, &sequencerapi.BlockKeysRequest{Keys: chunk}, cluster.RuleTimeout); err != nil {
			return errors.Join(failures, fmt.Errorf("CA %v has not stored the blocked keys: %w", target.ID, err))
		}
	}
	return failures
}

// readStoredKeys adds the keys of ca to the set. Only one reader may have a key, so it asks them all. One that fails matters
// only while the sequencer, which would copy that key itself, does not respond.
func (s *Set) readStoredKeys(ca *cluster.Issuer) (failures error) {
	for _, reader := range ca.ReaderMembers {
		request := &readerapi.BlockedKeysRequest{AcceptsStale: true}
		for isComplete := false; !isComplete; {
			keys, err := readerapi.ListBlockedKeys.Call(reader, request, call.ResponseTimeout)
			if err != nil {
				failures = errors.Join(failures, err)
				break
			}
			for _, hash := range keys.Hashes {
				s.Add(hash)
			}
			request.Start = keys.Next
			isComplete = len(keys.Hashes) < readerapi.MaxListedKeys
		}
	}
	if failures != nil {
		if _, err := sequencerapi.GetHead.Call(&ca.Routes.Sequencer, &sequencerapi.HeadRequest{}, call.ResponseTimeout); err == nil {
			return nil
		}
	}
	return failures
}
