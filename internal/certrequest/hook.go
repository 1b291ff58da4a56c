package certrequest

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"time"

	"heliotrope.example/mtca/internal/brokenpipe"
)

// hookOutputTimeout bounds the wait for a hook's output, which a server that it started may keep open.
const hookOutputTimeout = time.Second

// runDeployHook runs DeployHook if it has not succeeded since the last change, in this or an earlier process.
// The files do not change while it runs.
func (r *requester) runDeployHook(ctx context.Context) error {
	isPending := func() bool {
		_, err := os.Stat(r.findPath(deployPendingFile))
		return !errors.Is(err, fs.ErrNotExist)
	}
	if r.DeployHook == "" || !isPending() {
		return nil
	}
	directory, err := filepath.Abs(r.OutputDirectory)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeoutCause(ctx, r.Timeout, fmt.Errorf("it did not finish within the --timeout of %v", r.Timeout))
	defer cancel()
	command := exec.CommandContext(ctx, "/bin/sh", "-c", r.DeployHook)
	command.Env = append(os.Environ(), "MTCA_DIRECTORY="+directory, "MTCA_NAMES="+strings.Join(r.Names, " "))
	output := brokenpipe.SelectChildOutput(r.Output)
	command.Stdout, command.Stderr, command.WaitDelay = output, output, hookOutputTimeout
	command.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	command.Cancel = func() error { return syscall.Kill(-command.Process.Pid, syscall.SIGKILL) }
	return r.runLocked(ctx, func() error {
		if !isPending() { // Another run's hook has succeeded during the wait for the lock.
			return nil
		}
		if err := command.Run(); err != nil && !errors.Is(err, exec.ErrWaitDelay) {
			return fmt.Errorf("deploy hook %q: %w", r.DeployHook, cmp.Or(context.Cause(ctx), err))
		}
		return os.Remove(r.findPath(deployPendingFile))
	})
}
