package simulation

import (
	"errors"
	"time"

	"heliotrope.example/mtca/internal/rpc"
	"heliotrope.example/mtca/internal/sequencer/sequencerapi"
	"heliotrope.example/mtca/internal/sim/simenv"
	"heliotrope.example/mtca/mtc"
)

const successorIndex sequencerapi.CAIndex = 1

var errTokenFailure = errors.New("the token fails")

// addSuccessor gives the cluster a second CA, whose first log has an auditor of its own. It precedes build.
func (c *cluster) addSuccessor() {
	successor := newAuditor(c, newCosigner("32473.3", 100), successorIndex.GetFirstLog())
	successor.confirmedRoots, successor.entries, successor.revoked = c.audit.confirmedRoots, c.audit.entries, c.audit.revoked
	c.audits = append(c.audits, successor)
}

// findAuditor returns the auditor of the CA of a log.
func (c *cluster) findAuditor(logNumber uint16) *auditor {
	return c.audits[sequencerapi.FindCAIndex(logNumber)]
}

// addKeys gives n one key for each auditor. selectCosigner returns whose it is.
func (c *cluster) addKeys(n *node, selectCosigner func(*auditor) *cosigner) {
	for _, audit := range c.audits {
		n.keys = append(n.keys, &recordingKey{cosigner: selectCosigner(audit), node: n, audit: audit})
	}
	n.key = n.keys[0]
}

func (c *cluster) listCAs() sequencerapi.CAList {
	var certificates [][]byte
	epoch := time.Unix(0, 0)
	for _, audit := range c.audits {
		certificates = append(certificates, requireValue(mtc.CreateCACertificate(mtc.CA{
			ID: audit.ca.verifier.ID(), PublicKey: audit.ca.key.Public(), NotBefore: epoch, NotAfter: epoch.AddDate(100, 0, 0),
		})))
	}
	return requireValue(sequencerapi.ParseCAList(certificates...))
}

// moveToSuccessor repeats the operator's command from a random time until it succeeds, and then calls done.
func (c *cluster) moveToSuccessor(limit time.Duration, done func()) {
	c.AddMachine("operator", rpc.RoleSequencer, func(p *simenv.Process) func() {
		leader, request := p.DialLeader(c.sequencers.listNames()), &sequencerapi.NextLogRequest{LogNumber: 1, NextCA: successorIndex}
		var attempt func()
		attempt = func() {
			sequencerapi.MoveToNextLog.Go(leader, request, callTimeout, func(_ *rpc.Empty, err error) {
				if err != nil {
					p.After(retryDelay, attempt)
					return
				}
				c.counts["moved to the successor"]++
				done()
			})
		}
		p.After(c.DrawDuration(limit), attempt)
		return nil
	}).Start()
}

// failTokens keeps making one key of a node fail for a while.
func (f *faultInjector) failTokens() {
	f.after(2*f.maxInterval, f.failTokens)
	if n := f.drawNode(); n.key != nil {
		key := n.keys[f.Random.IntN(len(n.keys))]
		f.logger.Info("fault: failed token", "machine", n.Name, "cosigner", key.verifier.ID())
		key.failure = errTokenFailure
		f.after(f.drawLength(), func() { key.failure = nil })
	}
}
