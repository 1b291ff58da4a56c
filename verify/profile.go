package verify

import (
	"crypto/x509"
	"crypto/x509/pkix"
	"fmt"
	"slices"
	"strings"
	"time"
	"unicode"

	"golang.org/x/net/idna"

	"heliotrope.example/mtca/mtc"
)

// checkProfile performs the checks of RFC 5280 and RFC 9525 that do not depend on
// the signature.
func checkProfile(certificate *x509.Certificate, ca *mtc.CA, options Options) error {
	if err := checkValidity(certificate, ca, options.Time); err != nil {
		return err
	}
	if err := checkUsage(certificate); err != nil {
		return err
	}
	if options.Name == "" {
		return nil
	}
	name, err := NormalizeName(options.Name)
	if err == nil {
		err = certificate.VerifyHostname(name)
	}
	if err != nil {
		return fmt.Errorf("%w: %w", ErrName, err)
	}
	return nil
}

func checkValidity(certificate *x509.Certificate, ca *mtc.CA, now time.Time) error {
	// The period includes all of its last second (RFC 5280, Section 4.1.2.5).
	now = now.Truncate(time.Second)
	var event string
	var limit time.Time
	switch {
	case now.Before(certificate.NotBefore):
		event, limit = "the certificate is not valid before", certificate.NotBefore
	case now.After(certificate.NotAfter):
		event, limit = "the certificate expired after", certificate.NotAfter
	case now.After(ca.NotAfter):
		event, limit = "the CA certificate expired after", ca.NotAfter
	default:
		return nil
	}
	return fmt.Errorf("%w: %s %s, and the time is %s", ErrValidity, event, limit.UTC().Format(time.RFC3339), now.UTC().Format(time.RFC3339))
}

func checkUsage(certificate *x509.Certificate) error {
	hasExtension := func(oid ...int) bool {
		return slices.ContainsFunc(certificate.Extensions, func(extension pkix.Extension) bool { return extension.Id.Equal(oid) })
	}
	hasKeyUsage, hasExtendedKeyUsage := hasExtension(2, 5, 29, 15), hasExtension(2, 5, 29, 37)
	switch {
	case len(certificate.UnhandledCriticalExtensions) > 0:
		return fmt.Errorf("%w: unsupported critical extensions %v", ErrUsage, certificate.UnhandledCriticalExtensions)
	case certificate.IsCA:
		return fmt.Errorf("%w: basicConstraints asserts cA", ErrUsage)
	case hasKeyUsage && certificate.KeyUsage&x509.KeyUsageDigitalSignature == 0:
		return fmt.Errorf("%w: keyUsage is missing digitalSignature", ErrUsage)
	case hasExtendedKeyUsage && !slices.Contains(certificate.ExtKeyUsage, x509.ExtKeyUsageServerAuth) &&
		!slices.Contains(certificate.ExtKeyUsage, x509.ExtKeyUsageAny):
		return fmt.Errorf("%w: extKeyUsage is missing serverAuth", ErrUsage)
	}
	return nil
}

// NormalizeName returns a host name in the form that certificates contain: lower
// case ASCII without a final dot.
func NormalizeName(name string) (string, error) {
	if strings.ContainsFunc(name, func(r rune) bool { return r > unicode.MaxASCII }) {
		ascii, err := idna.Lookup.ToASCII(name)
		if err != nil {
			return "", fmt.Errorf("name %q is not a valid internationalized domain name: %w", name, err)
		}
		name = ascii
	}
	return strings.TrimSuffix(strings.ToLower(name), "."), nil
}
