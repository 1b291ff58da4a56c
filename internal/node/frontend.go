package node

import (
	"context"
	"errors"
	"fmt"
	"runtime"
	"slices"
	"strings"

	"heliotrope.example/mtca/internal/acme"
	"heliotrope.example/mtca/internal/config"
	"heliotrope.example/mtca/internal/frontend"
	"heliotrope.example/mtca/internal/frontend/httpsserver"
	"heliotrope.example/mtca/internal/frontend/routing"
	"heliotrope.example/mtca/internal/node/nodeapi"
	"heliotrope.example/mtca/internal/rpc"
	"heliotrope.example/mtca/internal/socketloop"
	"heliotrope.example/mtca/internal/validation"
)

// bufferedBytesPerCPU and maxBufferedBytes bound the incomplete requests and unsent responses of a frontend.
const bufferedBytesPerCPU, maxBufferedBytes = 64 << 20, 256 << 20

func (n *node) startFrontend() (*role, error) {
	settings, err := n.newFrontendSettings(n.config.Cluster)
	if err != nil {
		return nil, err
	}
	connectionCount, jobCount := divideFileDescriptors(n.config.Cluster.Validation.MaxConcurrent)
	n.logger.Info("limits that follow from RLIMIT_NOFILE", "connections", connectionCount, "validations", jobCount)
	validator, err := n.newValidator()
	if err != nil {
		return nil, err
	}
	server, err := frontend.New(frontend.Config{
		Number:      uint16(n.config.Member.Number - 1),
		BaseURL:     n.config.Cluster.ACME.URL,
		CAs:         n.keys.cas,
		Validator:   validator,
		Clock:       n.loop,
		MaxJobCount: jobCount,
		WaitForCPU:  n.probe.WaitForCPU,
		Mux:         n.mux, Logger: n.logger, Registerer: n.registry,
		Recorder: n.recorder,
	}, settings)
	if err != nil {
		validator.Close()
		return nil, err
	}
	server.RegisterAuditOperations(n.admin)
	frontend.LookUpEvidence.HandleQuery(n.admin, func(_ context.Context, request *frontend.EvidenceRequest) (*frontend.EvidenceReport, error) {
		return server.FetchEvidence(request.Serial)
	})
	n.registry.MustRegister(server.Gate())
	server.RegisterIncidentOperations(n.admin, n.checkFrontendsUpgraded)
	n.newSequencerOperations().RegisterRevocation(n.admin)
	socketloop.SetCPUMeter(n.loop.IsCPUScarce)
	public, err := httpsserver.New(n.publicListener, httpsserver.Config{
		Handler: server.Serve, Gate: server.Gate(), MaxBufferedBytes: min(bufferedBytesPerCPU*int64(runtime.GOMAXPROCS(0)), maxBufferedBytes),
		TLS: n.newPublicTLSConfig(), MaxConnectionCount: connectionCount, Logger: n.logger,
	})
	if err != nil {
		server.Close()
		validator.Close()
		return nil, err
	}
	n.runServer("public", func() error {
		if err := n.checkUpgradeOrder(); err != nil {
			return err
		}
		n.waitForClock()
		return public.Serve()
	})
	return n.newFrontendRole(server, public, validator), nil
}

func (n *node) newFrontendRole(server *frontend.Frontend, public *httpsserver.Server, validator *validation.Validator) *role {
	dependencies := n.startDependencyMonitor(validator)
	return &role{
		getStatus: func() nodeapi.RoleStatus {
			if !server.IsReady() {
				return nodeapi.RoleStatus{Reason: "waiting for a reader and the other frontends"}
			}
			if server.IsSuspended() {
				return nodeapi.RoleStatus{Reason: "the issuance policy was replaced, and the reload failed"}
			}
			return addConnectivity(dependencies.getStatus(), server.InspectRoutes())
		},
		suspend:          server.Suspend,
		estimateCPUDelay: server.Gate().EstimateCPUDelay,
		drain: func(ctx context.Context) {
			if err := public.Shutdown(ctx); err != nil {
				n.logger.Warn("requests were still in progress at shutdown", "error", err)
			}
			server.HandOverRateLimits()
		},
		reload: func(reloaded *config.Node) error {
			settings, err := n.newFrontendSettings(reloaded.Cluster)
			if err != nil {
				return err
			}
			return server.Reload(settings)
		},
		close: func() error {
			dependencies.stop()
			server.Close()
			validator.Close()
			return nil
		},
	}
}

// addConnectivity adds the groups that a frontend does not reach to its status.
func addConnectivity(status nodeapi.RoleStatus, routes routing.Connectivity) nodeapi.RoleStatus {
	status.Warnings = slices.Clip(status.Warnings)
	if len(routes.Down) > 0 {
		status.Warnings = append(status.Warnings, "no answer from "+strings.Join(routes.Down, ", "))
	}
	cutOff := "cut off from " + strings.Join(routes.Relayed, ", ") + "; another frontend relays the requests"
	switch {
	case routes.IsIsolated:
		status.Ready, status.Reason = false, "cut off from all shards and from the other frontends"
	case routes.ShouldShed:
		status.Ready, status.Reason = false, cutOff
	case len(routes.Relayed) > 0:
		status.Warnings = append(status.Warnings, cutOff)
	}
	return status
}

// divideFileDescriptors returns how many subscriber connections and validations a frontend can
// have at once, so that neither starves the other or the calls to peers.
func divideFileDescriptors(maxJobCount int) (connectionCount, jobCount int) {
	const reservedDivisor, jobDivisor = 16, 4
	fileCount := countFileDescriptors()
	jobCount = min(maxJobCount, fileCount/jobDivisor)
	return fileCount - fileCount/reservedDivisor - jobCount, jobCount
}

func (n *node) newFrontendSettings(cluster *config.Cluster) (frontend.Settings, error) {
	// Each frontend prefers another reader.
	readers := cluster.ListRole(config.RoleReader)
	first := (n.config.Member.Number - 1) % len(readers)
	readers = slices.Concat(readers[first:], readers[:first])
	settings := frontend.Settings{
		AccountShardCount: cluster.CA.AccountShardCount,
		OrderShardCount:   cluster.CountOrderShards(),
		Groups:            routing.Groups{Sequencer: n.newGroupCaller(cluster.ListRole(config.RoleSequencer)), Readers: n.newGroupCaller(readers)},
		ReaderMembers:     n.getCallers(readers),
		Frontends:         make([]rpc.Caller, len(cluster.Frontends)),
		Limits:            cluster.RateLimits,
		Meta: acme.DirectoryMeta{
			TermsOfService: cluster.ACME.TermsOfService, Website: cluster.ACME.Website,
			CAAIdentities: []string{cluster.ACME.CAAIdentity}, ExternalAccountRequired: cluster.ACME.ExternalAccountRequired,
		},
	}
	settings.Groups.Shards, settings.Groups.Successors = make([]*rpc.GroupCaller, len(cluster.Shards)), map[uint16]uint16{}
	for index, shard := range cluster.Shards {
		if !shard.Retired {
			settings.Groups.Shards[index] = n.newGroupCaller(cluster.ListShardReplicas(index))
		}
		if shard.Successor != 0 {
			settings.Groups.Successors[uint16(index)] = uint16(shard.Successor - 1)
		}
	}
	for _, member := range cluster.ListRole(config.RoleFrontend) {
		settings.Frontends[member.Number-1] = n.getCaller(member)
		if member.Name != n.config.Name {
			settings.Groups.OtherFrontends = append(settings.Groups.OtherFrontends, n.getCaller(member))
		}
	}
	var policyError, keysError error
	if settings.Policy, policyError = n.newPolicy(cluster); policyError == nil {
		settings.SuccessorPolicies = n.listSuccessorPolicies(settings.Policy, cluster)
	}
	if path := n.resolveClusterPath(cluster.ACME.ExternalAccountKeysFile); path != "" {
		if settings.ExternalAccountKeys, keysError = config.LoadExternalAccountKeys(path); keysError != nil {
			keysError = fmt.Errorf("acme.external_account_keys_file: %w", keysError)
		}
	}
	return settings, errors.Join(policyError, keysError)
}
