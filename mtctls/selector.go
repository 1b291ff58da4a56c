package mtctls

import (
	"crypto/tls"
	"errors"
	"slices"
	"sync/atomic"
	"time"
)

const expiryMargin = 6 * time.Hour

// Selector picks a server's certificate for each handshake, in a time that does not depend on
// the number of other sites. It is safe for concurrent use.
//
// Keep the previous certificate's landmark-relative form after a renewal: clients
// have its landmark long before they have the new one's.
type Selector struct {
	index atomic.Pointer[credentialIndex]
}

// NewSelector returns a selector for credentials, at least one of which is standalone.
func NewSelector(credentials []Credential) (*Selector, error) {
	selector := new(Selector)
	if err := selector.SetCredentials(credentials); err != nil {
		return nil, err
	}
	return selector, nil
}

// SetCredentials replaces the credentials for later handshakes. After an error
// the previous ones remain.
func (s *Selector) SetCredentials(credentials []Credential) error {
	if !hasStandalone(credentials) {
		return errors.New("no credential is a standalone certificate, which clients without a recent landmark need")
	}
	s.index.Store(newCredentialIndex(credentials))
	return nil
}

// GetCertificate is the function for tls.Config.GetCertificate. It considers the
// currently valid certificates that fit the client's server name and algorithms,
// and returns the newest one in the first of these groups that has one:
//
//  1. landmark-relative certificates that match a requested trust anchor;
//  2. standalone certificates that match a requested trust anchor;
//  3. all standalone certificates.
//
// A certificate in its last 6 hours is considered only if all are, because the client's clock may be ahead.
// If none is valid and fits, it returns the newest standalone certificate for that name, or else of all.
// A client without a server name gets a certificate for the connection's local IP address, or else for
// a name of the newest standalone certificate.
func (s *Selector) GetCertificate(hello *tls.ClientHelloInfo) (*tls.Certificate, error) {
	requested := readTrustAnchors(hello)
	now := time.Now().Truncate(time.Second)
	index := s.index.Load()
	best, bestRank := &index.credentials[index.newestStandalone].Certificate, rankExcluded
	for _, position := range index.findCandidates(hello) {
		credential := &index.credentials[position]
		leaf := credential.Certificate.Leaf
		isUsable := !now.Before(leaf.NotBefore) && !now.After(leaf.NotAfter) && hello.SupportsCertificate(&credential.Certificate) == nil
		isRequested := slices.ContainsFunc(requested, credential.Properties.Matches)
		rank := rankCredential(credential.Standalone, isUsable, isRequested)
		if rank >= rankStandalone && leaf.NotAfter.Sub(now) > expiryMargin {
			rank += rankRequestedLandmark
		}
		if rank > bestRank {
			best, bestRank = &credential.Certificate, rank
		}
	}
	return best, nil
}

// Ranks of credentials, by increasing preference.
const (
	rankExcluded = iota
	rankUnusableStandalone
	rankStandalone
	rankRequestedStandalone
	rankRequestedLandmark
)

func rankCredential(isStandalone, isUsable, isRequested bool) int {
	switch {
	case !isStandalone && isUsable && isRequested:
		return rankRequestedLandmark
	case !isStandalone:
		return rankExcluded
	case !isUsable:
		return rankUnusableStandalone
	case isRequested:
		return rankRequestedStandalone
	default:
		return rankStandalone
	}
}
