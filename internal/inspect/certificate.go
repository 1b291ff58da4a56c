package inspect

import (
	"crypto/x509/pkix"
	"encoding/asn1"
	"errors"
	"fmt"

	"heliotrope.example/mtca/mtc"
)

// oidNames contains the key algorithms and extensions that Merkle Tree Certificates commonly use.
var oidNames = map[string]string{
	"1.2.840.10045.2.1":       "EC",
	"1.2.840.10045.3.1.7":     "P-256",
	"1.3.132.0.34":            "P-384",
	"1.2.840.113549.1.1.1":    "RSA",
	"2.16.840.1.101.3.4.3.17": "ML-DSA-44",
	"2.16.840.1.101.3.4.3.18": "ML-DSA-65",
	"2.16.840.1.101.3.4.3.19": "ML-DSA-87",
	"1.3.6.1.5.5.7.1.1":       "authorityInfoAccess",
	"2.5.29.14":               "subjectKeyIdentifier",
	"2.5.29.15":               "keyUsage",
	"2.5.29.17":               "subjectAltName",
	"2.5.29.18":               "issuerAltName",
	"2.5.29.19":               "basicConstraints",
	"2.5.29.31":               "cRLDistributionPoints",
	"2.5.29.32":               "certificatePolicies",
	"2.5.29.35":               "authorityKeyIdentifier",
	"2.5.29.37":               "extKeyUsage",
}

func formatOID(oid asn1.ObjectIdentifier) string {
	if name, found := oidNames[oid.String()]; found {
		return name
	}
	return oid.String()
}

func (i Inspector) describeCertificate(der []byte) (Item, error) {
	if ca, err := mtc.ParseCACertificate(der); err == nil {
		return describeCA(ca)
	}
	certificate, err := mtc.ParseCertificate(der)
	if err != nil {
		return nil, err
	}
	entry, err := DescribeEntry(certificate.Entry)
	if err != nil {
		return nil, err
	}
	subtreeHash, err := certificate.EvaluateProof()
	if err != nil {
		return nil, err
	}
	serial, proof := certificate.Serial, certificate.Proof
	form := "landmark-relative certificate"
	if certificate.HasCACosignature() {
		form = "standalone certificate"
	}
	cosignatures := formatList(proof.Cosignatures, func(cosignature mtc.Cosignature) string {
		status := i.describeSignature(
			func(cosigner *mtc.Verifier) bool { return cosigner.ID() == cosignature.CosignerID },
			func(cosigner *mtc.Verifier) error {
				return cosigner.VerifySubtree(mtc.LogOrigin(i.Policy.SelectIssuer(certificate).CA().ID, serial.LogNumber()), proof.Subtree, subtreeHash, cosignature.Signature)
			})
		return fmt.Sprintf("%v, %d bytes, %s", cosignature.CosignerID, len(cosignature.Signature), status)
	})
	item := Item{{"Type", form}, {"DER bytes", len(der)}, {"Serial", fmt.Sprintf("%#x", uint64(serial))}, {"Log number", serial.LogNumber()}, {"Index", serial.Index()}}
	return append(append(item, entry[1:]...),
		Field{"Subtree start", proof.Subtree.Start}, Field{"Subtree end", proof.Subtree.End}, Field{"Subtree hash", subtreeHash.String()},
		Field{"Inclusion proof", formatList(proof.InclusionProof, mtc.Hash.String)}, Field{"Cosignatures", cosignatures}), nil
}

func describeCA(ca *mtc.CA) (Item, error) {
	verifier, err := mtc.NewVerifier(ca.ID, ca.PublicKey)
	if err != nil {
		return nil, err
	}
	return Item{
		{"Type", "CA certificate"}, {"CA ID", ca.ID.String()}, {"Signature scheme", string(verifier.Scheme())},
		{"Not before", formatTime(ca.NotBefore)}, {"Not after", formatTime(ca.NotAfter)},
		{"Minimum serial", ca.MinSerial.Describe()}, {"Maximum serial", ca.MaxSerial.Describe()}, {"Prefix URLs", ca.PrefixURLs},
		{"Verifier key", verifier.FormatVerifierKey()},
	}, nil
}

func describeProperties(data []byte) (Item, error) {
	properties, err := mtc.ParseProperties(data)
	return Item{
		{"Type", "certificate properties"},
		{"Trust anchor ID", properties.TrustAnchorID.String()},
		{"Trust anchor groups", formatList(properties.Groups, mtc.GroupPattern.String)},
	}, err
}

// DescribeEntry describes a log entry.
func DescribeEntry(entry []byte) (Item, error) {
	leafHash := Field{"Leaf hash", mtc.HashLeaf(entry).String()}
	parsed, err := mtc.ParseEntry(entry)
	if errors.Is(err, mtc.ErrNullEntry) {
		return Item{{"Type", "null entry"}, leafHash}, nil
	}
	if err != nil {
		return nil, err
	}
	issuer, issuerErr := mtc.ParseIssuerName(parsed.Issuer)
	names, namesErr := parsed.SubjectAltNames()
	algorithm, algorithmErr := formatKeyAlgorithm(parsed.PublicKeyAlgorithm)
	extensions, extensionsErr := formatExtensions(parsed.Extensions)
	return Item{
		{"Type", "log entry"}, {"Issuer", issuer.String()}, {"Names", names},
		{"Not before", formatTime(parsed.NotBefore)}, {"Not after", formatTime(parsed.NotAfter)},
		{"Key algorithm", algorithm}, {"Key hash", parsed.PublicKeyInfoHash.String()}, {"Extensions", extensions}, leafHash,
	}, errors.Join(issuerErr, namesErr, algorithmErr, extensionsErr)
}

func formatKeyAlgorithm(der []byte) (string, error) {
	var algorithm pkix.AlgorithmIdentifier
	if _, err := asn1.Unmarshal(der, &algorithm); err != nil {
		return "", fmt.Errorf("public key algorithm: %w", err)
	}
	var curve asn1.ObjectIdentifier
	if _, err := asn1.Unmarshal(algorithm.Parameters.FullBytes, &curve); err == nil {
		return formatOID(algorithm.Algorithm) + " " + formatOID(curve), nil
	}
	return formatOID(algorithm.Algorithm), nil
}

func formatExtensions(der []byte) ([]string, error) {
	var extensions []pkix.Extension
	if _, err := asn1.Unmarshal(der, &extensions); err != nil && len(der) > 0 {
		return nil, fmt.Errorf("extensions: %w", err)
	}
	return formatList(extensions, func(extension pkix.Extension) string {
		if extension.Critical {
			return formatOID(extension.Id) + " (critical)"
		}
		return formatOID(extension.Id)
	}), nil
}
