package verify

import (
	"errors"

	"heliotrope.example/mtca/internal/inputfile"
	"heliotrope.example/mtca/mtc"
)

// DecodeCertificates returns the DER end-entity certificates in a PEM or DER
// file. It skips other PEM blocks, text around blocks, and the certificate of a
// Merkle Tree CA, which ACME clients may store after the end-entity certificate.
func DecodeCertificates(data []byte) ([][]byte, error) {
	blocks, err := inputfile.DecodeBlocks(data, mtc.PEMTypeCertificate)
	if err != nil {
		return nil, err
	}
	var certificates [][]byte
	for _, block := range blocks {
		if block.Type == mtc.PEMTypeCertificate && !mtc.IsCACertificate(block.Bytes) {
			certificates = append(certificates, block.Bytes)
		}
	}
	if len(certificates) == 0 {
		return nil, errors.New("input has no end-entity certificate")
	}
	return certificates, nil
}
