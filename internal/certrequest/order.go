package certrequest

import (
	"context"
	"crypto/rand"
	"crypto/x509"
	"errors"
	"fmt"
	"net"
	"net/http"
	"slices"
	"time"

	"heliotrope.example/mtca/internal/acme"
	"heliotrope.example/mtca/internal/acmeclient"
	"heliotrope.example/mtca/verify"
)

// acceptedMediaTypes prefers the form with trust anchor IDs, by which a TLS server selects a certificate.
const acceptedMediaTypes = acme.MediaTypeChainWithProperties + ", " + acme.MediaTypeChain + ";q=0.5"

func (r *requester) describeOrder(leaf *x509.Certificate, landmarkURL string) orderState {
	return orderState{Version: orderVersion, AccountURL: r.account.URL, Profile: r.Profile, Serial: leaf.SerialNumber.Text(16), LandmarkURL: landmarkURL}
}

func (r *requester) obtainCertificate(ctx context.Context, saved assessment) error {
	request := acme.OrderRequest{Profile: r.Profile, Replaces: saved.replaces}
	var template x509.CertificateRequest
	for _, name := range r.Names {
		identifier := acme.Identifier{Type: acme.IdentifierDNS, Value: name}
		if address := net.ParseIP(name); address != nil {
			identifier.Type, template.IPAddresses = acme.IdentifierIP, append(template.IPAddresses, address)
		} else {
			template.DNSNames = append(template.DNSNames, name)
		}
		request.Identifiers = append(request.Identifiers, identifier)
	}
	order, err := r.createOrder(ctx, request)
	if err != nil {
		return err
	}
	r.client.Retry = true // An abandoned order would waste its validations or its certificate.
	if err := r.client.Authorize(ctx, r.account, order, r.Solver); err != nil {
		r.printPersistentRecords(request.Identifiers)
		return err
	}
	if err = r.finalizeOrder(ctx, order, &template); isCompromiseReport(err) {
		fmt.Fprintf(r.Output, "Replacing %s, and keeping it as replaced-key-*.pem: %v\n", r.findPath(KeyFile), err)
		if r.key, err = generateCertificateKey(describeKey(r.key.Public())); err == nil {
			err = r.finalizeOrder(ctx, order, &template) // RFC 8555, Section 7.4 leaves the order ready.
		}
	}
	if err != nil {
		return err
	}
	download, err := r.client.DownloadCertificate(ctx, r.account, order.Certificate, acceptedMediaTypes)
	if err != nil {
		return err
	}
	leaf, err := r.checkDownload(download.PEM)
	if err == nil && r.Verifier != nil {
		_, err = r.Verifier.Verify(leaf.Raw, verify.Options{})
	}
	if err != nil {
		return fmt.Errorf("%s returned a bad certificate: %w", order.Certificate, err)
	}
	if err := r.saveStandaloneCertificate(download.PEM, r.describeOrder(leaf, download.OptionalAlternateURL), saved.isUsable); err != nil {
		return err
	}
	fmt.Fprintf(r.Output, "Saved the standalone certificate (%d bytes, valid until %s) in %s; its key is in %s.\n",
		len(leaf.Raw), leaf.NotAfter.Format(time.RFC3339), r.findPath(StandaloneFile), r.findPath(KeyFile))
	return nil
}

// printPersistentRecords shows, in zone file syntax, what dns-persist-01 needs for the account.
func (r *requester) printPersistentRecords(identifiers []acme.Identifier) {
	issuers := r.client.Directory.Meta.CAAIdentities
	if r.Solver.ChallengeType() != acme.ChallengeDNSPersist01 || len(issuers) == 0 {
		return
	}
	fmt.Fprintln(r.Output, "dns-persist-01 needs these records:")
	for _, identifier := range identifiers {
		if slices.Contains(r.Names, "*."+identifier.Value) {
			continue // The wildcard's record covers it.
		}
		name, _ := identifier.GetPersistName(0)
		_, isWildcard := identifier.SplitWildcard()
		fmt.Fprintf(r.Output, "%s. IN TXT %q\n", name, acme.FormatPersistValue(issuers[0], r.account.URL, isWildcard))
	}
}

// createOrder omits "replaces" if the server cannot take it: an interrupted order has used it, the server has
// forgotten the certificate, or the shard that knows it is down. It keeps it under a rate limit, from which it exempts.
func (r *requester) createOrder(ctx context.Context, request acme.OrderRequest) (*acmeclient.Order, error) {
	if request.Replaces != "" {
		r.client.Retry = false
		order, err := r.client.CreateOrder(ctx, r.account, request)
		if problem, isProblem := errors.AsType[*acme.Problem](err); isProblem && problem.Status != http.StatusTooManyRequests {
			fmt.Fprintf(r.Output, "Ordering without \"replaces\": %v\n", err)
			request.Replaces = ""
		} else if err == nil || r.isDaemon {
			return order, err
		}
	}
	r.client.Retry = !r.isDaemon
	return r.client.CreateOrder(ctx, r.account, request)
}

func (r *requester) finalizeOrder(ctx context.Context, order *acmeclient.Order, template *x509.CertificateRequest) error {
	csr, err := x509.CreateCertificateRequest(rand.Reader, template, r.key.Signer)
	if err != nil {
		return fmt.Errorf("create certificate request: %w", err)
	}
	return r.client.Finalize(ctx, r.account, order, csr)
}

func (r *requester) checkDownload(body []byte) (*x509.Certificate, error) {
	certificates, err := acmeclient.ParseCertificates(body)
	if err != nil {
		return nil, err
	}
	return certificates[0], acmeclient.CheckCertificate(certificates[0], r.Names, r.key.publicKeyInfo)
}
