package wal

import (
	"cmp"
	"fmt"
)

//go:generate go tool msgp -file types.go -o types_gen.go -io=false -tests=false
//msgp:vartuple Position Membership GenerationStart ArchiveHead OwnHead

// Position identifies a log entry.
type Position struct {
	Term  uint64
	Index uint64
}

// Compare orders the ends of two logs by how up to date they are (Raft paper, Section 5.4.1).
func (p Position) Compare(other Position) int {
	return cmp.Or(cmp.Compare(p.Term, other.Term), cmp.Compare(p.Index, other.Index))
}

func (p Position) String() string { return fmt.Sprintf("(term %d, index %d)", p.Term, p.Index) }

// Membership says which replicas vote. Its zero value is unknown.
type Membership struct {
	// Position is that of the EntryMembership. An override that replaces the voters uses index 0 of a new history's term.
	Position   Position
	VoterCount int
	// IsGrowing means that the next membership may add a voter.
	IsGrowing bool
}

// ArchiveHead identifies the last entry of the WAL archive at some time. Its zero value is none.
type ArchiveHead struct {
	Generation uint64
	// Term and Checksum are 0 if the entry's object is unreadable. Index is then the first of that object.
	Term, Index uint64
	Checksum    uint32
}

// OwnHead is an intact walarchive.Head whose entries are the group's. Its zero value is none.
type OwnHead struct {
	Incarnation, Generation, FirstIndex uint64
	Last                                Position
	Checksum                            uint32
	IsSuspended                         bool
	Tag                                 [16]byte
	// IsOvertaken means that a leader has listed a later object, which neither it nor an earlier leader has written.
	IsOvertaken bool
	// KeyID is that of the writer's walarchive.Archive.
	KeyID [8]byte
}

// GenerationStart is the payload of an EntryGeneration.
type GenerationStart struct {
	Generation    uint64
	KeepsPrevious bool
}
