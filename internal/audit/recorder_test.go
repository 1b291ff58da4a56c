package audit

import (
	"context"
	"fmt"
	"log/slog"
	"net/netip"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"heliotrope.example/mtca/internal/admin"
	"heliotrope.example/mtca/internal/rpc"
	"heliotrope.example/mtca/internal/testutil"
	"heliotrope.example/mtca/mtc"
)

// fakeShard is a caller that stores records, or fails after the timeout.
type fakeShard struct {
	mutex   sync.Mutex
	isDown  bool
	entries []*Entry
	size    int
	encoded []byte
}

func (s *fakeShard) Send(_ uint16, request []byte, timeout time.Duration, done func([]byte, error)) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.isDown {
		time.AfterFunc(timeout, func() { done(nil, rpc.ErrUnavailable) })
		return
	}
	s.size += len(request)
	done(rpc.Encode(&rpc.Empty{}), VisitRecords(testutil.Must(rpc.Decode[AppendRequest](request)).Records, func(record *Record, encoded []byte) {
		s.encoded = append(s.encoded, encoded...)
		s.entries = append(s.entries, record.Describe(nil))
	}))
}

func startRecorder(t *testing.T, directory string, shards ...rpc.Caller) (_ *Recorder, stop func()) {
	recorder := testutil.Must(NewRecorder(RecorderConfig{
		ListShards: func() []rpc.Caller { return shards }, SpoolDirectory: directory, Now: time.Now, Logger: slog.New(slog.DiscardHandler),
	}))
	ctx, cancel := context.WithCancel(t.Context())
	var group sync.WaitGroup
	group.Go(func() { recorder.Run(ctx) })
	return recorder, func() {
		cancel()
		group.Wait()
	}
}

func TestRecordsOutlastAnOutageOfAllShardsAndARestart(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		directory, down, working := t.TempDir(), &fakeShard{isDown: true}, &fakeShard{}
		recorder, stop := startRecorder(t, directory, down, working)
		serials := make([]mtc.Serial, 100_000)
		testutil.RequireNoError(t, recorder.RecordAdminEvent(&admin.Event{Stage: admin.StageStarted, Subjects: admin.Subjects{Serials: serials}}))
		if stop(); len(working.entries) != len(serials)/maxSubjectCount {
			t.Fatalf("the second shard has %d records of an operation on %d certificates", len(working.entries), len(serials))
		}

		recorder, stop = startRecorder(t, directory, down)
		testutil.RequireNoError(t, recorder.Record(&Record{Kind: KindCertificateRevoked}))
		stop()
		testutil.RequireNoError(t, os.WriteFile(filepath.Join(directory, "0"+spoolSuffix), []byte("corrupt"), 0o600))
		working = &fakeShard{}
		_, stop = startRecorder(t, directory, working)
		time.Sleep(5 * retryInterval)
		stop()
		if files := testutil.Must(os.ReadDir(directory)); len(working.entries) != 1 || working.entries[0].Event != "certificate-revoked" || len(files) != 1 {
			t.Errorf("the shard has %v and the spool %v, expected the revocation and the corrupt file", working.entries, files)
		}
	})
}

func TestRejectionsAreBoundedAndCounted(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		shard := &fakeShard{}
		recorder, stop := startRecorder(t, t.TempDir(), shard)
		reject := func(address string) {
			<-recorder.StartRejection(netip.MustParseAddr(address), &Record{Kind: KindRequestRejected, NodeDetail: &NodeDetail{Message: strings.Repeat("x", 4000)}})
		}
		const count = 10_000
		for i := range count {
			reject(fmt.Sprintf("2001:db8:1:%x::1", i))
		}
		if reject("192.0.2.1"); shard.size > networkBurstBytes+16<<10 || shard.entries[len(shard.entries)-1].Address != "192.0.2.1" {
			t.Errorf("one network stored %d bytes, or displaced another", shard.size)
		}
		for i := range count {
			reject(fmt.Sprintf("2001:db8:%x::1", i))
		}
		time.Sleep(summaryInterval + time.Second)
		stop()
		var totalCount int
		for _, entry := range shard.entries {
			omittedCount := 1
			if entry.Event == "records-omitted" {
				testutil.Must(fmt.Sscanf(string(entry.Message), `{"count":%d}`, &omittedCount))
			}
			totalCount += omittedCount
		}
		if shard.size > totalBurstBytes+64<<10 || totalCount != 2*count+1 {
			t.Errorf("%d bytes account for %d rejections, expected at most %d bytes and %d", shard.size, totalCount, totalBurstBytes, 2*count+1)
		}
	})
}
