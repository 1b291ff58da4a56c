package load

import (
	"context"
	"crypto/x509"
	"errors"
	"fmt"
	"net/http"
	"time"

	"heliotrope.example/mtca/internal/acme"
	"heliotrope.example/mtca/internal/acmeclient"
)

// issuedCertificate is what a renewal needs to know about a certificate.
type issuedCertificate struct {
	id       string // RFC 9773, Section 4.1
	notAfter int64  // Unix seconds
}

// describeCertificate returns the zero value if no request will name certificate.
func describeCertificate(order *plannedOrder, certificate *x509.Certificate) issuedCertificate {
	if !order.willBeRenewed && !clientProfiles[order.clientType].checksNewCertificate {
		return issuedCertificate{}
	}
	return issuedCertificate{acmeclient.FormatCertificateID(certificate.AuthorityKeyId, certificate.SerialNumber), certificate.NotAfter.Unix()}
}

// fetchRenewalWindow returns the end of the suggested window of a certificate that exists.
func (s *subscriber) fetchRenewalWindow(ctx context.Context, certificateID string) (time.Time, error) {
	info, err := s.FetchRenewalInfo(ctx, certificateID)
	if problem, isProblem := errors.AsType[*acme.Problem](err); isProblem && problem.Status == http.StatusNotFound {
		return time.Time{}, fmt.Errorf("%w: %w", errWrongResponse, err)
	} else if err != nil {
		return time.Time{}, err
	}
	window := info.SuggestedWindow
	if !window.Start.Before(window.End) {
		return time.Time{}, fmt.Errorf("%w: the renewal window of %s is %v to %v", errWrongResponse, certificateID, window.Start, window.End)
	}
	return window.End, nil
}

// checkRenewalInfo only counts a failure, because real clients carry on without renewal information.
func (g *Generator) checkRenewalInfo(ctx context.Context, s *subscriber, certificate issuedCertificate) {
	start, retry := time.Now(), s.Retry
	s.Retry = false
	end, err := s.fetchRenewalWindow(ctx, certificate.id)
	s.Retry = retry
	if err == nil && end.Unix() > certificate.notAfter {
		err = fmt.Errorf("%w: the renewal window of %s ends at %v, after the certificate", errWrongResponse, certificate.id, end)
	}
	g.statistics.recordRequest(&g.statistics.report.RenewalInfo, start, err)
}

// createRenewalOrder sets order.state. It ignores the suggested window, as if the operator had moved it to now.
func (g *Generator) createRenewalOrder(ctx context.Context, s *subscriber, order *plannedOrder) (err error) {
	order.startPhase(phaseRenewalInfo)
	g.checkRenewalInfo(ctx, s, order.replaced)
	order.startPhase(phaseNewOrder)
	request := makeOrderRequest(order.names)
	request.Replaces = order.replaced.id
	order.state, err = s.CreateOrder(ctx, order.account, request)
	switch {
	case hasProblemType(err, acme.AlreadyReplaced) && s.mayHaveRepeated:
		order.state, err = s.CreateOrder(ctx, order.account, makeOrderRequest(order.names))
	case hasProblemType(err, acme.AlreadyReplaced):
		err = fmt.Errorf("%w: first order that replaces %s: %w", errWrongResponse, request.Replaces, err)
	case err == nil && order.state.Replaces != request.Replaces:
		err = fmt.Errorf("%w: order %s replaces %q, expected %q", errWrongResponse, order.state.URL, order.state.Replaces, request.Replaces)
	}
	return err
}

// retainForRenewal adds an issued order to the stock. A real renewal comes days later, when the authorizations have
// expired; deactivating them has the same effect on the renewal.
func (g *Generator) retainForRenewal(ctx context.Context, s *subscriber, order *plannedOrder) error {
	if !g.config.KeepAuthorizations {
		for _, url := range order.state.Authorizations {
			if _, err := s.Post(ctx, order.account, url, map[string]acme.Status{"status": acme.StatusDeactivated}, nil); err != nil {
				return fmt.Errorf("deactivate authorization: %w", err)
			}
		}
	}
	retained := subscription{site: order.site, nameCount: order.nameCount, replaced: order.issued, lastFrontend: noFrontend}
	key := stockKey{hasCertificate: true}
	if order.site.account >= firstOwnAccount {
		key.ownAccountKey = getOwnKeyType(order.site.account)
		retained.accountURL, retained.lastFrontend = order.account.URL, s.current
	}
	g.stock.addSubscription(key, retained)
	return nil
}
