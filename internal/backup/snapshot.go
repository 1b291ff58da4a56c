package backup

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"time"

	"heliotrope.example/mtca/internal/raftgroup"
	"heliotrope.example/mtca/internal/timeutil"
)

// snapshotUpload is a generation whose snapshot a goroutine writes, while the rounds copy its log. That goroutine owns
// the manifest and err until it closes done.
type snapshotUpload struct {
	*generation
	cancel func()
	done   chan struct{}
	err    error
}

func (l *leadership) startSnapshot(ctx context.Context) error {
	startTime := time.Now()
	if err := l.config.Replica.ConfirmLeadership(ctx); err != nil {
		return err
	}
	snapshot, err := l.config.Replica.TakeSnapshot()
	if err != nil {
		return err
	}
	l.lastNumber++
	g := newGeneration(l.lastNumber)
	g.manifest, g.head.Cursor = manifest{Identity: l.Identity, Cursor: snapshot.Cursor, Time: startTime}, snapshot.Cursor
	ctx, cancel := context.WithCancel(ctx)
	upload := &snapshotUpload{generation: g, cancel: cancel, done: make(chan struct{})}
	l.next = upload
	l.retainLog()
	l.goroutines.Go(func() {
		defer close(upload.done)
		defer snapshot.Close()
		upload.err = l.writeParts(ctx, g, snapshot)
	})
	return nil
}

// writeParts outlasts an outage of the destination. It idles as long as it reads, which leaves half a core to the replica.
func (l *leadership) writeParts(ctx context.Context, g *generation, snapshot *raftgroup.Snapshot) error {
	var content, object []byte
	readTime := time.Now()
	newWrite := func(kind byte) func([]byte) error {
		return func(part []byte) error {
			readDuration := time.Since(readTime)
			content = append(append(content[:0], kind), part...)
			l.repeatUntilDone(ctx, &l.snapshotError, func() (err error) {
				object, err = l.writeObject(ctx, object, g.getPartKey(g.manifest.PartCount), content)
				return err
			})
			g.manifest.PartCount++
			g.manifest.Bytes += int64(len(object))
			l.config.WrittenBytes.Add(float64(len(object)))
			_ = timeutil.Sleep(ctx, readDuration) // It may return nil although ctx has ended and the part is not written.
			readTime = time.Now()
			return ctx.Err()
		}
	}
	if l.config.ExportExternal != nil { // It comes first, because expiry deletes its oldest part meanwhile.
		if err := l.config.ExportExternal(snapshot, newWrite(partExternal)); err != nil {
			return err
		}
	}
	return snapshot.ExportKeys(targetObjectBytes, newWrite(partKeys))
}

// continueNext copies the log of the next generation, and makes it the current one once its snapshot is written.
func (l *leadership) continueNext(ctx context.Context) error {
	upload := l.next
	if upload == nil {
		return nil
	}
	isWritten := isClosed(upload.done)
	err := l.copyLog(ctx, upload.generation)
	if err == nil && isWritten && upload.err == nil {
		if err = l.checkParts(ctx, upload.generation); err == nil {
			// Before this write, a restore uses the previous generation, whose log is as long.
			err = l.writeJSON(ctx, upload.getKey(manifestName), &upload.manifest)
		}
	}
	switch {
	case isWritten && upload.err != nil:
		err = upload.err
		fallthrough
	case errors.Is(err, raftgroup.ErrDiscontinued) || errors.Is(err, ErrDamaged):
		upload.manifestError = fs.ErrNotExist
		err = fmt.Errorf("writing a snapshot: %w", err)
	case err != nil || !isWritten:
		return err
	default:
		l.current = upload.generation
		l.updateStatus(func() { l.backupTime = upload.head.Time })
		l.config.Logger.Info("wrote a snapshot to the backup", "generation", upload.name, "bytes", upload.manifest.Bytes)
	}
	upload.cancel()
	<-upload.done
	l.generations, l.next = append(l.generations, upload.generation), nil
	return err
}
