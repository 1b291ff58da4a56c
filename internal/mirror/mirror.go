// Package mirror is a cosigning mirror (c2sp.org/tlog-mirror): it checks, stores, cosigns and
// serves copies of transparency logs.
//
// A mirror signs only what it has verified and synchronized to disk. After a restart it cannot
// tell whether that disk is old, so it signs nothing until it holds everything that it may have
// signed before (floor.go).
package mirror

import (
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/time/rate"

	"heliotrope.example/mtca/internal/eventloop"
	"heliotrope.example/mtca/internal/mirror/mirrorapi"
	"heliotrope.example/mtca/internal/mirror/mirrorclient"
	"heliotrope.example/mtca/internal/tilestore"
	"heliotrope.example/mtca/mtc"
)

// recoveryInterval is how often the mirror looks for storage that needs recovery.
const recoveryInterval = time.Second

const pathReady = "/ready"

// Config configures a Mirror.
type Config struct {
	// Loop supplies the clock, and runs the floor queries and the recovery of storage.
	Loop       eventloop.Loop
	FS         vfs.FS
	Directory  string // exists durably; holds one directory per log
	Signer     *mtc.Signer
	Logs       []LogConfig
	Logger     *slog.Logger
	Registerer prometheus.Registerer // may be nil
	// Random supplies the nonces of floor queries, on the loop. Nil means crypto/rand.
	Random io.Reader
}

// LogConfig describes one log that the mirror accepts. A log that is never used has no files.
type LogConfig struct {
	Origin   string
	Verifier *mtc.Verifier // the log's key
	// Sources, at least one, serve the log itself below SourcePath, such as "/1".
	Sources    []mirrorclient.Transport
	SourcePath string
	// FloorFromCheckpoint is for a log whose sources have no /sealed-size.
	FloorFromCheckpoint bool
	// JoinIndex is where the mirror joined a pruned log. It has never stored the earlier entries.
	JoinIndex uint64
	// Peers are the monitoring prefixes of the log's other mirrors.
	Peers []mirrorclient.Transport
	// StoreOptions configures the tile store, except for its FS, Directory and Logger.
	StoreOptions tilestore.Options
}

// Mirror is the http.Handler of the submission and monitoring prefix. Handlers may block on the
// disk and start no goroutine that outlives them. All methods are safe for concurrent use.
type Mirror struct {
	config  Config
	logs    []*mirroredLog // in the order of config.Logs
	mux     http.ServeMux
	metrics *metrics

	subtreeLimiter  *rate.Limiter
	faultLogLimiter rate.Sometimes
}

// New opens the logs that config.Directory holds and starts to determine their floors. A log
// whose storage fails is retried in the background, and Status gives the reason.
func New(config Config) (*Mirror, error) {
	m := &Mirror{config: config, subtreeLimiter: rate.NewLimiter(subtreeSigningRate, subtreeSigningRate)}
	m.faultLogLimiter.Interval = faultLogInterval
	for _, logConfig := range config.Logs {
		if _, err := m.findLog(logConfig.Origin); err == nil {
			return nil, fmt.Errorf("log %q is configured twice", logConfig.Origin)
		}
		if len(logConfig.Sources) == 0 {
			return nil, fmt.Errorf("log %q has no source to ask for its size", logConfig.Origin)
		}
		m.logs = append(m.logs, newMirroredLog(&m.config, logConfig))
	}
	m.metrics = newMetrics(config.Registerer, m.logs)
	m.route(http.MethodPost, "", mirrorapi.PathAddCheckpoint, m.handleAddCheckpoint)
	m.route(http.MethodPost, "", mirrorapi.PathAddEntries, m.handleAddEntries)
	m.route(http.MethodPost, "", mirrorapi.PathSignSubtree, m.handleSignSubtree)
	m.route(http.MethodPost, "", mirrorapi.PathAddSeal, m.handleAddSeal)
	for _, log := range m.logs {
		m.route(http.MethodGet, log.path, mirrorapi.PathCheckpoint, log.handleCheckpoint)
		m.route(http.MethodGet, log.path, pathReady, log.handleReady)
		m.route(http.MethodGet, log.path, mirrorapi.PathPendingCheckpoint, log.handlePendingCheckpoint)
		m.route(http.MethodGet, log.path, mirrorapi.PathStoredCheckpoint, log.handleStoredCheckpoint)
		m.route(http.MethodGet, log.path, mirrorapi.PathSeals, log.handleSeals)
		m.mux.Handle(log.path+"/tile/", http.StripPrefix(log.path, http.HandlerFunc(log.serveTile)))
		log.recoverStorage()
	}
	config.Loop.Post(func() {
		for _, log := range m.logs {
			log.queryFloor(0)
		}
		m.runRecovery()
	})
	return m, nil
}

// ServeHTTP implements http.Handler.
func (m *Mirror) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	m.mux.ServeHTTP(writer, request)
}

// runRecovery runs on the loop until the loop stops.
func (m *Mirror) runRecovery() {
	for _, log := range m.logs {
		log.startRecovery()
	}
	m.config.Loop.After(recoveryInterval, m.runRecovery)
}

// Close releases the mirror's files. Later requests get 503.
func (m *Mirror) Close() error {
	var err error
	for _, log := range m.logs {
		err = errors.Join(err, log.close())
	}
	return err
}

// Status is the state of a mirror.
type Status struct {
	// Ready means that the mirror cosigns all logs of at least one CA. One CA's outage does not take it out of service for the others.
	Ready bool `json:"-"`
	// Reason has that of one log for each CA of which the mirror does not cosign all.
	Reason string      `json:"-"`
	Logs   []LogStatus `json:"logs"`
}

// LogStatus is the state of one log.
type LogStatus struct {
	Origin       string `json:"origin"`
	Reason       string `json:"reason,omitempty"` // why the mirror does not cosign; empty if it does
	IsServing    bool   `json:"serving"`          // its /checkpoint does not respond with 503
	CosignedSize uint64 `json:"cosigned_size"`
	PendingSize  uint64 `json:"pending_size"`
	NextEntry    uint64 `json:"next_entry"`
}

// Status returns the state of the mirror without waiting for the disk.
func (m *Mirror) Status() Status {
	var status Status
	var reasons []string
	hasProblem := make(map[mtc.TrustAnchorID]bool) // by CA
	for _, log := range m.logs {
		logStatus, caID := log.getStatus(), log.Verifier.ID()
		if !hasProblem[caID] && logStatus.Reason != "" {
			reasons = append(reasons, logStatus.Origin+": "+logStatus.Reason)
		}
		hasProblem[caID] = hasProblem[caID] || logStatus.Reason != ""
		status.Logs = append(status.Logs, logStatus)
	}
	status.Ready = len(reasons) < len(hasProblem)
	status.Reason = strings.Join(reasons, "; ")
	return status
}

// GetStore returns the tile store of a log, or nil while it has none, for the repair of damaged
// segments. The mirror cosigns nothing while one is known, and may close and replace the store.
func (m *Mirror) GetStore(origin string) *tilestore.Store {
	if log, err := m.findLog(origin); err == nil {
		if storage := log.view.Load().storage; storage != nil {
			return storage.store
		}
	}
	return nil
}

func (m *Mirror) findLog(origin string) (*mirroredLog, error) {
	index := slices.IndexFunc(m.logs, func(log *mirroredLog) bool { return log.Origin == origin })
	if index < 0 {
		return nil, newStatusError(http.StatusNotFound, "unknown log origin %.255q", origin)
	}
	return m.logs[index], nil
}

// GetStoreDirectory returns the directory of a log's tile store within a mirror's directory.
func GetStoreDirectory(fs vfs.FS, mirrorDirectory, origin string) string {
	return fs.PathJoin(mirrorDirectory, mtc.OriginHash(origin), storeName)
}
