package chaos

import (
	"bytes"
	"context"
	"encoding/pem"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"time"

	"heliotrope.example/mtca/internal/sim/history"
	"heliotrope.example/mtca/internal/sim/testkey"
	"heliotrope.example/mtca/internal/testdns"
)

const (
	// certbotFault is no fault: it runs the installed certbot once, beside the other faults of its step.
	certbotFault = "certbot"
	// certbotAddress is where certbot responds to its challenge. The load generator has the same port of 127.0.0.1.
	certbotAddress = "127.0.0.3"
	// certbotTimeout exceeds the 90 s for which certbot polls an order.
	certbotTimeout = 3 * time.Minute
)

// CertbotResult is one run of certbot.
type CertbotResult struct {
	Seconds float64 `json:"seconds"`
	// Error is empty if it obtained a certificate.
	Error string `json:"error,omitempty"`
}

// runCertbot starts certbot with a new account and name. The repair waits for its exit.
func (i *injection) runCertbot() (repair func() error, err error) {
	directory, err := os.MkdirTemp(filepath.Dir(i.historyDirectory), "certbot-")
	if err != nil {
		return nil, err
	}
	name := filepath.Base(directory) + ".test"
	ctx, cancel := context.WithTimeout(context.Background(), certbotTimeout)
	csrPath, certificatePath := filepath.Join(directory, "csr.pem"), filepath.Join(directory, "certificate.pem")
	command := exec.CommandContext(ctx, "certbot", "certonly", "--non-interactive", "--agree-tos", "--register-unsafely-without-email",
		"--server", i.Endpoints.ACMEDirectory, "--config-dir", directory, "--work-dir", directory, "--logs-dir", directory,
		"--standalone", "--http-01-address", certbotAddress, "--http-01-port", strconv.Itoa(i.Endpoints.HTTP01Port),
		"--csr", csrPath, "--cert-path", certificatePath)
	var output bytes.Buffer
	command.Dir, command.Stdout, command.Stderr = directory, &output, &output
	command.Env = append(os.Environ(), "REQUESTS_CA_BUNDLE="+i.Endpoints.TLSRoot, "no_proxy=*")
	err = errors.Join(i.writeCertbotRequest(name, csrPath), testdns.ControlClient{URL: i.Endpoints.DNSControlURL}.AddRecord(ctx, name, "A", certbotAddress))
	if err == nil {
		err = command.Start()
	}
	if err != nil {
		cancel()
		return nil, err
	}
	startTime := time.Now()
	return func() error {
		defer cancel()
		err := command.Wait()
		result := CertbotResult{Seconds: time.Since(startTime).Seconds()}
		if _, statError := os.Stat(certificatePath); err != nil || statError != nil {
			result.Error = fmt.Sprintf("%v: %.300q", errors.Join(err, statError), output.Bytes())
		}
		i.greedyMutex.Lock()
		defer i.greedyMutex.Unlock()
		i.certbotResults = append(i.certbotResults, result)
		return nil
	}, nil
}

// writeCertbotRequest writes a CSR for name to path. It also records the order, because a leaf without one fails a run.
func (i *injection) writeCertbotRequest(name, path string) error {
	key, err := testkey.NewFactory().GenerateKey(testkey.P256)
	if err != nil {
		return err
	}
	csr, publicKeyInfo, err := testkey.CreateCSR(key, []string{name})
	if err != nil {
		return err
	}
	writer, err := history.Create(i.historyDirectory, filepath.Base(filepath.Dir(path)))
	if err != nil {
		return err
	}
	writer.Write(history.Record{Order: &history.Order{
		Scheduled: writer.Now(), Step: history.StepFinalize, Flood: true, Names: history.ComputeDigest(name), Key: history.ComputeDigest(publicKeyInfo),
	}})
	return errors.Join(writer.Close(), os.WriteFile(path, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE REQUEST", Bytes: csr}), 0o644))
}

func requireCertbotCertificate() criterion {
	return criterion{name: "certbot obtains its certificate", evaluate: func(r *Result) (bool, string) {
		if len(r.Certbot) == 0 {
			return false, "it did not run"
		}
		return r.Certbot[0].Error == "", fmt.Sprintf("ended after %.1f s %s", r.Certbot[0].Seconds, r.Certbot[0].Error)
	}}
}
