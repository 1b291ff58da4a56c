// Package inputfile reads the small files that users pass to commands, in the
// forms in which editors and other tools save them.
package inputfile

import (
	"bytes"
	"encoding/pem"
	"errors"
	"fmt"
	"io"
	"os"

	"golang.org/x/crypto/cryptobyte"
	"golang.org/x/crypto/cryptobyte/asn1"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// MaxSize is the limit on the size of an input file.
const MaxSize = 64 << 20

const beginMarker, endMarker, labelEnd = "-----BEGIN ", "-----END ", "-----"

// Read returns the contents of a file of at most MaxSize bytes.
func Read(path string) ([]byte, error) { return readFile(path, MaxSize) }

func readFile(path string, sizeLimit int) ([]byte, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	return readAll(file, path, sizeLimit)
}

// IsStream reports whether path is a pipe or device, which a program cannot read again.
func IsStream(path string) bool {
	info, err := os.Stat(path)
	return err == nil && !info.Mode().IsRegular() && !info.IsDir()
}

// ReadAll is Read for an open file, which errors call name.
func ReadAll(file io.Reader, name string) ([]byte, error) { return readAll(file, name, MaxSize) }

func readAll(file io.Reader, name string, sizeLimit int) ([]byte, error) {
	data, err := io.ReadAll(io.LimitReader(file, int64(sizeLimit)+1))
	if len(data) > sizeLimit {
		return nil, fmt.Errorf("%s is larger than the limit of %d bytes", name, sizeLimit)
	}
	return data, err
}

// Load reads a file and parses it. Errors name the file.
func Load[T any](path string, parse func(data []byte) (T, error)) (value T, err error) {
	return LoadWithLimit(path, MaxSize, parse)
}

// LoadWithLimit is Load for a file of at most sizeLimit bytes.
func LoadWithLimit[T any](path string, sizeLimit int, parse func(data []byte) (T, error)) (value T, err error) {
	data, err := readFile(path, sizeLimit)
	if err != nil {
		return value, err
	}
	if value, err = parse(data); err != nil {
		return value, fmt.Errorf("%s: %w", path, err)
	}
	return value, nil
}

// DecodeText returns data as UTF-8 without a byte order mark.
func DecodeText(data []byte) ([]byte, error) {
	text, _, err := transform.Bytes(unicode.BOMOverride(transform.Nop), data)
	return text, err
}

// DecodeBlocks returns the PEM blocks in data and ignores the text around them.
// If data is one DER SEQUENCE, the result is one block of type derType.
func DecodeBlocks(data []byte, derType string) ([]*pem.Block, error) {
	if input := cryptobyte.String(data); input.SkipASN1(asn1.SEQUENCE) && input.Empty() {
		return []*pem.Block{{Type: derType, Bytes: data}}, nil
	}
	text, err := DecodeText(data)
	if err != nil {
		return nil, err
	}
	// pem.Decode skips a corrupt block, so give it one block at a time. This also
	// accepts files that were concatenated without a final newline.
	var blocks []*pem.Block
	for _, rest, found := bytes.Cut(text, []byte(beginMarker)); found; {
		var part []byte
		part, rest, found = bytes.Cut(rest, []byte(beginMarker))
		block, err := decodeBlock(part)
		if err != nil {
			return nil, fmt.Errorf("PEM block %d %w", len(blocks)+1, err)
		}
		blocks = append(blocks, block)
	}
	if len(blocks) == 0 {
		return nil, errors.New("input has no PEM block and is not a complete DER value")
	}
	if endCount := bytes.Count(text, []byte(endMarker)); endCount > len(blocks) {
		return nil, fmt.Errorf("input has %d PEM END lines, but only %d intact BEGIN lines", endCount, len(blocks))
	}
	return blocks, nil
}

// decodeBlock decodes the text that follows a beginMarker. As in RFC 7468's lax grammar (Section 3), the markers need
// no lines of their own, and any white space may replace a line break. The error is a predicate of "the block".
func decodeBlock(text []byte) (*pem.Block, error) {
	label, text, _ := bytes.Cut(text, []byte(labelEnd))
	body, text, _ := bytes.Cut(text, []byte(endMarker))
	endLabel, _, hasEnd := bytes.Cut(text, []byte(labelEnd))
	if !hasEnd {
		return nil, errors.New("is truncated: it has no complete END line")
	}
	if !bytes.Equal(label, endLabel) {
		return nil, fmt.Errorf("begins as %.64q, but ends as %.64q", label, endLabel)
	}
	block, _ := pem.Decode(fmt.Appendf(nil, "%s%s%s\n%s%s%[2]s%[3]s\n", beginMarker, label, labelEnd, normalizeSpace(body), endMarker))
	if block == nil {
		return nil, errors.New("has invalid base64")
	}
	return block, nil
}

// NormalizePEM returns the result of DecodeBlocks as strict PEM, for the functions of crypto/tls and crypto/x509,
// which skip a corrupt block.
func NormalizePEM(data []byte, derType string) (text []byte, err error) {
	blocks, err := DecodeBlocks(data, derType)
	for _, block := range blocks {
		text = append(text, pem.EncodeToMemory(block)...)
	}
	return text, err
}

// ReadCertificatesPEM returns the blocks of a certificate file as strict PEM.
func ReadCertificatesPEM(path string) ([]byte, error) {
	return Load(path, func(data []byte) ([]byte, error) { return NormalizePEM(data, "CERTIFICATE") })
}

// normalizeSpace ends each line with LF and removes its other white space, including the no-break spaces of web pages.
func normalizeSpace(text []byte) []byte {
	normalized := make([]byte, 0, len(text)+1)
	for line := range bytes.FieldsFuncSeq(text, func(r rune) bool { return r == '\r' || r == '\n' }) {
		for field := range bytes.FieldsSeq(line) {
			normalized = append(normalized, field...)
		}
		normalized = append(normalized, '\n')
	}
	return normalized
}
