package statedb

import (
	"bufio"
	"context"
	"errors"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"heliotrope.example/mtca/internal/timeutil"
)

const (
	// A compaction pauses after each pacedChunkSize of output, so maxCompactionPause limits it to 2 MiB/s.
	pacedChunkSize     = 128 << 10
	maxCompactionPause = 64 * time.Millisecond
	minCompactionPause = maxCompactionPause >> 10
	// compactionCategory is how Pebble labels the output of a compaction, but not that of a flush.
	compactionCategory vfs.DiskWriteCategory = "pebble-compaction"
)

// compactionPacer is a file system that spreads compactions over time. All replicas apply the same commands, so they
// would otherwise compact together at full speed, and take CPU time and disk bandwidth from requests for seconds
// (journal/fixes/replication/background-work-in-step.md). Each flush halves the pause if a compaction is running, and otherwise doubles
// it. Compactions therefore keep up with any rate of writes, and take at most about half of the time.
type compactionPacer struct {
	vfs.FS
	pause, runningCount atomic.Int64
	// isStarted is false while the database is being opened, which waits for a compaction that is due.
	isStarted atomic.Bool
	// After stop there are no pauses. Closing a database waits for its compactions.
	ctx  context.Context
	stop context.CancelFunc
}

// paceCompactions installs a pacer in options.
func paceCompactions(options *pebble.Options) *compactionPacer {
	p := &compactionPacer{FS: options.FS}
	p.ctx, p.stop = context.WithCancel(context.Background())
	p.pause.Store(int64(maxCompactionPause))
	options.FS = p
	options.EventListener.CompactionBegin = func(pebble.CompactionInfo) { p.runningCount.Add(1) }
	options.EventListener.CompactionEnd = func(pebble.CompactionInfo) { p.runningCount.Add(-1) }
	options.EventListener.FlushEnd = func(pebble.FlushInfo) { p.adjustPause() }
	options.EventListener.TableIngested = func(pebble.TableIngestInfo) { p.adjustPause() }
	return p
}

func (p *compactionPacer) adjustPause() {
	if p.runningCount.Load() > 0 {
		p.pause.Store(max(p.pause.Load()/2, int64(minCompactionPause)))
	} else {
		p.pause.Store(min(p.pause.Load()*2, int64(maxCompactionPause)))
	}
}

func (p *compactionPacer) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := p.FS.Create(name, category)
	if err != nil || category != compactionCategory {
		return file, err
	}
	return &pacedFile{File: file, pacer: p, output: bufio.NewWriterSize(file, pacedChunkSize)}, nil
}

func (p *compactionPacer) Unwrap() vfs.FS { return p.FS }

// pacedFile also buffers the writes, of which Pebble makes one for each block. Nothing reads the file before it is synchronized.
type pacedFile struct {
	vfs.File
	output       *bufio.Writer
	pacer        *compactionPacer
	unpacedBytes int
}

func (f *pacedFile) Write(data []byte) (int, error) {
	if f.pacer.isStarted.Load() {
		f.unpacedBytes += len(data)
	}
	for ; f.unpacedBytes >= pacedChunkSize; f.unpacedBytes -= pacedChunkSize {
		_ = timeutil.Sleep(f.pacer.ctx, time.Duration(f.pacer.pause.Load())) // It fails only after stop.
	}
	return f.output.Write(data)
}

func (f *pacedFile) Sync() error     { return errors.Join(f.output.Flush(), f.File.Sync()) }
func (f *pacedFile) SyncData() error { return errors.Join(f.output.Flush(), f.File.SyncData()) }
func (f *pacedFile) Close() error    { return errors.Join(f.output.Flush(), f.File.Close()) }

func (f *pacedFile) SyncTo(length int64) (fullSync bool, err error) {
	if err := f.output.Flush(); err != nil {
		return false, err
	}
	return f.File.SyncTo(length)
}
