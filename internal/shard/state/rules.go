package state

import (
	"cmp"
	"time"

	"heliotrope.example/mtca/internal/api/shardapi"
	"heliotrope.example/mtca/internal/writebuffer"
)

// GetRules returns the empty list before the first change.
func GetRules(reader writebuffer.Reader) (*shardapi.RuleList, error) {
	list, err := getRecord[shardapi.RuleList](reader, []byte{tableRules})
	return cmp.Or(list, new(shardapi.RuleList)), err
}

func (t *accountTable) storeRules(batch *writebuffer.Buffer, _ time.Time, request *shardapi.StoreRulesRequest) error {
	if t.metadata.RuleVersion >= request.List.Version || t.metadata.RuleVersion > request.MaxPreviousVersion {
		return nil
	}
	if t.shard == 0 { // The frontends copy a restored list to the other shards.
		if err := t.markRestriction(batch, []byte{tableRules}, false); err != nil {
			return err
		}
	}
	return t.putRules(batch, &request.List)
}

func (t *accountTable) putRules(batch *writebuffer.Buffer, list *shardapi.RuleList) error {
	t.metadata.RuleVersion = list.Version
	if err := t.metadata.put(batch); err != nil {
		return err
	}
	return t.encoder.put(batch, []byte{tableRules}, list)
}
