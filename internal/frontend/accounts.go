package frontend

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"math/rand/v2"
	"net/http"
	"net/mail"
	"slices"
	"strings"

	"heliotrope.example/mtca/internal/acme"
	"heliotrope.example/mtca/internal/api/shardapi"
	"heliotrope.example/mtca/internal/audit"
	"heliotrope.example/mtca/internal/frontend/jws"
	"heliotrope.example/mtca/internal/frontend/quota"
	"heliotrope.example/mtca/internal/rpc"
)

const (
	maxContactCount  = 10
	maxContactLength = 320
	maxBindingSize   = 4 << 10
	maxUpdateIDCount = 32
)

// createAccount implements newAccount (RFC 8555, Section 7.3).
func (f *Frontend) createAccount(e *exchange) error {
	var request acme.AccountRequest
	if err := e.decodePayload(&request); err != nil {
		return err
	}
	if _, err := f.getIssuanceSettings(); err != nil && !request.OnlyReturnExisting {
		return err
	}
	thumbprint, err := e.key.ComputeThumbprint()
	if err != nil {
		return err
	}
	var created *shardapi.Account
	for {
		claim, owner, err := f.findKeyOwner(e, thumbprint)
		switch {
		case err != nil:
			return err
		case owner != nil && owner.Deactivated:
			return newDeactivatedProblem()
		case owner != nil && owner.Suspended:
			return newSuspendedProblem()
		case owner != nil && f.isKeyBlocked(owner.keyHash):
			return newCompromisedKeyProblem()
		case owner != nil:
			return f.writeAccount(e, http.StatusOK, owner.Account)
		case request.OnlyReturnExisting:
			return acme.NewProblem(acme.AccountDoesNotExist, "no account has this key")
		case created == nil:
			if created, err = f.buildAccount(e, &request, thumbprint); err != nil {
				return err
			}
		}
		registration, err := applyEvent(e, func() *quota.Event { return f.limiter.NewRegistration(e.Address, thumbprint, claim) })
		if err != nil {
			return err
		}
		claimed, err := f.claimKey(e, e.key, &shardapi.ClaimRequest{
			Thumbprint: thumbprint, Previous: claim, Claim: shardapi.KeyClaim{Account: created.ID}, NewAccount: created,
		})
		if !claimed && !errors.Is(err, rpc.ErrUnavailable) {
			registration.Refund()
		}
		if err != nil {
			return err
		}
		if claimed {
			return f.writeAccount(e, http.StatusCreated, created)
		}
	}
}

// buildAccount checks the request for a new account.
func (f *Frontend) buildAccount(e *exchange, request *acme.AccountRequest, thumbprint shardapi.Thumbprint) (*shardapi.Account, error) {
	if terms := f.settings.Load().Meta.TermsOfService; terms != "" && !request.TermsOfServiceAgreed {
		e.response.Links = append(e.response.Links, formatLink(terms, "terms-of-service"))
		return nil, acme.NewProblem(acme.Malformed, `"termsOfServiceAgreed" must be true; the terms are at %s`, terms)
	}
	if err := f.checkAccountKey(e.key); err != nil {
		return nil, err
	}
	if err := checkContacts(request.Contact); err != nil {
		return nil, err
	}
	if err := f.checkExternalBinding(e, request.ExternalAccountBinding); err != nil {
		return nil, err
	}
	return &shardapi.Account{
		ID: shardapi.NewAccountID(f.selectKeyShard(thumbprint)), PublicKeyInfo: e.key.PublicKeyInfo, Thumbprint: thumbprint,
		Contact: request.Contact, TermsAgreed: request.TermsOfServiceAgreed,
		ExternalBinding: request.ExternalAccountBinding, CreatedAt: f.config.Clock.Now().Unix(), ClientAddress: audit.EncodeAddress(e.Address),
	}, nil
}

func (f *Frontend) checkAccountKey(key *jws.Key) error {
	if err := f.settings.Load().Policy.CheckKey(key.PublicKeyInfo); err != nil {
		return acme.NewProblem(acme.BadPublicKey, "account key: %v", err)
	}
	if f.blockedKeys.contains(sha256.Sum256(key.PublicKeyInfo)) {
		return newCompromisedKeyProblem()
	}
	return nil
}

func newCompromisedKeyProblem() *acme.Problem {
	return acme.NewProblem(acme.BadPublicKey, "account key was reported as compromised")
}

func checkContacts(contacts []string) error {
	if len(contacts) > maxContactCount {
		return acme.NewProblem(acme.InvalidContact, "account has %d contacts, expected at most %d", len(contacts), maxContactCount)
	}
	for _, contact := range contacts {
		scheme, address, hasScheme := strings.Cut(contact, ":")
		if !hasScheme || !strings.EqualFold(scheme, "mailto") {
			return acme.NewProblem(acme.UnsupportedContact, "contact %.100q is not a mailto: URL", contact)
		}
		parsed, err := mail.ParseAddress(address)
		if err != nil || parsed.Address != address || strings.Contains(address, "?") || len(address) > maxContactLength {
			return acme.NewProblem(acme.InvalidContact, "contact %.100q is not one email address without header fields", contact)
		}
	}
	return nil
}

// checkExternalBinding implements RFC 8555, Section 7.3.4.
func (f *Frontend) checkExternalBinding(e *exchange, binding []byte) error {
	settings := f.settings.Load()
	if len(binding) == 0 || string(binding) == "null" {
		if settings.Meta.ExternalAccountRequired {
			return acme.NewProblem(acme.ExternalAccountRequired, `newAccount requires "externalAccountBinding"`)
		}
		return nil
	}
	if len(binding) > maxBindingSize {
		return acme.NewProblem(acme.Malformed, "external account binding exceeds %d bytes", maxBindingSize)
	}
	message, err := f.parseInnerJWS(e, binding)
	if err != nil {
		return err
	}
	macKey, found := settings.ExternalAccountKeys[message.Header.KeyID]
	if !found {
		return acme.NewProblem(acme.Unauthorized, "external account %.100q does not exist", message.Header.KeyID)
	}
	if err := message.VerifyMAC(macKey); err != nil {
		return acme.NewProblem(acme.Unauthorized, "external account binding: %v", err)
	}
	if bound, err := jws.ParseJWK(message.Payload); err != nil || !bytes.Equal(bound.PublicKeyInfo, e.key.PublicKeyInfo) {
		return acme.NewProblem(acme.Malformed, "payload of the external account binding is not the account key")
	}
	return nil
}

// parseInnerJWS parses a JWS inside a request's payload, which has the same URL and no nonce.
func (f *Frontend) parseInnerJWS(e *exchange, encoded []byte) (*jws.Message, error) {
	message, err := jws.Parse(encoded, nil)
	switch {
	case err != nil:
		return nil, acme.NewProblem(acme.Malformed, "inner %.300s", err.Error())
	case message.Header.Nonce != "":
		return nil, acme.NewProblem(acme.Malformed, `inner JWS has a "nonce"`)
	case message.Header.URL != f.config.BaseURL+e.Path:
		return nil, acme.NewProblem(acme.Malformed, `inner JWS "url" is %.300q, expected that of the outer JWS`, message.Header.URL)
	}
	return message, nil
}

// serveAccount reads, updates or deactivates an account (RFC 8555, Sections 7.3.2 and 7.3.6).
func (f *Frontend) serveAccount(e *exchange) error {
	if err := e.requireAccountResource(e.resource); err != nil {
		return err
	}
	var request acme.AccountRequest
	if len(e.payload) > 0 {
		if err := e.decodePayload(&request); err != nil {
			return err
		}
	}
	if err := checkContacts(request.Contact); err != nil {
		return err
	}
	if request.Status == acme.StatusDeactivated {
		if err := f.confirmAccountKey(e); err != nil {
			return err
		}
	}
	updated, err := f.updateAccount(e, func(stored *shardapi.Account) (bool, error) {
		deactivate := request.Status == acme.StatusDeactivated && !stored.Deactivated
		setContact := request.Contact != nil && !slices.Equal(request.Contact, stored.Contact)
		stored.Deactivated = stored.Deactivated || deactivate
		if setContact {
			stored.Contact = request.Contact
		}
		return deactivate || setContact, nil
	})
	if err != nil {
		return err
	}
	return f.writeAccount(e, http.StatusOK, updated)
}

func (e *exchange) requireAccountResource(text string) error {
	id, ok := shardapi.ParseAccountID(text)
	if !ok {
		return newNotFound("account")
	}
	return e.requireOwner(id)
}

// updateAccount applies change to the current version of the request's account, and repeats that
// only if a concurrent update is known to have prevented it.
func (f *Frontend) updateAccount(e *exchange, change func(*shardapi.Account) (bool, error)) (*shardapi.Account, error) {
	fetched := e.account
	if !e.isAccountFetched {
		var err error
		if fetched, err = f.fetchAccount(e.account.ID, e.getTimeout()); err != nil {
			return nil, err
		}
	}
	if fetched == nil {
		return nil, newNotFound("account")
	}
	current := fetched.Account
	for {
		next := *current
		changed, err := change(&next)
		switch {
		case err != nil || !changed:
			return current, err
		case current.Suspended:
			return nil, newSuspendedProblem()
		case current.Deactivated || current.Thumbprint != e.account.Thumbprint:
			return nil, newConcurrentRestrictionProblem()
		}
		f.requestAccountRecord(e, &next)
		updateID := rand.Uint64()
		if next.Thumbprint != current.Thumbprint {
			updateID = deriveKeyChangeID(current.Version, current.PublicKeyInfo, next.PublicKeyInfo)
		}
		if current, err = f.storeAccount(e, &next, updateID); err != nil {
			return nil, err
		}
		if slices.Contains(current.UpdateIDs, next.UpdateIDs[0]) {
			return &next, nil
		}
		// After a single update, change can tell from the contents whether anything is left to do.
		if current.Version-next.Version > uint64(max(len(current.UpdateIDs), 1)) {
			return nil, newUnavailable("concurrent updates of the account hide whether this one took effect")
		}
	}
}

func newConcurrentRestrictionProblem() *acme.Problem {
	return acme.NewProblem(acme.Unauthorized, "account was deactivated or changed its key during the request")
}

// storeAccount adds updateID to next, stores it if its version is current, and returns the current account.
func (f *Frontend) storeAccount(e *exchange, next *shardapi.Account, updateID uint64) (*shardapi.Account, error) {
	next.UpdateIDs = append([]uint64{updateID}, next.UpdateIDs[:min(len(next.UpdateIDs), maxUpdateIDCount-1)]...)
	next.FailureHashes = nil // The shard keeps its own.
	reply, err := shardapi.UpdateAccount.Call(f.getShard(next.ID.Shard()), next, e.getTimeout())
	if err != nil {
		return nil, err
	}
	if reply.Account == nil {
		return nil, newNotFound("account")
	}
	return reply.Account, nil
}

func (f *Frontend) writeAccount(e *exchange, status int, stored *shardapi.Account) error {
	key, err := jws.ParsePublicKeyInfo(stored.PublicKeyInfo)
	if err != nil {
		return err
	}
	object := acme.Account{
		Status: acme.StatusValid, Contact: stored.Contact, TermsOfServiceAgreed: stored.TermsAgreed,
		Orders: f.urls.formatAccount(pathOrderList, stored.ID),
	}
	if object.Key, err = key.MarshalJWK(); err != nil {
		return err
	}
	if len(stored.ExternalBinding) > 0 {
		object.ExternalAccountBinding = stored.ExternalBinding
	}
	if stored.Deactivated {
		object.Status = acme.StatusDeactivated
	}
	e.response.Location = f.urls.formatAccount(pathAccount, stored.ID)
	return e.writeJSON(status, &object)
}
