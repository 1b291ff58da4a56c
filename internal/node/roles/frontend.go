package roles

import (
	"context"
	"errors"
	"fmt"
	"runtime"
	"slices"
	"time"

	"heliotrope.example/mtca/internal/acme"
	"heliotrope.example/mtca/internal/api/nodeapi"
	"heliotrope.example/mtca/internal/clock"
	"heliotrope.example/mtca/internal/config"
	"heliotrope.example/mtca/internal/eventloop"
	"heliotrope.example/mtca/internal/frontend"
	"heliotrope.example/mtca/internal/frontend/httpsserver"
	"heliotrope.example/mtca/internal/node/liveconfig"
	"heliotrope.example/mtca/internal/socketloop"
	"heliotrope.example/mtca/internal/tuning"
	"heliotrope.example/mtca/internal/validation"
	"heliotrope.example/mtca/mtc"
	"heliotrope.example/mtca/verify"
)

// bufferedBytesPerCPU and maxBufferedBytes bound the incomplete requests and unsent responses of a frontend.
const bufferedBytesPerCPU, maxBufferedBytes = 64 << 20, 256 << 20

func (e *Environment) startFrontend() (*Role, error) {
	settings, err := e.newFrontendSettings(e.Config.Cluster, e.Keys)
	if err != nil {
		return nil, err
	}
	connectionCount, socketCount := divideFileDescriptors(e.Config.Cluster.Validation.MaxConcurrent)
	e.Logger.Info("limits that follow from RLIMIT_NOFILE", "connections", connectionCount, "validation_sockets", socketCount)
	listener, err := socketloop.NewListener(e.Listeners.Public, socketloop.ListenerOptions{DelayAcknowledgements: true})
	if err != nil {
		return nil, fmt.Errorf("listen.public: %w", err)
	}
	validator, err := e.newValidator()
	if err != nil {
		return nil, err
	}
	server, err := frontend.New(frontend.Config{
		Number:               uint16(e.Config.Member.Number - 1),
		BaseURL:              e.Config.Cluster.ACME.URL,
		CheckCA:              e.checkCAIsPrepared,
		FetchTopology:        e.Network.Topology.Fetch,
		Validator:            validator,
		Recorder:             e.Recorder,
		Clock:                e.Loop,
		MaxJobCount:          e.Config.Cluster.Validation.MaxConcurrent,
		MaxSocketCount:       socketCount,
		ReportValidationTime: e.Network.Dialer.ReportExternalWait,
		WaitForCPU:           e.WaitForCPU,
		Mux:                  e.Network.Mux, Logger: e.Logger, Registerer: e.Registry,
	}, settings)
	if err != nil {
		validator.Close()
		return nil, err
	}
	server.RegisterOperations(e.Admin)
	e.Registry.MustRegister(server.Controller())
	e.Network.Dialer.FollowBacklog(server.HasBacklog)
	public := httpsserver.New(listener, httpsserver.Config{
		Handler: server.Serve, Controller: server.Controller(), MaxBufferedBytes: min(bufferedBytesPerCPU*int64(runtime.GOMAXPROCS(0)), maxBufferedBytes),
		TLS: e.Listeners.NewPublicTLSConfig(), MaxConnectionCount: connectionCount, Logger: e.Logger,
	})
	e.Listeners.RunServer("public", func() error {
		waitForClock(e.Loop)
		return public.Serve()
	})
	return e.newFrontendRole(server, public, validator), nil
}

// waitForClock returns once the peers have judged the clock, or after a timeout. Until then the clients of a starting
// frontend wait in the listen queue, which takes less time than a rejection and its Retry-After.
func waitForClock(loop eventloop.Clock) {
	const timeout, pollInterval = 3 * time.Second, 2 * time.Millisecond
	for startTime := time.Now(); errors.Is(loop.CheckClock(), clock.ErrUnconfirmed) && time.Since(startTime) < timeout; {
		time.Sleep(pollInterval)
	}
}

func (e *Environment) newFrontendRole(server *frontend.Frontend, public *httpsserver.Server, validator *validation.Validator) *Role {
	dependencies := e.startDependencyMonitor(validator, server.CheckBlockedKeys)
	return &Role{
		GetStatus: func() nodeapi.RoleStatus {
			if server.IsSuspended() {
				return nodeapi.RoleStatus{Reason: "the issuance policy was replaced, and the reload failed"}
			}
			if !server.IsReady() {
				return nodeapi.RoleStatus{Reason: "waiting for a reader"}
			}
			warnings, isIsolated := server.InspectShards()
			if isIsolated {
				return nodeapi.RoleStatus{Reason: "no shard and no other frontend responds"}
			}
			status := dependencies.getStatus()
			status.Warnings = slices.Concat(status.Warnings, warnings)
			status.IssuingCAs = server.ListIssuingCAs()
			if err := server.CheckShares(); err != nil {
				if status.Fault = err.Error(); len(status.IssuingCAs) == 0 {
					status.Outage = status.Fault
				}
			}
			if err := server.CheckAccountShards(); err != nil {
				status.Outage = err.Error()
			}
			if err := server.CheckBlockedKeys(); err != nil {
				status.Outage = "rejecting signed requests other than downloads: " + err.Error()
				if dependencies.isMissingOnlyReaders.Load() {
					status.Ready, status.Reason = false, status.Outage
				}
			}
			return status
		},
		EstimateCPUDelay: server.Controller().EstimateCPUDelay,
		Suspend:          server.Suspend,
		Drain: func(ctx context.Context) {
			if err := public.Shutdown(ctx); err != nil {
				e.Logger.Warn("requests were still in progress at shutdown", "error", err)
			}
		},
		Reload: func(reloaded *config.Node, reloadedKeys *liveconfig.Keys) error {
			settings, err := e.newFrontendSettings(reloaded.Cluster, reloadedKeys)
			if err == nil {
				err = server.Reload(settings)
			}
			if err == nil {
				validator.SetPerspectives(e.listPerspectives(reloaded.Cluster))
			}
			return err
		},
		Close: func() error {
			dependencies.stop()
			server.Close()
			validator.Close()
			return nil
		},
	}
}

// divideFileDescriptors returns how many subscriber connections and connections to sites a frontend can
// have at once, so that neither starves the other or the calls to peers.
func divideFileDescriptors(maxJobCount int) (connectionCount, socketCount int) {
	const reservedDivisor, socketDivisor = 16, 4
	fileCount := tuning.CountFileDescriptors()
	socketCount = min(maxJobCount, fileCount/socketDivisor)
	return fileCount - fileCount/reservedDivisor - socketCount, socketCount
}

func (e *Environment) newFrontendSettings(cluster *config.Cluster, nodeKeys *liveconfig.Keys) (frontend.Settings, error) {
	settings := frontend.Settings{
		AccountShardCount: cluster.CA.AccountShardCount,
		OrderShardCount:   cluster.CountOrderShards(),
		Frontends:         e.Network.GetCallers(cluster.ListRole(config.RoleFrontend)),
		Limits:            cluster.RateLimits,
		PauseAfterDays:    cluster.Validation.PauseAfterDays,
		Meta: acme.DirectoryMeta{
			TermsOfService: cluster.ACME.TermsOfService, Website: cluster.ACME.Website,
			CAAIdentities: cluster.ACME.ListCAAIdentities(), ExternalAccountRequired: cluster.ACME.ExternalAccountRequired,
		},
	}
	for index := range cluster.Shards {
		settings.Shards = append(settings.Shards, e.Groups.NewCaller(cluster.ListShardReplicas(index)))
	}
	var casError, policyError, keysError error
	settings.CAs, casError = e.listFrontendCAs(cluster, nodeKeys.Policy)
	settings.Policy, policyError = e.Live.NewPolicy(cluster)
	if path := e.Live.ResolveClusterPath(cluster.ACME.ExternalAccountKeysFile); path != "" {
		if settings.ExternalAccountKeys, keysError = config.LoadExternalAccountKeys(path); keysError != nil {
			keysError = fmt.Errorf("acme.external_account_keys_file: %w", keysError)
		}
	}
	return settings, errors.Join(casError, policyError, keysError)
}

// listFrontendCAs returns frontend.Settings.CAs.
func (e *Environment) listFrontendCAs(cluster *config.Cluster, policy *verify.Policy) (cas []frontend.CA, _ error) {
	for _, listed := range cluster.ListCAs() {
		ca := frontend.CA{ID: listed.ID.TrustAnchorID, IsRetired: listed.State == config.CARetired}
		if listed.State == config.CAActive {
			trusted, readers := policy.FindCA(ca.ID), listed.ListReaders()
			if trusted == nil { // Its retirement awaits a restart.
				return nil, fmt.Errorf("files.trust does not contain CA %v, which is still active; restart the node", ca.ID)
			}
			first := (e.Config.Member.Number - 1) % len(readers) // Each frontend prefers another reader.
			readers = slices.Concat(readers[first:], readers[:first])
			ca.Verifier, ca.Certificate, ca.Expiry = trusted.CAVerifier(), []byte(trusted.CACertificate()), trusted.CA().NotAfter
			ca.CertificateURL, ca.CRLURL = listed.Log.URL+"/ca.der", liveconfig.NewCRLLocator(listed.Log.URL)
			ca.Sequencer, ca.Readers, ca.ReaderMembers = e.Groups.NewCaller(listed.ListReplicas()), e.Groups.NewCaller(readers), e.Network.GetCallers(readers)
		}
		cas = append(cas, ca)
	}
	return cas, nil
}

// checkCAIsPrepared is frontend.Config.CheckCA. It ignores unreachable nodes, which mtca status reports.
func (e *Environment) checkCAIsPrepared(caIndex int) error {
	return checkStatusesForCA(e.CollectStatuses(), e.Live.Current().Cluster.GetCA(caIndex).ID.TrustAnchorID)
}

func checkStatusesForCA(statuses []nodeapi.Status, id mtc.TrustAnchorID) error {
	var problems []error
	for _, status := range statuses {
		usesCAs := status.Role == config.RoleFrontend || status.Role == config.RoleShard || status.Role == config.RoleSequencer
		if usesCAs && status.IsReachable() && !slices.Contains(status.Configuration.ActiveCAs, id) {
			problems = append(problems, fmt.Errorf("%s has not loaded a cluster file in which CA %v is active", status.Name, id))
		}
		if status.Leader && slices.Contains(status.UnreachableCAs, id) {
			problems = append(problems, fmt.Errorf("%s does not reach the sequencer of CA %v", status.Name, id))
		}
	}
	for _, role := range []config.Role{config.RoleSequencer, config.RoleReader} {
		problems = append(problems, nodeapi.CheckRoleOfCA(statuses, role, id))
	}
	return errors.Join(problems...)
}
