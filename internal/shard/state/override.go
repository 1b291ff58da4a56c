package state

import (
	"time"

	"heliotrope.example/mtca/internal/acme"
	"heliotrope.example/mtca/internal/api/shardapi"
	"heliotrope.example/mtca/internal/writebuffer"
)

// An override may lose the finalization of any earlier order, and the deactivation of any earlier authorization. The leader
// enforces the consequences before it proposes a command, so that stored commands keep their effect.

// predatesOverride reports whether order was created before the override overrideID.
func predatesOverride(order *shardapi.Order, overrideID uint64) bool {
	return overrideID != 0 && order.OverrideID != overrideID
}

// FailIfOverridden makes request fail its order if that predates an override, because the log may have its leaf already (I5).
func (t *OrderTable) FailIfOverridden(reader writebuffer.Reader, request *shardapi.FinalizeRequest, overrideID uint64) error {
	if overrideID == 0 {
		return nil
	}
	stored, err := t.cache.get(reader, request.Issuance.Order)
	if stored != nil && predatesOverride(&stored.order, overrideID) {
		request.Stage, request.Job = shardapi.FinalizationFailed, 0
		request.Problem = acme.NewProblem(acme.ServerInternal, "the CA has lost stored data since this order was created; place a new order")
	}
	return err
}

// skipOverriddenValidations follows record, which is nil or of kindControl, to the latest unexpired validation whose
// order does not predate the override overrideID. It returns nil if there is none.
func (c *ControlIndex) skipOverriddenValidations(reader writebuffer.Reader, record *indexRecord, overrideID uint64, now time.Time) (*indexRecord, error) {
	if record == nil || overrideID == 0 {
		return record, nil
	}
	for id := record.ID; id != nil; {
		source, err := c.orders.getAuthorization(reader, *id)
		if source == nil || now.After(source.validations[id.Index].Validation.Expiry(&source.order)) {
			return nil, err
		}
		if !predatesOverride(&source.order, overrideID) {
			return &indexRecord{Time: source.validations[id.Index].Validation.GetLifetimeStart(), ID: id}, nil
		}
		id = source.validations[id.Index].Previous
	}
	return nil, nil
}
