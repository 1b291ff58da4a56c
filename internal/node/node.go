// Package node runs one process of a cluster. It prepares what all roles share (keys, listeners, the data directory,
// RPC, status and signals) and wires the configured role to it.
package node

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"os"
	"os/signal"
	"runtime"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"heliotrope.example/mtca/internal/admin"
	"heliotrope.example/mtca/internal/api/nodeapi"
	"heliotrope.example/mtca/internal/audit"
	"heliotrope.example/mtca/internal/config"
	"heliotrope.example/mtca/internal/eventloop"
	"heliotrope.example/mtca/internal/rpc"
	"heliotrope.example/mtca/internal/socketloop"
	"heliotrope.example/mtca/internal/telemetry"
	"heliotrope.example/mtca/internal/tuning"
	"heliotrope.example/mtca/internal/useragent"
	"heliotrope.example/mtca/internal/walarchive"
)

// drainTimeout exceeds the longest time for which a frontend holds a request.
const drainTimeout = 8 * time.Second

// node is what a role starts from.
type node struct {
	config   *config.Node // as read at start; config.DataDirectory exists and is locked
	keys     *keys        // as read at start
	archives archives
	// walArchive is nil unless the node is a replica whose group has one.
	walArchive *walarchive.Archive
	logger     *slog.Logger
	registry   *prometheus.Registry
	loop       *eventloop.Runner
	probe      *tuning.Probe
	mux        *rpc.Mux
	admin      *admin.Server
	recorder   *audit.Recorder // set by run
	statusMux  *http.ServeMux
	// publicListener is nil if the role has none. It does no TLS: see newPublicTLSConfig and servePublic.
	publicListener net.Listener
	uploadListener net.Listener // nil without listen.uploads

	configPath       string
	logLevel         slog.LevelVar
	statusListener   net.Listener
	internalListener net.Listener
	internalServer   *rpc.Server
	shutDownPublic   func(context.Context) error // set by servePublic and serveReadOnly
	peers            peerSet
	sequencers       atomic.Pointer[sequencerCallers] // set by getSequencerCallers
	membership       membership
	failures         chan error
	stopMaintenance  func() // set by startMaintenance
	ownerCorruption  error  // set by handleCorruptOwner

	reloadMutex   sync.Mutex
	currentConfig atomic.Pointer[config.Node]           // as of the last reload
	currentKeys   atomic.Pointer[keys]                  // as of the last reload
	configuration atomic.Pointer[nodeapi.Configuration] // as of the last attempt to reload
	role          atomic.Pointer[role]                  // nil until the role has started
	stopping      atomic.Bool
	stalled       atomic.Bool // set by reportStall

	// effectiveConfig is currentConfig without the changes that await a restart. It is guarded by reloadMutex.
	effectiveConfig *config.Node
}

// Serve runs the node that the file at configPath describes until ctx is done. It checks the configuration, the keys,
// the ports and the owner of the data directory before it changes anything on disk.
func Serve(ctx context.Context, configPath string) error {
	hangups := make(chan os.Signal, 1)
	signal.Notify(hangups, syscall.SIGHUP)
	defer signal.Stop(hangups)

	n, err := newNode(configPath)
	if err != nil {
		return err
	}
	if err := useragent.SetContact(n.config.GetContact()); err != nil {
		return err
	}
	useragent.SetRateLimitHint(func() {
		n.logger.Warn("a log or mirror limits the rate of requests; the setting contact may lift that limit")
	})
	closeListeners, err := n.openListeners()
	defer closeListeners()
	if err != nil {
		return err
	}
	lock, err := claimDataDirectory(n.config.DataDirectory, newOwner(n.config, n.keys), n.handleCorruptOwner)
	if err != nil {
		return err
	}
	defer lock.Close()
	if err := migrateOwner(n.config.DataDirectory, newOwner(n.config, n.keys)); err != nil {
		return fmt.Errorf("data_dir %s: %w", n.config.DataDirectory, err)
	}
	defer n.watchOwner()()

	defer runtime.KeepAlive(tuning.NewBallast(n.config.GCHeadroomMiB << 20))
	tuning.AdviseHeap()
	go tuning.CollapseProgram() // It may read the whole file.
	return n.run(ctx, hangups)
}

func newNode(configPath string) (*node, error) {
	settings, err := config.LoadNode(configPath)
	if err != nil {
		return nil, err
	}
	nodeKeys, err := loadKeys(settings)
	if err != nil {
		return nil, err
	}
	n := &node{
		config: settings, keys: nodeKeys, configPath: configPath,
		registry: telemetry.NewRegistry(), mux: rpc.NewMux(), failures: make(chan error, 1), membership: newMembership(),
	}
	if n.archives, err = loadArchives(settings); err != nil {
		return nil, err
	}
	digests, err := n.computeDigests(settings.Cluster)
	if err != nil {
		return nil, err
	}
	n.configuration.Store(describeConfiguration(settings.Cluster, digests, nil))
	n.currentConfig.Store(settings)
	n.currentKeys.Store(nodeKeys)
	n.logLevel.Set(settings.LogLevel)
	n.logger = telemetry.NewLogger(os.Stderr, &n.logLevel).With("node", settings.Name)
	n.admin = admin.NewServer(nodeKeys.adminToken, n.logger)
	n.statusMux = telemetry.NewMux(n.registry)
	n.internalServer = rpc.NewServer(n.mux, n.newInternalServerTLSConfig())
	n.internalServer.SetAuthorizer(n.authorizeClient)
	n.peers.newHooks, n.effectiveConfig = n.newPeerHooks, settings
	n.peers.dialer = rpc.NewDialer(n.newInternalTLSConfig)
	if settings.Role == config.RoleFrontend {
		n.peers.dialer.EnableBatchPeriod(socketloop.FollowBatchPeriod)
	}
	return n, nil
}

func (n *node) run(ctx context.Context, hangups <-chan os.Signal) error {
	n.loop = eventloop.New()
	defer n.loop.Stop()
	defer n.peers.close()
	n.startClock()
	stopAudit, err := n.startAudit()
	if err != nil {
		return fmt.Errorf("opening the spool of audit records: %w", err)
	}
	defer stopAudit()
	defer n.serveStatus().Close()

	if n.probe, err = tuning.NewProbe(); err != nil {
		return err
	}
	defer n.probe.Close()
	defer n.connectToken()()
	started, err := n.startRole()
	if err != nil {
		return fmt.Errorf("starting %s: %w", n.config.Name, err)
	}
	n.recordConfiguration(audit.KindNodeStarted, n.config, nil)
	n.publishRole(started)
	n.loop.Post(n.reportClock)
	n.loop.Post(n.reportToken)
	stopRPC := n.serveInternal()
	go n.closeExpiredPeers(ctx)
	// This follows the role's start, because libraries size their tables by GOMAXPROCS.
	// As for the runtime, an explicit value is fixed. It trades CPU time for latency (journal/storm.md).
	if os.Getenv("GOMAXPROCS") == "" {
		go n.governThreads(ctx, started)
	}
	n.logger.Info("node started", "role", n.config.Role, "version", telemetry.GetVersion(),
		"status_url", n.config.GetStatusBaseURL()+"/status")

	err = n.waitForStop(ctx, hangups)
	n.logger.Info("node stopping", "error", err)
	n.stopping.Store(true)
	n.spoolRecord(audit.NewNodeRecord(audit.KindNodeStopped, nil, err))
	n.drain(started)
	stopRPC()
	if n.archives.bucket != nil {
		n.archives.bucket.CancelReads()
	}
	if n.stopMaintenance != nil {
		n.stopMaintenance()
	}
	return errors.Join(err, started.close())
}

func (n *node) waitForStop(ctx context.Context, hangups <-chan os.Signal) error {
	for {
		select {
		case <-ctx.Done():
			return nil
		case err := <-n.failures:
			return err
		case <-hangups:
			_, _ = n.reload() // It logs its error, and the status shows it.
		}
	}
}

func (n *node) drain(started *role) {
	ctx, cancel := context.WithTimeout(context.Background(), drainTimeout)
	defer cancel()
	if started.drain != nil {
		started.drain(ctx)
	}
	if n.shutDownPublic != nil {
		n.stopPublic(ctx)
	}
}

// runServer calls serve on a new goroutine. If it fails for a reason other than shutdown, the process exits.
func (n *node) runServer(name string, serve func() error) {
	go func() {
		if err := serve(); err != nil && !n.stopping.Load() {
			select {
			case n.failures <- fmt.Errorf("%s server: %w", name, err):
			default:
			}
		}
	}()
}
