package check

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"flag"
	"fmt"
	"runtime"
	"runtime/metrics"
	"testing"
	"time"

	"heliotrope.example/mtca/internal/sim/history"
	"heliotrope.example/mtca/internal/testutil"
	"heliotrope.example/mtca/mtc"
)

var stormOrderCount = flag.Int("storm-orders", 1_000_000, "number of orders in BenchmarkStorm")

// writeStorm appends orderCount entries to the fixture's log in rounds of 2,048, and records their orders in generatorCount files.
// Each file has a certificate of each round, and a later read of each tenth order.
func (f *fixture) writeStorm(orderCount, generatorCount int) {
	const roundSize, templateName = 2048, "host-0000000000000000.test"
	publicKeyInfo := generatePublicKey()
	keyHash, template := sha256.Sum256(publicKeyInfo), f.buildEntry(templateName, publicKeyInfo)
	nameOffset, keyOffset := bytes.Index(template, []byte(templateName)), bytes.Index(template, keyHash[:])
	f.log, f.config.History = f.ca.NewLog(1), f.t.TempDir()
	writers := make([]*history.Writer, generatorCount)
	for i := range writers {
		writers[i] = testutil.Must(history.Create(f.config.History, fmt.Sprint("clients-", i)))
	}
	for start := uint64(0); start < uint64(orderCount); start += roundSize {
		entries := [][]byte{f.ca.NewEntry("first.test", time.Unix(0, 0))} // It has the key of testlog's certificates.
		for index := start + 1; index < start+roundSize; index++ {
			keyHash := sha256.Sum256(binary.BigEndian.AppendUint64(nil, index))
			name, entry := fmt.Sprintf("host-%x.test", keyHash[8:16]), bytes.Clone(template)
			copy(entry[nameOffset:], name)
			copy(entry[keyOffset:], keyHash[:])
			leafHash, writer := mtc.HashLeaf(entry), writers[index%uint64(generatorCount)]
			order := &history.Order{
				Account: index, Scheduled: history.Time(index), FinalizeSent: 1000, Finished: 500_000, Step: history.StepDone, Status: 200,
				URL: history.ComputeDigest(keyHash[:]), Names: history.ComputeDigest(name), Key: history.Digest(binary.BigEndian.Uint64(keyHash[:])),
				Serial: uint64(mtc.NewSerial(1, index)), LeafHash: leafHash[:16], SubtreeStart: start, SubtreeEnd: start + roundSize, Body: history.ComputeDigest(entry),
			}
			if writer.Write(history.Record{Order: order}); index%10 == 0 {
				writer.Write(history.Record{OrderRead: &history.OrderRead{URL: order.URL, Call: makeCall(0, 200, ""), OrderStatus: "valid", Serial: order.Serial, Body: order.Body}})
			}
			entries = append(entries, entry)
		}
		f.log.Append(entries...)
		f.checkError(f.log.Store.Sync())
		certificate := encodeCertificate(f.log.BuildCertificate(start, mtc.Subtree{Start: start, End: start + roundSize}, f.ca.SelectSigners(0, 1, 2)))
		for _, writer := range writers {
			writer.Write(history.Record{Certificate: certificate})
		}
	}
	for _, writer := range writers {
		f.checkError(writer.Close())
	}
	f.publishLog(f.log)
}

// watchHeap returns a function that ends the watch, and returns the largest growth of the live heap in bytes.
func watchHeap() func() float64 {
	readSize := func() float64 {
		sample := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
		metrics.Read(sample)
		return float64(sample[0].Value.Uint64())
	}
	initial, result := readSize(), make(chan float64)
	go func() {
		for growth := 0.0; ; growth = max(growth, readSize()-initial) {
			select {
			case result <- growth:
				return
			case <-time.After(50 * time.Millisecond):
			}
		}
	}()
	return func() float64 { return <-result }
}

// BenchmarkStorm checks the histories of 20 generators against one copy of the log, whose server shares the process.
func BenchmarkStorm(b *testing.B) {
	f := newFixture(b, mtc.SchemeMLDSA44)
	f.writeStorm(*stormOrderCount, 20)
	f.config.Copy = new(uint(0))
	runtime.GC()
	getHeapGrowth, orderCount := watchHeap(), float64(f.log.Store.Size())
	for b.Loop() {
		summary := testutil.Must(Run(b.Context(), f.config))
		f.checkError(JoinFailures(summary.Evaluate(false)))
		if count := summary.Findings[Logged].Checked; count < int64(*stormOrderCount)*999/1000 {
			b.Fatalf("%d of %d certificates were checked", count, *stormOrderCount)
		}
	}
	b.ReportMetric(float64(b.Elapsed().Microseconds())/float64(b.N)/orderCount, "µs/order")
	b.ReportMetric(getHeapGrowth()/orderCount, "heap-bytes/order")
}
