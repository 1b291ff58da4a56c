package sequencer

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"heliotrope.example/mtca/internal/api/mirrorclient"
	"heliotrope.example/mtca/mtc"
)

// Status describes a replica. It is at most one tick old.
type Status struct {
	// Ready is false, with a Reason, while the replica catches up, the sequencer has halted, or the
	// leader accepts no runs.
	Ready  bool   `json:"-"`
	Reason string `json:"-"`
	Leader bool   `json:"-"`
	// HasHaltStart means that the group has stored when its current history halted.
	HasHaltStart bool `json:"-"`

	LeaderID      uint64 `json:"leader_id"`
	Term          uint64 `json:"term"`
	Halted        bool   `json:"halted"`
	LogNumber     uint16 `json:"log_number"`
	Size          uint64 `json:"size"`
	SealedSize    uint64 `json:"sealed_size"`
	CertifiedSize uint64 `json:"certified_size"`
	Landmark      uint64 `json:"landmark"`
	LandmarkSize  uint64 `json:"landmark_size"`
	// UnscannedKeyCount is the number of blocked keys whose other certificates may not be revoked yet.
	UnscannedKeyCount int `json:"unscanned_key_count"`
	// LastExpiry is when the last certificate of any log expires. It is zero before the first.
	LastExpiry time.Time `json:"last_expiry,omitzero"`
	// Mirrors is empty except on the leader.
	Mirrors []MirrorStatus `json:"mirrors,omitempty"`
	// FurtherMirrors is likewise for MirrorList.Further.
	FurtherMirrors []MirrorStatus `json:"further_mirrors,omitempty"`
}

// MirrorStatus is a mirror as the leader last saw it.
type MirrorStatus struct {
	ID           mtc.TrustAnchorID `json:"id"`
	CosignedSize uint64            `json:"cosigned_size"`
	Excluded     bool              `json:"excluded"`
	Error        string            `json:"error,omitempty"`
}

func newMirrorStatus(verifier *mtc.Verifier, uploader *mirrorclient.Uploader) MirrorStatus {
	status := uploader.Status()
	return MirrorStatus{verifier.ID(), status.CosignedSize, status.Excluded, status.Error}
}

// Status may be called from any goroutine.
func (s *Sequencer) Status() Status {
	status, raft := *s.status.Load(), s.replica.Status()
	if !raft.Ready || raft.Leader != status.Leader || status.Ready && raft.Term != status.Term {
		status.Ready, status.Reason = false, raft.Reason
		if raft.Ready {
			status.Reason = "the leader has just changed"
		}
	}
	status.Leader, status.LeaderID, status.Term = raft.Leader, raft.LeaderID, raft.Term
	return status
}

func (s *Sequencer) updateStatus() {
	status := &Status{Leader: s.leader != nil, Reason: "the state is not loaded"}
	defer s.status.Store(status)
	if !s.loaded {
		return
	}
	status.Term, _ = s.replica.GetAppliedPosition() // The replica may become ready in a later history before the next update.
	log, landmark := s.state.GetCurrentLog(), s.state.GetLatestLandmark(s.state.GetLogNumber())
	// A halt that is only replayed may have ended.
	status.Reason, status.Halted = s.state.GetHaltReason(), s.state.GetHaltReason() != "" && s.replica.Status().HasAppliedMinimumPosition
	status.LogNumber, status.Size, status.SealedSize, status.CertifiedSize = s.state.GetLogNumber(), log.Size, log.Seal.Size, log.CertifiedSize
	status.Landmark, status.LandmarkSize = landmark.Number, landmark.Size
	status.UnscannedKeyCount = len(s.state.GetEvents().BlockedKeys) - s.state.GetScannedKeyCount()
	if notAfter := s.state.GetMaxNotAfter(); notAfter != 0 {
		status.LastExpiry = time.Unix(notAfter, 0).UTC()
	}
	if status.Halted {
		status.HasHaltStart = s.hasHaltStart()
		status.Reason += `; see docs/operation/recovery.md, and run "mtca admin recover"`
	}
	if l := s.leader; l != nil && s.state.GetHaltReason() == "" {
		if err := l.runs.checkAdmission(); err != nil {
			status.Reason = err.Error()
		}
		for i, uploader := range l.certifier.uploaders {
			if uploader != nil {
				status.Mirrors = append(status.Mirrors, newMirrorStatus(s.config.Mirrors[i].Verifier, uploader))
			}
		}
		status.FurtherMirrors = l.further.listStatuses()
	}
	if status.Reason == "" && !s.isHistoryChecked() {
		status.Reason = "waiting for the leader to rule out a rollback"
	}
	status.Ready = status.Reason == ""
}

type metrics struct {
	roundSeconds prometheus.Histogram
	// sealSeconds and uploadSeconds are the two stages that successive rounds overlap.
	sealSeconds, uploadSeconds prometheus.Observer
	rejectedRuns               prometheus.Counter
}

func newMetrics(s *Sequencer) *metrics {
	factory := promauto.With(s.config.Raft.Registerer)
	addGauge := func(name, help string, labels prometheus.Labels, read func(*Status) uint64) {
		factory.NewGaugeFunc(prometheus.GaugeOpts{Namespace: "mtca", Subsystem: "sequencer", Name: name, Help: help, ConstLabels: labels},
			func() float64 { return float64(read(s.status.Load())) })
	}
	addGauge("log_number", "Number of the current log.", nil, func(status *Status) uint64 { return uint64(status.LogNumber) })
	addGauge("log_size", "Entries in the current log.", nil, func(status *Status) uint64 { return status.Size })
	addGauge("sealed_size", "Size of the last seal.", nil, func(status *Status) uint64 { return status.SealedSize })
	addGauge("certified_size", "Entries that a mirror quorum has cosigned.", nil, func(status *Status) uint64 { return status.CertifiedSize })
	addGauge("landmark_size", "Size of the latest landmark.", nil, func(status *Status) uint64 { return status.LandmarkSize })
	addGauge("halted", "1 after a rollback was detected.", nil, func(status *Status) uint64 { return countTrue(status.Halted) })
	addGauge("unscanned_keys", "Blocked keys whose other certificates may not be revoked yet.", nil,
		func(status *Status) uint64 { return uint64(status.UnscannedKeyCount) })
	addGauge("further_mirrors_failing", "Mirrors of cosigners.file outside the quorum whose last upload failed. It is 0 except on the leader.", nil,
		func(status *Status) (count uint64) {
			for _, mirror := range status.FurtherMirrors {
				count += countTrue(mirror.Error != "")
			}
			return count
		})
	for _, mirror := range s.config.Mirrors {
		addMirrorGauge := func(name, help string, read func(*Status, MirrorStatus) uint64) {
			addGauge(name, help+" It is 0 except on the leader.", prometheus.Labels{"mirror": mirror.Verifier.ID().String()}, func(published *Status) uint64 {
				status := *published
				if monitor := s.mirrorMonitor.Load(); monitor != nil {
					monitor.AssessMirrors(&status) // An idle log has no upload that could fail.
				}
				for _, candidate := range status.Mirrors {
					if candidate.ID == mirror.Verifier.ID() {
						return read(&status, candidate)
					}
				}
				return 0
			})
		}
		addMirrorGauge("mirror_lag_entries", "Sealed entries that the mirror has not cosigned.",
			func(status *Status, m MirrorStatus) uint64 { return status.SealedSize - m.CosignedSize })
		addMirrorGauge("mirror_failing", "1 if the last upload to the mirror, or its last probe, failed.",
			func(_ *Status, m MirrorStatus) uint64 { return countTrue(m.Error != "") })
		addMirrorGauge("mirror_excluded", "1 while the mirror claims a checkpoint beyond the log.",
			func(_ *Status, m MirrorStatus) uint64 { return countTrue(m.Excluded) })
	}
	stageSeconds := factory.NewHistogramVec(prometheus.HistogramOpts{
		Name: "mtca_sequencer_stage_seconds", Help: "Time from the proposal of a seal to its signature (seal), and that a quorum of mirrors took to store it (upload).",
		Buckets: prometheus.ExponentialBuckets(0.005, 2, 13),
	}, []string{"stage"})
	return &metrics{
		sealSeconds: stageSeconds.WithLabelValues("seal"), uploadSeconds: stageSeconds.WithLabelValues("upload"),
		roundSeconds: factory.NewHistogram(prometheus.HistogramOpts{
			Name: "mtca_sequencer_round_seconds", Help: "Time from the CA's signature of a seal to its committed batch record.",
			Buckets: prometheus.ExponentialBuckets(0.005, 2, 13),
		}),
		rejectedRuns: factory.NewCounter(prometheus.CounterOpts{
			Name: "mtca_sequencer_refused_runs_total", Help: "Runs that the leader did not accept, which shards send again.",
		}),
	}
}

func countTrue(value bool) uint64 {
	if value {
		return 1
	}
	return 0
}

// GetSeal returns the last seal that this replica has applied, or size 0. It must be called on the loop.
func (s *Sequencer) GetSeal() (size uint64, root mtc.Hash, timestamp uint64) {
	if !s.loaded {
		return 0, root, 0
	}
	sealed := s.state.GetCurrentLog().Seal
	return sealed.Size, sealed.Root, sealed.Timestamp
}

// GetCRLNumber returns the number of the last state.CRLRecord that this replica has applied. It must be called on the loop.
func (s *Sequencer) GetCRLNumber() uint64 { return s.state.GetCRLNumber() }
