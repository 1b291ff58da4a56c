package inspect

import (
	"errors"
	"fmt"
	"regexp"
	"strconv"
	"strings"

	"heliotrope.example/mtca/internal/inputfile"
	"heliotrope.example/mtca/mtc"
)

var (
	// positionPattern matches LOG/INDEX and the status page's "log 1, index 23,693".
	positionPattern = regexp.MustCompile(`^(?:log )?(\d+)(?: ?/ ?|,? index )(\d{1,3}(?:,\d{3})+|\d+)$`)
	// opensslPattern matches the output of openssl x509 -serial and -text, which ends in hexadecimal.
	opensslPattern = regexp.MustCompile(`^(?:serial ?= ?|serial number: ?|(?:serial number: ?)?\d+ \()((?:0x)?[0-9a-f:]+)\)?$`)
)

// ParseSerial extends mtc.ParseSerial with the forms in which other programs print a serial number.
func ParseSerial(text string) (mtc.Serial, error) {
	text = strings.Trim(strings.Join(strings.Fields(text), " "), `"'`)
	if match := positionPattern.FindStringSubmatch(strings.ToLower(text)); match != nil {
		return mtc.ParseSerial(match[1] + "/" + strings.ReplaceAll(match[2], ",", ""))
	}
	if match := opensslPattern.FindStringSubmatch(strings.ToLower(text)); match != nil {
		return mtc.ParseSerial(match[1])
	}
	// A decimal serial number has at least 15 digits. A hexadecimal one has that many only from log number 256.
	if value, err := strconv.ParseUint(text, 10, 64); err == nil && text[0] != '0' && mtc.Serial(value).LogNumber() > 0 {
		return mtc.Serial(value), nil
	}
	return mtc.ParseSerial(text)
}

var newlineNormalizer = strings.NewReplacer("\r\n", "\n", "\r", "\n")

// VisitSerialFile calls visit with the serial numbers of a text file with one on each line, in a form of ParseSerial. It skips
// empty lines, and comments from "#". Errors name the line.
func VisitSerialFile(data []byte, visit func(mtc.Serial) error) error {
	text, err := inputfile.DecodeText(data)
	if err != nil {
		return err
	}
	lineNumber, isEmpty := 0, true
	for line := range strings.Lines(newlineNormalizer.Replace(string(text))) {
		lineNumber++
		line, _, _ = strings.Cut(line, "#")
		if line = strings.TrimSpace(line); line == "" {
			continue
		}
		serial, err := ParseSerial(line)
		if isEmpty = false; err == nil {
			err = visit(serial)
		}
		if err != nil {
			return fmt.Errorf("line %d: %w", lineNumber, err)
		}
	}
	if isEmpty {
		return errors.New("the file has no serial number")
	}
	return nil
}
