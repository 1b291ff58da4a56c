// Command mtca-sim tests and measures a Heliotrope cluster from outside: load, faults and simulated clients.
package main

import (
	"context"
	"os"
	"os/signal"
	"runtime/debug"
	"syscall"

	"github.com/alecthomas/kong"

	"heliotrope.example/mtca/cmd/internal/commandline"
	"heliotrope.example/mtca/internal/brokenpipe"
)

// commandLine lists the commands. Each has its own file, with a Run method that may take a context.Context, which
// the first SIGINT or SIGTERM cancels, and a Help method that returns examples.
type commandLine struct {
	Load         loadCommand         `cmd:"" help:"Offer open-loop ACME load, verify every certificate and report rate, latency and CPU time."`
	Chaos        chaosCommand        `cmd:"" help:"Inject faults into a local cluster under load, and check the result."`
	Check        checkCommand        `cmd:"" help:"Check a recorded history and the final logs against each promise."`
	Clients      clientsCommand      `cmd:"" help:"Simulate clients with old snapshots that refresh them and verify certificates."`
	Endpoints    endpointsCommand    `cmd:"" help:"Time the ACME endpoints other than issuance, with the certificates of a population or an earlier load."`
	GenerateLog  generateLogCommand  `cmd:"" help:"Generate a large log with realistic entries."`
	Populate     populateCommand     `cmd:"" help:"Create a local cluster that has issued many certificates in the last days."`
	LogBench     logBenchCommand     `cmd:"" help:"Measure how fast the sequencer and the mirrors certify entries, without ACME."`
	Merge        mergeCommand        `cmd:"" help:"Combine the reports of load generators that ran together."`
	Resolve      resolveCommand      `cmd:"" help:"Serve DNS for the sites of load generators on other machines."`
	Simulate     simulateCommand     `cmd:"" help:"Run the server code under seeded faults in virtual time, and check its invariants."`
	GreedyClient greedyClientCommand `cmd:"" hidden:""`
	RecordMirror recordMirrorCommand `cmd:"" help:"Record the signatures between a CA and one mirror, as a proxy."`
}

func newParser(ctx context.Context) *kong.Kong {
	return commandline.NewParser(ctx, &commandLine{}, kong.Name("mtca-sim"), kong.Description("Load, fault and scale tests for Heliotrope."))
}

func main() {
	brokenpipe.Ignore()
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	context.AfterFunc(ctx, stop) // A second signal ends the process.
	parser := newParser(ctx)
	command, err := parser.Parse(os.Args[1:])
	parser.FatalIfErrorf(err)
	command.FatalIfErrorf(command.Run())
}

// tuneGarbageCollector trades memory for CPU time, because every command allocates far more than it keeps.
func tuneGarbageCollector() {
	if os.Getenv("GOGC") == "" {
		debug.SetGCPercent(400)
	}
}
