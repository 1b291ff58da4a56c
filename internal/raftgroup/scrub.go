package raftgroup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"

	"heliotrope.example/mtca/internal/raftgroup/storage"
)

// Compaction never reads most old tables again, so damage could collect on all replicas unnoticed.
// A scrub reads one table at a time, at about 170 GiB a day.
const (
	minScrubInterval    = 10 * time.Second
	scrubBytesPerSecond = 2 << 20
)

// scrubTable checks the newest table with a number below previous. Older tables come next, because
// new ones can appear faster than they are checked. After the oldest it starts again; the first call
// passes 0 and picks a table at random, so that frequent restarts skip none.
func (s *session) scrubTable(previous pebble.TableNum) {
	state, random := s.state, s.config.Random.Int()
	s.scrubFileNames()
	var table pebble.SSTableInfo
	s.runWork(func() error {
		err := state.guard.Run(func() error {
			tables, err := listTables(state.db)
			if len(tables) == 0 {
				return err
			}
			index := max(slices.IndexFunc(tables, func(table pebble.SSTableInfo) bool { return table.FileNum < previous }), 0)
			if previous == 0 {
				index = random % len(tables)
			}
			table = tables[index]
			return checkTable(state.options, state.path, table)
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
		s.after(max(minScrubInterval, time.Duration(table.Size/scrubBytesPerSecond)*time.Second), func() { s.scrubTable(table.FileNum) })
	})
}

// listTables returns the tables of db, newest first.
func listTables(db *pebble.DB) ([]pebble.SSTableInfo, error) {
	levels, err := db.SSTables()
	tables := slices.Concat(levels...)
	slices.SortFunc(tables, func(a, b pebble.SSTableInfo) int { return cmp.Compare(b.FileNum, a.FileNum) })
	return tables, err
}

func formatTableName(table pebble.SSTableInfo) string { return table.BackingSSTNum.String() + ".sst" }

// checkTable verifies every block of a table in directory, without the block cache. An iterator would
// skip its filter and its deleted ranges.
func checkTable(options *pebble.Options, directory string, table pebble.SSTableInfo) error {
	path := options.FS.PathJoin(directory, formatTableName(table))
	file, err := options.FS.Open(path)
	if err != nil {
		return err
	}
	readable, err := sstable.NewSimpleReadable(file)
	if err != nil {
		return errors.Join(err, file.Close())
	}
	reader, err := sstable.NewReader(context.Background(), readable, options.MakeReaderOptions())
	if err != nil {
		return errors.Join(fmt.Errorf("%s: %w", path, err), readable.Close())
	}
	if err = reader.ValidateBlockChecksums(); err != nil {
		err = fmt.Errorf("%s: %w", path, err)
	}
	return cmp.Or(err, reader.Close())
}
