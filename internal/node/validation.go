package node

import (
	"path/filepath"
	"time"

	"heliotrope.example/mtca/internal/api/sequencerapi"
	"heliotrope.example/mtca/internal/config"
	"heliotrope.example/mtca/internal/profile"
	"heliotrope.example/mtca/internal/validation"
)

func (n *node) newValidationConfig() validation.Config {
	cluster := n.config.Cluster
	return validation.Config{
		Resolvers:              cluster.Validation.Resolvers,
		RequireDNSSEC:          !cluster.Development,
		AllowIsolatedResolvers: !cluster.Policy.IsPublic(),
		RequireIPv6:            cluster.RequiresIPv6(),
		CAAIdentities:          cluster.ACME.ListCAAIdentities(),
		AllowedRanges:          cluster.Validation.AllowedRanges,
		HTTPPort:               cluster.Validation.HTTP01Port,
		TLSPort:                cluster.Validation.TLSPort,
		MaxConcurrent:          cluster.Validation.MaxConcurrent,
		Clock:                  n.loop,
		Logger:                 n.logger,
		Registerer:             n.registry,
	}
}

// newValidator returns a frontend's validator, which consults every perspective of the cluster file.
func (n *node) newValidator() (*validation.Validator, error) {
	settings := n.newValidationConfig()
	settings.Perspectives = n.listPerspectives(n.config.Cluster)
	return validation.New(settings)
}

func (n *node) listPerspectives(cluster *config.Cluster) (perspectives []validation.Perspective) {
	for index, member := range cluster.ListRole(config.RolePerspective) {
		perspectives = append(perspectives, validation.Perspective{Name: member.Name, Registry: cluster.Perspectives[index].Registry, Caller: n.getCaller(member)})
	}
	return perspectives
}

func (n *node) startPerspective() (*role, error) {
	settings := n.newValidationConfig()
	settings.Resolvers = n.config.Cluster.Perspectives[n.config.Member.Number-1].Resolvers
	validator, err := validation.New(settings)
	if err != nil {
		return nil, err
	}
	validator.ServePerspective(n.mux)
	dependencies := n.startDependencyMonitor(validator, nil)
	return &role{
		getStatus: dependencies.getStatus,
		close: func() error {
			dependencies.stop()
			validator.Close()
			return nil
		},
	}, nil
}

// newPolicy returns the issuance policy of the first CA.
func (n *node) newPolicy(cluster *config.Cluster) (*profile.Policy, error) {
	settings := cluster.Policy
	settings.CAID = cluster.CA.ID.TrustAnchorID
	settings.AllowedRanges = cluster.Validation.AllowedRanges
	settings.CACertificateURL, settings.CRLURL = cluster.Log.URL+"/ca.der", newCRLLocator(cluster.Log.URL)
	settings.BlockedNamesFile = n.resolveClusterPath(settings.BlockedNamesFile)
	settings.BlockedKeysFile = n.resolveClusterPath(settings.BlockedKeysFile)
	return profile.New(settings)
}

// newCRLLocator returns profile.Config.CRLURL for the CA with prefixURL.
func newCRLLocator(prefixURL string) func(notAfter time.Time) string {
	var crlURLs [sequencerapi.CRLPartitionCount]string
	for partition := range crlURLs {
		crlURLs[partition] = sequencerapi.FormatCRLURL(prefixURL, partition)
	}
	return func(notAfter time.Time) string { return crlURLs[sequencerapi.SelectCRLPartition(notAfter)] }
}

// resolveClusterPath resolves a path of the cluster file, which may be empty or relative to that file.
func (n *node) resolveClusterPath(path string) string {
	if path == "" || filepath.IsAbs(path) {
		return path
	}
	return filepath.Join(filepath.Dir(n.config.Files.Cluster), path)
}
