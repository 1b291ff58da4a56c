package e2e

import (
	"context"
	"crypto/rand"
	"fmt"
	"net/http"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	legoacme "github.com/go-acme/lego/v5/acme"
	"github.com/go-acme/lego/v5/certcrypto"
	"github.com/go-acme/lego/v5/certificate"
	"github.com/go-acme/lego/v5/challenge/dnspersist01"
	"github.com/go-acme/lego/v5/lego"
	"github.com/go-acme/lego/v5/registration"
	"github.com/mholt/acmez/v3"
	acmezacme "github.com/mholt/acmez/v3/acme"

	"heliotrope.example/mtca/internal/acme"
	"heliotrope.example/mtca/internal/acmeclient"
	"heliotrope.example/mtca/internal/testcluster"
	"heliotrope.example/mtca/internal/testdns"
	"heliotrope.example/mtca/internal/testutil"
)

func (s *acmeServer) publishText(t *testing.T, name, value string) {
	t.Helper()
	testutil.RequireNoError(t, testdns.ControlClient{URL: s.DNSControlURL}.AddRecord(t.Context(), name, "TXT", fmt.Sprintf("%q", value)))
}

// newPersistAccount returns an account with a record at domain, which ends with parameters.
func (s *acmeServer) newPersistAccount(t *testing.T, domain, parameters string) *account {
	owner := s.newAccount(t)
	owner.Solver = acmeclient.PersistSolver{}
	s.publishText(t, "_validation-persist."+domain, s.CAAIdentity+"; accounturi="+owner.url+parameters)
	return owner
}

// ancestorSolver selects a record that exists, at the domain that it owns.
type ancestorSolver string

func (ancestorSolver) Present(context.Context, acmezacme.Challenge) error { return nil }
func (ancestorSolver) CleanUp(context.Context, acmezacme.Challenge) error { return nil }
func (s ancestorSolver) Payload(context.Context, acmezacme.Challenge) (any, error) {
	return acmezacme.DNSPersist01Options{AncestorDomain: string(s)}, nil
}

func TestDNSPersist(t *testing.T) {
	t.Parallel()
	s := startACMEServer(t, testcluster.WithSettings(t, "[acme]\ncaa_identity = \"CA.Example.test\"\n")) // Records have it in lower case.
	s.CAAIdentity = "ca.example.test"
	defer startRecordedLoad(t, s.Cluster)(nil)
	requireCertificate := func(t *testing.T, chain []byte, names ...string) {
		_, err := testcluster.VerifyPEM(s.NewVerifier(t), chain, names...)
		testutil.RequireNoError(t, err)
	}
	t.Run("mtca request prints the records and then uses them", func(t *testing.T) {
		directory, names := t.TempDir(), []string{"request.test", "*.request.test", "www.other.test"}
		arguments := append([]string{"request", "--endpoints", filepath.Join(s.Directory, "endpoints.json"), "--out", directory, "--dns-persist"}, names...)
		output, err := exec.CommandContext(t.Context(), s.Program, arguments...).CombinedOutput()
		records := regexp.MustCompile(`(?m)^(\S+) IN TXT "(.*)"$`).FindAllStringSubmatch(string(output), -1)
		if err == nil || len(records) != 2 {
			t.Fatalf("without records: %v, expected a failure that lists 2:\n%s", err, output)
		}
		for _, record := range records {
			s.publishText(t, record[1], record[2])
		}
		s.RunCommand(arguments...)
		requireCertificate(t, []byte(readText(t, filepath.Join(directory, "standalone.pem"))), names...)
	})
	t.Run("lego uses accounturi", func(t *testing.T) {
		// Without this, lego asks the system's resolver or a public one.
		dnspersist01.SetDefaultClient(dnspersist01.NewClient(&dnspersist01.Options{RecursiveNameservers: []string{s.Resolver}}))
		user, names := &legoUser{key: generateKey(t)}, []string{"lego.test", "*.lego.test"}
		settings := lego.NewConfig(user)
		settings.CADirURL, settings.HTTPClient = s.ACMEDirectory, s.NewHTTPClient(t)
		client := testutil.Must(lego.NewClient(settings))
		testutil.RequireNoError(t, client.Challenge.SetDNSPersist01(dnspersist01.DisableAuthoritativeNssPropagationRequirement()))
		user.account = testutil.Must(client.Registration.Register(t.Context(), registration.RegisterOptions{TermsOfServiceAgreed: true}))
		record := testutil.Must(dnspersist01.GetChallengeInfo(legoacme.Authorization{Identifier: legoacme.Identifier{Value: names[0]}, Wildcard: true},
			s.CAAIdentity, user.account.Location, time.Time{}))
		s.publishText(t, record.FQDN, record.Value)
		resource, err := client.Certificate.Obtain(t.Context(), certificate.ObtainRequest{Domains: names, KeyType: certcrypto.EC256, Bundle: true})
		testutil.RequireNoError(t, err)
		requireCertificate(t, resource.Certificate, names...)
	})
	t.Run("acmez uses accountdigest at an ancestor", func(t *testing.T) {
		names := []string{"www.acmez.test", "*.a.b.acmez.test"}
		client := acmez.Client{
			// acmez caches directories by URL for the whole process, and an earlier test may have used this port with another CAA identity.
			Client:           &acmezacme.Client{Directory: s.ACMEDirectory + "#" + rand.Text(), HTTPClient: s.NewHTTPClient(t)},
			ChallengeSolvers: map[string]acmez.Solver{acmezacme.ChallengeTypeDNSPersist01: ancestorSolver("acmez.test")},
		}
		owner := testutil.Must(client.NewAccount(t.Context(), acmezacme.Account{PrivateKey: generateKey(t), TermsOfServiceAgreed: true}))
		challenge := acmezacme.Challenge{Identifier: acmezacme.Identifier{Type: "dns", Value: "acmez.test"}, IssuerDomainNames: s.directory.Meta.IssuerDomainNames}
		name, value, err := challenge.DNSPersist01TXTRecord(owner, acmezacme.DNSPersist01Options{IssuerDomainName: s.CAAIdentity, Wildcard: true})
		testutil.RequireNoError(t, err)
		s.publishText(t, name, value)
		chains, err := client.ObtainCertificateForSANs(t.Context(), owner, generateKey(t), names)
		testutil.RequireNoError(t, err)
		requireCertificate(t, chains[0].ChainPEM, names...)
	})
	t.Run("persistUntil ends the authorization and its reuse", func(t *testing.T) {
		until := time.Now().Add(30 * time.Minute).Truncate(time.Second)
		owner := s.newPersistAccount(t, "until.test", fmt.Sprint("; persistUntil=", until.Unix()))
		issued := owner.obtain(t, "until.test")
		var authorization acme.Authorization
		s.post(t, owner.signer, issued.Order.Authorizations[0], nil).decode(t, http.StatusOK, &authorization)
		checkEqual(t, "expires", authorization.Expires.Unix(), until.Add(-10*time.Minute).Unix())
		checkEqual(t, "the next order", owner.createOrder(t, newOrderRequest("until.test")).Status, acme.StatusPending)
		evidence := s.RunCommand("admin", "evidence", "--config", s.GetNode("frontend-1").ConfigFile, "--serial", issued.Serial.Format())
		for _, expected := range []string{"dns-persist-01", "_validation-persist.until.test", fmt.Sprint(`"persist_until": `, until.Unix())} {
			checkEqual(t, "the evidence has "+expected, strings.Contains(evidence, expected), true)
		}
		late := s.newPersistAccount(t, "late.test", fmt.Sprint("; persistUntil=", time.Now().Add(time.Minute).Unix()))
		_, err := late.PrepareOrder(t.Context(), "late.test")
		checkRejection(t, err, acme.IncorrectResponse, "persists until")
	})
	t.Run("a deleted record authorizes no further validation", func(t *testing.T) {
		owner := s.newPersistAccount(t, "withdrawn.test", "; policy=wildcard")
		owner.obtain(t, "withdrawn.test")
		value := fmt.Sprintf("%q", s.CAAIdentity+"; accounturi="+owner.url+"; policy=wildcard")
		testutil.RequireNoError(t, testdns.ControlClient{URL: s.DNSControlURL}.RemoveRecord(t.Context(), "_validation-persist.withdrawn.test", "TXT", value))
		_, err := owner.PrepareOrder(t.Context(), "*.withdrawn.test")
		checkRejection(t, err, acme.IncorrectResponse, "no TXT record")
	})
	t.Run("CAA selects the method", func(t *testing.T) {
		for index, method := range []string{"dns-persist-01", "ca-tbr-22", "dns-01"} {
			name := fmt.Sprintf("caa-%d.test", index)
			testutil.RequireNoError(t, testdns.ControlClient{URL: s.DNSControlURL}.AddRecord(t.Context(), name, "CAA",
				fmt.Sprintf(`0 issue "%s; validationmethods=%s"`, s.CAAIdentity, method)))
			if _, err := s.newPersistAccount(t, name, "").ObtainCertificate(t.Context(), name); method == "dns-01" {
				checkRejection(t, err, acme.CAA, "validationmethods")
			} else {
				testutil.RequireNoError(t, err)
			}
		}
	})
	t.Run("a bad ancestorDomain leaves the challenge pending", func(t *testing.T) {
		owner := s.newPersistAccount(t, "parent.test", "; policy=wildcard")
		url := s.fetchChallenge(t, owner, owner.createOrder(t, newOrderRequest("a.b.parent.test")), acme.ChallengeDNSPersist01).URL
		for _, value := range []string{`null`, `1`, `""`, `"a.b.parent.test"`, `"arent.test"`, `"Parent.test"`, `"parent.test."`, `"other.test"`} {
			s.post(t, owner.signer, url, `{"ancestorDomain":`+value+`}`).checkProblem(t, http.StatusBadRequest, acme.Malformed, "ancestorDomain")
		}
		s.post(t, owner.signer, url, `{"ancestorDomain":"test"}`).checkProblem(t, http.StatusForbidden, acme.Unauthorized, "registered domain")
		s.post(t, owner.signer, url, `{"ancestorDomain":"parent.test"}`).decode(t, http.StatusOK, nil)
		s.pollUntil(t, owner, url, acme.StatusValid)
		s.post(t, owner.signer, url, `{}`).checkProblem(t, http.StatusBadRequest, acme.Malformed, "earlier response")
		s.post(t, owner.signer, url, `{"ancestorDomain":"parent.test"}`).checkObjectStatus(t, acme.StatusValid)
	})
}
