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

func (s *State) storeRules(batch *writebuffer.Buffer, _ time.Time, request *shardapi.StoreRulesRequest) error {
	if s.metadata.RuleVersion >= request.List.Version || s.metadata.RuleVersion > request.MaxPreviousVersion {
		return nil
	}
	s.metadata.RuleVersion = request.List.Version
	if err := s.putMetadata(batch); err != nil {
		return err
	}
	return s.putRecord(batch, []byte{tableRules}, &request.List)
}
