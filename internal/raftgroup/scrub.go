package raftgroup

import (
	"errors"
	"io/fs"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"heliotrope.example/mtca/internal/raftgroup/statedb"
	"heliotrope.example/mtca/internal/raftgroup/storage"
)

// Compaction never reads most old tables again, so corruption could collect on all replicas unnoticed.
// A scrub reads one table at a time, at about 170 GiB a day.
const (
	minScrubInterval    = 10 * time.Second
	scrubBytesPerSecond = 2 << 20
)

// scrubber looks for corrupt tables and deleted files in the background, and fails the session if it finds one.
type scrubber struct {
	session *session

	lastTable pebble.TableNum // the one that was checked last, or 0
}

// scrubTable checks the newest table with a number below lastTable. Older tables come next, because
// new ones can appear faster than they are checked. After the oldest it starts again; the first call
// picks a table at random, so that frequent restarts skip none.
func (c *scrubber) scrubTable() {
	s := c.session
	state, previous, random := s.state, c.lastTable, s.config.Random.Int()
	c.scrubFileNames()
	var table pebble.SSTableInfo
	s.runWork(func() error {
		err := state.Guard.Run(func() error {
			tables, err := statedb.ListTables(state.Pebble)
			if len(tables) == 0 {
				return err
			}
			index := max(slices.IndexFunc(tables, func(table pebble.SSTableInfo) bool { return table.FileNum < previous }), 0)
			if previous == 0 {
				index = random % len(tables)
			}
			table = tables[index]
			return state.VerifyTable(table)
		})
		if storage.IsCorruption(err) {
			return err
		}
		// A snapshot may have replaced the database, or a compaction the table.
		if err != nil && !errors.Is(err, storage.ErrNotOpen) && !errors.Is(err, fs.ErrNotExist) {
			s.config.Logger.Error("scrubbing the state database failed", "error", err)
		}
		return nil
	}, func() {
		c.lastTable = table.FileNum
		s.after(max(minScrubInterval, time.Duration(table.Size/scrubBytesPerSecond)*time.Second), c.scrubTable)
	})
}
