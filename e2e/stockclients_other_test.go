package e2e

import (
	"context"
	"crypto/rand"
	"crypto/rsa"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"net/http"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/caddyserver/certmagic"
	"go.uber.org/zap"
	cryptoacme "golang.org/x/crypto/acme"

	"heliotrope.example/mtca/internal/acme"
	"heliotrope.example/mtca/internal/acmeclient"
	"heliotrope.example/mtca/internal/config"
	"heliotrope.example/mtca/internal/testcluster"
	"heliotrope.example/mtca/internal/testutil"
	"heliotrope.example/mtca/internal/timeutil"
)

func TestOtherStockClientsObtainAndRenew(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t)
	for client, obtain := range map[string]obtainFunc{
		"x-crypto": obtainWithCryptoACME, "certmagic": obtainWithCertmagic, "dehydrated": obtainWithDehydrated,
		"uacme": obtainWithUacme, "acme-tiny": obtainWithAcmeTiny, "acme-client": obtainWithNodeClient,
	} {
		t.Run(client, func(t *testing.T) {
			checkObtainAndRenew(t, cluster, obtain, acme.ChallengeHTTP01, []string{client + ".test"})
		})
	}
}

// Go's ACME client polled an empty URL after a finalize response without Location. Each client here gets "processing",
// because the mirrors respond only 5 s after its entry is sealed.
func TestStockClientsWaitForSlowMirrors(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t)
	for client, obtain := range map[string]obtainFunc{"x-crypto": obtainWithCryptoACME, "certbot": obtainWithCertbot, "lego": obtainWithLego} {
		t.Run(client, func(t *testing.T) {
			sizeURL, names := cluster.LogURL+"/sealed-size", []string{client + ".test"}
			size := string(fetchBody(t, http.DefaultClient, sizeURL))
			mirrors := cluster.ListNames(config.RoleMirror)
			cluster.SignalNodes(syscall.SIGSTOP, mirrors...)
			resumed := make(chan error, 1)
			go func() {
				waitUntilChanged(t.Context(), sizeURL, size)
				err := timeutil.Sleep(t.Context(), 5*time.Second)
				for _, node := range cluster.Nodes {
					if node.Role == config.RoleMirror {
						err = errors.Join(err, cluster.Child.SignalNode(node, syscall.SIGCONT))
					}
				}
				resumed <- err
			}()
			t.Cleanup(func() {
				if err := <-resumed; err != nil && !t.Skipped() {
					t.Error(err)
				}
			})
			chain, _ := obtain(t, cluster, acme.ChallengeHTTP01, names)
			_, err := testcluster.VerifyPEM(cluster.NewVerifier(t), chain, names...)
			testutil.RequireNoError(t, err)
		})
	}
}

// waitUntilChanged returns when url serves another body than previous, or ctx ends.
func waitUntilChanged(ctx context.Context, url, previous string) {
	transport := acmeclient.HTTPTransport{RoundTripper: http.DefaultTransport, Timeout: testcluster.Timeout}
	for timeutil.Sleep(ctx, 50*time.Millisecond) == nil {
		response, err := transport.RoundTrip(ctx, acmeclient.Request{Method: http.MethodGet, URL: url})
		if err == nil && response.StatusCode == http.StatusOK && string(response.Body) != previous {
			return
		}
	}
}

func obtainWithCryptoACME(t *testing.T, cluster *testcluster.Cluster, _ acme.ChallengeType, names []string) ([]byte, func() []byte) {
	ctx, webroot := t.Context(), serveWebroot(t, cluster)
	client := &cryptoacme.Client{Key: generateKey(t), DirectoryURL: cluster.ACMEDirectory, HTTPClient: cluster.NewHTTPClient(t)}
	_, err := client.Register(ctx, &cryptoacme.Account{}, cryptoacme.AcceptTOS)
	testutil.RequireNoError(t, err)
	obtain := func() []byte {
		order, err := client.AuthorizeOrder(ctx, cryptoacme.DomainIDs(names...))
		testutil.RequireNoError(t, err)
		for _, url := range order.AuthzURLs {
			authorization, err := client.GetAuthorization(ctx, url)
			testutil.RequireNoError(t, err)
			for _, challenge := range authorization.Challenges {
				if challenge.Type == string(acme.ChallengeHTTP01) {
					writeText(t, filepath.Join(webroot, client.HTTP01ChallengePath(challenge.Token)), testutil.Must(client.HTTP01ChallengeResponse(challenge.Token)))
					_, err = client.Accept(ctx, challenge)
					testutil.RequireNoError(t, err)
				}
			}
		}
		_, err = client.WaitOrder(ctx, order.URI)
		testutil.RequireNoError(t, err)
		chain, _, err := client.CreateOrderCert(ctx, order.FinalizeURL, createCSR(generateKey(t), names...), true)
		testutil.RequireNoError(t, err)
		return pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: chain[0]})
	}
	return obtain(), obtain
}

// startCertmagic configures the library that manages Caddy's certificates.
func startCertmagic(t *testing.T, cluster *testcluster.Cluster) (*certmagic.Config, *certmagic.Cache) {
	var manager *certmagic.Config
	cache := certmagic.NewCache(certmagic.CacheOptions{
		Logger: zap.NewNop(), GetConfigForCert: func(certmagic.Certificate) (*certmagic.Config, error) { return manager, nil },
	})
	t.Cleanup(cache.Stop)
	manager = certmagic.New(cache, certmagic.Config{Logger: zap.NewNop(), Storage: &certmagic.FileStorage{Path: t.TempDir()}})
	manager.Issuers = []certmagic.Issuer{certmagic.NewACMEIssuer(manager, certmagic.ACMEIssuer{
		CA: cluster.ACMEDirectory, TestCA: cluster.ACMEDirectory, TrustedRoots: testutil.Must(acmeclient.ReadTLSRoots(cluster.TLSRoot)),
		Email: "operator@example.test", Agreed: true, Logger: zap.NewNop(),
		ListenHost: "127.0.0.1", AltHTTPPort: cluster.HTTP01Port, DisableTLSALPNChallenge: true,
	})}
	return manager, cache
}

func obtainWithCertmagic(t *testing.T, cluster *testcluster.Cluster, _ acme.ChallengeType, names []string) ([]byte, func() []byte) {
	manager, _ := startCertmagic(t, cluster)
	load := func(err error) []byte {
		testutil.RequireNoError(t, err)
		loaded, err := manager.CacheManagedCertificate(t.Context(), names[0])
		testutil.RequireNoError(t, err)
		return pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: loaded.Leaf.Raw})
	}
	return load(manager.ObtainCertSync(t.Context(), names[0])), func() []byte { return load(manager.RenewCertSync(t.Context(), names[0], true)) }
}

func obtainWithDehydrated(t *testing.T, cluster *testcluster.Cluster, _ acme.ChallengeType, names []string) ([]byte, func() []byte) {
	directory := t.TempDir()
	writeText(t, filepath.Join(directory, "config"), fmt.Sprintf("CA=%q\nBASEDIR=%q\nWELLKNOWN=%q\nKEYSIZE=2048\nRENEW_DAYS=2\n",
		cluster.ACMEDirectory, directory, filepath.Join(serveWebroot(t, cluster), acmeclient.HTTP01PathPrefix)))
	run := func(flags ...string) []byte {
		runClient(t, directory, []string{"CURL_CA_BUNDLE=" + cluster.TLSRoot}, "dehydrated",
			append(flags, "--config", "./config", "--cron", "--accept-terms", "--domain", strings.Join(names, " "))...)
		return []byte(readText(t, filepath.Join(directory, "certs", names[0], "fullchain.pem")))
	}
	return run(), func() []byte { return run("--force") }
}

func obtainWithUacme(t *testing.T, cluster *testcluster.Cluster, _ acme.ChallengeType, names []string) ([]byte, func() []byte) {
	// uacme has no option for TLS roots, so it runs in a mount namespace whose system roots are the cluster's.
	withRoot := []string{"--map-root-user", "--mount", "sh", "-c", `mount --bind "$0" /etc/ssl/certs/ca-certificates.crt && exec "$@"`, cluster.TLSRoot}
	program, directory := testutil.RequireProgram(t, "uacme"), t.TempDir()
	if output, err := exec.Command("unshare", append(withRoot, "true")...).CombinedOutput(); err != nil {
		testutil.SkipUnlessCI(t, "uacme needs a mount namespace: %v: %s", err, output)
	}
	environment := []string{"UACME_CHALLENGE_PATH=" + filepath.Join(serveWebroot(t, cluster), acmeclient.HTTP01PathPrefix)}
	run := func(arguments ...string) {
		runClient(t, directory, environment, "unshare",
			slices.Concat(withRoot, []string{program, "--acme-url", cluster.ACMEDirectory, "--confdir", directory, "--type", "EC", "--yes"}, arguments)...)
	}
	issue := func(flags ...string) []byte {
		run(slices.Concat(flags, []string{"--hook", "/usr/share/uacme/uacme.sh", "--days", "2", "issue"}, names)...)
		return []byte(readText(t, filepath.Join(directory, names[0], "cert.pem")))
	}
	run("new")
	return issue(), func() []byte { return issue("--force") }
}

// writeKeyAndCSR returns a directory with account.key and request.csr.
func writeKeyAndCSR(t *testing.T, names []string) (directory string) {
	directory = t.TempDir()
	for name, block := range map[string]*pem.Block{
		"account.key": {Type: "RSA PRIVATE KEY", Bytes: x509.MarshalPKCS1PrivateKey(testutil.Must(rsa.GenerateKey(rand.Reader, 2048)))},
		"request.csr": {Type: "CERTIFICATE REQUEST", Bytes: createCSR(generateKey(t), names...)},
	} {
		writeText(t, filepath.Join(directory, name), string(pem.EncodeToMemory(block)))
	}
	return directory
}

func obtainWithAcmeTiny(t *testing.T, cluster *testcluster.Cluster, _ acme.ChallengeType, names []string) ([]byte, func() []byte) {
	directory, challenges := writeKeyAndCSR(t, names), filepath.Join(serveWebroot(t, cluster), acmeclient.HTTP01PathPrefix)
	run := func() []byte {
		return runClient(t, directory, []string{"SSL_CERT_FILE=" + cluster.TLSRoot}, "acme-tiny", "--directory-url", cluster.ACMEDirectory,
			"--account-key", "account.key", "--csr", "request.csr", "--acme-dir", challenges, "--disable-check")
	}
	return run(), run
}

func obtainWithNodeClient(t *testing.T, cluster *testcluster.Cluster, _ acme.ChallengeType, names []string) ([]byte, func() []byte) {
	if exec.Command(testutil.RequireProgram(t, "node"), "--eval", `require("acme-client")`).Run() != nil {
		testutil.SkipUnlessCI(t, "the npm package acme-client is not in NODE_PATH")
	}
	directory, challenges := writeKeyAndCSR(t, names), filepath.Join(serveWebroot(t, cluster), acmeclient.HTTP01PathPrefix)
	run := func() []byte {
		return runClient(t, directory, []string{"NODE_EXTRA_CA_CERTS=" + cluster.TLSRoot}, "node",
			testutil.Must(filepath.Abs("testdata/acme-client.js")), cluster.ACMEDirectory, "account.key", "request.csr", challenges)
	}
	return run(), run
}
