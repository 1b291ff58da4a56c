package mirror_test

import (
	"bytes"
	"net/http"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"heliotrope.example/mtca/internal/api/mirrorapi"
	"heliotrope.example/mtca/internal/mirror"
	"heliotrope.example/mtca/internal/mirror/mirrortest"
	"heliotrope.example/mtca/internal/sim/loggen"
	"heliotrope.example/mtca/internal/testutil"
	"heliotrope.example/mtca/internal/tilestore"
	"heliotrope.example/mtca/internal/tuning"
	"heliotrope.example/mtca/mtc"
)

// BenchmarkAddEntries stores and cosigns one round of 500,000 entries/s on a real disk, in each
// encoding of the request body.
func BenchmarkAddEntries(b *testing.B) {
	const size = 125_000
	log := mirrortest.NewLog(b, 0, mtc.SchemeMLDSA44)
	source, err := loggen.NewEntrySource(log.Signer.ID(), size, time.Now())
	testutil.RequireNoError(b, err)
	log.Entries = source.Generate(new(loggen.EntryBuffer), 0, size)
	testutil.RequireNoError(b, log.Store.Append(0, log.Entries, tilestore.HashEntries(log.Entries)))
	cluster := mirrortest.NewCluster(b, log, 1)
	c := &client{t: b, cluster: cluster, mirror: cluster.Mirrors[0], log: log}

	parts := c.buildUpload(0, size, nil)
	var members []byte
	for _, part := range parts {
		members = tilestore.AppendGzipMember(members, part)
	}
	for _, encoding := range []struct {
		name, contentEncoding string
		body                  []byte
	}{
		{"member-per-bundle", "gzip", members},
		{"one-member", "gzip", tilestore.AppendGzipMember(nil, bytes.Join(parts, nil))},
		{"identity", "", bytes.Join(parts, nil)},
	} {
		b.Run(encoding.name, func(b *testing.B) {
			c.mirror.Configure = func(config *mirror.Config) {
				config.FS, config.Directory, config.Logs[0].StoreOptions = vfs.Default, b.TempDir(), tilestore.Options{}
			}
			var cpuTime time.Duration
			for b.Loop() {
				b.StopTimer()
				c.mirror.Restart(c.mirror.Disk)
				c.mirror.WaitUntilReady()
				c.addCheckpoint(0, size)
				cpuTime -= tuning.ReadCPUTime()
				b.StartTimer()
				requireStatus(b, c.postStream(mirrorapi.PathAddEntries, bytes.NewReader(encoding.body), encoding.contentEncoding), http.StatusOK, "")
				cpuTime += tuning.ReadCPUTime()
			}
			b.ReportMetric(float64(cpuTime)/float64(b.N*size), "cpu-ns/entry")
			b.ReportMetric(float64(b.Elapsed())/float64(b.N*size), "ns/entry")
			b.ReportMetric(float64(len(encoding.body))/size, "body-B/entry")
		})
	}
}
