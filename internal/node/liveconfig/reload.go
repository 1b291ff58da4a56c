package liveconfig

import (
	"errors"
	"fmt"
	"net/url"
	"slices"
	"strings"

	"heliotrope.example/mtca/internal/config"
	"heliotrope.example/mtca/internal/node/datadir"
)

// Reload is a checked configuration that is not yet in effect.
type Reload struct {
	// Current and Effective become the versions of those names.
	Current, Effective *config.Node
	Keys               *Keys
	// RestartKeys lists the changes that Effective omits.
	RestartKeys []string

	digests map[string]string
}

// PrepareReload reads the files again. checkCluster adds the conditions that depend on the state of the role.
func (s *Store) PrepareReload(checkCluster func(*config.Cluster) error) (*Reload, error) {
	settings, err := config.LoadNode(s.Path)
	if err != nil {
		return nil, err
	}
	nodeKeys, err := loadKeys(settings)
	if err != nil {
		return nil, err
	}
	if before, after := s.GetOwner(), datadir.NewOwner(settings, nodeKeys.Identity); before != after {
		return nil, fmt.Errorf("%s now describes %s, but this process is %s", s.Path, after, before)
	}
	if err := nodeKeys.checkCAKeys(s.CurrentKeys()); err != nil {
		return nil, err
	}
	if (nodeKeys.PublicCertificate == nil) != (s.InitialKeys.PublicCertificate == nil) {
		return nil, errors.New("files.public_certificate: switching between HTTP and HTTPS needs a restart")
	}
	if settings.Cluster != nil {
		if err := errors.Join(settings.Cluster.CheckSuccessor(s.Current().Cluster), checkCluster(settings.Cluster)); err != nil {
			return nil, err
		}
	}
	if err := settings.CosignerList.CheckSuccessor(s.Current().CosignerList); err != nil {
		return nil, err
	}
	effective, restartKeys, err := s.effective.MergeReloaded(settings, func(key string) bool {
		return s.isReloadable(key) || key == "wal_archives" && s.hasSameWALArchive(settings.Cluster)
	})
	if err != nil {
		return nil, err
	}
	if slices.Contains(restartKeys, "acme.url") {
		s.keepServedCertificate(nodeKeys)
	}
	digests, err := s.computeDigests(settings.Cluster)
	if err != nil {
		return nil, err
	}
	return &Reload{Current: settings, Effective: effective, Keys: nodeKeys, RestartKeys: restartKeys, digests: digests}, nil
}

// CommitReload publishes the result of the last PrepareReload. It calls propagate after Current and CurrentKeys have
// changed, and before Description does.
func (s *Store) CommitReload(reload *Reload, propagate func()) {
	s.effective = reload.Effective
	s.current.Store(reload.Current)
	s.currentKeys.Store(reload.Keys)
	s.logLevel.Set(reload.Current.LogLevel)
	propagate()
	s.description.Store(describeConfiguration(reload.Effective.Cluster, reload.digests, reload.RestartKeys))
}

// ReportReloadError adds err to Description, until the next commit.
func (s *Store) ReportReloadError(err error) {
	failed := *s.Description()
	failed.ReloadError = err.Error()
	s.description.Store(&failed)
}

// isReloadable reports whether a change of key takes effect without a restart.
func (s *Store) isReloadable(key string) bool {
	switch key {
	case "perspectives": // It also contains the resolvers of each.
		return s.Initial.Role != config.RolePerspective
	case "log_level", "storage.safe_to_prune_before", "mirror", "files.internal_roots", "files.internal_certificate", "files.internal_key",
		"files.public_certificate", "files.public_key",
		"frontends", "shards", "readers", "sequencer.replicas", "sequencer.voters", "generations", "ca.state", "ca.public_key", "further_cas",
		"acme.terms_of_service", "acme.website", "acme.external_account_keys_file", "acme.external_account_required", "validation.pause_after_days":
		return true
	}
	return strings.HasPrefix(key, "policy.") || strings.HasPrefix(key, "rate_limits.") || strings.HasPrefix(key, "cosigners.")
}

// hasSameWALArchive reports whether this node's group, if it has one, keeps its store in cluster. Its node may move.
func (s *Store) hasSameWALArchive(cluster *config.Cluster) bool {
	current, _ := s.Initial.Cluster.FindWALArchive(s.Initial.Member.Group)
	next, _ := cluster.FindWALArchive(s.Initial.Member.Group)
	return next == current
}

// keepServedCertificate gives reloaded the loaded public certificate if its own does not name the host that a frontend serves.
func (s *Store) keepServedCertificate(reloaded *Keys) {
	if s.Initial.Role != config.RoleFrontend || reloaded.PublicCertificate == nil {
		return
	}
	servedURL, _ := url.Parse(s.Initial.Cluster.ACME.URL) // The cluster is checked.
	if reloaded.PublicCertificate.Leaf.VerifyHostname(servedURL.Hostname()) != nil {
		reloaded.PublicCertificate = s.CurrentKeys().PublicCertificate
	}
}
