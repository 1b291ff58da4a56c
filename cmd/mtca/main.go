// Command mtca runs and operates Heliotrope, a Merkle Tree Certificate authority, and verifies its certificates.
package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"syscall"

	"github.com/alecthomas/kong"

	"heliotrope.example/mtca/cmd/internal/commandline"
)

const description = `Heliotrope, a certificate authority for Merkle Tree Certificates.

Examples:
  mtca dev --data-dir dev-data
  mtca request --endpoints dev-data/endpoints.json example.test
  mtca verify --trust dev-data/trust.json example.test/standalone.pem`

// Exit codes of every command.
const (
	exitFailure = 1
	exitUsage   = 2
)

// commandLine lists the commands. Each has its own file, with a Run method that may take a context.Context, which
// SIGINT and SIGTERM cancel, and a Help method that returns examples.
type commandLine struct {
	VersionFlag kong.VersionFlag `name:"version" hidden:""`

	Dev           devCommand               `cmd:"" help:"Run a whole cluster on this machine, for development and tests."`
	Init          initCommand              `cmd:"" help:"Generate the keys and configuration of every node from a cluster file."`
	InitMirror    initMirrorCommand        `cmd:"" help:"Generate the key and configuration of a mirror for another operator's CA."`
	Serve         serveCommand             `cmd:"" help:"Run one node of a cluster."`
	Status        statusCommand            `cmd:"" help:"Show the state of every node."`
	Admin         adminCommand             `cmd:"" help:"Repair, reconfigure or query a node."`
	Request       requestCommand           `cmd:"" help:"Obtain a certificate from an ACME server."`
	Proxy         proxyCommand             `cmd:"" help:"Serve HTTPS in front of an HTTP server, with certificates that stay fresh."`
	Revoke        revokeCertificateCommand `cmd:"" help:"Revoke a certificate at an ACME server."`
	Verify        verifyCommand            `cmd:"" help:"Verify certificates offline."`
	Snapshot      snapshotCommand          `cmd:"" help:"Create or update a landmark snapshot."`
	BuildLandmark buildLandmarkCommand     `cmd:"" help:"Build the landmark-relative form of a standalone certificate."`
	Monitor       monitorCommand           `cmd:"" help:"Audit the log at the CA and at every mirror."`
	Inspect       inspectCommand           `cmd:"" help:"Print a certificate, log entry or checkpoint readably."`
	LogList       logListCommand           `cmd:"" help:"Print a CA's key and logs in the form that Sunlight and Tessera read."`
	HashKeys      hashKeysCommand          `cmd:"" help:"Print the hashes of keys, for the list of blocked keys."`
	Version       versionCommand           `cmd:"" help:"Print the version."`
}

// usageError marks an error in the arguments of a command, which exits with exitUsage.
type usageError struct{ error }

func main() {
	os.Exit(runCommand(os.Args[1:]))
}

func newParser(ctx context.Context) *kong.Kong {
	return commandline.NewParser(ctx, &commandLine{}, kong.Name("mtca"), kong.Description(description), kong.Vars{"version": formatVersion()})
}

// runCommand runs the command that arguments select and returns its exit code.
func runCommand(arguments []string) int {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	if len(arguments) == 0 {
		arguments = []string{"--help"}
	}
	command, err := newParser(ctx).Parse(arguments)
	if err != nil {
		fmt.Fprintf(os.Stderr, "mtca: %v\nRun \"mtca --help\" for usage.\n", err)
		return exitUsage
	}
	if err := command.Run(); err != nil {
		fmt.Fprintf(os.Stderr, "mtca: %v\n", err)
		if errors.As(err, &usageError{}) {
			return exitUsage
		}
		return exitFailure
	}
	return 0
}
