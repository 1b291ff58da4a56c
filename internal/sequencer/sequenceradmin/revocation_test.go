package sequenceradmin

import (
	"slices"
	"testing"

	"heliotrope.example/mtca/internal/rpc"
	"heliotrope.example/mtca/internal/shard/shardapi"
	"heliotrope.example/mtca/mtc"
)

// The list of shards omits the retired ones, so the number in an account's ID is no index into it.
func TestCertificatesOfAnAccountAreFoundOnAnyShard(t *testing.T) {
	expected := []mtc.Serial{mtc.NewSerial(1, 7)}
	for name, test := range map[string]struct {
		homeShard uint16
		replies   []shardapi.SerialsReply
		isKnown   bool
	}{
		"an earlier shard is retired": {1, []shardapi.SerialsReply{{HasAccount: true, Serials: expected}}, true},
		"its shard is retired":        {0, []shardapi.SerialsReply{{Serials: expected}, {HasAccount: true}}, true},
		"its shard has lost it":       {0, []shardapi.SerialsReply{{}, {Serials: expected}, {}}, true},
		"no such account":             {0, []shardapi.SerialsReply{{}, {}}, false},
	} {
		var shards []rpc.Caller
		for _, answer := range test.replies {
			mux := rpc.NewMux()
			shardapi.ListSerials.Handle(mux, func(_ *shardapi.ListOrdersRequest, reply func(*shardapi.SerialsReply, error)) { reply(&answer, nil) })
			shards = append(shards, rpc.LocalCaller{Mux: mux, Role: rpc.RoleSequencer})
		}
		var serials []mtc.Serial
		page, err := &AccountPage{Next: &AccountCursor{Account: shardapi.NewAccountID(test.homeShard)}}, error(nil)
		for err == nil && page.Next != nil {
			if page, err = listAccountSerials(shards, *page.Next); err == nil {
				serials = append(serials, page.Serials...)
			}
		}
		if (err == nil) != test.isKnown || test.isKnown && !slices.Equal(serials, expected) {
			t.Errorf("%s: the serial numbers are %v and the error is %v", name, serials, err)
		}
	}
}
