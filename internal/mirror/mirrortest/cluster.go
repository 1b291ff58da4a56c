package mirrortest

import (
	"bytes"
	"fmt"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"heliotrope.example/mtca/internal/api/mirrorapi"
	"heliotrope.example/mtca/internal/api/mirrorclient"
	"heliotrope.example/mtca/internal/mirror"
	"heliotrope.example/mtca/internal/sim/simenv"
	"heliotrope.example/mtca/internal/sim/simhttp"
	"heliotrope.example/mtca/internal/testutil"
	"heliotrope.example/mtca/internal/tilestore"
	"heliotrope.example/mtca/mtc"
)

// Names of the simulated machines of the CA. Mirrors are "mirror-1", "mirror-2" and so on.
const (
	SequencerName = "sequencer"
	ReaderName    = "reader"
)

// Cluster is a simulated CA, which consists of a reader and one uploader per mirror, and its mirrors.
type Cluster struct {
	*simenv.Environment
	Log     *Log
	Mirrors []*Mirror

	t         testing.TB
	sequencer *simenv.Machine
}

// Mirror is a simulated mirror and the CA's view of it.
type Mirror struct {
	*simenv.Machine
	Server *mirror.Mirror // of the latest process
	Signer *mtc.Signer
	// Configure, if not nil, may change the configuration at each start.
	Configure func(*mirror.Config)
	// Intercept, if not nil, receives the requests from the network in place of Server.
	Intercept http.HandlerFunc

	Uploader *mirrorclient.Uploader
	Results  []mirrorclient.Result

	cluster *Cluster
}

// NewCluster starts a CA with log and mirrorCount empty mirrors, and waits until they are ready.
func NewCluster(t testing.TB, log *Log, mirrorCount int) *Cluster {
	t.Helper()
	c := &Cluster{Environment: simenv.NewEnvironment(1, nil), Log: log, t: t}
	t.Cleanup(c.Close)
	for number := 1; number <= mirrorCount; number++ {
		m := &Mirror{Signer: NewSigner(t, fmt.Sprintf("32473.2.%d", number), log.Signer.Verifier().Scheme()), cluster: c}
		m.Machine = c.AddMachine(fmt.Sprintf("mirror-%d", number), "", m.runProcess)
		c.Mirrors = append(c.Mirrors, m)
	}
	c.AddMachine(ReaderName, "", func(*simenv.Process) (stop func()) { return nil }).Start()
	c.sequencer = c.AddMachine(SequencerName, "", c.runSequencer)
	c.sequencer.Start()
	for _, m := range c.Mirrors {
		m.Start()
	}
	for _, m := range c.Mirrors {
		m.WaitUntilReady()
	}
	return c
}

func (c *Cluster) runSequencer(process *simenv.Process) (stop func()) {
	for _, m := range c.Mirrors {
		m.Uploader = mirrorclient.NewUploader(mirrorclient.Config{
			Loop: process, Transport: c.dial(process, m.Name, m.getHandler), Verifier: m.Signer.Verifier(), Origin: c.Log.Origin,
			Store: c.Log.Store, Logger: process.Logger,
			OnCosigned: func(result mirrorclient.Result) { m.Results = append(m.Results, result) },
		})
	}
	return nil
}

func (m *Mirror) runProcess(process *simenv.Process) (stop func()) {
	c := m.cluster
	logConfig := mirror.LogConfig{
		Origin: c.Log.Origin, Verifier: c.Log.Signer.Verifier(),
		Sources: []mirrorclient.Transport{c.dial(process, ReaderName, func() http.Handler { return c.Log })}, SourcePath: "/1",
		StoreOptions: tilestore.Options{SegmentHeight: 9, OpenFileLimit: 2},
	}
	for _, peer := range c.Mirrors {
		if peer != m {
			logConfig.Peers = append(logConfig.Peers, c.dial(process, peer.Name, peer.getHandler))
		}
	}
	config := mirror.Config{Loop: process, FS: process.FS, Directory: "/", Signer: m.Signer, Logs: []mirror.LogConfig{logConfig}, Logger: process.Logger}
	if m.Configure != nil {
		m.Configure(&config)
	}
	server, err := mirror.New(config)
	testutil.RequireNoError(c.t, err)
	m.Server = server
	return func() { _ = server.Close() }
}

func (m *Mirror) getHandler() http.Handler {
	if m.Intercept != nil {
		return m.Intercept
	}
	return m.Server
}

func (c *Cluster) dial(from *simenv.Process, to string, getHandler func() http.Handler) mirrorclient.Transport {
	return simhttp.Transport{From: from, To: to, GetHandler: getHandler, SampleInterruption: func() bool { return c.SampleChance(c.Network.LossProbability) }}
}

// RestartCA replaces the log and starts new uploaders, which have no target.
func (c *Cluster) RestartCA(log *Log) {
	c.sequencer.Kill()
	c.Log = log
	c.sequencer.Start()
}

// Seal gives every uploader the target of the given size.
func (c *Cluster) Seal(size uint64) {
	target := c.Log.Seal(size)
	for _, m := range c.Mirrors {
		m.Uploader.SetTarget(target)
	}
}

// Certify seals size and waits until every mirror has cosigned it.
func (c *Cluster) Certify(size uint64) {
	c.t.Helper()
	c.Seal(size)
	for _, m := range c.Mirrors {
		m.WaitForResult(size)
	}
}

// Restart kills the mirror's process and starts a new one on disk.
func (m *Mirror) Restart(disk *simenv.Disk) {
	m.Kill()
	m.Disk = disk
	m.Start()
}

// GetResultSize returns the size of the latest result, or 0.
func (m *Mirror) GetResultSize() uint64 {
	if len(m.Results) == 0 {
		return 0
	}
	return m.Results[len(m.Results)-1].Size
}

// GetStatus returns the mirror's own view of the log.
func (m *Mirror) GetStatus() mirror.LogStatus { return m.Server.Status().Logs[0] }

// WaitForResult runs the simulation until the CA has the mirror's cosignatures for size.
func (m *Mirror) WaitForResult(size uint64) {
	m.cluster.t.Helper()
	m.waitUntil(fmt.Sprintf("a result of size %d", size), func() bool { return m.GetResultSize() == size })
}

// WaitUntilReady runs the simulation until the mirror would cosign.
func (m *Mirror) WaitUntilReady() {
	m.cluster.t.Helper()
	m.waitUntil("readiness", func() bool { return m.Server.Status().Ready })
}

func (m *Mirror) waitUntil(description string, condition func() bool) {
	m.cluster.t.Helper()
	if !m.cluster.RunUntil(time.Minute, condition) {
		m.cluster.t.Fatalf("%s: timeout while waiting for %s; mirror %+v, uploader %+v", m.Name, description, m.GetStatus(), m.Uploader.Status())
	}
}

// Get requests a path below the mirror's copy of the log.
func (m *Mirror) Get(path string) *httptest.ResponseRecorder {
	return m.GetOfLog(m.cluster.Log.Origin, path)
}

// GetOfLog is Get for the log with origin.
func (m *Mirror) GetOfLog(origin, path string) *httptest.ResponseRecorder {
	recorder := httptest.NewRecorder()
	m.Server.ServeHTTP(recorder, httptest.NewRequest(http.MethodGet, "/"+mtc.OriginHash(origin)+path, nil))
	return recorder
}

// Audit checks that the mirror serves the checkpoint of size with both signatures, and its entries.
func (m *Mirror) Audit(size uint64) {
	t, log := m.cluster.t, m.cluster.Log
	t.Helper()
	response := m.Get(mirrorapi.PathCheckpoint)
	checkpoint, err := mtc.ParseSignedCheckpoint(response.Body.Bytes())
	if err != nil || checkpoint.Checkpoint != log.SignCheckpoint(size).Checkpoint {
		t.Fatalf("%s: /checkpoint gave status %d and %.200q, expected size %d", m.Name, response.Code, response.Body, size)
	}
	for _, signer := range []*mtc.Signer{log.Signer, m.Signer} {
		_, err := signer.Verifier().VerifyCheckpoint(checkpoint)
		testutil.RequireNoError(t, err)
	}
	m.AuditEntries(size)
}

// AuditEntries checks that the mirror serves the first size entries and their leaf hashes.
func (m *Mirror) AuditEntries(size uint64) {
	t, log := m.cluster.t, m.cluster.Log
	t.Helper()
	for start := uint64(0); start < size; start += mtc.TileWidth {
		entries := log.Entries[start:min(size, start+mtc.TileWidth)]
		for level, expected := range map[int][]byte{
			mtc.EntriesLevel: tilestore.EncodeBundle(nil, entries),
			0:                tilestore.AppendHashes(nil, tilestore.HashEntries(entries)),
		} {
			path := mtc.Tile{Level: level, Index: start / mtc.TileWidth, Width: len(entries)}.Path()
			if response := m.Get(path); !bytes.Equal(response.Body.Bytes(), expected) {
				t.Fatalf("%s: %s gave status %d and %.100q", m.Name, path, response.Code, response.Body)
			}
		}
	}
}
