package config

import (
	"time"

	"heliotrope.example/mtca/mtc"
)

// Sequencer contains the settings and the replicas of the sequencer.
type Sequencer struct {
	LogNumber        uint16     `toml:"log_number" comment:"Number of the log that receives new entries."`
	LandmarkInterval Duration   `toml:"landmark_interval" comment:"Time between landmarks."`
	InitialLog       InitialLog `toml:"initial_log,omitzero,inline" comment:"Set by mtca dev --initial-log: the generated entries that start log 1."`
	VoterCount       int        `toml:"voters,omitempty" comment:"Number of replicas, from the first, that vote. Set it to 3 before you remove the last two of 5."`
	Replicas         []Machine  `toml:"replicas" comment:"The sequencer is one Raft group, whose replicas hold the CA key."`
}

// InitialLog describes entries that the nodes of a development cluster store before their first start.
type InitialLog struct {
	Size         uint64   `toml:"size"`
	Root         mtc.Hash `toml:"root"`
	MinimumIndex uint64   `toml:"minimum_index"`
	Directory    string   `toml:"directory,omitempty"`
}

// TrustedLogCount is the number of logs, from 1, that the CA certificate and the mirrors accept from the start.
const TrustedLogCount = mtc.DefaultMaxLogNumber

// Limits of Sequencer.LandmarkInterval.
const (
	MinLandmarkInterval = time.Second
	MaxLandmarkInterval = 24 * time.Hour
)

func (s *Sequencer) check(problems *checker) {
	requireRange(problems, "sequencer.log_number", s.LogNumber, 1, TrustedLogCount)
	requireRange(problems, "sequencer.landmark_interval", s.LandmarkInterval.Duration, MinLandmarkInterval, MaxLandmarkInterval)
}
