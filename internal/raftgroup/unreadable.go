package raftgroup

import (
	"errors"
	"sync"
	"time"

	"heliotrope.example/mtca/internal/walarchive"
)

// An object counts as corrupt once minUnreadableCount consecutive attempts over minUnreadableTime have listed it and failed to read it.
const (
	minUnreadableCount = 4
	minUnreadableTime  = 8 * time.Second
)

// readFailures finds the objects that a store which otherwise responds does not return, so that the leader replaces them.
type readFailures struct {
	// names is the argument of walarchive.Archive.WithUnreadableObjects, until the archive is complete again.
	names sync.Map

	name      string
	count     int
	startTime time.Duration
}

// record takes the result of a call that reads objects.
func (f *readFailures) record(err error, now time.Duration) {
	readError, isReadError := errors.AsType[*walarchive.ReadError](err)
	switch {
	case !isReadError:
		f.name = ""
	case readError.Name != f.name:
		f.name, f.count, f.startTime = readError.Name, 1, now
	default:
		if f.count++; f.count >= minUnreadableCount && now-f.startTime >= minUnreadableTime {
			f.names.Store(f.name, true)
		}
	}
}
