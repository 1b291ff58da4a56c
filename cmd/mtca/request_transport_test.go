package main

import (
	"context"
	"errors"
	"net/http"
	"os"
	"path/filepath"
	"testing"

	"github.com/alecthomas/kong"

	"heliotrope.example/mtca/internal/acmeclient"
	"heliotrope.example/mtca/internal/testutil"
)

func TestRequestAfterATimeoutUsesANewConnection(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	server, rootPath := testutil.StartServerWithUnresponsiveConnection(t, cancel), filepath.Join(t.TempDir(), "root.der")
	testutil.RequireNoError(t, os.WriteFile(rootPath, server.Certificate().Raw, 0o600))
	var command requestCommand
	testutil.Must(kong.Must(&command).Parse([]string{"--directory", server.URL, "--tls-root", rootPath, "--webroot", t.TempDir(), "a.test"}))
	transport, request := testutil.Must(command.buildConfig()).Transport, acmeclient.Request{Method: http.MethodGet, URL: server.URL}
	if _, err := transport.RoundTrip(ctx, request); !errors.Is(err, context.Canceled) {
		t.Fatalf("the first request ended with %v, expected its cancellation", err)
	}
	_, err := transport.RoundTrip(t.Context(), request)
	testutil.RequireNoError(t, err)
}
