package writebuffer

import (
	"encoding/binary"
	"math/rand/v2"
	"testing"
)

// BenchmarkSort reports the time per key to sort a table of one flush, with keys like those of a shard.
func BenchmarkSort(b *testing.B) {
	const keyCount = 60_000
	for name, samplePrefix := range map[string]func(index uint64) uint64{
		"random":        func(index uint64) uint64 { return index/(keyCount/2)<<32 | uint64(rand.Uint32()) },
		"nearly sorted": func(index uint64) uint64 { return 1<<40 + index/20 + rand.Uint64N(500) },
	} {
		b.Run(name, func(b *testing.B) {
			l := newLayer(32 << 20)
			for index := range uint64(keyCount) {
				l.addRecord(kindSet, binary.BigEndian.AppendUint64(makeNumberKey('a', samplePrefix(index)), rand.Uint64()), nil)
			}
			for b.Loop() {
				layerView{l, keyCount}.seekRange([]byte("a"), []byte("b"))
			}
			b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*keyCount), "ns/key")
		})
	}
}
