package e2e

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/netip"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"heliotrope.example/mtca/internal/acme"
	"heliotrope.example/mtca/internal/acmeclient"
	"heliotrope.example/mtca/internal/config"
	"heliotrope.example/mtca/internal/devcluster"
	"heliotrope.example/mtca/internal/testcluster"
	"heliotrope.example/mtca/internal/testutil"
)

// haproxyAddress is where haproxy listens, on the port of each node, and the source of its connections.
const haproxyAddress = "127.4.0.1"

// startHAProxy puts haproxy in front of the named nodes, with the server options of docs/operation/deployment.md.
func startHAProxy(t *testing.T, cluster *testcluster.Cluster, names ...string) {
	program, directory := testutil.RequireProgram(t, "haproxy"), t.TempDir()
	options := regexp.MustCompile(`(?m)^ +server edge1 \S+ (.*)$`).FindStringSubmatch(readText(t, "../docs/operation/deployment.md"))[1]
	text := "global\n maxconn 100\ndefaults\n mode tcp\n timeout connect 5s\n timeout client 1m\n timeout server 1m\n source " + haproxyAddress + "\n"
	cluster.StopNodes(names...)
	for _, name := range names {
		path := cluster.GetNode(name).ConfigFile
		settings := testutil.Must(config.LoadNode(path))
		settings.Listen.TrustedProxies = []netip.Prefix{netip.MustParsePrefix(haproxyAddress + "/32")}
		writeText(t, path, string(testutil.Must(settings.Marshal())))
		text += fmt.Sprintf("listen %s\n bind %s\n server node %s %s\n", name, replaceHostByProxy(settings.Listen.Public), settings.Listen.Public, options)
	}
	cluster.StartNodes(names...)
	cluster.WaitUntilReady(names...)
	path := filepath.Join(directory, "haproxy.cfg")
	writeText(t, path, text)
	process := testutil.Must(devcluster.StartProcess([]string{program, "-db", "-f", path}, filepath.Join(directory, "haproxy.log")))
	t.Cleanup(func() { process.Stop(time.Second) })
}

func replaceHostByProxy(text string) string {
	return strings.Replace(text, "127.0.0.1", haproxyAddress, 1)
}

func TestClientsBehindHAProxyKeepTheirAddresses(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, "--shards=1", "--frontends=1",
		testcluster.WithSettings(t, "[rate_limits.accounts_per_address]\ncount = 2\nperiod_hours = 1\n"))
	startHAProxy(t, cluster, "frontend-1", "reader-2", "mirror-1")
	newClient := func(source string) *http.Client {
		client, dialer := cluster.NewHTTPClient(t), net.Dialer{LocalAddr: &net.TCPAddr{IP: net.ParseIP(source)}}
		client.Transport.(*http.Transport).DialContext = func(ctx context.Context, network, _ string) (net.Conn, error) {
			return dialer.DialContext(ctx, network, replaceHostByProxy(cluster.FrontendAddresses[0]))
		}
		return client
	}
	testutil.WaitUntil(t, testcluster.Timeout, func() error {
		response, err := newClient("127.5.0.1").Get(cluster.ACMEDirectory)
		if err != nil {
			return err
		}
		return response.Body.Close()
	})

	first := cluster.RegisterSubscriber(t, generateKey(t), newClient("127.5.0.1"))
	testutil.WaitUntil(t, testcluster.Timeout, func() error {
		_, err := first.Client.Register(t.Context(), testutil.Must(acmeclient.NewAccount(generateKey(t))), acme.AccountRequest{TermsOfServiceAgreed: true})
		if problem, ok := errors.AsType[*acme.Problem](err); !ok || problem.Type != acme.RateLimited {
			return fmt.Errorf("registration returned %v, expected a rate limit", err) //nolint:errorlint // err may be nil.
		}
		return nil
	})
	second := cluster.RegisterSubscriber(t, generateKey(t), newClient("127.5.0.2"))
	second.Client.Retry = true
	testutil.Must(second.ObtainCertificate(t.Context(), "proxied.test"))

	// The sequencer reaches the mirror directly, and these requests through haproxy.
	for _, logURL := range []string{cluster.ReaderLogURLs[1], cluster.Mirrors[0].LogURL} {
		testutil.WaitUntil(t, testcluster.Timeout, func() error {
			_, err := testcluster.FetchCheckpoint(t.Context(), replaceHostByProxy(logURL))
			return err
		})
	}
}
