package reader_test

import (
	"errors"
	"testing"
	"time"

	"heliotrope.example/mtca/internal/api/readerapi"
	"heliotrope.example/mtca/internal/api/sequencerapi"
	"heliotrope.example/mtca/internal/logstore"
	"heliotrope.example/mtca/internal/rpc"
	"heliotrope.example/mtca/internal/sequencer/sequencertest"
	"heliotrope.example/mtca/internal/testutil"
	"heliotrope.example/mtca/internal/tilestore"
	"heliotrope.example/mtca/internal/tilestore/storetest"
)

func TestStatusHasTheSummaryOfEveryEntryWithoutTheArchiveOrTheSequencer(t *testing.T) {
	t.Parallel()
	archive := &storetest.Archive{}
	cluster := sequencertest.Start(t, sequencertest.Options{GetReaderArchive: func(uint16) tilestore.Archive { return archive }})
	reader, shard := cluster.Readers[0], cluster.NewShard(1)
	orders, caller := shard.Issue(600), cluster.Dial(rpc.RoleFrontend, reader)
	cluster.WaitForCheckpoint(1, 600, reader)
	log := reader.GetReader().Store().GetLog(1)
	cluster.WaitUntil("the reader has the summaries", func() bool {
		_, hasFirst := log.Summaries.Find(0)
		_, hasLast := log.Summaries.Find(599)
		return hasFirst && hasLast
	})
	testutil.RequireNoError(t, log.Tiles.Offload(t.Context(), 0))
	defer archive.StartOutage(true)()
	checkStatuses := func(isStale bool) {
		for sequence, order := range orders {
			status := testutil.Must(readerapi.GetStatus.Call(caller, &readerapi.StatusRequest{Serial: order.Serial, AcceptsStale: isStale}, sequencertest.Timeout))
			location := sequencerapi.Location{Found: true, Shard: 1, Sequence: uint64(sequence)}
			if expected := (readerapi.SerialStatus{Location: location, Entry: readerapi.SummarizeEntry(order.Entry), IsStale: isStale}); *status != expected || !status.Entry.IsKnown() {
				t.Fatalf("entry %d has the status %+v, expected %+v", sequence, status, expected)
			}
		}
	}
	checkStatuses(false)
	sequencertest.StopNodes(cluster.Replicas...)
	cluster.WaitUntil("the reader rejects a request for a current status", func() bool {
		_, err := readerapi.GetStatus.Call(caller, &readerapi.StatusRequest{Serial: orders[0].Serial}, time.Second)
		return errors.Is(err, rpc.ErrUnavailable)
	})
	checkStatuses(true)
}

func TestStatusOfAnEntryWithoutASummaryComesFromItsFiles(t *testing.T) {
	t.Parallel()
	cluster := sequencertest.Start(t, sequencertest.Options{})
	reader, order := cluster.Readers[0], cluster.NewShard(1).Issue(3)[2]
	cluster.WaitForCheckpoint(1, 3, reader)
	expected := logstore.Summary{Entry: readerapi.SummarizeEntry(order.Entry), Location: sequencerapi.Location{Found: true, Shard: 1, Sequence: 2}}
	if summary := testutil.Must(reader.GetReader().DeriveSummary(order.Serial)); summary != expected {
		t.Errorf("the summary is %+v, expected %+v", summary, expected)
	}
}
