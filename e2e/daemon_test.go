package e2e

import (
	"bytes"
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"heliotrope.example/mtca/internal/acmeclient"
	"heliotrope.example/mtca/internal/certrequest"
	"heliotrope.example/mtca/internal/config"
	"heliotrope.example/mtca/internal/devcluster"
	"heliotrope.example/mtca/internal/inputfile"
	"heliotrope.example/mtca/internal/secretfile"
	"heliotrope.example/mtca/internal/testcluster"
	"heliotrope.example/mtca/internal/testutil"
	"heliotrope.example/mtca/internal/timeutil"
	"heliotrope.example/mtca/logclient"
	"heliotrope.example/mtca/mtctls"
	"heliotrope.example/mtca/verify"
)

// managedSite is a site whose certificates a daemon or a proxy renews, with clients that connect all the time.
type managedSite struct {
	t                                 *testing.T
	name, address, directory, logPath string
	command                           []string
	process                           *devcluster.Process

	mutex sync.Mutex // held during each request
	// served is the last certificate that the client with snapshots has verified.
	served *x509.Certificate
	// revoked is the only certificate that a client may reject, or nil.
	revoked                       *x509.Certificate
	verifiedCount, rejectionCount int
}

func (s *managedSite) startProcess() {
	s.process = testutil.Must(devcluster.StartProcess(s.command, s.logPath))
}

func (s *managedSite) getPath(file string) string { return filepath.Join(s.directory, file) }

func (s *managedSite) loadCertificate(file string) (*x509.Certificate, error) {
	certificates, err := inputfile.Load(s.getPath(file), acmeclient.ParseCertificates)
	if err != nil {
		return nil, err
	}
	return certificates[0], nil
}

// fetchPage makes a new handshake, and returns its certificate.
func (s *managedSite) fetchPage(verifier *verify.Verifier) (*x509.Certificate, error) {
	dialer := &mtctls.Dialer{Verifier: verifier, ServerName: s.name}
	client := &http.Client{Timeout: testcluster.Timeout, Transport: &http.Transport{DialTLSContext: dialer.DialContext, DisableKeepAlives: true}}
	response, err := client.Get("https://" + s.address)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	if body, err := io.ReadAll(response.Body); string(body) != "Hello\n" {
		return nil, errors.Join(fmt.Errorf("status %s with the body %q", response.Status, body), err)
	}
	return response.TLS.PeerCertificates[0], nil
}

func (s *managedSite) waitForPage(verifier *verify.Verifier) {
	testutil.WaitUntil(s.t, testcluster.Timeout, func() error {
		_, err := s.fetchPage(verifier)
		return err
	})
}

// runClients connects with each verifier in turn until ctx ends. The first has snapshots.
func (s *managedSite) runClients(ctx context.Context, verifiers ...*verify.Verifier) {
	for turn := 0; timeutil.Sleep(ctx, 10*time.Millisecond) == nil; turn = (turn + 1) % len(verifiers) {
		s.mutex.Lock()
		certificate, err := s.fetchPage(verifiers[turn])
		rejection, isRejected := errors.AsType[*tls.CertificateVerificationError](err)
		switch {
		case err == nil && turn == 0:
			s.served = certificate
			fallthrough
		case err == nil:
			s.verifiedCount++
		case isRejected && errors.Is(err, verify.ErrRevoked) && s.revoked != nil && rejection.UnverifiedCertificates[0].SerialNumber.Cmp(s.revoked.SerialNumber) == 0:
			s.rejectionCount++
		default:
			s.t.Errorf("%s, client %d: %v", s.name, turn, err)
		}
		s.mutex.Unlock()
	}
}

// waitForSuccessor returns the landmark-relative form of a later certificate than previous, once a client has got it.
func (s *managedSite) waitForSuccessor(previous *x509.Certificate) (next *x509.Certificate) {
	s.t.Helper()
	testutil.WaitUntil(s.t, testcluster.Timeout, func() (err error) {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		if next, err = s.loadCertificate(certrequest.LandmarkFile); err != nil {
			return err
		}
		if !next.Equal(s.served) || previous != nil && next.SerialNumber.Cmp(previous.SerialNumber) <= 0 {
			return fmt.Errorf("%s does not serve a new landmark-relative certificate", s.name)
		}
		if deployed, err := s.loadCertificate("deployed.pem"); err != nil || deployed.SerialNumber.Cmp(next.SerialNumber) != 0 {
			return fmt.Errorf("the deploy hook of %s has not copied the certificate", s.name)
		}
		s.revoked = nil
		return nil
	})
	return next
}

// waitForFailedAttempt waits until the process reports one more failure that contains text.
func (s *managedSite) waitForFailedAttempt(text string) {
	s.t.Helper()
	offset := len(readText(s.t, s.logPath))
	waitForCondition(s.t, s.name+" reports "+text, func() bool { return strings.Contains(readText(s.t, s.logPath)[offset:], text) })
}

// refreshSnapshots updates verifier until ctx ends. A failed refresh leaves the previous snapshot, as for a real client.
func refreshSnapshots(ctx context.Context, verifier *verify.Verifier, logURL string) {
	client := testutil.Must(logclient.New(logURL, nil))
	var snapshot *verify.Snapshot
	for timeutil.Sleep(ctx, 100*time.Millisecond) == nil {
		if next, err := client.UpdateSnapshot(ctx, verifier.Policy(), snapshot, logclient.SnapshotOptions{}); err == nil && verifier.SetSnapshot(next) == nil {
			snapshot = next
		}
	}
}

func TestDaemonAndProxyKeepSitesVerifiable(t *testing.T) {
	t.Parallel()
	root, macKey := t.TempDir(), encodeBase64URL(bytes.Repeat([]byte{0xfb}, 32))
	writeText(t, root+"/keys.toml", fmt.Sprintf("customer = %q\n", macKey))
	writeText(t, root+"/mac-key", "\ufeff"+macKey+"=\r\n")
	runProgram(t, "..", "go", "build", "-o", root, "./examples/tls-server")
	cluster := testcluster.Start(t, "--shards=1", "--frontends=1", "--landmark-interval=1s", testcluster.WithSettings(t,
		fmt.Sprintf("[acme]\nexternal_account_required = true\nexternal_account_keys_file = %q", root+"/keys.toml")))
	endpoints := "--endpoints=" + filepath.Join(cluster.Directory, devcluster.EndpointsFile)
	checkCommandFails(t, cluster.Program, []string{"request", "--daemon", endpoints, "--out", t.TempDir(), "unbound.test"}, "pass --eab-key-id")
	upstream := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) { fmt.Fprintln(writer, "Hello") }))
	defer upstream.Close()

	getAddress := func(offset int) string { return fmt.Sprint("127.0.0.1:", cluster.HTTP01Port+offset) }
	startSite := func(name, address string, arguments ...string) *managedSite {
		s := &managedSite{t: t, name: name, address: address, directory: filepath.Join(root, name), logPath: filepath.Join(root, name+".log")}
		s.command = slices.Concat([]string{cluster.Program}, arguments, []string{
			endpoints, "--out", s.directory, "--check-interval=500ms", "--eab-key-id=customer", "--eab-key-file", root + "/mac-key",
			"--deploy-hook", `cd "$MTCA_DIRECTORY" && cp standalone-plain.pem deployed.pem`,
		})
		s.startProcess()
		t.Cleanup(func() {
			s.process.Stop(testcluster.Timeout)
			if exitCode := s.process.GetState().ExitCode(); exitCode != 0 || t.Failed() {
				t.Errorf("%s: exit code %d after SIGTERM, and the output:\n%s", name, exitCode, readText(t, s.logPath))
			}
		})
		return s
	}
	proxy := startSite("proxy.test", getAddress(1), "proxy", "--listen", getAddress(1), "--upstream", upstream.URL, "proxy.test")
	daemon := startSite("www.daemon.test", getAddress(2), "request", "--daemon", "*.daemon.test")
	waitForCondition(t, "the daemon has a certificate", func() bool {
		_, err := os.Stat(daemon.getPath(certrequest.StandaloneFile))
		return err == nil
	})
	server := testutil.Must(devcluster.StartProcess([]string{
		root + "/tls-server", "-listen", daemon.address, "-key", daemon.getPath(certrequest.KeyFile),
		daemon.getPath(certrequest.StandaloneFile), daemon.getPath(certrequest.LandmarkFile), daemon.getPath(certrequest.PreviousLandmarkFile),
	}, root+"/server.log"))
	defer server.Stop(time.Second)

	ctx, cancel := context.WithCancel(t.Context())
	var clients sync.WaitGroup
	defer func() { cancel(); clients.Wait() }()
	refreshed, withoutSnapshot, logURL := cluster.NewVerifier(t), cluster.NewVerifier(t), cluster.LogURL
	clients.Go(func() { refreshSnapshots(ctx, refreshed, logURL) })
	sites, current := []*managedSite{proxy, daemon}, map[*managedSite]*x509.Certificate{}
	for _, s := range sites {
		s.waitForPage(withoutSnapshot)
		clients.Go(func() { s.runClients(ctx, refreshed, withoutSnapshot) })
	}
	waitForSuccessors := func(keepsKey bool) {
		t.Helper()
		for _, s := range sites {
			previous := current[s]
			current[s] = s.waitForSuccessor(previous)
			checkEqual(t, s.name+" keeps its key", previous != nil && bytes.Equal(previous.RawSubjectPublicKeyInfo, current[s].RawSubjectPublicKeyInfo), keepsKey)
		}
	}
	openRenewalWindows := func() {
		for _, certificate := range current {
			serial := "0x" + certificate.SerialNumber.Text(16)
			runSequencerCommand(cluster, "set-renewal-window", "--first", serial, "--last", serial, "--duration", "1s", "--allow-short")
		}
	}
	waitForSuccessors(false)
	t.Logf("the proxy serves a certificate of %d bytes", len(current[proxy].Raw))

	for range 3 {
		openRenewalWindows()
		waitForSuccessors(true)
	}

	// A renewal becomes due in a partial outage. Both processes then crash and restart in a total one.
	cluster.KillNodes(cluster.ListNames(config.RoleShard)...)
	openRenewalWindows()
	cluster.KillNodes(cluster.ListNames(config.RoleFrontend, config.RoleSequencer, config.RoleReader, config.RoleMirror, config.RoleWALArchive)...)
	for _, s := range sites {
		s.waitForFailedAttempt("connection refused")
		func() {
			s.mutex.Lock()
			defer s.mutex.Unlock()
			s.process.Signal(syscall.SIGKILL)
			<-s.process.Exited
			s.startProcess()
			s.waitForPage(refreshed)
		}()
		s.waitForFailedAttempt("connection refused")
	}
	cluster.StartNodes(cluster.ListNames()...)
	waitForSuccessors(true)

	revokeCertificates := func(signerFlag, keyFile, reason string) {
		t.Helper()
		for _, s := range sites {
			s.mutex.Lock()
			s.revoked = current[s]
			s.mutex.Unlock()
			cluster.RunCommand("revoke", endpoints, signerFlag, s.getPath(keyFile), "--reason", reason, s.getPath(certrequest.LandmarkFile))
			waitForCondition(t, "the client knows the revocation", func() bool {
				_, err := refreshed.Verify(current[s].Raw, verify.Options{})
				return errors.Is(err, verify.ErrRevoked)
			})
		}
	}
	revokeCertificates("--account-key", "account-key.pem", "superseded")
	waitForSuccessors(true)
	compromised := maps.Clone(current)
	revokeCertificates("--key", certrequest.KeyFile, "keyCompromise")
	waitForSuccessors(false)

	cancel()
	clients.Wait()
	for _, s := range sites {
		paths := testutil.Must(filepath.Glob(s.getPath("replaced-key-*.pem")))
		checkEqual(t, "count of replaced keys", len(paths), 1)
		publicKeyInfo := testutil.Must(x509.MarshalPKIXPublicKey(testutil.Must(secretfile.ReadPrivateKey(paths[0])).Public()))
		checkEqual(t, "the compromised key is kept", bytes.Equal(publicKeyInfo, compromised[s].RawSubjectPublicKeyInfo), true)
		output := readText(t, s.logPath)
		checkEqual(t, "count of certificates", strings.Count(output, "Saved the standalone"), 7)
		t.Logf("%s: %d verified handshakes, %d rejections of a revoked certificate", s.name, s.verifiedCount, s.rejectionCount)
	}
}
