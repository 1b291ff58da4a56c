package main

import (
	"context"
	"encoding/pem"
	"fmt"
	"time"

	"heliotrope.example/mtca/internal/durablefile"
	"heliotrope.example/mtca/internal/inputfile"
	"heliotrope.example/mtca/logclient"
	"heliotrope.example/mtca/mtc"
	"heliotrope.example/mtca/verify"
)

type buildLandmarkCommand struct {
	trustFlag
	logURLFlag
	MirrorURL   string `name:"mirror-url" placeholder:"URL" help:"URL of a mirror's copy of the log, from which to read the tiles. Default: read them from the CA."`
	Out         string `required:"" placeholder:"FILE" help:"File to write: the certificate's properties and the certificate, in PEM."`
	Certificate string `arg:"" name:"CERT.pem" help:"Standalone certificate, in PEM or DER."`
}

func (*buildLandmarkCommand) Help() string {
	return `Needs no ACME account and no private key. It fails until the CA has allocated a landmark that covers the certificate.

Example:

	mtca build-landmark --trust trust.json --log-url http://127.0.0.1:14100/1 --out landmark.pem standalone.pem`
}

func (c *buildLandmarkCommand) Run(ctx context.Context) error {
	policy, err := c.loadPolicy()
	if err != nil {
		return err
	}
	certificates, err := inputfile.Load(c.Certificate, verify.DecodeCertificates)
	if err != nil {
		return err
	}
	if len(certificates) != 1 {
		return fmt.Errorf("%s has %d end-entity certificates, expected 1", c.Certificate, len(certificates))
	}
	certificate, err := mtc.ParseCertificate(certificates[0])
	if err != nil {
		return fmt.Errorf("%s: %w", c.Certificate, err)
	}
	policy = policy.SelectIssuer(certificate)
	client, err := c.newLogClient(policy.CA(), certificate.Serial.LogNumber())
	if err != nil {
		return err
	}
	landmarks, err := client.FetchCoveringLandmarks(ctx, policy, certificate.Serial, time.Now())
	if err != nil {
		return err
	}
	if c.MirrorURL != "" {
		// BuildLandmarkCertificate checks only the source of the tiles.
		checkpoint, err := client.FetchCheckpoint(ctx)
		if err != nil {
			return err
		}
		if origin := mtc.LogOrigin(policy.CA().ID, certificate.Serial.LogNumber()); checkpoint.Origin != origin {
			return fmt.Errorf("%s serves the log %q, but the certificate is in %q", client.URL(), checkpoint.Origin, origin)
		}
		if client, err = logclient.New(c.MirrorURL, nil); err != nil {
			return usageError{err}
		}
	}
	der, properties, err := client.BuildLandmarkCertificate(ctx, policy, certificates[0], landmarks)
	if err != nil {
		return err
	}
	output := append(properties.MarshalPEM(), pem.EncodeToMemory(&pem.Block{Type: mtc.PEMTypeCertificate, Bytes: der})...)
	if err := durablefile.Write(c.Out, output, 0o644); err != nil {
		return err
	}
	_, err = fmt.Printf("%s: trust anchor %v, %d bytes instead of %d\n", escapeText(c.Out), properties.TrustAnchorID, len(der), len(certificates[0]))
	return err
}
