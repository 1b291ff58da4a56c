package main

import (
	"encoding/json/jsontext"
	"encoding/json/v2"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"
	"unicode/utf8"

	"heliotrope.example/mtca/internal/inputfile"
	"heliotrope.example/mtca/mtc"
	"heliotrope.example/mtca/verify"
)

type verifyCommand struct {
	trustFlag
	Snapshot     *string    `placeholder:"FILE" help:"Snapshot from \"mtca snapshot\". Landmark-relative certificates and the check of revocations need one."`
	CRL          []string   `sep:"none" placeholder:"PATH" help:"A CRL in PEM or DER, or a directory of them; repeatable. Each certificate then needs a current CRL that does not list it."`
	At           *time.Time `placeholder:"RFC3339" help:"Time at which the certificates must be valid. Default: now."`
	Name         []string   `sep:"none" placeholder:"DNSNAME" help:"DNS name or IP address for which the certificates must be valid; repeatable."`
	JSON         bool       `help:"Print one JSON object per certificate."`
	Certificates []string   `arg:"" name:"CERT.pem" help:"Certificate files, in PEM or DER."`
}

func (*verifyCommand) Help() string {
	return `Works offline and prints one line per certificate. Exits with 0 if all are valid, 1 if one is not, and 2 on a usage error.

Examples:

	mtca verify --trust trust.json --name example.test standalone.pem
	mtca verify --trust trust.json --snapshot snapshot.json landmark.pem
	curl --fail --create-dirs -o 'crls/#1.crl' 'http://log.example.com/crl/[0-15].crl'
	mtca verify --trust trust.json --crl crls standalone.pem`
}

// trustFlag is the --trust flag of the relying party's commands.
type trustFlag struct {
	Trust string `required:"" placeholder:"FILE" help:"Trust configuration: the CA certificate, the mirrors and their quorum."`
}

func (f trustFlag) loadPolicy() (*verify.Policy, error) {
	trust, err := verify.LoadTrust(f.Trust)
	if err != nil {
		return nil, usageError{err}
	}
	return verify.NewPolicy(trust)
}

// verificationResult is the output of verifyCommand for one certificate.
type verificationResult struct {
	File  string `json:"file"`
	Valid bool   `json:"valid"`
	Error string `json:"error,omitempty"`

	Form      string            `json:"form,omitempty"`
	CAID      mtc.TrustAnchorID `json:"ca_id,omitzero"`
	LogNumber uint16            `json:"log_number,omitzero"`
	Index     *uint64           `json:"index,omitempty"`
	NotAfter  time.Time         `json:"not_after,omitzero"`
	detail    string
}

// getOptions rejects the values that verify.Options takes for absent ones, so that an unset shell variable skips no check.
func (c *verifyCommand) getOptions() (options verify.Options, err error) {
	if c.At != nil {
		if options.Time = *c.At; options.Time.IsZero() {
			return options, usageError{fmt.Errorf("--at is %s, expected a later time", c.At.Format(time.RFC3339))}
		}
	}
	if slices.Contains(c.Name, "") {
		return options, usageError{errors.New("--name is empty")}
	}
	return options, nil
}

func (c *verifyCommand) Run() error {
	options, err := c.getOptions()
	if err != nil {
		return err
	}
	verifier, err := c.loadVerifier()
	if err != nil {
		return err
	}
	for _, path := range c.CRL {
		crls, err := loadCRLs(verifier.Policy(), path)
		if err != nil {
			return usageError{fmt.Errorf("--crl: %w", err)}
		}
		options.CRLs = append(options.CRLs, crls...)
	}
	var certificateCount, invalidCount int
	for _, path := range c.Certificates {
		for _, result := range c.verifyFile(verifier, path, options) {
			if certificateCount++; !result.Valid {
				invalidCount++
			}
			if err := c.printResult(result); err != nil {
				return err
			}
		}
	}
	if invalidCount > 0 {
		return fmt.Errorf("%d of %d certificates failed verification", invalidCount, certificateCount)
	}
	return nil
}

func (c *verifyCommand) loadVerifier() (*verify.Verifier, error) {
	policy, err := c.loadPolicy()
	if err != nil {
		return nil, err
	}
	var snapshot *verify.Snapshot
	if c.Snapshot != nil {
		if snapshot, err = verify.LoadSnapshot(*c.Snapshot); err != nil {
			return nil, usageError{fmt.Errorf("--snapshot: %w", err)}
		}
	}
	verifier, err := policy.NewVerifier(snapshot)
	if err != nil {
		return nil, usageError{err}
	}
	return verifier, nil
}

// loadCRLs returns at least one CRL from the file at path, or from the files in that directory.
func loadCRLs(policy *verify.Policy, path string) (crls []*verify.CRL, err error) {
	entries, err := os.ReadDir(path)
	if err != nil {
		return inputfile.LoadWithLimit(path, verify.MaxCRLFileSize, policy.DecodeCRLs)
	}
	if len(entries) == 0 {
		return nil, fmt.Errorf("the directory %s is empty", path)
	}
	for _, entry := range entries {
		loaded, err := inputfile.LoadWithLimit(filepath.Join(path, entry.Name()), verify.MaxCRLFileSize, policy.DecodeCRLs)
		if err != nil {
			return nil, err
		}
		crls = append(crls, loaded...)
	}
	return crls, nil
}

// verifyCertificate verifies der for every name.
func (c *verifyCommand) verifyCertificate(verifier *verify.Verifier, der []byte, options verify.Options) (result *verify.Result, err error) {
	if len(c.Name) == 0 {
		return verifier.Verify(der, options)
	}
	for _, options.Name = range c.Name {
		if result, err = verifier.Verify(der, options); err != nil {
			return nil, err
		}
	}
	return result, nil
}

func (c *verifyCommand) verifyFile(verifier *verify.Verifier, path string, options verify.Options) []verificationResult {
	data, err := inputfile.Read(path)
	if err != nil {
		return []verificationResult{{File: path, Error: err.Error()}}
	}
	certificates, err := verify.DecodeCertificates(data)
	if err != nil {
		return []verificationResult{{File: path, Error: err.Error()}}
	}
	var results []verificationResult
	for _, der := range certificates {
		result, err := c.verifyCertificate(verifier, der, options)
		if err != nil {
			results = append(results, verificationResult{File: path, Error: err.Error()})
			continue
		}
		valid := verificationResult{
			File: path, Valid: true, Form: "landmark-relative", detail: fmt.Sprintf("cosigned by the CA and mirrors %v", result.Mirrors),
			CAID: result.Issuer, LogNumber: result.Serial.LogNumber(), Index: new(result.Serial.Index()), NotAfter: result.Certificate.NotAfter,
		}
		if result.Standalone {
			valid.Form = "standalone"
		}
		if result.LandmarkRelative {
			valid.detail = fmt.Sprintf("in landmark %d", result.Landmark)
		}
		if len(verifier.Policy().ListCAs()) > 1 {
			valid.detail = fmt.Sprintf("CA %v, %s", result.Issuer, valid.detail)
		}
		results = append(results, valid)
	}
	return results
}

func (c *verifyCommand) printResult(v verificationResult) (err error) {
	switch {
	case c.JSON:
		return printJSONLine(v)
	case v.Valid:
		_, err = fmt.Printf("%s: valid: log %d index %d, %s, expires %s\n",
			escapeText(v.File), v.LogNumber, *v.Index, v.detail, v.NotAfter.Format(time.RFC3339))
	default:
		_, err = fmt.Printf("%s: invalid: %s\n", escapeText(v.File), escapeText(v.Error))
	}
	return err
}

// printJSONLine prints value as one line of JSON.
func printJSONLine(value any) error {
	line, err := json.Marshal(value, jsontext.AllowInvalidUTF8(true))
	if err != nil {
		return err
	}
	_, err = os.Stdout.Write(append(line, '\n'))
	return err
}

// escapeText quotes text that could break a line or control a terminal, such as a name in an untrusted certificate.
func escapeText(text string) string {
	if !utf8.ValidString(text) || strings.ContainsFunc(text, func(r rune) bool { return !strconv.IsPrint(r) }) {
		return strconv.Quote(text)
	}
	return text
}
