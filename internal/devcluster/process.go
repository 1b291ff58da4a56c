package devcluster

import (
	"bytes"
	"fmt"
	"io"
	"os"
	"os/exec"
	"runtime"
	"syscall"
	"time"
)

// Process is a child process. On Linux it is killed if this process dies, so that it never keeps a port or a data
// directory from a later run.
type Process struct {
	// Exited is closed when the process has exited and has been reaped.
	Exited  <-chan struct{}
	command *exec.Cmd
}

// StartProcess runs command with its output appended to the file at logPath.
func StartProcess(command []string, logPath string) (*Process, error) {
	logFile, err := os.OpenFile(logPath, os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o644)
	if err != nil {
		return nil, err
	}
	defer logFile.Close()
	exited, started := make(chan struct{}), make(chan error)
	process := &Process{Exited: exited, command: exec.Command(command[0], command[1:]...)}
	process.command.Stdout, process.command.Stderr, process.command.SysProcAttr = logFile, logFile, newChildAttributes()
	go func() {
		defer close(exited)
		// The kernel sends the parent-death signal when the thread that started the child exits.
		runtime.LockOSThread()
		err := process.command.Start()
		started <- err
		if err == nil {
			_ = process.command.Wait() // GetState reports the result.
		}
	}()
	if err := <-started; err != nil {
		return nil, err
	}
	return process, nil
}

// PID returns the process ID.
func (p *Process) PID() int { return p.command.Process.Pid }

// GetState returns the exit status, or nil while the process runs.
func (p *Process) GetState() *os.ProcessState {
	select {
	case <-p.Exited:
		return p.command.ProcessState
	default:
		return nil
	}
}

// Signal sends signal, unless the process has exited.
func (p *Process) Signal(signal syscall.Signal) { _ = p.command.Process.Signal(signal) }

// Stop terminates the process, paused or not, kills it after timeout, and waits for it.
func (p *Process) Stop(timeout time.Duration) {
	p.Signal(syscall.SIGTERM)
	p.Signal(syscall.SIGCONT)
	select {
	case <-p.Exited:
	case <-time.After(timeout):
		p.Signal(syscall.SIGKILL)
		<-p.Exited
	}
}

// ReadLogTail returns up to lineCount last lines of the log file at path, or the reason why it cannot.
func ReadLogTail(path string, lineCount int) string {
	const maxTailBytes = 64 << 10
	file, err := os.Open(path)
	if err != nil {
		return err.Error()
	}
	defer file.Close()
	_, _ = file.Seek(-maxTailBytes, io.SeekEnd) // A shorter file is read from its start.
	tail, err := io.ReadAll(file)
	if err != nil {
		return fmt.Sprintf("reading %s: %v", path, err)
	}
	lines := bytes.Split(bytes.TrimSpace(tail), []byte("\n"))
	return string(bytes.Join(lines[max(0, len(lines)-lineCount):], []byte("\n")))
}
