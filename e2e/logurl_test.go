package e2e

import (
	"net/http"
	"path/filepath"
	"strings"
	"testing"

	"heliotrope.example/mtca/internal/config"
	"heliotrope.example/mtca/internal/provision"
	"heliotrope.example/mtca/internal/testcluster"
	"heliotrope.example/mtca/internal/testutil"
)

func TestCertificatesKeepTheirCRLWhenTheLogURLChanges(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, "--shards", "1")
	subscriber := cluster.NewSubscriber(t)
	certificates := []*testcluster.Certificate{obtainCertificate(t, subscriber, "before.test")}
	settings := testutil.Must(config.LoadCluster(filepath.Join(cluster.Directory, provision.RecordFile)))
	oldURL, newURL := settings.Log.URL, settings.Log.FallbackURLs[0]
	settings.Log.URL = newURL
	path := filepath.Join(t.TempDir(), "cluster.toml")
	writeText(t, path, string(testutil.Must(settings.Marshal())))
	checkCommandFails(t, cluster.Program, []string{"init", "--cluster", path, "--out", cluster.Directory, "--update"}, "earlier certificates name", oldURL)

	updateCluster(t, cluster, func(settings *config.Cluster) { settings.Log.URL, settings.Log.FormerURLs = newURL, []string{oldURL} })
	names := cluster.ListNames(config.RoleSequencer, config.RoleFrontend)
	cluster.StopNodes(names...)
	cluster.StartNodes(names...)
	cluster.WaitUntilReady()
	certificates = append(certificates, obtainCertificate(t, cluster.NewSubscriber(t), "after.test"))
	for index, expectedURL := range []string{oldURL, newURL} {
		crlURL := certificates[index].Certificate.CRLDistributionPoints[0]
		if !strings.HasPrefix(crlURL, expectedURL+"/") {
			t.Errorf("certificate %d names %s, expected a URL below %s", index, crlURL, expectedURL)
		}
		directory := t.TempDir()
		certificateFile, crlFile := filepath.Join(directory, "certificate.der"), filepath.Join(directory, "list.crl")
		writeText(t, certificateFile, string(certificates[index].Certificate.Raw))
		waitForCondition(t, "the reader has the new leader's CRL", func() bool {
			crl := string(fetchBody(t, http.DefaultClient, crlURL))
			writeText(t, crlFile, crl)
			return strings.Contains(crl, newURL)
		})
		cluster.RunCommand("verify", "--trust", cluster.TrustConfig, "--crl", crlFile, certificateFile)
	}
}
