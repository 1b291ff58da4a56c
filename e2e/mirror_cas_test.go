package e2e

import (
	"context"
	"crypto/sha256"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"heliotrope.example/mtca/internal/api/mirrorclient"
	"heliotrope.example/mtca/internal/config"
	"heliotrope.example/mtca/internal/eventloop"
	"heliotrope.example/mtca/internal/mirror/mirrortest"
	"heliotrope.example/mtca/internal/testcluster"
	"heliotrope.example/mtca/internal/testlog"
	"heliotrope.example/mtca/internal/testutil"
	"heliotrope.example/mtca/internal/tilestore"
	"heliotrope.example/mtca/internal/timeutil"
	"heliotrope.example/mtca/mtc"
)

// listedCA is another operator's CA, which a mirror knows only from the list of cosigners.
type listedCA struct {
	*mirrortest.Log
	reader       *httptest.Server
	loop         *eventloop.Runner
	uploader     *mirrorclient.Uploader
	transport    mirrorclient.Transport
	cosignedSize atomic.Uint64
	// A 409 is no failure: it reports the mirror's position.
	requestCount, failureCount atomic.Int64
}

// Send implements mirrorclient.Transport.
func (c *listedCA) Send(request *mirrorclient.Request, done func(*mirrorclient.Response, error)) {
	c.transport.Send(request, func(response *mirrorclient.Response, err error) {
		if c.requestCount.Add(1); err != nil || response.StatusCode >= 400 && response.StatusCode != http.StatusConflict {
			c.failureCount.Add(1)
		}
		done(response, err)
	})
}

// sharedMirror is mirror-1 of a cluster, with a list of cosigners.
type sharedMirror struct {
	*testcluster.Cluster
	t         *testing.T
	url, path string // path is that of its node file
	settings  *config.Node
	cas       []*listedCA
}

func startSharedMirror(t *testing.T, caCount int) *sharedMirror {
	m := &sharedMirror{Cluster: testcluster.Start(t, "--shards=1", "--frontends=1"), t: t}
	m.path = m.GetNode("mirror-1").ConfigFile
	m.settings = testutil.Must(config.LoadNode(m.path))
	m.url = "http://" + m.settings.Listen.Public
	for index := range caCount {
		ca := &listedCA{Log: mirrortest.NewLogOf(t, fmt.Sprint("32473.100.", index), mtc.SchemeMLDSA44), loop: eventloop.New(), transport: mirrorclient.NewHTTPTransport(m.url)}
		ca.reader = httptest.NewServer(ca.Log)
		t.Cleanup(ca.reader.Close)
		t.Cleanup(ca.loop.Stop)
		m.cas = append(m.cas, ca)
	}
	m.settings.Cosigners = config.Cosigners{File: "cosigners.json", KeysFile: "cosigners.pem"}
	return m
}

// writeList lists all CAs, one bad entry, and the mirror itself in mirrorState.
func (m *sharedMirror) writeList(timestamp time.Time, mirrorState string) {
	issuers := []listEntry{{id: "32473.99", url: "ftp://ca.test", state: "USABLE", key: m.settings.Mirror.PublicKey}}
	for _, ca := range m.cas {
		issuers = append(issuers, listEntry{id: ca.Signer.ID().String(), url: ca.reader.URL, state: "USABLE", key: testutil.Must(config.NewPublicKey(ca.Signer.Verifier().PublicKey()))})
	}
	own, directory := listEntry{id: m.settings.Mirror.ID.String(), url: m.url, state: mirrorState, key: m.settings.Mirror.PublicKey}, filepath.Dir(m.path)
	writeCosignerList(m.t, config.Cosigners{File: directory + "/cosigners.json", KeysFile: directory + "/cosigners.pem"}, timestamp, issuers, []listEntry{own})
}

func (m *sharedMirror) getVerifier() *mtc.Verifier {
	return testutil.Must(m.settings.Mirror.PublicKey.NewVerifier(m.settings.Mirror.ID))
}

func (m *sharedMirror) reloadSettings() {
	m.t.Helper()
	writeText(m.t, m.path, string(testutil.Must(m.settings.Marshal())))
	if output := m.RunCommand("admin", "reload", "--config", m.path); strings.Contains(output, "restart") {
		m.t.Fatalf("the reload asks for a restart: %s", output)
	}
}

func (m *sharedMirror) startUploader(ca *listedCA) {
	ca.loop.Run(func() {
		if ca.uploader != nil {
			ca.uploader.Stop()
		}
		ca.uploader = mirrorclient.NewUploader(mirrorclient.Config{
			Loop: ca.loop, Transport: ca, Verifier: m.getVerifier(), Origin: ca.Origin, Store: ca.Store, Logger: slog.New(slog.DiscardHandler),
			OnCosigned: func(result mirrorclient.Result) { ca.cosignedSize.Store(result.Size) },
		})
	})
}

// startRound seals entryCount more entries, and returns the new size.
func (c *listedCA) startRound(t *testing.T, entryCount int) uint64 {
	size, entries := c.Store.Size(), make([][]byte, entryCount)
	for index := range entries {
		entries[index] = fmt.Appendf(nil, "%x", sha256.Sum256(fmt.Append(nil, c.Origin, size, " ", index)))
	}
	testutil.RequireNoError(t, c.Store.Append(size, entries, tilestore.HashEntries(entries)))
	target := c.Seal(c.Store.Size())
	c.loop.Post(func() { c.uploader.SetTarget(target) })
	return c.Store.Size()
}

// runRound reports whether the mirror has cosigned entryCount more entries before ctx ended.
func (c *listedCA) runRound(ctx context.Context, t *testing.T, entryCount int) bool {
	for size := c.startRound(t, entryCount); c.cosignedSize.Load() < size; {
		if timeutil.Sleep(ctx, 2*time.Millisecond) != nil {
			return false
		}
	}
	return true
}

// fetchStatusCode returns the status of a path below the mirror's copy of ca's log, or 0.
func (m *sharedMirror) fetchStatusCode(ca *listedCA, path string) int {
	response, err := http.Get(m.url + "/" + mtc.OriginHash(ca.Origin) + path)
	if err != nil {
		return 0
	}
	defer response.Body.Close()
	if _, err := io.Copy(io.Discard, response.Body); err != nil {
		return 0
	}
	return response.StatusCode
}

func (m *sharedMirror) waitUntilLogIsReady(ca *listedCA) {
	m.t.Helper()
	waitForCondition(m.t, "the mirror is ready for "+ca.Origin, func() bool { return m.fetchStatusCode(ca, "/ready") == http.StatusOK })
}

func TestOneMirrorServesManyCAsWhileSomeMisbehave(t *testing.T) {
	t.Parallel()
	const caCount, roundCount = 20, 30
	m := startSharedMirror(t, caCount)
	flooding, forking, dead, healthy := m.cas[0], m.cas[1], m.cas[2], m.cas[3:]
	dead.reader.Close()
	processID := m.GetStatus("mirror-1").PID
	m.writeList(time.Now(), "USABLE")
	m.reloadSettings()
	ctx, cancel := context.WithTimeout(t.Context(), 3*testcluster.Timeout)
	defer cancel()
	for _, ca := range append([]*listedCA{flooding, forking}, healthy...) {
		m.waitUntilLogIsReady(ca)
		m.startUploader(ca)
		checkEqual(t, "the first round is cosigned", ca.runRound(ctx, t, mtc.TileWidth), true)
	}
	forking.Log = forking.Fork(0)
	m.startUploader(forking)
	forking.startRound(t, 1)
	forking.startRound(t, mtc.TileWidth)

	var flood, rounds sync.WaitGroup
	flood.Go(func() {
		for flooding.Store.Size() < 3_000_000 && flooding.runRound(ctx, t, 100*mtc.TileWidth) {
		}
	})
	for _, ca := range healthy {
		rounds.Go(func() {
			for range roundCount {
				if !ca.runRound(ctx, t, 10) || m.fetchStatusCode(ca, "/checkpoint") != http.StatusOK || m.fetchStatusCode(ca, "/tile/entries/000") != http.StatusOK {
					t.Errorf("a round or a read of %s has failed", ca.Origin)
					return
				}
			}
		})
	}
	m.reloadSettings() // It interrupts no log.
	obtainCertificate(t, m.NewSubscriber(t), "own.test")
	rounds.Wait()
	cancel()
	flood.Wait()
	var requestCount int64
	for _, ca := range healthy {
		requestCount += ca.requestCount.Load()
		checkEqual(t, "failed requests of "+ca.Origin, ca.failureCount.Load(), 0)
	}
	t.Logf("The healthy CAs sent %d requests, and the flood had %d entries.", requestCount, flooding.cosignedSize.Load())
	waitForCondition(t, "the fork is rejected", func() bool { return forking.failureCount.Load() > 0 })
	checkEqual(t, "cosigned size of the CA that forked", forking.cosignedSize.Load(), mtc.TileWidth)
	status := m.GetStatus("mirror-1")
	warnings := strings.Join(status.Warnings, "\n")
	if !status.Ready || status.PID != processID || !strings.Contains(warnings, dead.Origin) || !strings.Contains(warnings, `entry 1 of "issuers" is skipped`) {
		t.Errorf("the status is %+v, expected the same ready process with warnings of the dead CA and the bad entry", status)
	}
}

func TestFrozenMirrorServesItsCopyAndSignsNothing(t *testing.T) {
	t.Parallel()
	m, now := startSharedMirror(t, 1), time.Now()
	ca := m.cas[0]
	m.writeList(now, "USABLE")
	m.reloadSettings()
	m.waitUntilLogIsReady(ca)
	m.startUploader(ca)
	ca.runRound(t.Context(), t, mtc.TileWidth)
	checkFrozen := func() {
		t.Helper()
		failureCount := ca.failureCount.Load()
		ca.startRound(t, 1)
		waitForCondition(t, "the mirror rejects the round", func() bool { return ca.failureCount.Load() > failureCount+2 })
		served := testutil.Must(testcluster.FetchCheckpoint(t.Context(), m.url+"/"+mtc.OriginHash(ca.Origin)))
		checkEqual(t, "served size", served.Size, mtc.TileWidth)
		checkEqual(t, "status of a tile", m.fetchStatusCode(ca, "/tile/entries/000"), http.StatusOK)
		checkEqual(t, "the mirror is ready", m.GetStatus("mirror-1").Ready, true)
	}
	m.writeList(now.Add(time.Second), "FROZEN")
	m.reloadSettings()
	checkFrozen()
	m.writeList(now, "USABLE")
	checkCommandFails(t, m.Program, []string{"admin", "reload", "--config", m.path}, "timestamp")

	m.writeList(now.Add(2*time.Second), "USABLE")
	m.settings.Mirror.Frozen = true
	m.reloadSettings()
	m.KillNodes("mirror-1")
	m.StartNodes("mirror-1")
	m.WaitUntilReady("mirror-1")
	checkFrozen()

	m.settings.Mirror.Frozen = false
	m.reloadSettings()
	waitForCondition(t, "the mirror cosigns again", func() bool { return ca.cosignedSize.Load() == ca.Store.Size() })
	m.settings.Cosigners = config.Cosigners{}
	m.reloadSettings()
	checkEqual(t, "status of a removed log", m.fetchStatusCode(ca, "/checkpoint"), http.StatusNotFound)
}

func TestLogListNamesEachLogWithTheCAsKey(t *testing.T) {
	t.Parallel()
	program, path := testcluster.BuildProgram(t, "mtca"), filepath.Join(t.TempDir(), "ca.pem")
	ca := testlog.NewCA(t, mtc.SchemeMLDSA44)
	writeText(t, path, ca.Trust.CACertificate)
	output := runProgram(t, ".", program, "log-list", "--operator", "ca@example.com", path)
	first := fmt.Sprintf("logs/v0\n\nvkey %s\norigin %s\nqpd ", ca.Signer.Verifier().FormatVerifierKey(), mtc.LogOrigin(testlog.ID, 1))
	if !strings.HasPrefix(output, first) || strings.Count(output, "\ncontact ca@example.com\n") != config.TrustedLogCount {
		t.Errorf("the list is %.200q, expected 5 logs", output)
	}
	if output, err := exec.Command(program, "log-list", "--operator", "a\norigin b", path).Output(); err == nil || len(output) > 0 {
		t.Errorf("an operator with a line break gives %q and the error %v, expected only an error", output, err)
	}
}
