package config

import (
	"testing"

	"github.com/pelletier/go-toml/v2"

	"heliotrope.example/mtca/internal/testutil"
)

func TestIPv6IsRequiredByDefaultOnlyForAPublicCA(t *testing.T) {
	const private = "policy.allowed_suffixes = ['test']\n"
	for text, expected := range map[string]bool{
		"": true, "validation.require_ipv6 = false": false, private: false, private + "validation.require_ipv6 = true": true,
	} {
		var cluster, saved Cluster
		testutil.RequireNoError(t, toml.Unmarshal([]byte(text), &cluster))
		testutil.RequireNoError(t, toml.Unmarshal(testutil.Must(toml.Marshal(&cluster.Validation)), &saved.Validation))
		saved.Policy = cluster.Policy
		if cluster.RequiresIPv6() != expected || saved.RequiresIPv6() != expected {
			t.Errorf("%q: RequiresIPv6 is %t, and %t after saving; expected %t", text, cluster.RequiresIPv6(), saved.RequiresIPv6(), expected)
		}
	}
}
