package e2e

import (
	"context"
	"crypto"
	"crypto/rand"
	"crypto/rsa"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/asn1"
	"encoding/base64"
	"encoding/json/v2"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	acmezacme "github.com/mholt/acmez/v3/acme"

	"heliotrope.example/mtca/internal/acme"
	"heliotrope.example/mtca/internal/acmeclient"
	"heliotrope.example/mtca/internal/frontend"
	"heliotrope.example/mtca/internal/testcluster"
	"heliotrope.example/mtca/internal/testdns"
	"heliotrope.example/mtca/internal/testutil"
)

// findProblem returns the problem of a rejected request or of an invalid authorization or order.
func findProblem(err error) *acme.Problem {
	if invalid, ok := errors.AsType[*acmeclient.InvalidError](err); ok {
		return invalid.Problem
	}
	problem, _ := errors.AsType[*acme.Problem](err)
	return problem
}

func checkRejection(t *testing.T, err error, expectedType acme.ProblemType, expectedDetail string) {
	t.Helper()
	if problem := findProblem(err); problem == nil || problem.Type != expectedType || !strings.Contains(problem.Detail, expectedDetail) {
		t.Fatalf("error %v, expected %s with %q", err, expectedType, expectedDetail)
	}
}

// In February 2020 Boulder checked CAA again for one name of an order and skipped the others.
func TestCAAIsCheckedAgainForEveryReusedAuthorization(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t)
	subscriber, control := cluster.NewSubscriber(t), testdns.ControlClient{URL: cluster.DNSControlURL}
	names := []string{"a.test", "b.test", "c.test"}
	first, err := subscriber.ObtainCertificate(t.Context(), names...)
	testutil.RequireNoError(t, err)

	subscriber.Solver = acmeclient.DNSSolver{ChangeRecord: func(context.Context, string, string, string) error {
		return errors.New("the authorization was not reused")
	}}
	for _, name := range names {
		testutil.RequireNoError(t, control.AddRecord(t.Context(), name, "CAA", `0 issue "other.test"`))
		_, err := subscriber.ObtainCertificate(t.Context(), names...)
		checkRejection(t, err, acme.CAA, "issuance for "+name)
		testutil.RequireNoError(t, control.AddRecord(t.Context(), name, "CAA",
			fmt.Sprintf(`0 issue "heliotrope.test; accounturi=%s; validationmethods=dns-01"`, subscriber.Account.URL)))
	}
	last, err := subscriber.ObtainCertificate(t.Context(), names...)
	testutil.RequireNoError(t, err)
	checkOneEntryPerCertificate(t, cluster, []*testcluster.Certificate{first, last})

	_, err = cluster.NewSubscriber(t).ObtainCertificate(t.Context(), names[0])
	checkRejection(t, err, acme.CAA, "accounturi")
}

// alpnSolver responds to tls-alpn-01 with one TLS version and one extension OID.
type alpnSolver struct {
	address string
	key     crypto.Signer
	version uint16
	oid     asn1.ObjectIdentifier
}

func (alpnSolver) ChallengeType() acme.ChallengeType { return acme.ChallengeTLSALPN01 }

func (s alpnSolver) Present(_ context.Context, identifier acme.Identifier, _, keyAuthorization string) (func(), error) {
	digest := sha256.Sum256([]byte(keyAuthorization))
	template := &x509.Certificate{
		DNSNames:        []string{identifier.Value},
		ExtraExtensions: []pkix.Extension{{Id: s.oid, Critical: true, Value: append([]byte{asn1.TagOctetString, sha256.Size}, digest[:]...)}},
	}
	der, err := x509.CreateCertificate(rand.Reader, template, template, s.key.Public(), s.key)
	if err != nil {
		return nil, err
	}
	listener, err := tls.Listen("tcp", s.address, &tls.Config{
		Certificates: []tls.Certificate{{Certificate: [][]byte{der}, PrivateKey: s.key}},
		NextProtos:   []string{"acme-tls/1"}, MinVersion: s.version, MaxVersion: s.version,
	})
	if err != nil {
		return nil, err
	}
	go func() {
		if conn, err := listener.Accept(); err == nil {
			defer conn.Close()
			_ = conn.(*tls.Conn).Handshake()
		}
	}()
	return func() { _ = listener.Close() }, nil
}

// In January 2022 Let's Encrypt revoked the certificates that it had validated over TLS 1.1 or with
// an obsolete OID.
func TestTLSALPNNeedsTLS12AndTheCurrentOID(t *testing.T) {
	t.Parallel()
	port := testutil.ReservePorts(t)
	subscriber := testcluster.Start(t, testcluster.WithSettings(t, fmt.Sprintf("[validation]\ntls_port = %d", port))).NewSubscriber(t)
	current, obsolete := asn1.ObjectIdentifier{1, 3, 6, 1, 5, 5, 7, 1, 31}, asn1.ObjectIdentifier{1, 3, 6, 1, 5, 5, 7, 1, 30, 1}
	obtain := func(name string, version uint16, oid asn1.ObjectIdentifier) error {
		subscriber.Solver = alpnSolver{fmt.Sprint("127.0.0.1:", port), generateKey(t), version, oid}
		_, err := subscriber.ObtainCertificate(t.Context(), name)
		return err
	}
	checkRejection(t, obtain("a.test", tls.VersionTLS11, current), acme.TLS, "protocol version")
	checkRejection(t, obtain("b.test", tls.VersionTLS12, obsolete), acme.Unauthorized, "acmeIdentifier")
	testutil.RequireNoError(t, obtain("c.test", tls.VersionTLS12, current))
}

func finalizeWithKey(ctx context.Context, subscriber *testcluster.Subscriber, key crypto.Signer) error {
	order, err := subscriber.PrepareOrder(ctx, "key.test")
	if err != nil {
		return err
	}
	csr, err := x509.CreateCertificateRequest(rand.Reader, &x509.CertificateRequest{DNSNames: []string{"key.test"}}, key)
	if err != nil {
		return err
	}
	return subscriber.Client.Finalize(ctx, subscriber.Account, order, csr)
}

// In 2017 Let's Encrypt certified a key from Debian's defective random number generator.
func TestWeakBlockedAndCompromisedKeysAreRejected(t *testing.T) {
	t.Parallel()
	blockedKey := generateKey(t)
	publicKeyInfo, err := x509.MarshalPKIXPublicKey(blockedKey.Public())
	testutil.RequireNoError(t, err)
	path := filepath.Join(t.TempDir(), "keys.txt")
	testutil.RequireNoError(t, os.WriteFile(path, fmt.Appendf(nil, "%x\n", sha256.Sum256(publicKeyInfo)), 0o600))
	cluster := testcluster.Start(t, testcluster.WithSettings(t, fmt.Sprintf("[policy]\nblocked_keys_file = %q", path)))
	subscriber := cluster.NewSubscriber(t)

	revoked := obtainCertificate(t, subscriber, "revoked.test")
	client := acmezacme.Client{Directory: cluster.ACMEDirectory, HTTPClient: cluster.NewHTTPClient(t)}
	testutil.RequireNoError(t, client.RevokeCertificate(t.Context(), acmezacme.Account{}, revoked.Certificate, revoked.Key, acmezacme.ReasonKeyCompromise))
	weakKey, err := rsa.GenerateKey(rand.Reader, 1024)
	testutil.RequireNoError(t, err)
	for range cluster.FrontendAddresses { // Each new subscriber connects to the next frontend.
		subscriber = cluster.NewSubscriber(t)
		checkRejection(t, finalizeWithKey(t.Context(), subscriber, revoked.Key), acme.BadCSR, "compromise")
	}
	checkRejection(t, finalizeWithKey(t.Context(), subscriber, weakKey), acme.BadCSR, "1024 bits")
	checkRejection(t, finalizeWithKey(t.Context(), subscriber, blockedKey), acme.BadCSR, "blocked")
	checkOneEntryPerCertificate(t, cluster, []*testcluster.Certificate{revoked, obtainCertificate(t, subscriber, "key.test")})
}

// accountDNSSolver responds to dns-account-01 at the name that acmez derives.
type accountDNSSolver struct {
	control    testdns.ControlClient
	accountURL string
}

func (accountDNSSolver) ChallengeType() acme.ChallengeType { return acme.ChallengeDNSAccount01 }

func (s accountDNSSolver) Present(ctx context.Context, identifier acme.Identifier, _, keyAuthorization string) (func(), error) {
	challenge := acmezacme.Challenge{Identifier: acmezacme.Identifier{Value: identifier.Value}}
	digest := sha256.Sum256([]byte(keyAuthorization))
	name := challenge.DNSAccount01TXTRecordName(acmezacme.Account{Location: s.accountURL})
	return func() {}, s.control.AddRecord(ctx, name, "TXT", base64.RawURLEncoding.EncodeToString(digest[:]))
}

func TestIdentifierTypesAndProfiles(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t)
	subscriber := cluster.NewSubscriber(t)
	subscriber.Solver = accountDNSSolver{testdns.ControlClient{URL: cluster.DNSControlURL}, subscriber.Account.URL}
	obtainCertificate(t, subscriber, "*.xn--bcher-kva.test")

	ctx, client, account := t.Context(), subscriber.Client, subscriber.Account
	order, err := client.CreateOrder(ctx, account, acme.OrderRequest{Profile: "short", Identifiers: []acme.Identifier{{Type: acme.IdentifierIP, Value: "127.0.0.1"}}})
	testutil.RequireNoError(t, err)
	testutil.RequireNoError(t, client.Authorize(ctx, account, order, acmeclient.ListenerSolver{Address: fmt.Sprint("127.0.0.1:", cluster.HTTP01Port)}))
	csr, err := x509.CreateCertificateRequest(rand.Reader, &x509.CertificateRequest{IPAddresses: []net.IP{{127, 0, 0, 1}}}, generateKey(t))
	testutil.RequireNoError(t, err)
	testutil.RequireNoError(t, client.Finalize(ctx, account, order, csr))
	download, err := client.DownloadCertificate(ctx, account, order.Certificate, acme.MediaTypeChain)
	testutil.RequireNoError(t, err)
	result, err := testcluster.VerifyPEM(cluster.NewVerifier(t), download.PEM)
	testutil.RequireNoError(t, err)
	if c := result.Certificate; fmt.Sprint(c.IPAddresses) != "[127.0.0.1]" || c.NotAfter.Sub(c.NotBefore) != 48*time.Hour-time.Second {
		t.Errorf("the certificate is for %v from %s to %s, expected 127.0.0.1 for 48 hours", c.IPAddresses, c.NotBefore, c.NotAfter)
	}
}

// startWithPerspectives starts a cluster with 5 perspectives, each with a DNS server of its own.
func startWithPerspectives(t *testing.T) (*testcluster.Cluster, []*testdns.Server) {
	basePort := testutil.ReservePorts(t)
	var servers []*testdns.Server
	var settings strings.Builder
	for index, registry := range []string{"ARIN", "ARIN", "RIPE", "RIPE", "APNIC"} {
		server, err := testdns.Start(testdns.Config{})
		testutil.RequireNoError(t, err)
		t.Cleanup(func() { _ = server.Close() })
		servers = append(servers, server)
		fmt.Fprintf(&settings, "[[perspectives]]\naddress = '127.0.0.1:%d'\nstatus_listen = '127.0.0.1:%d'\nregistry = %q\nresolvers = [%q]\n",
			basePort+2*index, basePort+2*index+1, registry, server.Address())
	}
	return testcluster.Start(t, testcluster.WithSettings(t, settings.String())), servers
}

func TestPerspectivesMustCorroborate(t *testing.T) {
	t.Parallel()
	cluster, servers := startWithPerspectives(t)
	subscriber, control := cluster.NewSubscriber(t), testdns.ControlClient{URL: cluster.DNSControlURL}
	// obtain shows the TXT record to the frontends and to the perspectives from firstIndex on.
	obtain := func(ctx context.Context, name string, firstIndex int) (*testcluster.Certificate, error) {
		subscriber.Solver = acmeclient.DNSSolver{ChangeRecord: func(ctx context.Context, action, name, value string) (err error) {
			if action == "remove" {
				return nil
			}
			for _, server := range servers[firstIndex:] {
				err = errors.Join(err, server.AddRecord(name, "TXT", value))
			}
			return errors.Join(err, control.AddRecord(ctx, name, "TXT", value))
		}}
		return subscriber.ObtainCertificate(ctx, name)
	}
	first, err := obtain(t.Context(), "one-refuses.test", 1)
	testutil.RequireNoError(t, err)
	evidence := cluster.RunCommand("admin", "evidence", "--config", cluster.GetNode("frontend-1").ConfigFile, "--serial", first.Certificate.SerialNumber.Text(16))
	var report frontend.EvidenceReport
	testutil.RequireNoError(t, json.Unmarshal([]byte(evidence), &report))
	if v := report.Validations[0]; v.Identifier != "one-refuses.test" || len(v.Perspectives) != 4 || slices.Contains(v.Perspectives, "perspective-1") || report.CAA.PerspectiveCount != 5 {
		t.Errorf("the evidence does not record the quorum: %s", evidence)
	}
	_, err = obtain(t.Context(), "two-refuse.test", 2)
	checkRejection(t, err, acme.Unauthorized, "remote network perspective")
	for _, server := range servers[:2] {
		testutil.RequireNoError(t, server.AddRecord("caa.test", "CAA", `0 issue ";"`))
	}
	_, err = obtain(t.Context(), "caa.test", 0)
	checkRejection(t, err, acme.CAA, "remote network perspective")

	cluster.SignalNodes(syscall.SIGSTOP, "perspective-1")
	second, err := obtain(t.Context(), "one-paused.test", 0)
	testutil.RequireNoError(t, err)

	// Without a quorum the order waits, and it completes when the perspectives return.
	cluster.KillNodes("perspective-1", "perspective-2")
	subscriber.Client.Retry = true
	queryCount := servers[4].QueryCount()
	var third *testcluster.Certificate
	result := make(chan error, 1)
	go func() {
		var err error
		third, err = obtain(t.Context(), "two-stopped.test", 0)
		result <- err
	}()
	testutil.WaitUntil(t, testcluster.Timeout, func() error {
		if len(result) == 0 && servers[4].QueryCount() < queryCount+2 {
			return errors.New("the validation was not repeated")
		}
		return nil
	})
	if len(result) > 0 {
		t.Fatalf("the order ended without a quorum of perspectives: %v", <-result)
	}
	cluster.StartNodes("perspective-1", "perspective-2")
	testutil.RequireNoError(t, <-result)
	checkOneEntryPerCertificate(t, cluster, []*testcluster.Certificate{first, second, third})

	a := auditor{t, cluster.GetNode("frontend-1").ConfigFile}
	a.requireText([]string{"--name", "two-refuse.test", "--event", "validation-failed"}, "/5 ", `"perspective-1","result":"rejected"`, `"perspective-2","result":"rejected"`)
	a.requireText([]string{"--name", "caa.test", "--event", "issuance-refused"}, `"method":"caa"`, `"perspective-1","result":"rejected"`)
	a.requireText([]string{"--name", "one-paused.test", "--event", "certificate-issued"}, "quorum=4/5", `"perspective-1","result":"not awaited"`)
}
