package shard

import "heliotrope.example/mtca/internal/rpc"

// Sequencer is the destination of the entries of one CA. The zero value stands for a CA that is not active yet, whose entries wait.
type Sequencer struct {
	// Caller is nil unless the CA is active.
	Caller rpc.Caller
	// IsRetired means that the CA certifies nothing any more, so the orders in its backlog fail.
	IsRetired bool
}

// SetSequencers replaces Config.Sequencers.
func (s *Shard) SetSequencers(sequencers []Sequencer) {
	s.config.Sequencers = sequencers
	if s.leader != nil {
		s.leader.handleBacklogGrowth()
	}
}
