package e2e

import (
	"context"
	"errors"
	"net/http"
	"strings"
	"testing"

	"heliotrope.example/mtca/internal/acmeclient"
	"heliotrope.example/mtca/internal/config"
	"heliotrope.example/mtca/internal/testcluster"
	"heliotrope.example/mtca/internal/testdns"
	"heliotrope.example/mtca/internal/testutil"
)

func TestReloadAppliesChangedPerspectives(t *testing.T) {
	t.Parallel()
	cluster, servers := startWithPerspectives(t)
	updateCluster(t, cluster, func(settings *config.Cluster) { settings.Perspectives = settings.Perspectives[:3] })
	reloadNodes(t, cluster, cluster.ListNames(config.RoleFrontend)...)
	subscriber := cluster.NewSubscriber(t)
	subscriber.Client.Retry = false
	control := testdns.ControlClient{URL: cluster.DNSControlURL}
	subscriber.Solver = acmeclient.DNSSolver{ChangeRecord: func(ctx context.Context, action, name, value string) (err error) {
		if action == "remove" {
			return nil
		}
		for _, server := range servers {
			err = errors.Join(err, server.AddRecord(name, "TXT", value))
		}
		return errors.Join(err, control.AddRecord(ctx, name, "TXT", value))
	}}
	obtainCertificate(t, subscriber, "reloaded.test")
}

func TestPublicURLsMayHaveAPath(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, "--shards", "1")
	var urls []string
	updateCluster(t, cluster, func(settings *config.Cluster) {
		settings.Log.FormerURLs = []string{settings.Log.URL}
		settings.ACME.URL, settings.Log.URL = settings.ACME.URL+"/acme", settings.Log.URL+"/log"
		urls = []string{settings.ACME.URL + "/directory", settings.Log.URL + "/ca.der", strings.TrimSuffix(settings.Log.URL, "/log") + "/ca.der"}
	})
	names := cluster.ListNames(config.RoleFrontend, config.RoleReader)
	cluster.StopNodes(names...)
	cluster.StartNodes(names...)
	cluster.WaitUntilReady()
	for index, client := range []*http.Client{cluster.NewHTTPClient(t), http.DefaultClient, http.DefaultClient} {
		url := urls[index]
		response, err := client.Get(url)
		testutil.RequireNoError(t, err)
		response.Body.Close()
		checkEqual(t, url, response.StatusCode, http.StatusOK)
	}
}
