package frontend

import (
	"errors"
	"net/http"

	"heliotrope.example/mtca/internal/acme"
	"heliotrope.example/mtca/internal/api/shardapi"
	"heliotrope.example/mtca/internal/frontend/accounts"
	"heliotrope.example/mtca/internal/frontend/cluster"
	"heliotrope.example/mtca/internal/frontend/jws"
)

// accountHandler serves the endpoints of accounts, and the page that resumes their paused names.
type accountHandler struct {
	urls          urlSet
	view          *cluster.View
	authenticator *authenticator
	service       *accounts.Service
	pauses        *accounts.Pauses
}

// createAccount implements newAccount (RFC 8555, Section 7.3).
func (h *accountHandler) createAccount(c *requestContext) error {
	var request acme.AccountRequest
	if err := c.decodePayload(&request); err != nil {
		return err
	}
	stored, isCreated, err := h.service.Register(&c.ctx, c.key, &request, func() error { return h.checkNewAccount(c, &request) })
	if err != nil {
		return err
	}
	if isCreated {
		return h.writeAccount(c, http.StatusCreated, stored)
	}
	return h.writeAccount(c, http.StatusOK, stored)
}

// checkNewAccount checks the request for a new account.
func (h *accountHandler) checkNewAccount(c *requestContext, request *acme.AccountRequest) error {
	if terms := h.view.Load().Meta.TermsOfService; terms != "" && !request.TermsOfServiceAgreed {
		c.response.Links = append(c.response.Links, formatLink(terms, "terms-of-service"))
		return acme.NewProblem(acme.Malformed, `"termsOfServiceAgreed" must be true; the terms are at %s`, terms)
	}
	if err := h.service.CheckKey(c.key); err != nil {
		return err
	}
	if err := accounts.CheckContacts(request.Contact); err != nil {
		return err
	}
	return h.authenticator.checkExternalBinding(c, request.ExternalAccountBinding)
}

// serveAccount reads, updates or deactivates an account (RFC 8555, Sections 7.3.2 and 7.3.6).
func (h *accountHandler) serveAccount(c *requestContext) error {
	if err := c.requireAccountResource(c.resource); err != nil {
		return err
	}
	var request acme.AccountRequest
	if len(c.payload) > 0 {
		if err := c.decodePayload(&request); err != nil {
			return err
		}
	}
	updated, err := h.service.Update(&c.ctx, c.account, c.isAccountFetched, &request)
	if err != nil {
		return err
	}
	return h.writeAccount(c, http.StatusOK, updated)
}

// changeKey implements RFC 8555, Section 7.3.5.
func (h *accountHandler) changeKey(c *requestContext) error {
	if c.isRepeatedKeyChange {
		return h.writeAccount(c, http.StatusOK, c.account.Account)
	}
	oldKey, newKey, err := h.authenticator.parseKeyChange(c, c.payload)
	if err != nil {
		return err
	}
	updated, err := h.service.ChangeKey(&c.ctx, c.account, c.isAccountFetched, oldKey, newKey)
	if conflict, ok := errors.AsType[*accounts.KeyConflictError](err); ok {
		c.response.Location = conflict.OwnerURL
	}
	if err != nil {
		return err
	}
	return h.writeAccount(c, http.StatusOK, updated)
}

func (h *accountHandler) writeAccount(c *requestContext, status int, stored *shardapi.Account) error {
	key, err := jws.ParsePublicKeyInfo(stored.PublicKeyInfo)
	if err != nil {
		return err
	}
	object := acme.Account{
		Status: acme.StatusValid, Contact: stored.Contact, TermsOfServiceAgreed: stored.TermsAgreed,
		Orders: h.urls.formatAccount(pathOrderList, stored.ID),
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
	c.response.Location = h.urls.formatAccount(pathAccount, stored.ID)
	return c.writeJSON(status, &object)
}
