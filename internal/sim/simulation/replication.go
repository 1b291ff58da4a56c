package simulation

import (
	"cmp"
	"fmt"
	"log/slog"
	"slices"
)

// logPosition is the term and the index of a Raft entry.
type logPosition struct{ term, index uint64 }

func (p logPosition) compare(other logPosition) int {
	return cmp.Or(cmp.Compare(p.term, other.term), cmp.Compare(p.index, other.index))
}

func parsePosition(text string) (p logPosition) {
	requireValue(fmt.Sscanf(text, "(term %d, index %d)", &p.term, &p.index))
	return p
}

// updateCommitted returns the highest position that a replica was seen to have applied.
func (g *group) updateCommitted() logPosition {
	for _, n := range g.machines {
		if n.replica == nil {
			continue
		}
		// A ready replica has applied an entry of its term.
		if status := n.replica.Status(); status.Ready && g.committed.compare(logPosition{status.Term, status.Applied}) < 0 {
			g.committed = logPosition{status.Term, status.Applied}
		}
	}
	return g.committed
}

type groupTerm struct {
	group *group
	term  uint64
}

// observeReplica checks a log record of the replica on machineName. A fault in the restart rule shows here long
// before a schedule turns it into a lost write.
func (c *cluster) observeReplica(machineName string, record slog.Record) {
	values := make(map[string]slog.Value)
	for attribute := range record.Attrs {
		values[attribute.Key] = attribute.Value
	}
	machines := slices.Concat(c.sequencers.machines, c.shard.machines)
	n := machines[slices.IndexFunc(machines, func(n *node) bool { return n.Name == machineName })]
	switch key := (groupTerm{n.group, values["term"].Uint64()}); {
	case n.Process() == nil: // A process that was killed during a callback goes on, without any effect.
	case record.Message == "joining the group":
		floor, last := parsePosition(values["floor"].String()), parsePosition(values["last"].String())
		committed := n.committedAtStart
		// The reports of one round may come from two replicas that were rolled back one after the other. The disk
		// of this one is then intact, and it has nothing to honor.
		spansTwoRollbacks := n != n.group.damaged && n.group.rollbackCount-n.earlierRollbackCount >= 2
		if c.obeysFaultModel && !spansTwoRollbacks && (floor.compare(committed) < 0 && last.compare(committed) < 0 || key.term <= committed.term) {
			c.report("I7", "%s joins in term %d with the floor %+v, but %+v was committed before its start", n.Name, key.term, floor, committed)
		}
	case values["leader"].Uint64() == n.id:
		if other := c.leaders[key]; other != nil && other != n {
			c.report("I7", "%s and %s both lead in term %d", other.Name, n.Name, key.term)
		}
		c.leaders[key] = n
	}
}
