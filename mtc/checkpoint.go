package mtc

import (
	"encoding/base64"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"
)

// Limits of signed notes. signed-note requires accepting 16 signatures of up to
// 5 kB each.
const (
	MaxNoteSize       = 512 << 10
	MaxNoteSignatures = 64
)

const (
	maxNameLength       = 255
	noteKeyIDSize       = 4
	signatureLinePrefix = "— "
)

// Checkpoint is the state of a log at one tree size (tlog-checkpoint).
type Checkpoint struct {
	Origin string `json:"origin"`
	Size   uint64 `json:"size"`
	Root   Hash   `json:"root"`
}

// SignedCheckpoint is a checkpoint with unverified signature lines.
type SignedCheckpoint struct {
	Checkpoint
	Signatures []NoteSignature
}

// NoteSignature is one signature line of a signed note.
type NoteSignature struct {
	Name  string
	KeyID uint32
	// Signature is everything after the key ID. In a cosignature it is an
	// 8-byte timestamp followed by the signature value.
	Signature []byte
}

// Timestamp returns the time of a cosignature in seconds since the epoch, or 0
// if the line is too short to be a cosignature.
func (s NoteSignature) Timestamp() uint64 {
	if len(s.Signature) < timestampSize {
		return 0
	}
	return binary.BigEndian.Uint64(s.Signature)
}

// AppendLine appends the signature line, including its final newline.
func (s NoteSignature) AppendLine(dst []byte) []byte {
	dst = append(dst, signatureLinePrefix+s.Name+" "...)
	dst = base64.StdEncoding.AppendEncode(dst, append(binary.BigEndian.AppendUint32(nil, s.KeyID), s.Signature...))
	return append(dst, '\n')
}

// AddSignatures appends the lines of the keys that have none yet, and reports whether there was one.
func (c *SignedCheckpoint) AddSignatures(signatures ...NoteSignature) (hasChanged bool) {
	for _, added := range signatures {
		if !slices.ContainsFunc(c.Signatures, func(s NoteSignature) bool { return s.Name == added.Name && s.KeyID == added.KeyID }) {
			c.Signatures, hasChanged = append(c.Signatures, added), true
		}
	}
	return hasChanged
}

// Marshal returns the checkpoint as a signed note.
func (c *SignedCheckpoint) Marshal() []byte {
	note := fmt.Appendf(nil, "%s\n%d\n%v\n\n", c.Origin, c.Size, c.Root)
	for _, signature := range c.Signatures {
		note = signature.AppendLine(note)
	}
	return note
}

// ParseSignedCheckpoint decodes a signed note that contains a checkpoint. It
// verifies no signature. It discards extension lines, because cosignatures in
// the subtree format do not cover them.
func ParseSignedCheckpoint(note []byte) (*SignedCheckpoint, error) {
	if err := checkNoteEncoding(note); err != nil {
		return nil, fmt.Errorf("checkpoint: %w", err)
	}
	text, signatureLines, found := strings.Cut(string(note), "\n\n")
	lines := strings.SplitN(text, "\n", 4)
	if !found || len(lines) < 3 {
		return nil, errors.New("checkpoint: expected an origin, a tree size, a root hash, an empty line and signatures")
	}
	if err := checkName(lines[0]); err != nil {
		return nil, fmt.Errorf("checkpoint origin: %w", err)
	}
	size, err := ParseDecimal(lines[1])
	if err != nil {
		return nil, fmt.Errorf("checkpoint tree size: %w", err)
	}
	root, err := ParseHash(lines[2])
	if err != nil {
		return nil, fmt.Errorf("checkpoint root: %w", err)
	}
	signatures, err := parseSignatureLines(signatureLines)
	if err != nil {
		return nil, fmt.Errorf("checkpoint: %w", err)
	}
	return &SignedCheckpoint{Checkpoint{strings.Clone(lines[0]), size, root}, signatures}, nil
}

// ParseNoteSignatures decodes one or more signature lines, such as the response
// of a witness or mirror.
func ParseNoteSignatures(lines []byte) ([]NoteSignature, error) {
	if err := checkNoteEncoding(lines); err != nil {
		return nil, err
	}
	return parseSignatureLines(string(lines))
}

func parseSignatureLines(lines string) ([]NoteSignature, error) {
	if count := strings.Count(lines, "\n"); count == 0 || count > MaxNoteSignatures {
		return nil, fmt.Errorf("note has %d signature lines, expected 1 to %d", count, MaxNoteSignatures)
	}
	var signatures []NoteSignature
	for line := range strings.Lines(lines) {
		signature, err := parseSignatureLine(line)
		if err != nil {
			return nil, fmt.Errorf("signature line %d: %w", len(signatures)+1, err)
		}
		hasSameKey := func(other NoteSignature) bool { return other.Name == signature.Name && other.KeyID == signature.KeyID }
		if slices.ContainsFunc(signatures, hasSameKey) {
			return nil, fmt.Errorf("note has two signatures of key %s+%08x", signature.Name, signature.KeyID)
		}
		signatures = append(signatures, signature)
	}
	return signatures, nil
}

func parseSignatureLine(line string) (NoteSignature, error) {
	line, hasPrefix := strings.CutPrefix(line, signatureLinePrefix)
	line, hasNewline := strings.CutSuffix(line, "\n")
	name, encoded, hasSeparator := strings.Cut(line, " ")
	if !hasPrefix || !hasNewline || !hasSeparator {
		return NoteSignature{}, errors.New("expected an em dash, a key name, a signature and a newline")
	}
	if !isKeyName(name) { // signed-note sets no limit on the length, and an unknown signer may have any name.
		return NoteSignature{}, fmt.Errorf("key name %.300q is empty, or has a space, a plus sign or a control character", name)
	}
	decoded, err := DecodeBase64(encoded)
	if err != nil || len(decoded) <= noteKeyIDSize {
		return NoteSignature{}, fmt.Errorf("signature of %.300q is not the base64 encoding of a key ID and a signature", name)
	}
	return NoteSignature{strings.Clone(name), binary.BigEndian.Uint32(decoded), decoded[noteKeyIDSize:]}, nil
}

func checkNoteEncoding(note []byte) error {
	if len(note) > MaxNoteSize {
		return fmt.Errorf("note has %d bytes, the limit is %d", len(note), MaxNoteSize)
	}
	if !utf8.Valid(note) || slices.ContainsFunc(note, func(b byte) bool { return b < ' ' && b != '\n' }) {
		return errors.New("note contains invalid UTF-8 or a control character")
	}
	return nil
}

func isKeyName(name string) bool {
	isForbidden := func(r rune) bool { return r < ' ' || r == '+' || unicode.IsSpace(r) }
	return name != "" && utf8.ValidString(name) && !strings.ContainsFunc(name, isForbidden)
}

// checkName checks a cosigner name or log origin (tlog-cosignature, Cosigners).
func checkName(name string) error {
	if !isKeyName(name) || len(name) > maxNameLength {
		return fmt.Errorf("name %.300q is not 1 to %d bytes of UTF-8 without spaces, plus signs or control characters",
			name, maxNameLength)
	}
	return nil
}
