package liveconfig

import (
	"crypto/sha256"
	"encoding/hex"
	"encoding/json/v2"
	"fmt"
	"maps"
	"os"
	"time"

	"heliotrope.example/mtca/internal/api/nodeapi"
	"heliotrope.example/mtca/internal/api/sequencerapi"
	"heliotrope.example/mtca/internal/config"
	"heliotrope.example/mtca/internal/profile"
)

// NewPolicy returns the issuance policy of the first CA.
func (s *Store) NewPolicy(cluster *config.Cluster) (*profile.Policy, error) {
	settings := cluster.Policy
	settings.CAID = cluster.CA.ID.TrustAnchorID
	settings.AllowedRanges = cluster.Validation.AllowedRanges
	settings.CACertificateURL, settings.CRLURL = cluster.Log.URL+"/ca.der", NewCRLLocator(cluster.Log.URL)
	settings.BlockedNamesFile = s.ResolveClusterPath(settings.BlockedNamesFile)
	settings.BlockedKeysFile = s.ResolveClusterPath(settings.BlockedKeysFile)
	return profile.New(settings)
}

// NewCRLLocator returns profile.Config.CRLURL for the CA with prefixURL.
func NewCRLLocator(prefixURL string) func(notAfter time.Time) string {
	var crlURLs [sequencerapi.CRLPartitionCount]string
	for partition := range crlURLs {
		crlURLs[partition] = sequencerapi.FormatCRLURL(prefixURL, partition)
	}
	return func(notAfter time.Time) string { return crlURLs[sequencerapi.SelectCRLPartition(notAfter)] }
}

func formatDigest(content []byte) string {
	const digestSize = 6
	hash := sha256.Sum256(content)
	return hex.EncodeToString(hash[:digestSize])
}

// computeDigests returns nodeapi.Configuration.Digests for cluster, which is nil on a mirror. Callers load the files
// afterwards, so a digest is never newer than the policy in effect.
func (s *Store) computeDigests(cluster *config.Cluster) (map[string]string, error) {
	if cluster == nil {
		return nil, nil
	}
	text, err := cluster.Marshal()
	if err != nil {
		return nil, err
	}
	digests := map[string]string{nodeapi.ClusterFilePart: formatDigest(text)}
	if s.Initial.Role != config.RoleFrontend {
		return digests, nil
	}
	policy := cluster.Policy
	encoded, err := json.Marshal([]any{policy.AllowedSuffixes, policy.DefaultProfile, policy.Profiles, cluster.ACME.ExternalAccountRequired}, json.Deterministic(true))
	if err != nil {
		return nil, err
	}
	digests["the issuance policy"] = formatDigest(encoded)
	for _, file := range []struct{ key, path string }{
		{"policy.blocked_names_file", policy.BlockedNamesFile},
		{"policy.blocked_keys_file", policy.BlockedKeysFile},
		{"acme.external_account_keys_file", cluster.ACME.ExternalAccountKeysFile},
	} {
		if digests[file.key] = "none"; file.path != "" {
			content, err := os.ReadFile(s.ResolveClusterPath(file.path))
			if err != nil {
				return nil, fmt.Errorf("%s: %w", file.key, err)
			}
			digests[file.key] = formatDigest(content)
		}
	}
	return digests, nil
}

// IsPolicyCurrent reports whether the files on the disk still contain the issuance policy that is in effect.
func (s *Store) IsPolicyCurrent() bool {
	cluster, err := config.LoadCluster(s.Current().Files.Cluster)
	if err != nil {
		return false
	}
	digests, err := s.computeDigests(cluster)
	if err != nil {
		return false
	}
	loaded := s.Description().Digests
	digests[nodeapi.ClusterFilePart] = loaded[nodeapi.ClusterFilePart] // Its other settings are not policy.
	return maps.Equal(digests, loaded)
}
