package config

import (
	"time"

	"heliotrope.example/mtca/internal/sequencer/sequencerapi"
	"heliotrope.example/mtca/mtc"
)

// Sequencer holds the settings and the replicas of the sequencer.
type Sequencer struct {
	LogNumber        uint16     `toml:"log_number" comment:"Number of the log that receives new entries. The logs of the first successor have the numbers 6 to 10, and so on."`
	LandmarkInterval Duration   `toml:"landmark_interval" comment:"Time between landmarks."`
	InitialLog       InitialLog `toml:"initial_log,omitzero,inline" comment:"Set by mtca dev --initial-log: the generated entries that start log 1."`
	Replicas         []Machine  `toml:"replicas" comment:"The sequencer is one Raft group, whose replicas hold the CA key."`
}

// InitialLog describes entries that the nodes of a development cluster hold before their first start.
type InitialLog struct {
	Size         uint64   `toml:"size"`
	Root         mtc.Hash `toml:"root"`
	MinimumIndex uint64   `toml:"minimum_index"`
}

// TrustedLogCount is the number of logs, from 1, that the CA certificate and the mirrors accept from the start.
const TrustedLogCount = sequencerapi.LogsPerCA

// Limits of Sequencer.LandmarkInterval.
const (
	MinLandmarkInterval = time.Second
	MaxLandmarkInterval = 24 * time.Hour
)

func (s *Sequencer) check(problems *checker) {
	requireRange(problems, "sequencer.landmark_interval", s.LandmarkInterval.Duration, MinLandmarkInterval, MaxLandmarkInterval)
}
