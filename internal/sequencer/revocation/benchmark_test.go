package revocation

import (
	"errors"
	"strconv"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"heliotrope.example/mtca/internal/api/sequencerapi"
	"heliotrope.example/mtca/internal/logstore"
	"heliotrope.example/mtca/internal/sequencer/state"
	"heliotrope.example/mtca/internal/sim/loggen"
	"heliotrope.example/mtca/internal/testutil"
	"heliotrope.example/mtca/internal/tilestore"
	"heliotrope.example/mtca/mtc"
)

func BenchmarkKeyScan(b *testing.B) {
	store := testutil.Must(logstore.Open(logstore.Options{Tiles: tilestore.Options{FS: vfs.Default, Directory: b.TempDir()}}))
	defer store.Close()
	const size = 4 * keyScanChunkEntries
	log := testutil.Must(store.OpenLog(1))
	entries := testutil.Must(loggen.NewEntrySource("\x01", size, time.Unix(testTime, 0))).Generate(new(loggen.EntryBuffer), 0, size)
	_, keyHash, err := mtc.SummarizeEntry(entries[7])
	testutil.RequireNoError(b, errors.Join(err, log.Tiles.Append(0, entries, tilestore.HashEntries(entries)), store.Sync()))
	scan := keyScan{keys: map[mtc.Hash]*sequencerapi.BlockedKey{keyHash: {}}}
	for b.Loop() {
		if matches, err := scan.findMatches(log, 0, keyScanChunkEntries); err != nil || len(matches) != 1 {
			b.Fatalf("%d matches, error %v; expected 1", len(matches), err)
		}
	}
	b.ReportMetric(float64(b.N*keyScanChunkEntries)/b.Elapsed().Seconds(), "entries/s")
}

func BenchmarkSignCRLs(b *testing.B) {
	certificate, key := newCRLIssuer(mtc.SchemeMLDSA44)
	publisher := NewCRLPublisher(&Config{Certificate: certificate, Key: key, PrefixURLs: []string{"http://ca.test"}})
	for _, count := range []int{0, 100_000} {
		for i := range count {
			publisher.addEntry(&sequencerapi.Revocation{Serial: mtc.NewSerial(1, uint64(i)), Reason: 4, NotAfter: testTime + int64(i), RevokedAt: testTime})
		}
		b.Run(strconv.Itoa(count), func(b *testing.B) {
			for b.Loop() {
				testutil.Must(publisher.signCRLs(state.CRLRecord{Number: 1, ThisUpdate: testTime}, nil, new([sequencerapi.CRLPartitionCount]partitionSets), nil, new(logstore.EventIndex)))
			}
		})
	}
}
