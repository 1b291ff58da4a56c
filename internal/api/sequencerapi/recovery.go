package sequencerapi

//msgp:ignore RecoveryRequest

// RecoveryRequest contains the options of `mtca admin recover`.
type RecoveryRequest struct {
	// OmittedNodes contains the readers and mirrors without which the sequencer continues: reader-N, mirror-N or a mirror's ID.
	OmittedNodes []string `json:"omitted_nodes,omitempty"`
	// CloseLog, unless it is 0, closes the logs up to this number even if the sequencer has not halted.
	CloseLog uint16 `json:"close_log,omitzero"`
	// DismissClaim ends a halt that rests only on a mirror's unsigned pending size, and continues the log.
	DismissClaim bool `json:"dismiss_claim,omitzero"`
}
