package simulation

import (
	"crypto/sha256"
	"fmt"
	"slices"
	"strings"
	"time"

	"heliotrope.example/mtca/internal/tilestore"
	"heliotrope.example/mtca/mtc"
)

// checkRecovery checks that the cluster finishes its work and converges, and then audits the log.
func (c *cluster) checkRecovery(isFinished func() bool) {
	startTime := c.Elapsed()
	for !isFinished() || !c.hasConverged() {
		if c.run(100 * time.Millisecond); c.violation != nil {
			return
		}
		if c.Elapsed()-startTime > recoveryTimeout {
			c.report("liveness", "work finished: %v, %v after the last fault\n%s", isFinished(), recoveryTimeout, c.describeNodes())
			return
		}
	}
	c.checkReplicasEqual(c.sequencers)
	c.checkReplicasEqual(c.shard)
	c.checkLog()
}

func (c *cluster) hasConverged() bool {
	leader := c.sequencers.findLeader()
	if leader == nil || !c.sequencers.hasConverged() || !c.shard.hasConverged() {
		return false
	}
	status := leader.sequencer.Status()
	return status.Ready && status.CertifiedSize == status.Size && (!c.hasMonitor || status.Size == c.audit.published && c.audit.checkedEvent == c.audit.nextEvent) &&
		!slices.ContainsFunc(c.mirrors, func(n *node) bool {
			mirror := n.mirror.Status()
			return !mirror.Ready || mirror.Logs[0].CosignedSize != status.Size
		}) &&
		!slices.ContainsFunc(slices.Concat(c.sequencers.nodes, c.shard.nodes), (*node).isCorrupt)
}

// isCorrupt reads all data of a running replica, which makes it find and repair any corruption.
func (n *node) isCorrupt() bool {
	if !n.replica.Status().Ready {
		return true
	}
	_, err := hashState(n)
	if err == nil && n.sequencer != nil {
		_, err = readAllEntries(n.sequencer.Store().GetLog(1).Tiles)
	}
	return err != nil
}

func (g *group) hasConverged() bool {
	return !slices.ContainsFunc(g.nodes, func(n *node) bool {
		status := n.replica.Status()
		return !status.Ready || status.Applied != g.nodes[0].replica.Status().Applied
	})
}

func (c *cluster) describeNodes() string {
	var text strings.Builder
	for _, n := range c.listNodes() {
		switch {
		case n.sequencer != nil:
			fmt.Fprintf(&text, "%s: %+v\n", n.Name, n.sequencer.Status())
		case n.mirror != nil:
			fmt.Fprintf(&text, "%s: %+v\n", n.Name, n.mirror.Status())
		default:
			fmt.Fprintf(&text, "%s: %+v\n", n.Name, n.replica.Status())
		}
	}
	return text.String()
}

func (c *cluster) checkReplicasEqual(g *group) {
	var expected string
	for _, n := range g.nodes {
		digest, err := hashState(n)
		if expected == "" {
			expected = digest
		}
		if err != nil || digest != expected {
			c.report("equality of replicas", "the state of %s has digest %x and error %v, expected %x", n.Name, digest, err, expected)
		}
	}
}

func hashState(n *node) (string, error) {
	if err := n.replica.ShareState().Flush(); err != nil { // State omits the write buffer of a shard.
		return "", err
	}
	iterator, err := n.replica.State().NewIter(nil)
	if err != nil {
		return "", err
	}
	digest := sha256.New()
	for iterator.First(); iterator.Valid(); iterator.Next() {
		fmt.Fprintf(digest, "%x=%x\n", iterator.Key(), iterator.Value())
	}
	if err := iterator.Close(); err != nil {
		return "", err
	}
	return string(digest.Sum(nil)), nil
}

// checkLog compares every signature ever made and every response to a client with the final log,
// and that log with every copy.
func (c *cluster) checkLog() {
	entries, err := readAllEntries(c.mirrors[0].mirror.GetStore(c.origin))
	if err != nil {
		c.report("I3", "reading the log from %s: %v", c.mirrors[0].Name, err)
		return
	}
	c.checkEntries(entries)
	c.audit.checkRevocations()
	c.checkSignedStatements(entries)
	for _, n := range slices.Concat(c.mirrors, c.sequencers.nodes) {
		var store *tilestore.Store
		if n.mirror != nil {
			store = n.mirror.GetStore(c.origin)
		} else {
			store = n.sequencer.Store().GetLog(1).Tiles
		}
		copied, err := readAllEntries(store)
		if err != nil || !slices.EqualFunc(copied, entries, slices.Equal) {
			c.report("equality of logs", "%s has %d entries and error %v, expected the same %d as %s", n.Name, len(copied), err, len(entries), c.mirrors[0].Name)
		}
	}
}

func (c *cluster) checkSignedStatements(entries [][]byte) {
	var leafHashes []mtc.Hash
	for _, entry := range entries {
		leafHashes = append(leafHashes, mtc.HashLeaf(entry))
	}
	for signed, signers := range c.audit.signers {
		if signers == caSignerBit && c.isHalted() && signed.subtree.End > uint64(len(entries)) {
			continue // No other entries have taken these indexes.
		}
		if signed.subtree.End > uint64(len(entries)) || mtc.HashLeaves(leafHashes[signed.subtree.Start:signed.subtree.End]) != signed.hash {
			c.report("I1", "the signed statement %v is not in the final log of %d entries", signed, len(entries))
		}
	}
}

func readAllEntries(store *tilestore.Store) ([][]byte, error) {
	return store.ReadEntries(0, store.Size())
}

// checkEntries checks that the log contains exactly one entry of each valid order. The others belong to failed
// orders, and are null, revoked or expired.
func (c *cluster) checkEntries(entries [][]byte) {
	logged := make(map[*expectation]bool)
	for index, entry := range entries {
		switch offered, found := c.audit.entries[string(entry)]; {
		case slices.Equal(entry, mtc.NullEntry()):
			if replaced := c.audit.outcomes[mtc.NewSerial(1, uint64(index))]; replaced == nil || !replaced.isNull || !replaced.hasFailed {
				c.report("I5", "index %d holds a null entry that belongs to no failed order", index)
			}
			c.counts["null entry"]++
		case !found || logged[offered.expectation] || offered.serial != 0 && offered.serial != mtc.NewSerial(1, uint64(index)):
			c.report("I5", "index %d holds an entry of %+v", index, offered.expectation)
		default:
			c.audit.checkTimes(index, offered)
			logged[offered.expectation] = true
		}
	}
	for _, offered := range c.audit.entries {
		if offered.serial != 0 && !logged[offered.expectation] {
			c.report("I5", "the log lacks the entry of %+v", offered.expectation)
		}
	}
}
