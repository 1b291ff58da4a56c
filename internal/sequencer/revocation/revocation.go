// Package revocation is the part of the sequencer's leader that publishes revocations, as CRLs and as a revocation list, and that
// revokes the certificates of blocked keys.
//
// Both kinds of document are made in the same way. A state.CRLRecord fixes the number, the time and the revocations, and the key
// signs only after that record is committed (I1). The signed bytes stay in the leader's memory, from which readers copy them in parts.
// A new leader issues both kinds again. All methods belong to the loop.
package revocation

import (
	"crypto"
	"crypto/x509"

	"github.com/cockroachdb/pebble/v2"

	"heliotrope.example/mtca/internal/api/sequencerapi"
	"heliotrope.example/mtca/internal/sequencer/leadertask"
	"heliotrope.example/mtca/internal/sequencer/state"
	"heliotrope.example/mtca/mtc"
)

// Config is what the types of this package need from a leadership.
type Config struct {
	*leadertask.Runner
	State *state.View
	// GetDatabase returns the database of State.
	GetDatabase func() pebble.Reader
	// Propose replicates a command, and calls done with its result or rejection.
	Propose func(command *state.Command, done func(result any, err error))
	// Advance makes the leader start whatever is due.
	Advance func()

	Certificate *x509.Certificate
	Key         crypto.Signer
	Signer      *mtc.Signer // of Key
	// PrefixURLs are the current and the former prefix URLs of the CA, which CRLs name as their distribution points.
	PrefixURLs []string
	// PartBytes bounds the part of a document in one reply.
	PartBytes int
	Observer
}

// Observer is notified on the loop. Its field may be nil.
type Observer struct {
	OnCRLsSigned func(number uint64, crls [][]byte)
}

func (c *Config) commit(command *state.Command, done func(error)) {
	c.Propose(command, func(_ any, err error) { done(err) })
}

// commitScope commits a record of at least minNumber for the revocations that are applied now.
func (c *Config) commitScope(minNumber uint64, fail func(error), done func(state.CRLRecord, state.RevocationScope)) {
	scope := c.State.GetRevocationScope()
	// The command's time has only whole seconds, which a restored group could repeat.
	minNumber = max(minNumber, uint64(max(c.Loop.Now().UnixMilli(), 0)))
	c.Propose(&state.Command{CRL: &state.CRLRecord{Number: minNumber, NextEvent: scope.NextEvent}}, func(result any, err error) {
		if err != nil {
			fail(err)
			return
		}
		done(result.(state.CRLRecord), scope)
	})
}

// visitRevocations reads the events in [start, end), one list per turn of the loop.
func (c *Config) visitRevocations(start, end sequencerapi.EventPosition, visit func(*sequencerapi.Event), fail func(error), done func()) {
	c.Post(func() {
		list, err := state.ListEvents(c.GetDatabase(), start, end)
		if err != nil {
			fail(err)
			return
		}
		for index := range list.Events {
			if event := &list.Events[index]; event.Revocation != nil {
				visit(event)
			}
		}
		if list.Next == end {
			done()
			return
		}
		c.visitRevocations(list.Next, end, visit, fail, done)
	})
}
