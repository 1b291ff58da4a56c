package statuspage

import (
	"bytes"
	"fmt"
	"slices"
	"strings"

	"heliotrope.example/mtca/internal/config"
	"heliotrope.example/mtca/internal/inspect"
	"heliotrope.example/mtca/mtc"
	"heliotrope.example/mtca/verify"
)

// query is a serial number, or a pasted certificate and its serial number.
type query struct {
	serial      mtc.Serial
	der         []byte
	certificate *mtc.Certificate // nil for a serial number
}

// pemQuoting removes the quoting of JSON, source code and e-mail. None of it is base64.
var pemQuoting = strings.NewReplacer(`\r`, "\n", `\n`, "\n", `\/`, "/", `"`, "\n", "'", "\n", "`", "\n", "“", "\n", "”", "\n", ",", "\n", ">", "")

// parseClusterSerial refuses a serial number that several of cas may have issued.
func parseClusterSerial(text string, cas []config.ListedCA) (mtc.Serial, error) {
	given, err := config.ParseQualifiedSerial(text, inspect.ParseSerial)
	if err != nil {
		return 0, err
	}
	if !given.IsAmbiguous(cas) {
		return given.ToClusterSerial(cas)
	}
	var forms []string
	for _, ca := range cas {
		if ca.State != config.CAReserve {
			forms = append(forms, ca.ID.String()+"/"+given.Format())
		}
	}
	return 0, fmt.Errorf("each CA of this cluster may have the serial number %s; enter it with its issuer, as %s, or paste the certificate",
		given.Format(), strings.Join(forms, " or "))
}

func parseQuery(text []byte, cas []config.ListedCA) (parsed *query, err error) {
	parsed = new(query)
	if !bytes.Contains(text, []byte("-----BEGIN")) {
		parsed.serial, err = parseClusterSerial(string(text), cas)
		return parsed, err
	}
	certificates, err := verify.DecodeCertificates([]byte(pemQuoting.Replace(string(text))))
	if err != nil {
		return nil, err
	}
	if count := len(slices.CompactFunc(certificates, bytes.Equal)); count > 1 {
		return nil, fmt.Errorf("the input holds %d certificates; look up one at a time", count)
	}
	parsed.der = certificates[0]
	if parsed.certificate, err = mtc.ParseCertificate(parsed.der); err != nil {
		return nil, fmt.Errorf("not a Merkle Tree Certificate: %w", err)
	}
	parsed.serial = parsed.certificate.Serial
	return parsed, nil
}
