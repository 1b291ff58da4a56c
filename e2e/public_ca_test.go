package e2e

import (
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"heliotrope.example/mtca/internal/testutil"
)

const startPerspectivesScript = `
for number in 1 2 3; do start_node "perspective-$number" "perspective$number.ca.example.com"; done
`

// TestPublicCAIssuesAndRevokes deploys a CA for all public names, which may use none of the relaxed settings of the other tests.
func TestPublicCAIssuesAndRevokes(t *testing.T) {
	t.Parallel()
	testutil.RequireProgram(t, "certbot")
	archive, blocks := prepareDeployment(t, "www.example.org. A 11.0.0.1", "forged-address.example.org. A 11.0.0.99",
		"forged-caa.example.org. A 11.0.0.1", `forged-caa.example.org. CAA 0 issue "other.example"`)
	replaceText := func(text, old, replacement string) string {
		if !strings.Contains(text, old) {
			t.Fatalf("%q is not in:\n%s", old, text)
		}
		return strings.Replace(text, old, replacement, 1)
	}
	zonePath := filepath.Join(archive, "root.zone") // Both records change after they were signed.
	writeText(t, zonePath, replaceText(replaceText(readText(t, zonePath), "11.0.0.99", "11.0.0.1"), "other.example", "example.com"))

	blockedKeysPath, clusterPath := filepath.Join(archive, "blocked-keys.txt"), filepath.Join(archive, "deploy", "cluster.toml")
	writeText(t, blockedKeysPath, strings.Repeat("ab", 32)+"\n")
	cluster := replaceText(readText(t, clusterPath), `allowed_suffixes = ["example.com"]`, fmt.Sprintf("blocked_keys_file = %q", blockedKeysPath))
	if !strings.Contains(cluster, "\nterms_of_service") {
		cluster = replaceText(cluster, "[acme]\n", "[acme]\nterms_of_service = \"https://example.com/terms\"\n")
	}
	for index, registry := range []string{"ARIN", "RIPE", "APNIC"} {
		cluster += fmt.Sprintf("\n[[perspectives]]\naddress = \"perspective%d.ca.example.com:7400\"\nregistry = %q\nresolvers = [\"127.0.0.1:53\"]\n", index+1, registry)
	}
	writeText(t, clusterPath, cluster)

	page := replaceText(strings.Join(blocks, ""), " edge1 edge2;", " edge1 edge2 perspective1 perspective2 perspective3;")
	const statusCommand = "\nssh root@edge1.ca.example.com mtca status"
	page = replaceText(page, statusCommand, startPerspectivesScript+statusCommand)
	writeText(t, filepath.Join(archive, "subscriber.sh"), readText(t, "testdata/public-subscriber.sh"))
	output := runDeployment(t, archive, []string{page, `
ssh root@www.example.com "sh -x '$PWD/subscriber.sh'"
ssh root@edge1.ca.example.com mtca admin evidence --config /etc/mtca/frontend-1/node.toml --serial 1/0
`})
	if expected := []string{"cert.pem: valid", "revoked", "perspective-"}; slices.ContainsFunc(expected, func(text string) bool { return !strings.Contains(output, text) }) {
		t.Fatalf("expected each of %q in:\n%s", expected, output)
	}
}
