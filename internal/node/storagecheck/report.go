package storagecheck

import (
	"fmt"

	"heliotrope.example/mtca/mtc"
)

// Report is the result of Run.
type Report struct {
	Logs []LogReport `json:"logs"`
	// ObjectCount is that of a wal-archive node.
	ObjectCount int `json:"object_count,omitzero"`
	// ArchiveDistance is that of a replica whose group has a WAL archive.
	ArchiveDistance *ArchiveDistance `json:"wal_archive,omitzero"`
	Problems        []string         `json:"problems"`
}

// LogReport describes one log of a node. Root is zero if corruption prevents computing it.
type LogReport struct {
	Origin       string   `json:"origin"`
	MinimumIndex uint64   `json:"minimum_index"`
	Size         uint64   `json:"size"`
	Root         mtc.Hash `json:"root,omitzero"`
}

// ArchiveDistance compares the end of a stopped replica's Raft log with that of its group's archive. A disk that has
// lost its newest log files equals an older one, so nothing else shows that loss.
type ArchiveDistance struct {
	LastIndex    uint64 `json:"last_index"`
	ArchiveIndex uint64 `json:"archive_index"`
	// Error, unless it is "", says why the indexes are unknown.
	Error string `json:"error,omitzero"`
}

func (r *Report) addProblem(subject string, err error) {
	if err != nil {
		r.Problems = append(r.Problems, fmt.Sprintf("%s: %v", subject, err))
	}
}

// ProgressFunc receives the number of checked entries of a log.
type ProgressFunc func(log LogReport, entryCount uint64)
