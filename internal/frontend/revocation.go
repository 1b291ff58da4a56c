package frontend

import (
	"bytes"
	"crypto/sha256"
	"encoding/base64"
	"math/rand/v2"
	"net/http"
	"slices"
	"time"

	"heliotrope.example/mtca/internal/acme"
	"heliotrope.example/mtca/internal/api/readerapi"
	"heliotrope.example/mtca/internal/api/sequencerapi"
	"heliotrope.example/mtca/internal/api/shardapi"
	"heliotrope.example/mtca/mtc"
)

// subscriberReasons lists the CRLReasons that a subscriber may choose (Baseline Requirements,
// Section 7.2.2): unspecified, keyCompromise, affiliationChanged, superseded, cessationOfOperation.
var subscriberReasons = []int{0, sequencerapi.ReasonKeyCompromise, 3, 4, 5}

// revokeCertificate implements RFC 8555, Section 7.6.
func (f *Frontend) revokeCertificate(e *exchange) error {
	var request acme.RevocationRequest
	if err := e.decodePayload(&request); err != nil {
		return err
	}
	if !slices.Contains(subscriberReasons, request.Reason) {
		return acme.NewProblem(acme.BadRevocationReason, "reason is %d, expected one of %v", request.Reason, subscriberReasons)
	}
	if e.account != nil {
		if err := f.confirmAccountKey(e); err != nil {
			return err
		}
	}
	record, err := f.fetchByCertificate(e, request.Certificate)
	if err != nil {
		return err
	}
	err = f.authorizeRevocation(e, record, request.Reason)
	e.subject = record.getAuditSubject()
	if err != nil {
		return err
	}
	// Only a signature of the key proves that the requester has it. Otherwise anyone who replays a
	// CSR could block the key of another subscriber.
	blockKey := request.Reason == sequencerapi.ReasonKeyCompromise && e.account == nil
	if err := f.recordRevocationRequest(e, record.Status.Revoked, request.Reason, blockKey); err != nil {
		return err
	}
	routes := record.issuer.routes
	reply, err := sequencerapi.Revoke.Call(&routes.Sequencer, &sequencerapi.RevokeRequest{
		Serial: record.Serial, Reason: request.Reason, BlockKey: blockKey, RequestID: rand.Uint64(), ExpectedEntry: record.Encoded,
	}, e.getTimeout())
	if err != nil {
		return err
	}
	if blockKey {
		f.blockedKeys.add(record.Entry.PublicKeyInfoHash)
	}
	if !reply.AlreadyRevoked {
		waitForRecord := f.startRevocationRecord(e, request.Reason, blockKey)
		defer waitForRecord()
	}
	// Only a reader's copy outlasts a restore of the sequencer, and shows in the client's next request.
	if _, err := readerapi.GetStatus.Call(&routes.Readers, &readerapi.StatusRequest{Serial: record.Serial, MinEvent: reply.NextEvent}, e.getTimeout()); err != nil {
		return err
	}
	if reply.AlreadyRevoked {
		return acme.NewProblem(acme.AlreadyRevoked, "certificate is already revoked")
	}
	e.response.Status = http.StatusOK
	return nil
}

// fetchByCertificate returns the record of an unexpired certificate, given in either form.
func (f *Frontend) fetchByCertificate(e *exchange, encoded string) (*issuanceRecord, error) {
	der, err := base64.RawURLEncoding.DecodeString(encoded)
	if err != nil {
		return nil, acme.NewProblem(acme.Malformed, `"certificate" is not DER in base64url without padding: %v`, err)
	}
	certificate, err := mtc.ParseCertificate(der)
	if err != nil {
		return nil, acme.NewProblem(acme.Malformed, "not a certificate of this CA: %.300s", err.Error())
	}
	var issuerID mtc.TrustAnchorID // An entry that cannot be parsed is in no log.
	if entry, err := mtc.ParseEntry(certificate.Entry); err == nil {
		issuerID, _ = mtc.ParseIssuerName(entry.Issuer)
	}
	ca, err := f.findCertificateIssuer(issuerID, "of this issuer")
	if err != nil {
		return nil, err
	}
	if ca.IsRetired {
		return nil, acme.NewProblem(acme.Unauthorized, "CA %v is retired, and publishes no revocations", ca.ID)
	}
	record, err := f.fetchLoggedRecord(ca, certificate.Serial, certificate.Entry, e.getTimeout())
	switch {
	case err != nil:
		return nil, err
	case record == nil || !bytes.Equal(record.Encoded, certificate.Entry):
		return nil, newNotFound("certificate")
	case f.config.Clock.Now().After(record.Entry.NotAfter):
		return nil, acme.NewProblem(acme.Unauthorized, "certificate has expired")
	}
	return record, nil
}

// authorizeRevocation accepts the certificate's key, its account, and an account that holds valid
// authorizations for all of its identifiers.
func (f *Frontend) authorizeRevocation(e *exchange, record *issuanceRecord, reason int) error {
	if e.account == nil {
		if sha256.Sum256(e.key.PublicKeyInfo) != record.Entry.PublicKeyInfoHash {
			return acme.NewProblem(acme.Unauthorized, `"jwk" is not the key of the certificate`)
		}
		return nil
	}
	if err := f.loadIssuance(record, e.getTimeout()); err != nil || record.Issuance != nil && e.account.ID == record.Issuance.Account {
		return err
	}
	identifiers, err := shardapi.ListEntryIdentifiers(record.Encoded)
	if err != nil {
		return err
	}
	findUnauthorized := func(control *shardapi.ControlReply) int {
		return slices.IndexFunc(control.Times, func(validatedAt int64) bool {
			return f.config.Clock.Now().Sub(time.Unix(validatedAt, 0)) > shardapi.ValidationLifetime
		})
	}
	control, err := f.fetchControl(e, identifiers, func(control *shardapi.ControlReply) bool { return findUnauthorized(control) < 0 })
	if err != nil {
		return err
	}
	if index := findUnauthorized(control); index >= 0 {
		return acme.NewProblem(acme.Unauthorized, "account is not known to have ordered the certificate, and has no valid authorization for %s", identifiers[index].Value)
	}
	if reason == sequencerapi.ReasonKeyCompromise {
		return acme.NewProblem(acme.BadRevocationReason, "only the certificate's key or account can report keyCompromise")
	}
	return nil
}
