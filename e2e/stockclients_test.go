package e2e

import (
	"bytes"
	"context"
	"crypto"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	legoacme "github.com/go-acme/lego/v5/acme"
	"github.com/go-acme/lego/v5/certcrypto"
	"github.com/go-acme/lego/v5/certificate"
	"github.com/go-acme/lego/v5/challenge/dns01"
	"github.com/go-acme/lego/v5/challenge/http01"
	"github.com/go-acme/lego/v5/lego"
	"github.com/go-acme/lego/v5/registration"
	"github.com/mholt/acmez/v3"
	acmezacme "github.com/mholt/acmez/v3/acme"

	"heliotrope.example/mtca/internal/acme"
	"heliotrope.example/mtca/internal/acmeclient"
	"heliotrope.example/mtca/internal/testcluster"
	"heliotrope.example/mtca/internal/testdns"
	"heliotrope.example/mtca/internal/testutil"
	"heliotrope.example/mtca/mtc"
)

// obtainFunc returns the PEM chain that one ACME client obtains for names, and a function that renews it.
type obtainFunc func(t *testing.T, cluster *testcluster.Cluster, challenge acme.ChallengeType, names []string) (chain []byte, renew func() []byte)

func checkObtainAndRenew(t *testing.T, cluster *testcluster.Cluster, obtain obtainFunc, challenge acme.ChallengeType, names []string) {
	chain, renew := obtain(t, cluster, challenge, names)
	first, err := testcluster.VerifyPEM(cluster.NewVerifier(t), chain, names...)
	testutil.RequireNoError(t, err)
	renewed, err := testcluster.VerifyPEM(cluster.NewVerifier(t), renew(), names...)
	testutil.RequireNoError(t, err)
	if renewed.Serial <= first.Serial {
		t.Fatalf("the renewal of %s returned %s", first.Serial.Describe(), renewed.Serial.Describe())
	}
}

func TestStockClientsObtainAndRenew(t *testing.T) {
	t.Parallel()
	clients := map[string]obtainFunc{"certbot": obtainWithCertbot, "lego": obtainWithLego, "acmez": obtainWithAcmez}
	for _, scheme := range []mtc.Scheme{mtc.SchemeMLDSA44, mtc.SchemeEd25519Padded} {
		t.Run(string(scheme), func(t *testing.T) {
			cluster := testcluster.Start(t, "--signature-scheme", string(scheme))
			if actual := cluster.NewVerifier(t).Policy().CAVerifier().Scheme(); actual != scheme {
				t.Fatalf("the CA signs with %s, expected %s", actual, scheme)
			}
			for client, obtain := range clients {
				for challenge, names := range map[acme.ChallengeType][]string{
					acme.ChallengeHTTP01: {client + ".test", "www." + client + ".test"},
					acme.ChallengeDNS01:  {"dns." + client + ".test", "*.dns." + client + ".test"},
				} {
					t.Run(client+"/"+string(challenge), func(t *testing.T) {
						checkObtainAndRenew(t, cluster, obtain, challenge, names)
					})
				}
			}
		})
	}
}

func obtainWithCertbot(t *testing.T, cluster *testcluster.Cluster, challenge acme.ChallengeType, names []string) ([]byte, func() []byte) {
	directory := t.TempDir()
	run := func(arguments ...string) []byte {
		runClient(t, directory, []string{"REQUESTS_CA_BUNDLE=" + cluster.TLSRoot}, "certbot", append(arguments, "--non-interactive",
			"--server", cluster.ACMEDirectory, "--cert-name", "site", "--config-dir", directory, "--work-dir", directory, "--logs-dir", directory)...)
		return []byte(readText(t, filepath.Join(directory, "live", "site", "fullchain.pem")))
	}
	arguments := []string{"certonly", "--agree-tos", "--register-unsafely-without-email", "--domains", strings.Join(names, ",")}
	if challenge == acme.ChallengeHTTP01 {
		arguments = append(arguments, "--standalone", "--http-01-address", "127.0.0.1", "--http-01-port", strconv.Itoa(cluster.HTTP01Port))
	} else {
		hook := fmt.Sprintf(`%s -fsS --data-raw "$CERTBOT_VALIDATION" "%s/records/_acme-challenge.$CERTBOT_DOMAIN/TXT"`,
			testutil.RequireProgram(t, "curl"), cluster.DNSControlURL)
		arguments = append(arguments, "--manual", "--preferred-challenges", "dns", "--manual-auth-hook", hook)
	}
	return run(arguments...), func() []byte { return run("renew", "--force-renewal", "--no-random-sleep-on-renew") }
}

// runClient runs a client program in directory, and returns its standard output.
func runClient(t *testing.T, directory string, environment []string, program string, arguments ...string) []byte {
	t.Helper()
	var diagnostics bytes.Buffer
	command := exec.CommandContext(t.Context(), testutil.RequireProgram(t, program), arguments...)
	command.Dir, command.Stderr, command.Env = directory, &diagnostics, slices.Concat(os.Environ(), environment, []string{"no_proxy=*"})
	output, err := command.Output()
	if err != nil {
		t.Fatalf("%s: %v\n%s%s", command, err, output, &diagnostics)
	}
	return output
}

// serveWebroot serves a new directory on the http-01 port until the test ends.
func serveWebroot(t *testing.T, cluster *testcluster.Cluster) (webroot string) {
	webroot = t.TempDir()
	testutil.RequireNoError(t, os.MkdirAll(filepath.Join(webroot, acmeclient.HTTP01PathPrefix), 0o755))
	serveHTTP01(t, cluster, http.FileServer(http.Dir(webroot)))
	return webroot
}

func serveHTTP01(t *testing.T, cluster *testcluster.Cluster, handler http.Handler) {
	listener, err := net.Listen("tcp", fmt.Sprintf("127.0.0.1:%d", cluster.HTTP01Port))
	testutil.RequireNoError(t, err)
	site := &httptest.Server{Listener: listener, Config: &http.Server{Handler: handler}}
	site.Start()
	t.Cleanup(site.Close)
}

type legoUser struct {
	key     crypto.Signer
	account *legoacme.ExtendedAccount
}

func (*legoUser) GetEmail() string                             { return "" }
func (u *legoUser) GetRegistration() *legoacme.ExtendedAccount { return u.account }
func (u *legoUser) GetPrivateKey() crypto.Signer               { return u.key }

type legoDNSProvider struct{ control testdns.ControlClient }

func (p legoDNSProvider) Present(ctx context.Context, domain, _, keyAuthorization string) error {
	record := dns01.GetChallengeInfo(ctx, domain, keyAuthorization)
	return p.control.AddRecord(ctx, record.FQDN, "TXT", record.Value)
}

func (p legoDNSProvider) CleanUp(ctx context.Context, domain, _, keyAuthorization string) error {
	record := dns01.GetChallengeInfo(ctx, domain, keyAuthorization)
	return p.control.RemoveRecord(ctx, record.FQDN, "TXT", record.Value)
}

func (legoDNSProvider) Timeout() (timeout, interval time.Duration) {
	return testcluster.Timeout, 10 * time.Millisecond
}

// legoMutex is held by the one test that may use lego, whose resolver is global.
var legoMutex sync.Mutex

func registerLegoClient(t *testing.T, cluster *testcluster.Cluster, challenge acme.ChallengeType) *lego.Client {
	legoMutex.Lock()
	t.Cleanup(legoMutex.Unlock)
	// Without this, lego asks the system's resolver or a public one.
	dns01.SetDefaultClient(dns01.NewClient(&dns01.Options{RecursiveNameservers: []string{cluster.Resolver}}))
	user := &legoUser{key: generateKey(t)}
	settings := lego.NewConfig(user)
	settings.CADirURL, settings.HTTPClient = cluster.ACMEDirectory, cluster.NewHTTPClient(t)
	client, err := lego.NewClient(settings)
	testutil.RequireNoError(t, err)
	if challenge == acme.ChallengeHTTP01 {
		testutil.RequireNoError(t, client.Challenge.SetHTTP01Provider(http01.NewProviderServer("127.0.0.1", strconv.Itoa(cluster.HTTP01Port))))
	} else {
		testutil.RequireNoError(t, client.Challenge.SetDNS01Provider(legoDNSProvider{testdns.ControlClient{URL: cluster.DNSControlURL}},
			dns01.DisableAuthoritativeNssPropagationRequirement()))
	}
	user.account, err = client.Registration.Register(t.Context(), registration.RegisterOptions{TermsOfServiceAgreed: true})
	testutil.RequireNoError(t, err)
	return client
}

func obtainWithLego(t *testing.T, cluster *testcluster.Cluster, challenge acme.ChallengeType, names []string) ([]byte, func() []byte) {
	client := registerLegoClient(t, cluster, challenge)
	resource, err := client.Certificate.Obtain(t.Context(), certificate.ObtainRequest{Domains: names, KeyType: certcrypto.RSA2048, Bundle: true})
	testutil.RequireNoError(t, err)
	return resource.Certificate, func() []byte {
		renewed, err := client.Certificate.Renew(t.Context(), *resource, &certificate.RenewOptions{Bundle: true})
		testutil.RequireNoError(t, err)
		return renewed.Certificate
	}
}

// acmezSolver responds to challenges of both types. It serves http-01 from a directory, because acmez presents all
// challenges of an order at once.
type acmezSolver struct {
	control testdns.ControlClient
	webroot acmeclient.WebrootSolver
}

func (s acmezSolver) Present(ctx context.Context, challenge acmezacme.Challenge) error {
	if challenge.Type == acmezacme.ChallengeTypeDNS01 {
		return s.control.AddRecord(ctx, challenge.DNS01TXTRecordName(), "TXT", challenge.DNS01KeyAuthorization())
	}
	_, err := s.webroot.Present(ctx, acme.Identifier{}, challenge.Token, challenge.KeyAuthorization)
	return err
}

// CleanUp leaves the responses to be deleted with the cluster.
func (acmezSolver) CleanUp(context.Context, acmezacme.Challenge) error { return nil }

func obtainWithAcmez(t *testing.T, cluster *testcluster.Cluster, challenge acme.ChallengeType, names []string) ([]byte, func() []byte) {
	solver := acmezSolver{testdns.ControlClient{URL: cluster.DNSControlURL}, acmeclient.WebrootSolver{Directory: serveWebroot(t, cluster)}}
	client := acmez.Client{
		Client:           &acmezacme.Client{Directory: cluster.ACMEDirectory, HTTPClient: cluster.NewHTTPClient(t)},
		ChallengeSolvers: map[string]acmez.Solver{string(challenge): solver},
	}
	account, err := client.NewAccount(t.Context(), acmezacme.Account{PrivateKey: generateKey(t), TermsOfServiceAgreed: true})
	testutil.RequireNoError(t, err)
	chains, err := client.ObtainCertificateForSANs(t.Context(), account, generateKey(t), names)
	testutil.RequireNoError(t, err)
	if actual, expected := mtc.TrustAnchorID(chains[0].TrustAnchorID), cluster.NewVerifier(t).Policy().CA().ID; actual != expected {
		t.Errorf("acmez read the trust anchor ID %s from the certificate properties, expected %s", actual, expected)
	}
	return chains[0].ChainPEM, func() []byte {
		if chains[0].RenewalInfo == nil || !chains[0].RenewalInfo.HasWindow() {
			t.Errorf("acmez read the renewal information %+v", chains[0].RenewalInfo)
		}
		parameters, err := acmez.OrderParametersFromCSR(account, testutil.Must(acmez.NewCSR(generateKey(t), names)))
		testutil.RequireNoError(t, err)
		parameters.Replaces = testutil.Must(acmeclient.ParseCertificates(chains[0].ChainPEM))[0]
		renewed, err := client.ObtainCertificate(t.Context(), parameters)
		testutil.RequireNoError(t, err)
		return renewed[0].ChainPEM
	}
}
