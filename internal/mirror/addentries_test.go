package mirror_test

import (
	"bytes"
	"compress/gzip"
	"io"
	"math"
	"net/http"
	"net/http/httptest"
	"runtime"
	"slices"
	"testing"
	"testing/iotest"
	"time"

	"heliotrope.example/mtca/internal/api/mirrorapi"
	"heliotrope.example/mtca/internal/mirror"
	"heliotrope.example/mtca/internal/mirror/mirrortest"
	"heliotrope.example/mtca/internal/testutil"
	"heliotrope.example/mtca/internal/tilestore"
	"heliotrope.example/mtca/mtc"
)

// The cases follow tlog-mirror, Processing.
func TestAddEntriesRejections(t *testing.T) {
	c := newClient(t, 4000)
	requireStatus(t, c.addEntries(0, 10), 422, "no pending checkpoint")
	c.cosign(0, 3000)
	c.addCheckpoint(3000, 4000)
	valid := c.buildUpload(3000, 4000, nil)

	requireStatus(t, c.post(mirrorapi.PathAddEntries, nil), 400, "log_origin_size")
	requireStatus(t, c.post(mirrorapi.PathAddEntries, valid[0][:len(valid[0])-1]), 400, "ticket_size")
	requireStatus(t, c.postUpload(c.buildUpload(4000, 3000, nil)), 400, "upload_start 4000 exceeds")
	requireStatus(t, c.postUpload(valid[:1]), 400, "first entry package")
	requireStatus(t, c.postUpload(valid[:2]), 400, "num_hashes")
	requireStatus(t, c.postUpload([][]byte{valid[0], valid[1], {64}, make([]byte, 64*32)}), 400, "num_hashes is 64")
	requireStatus(t, c.postStream(mirrorapi.PathAddEntries, bytes.NewReader(valid[0]), "gzip"), 400, "gzip")
	requireStatus(t, c.post(mirrorapi.PathAddEntries, (&mirrorapi.UploadHeader{Origin: "other"}).Marshal()), 404, `"other"`)
	unsupported := c.postStream(mirrorapi.PathAddEntries, bytes.NewReader(valid[0]), "br")
	if requireStatus(t, unsupported, 415, `"br"`); unsupported.Header().Get("Accept-Encoding") != "gzip" {
		t.Errorf("Accept-Encoding is %q", unsupported.Header().Get("Accept-Encoding"))
	}

	requireMirrorInfo(t, c.addEntries(3000, 3500), 409, 4000, 3000) // upload_end was never pending
	requireMirrorInfo(t, c.addEntries(2000, 2500), 409, 4000, 3000) // upload_end is below the mirror checkpoint
	requireMirrorInfo(t, c.addEntries(3001, 4000), 409, 4000, 3000) // a gap
	requireMirrorInfo(t, c.addEntries(4000, 4000), 409, 4000, 3000) // an empty upload after a gap
	requireMirrorInfo(t, c.addEntries(951, 4000), 409, 4000, 3000)  // 2,049 excess entries
	requireMirrorInfo(t, c.addEntries(0, 3000), 409, 3000, 3000)    // upload_end stays, because it is valid

	requireStatus(t, c.fork(3010).addEntries(3000, 4000), 422, "")
	c.mirror.Audit(3000)
	c.requireCosignature(c.addEntries(3000, 3000), 3000) // the mirror checkpoint is a valid upload_end
	c.requireCosignature(c.addEntries(952, 4000), 4000)
	c.mirror.Audit(4000)
}

func TestUploadWaitsForTheCheckpointThatItHasOvertaken(t *testing.T) {
	c := newClient(t, 700)
	c.mirror.Configure = func(config *mirror.Config) { config.CheckpointTimeout = time.Hour }
	c.mirror.Restart(c.mirror.Disk)
	c.mirror.WaitUntilReady()
	c.cosign(0, 300)
	responses := make(chan *httptest.ResponseRecorder, 1)
	go func() { responses <- c.addEntries(300, 700) }()
	time.Sleep(50 * time.Millisecond)
	c.addCheckpoint(300, 700)
	c.requireCosignature(<-responses, 700)
	requireMirrorInfo(t, c.addEntries(300, 600), 409, 700, 700)
}

// A bit that flips in transit must not enter the log.
func TestAlteredPackageIsRejected(t *testing.T) {
	c := newClient(t, 700)
	c.addCheckpoint(0, 700)
	for _, partIndex := range []int{3, 4} { // the entries, then the proof, of the second package
		parts := c.buildUpload(0, 700, nil)
		parts[partIndex][5] ^= 1
		requireStatus(t, c.postUpload(parts), 422, "")
		if status := c.mirror.GetStatus(); status.NextEntry != 256 || status.CosignedSize != 0 {
			t.Fatalf("status is %+v, expected only the first package stored", status)
		}
	}
	c.requireCosignature(c.addEntries(256, 700), 700)
	c.mirror.Audit(700)
}

func TestInterruptedUploadResumes(t *testing.T) {
	c := newClient(t, 1000)
	c.cosign(0, 10)
	c.addCheckpoint(10, 1000)
	requireMirrorInfo(t, c.postUpload(c.buildUpload(10, 1000, nil)[:3]), 202, 1000, 256)
	requireMirrorInfo(t, c.postUpload(c.buildUpload(256, 1000, nil)[:4]), 202, 1000, 512) // ends within a package
	broken := io.MultiReader(bytes.NewReader(bytes.Join(c.buildUpload(512, 1000, nil)[:3], nil)), iotest.ErrReader(io.ErrClosedPipe))
	requireMirrorInfo(t, c.postStream(mirrorapi.PathAddEntries, broken, ""), 202, 1000, 768)
	requireStatus(t, c.mirror.Get("/tile/entries/000"), 404, "") // pending entries are not published
	c.mirror.Audit(10)
	c.requireCosignature(c.addEntries(768, 1000), 1000)
	c.mirror.Audit(1000)
	c.mirror.AuditEntries(10) // partial tiles of earlier checkpoints remain
}

func TestTicketRecoversPastPendingCheckpoint(t *testing.T) {
	c := newClient(t, 900)
	c.addCheckpoint(0, 600)
	ticket := requireMirrorInfo(t, c.postUpload(c.buildUpload(0, 600, nil)[:3]), 202, 600, 256)
	c.addCheckpoint(600, 900)

	altered := slices.Clone(ticket)
	altered[0] ^= 1
	unauthenticated := append(make([]byte, 32), c.log.SignCheckpoint(600).Marshal()...)
	for _, invalid := range [][]byte{nil, {1}, altered, unauthenticated} {
		requireMirrorInfo(t, c.postUpload(c.buildUpload(256, 600, invalid)), 409, 900, 256)
	}
	requireMirrorInfo(t, c.postUpload(c.buildUpload(256, 500, ticket)), 409, 900, 256)
	c.requireCosignature(c.postUpload(c.buildUpload(256, 600, ticket)), 600)
	c.mirror.Audit(600)

	c.requireCosignature(c.addEntries(600, 900), 900)
	requireMirrorInfo(t, c.postUpload(c.buildUpload(600, 600, ticket)), 409, 900, 900)
}

// After a rollback the mirror can be locked onto another branch, which an old ticket contradicts.
func TestTicketExpiresAtRestart(t *testing.T) {
	c := newClient(t, 900)
	c.cosign(0, 100)
	oldDisk := c.mirror.Disk.Clone()
	c.addCheckpoint(100, 600)
	ticket := requireMirrorInfo(t, c.addEntries(600, 600), 409, 600, 100)
	c.mirror.Restart(oldDisk)
	c.mirror.WaitUntilReady()
	c.fork(100).addCheckpoint(100, 900)
	requireMirrorInfo(t, c.postUpload(c.buildUpload(100, 600, ticket)), 409, 900, 100)
}

// actionReader calls its function, between the readers before and after it in an io.MultiReader.
type actionReader func()

func (action actionReader) Read([]byte) (int, error) {
	action()
	return 0, io.EOF
}

func TestOvertakenUploadDoesNotRewind(t *testing.T) {
	c := newClient(t, 900)
	c.addCheckpoint(0, 600)
	parts := c.buildUpload(0, 600, nil)
	body := io.MultiReader(bytes.NewReader(bytes.Join(parts[:3], nil)), actionReader(func() {
		c.addCheckpoint(600, 900)
		c.requireCosignature(c.addEntries(256, 900), 900) // the first package is saved before more is read
	}), bytes.NewReader(bytes.Join(parts[3:], nil)))
	requireMirrorInfo(t, c.postStream(mirrorapi.PathAddEntries, body, ""), 409, 900, 900)
	c.mirror.Audit(900)
}

func compressGzip(t testing.TB, level int, comment string, data []byte) []byte {
	var buffer bytes.Buffer
	writer, err := gzip.NewWriterLevel(&buffer, level)
	testutil.RequireNoError(t, err)
	writer.Comment = comment
	_, err = writer.Write(data)
	testutil.RequireNoError(t, err)
	testutil.RequireNoError(t, writer.Close())
	return buffer.Bytes()
}

func TestGzipMemberLayouts(t *testing.T) {
	splitEvery := func(size int) func([][]byte) [][]byte {
		return func(parts [][]byte) [][]byte { return slices.Collect(slices.Chunk(bytes.Join(parts, nil), size)) }
	}
	keepParts := func(parts [][]byte) [][]byte { return parts }
	for _, test := range []struct {
		name     string
		split    func([][]byte) [][]byte
		level    int
		comment  string
		isReused bool
	}{
		{"one member", splitEvery(1 << 20), gzip.BestCompression, "", false},
		{"arbitrary members", splitEvery(1000), gzip.BestCompression, "", false},
		{"member per package", func(p [][]byte) [][]byte {
			return [][]byte{p[0], slices.Concat(p[1:3]...), nil, slices.Concat(p[3:]...)}
		}, gzip.BestCompression, "", false},
		{"member per bundle", keepParts, gzip.BestCompression, "", true},
		{"member with a comment", keepParts, gzip.BestCompression, "arbitrary text", false},
		{"member that is not smaller", keepParts, gzip.NoCompression, "", false},
	} {
		t.Run(test.name, func(t *testing.T) {
			c := newClient(t, 700)
			c.addCheckpoint(0, 700)
			parts := c.buildUpload(0, 700, nil)
			var body []byte
			for _, part := range test.split(parts) {
				body = append(body, compressGzip(t, test.level, test.comment, part)...)
			}
			c.requireCosignature(c.postStream(mirrorapi.PathAddEntries, iotest.HalfReader(bytes.NewReader(body)), "gzip"), 700)
			c.mirror.Audit(700)
			for tileIndex := range 2 {
				stored, err := c.mirror.Server.GetStore(c.log.Origin).ReadBundle(uint64(tileIndex))
				testutil.RequireNoError(t, err)
				if isReused := bytes.Equal(stored, compressGzip(t, test.level, test.comment, parts[1+2*tileIndex])); isReused != test.isReused {
					t.Errorf("bundle %d is stored as received: %v, expected %v", tileIndex, isReused, test.isReused)
				}
			}
		})
	}
}

func TestEntriesOfEverySizeAreAccepted(t *testing.T) {
	const size = 600
	log := mirrortest.NewLog(t, 0, mtc.SchemeEd25519Padded)
	for index := range size {
		log.Entries = append(log.Entries, bytes.Repeat([]byte{byte(index)}, []int{0, 1, 300, math.MaxUint16}[index%4]))
	}
	testutil.RequireNoError(t, log.Store.Append(0, log.Entries, tilestore.HashEntries(log.Entries)))
	cluster := mirrortest.NewCluster(t, log, 1)
	cluster.Certify(size)
	cluster.Mirrors[0].Audit(size)
}

func TestDecompressionStopsAtFirstInvalidPackage(t *testing.T) {
	c := newClient(t, 700)
	c.addCheckpoint(0, 700)
	gibibyte := bytes.Repeat(tilestore.AppendGzipMember(nil, bytes.Repeat([]byte{0x20}, 4<<20)), 256)
	body := bytes.NewReader(append(tilestore.AppendGzipMember(nil, c.buildUpload(0, 700, nil)[0]), gibibyte...))
	requireStatus(t, c.postStream(mirrorapi.PathAddEntries, body, "gzip"), 422, "")
	if readSize := body.Size() - int64(body.Len()); readSize > body.Size()/8 {
		t.Fatalf("the mirror read %d of %d bytes", readSize, body.Size())
	}
}

func TestLargePackagesReuseMemory(t *testing.T) {
	const uploadCount, packageSize = 8, mirrorapi.PackageWidth * (2 + math.MaxUint16)
	c := newClient(t, 700)
	c.addCheckpoint(0, 700)
	body := tilestore.AppendGzipMember(nil, c.buildUpload(0, 700, nil)[0])
	body = tilestore.AppendGzipMember(body, append(bytes.Repeat([]byte{0xff}, packageSize), 0))
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	for range uploadCount {
		requireStatus(t, c.postStream(mirrorapi.PathAddEntries, bytes.NewReader(body), "gzip"), 422, "")
	}
	runtime.ReadMemStats(&after)
	// With the race detector, sync.Pool drops a quarter of its items.
	if allocated, limit := after.TotalAlloc-before.TotalAlloc, uint64(uploadCount*packageSize*2/3); allocated > limit {
		t.Fatalf("%d packages of %d bytes allocated %d bytes, expected at most %d", uploadCount, packageSize, allocated, limit)
	}
}

func TestTimestampsNeverDecrease(t *testing.T) {
	c := newClient(t, 10)
	first := c.cosign(0, 5).Signatures[0].Timestamp()
	if now := uint64(c.cluster.Now().Unix()); first != now {
		t.Fatalf("timestamp is %d at time %d", first, now)
	}
	c.mirror.ClockOffset = -time.Hour
	c.mirror.Restart(c.mirror.Disk)
	c.mirror.WaitUntilReady()
	if second := c.cosign(5, 10).Signatures[0].Timestamp(); second != first {
		t.Fatalf("timestamp is %d after the clock stepped back, expected %d", second, first)
	}
}

// FuzzAddEntries checks that no body makes the mirror store or cosign anything but the log.
func FuzzAddEntries(f *testing.F) {
	const size = 300
	seedClient := newClient(f, size)
	parts := seedClient.buildUpload(0, size, nil)
	var members []byte
	for _, part := range parts {
		members = tilestore.AppendGzipMember(members, part)
	}
	f.Add(bytes.Join(parts, nil), false)
	f.Add(tilestore.AppendGzipMember(nil, bytes.Join(parts, nil)), true)
	f.Add(members, true)
	f.Fuzz(func(t *testing.T, body []byte, isCompressed bool) {
		c := newClient(t, size)
		c.addCheckpoint(0, size)
		response := c.postStream(mirrorapi.PathAddEntries, bytes.NewReader(body), map[bool]string{true: "gzip"}[isCompressed])
		if response.Code >= http.StatusInternalServerError {
			t.Fatalf("response is %d %q", response.Code, response.Body)
		}
		c.requireCosignature(c.addEntries(c.mirror.GetStatus().NextEntry, size), size)
		c.mirror.Audit(size)
	})
}
