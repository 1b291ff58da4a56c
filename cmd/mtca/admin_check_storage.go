package main

import (
	"context"
	"encoding/json/v2"
	"fmt"
	"os"
	"time"

	"golang.org/x/time/rate"

	"heliotrope.example/mtca/internal/node/storagecheck"
)

type checkStorageCommand struct {
	nodeFlags
	JSON bool `help:"Print the report as JSON."`
}

func (checkStorageCommand) Help() string {
	return `Stop the node first. The command recomputes every hash of the node's logs, verifies the checksums of its
other files, and compares them with what the node has confirmed. It changes nothing, and exits
with 1 if it finds damage.

Example:
  mtca admin check-storage --config /etc/mtca/reader-1/node.toml`
}

func (c *checkStorageCommand) Run(ctx context.Context) error {
	progress := rate.Sometimes{Interval: 5 * time.Second}
	report, err := storagecheck.Run(ctx, c.Config, func(log storagecheck.LogReport, entryCount uint64) {
		progress.Do(func() {
			fmt.Fprintf(os.Stderr, "%s: checked %d of %d entries\n", log.Origin, entryCount, log.Size-log.MinimumIndex)
		})
	})
	if err != nil {
		return err
	}
	if c.JSON {
		err = json.MarshalWrite(os.Stdout, report)
	} else {
		printStorageReport(report)
	}
	if err == nil && len(report.Problems) > 0 {
		err = fmt.Errorf("the data directory is damaged (problems: %d); see docs/design/storage.md", len(report.Problems))
	}
	return err
}

func printStorageReport(report *storagecheck.Report) {
	for _, log := range report.Logs {
		fmt.Printf("%s: entries [%d, %d), root %v\n", log.Origin, log.MinimumIndex, log.Size, log.Root)
	}
	if report.ObjectCount > 0 {
		fmt.Printf("WAL archive: %d objects\n", report.ObjectCount)
	}
	switch distance := report.ArchiveDistance; {
	case distance == nil:
	case distance.Error != "":
		fmt.Printf("Raft log: not compared with the WAL archive: %s\n", distance.Error)
	case distance.LastIndex < distance.ArchiveIndex:
		fmt.Printf("Raft log: ends at index %d, %d entries before the WAL archive; the replica catches up at its start\n",
			distance.LastIndex, distance.ArchiveIndex-distance.LastIndex)
	default:
		fmt.Printf("Raft log: ends at index %d, and the WAL archive at %d\n", distance.LastIndex, distance.ArchiveIndex)
	}
	for _, problem := range report.Problems {
		fmt.Println(problem)
	}
	if len(report.Problems) == 0 {
		fmt.Println("No damage found.")
	}
}
