package verify

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"time"

	"heliotrope.example/mtca/internal/inputfile"
	"heliotrope.example/mtca/mtc"
)

// SnapshotVersion is the version of the snapshot format that this package writes.
// Version 2 adds Revocations, which a reader of version 1 must not ignore.
const SnapshotVersion = 2

// MaxSnapshotSize is the limit of LoadSnapshot. It allows for MaxRevokedSerialsSize in base64.
const MaxSnapshotSize = 256 << 20

// Snapshot is what a relying party learned from a CA's logs at its last update.
// Its contents are trusted without further checks. Only Subtrees is required.
type Snapshot struct {
	Version int               `json:"version,omitzero"`
	CAID    mtc.TrustAnchorID `json:"ca_id,omitzero"`
	// Logs contains the newest verified state of each log, by increasing log number.
	Logs     []LogState       `json:"logs,omitempty"`
	Subtrees []TrustedSubtree `json:"subtrees"`
	Revoked  []RevokedRange   `json:"revoked,omitempty"`
	// Revocations is nil in a snapshot of version 1.
	Revocations *Revocations `json:"revocations,omitempty"`
	// FurtherCAs contains the snapshots of the operator's other CAs. With them, every CAID is required.
	FurtherCAs []*Snapshot `json:"further_cas,omitempty"`
	// OmissionTime is the time of the last update, if that left out a trusted CA.
	OmissionTime time.Time `json:"omission_time,omitzero"`
	// ClientURL is set once an update has had several CAs. Only the next update uses it.
	ClientURL URLBinding `json:"client_url,omitzero"`
}

// URLBinding records which CA a URL that the user has configured belongs to.
type URLBinding struct {
	// Hash is the SHA-256 hash of the URL without its log number, because a URL may contain a password.
	Hash mtc.Hash          `json:"hash"`
	CAID mtc.TrustAnchorID `json:"ca_id"`
}

// LogState is what the next update of one log continues from.
type LogState struct {
	LogNumber uint16 `json:"log_number"`
	// Size and Root are those of a verified checkpoint. The next one must extend it.
	Size uint64   `json:"size"`
	Root mtc.Hash `json:"root"`
	// Expiry is the time, in seconds since the epoch, after which all of the log's
	// subtrees in the snapshot have expired.
	Expiry uint64 `json:"expiry"`
	// Checksum is ChecksumSubtrees of those subtrees. If it does not match, the
	// next update compares each of them with the log.
	Checksum mtc.Hash `json:"checksum"`
}

// ChecksumSubtrees returns a hash of a list of subtrees.
func ChecksumSubtrees(subtrees []TrustedSubtree) mtc.Hash {
	encoded := make([]byte, 0, len(subtrees)*(3*8+mtc.HashSize))
	for _, subtree := range subtrees {
		for _, field := range []uint64{subtree.Landmark, subtree.Start, subtree.End} {
			encoded = binary.BigEndian.AppendUint64(encoded, field)
		}
		encoded = append(encoded, subtree.Hash[:]...)
	}
	return sha256.Sum256(encoded)
}

// TrustedSubtree is a landmark subtree that is consistent with a checkpoint
// signed by the CA and a quorum of mirrors (Section 7.4).
type TrustedSubtree struct {
	LogNumber uint16   `json:"log_number"`
	Landmark  uint64   `json:"landmark"`
	Start     uint64   `json:"start"`
	End       uint64   `json:"end"`
	Hash      mtc.Hash `json:"hash"`
}

// Subtree returns the interval [Start, End).
func (t TrustedSubtree) Subtree() mtc.Subtree {
	return mtc.Subtree{Start: t.Start, End: t.End}
}

// RevokedRange revokes the entries [Start, End) of one log (Section 7.5).
type RevokedRange struct {
	LogNumber uint16 `json:"log_number"`
	Start     uint64 `json:"start"`
	End       uint64 `json:"end"`
}

// ParseSnapshot decodes and checks a snapshot file. It ignores unknown members.
func ParseSnapshot(data []byte) (*Snapshot, error) {
	// An absent member keeps this invalid element, so that another JSON file is not
	// taken for an empty snapshot. null, like an empty list, removes it.
	snapshot := Snapshot{Subtrees: []TrustedSubtree{{}}}
	if err := unmarshalJSON(data, &snapshot); err != nil {
		return nil, fmt.Errorf("snapshot: %w", err)
	}
	if slices.Equal(snapshot.Subtrees, []TrustedSubtree{{}}) {
		return nil, errors.New(`snapshot has no "subtrees"`)
	}
	if err := snapshot.checkFurtherCAs(); err != nil {
		return nil, err
	}
	for _, part := range append([]*Snapshot{&snapshot}, snapshot.FurtherCAs...) {
		if _, err := indexSnapshot(part); err != nil {
			return nil, err
		}
	}
	return &snapshot, nil
}

// LoadSnapshot reads a file with ParseSnapshot.
func LoadSnapshot(path string) (*Snapshot, error) {
	return inputfile.LoadWithLimit(path, MaxSnapshotSize, ParseSnapshot)
}

// Marshal returns the contents of a snapshot file.
func (s *Snapshot) Marshal() ([]byte, error) {
	return marshalJSON(s)
}
