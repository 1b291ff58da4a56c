// Package reader is the role that copies the log, batch records, landmarks and revocations from the
// sequencer, verifies them, and serves them to the public and to frontends. Reads therefore never
// load the sequencer. docs/design/log.md describes its endpoints.
package reader

import (
	"context"
	"fmt"
	"log/slog"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"heliotrope.example/mtca/internal/api/readerapi"
	"heliotrope.example/mtca/internal/api/sequencerapi"
	"heliotrope.example/mtca/internal/eventloop"
	"heliotrope.example/mtca/internal/logstore"
	"heliotrope.example/mtca/internal/publichttp"
	"heliotrope.example/mtca/internal/rpc"
	"heliotrope.example/mtca/internal/tilestore"
	"heliotrope.example/mtca/mtc"
)

// Config configures a reader.
type Config struct {
	// Loop must run until Close has returned.
	Loop eventloop.Loop
	Mux  *rpc.Mux
	// Sequencer calls the leader of the sequencer.
	Sequencer rpc.Caller
	// ListReaders returns all readers, this one included.
	ListReaders func() []rpc.Caller
	// Tiles configures the log store (see logstore.Options).
	Tiles      tilestore.Options
	GetArchive func(logNumber uint16) tilestore.Archive // may be nil
	// CACertificate is in DER.
	CACertificate []byte
	Logger        *slog.Logger
	Registerer    prometheus.Registerer // may be nil
}

// Reader is a running reader. All methods are safe for concurrent use.
type Reader struct {
	config   Config
	ca       *mtc.CA
	verifier *mtc.Verifier
	seals    *logstore.SealStore

	// The follower replaces store and events under storageMutex, which other writers hold.
	storageMutex  sync.Mutex
	isStorageOpen bool
	store         atomic.Pointer[logstore.Store]
	events        atomic.Pointer[logstore.EventFile]
	// readOnlyEvents replaces events while that is nil. Only startStorage sets it.
	readOnlyEvents *logstore.ReadOnlyEventFile

	view            atomic.Pointer[view]       // replaced by the follower only
	readyView       atomic.Pointer[view]       // the last one that was ready
	stored          atomic.Pointer[storedView] // nil while view is ready
	viewChanges     chan struct{}              // wakes followSummaries
	progress        copyProgress
	revocations     revocationTable
	crls            atomic.Pointer[crlSet]
	revocationList  atomic.Pointer[revocationList]
	crlNumber       atomic.Uint64         // the latest that the sequencer has announced
	storedCRLNumber uint64                // of the CRLs that were on the disk at the start, or 0
	failure         atomic.Pointer[error] // of the follower's last step; nil after a success
	sealedSizes     sealedSizeQueries

	// confirmationTime is the monotonic time of the request for the last head that is completely copied, or nil.
	confirmationTime atomic.Pointer[time.Duration]

	closedLogProgress closedLogProgress // belongs to the follower
	revokedRanges     atomic.Pointer[revokedRangeDocument]

	// Proofs for issuance have their own queue and workers, so that no other request delays them.
	proofWaiters, lookupWaiters, keyWaiters *eventloop.WaitQueue
	proofJobs, lookupJobs, archiveJobs      chan func()

	ctx        context.Context
	cancel     context.CancelFunc
	goroutines sync.WaitGroup
}

// view is an immutable snapshot of what the reader holds on its disk.
type view struct {
	// ready is set once the reader has reached its floor: the head that the sequencer had after the
	// reader's start (I7). See also confirmWithPeers. Until then the reader publishes only its storedView.
	ready     bool
	head      sequencerapi.Head
	logs      []*publishedLog // parallel to head.Logs once ready
	events    logstore.EventIndex
	lastEvent *sequencerapi.Event // nil before the first
}

// publishedLog holds the per-log state of the HTTP endpoints.
type publishedLog struct {
	*logstore.Log
	tileHandler  publichttp.Handler
	proofHandler publichttp.Handler
	landmarks    atomic.Pointer[landmarkDocument]
}

// Bounds of the requests of frontends that wait for data, and for a worker.
const (
	maxWaitingRequests = 1 << 17
	maxQueuedJobs      = 1 << 16
)

const archiveWorkerCount, maxQueuedArchiveJobs = 64, 4096

// Start opens the reader's store, and follows the sequencer in the background.
func Start(config Config) (r *Reader, err error) {
	r = &Reader{
		config:        config,
		seals:         logstore.NewSealStore(config.Tiles.FS, config.Tiles.FS.PathJoin(config.Tiles.Directory, logstore.SealDirectoryName)),
		sealedSizes:   sealedSizeQueries{next: make(map[uint16]*sealedSizeQuery)},
		proofWaiters:  eventloop.NewWaitQueue(config.Loop, readerapi.WaitTimeout, maxWaitingRequests),
		lookupWaiters: eventloop.NewWaitQueue(config.Loop, readerapi.WaitTimeout, maxWaitingRequests),
		keyWaiters:    eventloop.NewWaitQueue(config.Loop, sequencerapi.LongPollTimeout, maxWaitingRequests),
		viewChanges:   make(chan struct{}, 1),
		proofJobs:     make(chan func(), maxQueuedJobs),
		lookupJobs:    make(chan func(), maxQueuedJobs),
		archiveJobs:   make(chan func(), maxQueuedArchiveJobs),
	}
	if r.ca, err = mtc.ParseCACertificate(config.CACertificate); err != nil {
		return nil, fmt.Errorf("CA certificate: %w", err)
	}
	if r.verifier, err = mtc.NewVerifier(r.ca.ID, r.ca.PublicKey); err != nil {
		return nil, err
	}
	if _, err := r.seals.List(); err != nil {
		return nil, err
	}
	if err := r.startStorage(); err != nil {
		return nil, err
	}
	if stored, err := r.Store().ReadCRLs(); err == nil { // loadCRLs reports an error.
		r.storedCRLNumber = stored.Number
	}
	r.ctx, r.cancel = context.WithCancel(context.Background())
	r.registerHandlers(config.Mux)
	r.registerMetrics()
	r.goroutines.Go(r.followSequencer)
	r.goroutines.Go(r.followRevocationList)
	r.goroutines.Go(r.followStoredView)
	r.goroutines.Go(r.runMaintenance)
	r.goroutines.Go(r.followSummaries)
	for range max(2, runtime.GOMAXPROCS(0)) {
		r.goroutines.Go(func() { r.runJobs(r.proofJobs) })
	}
	for range max(2, runtime.GOMAXPROCS(0)/2) {
		r.goroutines.Go(func() { r.runJobs(r.lookupJobs) })
	}
	for range archiveWorkerCount {
		r.goroutines.Go(func() { r.runJobs(r.archiveJobs) })
	}
	return r, nil
}

// GetLandmarkSize returns the size of the latest landmark of a log.
func (r *Reader) GetLandmarkSize(logNumber uint16) uint64 {
	return r.view.Load().events.GetLatestLandmark(logNumber).Size
}

// Close stops the reader. Requests in progress may fail.
func (r *Reader) Close() error {
	r.cancel()
	r.goroutines.Wait()
	return r.closeStorage()
}

// Status describes a reader.
type Status struct {
	// Ready means that the reader has caught up since its start, and can store new heads. It then serves what it has
	// even while Error says why it cannot reach the sequencer.
	Ready        bool   `json:"-"`
	Error        string `json:"error,omitempty"`
	LogNumber    uint16 `json:"log_number"`
	Size         uint64 `json:"size"`
	Landmark     uint64 `json:"landmark"`
	LandmarkSize uint64 `json:"landmark_size"`
	CRLNumber    uint64 `json:"crl_number"`
}

// Status returns the reader's current status.
func (r *Reader) Status() Status {
	current := r.view.Load()
	status := Status{Ready: current.ready, LogNumber: uint16(len(current.head.Logs))}
	if err := r.checkProgress(); err != nil {
		status.Ready, status.Error = false, err.Error()
	} else if failure := r.failure.Load(); failure != nil {
		status.Error = (*failure).Error()
	} else if _, err := r.checkViewAge(); err != nil && r.confirmationTime.Load() != nil {
		status.Error = err.Error()
	}
	if status.LogNumber > 0 {
		landmark := current.events.GetLatestLandmark(status.LogNumber)
		status.Size, status.Landmark, status.LandmarkSize = current.getSize(status.LogNumber), landmark.Number, landmark.Size
	}
	if crls := r.crls.Load(); crls != nil {
		status.CRLNumber = crls.number
	}
	return status
}

func (r *Reader) registerMetrics() {
	addGauge := func(name, help string, read func(Status) float64) {
		promauto.With(r.config.Registerer).NewGaugeFunc(prometheus.GaugeOpts{Name: "mtca_reader_" + name, Help: help},
			func() float64 { return read(r.Status()) })
	}
	addGauge("published_size", "Size of the current log's published checkpoint.", func(status Status) float64 { return float64(status.Size) })
	addGauge("landmark_size", "Size of the current log's latest landmark.", func(status Status) float64 { return float64(status.LandmarkSize) })
	addGauge("following", "1 while the reader receives the sequencer's head.", func(status Status) float64 {
		if status.Error != "" || !status.Ready {
			return 0
		}
		return 1
	})
}

// getSize returns the certified size of a log, which is 0 for an unknown one.
func (v *view) getSize(logNumber uint16) uint64 {
	if logNumber == 0 || int(logNumber) > len(v.head.Logs) {
		return 0
	}
	return v.head.Logs[logNumber-1].Size
}

func (v *view) hasSerial(serial mtc.Serial) bool {
	return v.ready && serial.Index() < v.getSize(serial.LogNumber())
}
