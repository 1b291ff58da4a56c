package frontend

import (
	"context"
	"crypto/sha256"
	"encoding/base64"
	"errors"
	"net/http"
	"time"

	"heliotrope.example/mtca/internal/acme"
	"heliotrope.example/mtca/internal/shard/shardapi"
	"heliotrope.example/mtca/internal/validation"
	"heliotrope.example/mtca/mtc"
)

// finalizeOrder implements RFC 8555, Section 7.4. A repeated request, even with another CSR,
// returns the order that the first one finalized.
func (f *Frontend) finalizeOrder(e *exchange) error {
	var request acme.FinalizeRequest
	if err := e.decodePayload(&request); err != nil {
		return err
	}
	state, publicKeyInfo, err := f.checkFinalization(e, request.CSR)
	if err != nil {
		return err
	}
	if publicKeyInfo != nil {
		reply, err := f.newFinalizationJob(e, state, publicKeyInfo).start(f, e)()
		if err != nil {
			return err
		}
		state = reply.State
	}
	if state.Status(f.config.Clock.Now()) == acme.StatusProcessing {
		state = f.holdOrder(e, state)
	}
	switch status := state.Status(f.config.Clock.Now()); {
	case status == acme.StatusProcessing || status == acme.StatusValid:
		return f.writeOrder(e, http.StatusOK, state)
	case state.Finalization.Problem != nil:
		return state.Finalization.Problem
	default:
		return acme.NewProblem(acme.OrderNotReady, "order is %s, expected ready", status)
	}
}

// checkFinalization returns the order and, if it is ready, the public key of the CSR.
func (f *Frontend) checkFinalization(e *exchange, csr string) (*shardapi.OrderState, []byte, error) {
	if recent := f.recent.take(e); recent != nil && recent.state.Status(f.config.Clock.Now()) == acme.StatusReady {
		// A refusal applies only if the order is still ready, which takes a read.
		if publicKeyInfo, err := f.checkReadyOrder(e, csr, &recent.state.Order); err == nil {
			return recent.state, publicKeyInfo, nil
		}
	}
	reply, err := f.fetchOrder(e, shardapi.OrderRequest{})
	if err != nil {
		return nil, nil, err
	}
	if reply.State.Status(f.config.Clock.Now()) != acme.StatusReady {
		return reply.State, nil, nil
	}
	publicKeyInfo, err := f.checkReadyOrder(e, csr, &reply.State.Order)
	return reply.State, publicKeyInfo, err
}

// checkReadyOrder applies the rate limits, checks the CSR, and returns the public key to certify.
func (f *Frontend) checkReadyOrder(e *exchange, encoded string, order *shardapi.Order) ([]byte, error) {
	if err := f.checkFinalizationLimits(e, order); err != nil {
		return nil, err
	}
	der, err := base64.RawURLEncoding.DecodeString(encoded)
	if err != nil {
		return nil, acme.NewProblem(acme.BadCSR, `"csr" is not DER in base64url without padding: %v`, err)
	}
	publicKeyInfo, problem := f.settings.Load().Policy.CheckCSR(der, order.Identifiers)
	if problem != nil {
		return nil, problem
	}
	keyHash := sha256.Sum256(publicKeyInfo)
	if f.blockedKeys.contains(keyHash) {
		return nil, acme.NewProblem(acme.BadCSR, "the public key was reported as compromised")
	}
	isAccountKey, err := f.isAccountKey(e, publicKeyInfo, keyHash)
	if isAccountKey {
		return nil, acme.NewProblem(acme.BadCSR, "the CSR has the key of an account; a certificate needs a key of its own (RFC 8555, Section 11.1)")
	}
	return publicKeyInfo, err
}

func (f *Frontend) newFinalizationJob(e *exchange, state *shardapi.OrderState, publicKeyInfo []byte) job[shardapi.OrderReply] {
	type reply = shardapi.OrderReply
	id, accountURL, client := state.Order.ID, e.account.url, e.work.Client
	send := func(request *shardapi.FinalizeRequest, timeout time.Duration) (*reply, error) {
		request.Issuance.Order, request.Issuance.PublicKeyInfo = id, publicKeyInfo
		current, err := shardapi.FinalizeOrder.Call(f.getShard(id.Shard()), request, timeout)
		switch {
		case err != nil:
			return nil, err
		case current.State == nil:
			return nil, newNotFound("order")
		case current.State.Serial != 0 && request.Stage == shardapi.FinalizationSequenced:
			f.recent.put(current.State, &request.Issuance)
		}
		if request.Job != 0 && request.Job == current.State.Finalization.Job {
			f.chargeCertificate(&current.State.Order)
			f.reportCertificate(client, &current.State.Order)
		}
		return current, nil
	}
	return job[reply]{
		key: jobKey{order: id, keyHash: sha256.Sum256(publicKeyInfo)},
		markStarted: func(timeout time.Duration) (*reply, error) {
			return send(&shardapi.FinalizeRequest{Stage: shardapi.FinalizationStarted}, timeout)
		},
		check: func(ctx context.Context) (func() (*reply, error), error) {
			request, err := f.prepareIssuance(ctx, accountURL, state, publicKeyInfo)
			return func() (*reply, error) { return send(request, commitTimeout) }, err
		},
	}
}

// prepareIssuance checks every name against the current policy and its CAA records, whatever the
// age of its authorization, and builds the log entry.
func (f *Frontend) prepareIssuance(
	ctx context.Context, accountURL string, state *shardapi.OrderState, publicKeyInfo []byte,
) (*shardapi.FinalizeRequest, error) {
	order, policy := &state.Order, f.settings.Load().Policy
	names := make([]validation.CAAName, len(order.Identifiers))
	for i, identifier := range order.Identifiers {
		names[i] = validation.CAAName{Identifier: identifier, Type: state.Validations[i].Type}
	}
	checkTime := f.config.Clock.Now()
	evidence, problem := f.config.Validator.CheckCAA(ctx, accountURL, names)
	if problem != nil {
		if validation.IsLocalFailure(problem) {
			return nil, problem
		}
		return &shardapi.FinalizeRequest{Stage: shardapi.FinalizationFailed, Problem: problem}, nil
	}
	entry, err := policy.BuildEntry(order.Profile, order.Identifiers, publicKeyInfo, f.config.Clock.Now())
	if problem, policyChanged := errors.AsType[*acme.Problem](err); policyChanged {
		return &shardapi.FinalizeRequest{Stage: shardapi.FinalizationFailed, Problem: problem}, nil
	}
	return &shardapi.FinalizeRequest{
		Stage:            shardapi.FinalizationSequenced,
		Issuance:         shardapi.Issuance{Entry: entry, LeafHash: mtc.HashLeaf(entry), CAATime: checkTime.Unix(), CAAEvidence: evidence},
		WaitMilliseconds: uint16(shardapi.MaxWait.Milliseconds()),
		Job:              shardapi.NewJobID(),
	}, err
}
