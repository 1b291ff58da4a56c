package shard

import (
	"bytes"

	"heliotrope.example/mtca/internal/sequencer/sequencerapi"
	"heliotrope.example/mtca/internal/shard/shardapi"
	"heliotrope.example/mtca/internal/writebuffer"
	"heliotrope.example/mtca/mtc"
)

// findReopening reports whether the log has a null entry in place of issuance, which names another CA than that of the log.
func findReopening(issuance *shardapi.Issuance, logNumber uint16, loggedHash mtc.Hash) (reopenedOrder, bool) {
	ca := sequencerapi.FindCAIndex(logNumber)
	if issuance.CAIndex == uint8(ca) || loggedHash != mtc.HashLeaf(mtc.NullEntry()) {
		return reopenedOrder{}, false
	}
	return reopenedOrder{ID: issuance.Order, PublicKeyInfo: bytes.Clone(issuance.PublicKeyInfo), LogNumber: logNumber}, true
}

// reopenOrders makes a frontend build the entries of orders again, for the CA that has taken over. Their first entries are
// certified as null entries, so each order still has at most one leaf (I5). They stay in the status "processing".
func (s *state) reopenOrders(buffer *writebuffer.Buffer, orders []reopenedOrder) error {
	for _, reopened := range orders {
		stored, err := s.orders.get(buffer, reopened.ID)
		if stored != nil {
			err = s.setFinalization(buffer, reopened.ID, shardapi.Finalization{
				Stage: shardapi.FinalizationStarted, PublicKeyInfo: bytes.Clone(reopened.PublicKeyInfo),
				Job: stored.finalization.Job, RefusingLog: reopened.LogNumber,
			})
		}
		if err != nil {
			return err
		}
	}
	return nil
}
