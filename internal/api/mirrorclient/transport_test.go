package mirrorclient_test

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"heliotrope.example/mtca/internal/api/mirrorapi"
	"heliotrope.example/mtca/internal/api/mirrorclient"
	"heliotrope.example/mtca/internal/eventloop"
	"heliotrope.example/mtca/internal/mirror/mirrortest"
	"heliotrope.example/mtca/internal/testutil"
	"heliotrope.example/mtca/mtc"
)

func startServer(t *testing.T, handler http.HandlerFunc) mirrorclient.Transport {
	server := httptest.NewServer(handler)
	t.Cleanup(server.Close)
	return mirrorclient.NewHTTPTransport(server.URL + "/prefix/")
}

// waitForCallback calls start and returns the arguments of its callback.
func waitForCallback[T any](start func(done func(T, error))) (value T, err error) {
	finished := make(chan struct{})
	start(func(doneValue T, doneError error) {
		value, err = doneValue, doneError
		close(finished)
	})
	<-finished
	return value, err
}

func send(transport mirrorclient.Transport, request *mirrorclient.Request) (*mirrorclient.Response, error) {
	return waitForCallback(func(done func(*mirrorclient.Response, error)) { transport.Send(request, done) })
}

func writeForever(body io.Writer) error {
	for block := make([]byte, 1<<16); ; {
		if _, err := body.Write(block); err != nil {
			return err
		}
	}
}

func TestBodyIsStreamed(t *testing.T) {
	firstBlockArrived := make(chan struct{})
	transport := startServer(t, func(writer http.ResponseWriter, request *http.Request) {
		first, _ := io.CopyN(io.Discard, request.Body, 1<<10)
		close(firstBlockArrived)
		rest, _ := io.Copy(io.Discard, request.Body)
		fmt.Fprint(writer, request.Method, " ", request.URL.Path, " ", first+rest)
	})
	response, err := send(transport, &mirrorclient.Request{Path: "/path", Timeout: time.Minute, WriteBody: func(body io.Writer) error {
		_, first := body.Write(make([]byte, 1<<20))
		<-firstBlockArrived
		_, second := body.Write([]byte{1})
		return errors.Join(first, second)
	}})
	if err != nil || string(response.Body) != "POST /prefix/path 1048577" {
		t.Fatalf("response is %+v, error %v", response, err)
	}
}

func TestAddCheckpointKeepsItsConnectionBesideOtherRequests(t *testing.T) {
	isSigning, release := make(chan struct{}), make(chan struct{})
	defer close(release)
	transport := startServer(t, func(writer http.ResponseWriter, request *http.Request) {
		if strings.HasSuffix(request.URL.Path, mirrorapi.PathSignSubtree) {
			close(isSigning)
			<-release
		}
		fmt.Fprint(writer, request.RemoteAddr)
	})
	addCheckpoint := &mirrorclient.Request{Path: mirrorapi.PathAddCheckpoint, Body: []byte{1}, Timeout: time.Minute}
	first := testutil.Must(send(transport, addCheckpoint))
	transport.Send(&mirrorclient.Request{Path: mirrorapi.PathSignSubtree, Body: []byte{1}, Timeout: time.Minute}, func(*mirrorclient.Response, error) {})
	<-isSigning
	if second := testutil.Must(send(transport, addCheckpoint)); string(second.Body) != string(first.Body) {
		t.Fatalf("the second add-checkpoint came from %s, expected %s", second.Body, first.Body)
	}
}

func TestTransportFailuresEndTheRequest(t *testing.T) {
	release := make(chan struct{})
	defer close(release)
	stall := func(http.ResponseWriter, *http.Request) { <-release }
	failBody := func(io.Writer) error { return errors.New("unreadable store") }
	for errorPart, test := range map[string]struct {
		handler http.HandlerFunc
		request mirrorclient.Request
	}{
		"no progress for 50ms": {stall, mirrorclient.Request{Timeout: 50 * time.Millisecond}},
		"no progress for 60ms": {stall, mirrorclient.Request{Timeout: 60 * time.Millisecond, WriteBody: writeForever}},
		"unreadable store":     {stall, mirrorclient.Request{Timeout: time.Minute, WriteBody: failBody}},
		"too large":            {func(writer http.ResponseWriter, _ *http.Request) { _ = writeForever(writer) }, mirrorclient.Request{Timeout: time.Minute}},
	} {
		if _, err := send(startServer(t, test.handler), &test.request); err == nil || !strings.Contains(err.Error(), errorPart) {
			t.Errorf("error is %v, expected %q", err, errorPart)
		}
	}
}

func TestFetchAcceptsOnlyWhatTheLogSigned(t *testing.T) {
	loop := eventloop.New()
	defer loop.Stop()
	log, otherCA := mirrortest.NewLog(t, 10, mtc.SchemeEd25519Padded), mirrortest.NewLog(t, 10, mtc.SchemeEd25519Padded)
	otherLog := log.Fork(0)
	otherLog.Origin = mtc.LogOrigin(log.Signer.ID(), 2)
	for _, test := range []struct {
		statusCode                         int
		body                               []byte
		checkpointResult, sealedSizeResult string
	}{
		{200, log.SignCheckpoint(10).Marshal(), "size 10", "error"},
		{200, otherCA.SignCheckpoint(10).Marshal(), "error", "error"},
		{200, otherLog.SignCheckpoint(10).Marshal(), "error", "error"},
		{200, mirrorapi.MarshalSize(7), "error", "error"}, // not signed
		{404, mirrorapi.MarshalSize(0), "none", "error"},  // a wrong URL must not give the minimum size 0
		{503, log.SignCheckpoint(10).Marshal(), "error", "error"},
		{302, log.SignCheckpoint(10).Marshal(), "error", "error"},
	} {
		transport := startServer(t, func(writer http.ResponseWriter, _ *http.Request) {
			writer.WriteHeader(test.statusCode)
			_, _ = writer.Write(test.body)
		})
		checkpointResult, sealedSizeResult := "error", "error"
		checkpoint, err := waitForCallback(func(done func(*mtc.SignedCheckpoint, error)) {
			mirrorclient.FetchCheckpoint(loop, transport, "/1", log.Origin, log.Signer.Verifier(), done)
		})
		if checkpoint != nil {
			checkpointResult = fmt.Sprint("size ", checkpoint.Size)
		} else if err == nil {
			checkpointResult = "none"
		}
		if size, err := waitForCallback(func(done func(uint64, error)) {
			mirrorclient.FetchSealedSize(loop, transport, "/1", log.Origin, log.Signer.Verifier(), mirrorapi.Nonce{}, done)
		}); err == nil {
			sealedSizeResult = fmt.Sprint("size ", size)
		}
		if checkpointResult != test.checkpointResult || sealedSizeResult != test.sealedSizeResult {
			t.Errorf("%d %.30q gives %q and %q, expected %q and %q", test.statusCode, test.body, checkpointResult, sealedSizeResult, test.checkpointResult, test.sealedSizeResult)
		}
	}
}
