package main

import (
	"fmt"
	"path/filepath"

	"heliotrope.example/mtca/internal/config"
	"heliotrope.example/mtca/internal/provision"
	"heliotrope.example/mtca/mtc"
)

type initMirrorCommand struct {
	ID                  mtc.TrustAnchorID `required:"" help:"Cosigner ID of the mirror: your private enterprise number and at least one more arc."`
	CACertificate       string            `required:"" name:"ca-certificate" placeholder:"FILE" help:"The certificate of the CA to mirror."`
	CAURL               []string          `required:"" name:"ca-url" placeholder:"URL" help:"Base URL of the CA's logs: log number N is at URL/N."`
	PeerURL             []string          `placeholder:"URL" help:"Base URL of another mirror of the CA."`
	FloorFromCheckpoint bool              `help:"The CA does not run mtca, so it has no /sealed-size."`
	Listen              string            `default:":80" placeholder:"ADDRESS" help:"Public address of the mirror. Default: ${default}."`
	UploadListen        string            `placeholder:"ADDRESS" help:"Address that only the CA can reach, where its uploads never wait for the public."`
	StatusListen        string            `default:"127.0.0.1:7401" placeholder:"ADDRESS" help:"Private address of /status and /metrics. Default: ${default}."`
	KeyFile             string            `placeholder:"FILE" help:"The key of the mirror, such as a file of mtca-pkcs11. Default: a new key."`
	Out                 string            `required:"" placeholder:"DIR" help:"The directory that receives the key and the node file."`
}

func (initMirrorCommand) Help() string {
	return `Writes nothing if one of its files exists. See docs/operation/mirror.md.

Example:
  mtca init-mirror --id 32473.7 --ca-certificate ca.pem --ca-url http://log.example.com --out mirror`
}

func (c *initMirrorCommand) Run() error {
	publicKey, err := provision.CreateMirror(c.Out, c.ID, c.KeyFile, config.Listen{Public: c.Listen, Uploads: c.UploadListen, Status: c.StatusListen}, config.MirroredCA{
		CertificateFile: c.CACertificate, URLs: c.CAURL, PeerURLs: c.PeerURL, FloorFromCheckpoint: c.FloorFromCheckpoint,
	})
	if err != nil {
		return err
	}
	fmt.Printf("Start the mirror with: mtca serve --config %s\nSend the CA its public URL and these lines:\nid = %q\npublic_key = %q\n",
		filepath.Join(c.Out, provision.NodeFile), c.ID, publicKey)
	return nil
}
