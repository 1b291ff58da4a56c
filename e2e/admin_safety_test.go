package e2e

import (
	"fmt"
	"os"
	"os/exec"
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

func TestIrreversibleCommandsNeedAConfirmation(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, "--shards", "1")
	subscriber := cluster.NewSubscriber(t)
	first, second := obtainCertificate(t, subscriber, "first.test"), obtainCertificate(t, subscriber, "second.test")
	checkCommand := func(stdin *os.File, arguments string, expectedCode int, expectedOutput string) {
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
