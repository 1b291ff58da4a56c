package certificates

import (
	"testing"

	"heliotrope.example/mtca/internal/api/shardapi"
	"heliotrope.example/mtca/mtc"
)

func FuzzLocator(f *testing.F) {
	f.Add("", uint64(1<<48), uint16(1), uint64(2))
	f.Fuzz(func(t *testing.T, text string, serial uint64, epoch uint16, sequence uint64) {
		order, owner := shardapi.OrderID{1}, shardapi.AccountID{2}
		if parsed, ok := ParseLocator(text, order, owner); ok && parsed.Format(owner) != text {
			t.Errorf("%q is accepted as %+v", text, parsed)
		}
		locator := Locator{order, mtc.Serial(serial), shardapi.Position{Epoch: epoch, Sequence: sequence}}
		if parsed, ok := ParseLocator(locator.Format(owner), order, owner); !ok || parsed != locator {
			t.Errorf("%+v is parsed as %+v, ok %t", locator, parsed, ok)
		}
		if _, ok := ParseLocator(locator.Format(owner), order, shardapi.AccountID{3}); ok {
			t.Errorf("%+v is accepted for another account", locator)
		}
	})
}
