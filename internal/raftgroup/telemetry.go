package raftgroup

import (
	"log/slog"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"go.etcd.io/raft/v3"
)

type metrics struct {
	commands, entries, snapshots, failures prometheus.Counter
	archiveSnapshots                       prometheus.Counter
	logBytes                               prometheus.Gauge
	writeSeconds, archiveSeconds           prometheus.Histogram
}

func newMetrics(registerer prometheus.Registerer, getStatus func() Status) *metrics {
	factory := promauto.With(registerer)
	newCounter := func(name, help string) prometheus.Counter {
		return factory.NewCounter(prometheus.CounterOpts{Name: name, Help: help})
	}
	factory.NewGaugeFunc(prometheus.GaugeOpts{Name: "mtca_raft_term", Help: "Current Raft term."},
		func() float64 { return float64(getStatus().Term) })
	factory.NewGaugeFunc(prometheus.GaugeOpts{Name: "mtca_raft_applied_index", Help: "Index of the last applied Raft entry."},
		func() float64 { return float64(getStatus().Applied) })
	return &metrics{
		commands:  newCounter("mtca_raft_applied_commands_total", "Commands applied to the state machine."),
		entries:   newCounter("mtca_raft_proposed_entries_total", "Raft entries proposed as the leader."),
		snapshots: newCounter("mtca_raft_installed_snapshots_total", "Snapshots copied from another replica."),
		failures:  newCounter("mtca_raft_halts_total", "Times that the replica halted."),
		logBytes:  factory.NewGauge(prometheus.GaugeOpts{Name: "mtca_raft_log_bytes", Help: "Size of the Raft log on disk."}),
		writeSeconds: factory.NewHistogram(prometheus.HistogramOpts{
			Name: "mtca_raft_log_write_seconds", Help: "Duration of a Raft log write with its fsync.",
			Buckets: prometheus.ExponentialBuckets(0.00025, 4, 8),
		}),
		archiveSnapshots: newCounter("mtca_raft_archived_snapshots_total", "Snapshots uploaded to the archive as the leader."),
		archiveSeconds: factory.NewHistogram(prometheus.HistogramOpts{
			Name: "mtca_raft_archive_append_seconds", Help: "Duration of an append to the archive.",
			Buckets: prometheus.ExponentialBuckets(0.00025, 4, 8),
		}),
	}
}

// raftLogger drops Raft's routine messages, whose content the session logs itself.
type raftLogger struct{ raft.Logger }

func newRaftLogger(logger *slog.Logger) raft.Logger {
	return raftLogger{&raft.DefaultLogger{Logger: slog.NewLogLogger(logger.Handler(), slog.LevelWarn)}}
}

func (raftLogger) Infof(string, ...any) {}
