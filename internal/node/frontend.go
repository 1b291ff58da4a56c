package node

import (
	"context"
	"errors"
	"fmt"
	"runtime"
	"slices"

	"heliotrope.example/mtca/internal/acme"
	"heliotrope.example/mtca/internal/api/nodeapi"
	"heliotrope.example/mtca/internal/config"
	"heliotrope.example/mtca/internal/frontend"
	"heliotrope.example/mtca/internal/frontend/httpsserver"
	"heliotrope.example/mtca/internal/socketloop"
	"heliotrope.example/mtca/internal/validation"
)

// bufferedBytesPerCPU and maxBufferedBytes bound the incomplete requests and unsent responses of a frontend.
const bufferedBytesPerCPU, maxBufferedBytes = 64 << 20, 256 << 20

func (n *node) startFrontend() (*role, error) {
	settings, err := n.newFrontendSettings(n.config.Cluster, n.keys)
	if err != nil {
		return nil, err
	}
	connectionCount, jobCount := divideFileDescriptors(n.config.Cluster.Validation.MaxConcurrent)
	n.logger.Info("limits that follow from RLIMIT_NOFILE", "connections", connectionCount, "validations", jobCount)
	if n.publicListener, err = socketloop.NewListener(n.publicListener, socketloop.ListenerOptions{DelayAcknowledgements: true}); err != nil {
		return nil, fmt.Errorf("listen.public: %w", err)
	}
	validator, err := n.newValidator()
	if err != nil {
		return nil, err
	}
	server, err := frontend.New(frontend.Config{
		Number:               uint16(n.config.Member.Number - 1),
		BaseURL:              n.config.Cluster.ACME.URL,
		CheckCA:              n.checkCAIsPrepared,
		Validator:            validator,
		Recorder:             n.recorder,
		Clock:                n.loop,
		MaxJobCount:          jobCount,
		ReportValidationTime: n.peers.dialer.ReportExternalWait,
		WaitForCPU:           n.probe.WaitForCPU,
		Mux:                  n.mux, Logger: n.logger, Registerer: n.registry,
	}, settings)
	if err != nil {
		validator.Close()
		return nil, err
	}
	server.RegisterOperations(n.admin)
	n.registry.MustRegister(server.Controller())
	public := httpsserver.New(n.publicListener, httpsserver.Config{
		Handler: server.Serve, Controller: server.Controller(), MaxBufferedBytes: min(bufferedBytesPerCPU*int64(runtime.GOMAXPROCS(0)), maxBufferedBytes),
		TLS: n.newPublicTLSConfig(), MaxConnectionCount: connectionCount, Logger: n.logger,
	})
	n.runServer("public", func() error {
		n.waitForClock()
		return public.Serve()
	})
	return n.newFrontendRole(server, public, validator), nil
}

func (n *node) newFrontendRole(server *frontend.Frontend, public *httpsserver.Server, validator *validation.Validator) *role {
	dependencies := n.startDependencyMonitor(validator, server.CheckBlockedKeys)
	return &role{
		getStatus: func() nodeapi.RoleStatus {
			if server.IsSuspended() {
				return nodeapi.RoleStatus{Reason: "the issuance policy was replaced, and the reload failed"}
			}
			if !server.IsReady() {
				return nodeapi.RoleStatus{Reason: "waiting for a reader"}
			}
			warnings, isIsolated := server.InspectShards()
			if isIsolated {
				return nodeapi.RoleStatus{Reason: "no shard and no other frontend answers"}
			}
			status := dependencies.getStatus()
			status.Warnings = slices.Concat(status.Warnings, warnings)
			if err := server.CheckShares(); err != nil {
				status.Fault = err.Error()
			}
			if err := server.CheckBlockedKeys(); err != nil {
				status.Outage = "refusing signed requests other than downloads: " + err.Error()
				if dependencies.isMissingOnlyReaders.Load() {
					status.Ready, status.Reason = false, status.Outage
				}
			}
			return status
		},
		estimateCPUDelay: server.Controller().EstimateCPUDelay,
		suspend:          server.Suspend,
		drain: func(ctx context.Context) {
			if err := public.Shutdown(ctx); err != nil {
				n.logger.Warn("requests were still in progress at shutdown", "error", err)
			}
		},
		reload: func(reloaded *config.Node, reloadedKeys *keys) error {
			settings, err := n.newFrontendSettings(reloaded.Cluster, reloadedKeys)
			if err == nil {
				err = server.Reload(settings)
			}
			if err == nil {
				validator.SetPerspectives(n.listPerspectives(reloaded.Cluster))
			}
			return err
		},
		close: func() error {
			dependencies.stop()
			server.Close()
			validator.Close()
			return nil
		},
	}
}

// divideFileDescriptors returns how many subscriber connections and validations a frontend can
// have at once, so that neither starves the other or the calls to peers.
func divideFileDescriptors(maxJobCount int) (connectionCount, jobCount int) {
	const reservedDivisor, jobDivisor = 16, 4
	fileCount := countFileDescriptors()
	jobCount = min(maxJobCount, fileCount/jobDivisor)
	return fileCount - fileCount/reservedDivisor - jobCount, jobCount
}

func (n *node) newFrontendSettings(cluster *config.Cluster, nodeKeys *keys) (frontend.Settings, error) {
	settings := frontend.Settings{
		AccountShardCount: cluster.CA.AccountShardCount,
		OrderShardCount:   cluster.CountOrderShards(),
		Frontends:         n.getCallers(cluster.ListRole(config.RoleFrontend)),
		Limits:            cluster.RateLimits,
		PauseAfterDays:    cluster.Validation.PauseAfterDays,
		Meta: acme.DirectoryMeta{
			TermsOfService: cluster.ACME.TermsOfService, Website: cluster.ACME.Website,
			CAAIdentities: cluster.ACME.ListCAAIdentities(), ExternalAccountRequired: cluster.ACME.ExternalAccountRequired,
		},
	}
	for index := range cluster.Shards {
		settings.Shards = append(settings.Shards, n.newGroupCaller(cluster.ListShardReplicas(index)))
	}
	var casError, policyError, keysError error
	settings.CAs, casError = n.listFrontendCAs(cluster, nodeKeys.policy)
	settings.Policy, policyError = n.newPolicy(cluster)
	if path := n.resolveClusterPath(cluster.ACME.ExternalAccountKeysFile); path != "" {
		if settings.ExternalAccountKeys, keysError = config.LoadExternalAccountKeys(path); keysError != nil {
			keysError = fmt.Errorf("acme.external_account_keys_file: %w", keysError)
		}
	}
	return settings, errors.Join(casError, policyError, keysError)
}
