package monitor

import (
	"time"

	"heliotrope.example/mtca/mtc"
)

// Kind classifies an Event.
type Kind string

// Kinds that inform.
const (
	KindCertificate Kind = "certificate" // an entry names a watched domain
	KindProgress    Kind = "progress"    // a source is audited up to a larger size
	KindRecovered   Kind = "recovered"   // a source's previous problem has ended
)

// Kinds that report a problem.
const (
	KindFork               Kind = "fork"                // the CA signed two inconsistent checkpoints
	KindCorruptData        Kind = "corrupt_data"        // a tile or entry does not hash to the signed root
	KindWithheldTile       Kind = "withheld_tile"       // a source does not serve a tile of a signed tree
	KindInvalidCheckpoint  Kind = "invalid_checkpoint"  // a required signature or the origin is wrong
	KindInvalidEntry       Kind = "invalid_entry"       // a logged entry cannot be decoded
	KindInvalidLandmark    Kind = "invalid_landmark"    // a landmark has changed, expires too early, or has a wrong proof
	KindInvalidRevocations Kind = "invalid_revocations" // the revocation list or a CRL is malformed, or omits an unexpired revocation
	KindLagging            Kind = "lagging"             // a source stays behind for longer than MaxLag, or has lost entries
	KindUnavailable        Kind = "unavailable"         // a source serves no checkpoint, or only status 429
	KindGap                Kind = "gap"                 // a pruned checkpoint cannot be proven consistent, pruned entries cannot be audited, or StartIndex is beyond the log
	KindInvalidTrust       Kind = "invalid_trust"       // the trust configuration cannot be read again
)

// IsProblem reports whether the kind needs an operator's attention.
func (k Kind) IsProblem() bool {
	return k != KindCertificate && k != KindProgress && k != KindRecovered
}

// Event is one report of the monitor.
type Event struct {
	Time time.Time `json:"time"`
	Kind Kind      `json:"kind"`
	// CAID is set if the trust configuration has several CAs.
	CAID mtc.TrustAnchorID `json:"ca_id,omitzero"`
	// Source is "ca", "mirror <ID>" or "trust".
	Source    string `json:"source"`
	LogNumber uint16 `json:"log_number"`
	Message   string `json:"message"`

	Certificate  *Certificate `json:"certificate,omitempty"`   // for KindCertificate
	Progress     *Progress    `json:"progress,omitempty"`      // for KindProgress
	EvidenceFile string       `json:"evidence_file,omitempty"` // for KindFork, KindGap and contradictory revocation lists
}

// Certificate describes an entry that names a watched domain.
type Certificate struct {
	Index             uint64    `json:"index"`
	Names             []string  `json:"names"`
	NotBefore         time.Time `json:"not_before"`
	NotAfter          time.Time `json:"not_after"`
	PublicKeyInfoHash mtc.Hash  `json:"public_key_info_hash"`
}

// Progress is the position of the audit of one source.
type Progress struct {
	AuditedSize uint64 `json:"audited_size"`
	// TreeSize is the size of the source's checkpoint, and LatestSize the largest of any source.
	TreeSize   uint64 `json:"tree_size"`
	LatestSize uint64 `json:"latest_size"`
}

// problem is an error that the monitor reports as an event. Any other error stops the monitor.
type problem struct {
	kind         Kind
	err          error
	evidenceFile string
}

func (p *problem) Error() string { return p.err.Error() }
