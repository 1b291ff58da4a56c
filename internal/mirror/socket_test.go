package mirror_test

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"sync"
	"testing"
	"time"

	"heliotrope.example/mtca/internal/api/mirrorapi"
	"heliotrope.example/mtca/internal/connectionlimit"
	"heliotrope.example/mtca/internal/testutil"
)

// stalledUpload is an add-entries request whose body never ends.
type stalledUpload struct{ net.Conn }

func startStalledUpload(t *testing.T, server *httptest.Server, bodyStart []byte) stalledUpload {
	connection, err := net.Dial("tcp", server.Listener.Addr().String())
	testutil.RequireNoError(t, err)
	t.Cleanup(func() { connection.Close() })
	_, err = fmt.Fprintf(connection, "POST /add-entries HTTP/1.1\r\nHost: mirror\r\nContent-Length: 100000\r\n\r\n%s", bodyStart)
	testutil.RequireNoError(t, err)
	return stalledUpload{connection}
}

// readStatusCode waits for less time than the mirror waits for a package.
func (u stalledUpload) readStatusCode() (int, error) {
	if err := u.SetReadDeadline(time.Now().Add(20 * time.Second)); err != nil {
		return 0, err
	}
	response, err := http.ReadResponse(bufio.NewReader(u), nil)
	if err != nil {
		return 0, err
	}
	return response.StatusCode, response.Body.Close()
}

func (u stalledUpload) requireStatusCode(t *testing.T, expected int) {
	t.Helper()
	if statusCode, err := u.readStatusCode(); statusCode != expected {
		t.Fatalf("status is %d with error %v, expected %d", statusCode, err, expected)
	}
}

const connectionCapacity = 50

func startServer(t *testing.T, c *client) *httptest.Server {
	server := httptest.NewUnstartedServer(c.mirror.Server)
	server.Listener = connectionlimit.NewPreemptiveListener(server.Listener, connectionCapacity, nil)
	connectionlimit.TrackRequests(server.Config)
	server.Start()
	t.Cleanup(server.Close)
	return server
}

func TestRejectionDoesNotWaitForTheBody(t *testing.T) {
	c := newClient(t, 600)
	c.addCheckpoint(0, 600)
	startStalledUpload(t, startServer(t, c), c.buildUpload(300, 600, nil)[0]).requireStatusCode(t, http.StatusConflict)
}

func TestInvalidPackageInterruptsReadAhead(t *testing.T) {
	c := newClient(t, 900)
	c.addCheckpoint(0, 900)
	startStalledUpload(t, startServer(t, c), bytes.Join(append(c.buildUpload(0, 900, nil)[:3], c.fork(300).buildUpload(0, 900, nil)[3:5]...), nil)).
		requireStatusCode(t, http.StatusUnprocessableEntity)
}

func waitForNextEntry(t *testing.T, c *client, expected uint64) {
	t.Helper()
	testutil.WaitUntil(t, time.Minute, func() error {
		if nextEntry := c.mirror.GetStatus().NextEntry; nextEntry != expected {
			return fmt.Errorf("next entry is %d, expected %d", nextEntry, expected)
		}
		return nil
	})
}

// finish sends the rest of the entries, and requires a cosignature.
func (u stalledUpload) finish(t *testing.T, parts [][]byte) {
	t.Helper()
	_, err := u.Write(bytes.Join(parts, nil))
	testutil.RequireNoError(t, err)
	testutil.RequireNoError(t, u.Conn.(*net.TCPConn).CloseWrite())
	u.requireStatusCode(t, http.StatusOK)
}

func TestIdleUploadsDoNotInterruptOneThatHasOnlyStarted(t *testing.T) {
	c := newClient(t, 600)
	c.addCheckpoint(0, 600)
	server, parts := startServer(t, c), c.buildUpload(0, 600, nil)
	started := startStalledUpload(t, server, parts[0])
	for range connectionCapacity - 2 {
		startStalledUpload(t, server, parts[0])
	}
	startStalledUpload(t, server, c.buildUpload(300, 600, nil)[0]).requireStatusCode(t, http.StatusConflict)
	started.finish(t, parts[1:])
	c.mirror.Audit(600)
}

func TestOnlyAnUploadOfNewEntriesOutlastsOtherConnections(t *testing.T) {
	c := newClient(t, 600)
	c.addCheckpoint(0, 600)
	server, parts := startServer(t, c), c.buildUpload(0, 600, nil)
	productive := startStalledUpload(t, server, bytes.Join(parts[:5], nil))
	waitForNextEntry(t, c, 512)
	replayed := startStalledUpload(t, server, bytes.Join(parts[:5], nil))
	for range 3 * connectionCapacity {
		startStalledUpload(t, server, parts[0])
	}
	if statusCode, err := replayed.readStatusCode(); err == nil || errors.Is(err, os.ErrDeadlineExceeded) {
		t.Errorf("the replay has status %d and error %v, expected an eviction", statusCode, err)
	}
	productive.finish(t, parts[5:])
	c.mirror.Audit(600)
}

func TestConcurrentUploadsStoreOneCopy(t *testing.T) {
	const size = 2000
	c := newClient(t, size)
	c.addCheckpoint(0, size)
	server, body := startServer(t, c), bytes.Join(c.buildUpload(0, size, nil), nil)
	signatures := make([][]byte, 8)
	var group sync.WaitGroup
	for index := range signatures {
		group.Go(func() {
			response, err := server.Client().Post(server.URL+mirrorapi.PathAddEntries, mirrorapi.ContentTypeEntries, bytes.NewReader(body))
			if err == nil {
				defer response.Body.Close()
				signatures[index], err = io.ReadAll(response.Body)
			}
			if err != nil {
				t.Error(err)
			}
		})
	}
	group.Wait()
	c.mirror.Audit(size)
	for _, signature := range signatures {
		if len(signature) == 0 || !bytes.HasSuffix(c.mirror.Get("/checkpoint").Body.Bytes(), signature) {
			t.Fatalf("response %.100q is not the published cosignature", signature)
		}
	}
}
