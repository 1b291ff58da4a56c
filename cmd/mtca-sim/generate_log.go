package main

import (
	"cmp"
	"context"
	"encoding/json/v2"
	"errors"
	"fmt"
	"os"
	"runtime"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"heliotrope.example/mtca/internal/sim/loggen"
	"heliotrope.example/mtca/internal/tilestore"
	"heliotrope.example/mtca/mtc"
)

type generateLogCommand struct {
	Out     string            `required:"" placeholder:"DIR" help:"Directory of the new tile store. It must be empty or missing."`
	Size    uint64            `required:"" placeholder:"N" help:"Number of entries in the tree."`
	Keep    uint64            `placeholder:"N" help:"Store only the newest N entries, about 91 bytes each, and prune the rest. The default is all."`
	CAID    mtc.TrustAnchorID `name:"ca-id" default:"32473.1" help:"Issuer of the entries."`
	Workers int               `placeholder:"N" help:"Number of hashing threads. The default is one per core."`
	JSON    bool              `help:"Print the result as JSON."`
}

func (generateLogCommand) Help() string {
	return `The entries are those of a CA that has issued 70 certificates per second until now. Every hash is computed,
also for the entries that are not kept.

Example:
  mtca-sim generate-log --out /var/tmp/log --size 10000000000 --keep 250000000
  mtca dev --data-dir /var/tmp/cluster --initial-log /var/tmp/log`
}

type generateLogResult struct {
	Size         uint64   `json:"size"`
	MinimumIndex uint64   `json:"minimum_index"`
	Root         mtc.Hash `json:"root"`
	Seconds      float64  `json:"seconds"`
}

func (c *generateLogCommand) Run(ctx context.Context) error {
	if files, _ := os.ReadDir(c.Out); len(files) > 0 {
		return fmt.Errorf("--out %s is not empty", c.Out)
	}
	startTime := time.Now()
	source, err := loggen.NewEntrySource(c.CAID, c.Size, startTime)
	if err != nil {
		return err
	}
	store, err := tilestore.Open(tilestore.Options{FS: vfs.Default, Directory: c.Out})
	if err != nil {
		return err
	}
	job := &loggen.Job{Source: source, Size: c.Size, KeepCount: cmp.Or(c.Keep, c.Size), WorkerCount: cmp.Or(c.Workers, runtime.GOMAXPROCS(0))}
	if err := runWithProgress(job.Size, &job.DoneCount, func() error { return job.Run(ctx, store) }); err != nil {
		return errors.Join(fmt.Errorf("%s is incomplete: %w", c.Out, err), store.Close())
	}
	root, err := store.Root(c.Size)
	if err = errors.Join(err, store.Close()); err != nil {
		return err
	}
	result := generateLogResult{c.Size, store.MinimumIndex(), root, time.Since(startTime).Seconds()}
	if c.JSON {
		return json.MarshalWrite(os.Stdout, result)
	}
	fmt.Printf("Generated %d entries in %.1f s. The minimum index is %d and the root is %v.\n", result.Size, result.Seconds, result.MinimumIndex, root)
	return nil
}

// runWithProgress calls generate, which raises doneCount to size, and prints that count every 5 s.
func runWithProgress(size uint64, doneCount *atomic.Uint64, generate func() error) error {
	done := make(chan error)
	go func() { done <- generate() }()
	startTime, ticks := time.Now(), time.Tick(5*time.Second)
	for {
		select {
		case err := <-done:
			return err
		case <-ticks:
			count := float64(doneCount.Load())
			fmt.Fprintf(os.Stderr, "%5.1f%%  %.0f entries, %.0f/s\n", 100*count/float64(size), count, count/time.Since(startTime).Seconds())
		}
	}
}
