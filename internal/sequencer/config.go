package sequencer

import (
	"cmp"
	"crypto"
	"time"

	"heliotrope.example/mtca/internal/raftgroup"
	"heliotrope.example/mtca/internal/rpc"
	"heliotrope.example/mtca/internal/sequencer/revocation"
	"heliotrope.example/mtca/internal/sequencer/state"
	"heliotrope.example/mtca/internal/tilestore"
)

// Config configures one replica of the sequencer.
type Config struct {
	// Raft is complete except for StateMachine. Its loop, mux, logger and registerer serve the
	// sequencer too. It needs a peer, because a second replica confirms every root (I2).
	Raft raftgroup.Config
	// Tiles configures the log store (see logstore.Options), whose directory is outside Raft's.
	Tiles      tilestore.Options
	GetArchive func(logNumber uint16) tilestore.Archive // may be nil

	// CACertificate is the DER certificate of Key.
	CACertificate []byte
	// Key is used concurrently and off the loop, so it may block.
	Key crypto.Signer
	// PrefixURL is the public CA prefix URL, which CRLs name as their distribution point.
	PrefixURL string
	// FormerPrefixURLs are those that earlier certificates name. CRLs name them too.
	FormerPrefixURLs []string

	Mirrors      []Mirror
	MirrorQuorum int
	// GetMirrorList, if not nil, returns the current list or nil. It is called on any goroutine.
	GetMirrorList func() *MirrorList
	// ListReaders returns the readers, which a new leader asks for evidence of a rollback.
	ListReaders func() []rpc.Caller
	// ListOtherSequencers, if not nil, returns the sequencers of the cluster's other active CAs by CA index, and nil for every other CA.
	ListOtherSequencers func() []rpc.Caller
	// ConfirmCAs, if not nil, calls done on any goroutine: with nil if ListOtherSequencers omits no CA that was activated before the call.
	ConfirmCAs func(done func(error))
	// Observer is for the audit trail.
	Observer revocation.Observer
	// LogNumber is the latest log that the operator knows to have been opened. It survives a rollback.
	LogNumber uint16

	LandmarkInterval time.Duration
	// EvidenceRetention is how long shards keep an issuance record, which LocateSerial must find.
	EvidenceRetention time.Duration
	InitialLog        InitialLog
	Limits            Limits
}

func (c *Config) listOtherSequencers() []rpc.Caller {
	if c.ListOtherSequencers == nil {
		return nil
	}
	return c.ListOtherSequencers()
}

// InitialLog describes entries that every node's store contains before the first start.
type InitialLog = state.InitialLog

// Limits are the bounds of rounds and of admission (I6). A zero field has its default.
type Limits struct {
	// RoundInterval is the least time between the starts of two rounds (default 50 ms). At a low, sustained load it is up to ten times as long.
	RoundInterval time.Duration
	// MaxUncertifiedEntries stops runs while the mirrors are that far behind (default 1,000,000).
	MaxUncertifiedEntries uint64
	// MaxRoundDuration stops runs while a round has lasted longer (default 20 s). It is shortened to
	// quorumLossDelay while fewer than a quorum of mirrors respond without an error.
	MaxRoundDuration time.Duration
	// BacklogRoundEntries is the size of the rounds that certify a backlog (default 65,536). It is more at a high rate.
	BacklogRoundEntries uint64
	// SealFallbackDelay is how long a seal record waits for a reader before the mirrors are asked too (default 500 ms).
	SealFallbackDelay time.Duration
	// DocumentPartBytes keeps one reply with a CRL or revocation list from occupying the stream that also carries entries (default 1 MiB).
	DocumentPartBytes int
}

func (l Limits) withDefaults() Limits {
	return Limits{
		RoundInterval:         cmp.Or(l.RoundInterval, 50*time.Millisecond),
		MaxUncertifiedEntries: cmp.Or(l.MaxUncertifiedEntries, 1_000_000),
		MaxRoundDuration:      cmp.Or(l.MaxRoundDuration, 20*time.Second),
		BacklogRoundEntries:   cmp.Or(l.BacklogRoundEntries, 1<<16),
		SealFallbackDelay:     cmp.Or(l.SealFallbackDelay, 500*time.Millisecond),
		DocumentPartBytes:     cmp.Or(l.DocumentPartBytes, 1<<20),
	}
}
