package reader_test

import (
	"errors"
	"runtime"
	"testing"

	"heliotrope.example/mtca/internal/api/readerapi"
	"heliotrope.example/mtca/internal/rpc"
	"heliotrope.example/mtca/internal/sequencer/sequencertest"
	"heliotrope.example/mtca/internal/testutil"
	"heliotrope.example/mtca/internal/tilestore"
	"heliotrope.example/mtca/internal/tilestore/storetest"
)

func TestReadsOfAnUnresponsiveArchiveDelayNoLocalRead(t *testing.T) {
	t.Parallel()
	archive := &storetest.Archive{}
	cluster := sequencertest.Start(t, sequencertest.Options{GetReaderArchive: func(uint16) tilestore.Archive { return archive }})
	reader, shard := cluster.Readers[0], cluster.NewShard(0)
	archived := &readerapi.SerialRequest{Serial: shard.Issue(600)[0].Serial}
	cluster.WaitForCheckpoint(1, 600, reader)
	tiles := reader.GetReader().Store().GetLog(1).Tiles
	testutil.RequireNoError(t, tiles.Offload(t.Context(), 0))
	requestCount := archive.CountRequests()
	defer archive.StartOutage(true)()

	caller := cluster.Dial(rpc.RoleFrontend, reader)
	for range 2 * runtime.GOMAXPROCS(0) {
		readerapi.Prove.Go(caller, archived, sequencertest.Timeout, func(*readerapi.ProveReply, error) {})
		readerapi.GetEntry.Go(caller, &readerapi.EntryRequest{Serial: archived.Serial}, sequencertest.Timeout, func(*readerapi.EntryReport, error) {})
	}
	cluster.WaitUntil("the reader reads the archive", func() bool { return archive.CountRequests() > requestCount })
	local := &readerapi.SerialRequest{Serial: shard.Issue(1)[0].Serial}
	_, proofErr := readerapi.Prove.Call(caller, local, sequencertest.Timeout)
	_, statusErr := readerapi.GetStatus.Call(caller, &readerapi.StatusRequest{Serial: archived.Serial}, sequencertest.Timeout)
	testutil.RequireNoError(t, errors.Join(proofErr, statusErr))
}
