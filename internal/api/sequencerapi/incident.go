package sequencerapi

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"regexp"

	"heliotrope.example/mtca/internal/rpc"
	"heliotrope.example/mtca/mtc"
)

// An incident is a named RenewalWindow that applies to a set of serial numbers. The set may exceed a Raft command, so
// AddSetBlock first stores its blocks, which have no effect. SetRenewalWindow then starts the incident in one event,
// and is rejected unless the set is complete. Revocations are separate events that do not refer to the incident,
// so each of them can be repeated by itself after a loss of data.

//msgp:vartuple SetBlock RevokedSet RevokeSetsRequest Incident IncidentList IncidentCounts IncidentSample IncidentHistory IncidentHistories

// The methods of incidents.
var (
	// AddSetBlock stores a block, unless its set has it.
	AddSetBlock = rpc.NewMethod[SetBlock, rpc.Empty](242, "sequencer.AddSetBlock", rpc.RoleSequencer)
	// ListIncidents returns the incidents that have a retained certificate. It is linearizable.
	ListIncidents = rpc.NewMethod[rpc.Empty, IncidentList](243, "sequencer.ListIncidents", rpc.RoleSequencer)
	// RevokeSets commits revocations. A set whose members are all in earlier ones changes nothing.
	RevokeSets = rpc.NewMethod[RevokeSetsRequest, rpc.Empty](244, "sequencer.RevokeSets", rpc.RoleSequencer)
	// RecordIncidentSample stores a count for the status page.
	RecordIncidentSample = rpc.NewMethod[IncidentSample, rpc.Empty](245, "sequencer.RecordIncidentSample", rpc.RoleSequencer)
	// ListIncidentHistories returns the MaxIncidentHistories incidents whose windows were set last, newest first, for the status page.
	ListIncidentHistories = rpc.NewMethod[rpc.Empty, IncidentHistories](246, "sequencer.ListIncidentHistories", rpc.ListStatusRoles()...)
)

// SetBlock is a part of the set of an incident.
type SetBlock struct {
	SetID   uint64 // from ComputeSetID
	Serials SerialBlock
}

// RevokedSet revokes certificates of one CRL partition.
type RevokedSet struct {
	Serials SerialBlock
	// NotAfter is the latest expiry of the certificates, in Unix seconds. It selects their CRL partition.
	NotAfter  int64
	Reason    int   // a CRLReason other than ReasonKeyCompromise
	RevokedAt int64 // Unix seconds; set when the command is applied
}

// Validate checks the reason and the encoding. A key compromise would also have to block each key.
func (s *RevokedSet) Validate() error {
	if !IsRevocationReason(s.Reason) || s.Reason == ReasonKeyCompromise {
		return fmt.Errorf("revocation reason %d is not allowed for a set", s.Reason)
	}
	return s.Serials.Validate()
}

// RevokeSetsRequest has at most CRLPartitionCount sets.
type RevokeSetsRequest struct {
	Sets []RevokedSet
	// AwaitsList delays the reply as that of Revoke, until the revocation list has all revocations.
	AwaitsList bool
}

// Incident is the latest window with an incident's name, and the schedule of its set.
type Incident struct {
	Window   RenewalWindow
	Schedule RenewalSchedule
}

// IncidentList is ordered by the time at which the windows were set.
type IncidentList struct{ Incidents []Incident }

// IncidentCounts divides the certificates of an incident. The first three counts are of the valid ones.
type IncidentCounts struct {
	Replaced int
	// Uncertain certificates have a name with some replacements, but fewer than certificates.
	Uncertain                          int
	Unreplaced                         int
	RevokedReplaced, RevokedUnreplaced int
	Expired                            int
}

// IncidentSample is one result of `mtca admin incident status` or `revoke`.
type IncidentSample struct {
	IncidentName string
	SetID        uint64
	Time         int64 // Unix seconds; set when the command is applied
	Counts       IncidentCounts
}

// MaxIncidentHistories bounds IncidentHistories.
const MaxIncidentHistories = 4

// IncidentHistory is the latest window of an incident, and its samples in ascending order.
type IncidentHistory struct {
	Window  RenewalWindow
	Samples []IncidentSample
}

// IncidentHistories is the reply of ListIncidentHistories.
type IncidentHistories struct{ Histories []IncidentHistory }

// ComputeSetID returns a nonzero hash of the ascending blocks of a set, so that a repeated upload stores nothing twice.
func ComputeSetID(blocks []SerialBlock) uint64 {
	hash := sha256.New()
	for index := range blocks {
		hash.Write(rpc.Encode(&blocks[index]))
	}
	return max(binary.BigEndian.Uint64(hash.Sum(nil)), 1)
}

var incidentNamePattern = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._-]{0,63}$`)

// MaxIncidentNameLength is the limit of ValidateIncidentName.
const MaxIncidentNameLength = 64

// ValidateIncidentName returns an error for a name that an incident cannot have.
func ValidateIncidentName(name string) error {
	if !incidentNamePattern.MatchString(name) {
		return fmt.Errorf(`the incident name is %.80q, expected a letter or digit followed by up to 63 letters, digits, ".", "_" or "-"`, name)
	}
	return nil
}

// GetBlock returns the serial numbers of a SetBlock or RevokedSet, and nil for other events.
func (e *Event) GetBlock() *SerialBlock {
	if e.SetBlock != nil {
		return &e.SetBlock.Serials
	} else if e.RevokedSet != nil {
		return &e.RevokedSet.Serials
	}
	return nil
}

// IsExpired reports whether e may be deleted, given whether the revocation of a serial number may be.
func (e *Event) IsExpired(isExpired func(mtc.Serial) bool) bool {
	if block := e.GetBlock(); block != nil {
		return isExpired(block.GetEnd() - 1)
	}
	return e.Revocation != nil && isExpired(e.Revocation.Serial)
}

// CountBlockBytes returns the size of the block of e, or 0. It is the only part of an event that can exceed a few kilobytes.
func (e *Event) CountBlockBytes() int {
	if block := e.GetBlock(); block != nil {
		return len(block.Data)
	}
	return 0
}

// MaxListedBlockBytes is the sum of CountBlockBytes at which an EventList ends.
const MaxListedBlockBytes = 1 << 20
