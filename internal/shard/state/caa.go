package state

import (
	"slices"

	"heliotrope.example/mtca/internal/acme"
	"heliotrope.example/mtca/internal/api/shardapi"
	"heliotrope.example/mtca/internal/writebuffer"
)

// forbidReuse marks the authorizations of order whose CAA records, according to problem, forbid only the
// method of their validation. They stay valid for the orders that have them.
func (c *ControlIndex) forbidReuse(batch *writebuffer.Buffer, order *shardapi.Order, problem *acme.Problem) error {
	for index, identifier := range order.Identifiers {
		if problem == nil || !slices.ContainsFunc(problem.Subproblems, func(cause *acme.Problem) bool {
			return cause != nil && cause.AllowsOtherMethod && cause.Identifier != nil && *cause.Identifier == identifier
		}) {
			continue
		}
		id := order.AuthorizationID(index)
		source, err := c.orders.getAuthorization(batch, id)
		if source != nil {
			source.validations[id.Index].IsForbidden = true
			err = c.encoder.put(batch, makeValidationKey(id), &source.validations[id.Index])
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// confirmReusable is confirmControl, but also rejects an authorization that forbidReuse has marked.
func (c *ControlIndex) confirmReusable(reader writebuffer.Reader, id shardapi.AuthorizationID, order *shardapi.Order, identifier acme.Identifier) (bool, error) {
	source, err := c.orders.getAuthorization(reader, id)
	if source == nil || source.validations[id.Index].IsForbidden {
		return false, err
	}
	return c.confirmControl(reader, id, order.Account, identifier, order.OverrideID)
}
