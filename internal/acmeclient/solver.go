package acmeclient

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"time"

	"heliotrope.example/mtca/internal/acme"
	"heliotrope.example/mtca/internal/brokenpipe"
	"heliotrope.example/mtca/internal/exclusive"
)

// HTTP01PathPrefix precedes the token in the path of an http-01 response (RFC 8555, Section 8.3).
const HTTP01PathPrefix = "/.well-known/acme-challenge/"

// DNS01NamePrefix precedes the identifier in the name of a dns-01 record (RFC 8555, Section 8.4).
const DNS01NamePrefix = "_acme-challenge."

// FormatDNS01Value returns the TXT value of a dns-01 record.
func FormatDNS01Value(keyAuthorization string) string {
	digest := sha256.Sum256([]byte(keyAuthorization))
	return base64.RawURLEncoding.EncodeToString(digest[:])
}

// cleanUpTimeout bounds a DNS hook's removal of a record, which runs even after cancellation.
const cleanUpTimeout = time.Minute

// Solver provisions challenge responses.
type Solver interface {
	// ChallengeType returns the one type that the solver solves.
	ChallengeType() acme.ChallengeType
	// Present returns once a validator can read the response. The client calls cleanUp afterwards.
	// identifier is one of the order's, without a wildcard label, and token is base64url.
	Present(ctx context.Context, identifier acme.Identifier, token, keyAuthorization string) (cleanUp func(), err error)
}

// ListenerSolver solves http-01 on Address, which it binds only during a challenge.
type ListenerSolver struct {
	Address string
}

// ChallengeType implements Solver.
func (ListenerSolver) ChallengeType() acme.ChallengeType { return acme.ChallengeHTTP01 }

// Present implements Solver.
func (s ListenerSolver) Present(_ context.Context, _ acme.Identifier, token, keyAuthorization string) (func(), error) {
	listener, err := exclusive.Listen(s.Address) // A child process keeps the previous challenge's socket from its fork to its exec.
	if err != nil {
		return nil, fmt.Errorf("answer http-01: %w", err)
	}
	mux := http.NewServeMux()
	mux.HandleFunc("GET "+HTTP01PathPrefix+token, func(writer http.ResponseWriter, _ *http.Request) {
		fmt.Fprint(writer, keyAuthorization)
	})
	server := &http.Server{Handler: mux, ReadTimeout: 10 * time.Second}
	go server.Serve(listener) //nolint:errcheck // A failure shows as a failed challenge.
	return func() {
		server.Close()
		listener.Close() // Serve may not have started, and the next challenge needs the address.
	}, nil
}

// WebrootSolver solves http-01 with a file below Directory, which a running web server serves.
type WebrootSolver struct {
	Directory string
}

// ChallengeType implements Solver.
func (WebrootSolver) ChallengeType() acme.ChallengeType { return acme.ChallengeHTTP01 }

// Present implements Solver.
func (s WebrootSolver) Present(_ context.Context, _ acme.Identifier, token, keyAuthorization string) (func(), error) {
	path := filepath.Join(s.Directory, HTTP01PathPrefix, token)
	if err := createPublicDirectory(filepath.Dir(path)); err != nil {
		return nil, err
	}
	return func() { os.Remove(path) }, cmp.Or(os.WriteFile(path, []byte(keyAuthorization), 0o644), os.Chmod(path, 0o644))
}

// createPublicDirectory is os.MkdirAll without the umask, which could exclude the web server's user. It changes no existing directory.
func createPublicDirectory(path string) error {
	if _, err := os.Stat(path); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if err := createPublicDirectory(filepath.Dir(path)); err != nil {
		return err
	}
	if err := os.MkdirAll(path, 0o755); err != nil {
		return err
	}
	// A web root may pass its group on.
	info, err := os.Stat(path)
	if err != nil {
		return err
	}
	return os.Chmod(path, info.Mode()&fs.ModeSetgid|0o755)
}

// DNSSolver solves dns-01 (RFC 8555, Section 8.4).
type DNSSolver struct {
	// ChangeRecord performs action, "add" or "remove", on one TXT record, and returns once it is visible.
	ChangeRecord func(ctx context.Context, action, name, value string) error
	// Output receives a warning if a record cannot be removed.
	Output io.Writer
}

// NewHookSolver returns a solver that runs "program add|remove NAME VALUE", without a shell.
func NewHookSolver(program string, output io.Writer) DNSSolver {
	return DNSSolver{Output: output, ChangeRecord: func(ctx context.Context, action, name, value string) error {
		command := exec.CommandContext(ctx, program, action, name, value)
		command.Stdout = brokenpipe.SelectChildOutput(output)
		command.Stderr = command.Stdout
		if err := command.Run(); err != nil {
			return fmt.Errorf("run %s: %w", command, err)
		}
		return nil
	}}
}

// ChallengeType implements Solver.
func (DNSSolver) ChallengeType() acme.ChallengeType { return acme.ChallengeDNS01 }

// Present implements Solver.
func (s DNSSolver) Present(ctx context.Context, identifier acme.Identifier, _, keyAuthorization string) (func(), error) {
	name, value := DNS01NamePrefix+identifier.Value, FormatDNS01Value(keyAuthorization)
	return func() {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), cleanUpTimeout)
		defer cancel()
		if err := s.ChangeRecord(ctx, "remove", name, value); err != nil {
			fmt.Fprintf(s.Output, "warning: the TXT record at %s was not removed: %v\n", name, err)
		}
	}, s.ChangeRecord(ctx, "add", name, value)
}

// PersistSolver solves dns-persist-01, whose records the subscriber has published beforehand.
type PersistSolver struct{}

// ChallengeType implements Solver.
func (PersistSolver) ChallengeType() acme.ChallengeType { return acme.ChallengeDNSPersist01 }

// Present implements Solver.
func (PersistSolver) Present(context.Context, acme.Identifier, string, string) (func(), error) {
	return func() {}, nil
}
