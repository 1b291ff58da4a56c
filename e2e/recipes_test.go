package e2e

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"heliotrope.example/mtca/internal/devcluster"
	"heliotrope.example/mtca/internal/testcluster"
	"heliotrope.example/mtca/internal/testutil"
	"heliotrope.example/mtca/mtctls"
	"heliotrope.example/mtca/verify"
)

const recipeName = "site.test"

// recipeSite runs the blocks of docs/use/tls-servers.md, with their paths below root and their ports on loopback.
type recipeSite struct {
	cluster     *testcluster.Cluster
	root        string
	tlsPort     int
	backend     string
	environment []string
}

func newRecipeSite(t *testing.T) *recipeSite {
	s := &recipeSite{root: t.TempDir(), tlsPort: testutil.ReservePorts(t)}
	s.cluster = testcluster.Start(t, "--shards=1", "--frontends=1", testcluster.WithSettings(t, fmt.Sprintf("[validation]\ntls_port = %d\n", s.tlsPort)))
	for _, directory := range []string{"bin", "etc/default", "etc/haproxy", "etc/ssl", "var/www/html"} {
		testutil.RequireNoError(t, os.MkdirAll(filepath.Join(s.root, directory), 0o755))
	}
	writeText(t, s.root+"/var/www/html/index.html", "Hello\n")
	backend := httptest.NewServer(http.FileServer(http.Dir(s.root + "/var/www/html")))
	t.Cleanup(backend.Close)
	s.backend = backend.Listener.Addr().String()
	for name, script := range map[string]string{
		"mtca": fmt.Sprintf(`exec %s "$@" --tls-root %s`, s.cluster.Program, s.cluster.TLSRoot),
		"certbot": fmt.Sprintf(`exec %s "$@" --server "$URL" --non-interactive --no-random-sleep-on-renew `+
			"--config-dir %[2]s --work-dir %[2]s --logs-dir %[2]s", testutil.RequireProgram(t, "certbot"), s.root+"/etc/letsencrypt"),
		"systemctl": `kill -HUP "$(cat ` + s.root + `/$2.pid)"`, // only "reload SERVICE"
	} {
		testutil.RequireNoError(t, os.WriteFile(filepath.Join(s.root, "bin", name), []byte("#!/bin/sh\n"+script+"\n"), 0o755))
	}
	s.environment = []string{"PATH=" + s.root + "/bin:" + os.Getenv("PATH"),
		"URL=" + s.cluster.ACMEDirectory, "REQUESTS_CA_BUNDLE=" + s.cluster.TLSRoot}
	return s
}

// readBlocks returns the code blocks of a section.
func (s *recipeSite) readBlocks(t *testing.T, heading string) (blocks []string) {
	_, section, _ := strings.Cut(readText(t, "../docs/use/tls-servers.md"), "\n## "+heading+"\n")
	section, _, _ = strings.Cut(section, "\n## ")
	replacements := map[string]string{"0.0.0.0": "127.0.0.1", "127.0.0.1:8080": s.backend, "/etc/": s.root + "/etc/", "/var/": s.root + "/var/",
		"80": strconv.Itoa(s.cluster.HTTP01Port), "443": strconv.Itoa(s.tlsPort)}
	replaced := regexp.MustCompile(`0\.0\.0\.0|127\.0\.0\.1:8080|/etc/|/var/|\b(80|443)\b`)
	for _, block := range regexp.MustCompile("(?s)```\\w+\n(.*?)```").FindAllStringSubmatch(section, -1) {
		blocks = append(blocks, replaced.ReplaceAllStringFunc(block[1], func(text string) string { return replacements[text] }))
	}
	if len(blocks) == 0 {
		t.Fatalf("the section %q has no code block", heading)
	}
	return blocks
}

func (s *recipeSite) writeFile(t *testing.T, name, text string) (path string) {
	path = filepath.Join(s.root, name)
	writeText(t, path, text)
	return path
}

func (s *recipeSite) runScript(t *testing.T, script string) {
	t.Helper()
	runClient(t, s.root, s.environment, "sh", "-ec", script)
}

// startServer runs a program until the test ends.
func (s *recipeSite) startServer(t *testing.T, program string, arguments ...string) {
	logPath := filepath.Join(t.TempDir(), "log")
	command := slices.Concat([]string{testutil.RequireProgram(t, "env")}, s.environment, []string{testutil.RequireProgram(t, program)}, arguments)
	process := testutil.Must(devcluster.StartProcess(command, logPath))
	t.Cleanup(func() {
		process.Stop(5 * time.Second)
		if t.Failed() {
			t.Log(readText(t, logPath))
		}
	})
}

func (s *recipeSite) getAddress() string { return fmt.Sprint("127.0.0.1:", s.tlsPort) }

func (s *recipeSite) verifyStored(t *testing.T) *verify.Result {
	chain := readText(t, s.root+"/etc/letsencrypt/live/"+recipeName+"/cert.pem")
	return testutil.Must(testcluster.VerifyPEM(s.cluster.NewVerifier(t), []byte(chain), recipeName))
}

// fetchPage returns the state of a verified connection over which it got the home page.
func (s *recipeSite) fetchPage(t *testing.T) (*tls.ConnectionState, error) {
	dialer := &mtctls.Dialer{Verifier: s.cluster.NewVerifier(t), ServerName: recipeName}
	client := &http.Client{Timeout: testcluster.Timeout, Transport: &http.Transport{DialTLSContext: dialer.DialContext, DisableKeepAlives: true}}
	request := testutil.Must(http.NewRequest(http.MethodGet, "https://"+s.getAddress(), nil))
	request.Host = recipeName
	response, err := client.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return nil, fmt.Errorf("status %s", response.Status)
	}
	return response.TLS, nil
}

// waitUntilServed waits for the page with the certificate that certbot stored last.
func (s *recipeSite) waitUntilServed(t *testing.T) {
	t.Helper()
	s.waitForCertificate(t, s.verifyStored(t).Certificate)
}

func (s *recipeSite) waitForCertificate(t *testing.T, expected *x509.Certificate) {
	t.Helper()
	testutil.WaitUntil(t, testcluster.Timeout, func() error {
		state, err := s.fetchPage(t)
		if err == nil && !state.PeerCertificates[0].Equal(expected) {
			err = fmt.Errorf("the server sent serial %s, expected %s", state.PeerCertificates[0].SerialNumber, expected.SerialNumber)
		}
		return err
	})
}

// renewThroughRedirect runs script while no renewal is due. It then renews every certificate, as certbot's timer does,
// with a new account, which has no authorization to reuse.
func (s *recipeSite) renewThroughRedirect(t *testing.T, script string) {
	previous := s.verifyStored(t).Serial
	s.runScript(t, "rm -r etc/letsencrypt/accounts; "+
		"sed -i -e '1i renew_before_expiry = 3 days' -e '/^account =/d' -e '/^renew_before_expiry =/d' etc/letsencrypt/renewal/*.conf\n"+
		"certbot register --agree-tos --register-unsafely-without-email\n"+script+"certbot renew --force-renewal")
	serial := s.verifyStored(t).Serial
	evidence := s.cluster.RunCommand("admin", "evidence", "--config", s.cluster.GetNode("frontend-1").ConfigFile,
		"--serial", fmt.Sprintf("%d/%d", serial.LogNumber(), serial.Index()))
	if serial <= previous || !strings.Contains(evidence, "https://"+recipeName) {
		t.Fatalf("the renewal of %s gave %s, with no redirect to HTTPS in the evidence:\n%s", previous.Describe(), serial.Describe(), evidence)
	}
	s.waitUntilServed(t)
}

func (s *recipeSite) getNginxArguments(t *testing.T, servers string) []string {
	text := "daemon off; user root; pid nginx.pid; events {}\nhttp {\naccess_log off;\n"
	for _, kind := range []string{"client_body", "proxy", "fastcgi", "uwsgi", "scgi"} {
		text += kind + "_temp_path " + kind + ";\n"
	}
	return []string{"-e", "stderr", "-p", s.root, "-c", s.writeFile(t, "nginx.conf", text+servers+"}\n")}
}

// checkPlainFile gives the plain file of "mtca request" to GnuTLS and to nginx.
func (s *recipeSite) checkPlainFile(t *testing.T) {
	directory := t.TempDir()
	s.cluster.RunCommand("request", "--endpoints", s.cluster.Directory+"/endpoints.json", "--out", directory, recipeName)
	runProgram(t, directory, "certtool", "--certificate-info", "--infile", "standalone-plain.pem")
	replacer := strings.NewReplacer(s.root+"/etc/letsencrypt/live/"+recipeName, directory, "cert.pem", "standalone-plain.pem", "privkey.pem", "key.pem")
	s.startServer(t, "nginx", s.getNginxArguments(t, replacer.Replace(s.readBlocks(t, "nginx")[0]))...)
	s.waitForCertificate(t, testutil.Must(testcluster.VerifyPEM(s.cluster.NewVerifier(t), []byte(readText(t, directory+"/standalone.pem")), recipeName)).Certificate)
}

func TestServerRecipes(t *testing.T) {
	t.Parallel()
	s := newRecipeSite(t)
	s.runScript(t, s.readBlocks(t, "OpenSSL's security level")[0])
	if !t.Run("first certificate", func(t *testing.T) {
		serveHTTP01(t, s.cluster, http.FileServer(http.Dir(s.root+"/var/www/html")))
		s.runScript(t, s.readBlocks(t, "The certificate")[0])
	}) {
		return
	}
	t.Run("nginx", func(t *testing.T) {
		blocks := s.readBlocks(t, "nginx")
		s.startServer(t, "nginx", s.getNginxArguments(t, blocks[0])...)
		s.waitUntilServed(t)
		s.renewThroughRedirect(t, blocks[1])
		_, err := tls.Dial("tcp", s.getAddress(), mtctls.NewClientConfig(s.cluster.NewVerifier(t), recipeName))
		checkEqual(t, "the documented error of crypto/tls", fmt.Sprint(err), "remote error: tls: handshake failure")
	})
	t.Run("mtca proxy", func(t *testing.T) {
		s.startServer(t, "sh", "-c", "exec "+s.readBlocks(t, "mtca proxy")[0])
		testutil.WaitUntil(t, testcluster.Timeout, func() error {
			_, err := s.fetchPage(t)
			return err
		})
	})
	t.Run("nginx with TLS 1.2", func(t *testing.T) {
		s.startServer(t, "nginx", s.getNginxArguments(t, strings.Replace(s.readBlocks(t, "nginx")[0], " TLSv1.3", "", 1))...)
		s.waitUntilServed(t)
	})
	t.Run("nginx at the default security level", func(t *testing.T) {
		arguments := s.getNginxArguments(t, strings.Replace(s.readBlocks(t, "nginx")[0], ":@SECLEVEL=0", "", 1))
		if output, _ := exec.Command(testutil.RequireProgram(t, "nginx"), append(arguments, "-t")...).CombinedOutput(); !strings.Contains(string(output), "ca md too weak") {
			t.Errorf("the page's error is not in %q", output)
		}
	})
	t.Run("nginx with fullchain.pem", func(t *testing.T) {
		s.startServer(t, "nginx", s.getNginxArguments(t, strings.Replace(s.readBlocks(t, "nginx")[0], "cert.pem", "fullchain.pem", 1))...)
		testutil.WaitUntil(t, testcluster.Timeout, func() error {
			if _, err := s.fetchPage(t); err == nil || errors.Is(err, syscall.ECONNREFUSED) {
				return fmt.Errorf("the result is %v, expected a closed connection", err) //nolint:errorlint // err may be nil.
			}
			return nil
		})
	})
	t.Run("HAProxy", func(t *testing.T) {
		blocks := s.readBlocks(t, "HAProxy")
		s.runScript(t, blocks[0])
		variable := strings.TrimSpace(readText(t, s.root+"/etc/default/haproxy")) // the EnvironmentFile of Debian's service
		s.startServer(t, "env", variable, testutil.RequireProgram(t, "haproxy"), "-W", "-db", "-n", "100", "-p", s.root+"/haproxy.pid", "-f", s.writeFile(t, "haproxy.cfg", blocks[1]))
		s.waitUntilServed(t)
		s.runScript(t, strings.Replace(s.readBlocks(t, "The certificate")[0], recipeName, "webmail.test", 1)) // It is renewed last.
		s.renewThroughRedirect(t, blocks[2])
	})
	t.Run("mtca request", s.checkPlainFile)
	t.Run("Python", func(t *testing.T) {
		s.startServer(t, "python3", s.writeFile(t, "script", s.readBlocks(t, "Python")[0]))
		s.waitUntilServed(t)
		idleConnection := testutil.Must(net.Dial("tcp", s.getAddress()))
		defer idleConnection.Close()
		s.waitUntilServed(t)
	})
	t.Run("revocation", func(t *testing.T) {
		s.runScript(t, s.readBlocks(t, "Revoking with the certificate's key")[0])
		// Only a request that the certificate's key signed blocks that key.
		output := runClient(t, s.root, s.environment, "sh", "-c",
			"certbot certonly --webroot --webroot-path var/www/html --domains "+recipeName+" --reuse-key --force-renewal 2>&1 || cat etc/letsencrypt/letsencrypt.log")
		if !strings.Contains(string(output), "compromise") {
			t.Errorf("the key is not refused as compromised:\n%s", output)
		}
	})
}
