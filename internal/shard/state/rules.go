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
	t.metadata.RuleVersion = request.List.Version
	if err := t.metadata.put(batch); err != nil {
		return err
	}
	return t.encoder.put(batch, []byte{tableRules}, &request.List)
}
