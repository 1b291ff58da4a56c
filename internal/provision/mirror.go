package provision

import (
	"crypto/rand"
	"errors"
	"fmt"

	"heliotrope.example/mtca/internal/config"
	"heliotrope.example/mtca/internal/inputfile"
	"heliotrope.example/mtca/mtc"
	"heliotrope.example/mtca/verify"
)

// CreateMirror writes the directory of a mirror that runs on its own: the key in keyFile or else a new one, and the
// node file. ca.CertificateFile is copied there. It writes nothing if one of the files exists.
func CreateMirror(directory string, id mtc.TrustAnchorID, keyFile string, listen config.Listen, ca config.MirroredCA) (config.PublicKey, error) {
	files := &output{directory: directory}
	caVerifier, err := inputfile.Load(ca.CertificateFile, func(data []byte) (*mtc.Verifier, error) {
		files.addPublic(CACertificateFile, data)
		parsed, err := verify.DecodeCACertificate(data)
		if err != nil {
			return nil, err
		}
		return mtc.NewVerifier(parsed.ID, parsed.PublicKey)
	})
	if err != nil {
		return "", err
	}
	if id.IsInArc(caVerifier.ID()) {
		return "", fmt.Errorf("the mirror's ID %v is in the arc of CA %v, which is reserved for its logs and landmarks", id, caVerifier.ID())
	}
	keyContent, key, err := prepareSigningKey(caVerifier.Scheme(), id, keyFile)
	if err != nil {
		return "", err
	}
	publicKey, err := config.NewPublicKey(key)
	if err != nil {
		return "", err
	}

	ca.CertificateFile = CACertificateFile
	node := config.NewNode()
	node.Name, node.Role, node.Listen = string(config.RoleMirror), config.RoleMirror, listen
	node.Files.SigningKey, node.Files.AdminToken = signingKeyFile, adminTokenFile
	node.Mirror = &config.MirrorSettings{ID: config.ID{TrustAnchorID: id}, PublicKey: publicKey, CAs: []config.MirroredCA{ca}}
	text, err := node.Marshal()
	if err = errors.Join(err, node.Check()); err != nil {
		return "", err
	}
	files.addSecret(signingKeyFile, keyContent)
	files.addSecret(adminTokenFile, []byte(rand.Text()+"\n"))
	files.addPublic(NodeFile, text)
	_, err = files.write()
	return publicKey, err
}
