package reader

import (
	"context"
	"fmt"
	"log/slog"
	"runtime"
	"sync"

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

// Reader is a running reader. It responds to RPCs from the current view. All methods are safe for concurrent use.
type Reader struct {
	config   Config
	client   sequencerClient
	views    viewPublisher
	storage  diskStorage
	seals    *logstore.SealStore
	crls     crlCopier
	lists    revocationListCopier
	follower follower
	public   httpHandler

	// Proofs for issuance have their own workers, so that no other request delays them.
	proofJobs, lookupJobs, archiveJobs chan func()

	cancel     context.CancelFunc
	goroutines sync.WaitGroup
}

// Bounds of the requests of frontends that wait for data, and for a worker.
const (
	maxWaitingRequests = 1 << 17
	maxQueuedJobs      = 1 << 16
)

const archiveWorkerCount, maxQueuedArchiveJobs = 64, 4096

func newReader(config Config, ca *mtc.CA, verifier *mtc.Verifier) *Reader {
	r := &Reader{
		config:      config,
		client:      sequencerClient{caller: config.Sequencer},
		seals:       logstore.NewSealStore(config.Tiles.FS, config.Tiles.FS.PathJoin(config.Tiles.Directory, logstore.SealDirectoryName)),
		proofJobs:   make(chan func(), maxQueuedJobs),
		lookupJobs:  make(chan func(), maxQueuedJobs),
		archiveJobs: make(chan func(), maxQueuedArchiveJobs),
	}
	r.views = viewPublisher{
		config:        &r.config,
		changes:       make(chan struct{}, 1),
		proofWaiters:  eventloop.NewWaitQueue(config.Loop, readerapi.WaitTimeout, maxWaitingRequests),
		lookupWaiters: eventloop.NewWaitQueue(config.Loop, readerapi.WaitTimeout, maxWaitingRequests),
		keyWaiters:    eventloop.NewWaitQueue(config.Loop, sequencerapi.LongPollTimeout, maxWaitingRequests),
	}
	r.storage = diskStorage{config: &r.config, client: &r.client, views: &r.views}
	r.crls = crlCopier{config: &r.config, client: &r.client, storage: &r.storage}
	r.lists = revocationListCopier{config: &r.config, client: &r.client, views: &r.views, verifier: verifier}
	r.follower = follower{config: &r.config, ca: ca, verifier: verifier, client: &r.client, storage: &r.storage, views: &r.views, crls: &r.crls, lists: &r.lists}
	r.public = httpHandler{
		config: &r.config, ca: ca, client: &r.client, storage: &r.storage, views: &r.views, crls: &r.crls, lists: &r.lists,
		sealedSizes: &sealedSizeQueries{client: &r.client, next: make(map[uint16]*sealedSizeQuery)},
	}
	return r
}

// Start opens the reader's store, and follows the sequencer in the background.
func Start(config Config) (*Reader, error) {
	ca, err := mtc.ParseCACertificate(config.CACertificate)
	if err != nil {
		return nil, fmt.Errorf("CA certificate: %w", err)
	}
	verifier, err := mtc.NewVerifier(ca.ID, ca.PublicKey)
	if err != nil {
		return nil, err
	}
	r := newReader(config, ca, verifier)
	if _, err := r.seals.List(); err != nil {
		return nil, err
	}
	if err := r.storage.start(); err != nil {
		return nil, err
	}
	if stored, err := r.storage.getStore().ReadCRLs(); err == nil { // crlCopier.load reports an error.
		r.crls.storedNumber = stored.Number
	}
	r.client.ctx, r.cancel = context.WithCancel(context.Background())
	r.registerHandlers(config.Mux)
	r.registerMetrics()
	r.goroutines.Go(r.follower.followSequencer)
	r.goroutines.Go(r.lists.follow)
	r.goroutines.Go(r.public.followStoredView)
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

// Serve is the publichttp.Handler of the CA prefix URL. It routes the paths of mtc-tlog, "Serving
// Issuance Logs", and those of docs/design/log.md.
func (r *Reader) Serve(request publichttp.Request) publichttp.Response {
	return r.public.route(request)
}

// Store returns the reader's log store. The reader may close and replace it.
func (r *Reader) Store() *logstore.Store { return r.storage.getStore() }

// GetLandmarkSize returns the size of the latest landmark of a log.
func (r *Reader) GetLandmarkSize(logNumber uint16) uint64 {
	return r.views.current.Load().events.GetLatestLandmark(logNumber).Size
}

// Close stops the reader. Requests in progress may fail.
func (r *Reader) Close() error {
	r.cancel()
	r.goroutines.Wait()
	return r.storage.close()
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
	current := r.views.current.Load()
	status := Status{Ready: current.ready, LogNumber: uint16(len(current.head.Logs))}
	if err := r.views.checkProgress(); err != nil {
		status.Ready, status.Error = false, err.Error()
	} else if failure := r.views.failure.Load(); failure != nil {
		status.Error = (*failure).Error()
	} else if _, err := r.views.checkAge(); err != nil && r.views.confirmationTime.Load() != nil {
		status.Error = err.Error()
	}
	if status.LogNumber > 0 {
		landmark := current.events.GetLatestLandmark(status.LogNumber)
		status.Size, status.Landmark, status.LandmarkSize = current.getSize(status.LogNumber), landmark.Number, landmark.Size
	}
	if crls := r.crls.current.Load(); crls != nil {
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

// runMaintenance does the work that must not delay followSequencer, until the reader closes.
func (r *Reader) runMaintenance() {
	for delay := maintenanceInterval; r.client.sleepWhileOpen(delay); {
		delay = maintenanceInterval
		if err := r.crls.copyAnnounced(); err != nil {
			r.config.Logger.Debug("copying the CRLs failed; retrying", "error", err)
		}
		if err := r.storage.compactEvents(); err != nil && r.client.ctx.Err() == nil {
			r.config.Logger.Warn("removing expired revocations from the disk failed", "error", err)
		}
		if !r.storage.getStore().NeedsRepair() {
			continue
		}
		if err := r.storage.repairStore(); err != nil {
			r.config.Logger.Error("repairing the log store failed; retrying", "error", err)
			delay = callTimeout
		}
	}
}
