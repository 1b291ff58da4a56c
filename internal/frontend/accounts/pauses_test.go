package accounts

import (
	"encoding/binary"
	"fmt"
	"math"
	"testing"

	"heliotrope.example/mtca/internal/acme"
	"heliotrope.example/mtca/internal/api/shardapi"
)

// BenchmarkSelectStreaks measures what a healthy name pays at newOrder, and again at its validation.
func BenchmarkSelectStreaks(b *testing.B) {
	for _, count := range []uint32{0, shardapi.MaxStreakCount} {
		owner, identifiers := &Account{Account: new(shardapi.Account)}, []acme.Identifier{{Type: acme.IdentifierDNS, Value: "www.healthy.test"}}
		for index := range count {
			owner.FailureHashes = binary.BigEndian.AppendUint32(owner.FailureHashes, index*(math.MaxUint32/count))
		}
		b.Run(fmt.Sprint(count), func(b *testing.B) {
			for b.Loop() {
				selectStreaks(owner, identifiers...)
			}
		})
	}
}
