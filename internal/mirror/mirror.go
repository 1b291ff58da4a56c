package mirror

import (
	"errors"
	"io"
	"log/slog"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"heliotrope.example/mtca/internal/api/mirrorapi"
	"heliotrope.example/mtca/internal/api/mirrorclient"
	"heliotrope.example/mtca/internal/eventloop"
	"heliotrope.example/mtca/internal/tilestore"
	"heliotrope.example/mtca/mtc"
)

// recoveryInterval is how often the mirror looks for storage that needs recovery.
const recoveryInterval = time.Second

const pathReady = "/ready"

// Config configures a Mirror.
type Config struct {
	// Loop supplies the clock, and runs the minimum size queries and the recovery of storage.
	Loop       eventloop.Loop
	FS         vfs.FS
	Directory  string // exists durably; contains one directory per log
	Signer     *mtc.Signer
	Logs       []LogConfig
	Logger     *slog.Logger
	Registerer prometheus.Registerer // may be nil
	// Random supplies the nonces of minimum size queries, on the loop. Nil means crypto/rand.
	Random io.Reader
	// CheckpointTimeout is how long an upload waits for the add-checkpoint request that it has overtaken. A CA sends both at almost the
	// same time, and a rejection costs it the connection with its congestion window. It is 0 in virtual time.
	CheckpointTimeout time.Duration
}

// LogConfig describes one log that the mirror accepts. A log that is never used has no files.
type LogConfig struct {
	Origin   string
	Verifier *mtc.Verifier // the log's key
	// Sources, at least one, serve the log itself below SourcePath, such as "/1".
	Sources    []mirrorclient.Transport
	SourcePath string
	// URLs are those of Sources and Peers. SetLogs compares them to detect a change.
	URLs []string
	// FloorFromCheckpoint is for a log whose sources have no /sealed-size.
	FloorFromCheckpoint bool
	// JoinIndex is where the mirror joined a pruned log. It has never stored the earlier entries.
	JoinIndex uint64
	// IsFrozen makes the mirror serve the copy that it has, and neither store nor sign anything more.
	IsFrozen bool
	// Peers are the monitoring prefixes of the log's other mirrors.
	Peers []mirrorclient.Transport
	// StoreOptions configures the tile store, except for its FS, Directory and Logger.
	StoreOptions tilestore.Options
}

// Mirror is the http.Handler of the submission and monitoring prefix. Handlers may block on the
// disk and start no goroutine that outlives them. All methods are safe for concurrent use.
type Mirror struct {
	config  Config
	logs    atomic.Pointer[logSet]
	mux     http.ServeMux
	metrics *metrics

	exemptSlots, otherSlots *semaphore.Weighted // of subtree signatures

	setMutex        sync.Mutex // serializes SetLogs and Close
	isClosed        bool
	faultLogLimiter rate.Sometimes
	isMeasuringDisk bool // used on the loop only
}

// New opens the logs that config.Directory contains and starts to determine their minimum sizes. A log
// whose storage fails is retried in the background, and Status gives the reason.
func New(config Config) (*Mirror, error) {
	m := &Mirror{config: config, exemptSlots: semaphore.NewWeighted(maxExemptSignatures), otherSlots: semaphore.NewWeighted(maxOtherSignatures)}
	m.faultLogLimiter.Interval = faultLogInterval
	m.logs.Store(new(logSet))
	m.metrics = newMetrics(config.Registerer, m)
	if err := m.SetLogs(config.Logs); err != nil {
		return nil, err
	}
	m.route(http.MethodPost, "", mirrorapi.PathAddCheckpoint, m.handleAddCheckpoint)
	m.route(http.MethodPost, "", mirrorapi.PathAddEntries, m.handleAddEntries)
	m.route(http.MethodPost, "", mirrorapi.PathSignSubtree, m.handleSignSubtree)
	m.route(http.MethodPost, "", mirrorapi.PathAddSeal, m.handleAddSeal)
	m.routeToLog(mirrorapi.PathCheckpoint, (*mirroredLog).handleCheckpoint)
	m.routeToLog(pathReady, (*mirroredLog).handleReady)
	m.routeToLog(mirrorapi.PathPendingCheckpoint, (*mirroredLog).handlePendingCheckpoint)
	m.routeToLog(mirrorapi.PathStoredCheckpoint, (*mirroredLog).handleStoredCheckpoint)
	m.routeToLog(mirrorapi.PathSeals, (*mirroredLog).handleSeals)
	m.mux.HandleFunc(logPathPattern+"/tile/", m.serveTile)
	config.Loop.Post(m.runRecovery)
	return m, nil
}

// ServeHTTP implements http.Handler.
func (m *Mirror) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	m.mux.ServeHTTP(writer, request)
}

// runRecovery runs on the loop until the loop stops.
func (m *Mirror) runRecovery() {
	for _, log := range m.listLogs() {
		log.startRecovery()
	}
	m.startDiskCheck()
	m.config.Loop.After(recoveryInterval, m.runRecovery)
}

// Close releases the mirror's files. Later requests get 503.
func (m *Mirror) Close() error {
	m.setMutex.Lock()
	defer m.setMutex.Unlock()
	m.isClosed = true
	var err error
	for _, log := range m.listLogs() {
		err = errors.Join(err, log.close())
	}
	return err
}

// Status is the state of a mirror.
type Status struct {
	// Ready means that the mirror cosigns, or serves if they are frozen, all logs in use of at least one CA. One CA's outage does not take it out of service for the others.
	Ready bool `json:"-"`
	// Reason has that of one log for each CA of which the mirror does not cosign all.
	Reason string      `json:"-"`
	Logs   []LogStatus `json:"logs"`
}

// LogStatus is the state of one log.
type LogStatus struct {
	Origin       string `json:"origin"`
	Reason       string `json:"reason,omitempty"` // why the mirror does not cosign, or with IsFrozen does not serve
	IsFrozen     bool   `json:"frozen,omitzero"`
	IsServing    bool   `json:"serving"` // its /checkpoint does not respond with 503
	CosignedSize uint64 `json:"cosigned_size"`
	PendingSize  uint64 `json:"pending_size"`
	NextEntry    uint64 `json:"next_entry"`
}

// Status returns the state of the mirror without waiting for the disk.
func (m *Mirror) Status() Status {
	var status Status
	var reasons []string
	hasProblem := make(map[mtc.TrustAnchorID]bool) // by CA
	hasReadyLog := make(map[mtc.TrustAnchorID]bool)
	logs := m.listLogs()
	for _, log := range logs {
		logStatus, caID := log.getStatus(), log.Verifier.ID()
		status.Logs, hasReadyLog[caID] = append(status.Logs, logStatus), hasReadyLog[caID] || logStatus.Reason == ""
	}
	for index, log := range logs {
		logStatus, caID := status.Logs[index], log.Verifier.ID()
		if hasReadyLog[caID] && logStatus.Reason != "" && log.view.Load().isConfirmedUnused() {
			continue
		}
		if !hasProblem[caID] && logStatus.Reason != "" {
			reasons = append(reasons, logStatus.Origin+": "+logStatus.Reason)
		}
		hasProblem[caID] = hasProblem[caID] || logStatus.Reason != ""
	}
	status.Ready = len(reasons) < len(hasProblem)
	status.Reason = strings.Join(reasons, "; ")
	return status
}

// GetStore returns the tile store of a log, or nil while it has none, for the repair of corrupt
// segments. The mirror cosigns nothing while one is known, and may close and replace the store.
func (m *Mirror) GetStore(origin string) *tilestore.Store {
	if log, err := m.findLog(origin); err == nil {
		return log.getStore()
	}
	return nil
}

// GetStoreDirectory returns the directory of a log's tile store within a mirror's directory.
func GetStoreDirectory(fs vfs.FS, mirrorDirectory, origin string) string {
	return fs.PathJoin(mirrorDirectory, mtc.OriginHash(origin), storeName)
}
