// Package mirrorapi defines the wire formats of c2sp.org/tlog-mirror, and of the
// c2sp.org/tlog-witness calls that it includes, for both mirrors and their clients.
package mirrorapi

import (
	"bytes"
	"encoding/base64"
	"fmt"
	"strings"

	"heliotrope.example/mtca/mtc"
)

// HeaderCosigning is specific to mtca. A response for PathCheckpoint has it, with the value CosigningStopped, while the
// mirror signs nothing for that log.
const (
	HeaderCosigning  = "Mtca-Cosigning"
	CosigningStopped = "stopped"
)

// Paths below a mirror's submission prefix.
const (
	PathAddCheckpoint = "/add-checkpoint"
	PathAddEntries    = "/add-entries"
	PathSignSubtree   = "/sign-subtree"
)

// Paths below a log's prefix. PathSealedSize is specific to mtca: a reader responds to it with the
// size of the largest checkpoint that the CA may have signed, in the format of MarshalSize.
const (
	PathCheckpoint = "/checkpoint"
	PathSealedSize = "/sealed-size"
)

// Paths below a log's prefix on a mirror, which are specific to mtca. They give the checkpoints on
// its disk with only the log's signature, or status 204, also while the mirror is below its minimum size.
const (
	PathPendingCheckpoint = "/pending-checkpoint"
	PathStoredCheckpoint  = "/stored-checkpoint" // the mirror checkpoint, if its entries are present
)

// HeaderGzipMembers has the value GzipMembersMultiple in the responses of a mirror that reads every member of a
// gzip stream (RFC 1952, section 2.2). It is no part of tlog-mirror, and some mirrors read only the first.
const (
	HeaderGzipMembers   = "Mtca-Gzip-Members"
	GzipMembersMultiple = "multiple"
)

// Content types of request and response bodies.
const (
	ContentTypeText       = "text/plain; charset=utf-8"
	ContentTypeEntries    = "application/octet-stream"
	ContentTypeSize       = "text/x.tlog.size"
	ContentTypeMirrorInfo = "text/x.tlog.mirror-info"
)

const (
	// MaxProofLength is the largest number of hashes in any proof of the protocol.
	MaxProofLength = 63
	// MaxTextSize bounds every body except that of add-entries. It fits the largest ticket, or
	// a checkpoint with more than 30 ML-DSA-44 signatures.
	MaxTextSize = 128 << 10
)

// AddCheckpointRequest is the body of add-checkpoint (tlog-witness, add-checkpoint).
type AddCheckpointRequest struct {
	OldSize    uint64
	Proof      []mtc.Hash
	Checkpoint *mtc.SignedCheckpoint
}

// Marshal encodes the request.
func (r *AddCheckpointRequest) Marshal() []byte {
	return appendProofAndCheckpoint(fmt.Appendf(nil, "old %d\n", r.OldSize), r.Proof, r.Checkpoint)
}

// ParseAddCheckpointRequest decodes a request. It verifies neither proof nor signatures.
func ParseAddCheckpointRequest(body []byte) (*AddCheckpointRequest, error) {
	line, rest, _ := bytes.Cut(body, []byte("\n"))
	sizeText, found := strings.CutPrefix(string(line), "old ")
	if !found {
		return nil, fmt.Errorf("first line is %.40q, expected \"old <size>\"", line)
	}
	var request AddCheckpointRequest
	var err error
	if request.OldSize, err = parseDecimal("old size", sizeText); err != nil {
		return nil, err
	}
	if request.Proof, request.Checkpoint, err = parseProofAndCheckpoint(rest); err != nil {
		return nil, err
	}
	return &request, nil
}

// SignSubtreeRequest is the body of sign-subtree (tlog-witness, sign-subtree).
type SignSubtreeRequest struct {
	Subtree    mtc.Subtree
	Hash       mtc.Hash
	Proof      []mtc.Hash
	Checkpoint *mtc.SignedCheckpoint // carries exactly one signature, the mirror's own
}

// Marshal encodes the request.
func (r *SignSubtreeRequest) Marshal() []byte {
	body := fmt.Appendf(nil, "subtree %d %d\n", r.Subtree.Start, r.Subtree.End)
	return appendProofAndCheckpoint(AppendBase64Line(body, r.Hash[:]), r.Proof, r.Checkpoint)
}

// ParseSignSubtreeRequest decodes a request and checks that the subtree is valid and within the
// checkpoint. It verifies neither proof nor signature.
func ParseSignSubtreeRequest(body []byte) (*SignSubtreeRequest, error) {
	rangeLine, rest, _ := bytes.Cut(body, []byte("\n"))
	hashLine, rest, _ := bytes.Cut(rest, []byte("\n"))
	var request SignSubtreeRequest
	var err error
	if request.Subtree, err = parseSubtreeRange(string(rangeLine)); err != nil {
		return nil, err
	}
	if request.Hash, err = mtc.ParseHash(string(hashLine)); err != nil {
		return nil, fmt.Errorf("subtree hash: %w", err)
	}
	if request.Proof, request.Checkpoint, err = parseProofAndCheckpoint(rest); err != nil {
		return nil, err
	}
	if request.Subtree.End > request.Checkpoint.Size {
		return nil, fmt.Errorf("subtree end %d exceeds checkpoint size %d", request.Subtree.End, request.Checkpoint.Size)
	}
	if count := len(request.Checkpoint.Signatures); count != 1 {
		return nil, fmt.Errorf("checkpoint has %d signatures, expected exactly 1", count)
	}
	return &request, nil
}

func parseSubtreeRange(line string) (subtree mtc.Subtree, err error) {
	fields := strings.SplitN(line, " ", 3)
	if len(fields) != 3 || fields[0] != "subtree" {
		return subtree, fmt.Errorf("first line is %.60q, expected \"subtree <start> <end>\"", line)
	}
	if subtree.Start, err = parseDecimal("subtree start", fields[1]); err != nil {
		return subtree, err
	}
	if subtree.End, err = parseDecimal("subtree end", fields[2]); err != nil {
		return subtree, err
	}
	if !subtree.IsValid() {
		return subtree, fmt.Errorf("[%d, %d) is not a valid subtree", subtree.Start, subtree.End)
	}
	return subtree, nil
}

// ParseSubtreeSignature decodes a sign-subtree response, which AppendBase64Line encodes.
func ParseSubtreeSignature(body []byte) ([]byte, error) {
	lines, err := splitLines(body, 1)
	if err != nil {
		return nil, err
	}
	return parseBase64("subtree signature", lines[0])
}

// MarshalSize encodes a body of type ContentTypeSize.
func MarshalSize(size uint64) []byte { return fmt.Appendf(nil, "%d\n", size) }

// ParseSize decodes a body of type ContentTypeSize.
func ParseSize(body []byte) (uint64, error) {
	lines, err := splitLines(body, 1)
	if err != nil {
		return 0, err
	}
	return parseDecimal("tree size", lines[0])
}

// MirrorInfo is the body of a 202 or 409 response to add-entries (tlog-mirror, Processing).
type MirrorInfo struct {
	PendingSize uint64 // a valid upload_end
	NextEntry   uint64
	Ticket      []byte
}

// Marshal encodes a body of type ContentTypeMirrorInfo.
func (m *MirrorInfo) Marshal() []byte {
	return AppendBase64Line(fmt.Appendf(nil, "%d\n%d\n", m.PendingSize, m.NextEntry), m.Ticket)
}

// ParseMirrorInfo decodes a body of type ContentTypeMirrorInfo.
func ParseMirrorInfo(body []byte) (*MirrorInfo, error) {
	lines, err := splitLines(body, 3)
	if err != nil {
		return nil, err
	}
	var info MirrorInfo
	if info.PendingSize, err = parseDecimal("pending size", lines[0]); err != nil {
		return nil, err
	}
	if info.NextEntry, err = parseDecimal("next entry", lines[1]); err != nil {
		return nil, err
	}
	if info.Ticket, err = parseBase64("ticket", lines[2]); err != nil {
		return nil, err
	}
	if len(info.Ticket) > maxTicketSize {
		return nil, fmt.Errorf("ticket has %d bytes, limit is %d", len(info.Ticket), maxTicketSize)
	}
	return &info, nil
}

// AppendBase64Line appends value in base64 and a newline.
func AppendBase64Line(dst, value []byte) []byte {
	return append(base64.StdEncoding.AppendEncode(dst, value), '\n')
}

func appendProofAndCheckpoint(dst []byte, proof []mtc.Hash, checkpoint *mtc.SignedCheckpoint) []byte {
	for _, hash := range proof {
		dst = AppendBase64Line(dst, hash[:])
	}
	return append(append(dst, '\n'), checkpoint.Marshal()...)
}

func parseProofAndCheckpoint(text []byte) ([]mtc.Hash, *mtc.SignedCheckpoint, error) {
	var proof []mtc.Hash
	for {
		line, rest, found := bytes.Cut(text, []byte("\n"))
		switch {
		case !found:
			return nil, nil, fmt.Errorf("no empty line follows the %d proof lines", len(proof))
		case len(line) == 0:
			checkpoint, err := mtc.ParseSignedCheckpoint(rest)
			return proof, checkpoint, err
		case len(proof) == MaxProofLength:
			return nil, nil, fmt.Errorf("proof has more than %d lines", MaxProofLength)
		}
		hash, err := mtc.ParseHash(string(line))
		if err != nil {
			return nil, nil, fmt.Errorf("proof line %d: %w", len(proof)+1, err)
		}
		proof, text = append(proof, hash), rest
	}
}

func splitLines(body []byte, lineCount int) ([]string, error) {
	lines := strings.SplitN(string(body), "\n", lineCount+1)
	if len(lines) != lineCount+1 || lines[lineCount] != "" {
		return nil, fmt.Errorf("body %.60q does not consist of %d newline-terminated lines", body, lineCount)
	}
	return lines[:lineCount], nil
}

func parseDecimal(name, text string) (uint64, error) {
	value, err := mtc.ParseDecimal(text)
	if err != nil {
		return 0, fmt.Errorf("%s: %w", name, err)
	}
	return value, nil
}

func parseBase64(name, text string) ([]byte, error) {
	value, err := mtc.DecodeBase64(text)
	if err != nil {
		return nil, fmt.Errorf("%s %.60q is not canonical base64", name, text)
	}
	return value, nil
}
