package shardapi

import (
	"testing"
	"time"
)

func TestOrderIDContainsItsShardAndTime(t *testing.T) {
	now := time.UnixMilli(1_800_000_000_123)
	id := NewOrderID(1023, now)
	if parsed, ok := ParseOrderID(id.String()); !ok || parsed != id || id.Shard() != 1023 || !id.CreatedAt().Equal(now) {
		t.Errorf("%v has the shard %d and the time %v, and is parsed as %v", id, id.Shard(), id.CreatedAt(), parsed)
	}
}

// FuzzParseIDs requires that each ID has exactly one text form.
func FuzzParseIDs(f *testing.F) {
	for _, seed := range []string{AccountID{1}.String(), OrderID{1}.String(), "AAAAAAAAAAAAAAAAAAAAAB", "AAAAAAAAAAAA\n\n\n\n", ""} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, text string) {
		if id, ok := ParseAccountID(text); ok && id.String() != text {
			t.Errorf("%q is accepted as the account %v", text, id)
		}
		if id, ok := ParseOrderID(text); ok && id.String() != text {
			t.Errorf("%q is accepted as the order %v", text, id)
		}
	})
}
