package e2e

import (
	"fmt"
	"io"
	"os"
	"os/exec"
	"slices"
	"strings"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"

	"heliotrope.example/mtca/internal/testcluster"
	"heliotrope.example/mtca/internal/testutil"
)

// openTerminal returns a pseudoterminal on which input has been typed.
func openTerminal(t *testing.T, input string) *os.File {
	controller := testutil.Must(os.OpenFile("/dev/ptmx", os.O_RDWR|syscall.O_NOCTTY, 0))
	testutil.RequireNoError(t, unix.IoctlSetPointerInt(int(controller.Fd()), unix.TIOCSPTLCK, 0))
	number := testutil.Must(unix.IoctlGetInt(int(controller.Fd()), unix.TIOCGPTN))
	terminal := testutil.Must(os.OpenFile(fmt.Sprint("/dev/pts/", number), os.O_RDWR|syscall.O_NOCTTY, 0))
	t.Cleanup(func() { controller.Close(); terminal.Close() })
	testutil.Must(controller.WriteString(input))
	return terminal
}

// newAdminCommandChecker returns a function that runs `mtca admin` on a sequencer replica. stdin may be nil.
func newAdminCommandChecker(t *testing.T, cluster *testcluster.Cluster) func(stdin *os.File, arguments string, expectedCode int, expectedOutput string) {
	return func(stdin *os.File, arguments string, expectedCode int, expectedOutput string) {
		t.Helper()
		command := exec.CommandContext(t.Context(), cluster.Program, strings.Fields("admin "+arguments)...)
		command.Args = append(command.Args, "--config", cluster.GetNode("sequencer-1").ConfigFile)
		if stdin != nil {
			command.Stdin = stdin
		}
		if output, _ := command.CombinedOutput(); command.ProcessState.ExitCode() != expectedCode || !strings.Contains(string(output), expectedOutput) {
			t.Errorf("%s ended with %v, expected exit status %d and %q:\n%s", arguments, command.ProcessState, expectedCode, expectedOutput, output)
		}
	}
}

func TestIrreversibleCommandsNeedAConfirmation(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, "--shards", "1")
	subscriber := cluster.NewSubscriber(t)
	first, second := obtainCertificate(t, subscriber, "first.test"), obtainCertificate(t, subscriber, "second.test")
	checkCommand := newAdminCommandChecker(t, cluster)
	for arguments, preview := range map[string]string{
		"revoke-range --first 1/0 --last 1/1": "Log 1: 2 of its 2 certified entries (100.0%)",
		"next-log --from 1":                   "closes log 1, which has 2 certified entries",
	} {
		checkCommand(nil, arguments, 2, preview)
		checkCommand(openTerminal(t, "no\n"), arguments, 2, preview)
	}
	checkEqual(t, "the log after unconfirmed commands", obtainCertificate(t, subscriber, "third.test").Serial.LogNumber(), 1)

	// Each serial number is revoked, also after one that fails, and no range has revoked it before.
	checkCommand(nil, fmt.Sprintf("revoke --serial %s --serial 1/999 --serial %s", formatSerial(first), formatSerial(second)), 1,
		"Revoked the certificate at log 1 index 0.\nRevoked the certificate at log 1 index 1.\nmtca: --serial 1/999")

	checkCommand(openTerminal(t, "yes\n"), "next-log --from 1", 0, "Log 1 is closed")
	checkCommand(nil, "next-log --from 1", 0, "Log 1 is closed")
	checkEqual(t, "the log after the confirmed move", obtainCertificate(t, subscriber, "fourth.test").Serial.LogNumber(), 2)
}

func TestRevocationCommandsWarnIfNoReaderHasTheRevocation(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, "--shards", "1")
	obtainCertificate(t, cluster.NewSubscriber(t), "revoked.test")
	hasWarning := func(arguments string) bool {
		command := exec.CommandContext(t.Context(), cluster.Program, append(strings.Fields("admin "+arguments), "--config", cluster.GetNode("sequencer-1").ConfigFile)...)
		output, err := command.CombinedOutput()
		if err != nil {
			t.Fatalf("%s failed: %v\n%s", arguments, err, output)
		}
		return strings.Contains(string(output), "until a reader has it")
	}
	cluster.StopNodes("reader-1", "reader-2")
	for _, arguments := range []string{"revoke --serial 1/0", "revoke-range --first 1/0 --last 1/0 --yes"} {
		checkEqual(t, "the warning of "+arguments, hasWarning(arguments), true)
	}
	cluster.StartNodes("reader-2")
	waitForCondition(t, "one reader ends the warning", func() bool { return !hasWarning("revoke --serial 1/0") })
}

func TestMassReplacementRevokesNothingBeforeSitesCanRenew(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, "--shards", "1")
	subscriber := cluster.NewSubscriber(t)
	obtainCertificate(t, subscriber, "first.test")
	obtainCertificate(t, subscriber, "second.test")
	checkCommand := newAdminCommandChecker(t, cluster)
	const setWindow, revokeRange = "set-renewal-window --first 1/0 --last 1/1 ", "revoke-range --first 1/0 --last 1/1 "

	checkCommand(nil, setWindow+"--duration 1m", 2, "only every 3 to 12 hours")
	checkCommand(nil, setWindow+"--duration 1h --start 2020-01-01T00:00:00Z --allow-short", 2, "expected a time in the future")
	checkCommand(nil, revokeRange, 2, "2 of its 2 valid certificates have no replacement.\nNo renewal window has asked")

	checkCommand(nil, setWindow+"--duration 1s --allow-short", 0, "Clients that run once a day need until")
	checkCommand(nil, revokeRange+"--yes", 1, "add --before-renewal")
	obtainCertificate(t, subscriber, "first.test")
	checkCommand(nil, revokeRange+"--yes", 1, "1 of its 2 valid certificates have no replacement")
	checkCommand(nil, revokeRange+"--before-renewal", 2, "confirm with --yes")
	obtainCertificate(t, subscriber, "second.test")
	checkCommand(nil, revokeRange+"--yes --skip-count", 1, "It is unknown how many")
	checkCommand(nil, revokeRange+"--yes", 0, "0 of its 2 valid certificates have no replacement")
	checkCommand(nil, revokeRange, 2, "0 of its 0 valid certificates")
}

func TestCertificateFromBeforeTheWindowIsNoReplacement(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, "--shards", "1")
	subscriber := cluster.NewSubscriber(t)
	for range 3 { // The window covers the second one too, but not the third.
		obtainCertificate(t, subscriber, "shared.test")
	}
	checkCommand := newAdminCommandChecker(t, cluster)
	const revokeRange = "revoke-range --first 1/0 --last 1/0 --yes"
	checkCommand(nil, "set-renewal-window --first 1/0 --last 1/1 --duration 1s --allow-short", 0, "Clients that run once a day need until")
	checkCommand(nil, revokeRange, 1, "1 of its 1 valid certificates have no replacement")
	obtainCertificate(t, subscriber, "shared.test")
	// One of the window's two servers has renewed, so neither certificate may be revoked, together or in turn.
	checkCommand(nil, revokeRange, 1, "0 of its 1 valid certificates have no replacement. 1 more share a name")
	checkCommand(nil, "revoke-range --first 1/0 --last 1/1 --yes", 1, "2 more share a name")
	obtainCertificate(t, subscriber, "shared.test") // It may be the renewal of the third server.
	checkCommand(nil, "revoke-range --first 1/0 --last 1/1 --yes", 1, "2 more share a name")
	obtainCertificate(t, subscriber, "shared.test")
	checkCommand(nil, "revoke-range --first 1/0 --last 1/1 --yes", 0, "0 of its 2 valid certificates have no replacement")
}

func TestInterruptedRevocationPrintsOneSummary(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, "--shards", "1")
	obtainCertificate(t, cluster.NewSubscriber(t), "revoked.test")
	newCommand := func(errorOutput io.Writer) *exec.Cmd {
		command := exec.CommandContext(t.Context(), cluster.Program, "admin", "revoke", "--config", cluster.GetNode("sequencer-1").ConfigFile)
		// Their output exceeds the buffer of a pipe, so the command cannot finish before the signal.
		command.Args = append(command.Args, slices.Repeat([]string{"--serial=1/0"}, 10_000)...)
		command.Stderr = errorOutput
		return command
	}
	checkSummary := func(err error, errorOutput, expectedCause string) {
		t.Helper()
		if err == nil || strings.Count(errorOutput, "\n") != 1 || !strings.Contains(errorOutput, "of 10000 certificates revoked") || !strings.Contains(errorOutput, expectedCause) {
			t.Errorf("the command ended with %v, expected one summary with %q:\n%.1000s", err, expectedCause, errorOutput)
		}
	}

	var errorOutput strings.Builder
	command := newCommand(&errorOutput)
	output := testutil.Must(command.StdoutPipe())
	testutil.RequireNoError(t, command.Start())
	testutil.Must(output.Read(make([]byte, 1)))
	testutil.RequireNoError(t, command.Process.Signal(syscall.SIGTERM))
	testutil.Must(io.Copy(io.Discard, output))
	err := command.Wait()
	checkSummary(err, errorOutput.String(), "terminated")

	cluster.StopNodes("sequencer-1")
	errorOutput.Reset()
	err = newCommand(&errorOutput).Run()
	checkSummary(err, errorOutput.String(), "no answer from the node")
}
