package main

import (
	"cmp"
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/base64"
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
	"heliotrope.example/mtca/internal/inputfile"
	"heliotrope.example/mtca/internal/secretfile"
	"heliotrope.example/mtca/internal/testdns"
	"heliotrope.example/mtca/verify"
)

const (
	acmeRequestTimeout = 30 * time.Second
	minCheckInterval   = 100 * time.Millisecond
)

// acmeServerFlags contains the flags of the commands that are ACME clients.
type acmeServerFlags struct {
	Directory string        `xor:"server" required:"" placeholder:"URL" help:"ACME directory. There is no default server."`
	Endpoints string        `xor:"server" required:"" placeholder:"FILE" help:"endpoints.json of \"mtca dev\". It supplies the directory, the trusted roots and both challenge types."`
	TLSRoot   *string       `placeholder:"FILE" help:"Roots of the server's TLS certificate. Default: the system's."`
	Timeout   time.Duration `default:"10m" help:"Time limit of one operation, not counting the wait for a landmark."`

	// endpoints is set by checkFlags, if Endpoints is.
	endpoints   *devcluster.Endpoints
	tlsRootPath string
	// transport is the last result of loadTransport, which trusts roots.
	transport acmeclient.Transport
	roots     *x509.CertPool
}

// checkFlags checks the flags, and takes their defaults from --endpoints.
func (f *acmeServerFlags) checkFlags() (err error) {
	if f.tlsRootPath, err = getOptionalPath("--tls-root", f.TLSRoot); err != nil {
		return err
	}
	if f.Endpoints != "" {
		if f.endpoints, err = devcluster.ReadEndpoints(f.Endpoints); err != nil {
			return err
		}
		f.Directory, f.tlsRootPath = f.endpoints.ACMEDirectory, cmp.Or(f.tlsRootPath, f.endpoints.TLSRoot)
	}
	if directory, err := url.Parse(f.Directory); err != nil || directory.Scheme != "https" {
		return fmt.Errorf("the ACME directory is %q, expected an https URL", f.Directory)
	}
	if f.Timeout <= 0 {
		return fmt.Errorf("--timeout is %v, expected more than 0s", f.Timeout)
	}
	return nil
}

// loadTransport reads --tls-root. It returns the previous transport, or nil, if the file is unusable or unchanged.
func (f *acmeServerFlags) loadTransport() (acmeclient.Transport, error) {
	if f.transport != nil && inputfile.IsStream(f.tlsRootPath) {
		return f.transport, nil
	}
	roots, err := acmeclient.ReadTLSRoots(f.tlsRootPath)
	if err != nil || f.transport != nil && roots.Equal(f.roots) {
		return f.transport, err
	}
	transport := http.DefaultTransport.(*http.Transport).Clone()
	transport.TLSClientConfig = &tls.Config{RootCAs: roots}
	transport.Protocols = new(http.Protocols)
	transport.Protocols.SetHTTP1(true) // After a timeout, HTTP/2 would repeat the request on the same connection.
	f.transport, f.roots = acmeclient.HTTPTransport{RoundTripper: transport, Timeout: acmeRequestTimeout}, roots
	return f.transport, nil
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

func explainUntrustedServer(err error) error {
	if _, untrusted := errors.AsType[*tls.CertificateVerificationError](err); untrusted {
		return fmt.Errorf("%w; pass the server's root certificate as --tls-root", err)
	}
	return err
}

// subscriberFlags contains the flags of the commands that obtain certificates.
type subscriberFlags struct {
	Names []string `arg:"" name:"name" help:"DNS names, wildcards or IP addresses."`

	acmeServerFlags
	Trust        *string  `placeholder:"FILE" help:"trust.json, to verify the standalone certificate before saving it."`
	AccountKey   string   `placeholder:"FILE" help:"Created if missing. Default: account-key.pem in the output directory."`
	Contact      []string `placeholder:"mailto:ADDRESS" help:"Contact of a new account."`
	AgreeToTerms bool     `help:"Accept the server's terms of service."`
	EABKeyID     string   `name:"eab-key-id" and:"eab" placeholder:"ID" help:"Key identifier for the external account binding of a new account."`
	EABKeyFile   string   `name:"eab-key-file" and:"eab" placeholder:"FILE" help:"File with that binding's MAC key, in base64url."`

	Out           string        `placeholder:"DIR" help:"Output directory. Default: the first name, with _ for *."`
	KeyType       string        `enum:",p256,p384,rsa2048,rsa3072,rsa4096,mldsa44,mldsa65,mldsa87" default:"" placeholder:"TYPE" help:"Type of a new certificate key: p256 (default), p384, rsa2048, rsa3072, rsa4096, mldsa44, mldsa65 or mldsa87."`
	Profile       string        `placeholder:"NAME" help:"Certificate profile. Default: the server's."`
	Force         bool          `help:"Replace a certificate that is not due for renewal."`
	DeployHook    string        `placeholder:"COMMAND" help:"Shell command to run after the files change. It is repeated until it succeeds."`
	CheckInterval time.Duration `default:"6h" help:"Longest time between two checks or retries of a daemon or proxy, whatever the server's Retry-After."`
	DNSHook       string        `xor:"solver" placeholder:"PROGRAM" help:"Answer dns-01 by running \"PROGRAM add|remove NAME VALUE\", which returns once the TXT record is visible."`
	DNSPersist    bool          `xor:"solver" help:"Use dns-persist-01, which needs one lasting TXT record per name. A failed validation prints the records."`
}

// buildConfig is parseFlags, followed by the first call of LoadInputs.
func (f *subscriberFlags) buildConfig() (certrequest.Config, error) {
	config, err := f.parseFlags()
	if err == nil {
		err = config.LoadInputs(&config)
	}
	return config, err
}

// parseFlags leaves Solver nil if the challenge type is http-01.
func (f *subscriberFlags) parseFlags() (config certrequest.Config, err error) {
	trustPath, err := getOptionalPath("--trust", f.Trust)
	if err != nil {
		return config, err
	}
	if err := f.checkFlags(); err != nil {
		return config, err
	}
	if f.CheckInterval < minCheckInterval {
		return config, fmt.Errorf("--check-interval is %v, expected at least %v", f.CheckInterval, minCheckInterval)
	}
	if f.Names, err = certrequest.NormalizeNames(f.Names); err != nil {
		return config, err
	}
	out := cmp.Or(f.Out, strings.ReplaceAll(f.Names[0], "*", "_"))
	config = certrequest.Config{
		DirectoryURL: f.Directory, Names: f.Names, Profile: f.Profile, Contact: f.Contact, AgreeToTerms: f.AgreeToTerms,
		AccountKeyPath: cmp.Or(f.AccountKey, filepath.Join(out, "account-key.pem")), OutputDirectory: out, KeyType: f.KeyType,
		Force: f.Force, Timeout: f.Timeout, CheckInterval: f.CheckInterval, DeployHook: f.DeployHook, Output: os.Stdout,
	}
	if f.endpoints != nil {
		trustPath = cmp.Or(trustPath, f.endpoints.TrustConfig)
	}
	config.LoadInputs = func(config *certrequest.Config) error { return f.loadInputs(config, trustPath) }
	config.Solver, err = f.selectDNSSolver()
	return config, err
}

// loadInputs implements certrequest.Config.LoadInputs. An unusable file is an error only if it has never been loaded.
func (f *subscriberFlags) loadInputs(config *certrequest.Config, trustPath string) error {
	var rootsErr, trustErr error
	config.Transport, rootsErr = f.loadTransport()
	if trustPath != "" && (config.Verifier == nil || !inputfile.IsStream(trustPath)) {
		var trust *verify.Trust
		if trust, trustErr = verify.LoadTrust(trustPath); trustErr == nil {
			if config.Verifier, trustErr = verify.NewVerifier(trust, nil); trustErr != nil {
				return trustErr
			}
		}
	}
	if err := errors.Join(rootsErr, trustErr); config.Transport == nil || trustErr != nil && config.Verifier == nil {
		return err
	} else if err != nil {
		fmt.Fprintf(config.Output, "Keeping the previous contents of a file: %v\n", err)
	}
	if config.ExternalAccount == nil && (f.EABKeyID != "" || f.EABKeyFile != "") {
		macKey, err := readMACKey(f.EABKeyFile)
		if err != nil {
			return fmt.Errorf("--eab-key-file: %w", err)
		}
		config.ExternalAccount = &acmeclient.ExternalAccount{KeyID: f.EABKeyID, MACKey: macKey}
	}
	return nil
}

// readMACKey accepts base64url and base64, with or without padding and white space.
func readMACKey(path string) ([]byte, error) {
	content, err := secretfile.Read(path)
	if err != nil {
		return nil, err
	}
	if content, err = inputfile.DecodeText(content); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	text := strings.NewReplacer("+", "-", "/", "_").Replace(strings.TrimRight(strings.Join(strings.Fields(string(content)), ""), "="))
	key, err := base64.RawURLEncoding.DecodeString(text)
	if err != nil || len(key) == 0 {
		return nil, fmt.Errorf("%s does not contain just a key in base64url", path)
	}
	return key, nil
}

// selectDNSSolver returns nil unless the flags or the names call for a DNS challenge.
func (f *subscriberFlags) selectDNSSolver() (acmeclient.Solver, error) {
	switch {
	case f.DNSPersist:
		return acmeclient.PersistSolver{}, nil
	case f.DNSHook != "":
		return acmeclient.NewHookSolver(f.DNSHook, os.Stderr), nil
	case !slices.ContainsFunc(f.Names, func(name string) bool { return strings.HasPrefix(name, "*.") }):
		return nil, nil
	case f.endpoints == nil || f.endpoints.DNSControlURL == "":
		return nil, errors.New("a wildcard name needs dns-01; pass --dns-hook or --dns-persist")
	}
	control := testdns.ControlClient{URL: f.endpoints.DNSControlURL}
	return acmeclient.DNSSolver{Output: os.Stderr, ChangeRecord: func(ctx context.Context, action, name, value string) error {
		if action == "add" {
			return control.AddRecord(ctx, name, "TXT", value)
		}
		return control.RemoveRecord(ctx, name, "TXT", value)
	}}, nil
}

// getHTTP01Address returns the address at which the server validates http-01.
func (f *subscriberFlags) getHTTP01Address() string {
	if f.endpoints != nil {
		return fmt.Sprint("127.0.0.1:", f.endpoints.HTTP01Port)
	}
	return ":80"
}
