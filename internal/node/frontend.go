package node

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"heliotrope.example/mtca/internal/acme"
	"heliotrope.example/mtca/internal/config"
	"heliotrope.example/mtca/internal/frontend"
	"heliotrope.example/mtca/internal/node/nodeapi"
)

func (n *node) startFrontend() (*role, error) {
	settings, err := n.newFrontendSettings(n.config.Cluster)
	if err != nil {
		return nil, err
	}
	validator, err := n.newValidator()
	if err != nil {
		return nil, err
	}
	server, err := frontend.New(frontend.Config{
		Number:        uint16(n.config.Member.Number - 1),
		BaseURL:       n.config.Cluster.ACME.URL,
		CA:            n.keys.policy.CAVerifier(),
		CACertificate: []byte(n.keys.trust.CACertificate),
		Validator:     validator,
		MaxJobCount:   n.config.Cluster.Validation.MaxConcurrent,
		Mux:           n.mux, Logger: n.logger, Registerer: n.registry,
	}, settings)
	if err != nil {
		validator.Close()
		return nil, err
	}
	frontend.LookUpEvidence.Handle(n.admin, func(_ context.Context, request *frontend.EvidenceRequest) (*frontend.EvidenceReport, error) {
		return server.FetchEvidence(request.Serial)
	})
	n.publicListener = server.PaceListener(n.publicListener)
	n.servePublic(server)
	return &role{
		getStatus: func() nodeapi.RoleStatus {
			if !server.IsReady() {
				return nodeapi.RoleStatus{Reason: "waiting for a reader"}
			}
			return nodeapi.RoleStatus{Ready: true}
		},
		drain: func(ctx context.Context) { _ = n.publicServer.Shutdown(ctx) }, // stopPublic closes what remains.
		reload: func(reloaded *config.Node) error {
			settings, err := n.newFrontendSettings(reloaded.Cluster)
			if err != nil {
				return err
			}
			return server.Reload(settings)
		},
		close: func() error {
			defer validator.Close()
			return server.Close()
		},
	}, nil
}

func (n *node) newFrontendSettings(cluster *config.Cluster) (frontend.Settings, error) {
	// Each frontend prefers another reader.
	readers := cluster.ListRole(config.RoleReader)
	first := (n.config.Member.Number - 1) % len(readers)
	readers = slices.Concat(readers[first:], readers[:first])
	settings := frontend.Settings{
		AccountShardCount: cluster.CA.AccountShardCount,
		OrderShardCount:   cluster.CountOrderShards(),
		Sequencer:         n.newGroupCaller(cluster.ListRole(config.RoleSequencer)),
		Readers:           n.newGroupCaller(readers),
		ReaderMembers:     n.getCallers(readers),
		Frontends:         n.getCallers(cluster.ListRole(config.RoleFrontend)),
		Limits:            cluster.RateLimits,
		Meta: acme.DirectoryMeta{
			TermsOfService: cluster.ACME.TermsOfService, Website: cluster.ACME.Website,
			CAAIdentities: []string{cluster.ACME.CAAIdentity}, ExternalAccountRequired: cluster.ACME.ExternalAccountRequired,
		},
	}
	for index := range cluster.Shards {
		settings.Shards = append(settings.Shards, n.newGroupCaller(cluster.ListShardReplicas(index)))
	}
	var policyError, keysError error
	settings.Policy, policyError = n.newPolicy(cluster)
	if path := n.resolveClusterPath(cluster.ACME.ExternalAccountKeysFile); path != "" {
		if settings.ExternalAccountKeys, keysError = config.LoadExternalAccountKeys(path); keysError != nil {
			keysError = fmt.Errorf("acme.external_account_keys_file: %w", keysError)
		}
	}
	return settings, errors.Join(policyError, keysError)
}
