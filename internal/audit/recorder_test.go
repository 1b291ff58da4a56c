package audit

import (
	"context"
	"fmt"
	"log/slog"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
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
		isRevocation := func(entry *Entry) bool { return entry.Event == "certificate-revoked" }
		if files := testutil.Must(os.ReadDir(directory)); len(working.entries) != 2 || !slices.ContainsFunc(working.entries, isRevocation) || len(files) != 1 {
			t.Errorf("the shard has %v and the spool %v, expected the revocation, and the corrupt file with its report", working.entries, files)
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

func TestCorruptSpoolFileIsReportedInsteadOfSent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		directory, shard := t.TempDir(), &fakeShard{}
		recorder, stop := startRecorder(t, directory, &fakeShard{isDown: true})
		testutil.RequireNoError(t, recorder.Spool(&Record{Kind: KindAdminStarted, Names: []string{"b.test"}}))
		stop()
		testutil.RequireNoError(t, CheckSpool(directory))
		path := filepath.Join(directory, testutil.Must(os.ReadDir(directory))[0].Name())
		testutil.RequireNoError(t, os.WriteFile(path, []byte(strings.Replace(string(testutil.Must(os.ReadFile(path))), "b.test", "c.test", 1)), 0o600))
		testutil.RequireNoError(t, os.WriteFile(filepath.Join(directory, "0.v1"), rpc.Encode(&Record{Kind: KindNodeStopped}), 0o600))
		if CheckSpool(directory) == nil {
			t.Error("the check accepts a flipped bit")
		}
		_, stop = startRecorder(t, directory, shard)
		time.Sleep(5 * retryInterval)
		stop()
		if len(shard.entries) != 2 || shard.entries[0].Event != "node-stopped" || shard.entries[1].Event != "records-omitted" {
			t.Errorf("the shard has %v, expected the earlier release's record and a report of the corrupt file", shard.entries)
		}
	})
}

func TestContinuationsRepeatAShortMessage(t *testing.T) {
	shard := &fakeShard{}
	recorder, stop := startRecorder(t, t.TempDir(), shard)
	defer stop()
	event := &admin.Event{Stage: admin.StageStarted, Message: map[string]int{"set_id": 7}, Subjects: admin.Subjects{Serials: make([]mtc.Serial, maxSubjectCount+1)}}
	testutil.RequireNoError(t, recorder.RecordAdminEvent(event))
	if len(shard.entries) != 2 || string(shard.entries[1].Message) != `{"set_id":7}` {
		t.Errorf("the shard has %d records, expected a continuation with the message", len(shard.entries))
	}
}

func TestRecordHasItsUptimeWhileTheClockIsUnconfirmed(t *testing.T) {
	for _, clockError := range []error{nil, rpc.ErrUnavailable} {
		recorder := testutil.Must(NewRecorder(RecorderConfig{SpoolDirectory: t.TempDir(), Now: time.Now, CheckClock: func() error { return clockError }}))
		if uptime := testutil.Must(rpc.Decode[Record](recorder.Encode(new(Record)))).NodeDetail.Uptime; (uptime != nil) != (clockError != nil) {
			t.Errorf("with the clock error %v, the uptime is %v", clockError, uptime)
		}
	}
}

func TestStalledRecorderDoesNotReportUnsentRecordsAsSent(t *testing.T) {
	recorder, stop := startRecorder(t, t.TempDir(), &fakeShard{})
	defer stop()
	if recorder.send(t.Context(), recorder.Encode(new(Record)), -time.Second) == nil {
		t.Error("send succeeded without a request")
	}
}
