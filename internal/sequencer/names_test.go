package sequencer

import (
	"errors"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"heliotrope.example/mtca/internal/api/sequencerapi"
	"heliotrope.example/mtca/internal/logstore"
	"heliotrope.example/mtca/internal/sim/loggen"
	"heliotrope.example/mtca/internal/testutil"
	"heliotrope.example/mtca/internal/tilestore"
	"heliotrope.example/mtca/mtc"
)

func BenchmarkReadCertificateNames(b *testing.B) {
	store := testutil.Must(logstore.Open(logstore.Options{Tiles: tilestore.Options{FS: vfs.Default, Directory: b.TempDir()}}))
	defer store.Close()
	log := testutil.Must(store.OpenLog(1))
	entries := testutil.Must(loggen.NewEntrySource("\x01", maxNamedEntries, time.Unix(testTime, 0))).Generate(new(loggen.EntryBuffer), 0, maxNamedEntries)
	testutil.RequireNoError(b, errors.Join(log.Tiles.Append(0, entries, tilestore.HashEntries(entries)), store.Sync()))
	serials := mtc.SerialRange{Start: mtc.NewSerial(1, 0), End: mtc.NewSerial(1, maxNamedEntries)}
	scan := certificateScan{query: new(sequencerapi.CertificateQuery), serials: serials, events: new(logstore.EventIndex), now: time.Unix(testTime, 0)}
	for b.Loop() {
		names, err := scan.readCertificates(log)
		if err != nil || len(names.NameCounts) != maxNamedEntries {
			b.Fatalf("error %v, expected the names of %d certificates", err, maxNamedEntries)
		}
	}
	b.ReportMetric(float64(b.N*maxNamedEntries)/b.Elapsed().Seconds(), "entries/s")
}
