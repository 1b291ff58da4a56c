package acmeclient

import (
	"context"
	"encoding/base64"
	"fmt"

	"heliotrope.example/mtca/internal/acme"
)

// RevokeCertificate revokes a DER certificate with a CRLReason (RFC 8555, Section 7.6). signer is a registered account,
// or an unregistered one with the certificate's key.
func (c *Client) RevokeCertificate(ctx context.Context, signer *Account, certificate []byte, reason int) error {
	request := acme.RevocationRequest{Certificate: base64.RawURLEncoding.EncodeToString(certificate), Reason: reason}
	if _, err := c.Post(ctx, signer, c.Directory.RevokeCert, request, nil); err != nil {
		return fmt.Errorf("revoke certificate: %w", err)
	}
	return nil
}
