package stores

import (
	"context"
	"fmt"
	"log/slog"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"heliotrope.example/mtca/internal/eventloop"
	"heliotrope.example/mtca/internal/logstore"
	"heliotrope.example/mtca/internal/tilestore/maintenance"
	"heliotrope.example/mtca/mtc"
)

// ListMaintainedLogs describes the logs of a reader or sequencer replica, which repairs its own segments over RPC. The
// mirrors and readers may still have those that the sequencer has pruned. A log is published as far as it has batch records.
func (s *Logs) ListMaintainedLogs(store *logstore.Store) (logs []maintenance.Log) {
	for number := uint16(1); store != nil && store.GetLog(number) != nil; number++ {
		log := store.GetLog(number)
		maintained := maintenance.Log{
			Origin: s.getLogOrigin(number), Store: log.Tiles, PublishedSize: log.Batches.End(), Verifier: s.live.InitialKeys.OwnCA.CAVerifier(),
			PruningLimit: s.GetPruningLimit(s.live.Initial.GetCA().ID.TrustAnchorID, number),
		}
		for _, mirror := range s.live.Initial.Cluster.Mirrors {
			maintained.PeerURLs = append(maintained.PeerURLs, mirror.GetMonitoringURL()+"/"+mtc.OriginHash(maintained.Origin))
		}
		for _, url := range s.live.Initial.GetCA().Log.FallbackURLs {
			maintained.PeerURLs = append(maintained.PeerURLs, fmt.Sprintf("%s/%d", url, number))
		}
		logs = append(logs, maintained)
	}
	return logs
}

// GetPruningLimit follows reloads of the configuration.
func (s *Logs) GetPruningLimit(caID mtc.TrustAnchorID, logNumber uint16) *uint64 {
	return new(s.live.Current().GetReloadedPruningLimit(s.live.Initial.Storage.RetentionDays, caID, logNumber))
}

// StartMaintenance maintains the tile stores that listLogs returns, until Stop.
// listLogs is called on other goroutines, concurrently.
func (s *Logs) StartMaintenance(loop *eventloop.Runner, logger *slog.Logger, registerer prometheus.Registerer, listLogs func() []maintenance.Log) {
	storage := s.live.Initial.Storage
	maintainer := maintenance.New(maintenance.Policy{
		Retention:  time.Duration(storage.RetentionDays) * 24 * time.Hour,
		HasArchive: s.bucket != nil,
		LocalBytes: storage.S3.LocalMiB << 20,
	}, logger, registerer)
	ctx, cancel := context.WithCancel(context.Background())
	var group sync.WaitGroup
	group.Go(func() { maintainer.Run(ctx, loop, listLogs) })
	s.stopMaintenance = func() {
		cancel()
		group.Wait()
	}
}

// Stop cancels the reads from the bucket, and waits for the end of maintenance. It must precede the closing of the stores.
func (s *Logs) Stop() {
	if s.bucket != nil {
		s.bucket.CancelReads()
	}
	if s.stopMaintenance != nil {
		s.stopMaintenance()
	}
}
