package frontend

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"heliotrope.example/mtca/internal/api/shardapi"
	"heliotrope.example/mtca/internal/frontend/routing"
	"heliotrope.example/mtca/internal/profile"
	"heliotrope.example/mtca/internal/rpc"
	"heliotrope.example/mtca/mtc"
)

// CA describes one of the cluster's CAs. Each has its own key, logs and serial numbers. Only an active one has fields after IsRetired.
type CA struct {
	ID        mtc.TrustAnchorID
	IsRetired bool

	Verifier *mtc.Verifier
	// Certificate is the CA certificate in PEM, and Expiry its notAfter, after which the CA issues nothing. Expiry may be zero.
	Certificate []byte
	Expiry      time.Time
	// CertificateURL and CRLURL are as in profile.Config.
	CertificateURL string
	CRLURL         func(notAfter time.Time) string

	Sequencer rpc.Caller
	// Readers retries on another reader. ReaderMembers are the individual readers.
	Readers       rpc.Caller
	ReaderMembers []rpc.Caller
}

func (ca *CA) isActive() bool { return ca.Sequencer != nil }

// issuer is a CA with what the settings derive from it. Only an active one has fields after share.
type issuer struct {
	CA
	index int
	// share is the percentage of all names that the CA issues for.
	share int

	policy *profile.Policy
	routes *routing.CARoutes
	*issuerState
}

// issuerState lasts for as long as its CA is active.
type issuerState struct {
	subtrees *subtreeCache
	// standaloneProperties is the PEM block that may precede every standalone certificate.
	standaloneProperties []byte
	// Frontend.blockedKeys has the keys of this CA's list up to keyCursor, and all from before keyListTime. Both are nil at first.
	keyListTime atomic.Pointer[time.Time]
	keyCursor   atomic.Pointer[blockedKeyCursor]

	ctx            context.Context // ends with the CA's retirement
	cancel         context.CancelFunc
	isFollowerUsed bool // guarded by ruleSet.mutex
}

// newIssuers returns the issuers of cas, without shares and policies. They keep the states of previous.
func (f *Frontend) newIssuers(cas []CA, routes []*routing.CARoutes, previous []issuer) []issuer {
	issuers := make([]issuer, len(cas))
	for index, ca := range cas {
		var state *issuerState
		if index < len(previous) {
			state = previous[index].issuerState
		}
		switch {
		case state == nil && ca.isActive():
			state = &issuerState{subtrees: newSubtreeCache(), standaloneProperties: mtc.NewStandaloneProperties(ca.ID).MarshalPEM()}
			state.ctx, state.cancel = context.WithCancel(f.ctx)
		case state != nil && !ca.isActive():
			state.cancel()
			state = nil
		}
		issuers[index] = issuer{CA: ca, index: index, routes: routes[index], issuerState: state}
	}
	return issuers
}

// startKeyFollowers follows the blocked keys of each active CA that is new in the stored settings. The caller holds ruleSet.mutex.
func (f *Frontend) startKeyFollowers(issuers []issuer) {
	for index := range issuers {
		if ca := &issuers[index]; ca.isActive() && !ca.isFollowerUsed {
			ca.isFollowerUsed = true
			f.background.Go(func() { f.followBlockedKeys(ca) })
		}
	}
}

// findIssuer returns the CA with id, or nil.
func (s *activeSettings) findIssuer(id mtc.TrustAnchorID) *issuer {
	for index := range s.issuers {
		if s.issuers[index].ID == id {
			return &s.issuers[index]
		}
	}
	return nil
}

// hasSeveralIssuers reports whether a CA other than the first has been active.
func (s *Settings) hasSeveralIssuers() bool {
	return slices.ContainsFunc(s.CAs[1:], func(other CA) bool { return other.isActive() || other.IsRetired })
}

// findCertificateIssuer returns the active or retired CA with id, which a client has named as the issuer of certificateName.
func (f *Frontend) findCertificateIssuer(id mtc.TrustAnchorID, certificateName string) (*issuer, error) {
	switch ca := f.settings.Load().findIssuer(id); {
	case ca == nil:
		return nil, newNotFound("certificate " + certificateName)
	case !ca.isActive() && !ca.IsRetired: // The frontend may not have reloaded since the CA's activation.
		return nil, newUnavailable("this server has CA " + id.String() + " in reserve")
	default:
		return ca, nil
	}
}

// findOrderIssuer returns the active CA that has certified the entry of state.
func (f *Frontend) findOrderIssuer(state *shardapi.OrderState) (*issuer, error) {
	issuers, index := f.settings.Load().issuers, state.GetCAIndex()
	switch {
	case index < len(issuers) && issuers[index].isActive():
		return &issuers[index], nil
	case index < len(issuers) && issuers[index].IsRetired:
		return nil, newNotFound("certificate of the retired CA " + issuers[index].ID.String())
	}
	return nil, newUnavailable("this server does not know the certificate's CA yet")
}
