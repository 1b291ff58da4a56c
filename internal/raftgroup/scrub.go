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
// A scrub reads one table at a time, at up to 170 GiB a day.
const (
	// minScrubInterval follows each table, unless there are too many to check in scrubPassTime.
	minScrubInterval, scrubPassTime = 10 * time.Second, 24 * time.Hour
	scrubBytesPerSecond             = 2 << 20
	// Listing the tables and the directory takes about 5 µs for each table, and may recur after listingIntervalPerTable for each.
	listingIntervalPerTable = 2 * time.Millisecond
	// maxPendingTables bounds the tables that one listing selects.
	maxPendingTables = 1000
)

// scrubber looks for corrupt tables and deleted files in the background, and fails the session if it finds one.
type scrubber struct {
	session *session

	lastTable pebble.TableNum // the one that was checked last, or 0
	listing   tableListing
}

// tableListing has the next tables to check in the database at statePath, of tableCount. It expires at the monotonic time expiryTime.
type tableListing struct {
	statePath  string
	pending    []pebble.SSTableInfo
	tableCount int
	expiryTime time.Duration
}

// selectTables starts with the newest table with a number below previous. Older tables come next, because
// new ones can appear faster than they are checked. After the oldest it starts again; the first call
// picks a table at random, so that frequent restarts skip none.
func (l *tableListing) selectTables(tables []pebble.SSTableInfo, previous pebble.TableNum, random int, now time.Duration) {
	index := max(slices.IndexFunc(tables, func(table pebble.SSTableInfo) bool { return table.FileNum < previous }), 0)
	if previous == 0 && len(tables) > 0 {
		index = random % len(tables)
	}
	l.pending = slices.Clone(tables[index:min(index+maxPendingTables, len(tables))])
	l.tableCount = len(tables)
	l.expiryTime = now + time.Duration(len(tables))*listingIntervalPerTable
}

// computeDelay returns the time from the check of a table of byteCount bytes to the next.
func (l *tableListing) computeDelay(byteCount uint64) time.Duration {
	readTime := time.Duration(float64(byteCount) / scrubBytesPerSecond * float64(time.Second))
	return max(min(minScrubInterval, scrubPassTime/time.Duration(l.tableCount+1)), readTime)
}

// scrubTable checks the next table, and with each listing the names of the files.
func (c *scrubber) scrubTable() {
	s := c.session
	state, previous, random, now := s.state, c.lastTable, s.config.Random.Int(), s.config.Loop.Monotonic()
	listing := c.listing
	needsListing := listing.statePath != state.Path || len(listing.pending) == 0 || now >= listing.expiryTime
	if needsListing {
		listing = tableListing{statePath: state.Path}
		c.scrubFileNames()
	}
	var table pebble.SSTableInfo
	s.runWork(func() error {
		err := state.Guard.Run(func() error {
			if needsListing {
				tables, err := statedb.ListTables(state.Pebble)
				if len(tables) == 0 {
					return err
				}
				listing.selectTables(tables, previous, random, now)
			}
			table = listing.pending[0]
			listing.pending = listing.pending[1:]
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
		c.listing = listing
		s.after(listing.computeDelay(table.Size), c.scrubTable)
	})
}
