package mtc

import (
	"encoding/base64"
	"errors"
	"fmt"
	"strconv"
	"strings"
)

// DecodeBase64 accepts only the canonical encoding (RFC 4648, Section 3.5).
func DecodeBase64(text string) ([]byte, error) {
	// Even the strict decoder skips line breaks.
	if strings.ContainsAny(text, "\r\n") {
		return nil, errors.New("base64 value contains a line break")
	}
	return base64.StdEncoding.Strict().DecodeString(text)
}

// ParseDecimal decodes an "ASCII decimal" of the C2SP specifications: digits
// only, without a sign or extra leading zeros.
func ParseDecimal(text string) (uint64, error) {
	value, err := strconv.ParseUint(text, 10, 64)
	if err != nil || (len(text) > 1 && text[0] == '0') {
		return 0, fmt.Errorf("%.32q is not a canonical decimal integer below 2^64", text)
	}
	return value, nil
}
