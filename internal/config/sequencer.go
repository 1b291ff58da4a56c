package config

import "time"

// Sequencer holds the settings and the replicas of the sequencer.
type Sequencer struct {
	LogNumber        uint16    `toml:"log_number" comment:"Number of the log that receives new entries."`
	LandmarkInterval Duration  `toml:"landmark_interval" comment:"Time between landmarks."`
	Replicas         []Machine `toml:"replicas" comment:"The sequencer is one Raft group, whose replicas hold the CA key."`
}

// TrustedLogCount is the number of logs, from 1, that the CA certificate and the mirrors accept from the start.
const TrustedLogCount = 5

func (s *Sequencer) check(problems *checker) {
	requireRange(problems, "sequencer.log_number", s.LogNumber, 1, TrustedLogCount)
	requireRange(problems, "sequencer.landmark_interval", s.LandmarkInterval.Duration, time.Second, 24*time.Hour)
}
