package sequencer

import (
	"crypto"
	"crypto/x509"
	"fmt"
	"slices"

	"heliotrope.example/mtca/internal/raftgroup"
	"heliotrope.example/mtca/internal/sequencer/sequencerapi"
	"heliotrope.example/mtca/mtc"
)

// FallibleKey is a key that knows whether it can sign, such as one in a token.
type FallibleKey interface {
	crypto.Signer
	// Err returns why the key cannot sign, or nil. It is called on the loop, so it must not block.
	Err() error
}

// authority is a CA with its key. It is immutable.
type authority struct {
	*sequencerapi.CA
	parsed *x509.Certificate
	// key and signer are nil unless the CA is online.
	key    crypto.Signer
	signer *mtc.Signer
}

func (s *Sequencer) loadAuthorities() (err error) {
	for _, ca := range s.config.CAs {
		loaded := &authority{CA: ca}
		if loaded.parsed, err = x509.ParseCertificate(ca.Certificate); err == nil && ca.IsOnline {
			loaded.key = s.config.Keys[ca.Index]
			loaded.signer, err = mtc.NewSigner(ca.ID(), loaded.key)
		}
		if err != nil {
			return fmt.Errorf("CA %v: %w", ca.ID(), err)
		}
		s.authorities = append(s.authorities, loaded)
	}
	return nil
}

// checkKey returns why the CA cannot sign on this replica, or nil.
func (a *authority) checkKey() error {
	if !a.IsOnline {
		return fmt.Errorf("CA %v was in reserve or retired when this replica started", a.ID())
	}
	if key, isFallible := a.key.(FallibleKey); isFallible {
		if err := key.Err(); err != nil {
			return fmt.Errorf("CA %v cannot sign: %w", a.ID(), err)
		}
	}
	return nil
}

// getAuthority returns the CA of a log up to the current one. A replica that lacks that CA has no leader.
func (l *leader) getAuthority(logNumber uint16) *authority {
	return l.authorities[sequencerapi.FindCAIndex(logNumber)]
}

// findSigningAuthority returns the CA of any log, if it can sign.
func (s *Sequencer) findSigningAuthority(logNumber uint16) (*authority, error) {
	ca, err := s.config.CAs.FindByLog(logNumber)
	if err != nil {
		return nil, err
	}
	return s.authorities[ca.Index], s.authorities[ca.Index].checkKey()
}

// getCurrentLogNumber returns 1 while the state is not loaded.
func (s *Sequencer) getCurrentLogNumber() uint16 {
	if !s.loaded {
		return 1
	}
	return s.machine.getLogNumber()
}

// listSigningAuthorities returns the CAs whose keys work now. A failed key keeps no other from signing its revocations.
func (s *Sequencer) listSigningAuthorities() []*authority {
	return slices.DeleteFunc(slices.Clone(s.authorities), func(a *authority) bool { return a.checkKey() != nil })
}

// hasEachDocument reports whether each of signers has an element in documents.
func hasEachDocument[Document any](signers []*authority, documents map[sequencerapi.CAIndex]Document) bool {
	return !slices.ContainsFunc(signers, func(a *authority) bool {
		_, found := documents[a.Index]
		return !found
	})
}

// updateKeyFitness declares this replica unfit to lead while one of its keys fails, so that a replica whose keys work takes over.
func (s *Sequencer) updateKeyFitness() {
	var currentReason, otherReason string
	current, err := s.findSigningAuthority(s.getCurrentLogNumber())
	if err != nil && s.loaded {
		currentReason = err.Error()
	}
	for _, other := range s.authorities {
		if other != current && other.IsOnline {
			if err := other.checkKey(); err != nil {
				otherReason = err.Error()
			}
		}
	}
	if currentReason != s.keyOutage || otherReason != s.otherKeyOutage {
		s.keyOutage, s.otherKeyOutage = currentReason, otherReason
		s.replica.SetUnfit(raftgroup.CauseKey, currentReason)
		s.replica.SetUnfit(raftgroup.CauseOtherKey, otherReason)
	}
}

// listPrematureRetirements describes the CAs that cannot sign revocations although they have unexpired certificates.
func (s *Sequencer) listPrematureRetirements() (warnings []string) {
	for number := uint16(1); number < s.machine.getLogNumber(); number++ {
		ca, err := s.config.CAs.FindByLog(number)
		if expiry := s.machine.events.GetLatestLandmark(number).Expiry; err == nil && !ca.IsOnline && expiry > s.loop.Now().Unix() {
			warnings = append(warnings, fmt.Sprintf("CA %v is not online, so revocations of the unexpired certificates in its log %d are not published",
				ca.ID(), sequencerapi.ToPublicLog(number)))
		}
	}
	return warnings
}
