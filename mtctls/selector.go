package mtctls

import (
	"crypto/tls"
	"errors"
	"slices"
	"sync/atomic"
	"time"
)

const expiryMargin = 6 * time.Hour

// Selector picks a server's certificate for each handshake. It is safe for concurrent use.
//
// Keep the previous certificate's landmark-relative form after a renewal: clients
// have its landmark long before they have the new one's.
type Selector struct {
	// credentials is sorted by decreasing NotBefore and has a standalone certificate.
	credentials atomic.Pointer[[]Credential]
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
	sorted := slices.SortedStableFunc(slices.Values(credentials), func(a, b Credential) int {
		return b.Certificate.Leaf.NotBefore.Compare(a.Certificate.Leaf.NotBefore)
	})
	s.credentials.Store(&sorted)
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
// If none is valid and fits, it returns the newest standalone certificate.
func (s *Selector) GetCertificate(hello *tls.ClientHelloInfo) (*tls.Certificate, error) {
	requested := readTrustAnchors(hello)
	now := time.Now().Truncate(time.Second)
	var best *tls.Certificate
	bestRank := rankExcluded
	credentials := *s.credentials.Load()
	for i := range credentials {
		credential := &credentials[i]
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
