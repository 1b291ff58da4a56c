package node

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"heliotrope.example/mtca/internal/admin"
	"heliotrope.example/mtca/internal/api/nodeapi"
	"heliotrope.example/mtca/internal/audit"
	"heliotrope.example/mtca/internal/config"
)

// isReloadable reports whether a change of key takes effect without a restart.
func (n *node) isReloadable(key string) bool {
	switch key {
	case "perspectives": // It also holds the resolvers of each.
		return n.config.Role != config.RolePerspective
	case "log_level", "storage.safe_to_prune_before", "mirror", "files.internal_roots", "files.internal_certificate", "files.internal_key",
		"files.public_certificate", "files.public_key",
		"frontends", "shards", "readers", "sequencer.replicas", "sequencer.voters", "generations", "ca.state", "ca.public_key",
		"acme.terms_of_service", "acme.website", "acme.external_account_keys_file", "acme.external_account_required", "validation.pause_after_days":
		return true
	}
	return strings.HasPrefix(key, "policy.") || strings.HasPrefix(key, "rate_limits.") || strings.HasPrefix(key, "cosigners.")
}

// publishRole makes the status and the common admin operations of started available.
func (n *node) publishRole(started *role) {
	n.reloadMutex.Lock() // No reload sees a node without a role, and no status precedes the operations.
	defer n.reloadMutex.Unlock()
	defer n.role.Store(started)
	nodeapi.Reload.Handle(n.admin, func(context.Context, *admin.Empty) (*nodeapi.ReloadReply, error) { return n.reload() })
}

// reload reads the configuration and the keys again. After an error the previous ones stay in effect, but a frontend
// stops issuing if the files hold another policy than it has loaded.
func (n *node) reload() (*nodeapi.ReloadReply, error) {
	n.reloadMutex.Lock()
	defer n.reloadMutex.Unlock()
	previous := n.currentConfig.Load()
	reply, err := n.applyConfiguration()
	n.recordConfiguration(audit.KindConfigurationReloaded, previous, err)
	if err == nil {
		return reply, nil
	}
	if started := n.role.Load(); started.suspend != nil && !n.isPolicyCurrent() {
		started.suspend()
		err = fmt.Errorf("%w; this frontend issues nothing until a reload succeeds", err)
	}
	failed := *n.configuration.Load()
	failed.ReloadError = err.Error()
	n.configuration.Store(&failed)
	n.logger.Error("reload failed; the previous configuration stays in effect", "error", err)
	return nil, err
}

// applyConfiguration changes nothing if it returns an error.
func (n *node) applyConfiguration() (*nodeapi.ReloadReply, error) {
	settings, err := config.LoadNode(n.configPath)
	if err != nil {
		return nil, err
	}
	nodeKeys, err := loadKeys(settings)
	if err != nil {
		return nil, err
	}
	if before, after := newOwner(n.config, n.keys), newOwner(settings, nodeKeys); before != after {
		return nil, fmt.Errorf("%s now describes %s, but this process is %s", n.configPath, after, before)
	}
	if (nodeKeys.publicCertificate == nil) != (n.keys.publicCertificate == nil) {
		return nil, errors.New("files.public_certificate: switching between HTTP and HTTPS needs a restart")
	}
	if settings.Cluster != nil {
		if err := errors.Join(settings.Cluster.CheckSuccessor(n.currentConfig.Load().Cluster), n.checkVotersAreListed(settings.Cluster)); err != nil {
			return nil, err
		}
	}
	if err := settings.CosignerList.CheckSuccessor(n.currentConfig.Load().CosignerList); err != nil {
		return nil, err
	}
	effective, restartKeys, err := n.effectiveConfig.MergeReloaded(settings, func(key string) bool {
		return n.isReloadable(key) || key == "wal_archives" && n.hasSameWALArchive(settings.Cluster) ||
			key == "further_cas" && n.effectiveConfig.Cluster.HasSameFurtherLogs(settings.Cluster)
	})
	if err != nil {
		return nil, err
	}
	if slices.Contains(restartKeys, "acme.url") {
		n.keepServedCertificate(nodeKeys)
	}
	digests, err := n.computeDigests(settings.Cluster)
	if err != nil {
		return nil, err
	}
	if started := n.role.Load(); started.reload != nil {
		if err := started.reload(effective, nodeKeys); err != nil {
			return nil, err
		}
	}
	n.effectiveConfig = effective
	n.currentConfig.Store(settings)
	if previous := n.currentKeys.Swap(nodeKeys).internalCertificate; previous != nil && !previous.Leaf.Equal(nodeKeys.internalCertificate.Leaf) {
		n.clearExclusions()
	}
	n.logLevel.Set(settings.LogLevel)
	if settings.Cluster != nil {
		n.peers.updateAddresses(settings.Cluster)
		n.applyReplicaLists(settings.Cluster)
		n.closeUnauthorized()
	}
	reply := &nodeapi.ReloadReply{RestartKeys: restartKeys}
	n.configuration.Store(describeConfiguration(effective.Cluster, digests, restartKeys))
	n.logger.Info("configuration reloaded", "restart_keys", reply.RestartKeys)
	return reply, nil
}
