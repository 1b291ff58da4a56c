package cluster

import (
	"context"
	"slices"
	"sync"
	"time"

	"heliotrope.example/mtca/internal/api/shardapi"
	"heliotrope.example/mtca/internal/frontend/call"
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

// IsActive reports whether the CA is neither in reserve nor retired.
func (ca *CA) IsActive() bool { return ca.Sequencer != nil }

// Issuer is a CA with what the settings derive from it. Only an active one has fields after Share.
type Issuer struct {
	CA
	Index int
	// Share is the percentage of all names that the CA issues for.
	Share int

	Policy *profile.Policy
	Routes *routing.CARoutes
	*Activation
}

// Activation is shared by all snapshots in which its CA is active.
type Activation struct {
	// StandaloneProperties is the PEM block that may precede every standalone certificate.
	StandaloneProperties []byte
	// Context ends with the CA's retirement.
	Context context.Context
	cancel  context.CancelFunc
}

// IssuerMap stores another package's state for each active CA, until its retirement. The zero value is empty, and
// it is safe for concurrent use.
type IssuerMap[T any] struct {
	states sync.Map // *Activation -> *T
}

// Get returns the state of ca, which must be active. It calls newState if there is none.
func (m *IssuerMap[T]) Get(ca *Issuer, newState func() *T) *T {
	activation := ca.Activation
	state, found := m.states.Load(activation)
	if !found {
		state, found = m.states.LoadOrStore(activation, newState())
	}
	if !found {
		context.AfterFunc(activation.Context, func() { m.states.Delete(activation) })
	}
	return state.(*T)
}

// newIssuers returns the issuers of cas, without shares and policies. They keep the states of previous.
func (v *View) newIssuers(cas []CA, routes []*routing.CARoutes, previous []Issuer) []Issuer {
	issuers := make([]Issuer, len(cas))
	for index, ca := range cas {
		var state *Activation
		if index < len(previous) {
			state = previous[index].Activation
		}
		switch {
		case state == nil && ca.IsActive():
			state = &Activation{StandaloneProperties: mtc.NewStandaloneProperties(ca.ID).MarshalPEM()}
			state.Context, state.cancel = context.WithCancel(v.ctx)
		case state != nil && !ca.IsActive():
			state.cancel()
			state = nil
		}
		issuers[index] = Issuer{CA: ca, Index: index, Routes: routes[index], Activation: state}
	}
	return issuers
}

// FindIssuer returns the CA with id, or nil.
func (s *Snapshot) FindIssuer(id mtc.TrustAnchorID) *Issuer {
	for index := range s.Issuers {
		if s.Issuers[index].ID == id {
			return &s.Issuers[index]
		}
	}
	return nil
}

// HasSeveralIssuers reports whether a CA other than the first has been active.
func (s *Settings) HasSeveralIssuers() bool {
	return slices.ContainsFunc(s.CAs[1:], func(other CA) bool { return other.IsActive() || other.IsRetired })
}

// FindCertificateIssuer returns the active or retired CA with id, which a client has named as the issuer of certificateName.
func (v *View) FindCertificateIssuer(id mtc.TrustAnchorID, certificateName string) (*Issuer, error) {
	switch ca := v.Load().FindIssuer(id); {
	case ca == nil:
		topology, err := v.fetchTopology()
		if err != nil {
			return nil, err
		}
		if slices.Contains(topology.ActivatedCAIDs, id.String()) {
			return nil, call.NewUnavailable("this server does not know CA " + id.String() + " yet")
		}
		return nil, call.NewNotFound("certificate " + certificateName)
	case !ca.IsActive() && !ca.IsRetired: // The frontend may not have reloaded since the CA's activation.
		return nil, call.NewUnavailable("this server has CA " + id.String() + " in reserve")
	default:
		return ca, nil
	}
}

// FindOrderIssuer returns the active CA that has certified the entry of state.
func (v *View) FindOrderIssuer(state *shardapi.OrderState) (*Issuer, error) {
	issuers, index := v.Load().Issuers, state.GetCAIndex()
	switch {
	case index < len(issuers) && issuers[index].IsActive():
		return &issuers[index], nil
	case index < len(issuers) && issuers[index].IsRetired:
		return nil, call.NewNotFound("certificate of the retired CA " + issuers[index].ID.String())
	}
	return nil, call.NewUnavailable("this server does not know the certificate's CA yet")
}
