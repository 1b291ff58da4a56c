package node

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"os/signal"
	"runtime"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"heliotrope.example/mtca/internal/admin"
	"heliotrope.example/mtca/internal/audit"
	"heliotrope.example/mtca/internal/config"
	"heliotrope.example/mtca/internal/eventloop"
	"heliotrope.example/mtca/internal/node/datadir"
	"heliotrope.example/mtca/internal/node/listeners"
	"heliotrope.example/mtca/internal/node/liveconfig"
	"heliotrope.example/mtca/internal/node/peers"
	"heliotrope.example/mtca/internal/node/roles"
	"heliotrope.example/mtca/internal/node/stores"
	"heliotrope.example/mtca/internal/telemetry"
	"heliotrope.example/mtca/internal/tuning"
	"heliotrope.example/mtca/internal/useragent"
)

// drainTimeout exceeds the longest time for which a frontend delays a response.
const drainTimeout = 8 * time.Second

// node connects the parts of a process.
type node struct {
	// These are set by newNode, which writes nothing. config and keys are the initial versions of live.
	config   *config.Node
	keys     *liveconfig.Keys
	live     *liveconfig.Store
	logs     *stores.Logs
	network  *peers.Network
	admin    *admin.Server
	audit    *auditTrail
	logger   *slog.Logger
	registry *prometheus.Registry

	// These are set in this order by Serve and run, before the role starts.
	listeners *listeners.Set
	directory *datadir.Directory
	loop      *eventloop.Runner
	groups    *peers.Groups
	probe     *tuning.Probe

	reloadMutex sync.Mutex
	role        atomic.Pointer[roles.Role] // nil until the role has started
	stopping    atomic.Bool
	stalled     atomic.Bool // set by reportStall
}

// Serve runs the node that the file at configPath describes until ctx is done.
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
	if n.listeners, err = listeners.Open(n.live, n.logger); err != nil {
		return err
	}
	defer n.listeners.Close()
	if n.directory, err = datadir.Open(n.config.DataDirectory, n.live.GetOwner(), n.logger); err != nil {
		return err
	}
	defer n.directory.Close()

	defer runtime.KeepAlive(tuning.NewBallast(n.config.GCHeadroomMiB << 20))
	tuning.AdviseHeap()
	go tuning.CollapseProgram() // It may read the whole file.
	return n.run(ctx, hangups)
}

func newNode(configPath string) (*node, error) {
	live, err := liveconfig.Load(configPath)
	if err != nil {
		return nil, err
	}
	logs, err := stores.NewLogs(live)
	if err != nil {
		return nil, err
	}
	logger := live.NewLogger()
	trail := &auditTrail{live: live, logger: logger}
	registry := telemetry.NewRegistry()
	network := peers.NewNetwork(live, logger, trail.recordPeerRejection)
	network.Server.RegisterMetrics(registry)
	network.Dialer.RegisterMetrics(registry)
	return &node{
		config: live.Initial, keys: live.InitialKeys, live: live, logs: logs,
		network: network,
		admin:   admin.NewServer(live.InitialKeys.AdminToken, logger),
		audit:   trail, logger: logger, registry: registry,
	}, nil
}

func (n *node) run(ctx context.Context, hangups <-chan os.Signal) error {
	n.loop = eventloop.New()
	defer n.loop.Stop()
	defer n.network.CloseClients()
	n.groups = peers.NewGroups(n.network, n.loop)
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
	n.audit.recordConfiguration(audit.KindNodeStarted, n.config, nil)
	n.publishRole(started)
	n.loop.Post(n.reportClock)
	n.loop.Post(n.reportToken)
	stopRPC := n.serveInternal()
	go n.network.CloseExpiredConnections(ctx)
	if n.config.Role == config.RoleFrontend || started.Replica != nil {
		go n.followTopology(ctx, started.Replica)
	}
	if n.config.Role == config.RoleFrontend { // Its memory grows with the clients that wait.
		ballastSize := int64(n.config.GCHeadroomMiB) << 20
		tuning.LimitMemory(ctx, ballastSize)
		go tuning.PaceHeapGrowth(ctx, ballastSize, n.logger)
	}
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
	n.listeners.IgnoreFailures()
	n.audit.spoolRecord(audit.NewNodeRecord(audit.KindNodeStopped, nil, err))
	n.drain(started)
	stopRPC()
	n.logs.Stop()
	return errors.Join(err, started.Close())
}

func (n *node) startRole() (*roles.Role, error) {
	archive, err := stores.OpenWALArchive(n.live, n.network, n.logger)
	if err != nil {
		return nil, err
	}
	return roles.Start(&roles.Environment{
		Config: n.config, Keys: n.keys, Live: n.live,
		Loop: n.loop, WaitForCPU: n.probe.WaitForCPU,
		Network: n.network, Groups: n.groups, Listeners: n.listeners, Admin: n.admin, CollectStatuses: n.collectClusterStatus,
		Logs: n.logs, WALArchive: archive, DiscardedCorruption: n.directory.DiscardedCorruption,
		Logger: n.logger, Registry: n.registry, Recorder: n.audit.recorder.Load(), SpoolRecord: n.audit.spoolRecord,
	})
}

// serveInternal serves the calls of peers until stop is called.
func (n *node) serveInternal() (stop func()) {
	if n.listeners.Internal == nil {
		return func() {}
	}
	n.registerStatusMethod()
	n.listeners.RunServer("internal", func() error { return n.network.Server.Serve(n.listeners.Internal) })
	ctx, cancel := context.WithCancel(context.Background())
	if n.config.Member.Group != "" {
		go n.loop.WatchStalls(ctx, n.reportStall)
	}
	return func() {
		cancel()
		n.network.Server.Close()
	}
}

// reportStall sends the callers of a replica to the others, which elect a leader in the same time.
func (n *node) reportStall(stalled bool) {
	n.stalled.Store(stalled)
	if stalled {
		n.logger.Warn("rejecting calls", "error", eventloop.ErrStalled)
		n.network.Server.SetSuspension(eventloop.ErrStalled)
	} else {
		n.logger.Info("the event loop has resumed")
		n.network.Server.SetSuspension(nil)
	}
}

// governThreads adapts GOMAXPROCS to the load of started until ctx ends.
func (n *node) governThreads(ctx context.Context, started *roles.Role) {
	workload := tuning.Requests
	switch n.config.Role {
	case config.RoleSequencer, config.RoleMirror:
		workload = tuning.Pipeline
	case config.RoleFrontend:
		workload = tuning.Frontend
	}
	tuning.GovernThreads(ctx, workload, func() time.Duration {
		startTime := time.Now()
		n.probe.WaitForCPU()
		if started.EstimateCPUDelay == nil {
			return time.Since(startTime)
		}
		return time.Since(startTime) + started.EstimateCPUDelay()
	})
}

func (n *node) waitForStop(ctx context.Context, hangups <-chan os.Signal) error {
	for {
		select {
		case <-ctx.Done():
			return nil
		case err := <-n.listeners.Failures():
			return err
		case <-hangups:
			_, _ = n.reload() // It logs its error, and the status shows it.
		}
	}
}

func (n *node) drain(started *roles.Role) {
	ctx, cancel := context.WithTimeout(context.Background(), drainTimeout)
	defer cancel()
	if started.Drain != nil {
		started.Drain(ctx)
	}
	n.listeners.StopPublic(ctx)
}
