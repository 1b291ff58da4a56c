package statuspage

import (
	"bytes"
	"fmt"
	"slices"
	"strings"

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

func parseQuery(text []byte) (parsed *query, err error) {
	parsed = new(query)
	if !bytes.Contains(text, []byte("-----BEGIN")) {
		parsed.serial, err = inspect.ParseSerial(string(text))
		return parsed, err
	}
	certificates, err := verify.DecodeCertificates([]byte(pemQuoting.Replace(string(text))))
	if err != nil {
		return nil, err
	}
	if count := len(slices.CompactFunc(certificates, bytes.Equal)); count > 1 {
		return nil, fmt.Errorf("the input contains %d certificates; look up one at a time", count)
	}
	parsed.der = certificates[0]
	if parsed.certificate, err = mtc.ParseCertificate(parsed.der); err != nil {
		return nil, fmt.Errorf("not a Merkle Tree Certificate: %w", err)
	}
	parsed.serial = parsed.certificate.Serial
	return parsed, nil
}
