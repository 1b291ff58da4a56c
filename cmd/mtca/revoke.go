package main

import (
	"cmp"
	"context"
	"crypto"
	"crypto/x509"
	"errors"
	"fmt"
	"time"

	"heliotrope.example/mtca/internal/acme"
	"heliotrope.example/mtca/internal/acmeclient"
	"heliotrope.example/mtca/internal/api/sequencerapi"
	"heliotrope.example/mtca/internal/inputfile"
	"heliotrope.example/mtca/internal/secretfile"
)

type revokeCertificateCommand struct {
	Certificate string `arg:"" help:"The certificate, in either form."`

	acmeServerFlags
	Key        string `xor:"signer" required:"" placeholder:"FILE" help:"Sign with the certificate's key. With keyCompromise, the CA also blocks that key."`
	AccountKey string `xor:"signer" required:"" placeholder:"FILE" help:"Sign with the key of an existing account."`
	Reason     string `default:"unspecified" enum:"unspecified,keyCompromise,affiliationChanged,superseded,cessationOfOperation" help:"One of ${enum}."`
}

func (revokeCertificateCommand) Help() string {
	return `Revokes both forms, which cannot be undone. A daemon or proxy renews at its next check.

Examples:
  mtca revoke --directory https://ca.example/directory --key example.com/key.pem --reason keyCompromise example.com/standalone.pem
  mtca revoke --endpoints dev-data/endpoints.json --account-key example.test/account-key.pem example.test/standalone.pem`
}

func (c *revokeCertificateCommand) Run(ctx context.Context) error {
	if err := c.checkFlags(); err != nil {
		return usageError{err}
	}
	transport, err := c.loadTransport()
	if err != nil {
		return usageError{err}
	}
	leaf, signer, err := c.loadFiles()
	if err != nil {
		return usageError{err}
	}
	ctx, cancel := context.WithTimeout(ctx, c.Timeout)
	defer cancel()
	client := acmeclient.Client{Transport: transport, OnRetry: func(err error, delay time.Duration) { fmt.Printf("Retrying in %v: %v\n", delay, err) }}
	if err := client.FetchDirectory(ctx, c.Directory); err != nil {
		return explainUntrustedServer(err)
	}
	client.Retry = true
	if c.AccountKey != "" {
		if _, err := client.Register(ctx, signer, acme.AccountRequest{OnlyReturnExisting: true}); err != nil {
			return err
		}
	}
	err = client.RevokeCertificate(ctx, signer, leaf.Raw, sequencerapi.ListRevocationReasons()[c.Reason])
	if problem, isProblem := errors.AsType[*acme.Problem](err); isProblem && problem.Type == acme.AlreadyRevoked {
		fmt.Printf("The certificate with serial number %x is already revoked.\n", leaf.SerialNumber)
	} else if err != nil {
		return err
	} else {
		fmt.Printf("Revoked the certificate with serial number %x.\n", leaf.SerialNumber)
	}
	if c.AccountKey != "" && c.Reason == "keyCompromise" {
		fmt.Println("An account cannot block a key. To have it blocked and replaced, repeat this command with --key.")
	}
	return nil
}

func (c *revokeCertificateCommand) loadFiles() (*x509.Certificate, *acmeclient.Account, error) {
	certificates, err := inputfile.Load(c.Certificate, acmeclient.ParseCertificates)
	if err != nil {
		return nil, nil, err
	}
	key, err := secretfile.ReadPrivateKey(cmp.Or(c.Key, c.AccountKey))
	if err != nil {
		return nil, nil, err
	}
	if c.Key != "" && !key.Public().(interface{ Equal(crypto.PublicKey) bool }).Equal(certificates[0].PublicKey) {
		return nil, nil, fmt.Errorf("%s is not the key of %s; pass an account's key as --account-key", c.Key, c.Certificate)
	}
	signer, err := acmeclient.NewAccount(key)
	return certificates[0], signer, err
}
