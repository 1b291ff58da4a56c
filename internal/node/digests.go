package node

import (
	"crypto/sha256"
	"encoding/hex"
	"encoding/json/v2"
	"fmt"
	"maps"
	"os"

	"heliotrope.example/mtca/internal/api/nodeapi"
	"heliotrope.example/mtca/internal/config"
)

func formatDigest(content []byte) string {
	const digestSize = 6
	hash := sha256.Sum256(content)
	return hex.EncodeToString(hash[:digestSize])
}

// computeDigests returns nodeapi.Configuration.Digests for cluster, which is nil on a mirror. Callers load the files
// afterwards, so a digest is never newer than the policy in effect.
func (n *node) computeDigests(cluster *config.Cluster) (map[string]string, error) {
	if cluster == nil {
		return nil, nil
	}
	text, err := cluster.Marshal()
	if err != nil {
		return nil, err
	}
	digests := map[string]string{nodeapi.ClusterFilePart: formatDigest(text)}
	if n.config.Role != config.RoleFrontend {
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
			content, err := os.ReadFile(n.resolveClusterPath(file.path))
			if err != nil {
				return nil, fmt.Errorf("%s: %w", file.key, err)
			}
			digests[file.key] = formatDigest(content)
		}
	}
	return digests, nil
}

// isPolicyCurrent reports whether the files on the disk still hold the issuance policy that is in effect.
func (n *node) isPolicyCurrent() bool {
	cluster, err := config.LoadCluster(n.currentConfig.Load().Files.Cluster)
	if err != nil {
		return false
	}
	digests, err := n.computeDigests(cluster)
	if err != nil {
		return false
	}
	loaded := n.configuration.Load().Digests
	digests[nodeapi.ClusterFilePart] = loaded[nodeapi.ClusterFilePart] // Its other settings are not policy.
	return maps.Equal(digests, loaded)
}
