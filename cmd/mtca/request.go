package main

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"heliotrope.example/mtca/internal/acmeclient"
	"heliotrope.example/mtca/internal/certrequest"
	"heliotrope.example/mtca/internal/devcluster"
	"heliotrope.example/mtca/internal/testdns"
	"heliotrope.example/mtca/verify"
)

const acmeRequestTimeout = 30 * time.Second

type requestCommand struct {
	Names []string `arg:"" name:"name" help:"DNS names, wildcards or IP addresses."`

	Directory    string   `xor:"server" required:"" placeholder:"URL" help:"ACME directory. There is no default server."`
	Endpoints    string   `xor:"server" required:"" placeholder:"FILE" help:"endpoints.json of \"mtca dev\". It supplies the directory, --tls-root, --trust and both challenge types."`
	TLSRoot      *string  `placeholder:"FILE" help:"Roots of the server's TLS certificate. Default: the system's."`
	Trust        *string  `placeholder:"FILE" help:"trust.json, to verify the standalone certificate before saving it."`
	AccountKey   string   `placeholder:"FILE" help:"Created if missing. Default: account-key.pem in the output directory."`
	Contact      []string `placeholder:"mailto:ADDRESS" help:"Contact of a new account."`
	AgreeToTerms bool     `help:"Accept the server's terms of service."`

	HTTP01Listen string `name:"http01-listen" xor:"solver" placeholder:"ADDRESS" help:"Answer http-01 on this address. Default: :80."`
	Webroot      string `xor:"solver" type:"existingdir" placeholder:"DIR" help:"Answer http-01 with a file below the root of a running web server."`
	DNSHook      string `xor:"solver" placeholder:"PROGRAM" help:"Answer dns-01 by running \"PROGRAM add|remove NAME VALUE\", which returns once the TXT record is visible."`

	Out     string        `placeholder:"DIR" help:"Output directory. Default: the first name, with _ for *."`
	KeyType string        `enum:",p256,p384,rsa2048,rsa3072,rsa4096,mldsa44,mldsa65,mldsa87" default:"" placeholder:"TYPE" help:"Type of a new certificate key: p256 (default), p384, rsa2048, rsa3072, rsa4096, mldsa44, mldsa65 or mldsa87."`
	Profile string        `placeholder:"NAME" help:"Certificate profile. Default: the server's."`
	Wait    bool          `help:"Wait for the landmark-relative certificate."`
	Force   bool          `help:"Replace a certificate that is not due for renewal."`
	Timeout time.Duration `default:"10m" help:"Time limit, not counting the wait for a landmark."`
}

func (requestCommand) Help() string {
	return `Writes key.pem, standalone.pem and, once a landmark covers the certificate, landmark.pem. Run the same command
every hour or so: it fetches a missing landmark.pem, and renews with the same key when the server suggests it.

Examples:
  mtca request --endpoints dev-data/endpoints.json --wait example.test www.example.test
  mtca request --directory https://ca.example/directory --webroot /var/www example.com
  mtca request --directory https://ca.example/directory --dns-hook ./update-dns '*.example.com'`
}

func (c *requestCommand) Run(ctx context.Context) error {
	config, err := c.buildConfig()
	if err != nil {
		return usageError{err}
	}
	err = certrequest.Run(ctx, config)
	if _, untrusted := errors.AsType[*tls.CertificateVerificationError](err); untrusted {
		return fmt.Errorf("%w; pass the server's root certificate as --tls-root", err)
	}
	return err
}

func (c *requestCommand) buildConfig() (config certrequest.Config, err error) {
	tlsRootPath, rootErr := getOptionalPath("--tls-root", c.TLSRoot)
	trustPath, trustErr := getOptionalPath("--trust", c.Trust)
	if err := cmp.Or(rootErr, trustErr); err != nil {
		return config, err
	}
	var endpoints *devcluster.Endpoints
	if c.Endpoints != "" {
		if endpoints, err = devcluster.ReadEndpoints(c.Endpoints); err != nil {
			return config, err
		}
		c.Directory, tlsRootPath, trustPath = endpoints.ACMEDirectory, cmp.Or(tlsRootPath, endpoints.TLSRoot), cmp.Or(trustPath, endpoints.TrustConfig)
	}
	if directory, err := url.Parse(c.Directory); err != nil || directory.Scheme != "https" {
		return config, fmt.Errorf("the ACME directory is %q, expected an https URL", c.Directory)
	}
	if c.Timeout <= 0 {
		return config, fmt.Errorf("--timeout is %v, expected more than 0s", c.Timeout)
	}
	if c.Names, err = certrequest.NormalizeNames(c.Names); err != nil {
		return config, err
	}
	out := cmp.Or(c.Out, strings.ReplaceAll(c.Names[0], "*", "_"))
	config = certrequest.Config{
		DirectoryURL: c.Directory, Names: c.Names, Profile: c.Profile, Contact: c.Contact, AgreeToTerms: c.AgreeToTerms,
		AccountKeyPath: cmp.Or(c.AccountKey, filepath.Join(out, "account-key.pem")), OutputDirectory: out,
		KeyType: c.KeyType, Force: c.Force, Wait: c.Wait, Timeout: c.Timeout, Output: os.Stdout,
	}
	if config.Solver, err = c.selectSolver(endpoints); err != nil {
		return config, err
	}
	roots, err := acmeclient.ReadTLSRoots(tlsRootPath)
	if err != nil {
		return config, err
	}
	transport := http.DefaultTransport.(*http.Transport).Clone()
	transport.TLSClientConfig, transport.Protocols = &tls.Config{RootCAs: roots}, new(http.Protocols)
	transport.Protocols.SetHTTP1(true) // After a timeout, HTTP/2 would repeat the request on the same connection.
	config.Transport = acmeclient.HTTPTransport{RoundTripper: transport, Timeout: acmeRequestTimeout}
	if trustPath == "" {
		return config, nil
	}
	trust, err := verify.LoadTrust(trustPath)
	if err != nil {
		return config, err
	}
	config.Verifier, err = verify.NewVerifier(trust, nil)
	return config, err
}

// getOptionalPath returns "" for an absent flag. An empty value, as from an unset variable, must not weaken a check.
func getOptionalPath(flagName string, value *string) (string, error) {
	if value == nil {
		return "", nil
	}
	if *value == "" {
		return "", fmt.Errorf("%s is empty", flagName)
	}
	return *value, nil
}

// selectSolver takes its defaults from endpoints unless that is nil.
func (c *requestCommand) selectSolver(endpoints *devcluster.Endpoints) (acmeclient.Solver, error) {
	hasWildcard := slices.ContainsFunc(c.Names, func(name string) bool { return strings.HasPrefix(name, "*.") })
	switch {
	case c.DNSHook != "":
		return acmeclient.NewHookSolver(c.DNSHook, os.Stderr), nil
	case hasWildcard && endpoints != nil && endpoints.DNSControlURL != "":
		control := testdns.ControlClient{URL: endpoints.DNSControlURL}
		return acmeclient.DNSSolver{Output: os.Stderr, ChangeRecord: func(ctx context.Context, action, name, value string) error {
			if action == "add" {
				return control.AddRecord(ctx, name, "TXT", value)
			}
			return control.RemoveRecord(ctx, name, "TXT", value)
		}}, nil
	case hasWildcard:
		return nil, errors.New("a wildcard name needs dns-01; pass --dns-hook")
	case c.Webroot != "":
		return acmeclient.WebrootSolver{Directory: c.Webroot}, nil
	case endpoints != nil:
		return acmeclient.ListenerSolver{Address: cmp.Or(c.HTTP01Listen, fmt.Sprint("127.0.0.1:", endpoints.HTTP01Port))}, nil
	}
	return acmeclient.ListenerSolver{Address: cmp.Or(c.HTTP01Listen, ":80")}, nil
}
