package signingkey

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/rpc"
	"os"
	"os/exec"
	"syscall"
	"time"
)

// The child process serves net/rpc calls on the socket with this descriptor, because a module may write to standard output.
const (
	socketDescriptor = 3
	serviceName      = "Token"
)

// Service is what the child process provides. Its methods may be called concurrently, and may block.
type Service interface {
	// Open logs in and finds the key. It is called once, before Sign.
	Open(reference Reference, _ *struct{}) error
	Sign(message []byte, signature *[]byte) error
}

// Serve serves the calls of the parent process. It returns when the parent closes the socket or exits, even while a call hangs.
func Serve(service Service) error {
	server := rpc.NewServer()
	if err := server.RegisterName(serviceName, service); err != nil {
		return err
	}
	socket := os.NewFile(socketDescriptor, "the socket of the node")
	reader, writer := io.Pipe()
	go server.ServeConn(struct {
		io.Reader
		io.WriteCloser
	}{reader, socket})
	_, err := io.Copy(writer, socket)
	return err
}

// process is one child process. It is killed when ctx ends, whose cause says why.
type process struct {
	client *rpc.Client
	ctx    context.Context
	stop   context.CancelCauseFunc
}

func startProcess(ctx context.Context, reference Reference, logger *slog.Logger) (*process, error) {
	syscall.ForkLock.RLock()
	descriptors, err := syscall.Socketpair(syscall.AF_UNIX, syscall.SOCK_STREAM, 0)
	if err == nil {
		syscall.CloseOnExec(descriptors[0])
		syscall.CloseOnExec(descriptors[1])
	}
	syscall.ForkLock.RUnlock()
	if err != nil {
		return nil, err
	}
	err = syscall.SetNonblock(descriptors[0], true) // so that Close interrupts a call
	own, childs := os.NewFile(uintptr(descriptors[0]), "signer"), os.NewFile(uintptr(descriptors[1]), "node")
	defer childs.Close()

	p := &process{client: rpc.NewClient(own)}
	p.ctx, p.stop = context.WithCancelCause(ctx)
	context.AfterFunc(p.ctx, func() { own.Close() })
	program := reference.Program
	command := exec.CommandContext(p.ctx, program, "serve")
	command.Env = append(os.Environ(), reference.Environment...) // for the dynamic linker
	command.ExtraFiles, command.Stderr = []*os.File{childs}, slog.NewLogLogger(logger.With("program", program).Handler(), slog.LevelWarn).Writer()
	if err = errors.Join(err, command.Start()); err != nil {
		p.stop(err)
		return nil, err
	}
	go func() {
		_ = command.Wait() // ProcessState has the outcome.
		p.stop(fmt.Errorf("%s has exited: %v", program, command.ProcessState))
	}()
	return p, nil
}

// call stops the process if it does not respond within timeout. The token's own errors have the type rpc.ServerError.
func call[Reply any](p *process, method string, request any, timeout time.Duration) (reply Reply, err error) {
	timer := time.AfterFunc(timeout, func() { p.stop(fmt.Errorf("no answer within %v", timeout.Round(time.Second))) })
	defer timer.Stop()
	err = p.client.Call(serviceName+"."+method, request, &reply)
	if err != nil && p.ctx.Err() != nil {
		err = context.Cause(p.ctx)
	}
	return reply, err
}
