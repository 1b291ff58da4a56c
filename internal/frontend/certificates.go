package frontend

import (
	"errors"
	"math/rand/v2"
	"mime"
	"net/http"
	"strconv"
	"strings"

	"heliotrope.example/mtca/internal/acme"
	"heliotrope.example/mtca/internal/admission"
	"heliotrope.example/mtca/internal/api/shardapi"
	"heliotrope.example/mtca/internal/frontend/call"
	"heliotrope.example/mtca/internal/frontend/certificates"
	"heliotrope.example/mtca/internal/frontend/orders"
)

// An overloaded frontend postpones a landmark-relative download by this time and up to as much again.
// A postponed request costs a signature check, so it must not return soon.
const overloadDelaySeconds = 10

// maxLandmarkDownloads bounds the downloads in progress, and so the queue that they can form at a shard or reader.
const maxLandmarkDownloads = 512

const (
	// maxRenewalPollSeconds bounds how late a client learns of a moved window. Each Retry-After is random
	// from minRenewalPollSeconds, so that the clients of one storm do not keep polling together.
	minRenewalPollSeconds = 2 * 60 * 60
	maxRenewalPollSeconds = 3 * 60 * 60
)

// certificateHandler serves downloads, renewal information and revocations.
type certificateHandler struct {
	urls          urlSet
	controller    *admission.Controller
	landmarkSlots *admission.Slots
	service       *orders.Service
	records       *certificates.Records
	assembler     *certificates.Assembler
	revoker       *certificates.Revoker
}

func (h *certificateHandler) fetchIssuedEntry(c *requestContext) (*certificates.IssuedEntry, error) {
	if err := c.requireEmptyPayload(); err != nil {
		return nil, err
	}
	id, err := c.parseOrderID()
	if err != nil {
		return nil, err
	}
	reply, err := h.service.Fetch(&c.ctx, shardapi.OrderRequest{ID: id, WithIssuance: true})
	if err != nil {
		return nil, err
	}
	if reply.Issuance == nil {
		return nil, call.NewNotFound("certificate")
	}
	return h.assembler.NewIssuedEntry(reply.State, reply.Issuance)
}

// serveCertificate returns the standalone certificate (RFC 8555, Section 7.4.2;
// draft-ietf-plants-merkle-tree-certs-09, Section 9.2).
func (h *certificateHandler) serveCertificate(c *requestContext) error {
	if h.serveRecentCertificate(c) {
		return nil
	}
	issued, err := h.fetchIssuedEntry(c)
	if err != nil {
		return err
	}
	certificate, err := h.assembler.BuildStandalone(&c.ctx, issued)
	if err != nil {
		return err
	}
	return h.writeStandalone(c, &certificate)
}

// serveRecentCertificate reports whether it has served the entry that this frontend proposed, which needs no call to the shard.
// If another request's entry finalized the order, the proof fails.
func (h *certificateHandler) serveRecentCertificate(c *requestContext) bool {
	id, _ := shardapi.ParseOrderID(c.resource)
	state, issuance := h.service.TakeIssuance(id, c.account.ID)
	if state == nil || len(c.payload) > 0 {
		return false
	}
	issued, err := h.assembler.NewIssuedEntry(state, issuance)
	if err != nil {
		return false
	}
	certificate, err := h.assembler.BuildStandaloneFrom(&c.ctx, issued, &issued.Issuer.Routes.Readers)
	return err == nil && h.writeStandalone(c, &certificate) == nil
}

func (h *certificateHandler) writeStandalone(c *requestContext, certificate *certificates.Certificate) error {
	if err := c.writeCertificate(certificate); err != nil {
		return err
	}
	url := h.urls.formatOrder(pathLandmark, certificate.Order) + "/" + certificate.Format(c.account.ID)
	c.response.Links = append(c.response.Links, formatLink(url, "acme-optional-alternate"))
	return nil
}

// serveLandmarkCertificate returns the landmark-relative certificate, or 202 before its landmark
// exists. The download must not delay standalone certificates (draft-ietf-plants-merkle-tree-certs-09,
// Section 9.1), so an overloaded frontend also responds with 202, and calls no shard or reader.
func (h *certificateHandler) serveLandmarkCertificate(c *requestContext) error {
	slot, ok := h.landmarkSlots.Acquire(c.ctx.Work.Client, 1)
	if ok {
		defer slot.Release()
	}
	if !ok || h.controller.IsOverloaded(c.ctx.Work.Client) {
		c.postponeDownload(overloadDelaySeconds, overloadDelaySeconds)
		return nil
	}
	certificate, delay, err := h.buildLandmarkRelative(c)
	if err != nil {
		return err
	}
	if certificate.IssuedEntry == nil {
		c.postponeDownload(delay.Seconds, delay.JitterSeconds)
		return nil
	}
	return c.writeCertificate(&certificate)
}

// buildLandmarkRelative reads the order only if the URL has no locator that leads to the result. It spares a congested shard.
func (h *certificateHandler) buildLandmarkRelative(c *requestContext) (certificates.Certificate, certificates.Delay, error) {
	var locatorText string
	c.resource, locatorText, _ = strings.Cut(c.resource, "/")
	id, ok := shardapi.ParseOrderID(c.resource)
	isCongested := ok && len(c.payload) == 0 && h.service.IsShardCongested(id.Shard())
	congestionDelay := certificates.Delay{Seconds: overloadDelaySeconds, JitterSeconds: overloadDelaySeconds}
	if ok && len(c.payload) == 0 {
		if locator, ok := certificates.ParseLocator(locatorText, id, c.account.ID); ok {
			certificate, delay, err := h.assembler.BuildFromLocator(&c.ctx, c.account.ID, &locator, isCongested, congestionDelay)
			if !errors.Is(err, certificates.ErrLocatorMismatch) {
				return certificate, delay, err
			}
		}
	}
	if isCongested {
		return certificates.Certificate{}, congestionDelay, nil
	}
	issued, err := h.fetchIssuedEntry(c)
	if err != nil {
		return certificates.Certificate{}, certificates.Delay{}, err
	}
	return h.assembler.BuildLandmarkRelative(&c.ctx, issued)
}

func (c *requestContext) postponeDownload(delaySeconds, jitterSeconds int) {
	c.response.Status, c.response.RetryAfterSeconds = http.StatusAccepted, delaySeconds+rand.IntN(1+jitterSeconds)
}

// writeCertificate sends the certificate in the format that the client can use.
func (c *requestContext) writeCertificate(certificate *certificates.Certificate) (err error) {
	r := c.response
	r.Status, r.ContentType, r.Body = http.StatusOK, acme.MediaTypeChain, r.BorrowBuffer()
	withProperties := acceptsProperties(c.Accept)
	if withProperties {
		r.ContentType, r.Body = acme.MediaTypeChainWithProperties, append(r.Body, certificate.Properties...)
	}
	r.Body, err = certificate.AppendPEM(r.Body)
	if err != nil {
		return err
	}
	// certbot and Apache reject a chain of one certificate. For other clients the CA certificate only enlarges handshakes.
	if !withProperties && (isCertbot(c.UserAgent) || strings.Contains(c.UserAgent, " mod_md/")) {
		r.Body = append(r.Body, certificate.Issuer.Certificate...)
	}
	return nil
}

// acceptsProperties reports whether accept names the format with properties. Most clients cannot
// parse it, so a wildcard does not count.
func acceptsProperties(accept string) bool {
	for element := range strings.SplitSeq(accept, ",") {
		if !strings.Contains(strings.ToLower(element), acme.MediaTypeChainWithProperties) {
			continue
		}
		mediaType, parameters, _ := mime.ParseMediaType(element)
		if quality, err := strconv.ParseFloat(parameters["q"], 64); mediaType == acme.MediaTypeChainWithProperties && (err != nil || quality > 0) {
			return true
		}
	}
	return false
}

// serveRenewalInfo implements RFC 9773, Section 4.
func (h *certificateHandler) serveRenewalInfo(c *requestContext) error {
	record, err := h.records.FetchByCertificateID(&c.ctx, c.resource)
	if err != nil {
		return err
	}
	if record.Status.IsStale {
		return certificates.ErrStaleStatus
	}
	c.response.RetryAfterSeconds = minRenewalPollSeconds + rand.IntN(maxRenewalPollSeconds-minRenewalPollSeconds+1)
	body := certificates.SuggestRenewal(record.Serial, record.Status).AppendJSON(c.response.BorrowBuffer())
	h.records.OfferRecord(c.resource, record, c.ctx.GetReceiveTime())
	return c.writeEncoded(http.StatusOK, body)
}

// revokeCertificate implements RFC 8555, Section 7.6.
func (h *certificateHandler) revokeCertificate(c *requestContext) error {
	var request acme.RevocationRequest
	if err := c.decodePayload(&request); err != nil {
		return err
	}
	if err := h.revoker.Revoke(&c.ctx, c.account, c.key, &request); err != nil {
		return err
	}
	c.response.Status = http.StatusOK
	return nil
}
