package main

import (
	"fmt"
	"strings"

	"heliotrope.example/mtca/internal/config"
	"heliotrope.example/mtca/internal/inputfile"
	"heliotrope.example/mtca/internal/useragent"
	"heliotrope.example/mtca/mtc"
	"heliotrope.example/mtca/verify"
)

// checkpointsPerDay is the list's "qpd": a bound on the rounds of a day.
const checkpointsPerDay = 50 * 24 * 60 * 60

type logListCommand struct {
	Operator     string   `required:"" placeholder:"CONTACT" help:"Email address or https URL at which the mirror's operator reaches the CA's."`
	Certificates []string `arg:"" name:"ca.pem" help:"CA certificates."`
}

func (logListCommand) Help() string {
	return `Give the output to the operator of a mirror. Sunlight reads it from mirrorloglists, and Tessera from --config_path.

Example:
  mtca log-list --operator ca@example.com ca.pem > logs.txt`
}

func (c *logListCommand) Run() error {
	if err := useragent.CheckContact(c.Operator); err != nil || c.Operator == "" {
		return usageError{fmt.Errorf("--operator is %q, expected an email address or https URL", c.Operator)}
	}
	var text strings.Builder
	for _, path := range c.Certificates {
		ca, err := inputfile.Load(path, verify.DecodeCACertificate)
		if err != nil {
			return err
		}
		verifier, err := mtc.NewVerifier(ca.ID, ca.PublicKey)
		if err != nil {
			return fmt.Errorf("%s: %w", path, err)
		}
		if verifier.Scheme() != mtc.SchemeMLDSA44 {
			return fmt.Errorf("%s has the signature scheme %s, but other mirrors accept only %s", path, verifier.Scheme(), mtc.SchemeMLDSA44)
		}
		for _, number := range new(config.MirroredCA).ListLogNumbers(ca) {
			fmt.Fprintf(&text, "\nvkey %s\norigin %s\nqpd %d\ncontact %s\n", verifier.FormatVerifierKey(), mtc.LogOrigin(ca.ID, number), checkpointsPerDay, c.Operator)
		}
	}
	_, err := fmt.Print("logs/v0\n", text.String())
	return err
}
