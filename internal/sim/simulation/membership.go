package simulation

import (
	"slices"

	"heliotrope.example/mtca/internal/raftgroup"
	"heliotrope.example/mtca/internal/rpc"
	"heliotrope.example/mtca/internal/sim/simenv"
)

// groupFile is the part of a cluster file that describes one group.
type groupFile struct{ listed, standby raftgroup.ReplicaSet }

func (f groupFile) getTarget() raftgroup.ReplicaSet { return f.listed &^ f.standby }

func (g *group) selectNodes(ids raftgroup.ReplicaSet) []*node {
	return slices.DeleteFunc(slices.Clone(g.machines), func(n *node) bool { return !ids.Contains(n.id) })
}

func (g *group) setFile(file groupFile) { g.file, g.nodes = file, g.selectNodes(file.listed) }

// dialPeers returns the callers for the other replicas in the file of n.
func (c *cluster) dialPeers(n *node, p *simenv.Process) map[uint64]rpc.Caller {
	peers := make(map[uint64]rpc.Caller)
	for _, peer := range n.group.selectNodes(n.file.listed &^ raftgroup.NewReplicaSet(n.id)) {
		if peers[peer.id] = p.Dial(peer.Name); n.group == c.sequencers {
			peers[peer.id] = confirmationRecorder{peers[peer.id], c.audit}
		}
	}
	return peers
}

// reloadFile gives n the current file, unless that has retired it.
func (c *cluster) reloadFile(n *node) {
	if n.group == nil || n.file == n.group.file || !n.group.file.listed.Contains(n.id) {
		return
	}
	n.file = n.group.file
	if p, replica := n.Process(), n.replica; p != nil {
		p.Post(func() {
			peers := c.dialPeers(n, p)
			replica.SetPeers(peers, peers, n.file.standby)
		})
	}
}

// changeMembers acts as an operator who follows the runbook, but also starts a change before the last has ended.
func (f *faultInjector) changeMembers(g *group) {
	f.after(maxFaultLength/2, func() { f.changeMembers(g) })
	switch isSettled := g.isSettled(); {
	case isSettled && g.file.standby != 0 && f.DrawChance(0.7):
		f.retireStandbyReplicas(g)
	case isSettled || f.DrawChance(0.2):
		f.selectVoters(g)
	}
}

// isSettled reports whether every replica of the file is ready and uses its voters.
func (g *group) isSettled() bool {
	return !slices.ContainsFunc(g.nodes, func(n *node) bool {
		status := n.replica.Status()
		isCurrent := n.Process() != nil && n.file == g.file && status.Target == g.file.getTarget() && status.Ready && !status.Changing
		return !isCurrent && (g.file.getTarget().Contains(n.id) || n == g.damaged)
	})
}

func (f *faultInjector) selectVoters(g *group) {
	var target raftgroup.ReplicaSet
	for _, index := range f.Random.Perm(len(g.machines))[:[]int{3, 3, 5}[f.Random.IntN(3)]] {
		target |= raftgroup.NewReplicaSet(g.machines[index].id)
	}
	f.logger.Info("selected voters", "group", g.name, "voters", target)
	if g.isSettled() && f.DrawChance(0.5) {
		f.reviveOldMembership(g, target)
	}
	added := g.selectNodes(target &^ g.file.listed)
	f.distributeFile(g, groupFile{listed: g.file.listed | target, standby: g.file.listed &^ target})
	for _, n := range added {
		n.Kill()
		n.Disk, n.file, f.backups[n] = simenv.NewDisk(), g.file, nil
		f.after(f.drawLength(), n.Start)
	}
}

// retireStandbyReplicas leaves some of them running, with their old files.
func (f *faultInjector) retireStandbyReplicas(g *group) {
	if g.damaged != nil && g.file.standby.Contains(g.damaged.id) {
		if g.hasLatentDamage || g.damaged.isDamaged() {
			return
		}
		g.damaged = nil
	}
	f.logger.Info("retired replicas", "group", g.name, "replicas", g.file.standby)
	for _, n := range g.selectNodes(g.file.standby) {
		if f.DrawChance(0.5) {
			n.Kill()
		}
	}
	f.distributeFile(g, groupFile{listed: g.file.getTarget()})
}

func (f *faultInjector) distributeFile(g *group, file groupFile) {
	g.setFile(file)
	for _, n := range g.nodes {
		f.after(f.drawLength()/4, func() { f.reloadFile(n) })
	}
}

// reviveOldMembership cuts off a minority of the voters before a change to target. Afterwards it returns another voter to its
// disk and file from before the change, and lets the old voters reach only each other. Independent faults would rarely line up like this.
func (f *faultInjector) reviveOldMembership(g *group, target raftgroup.ReplicaSet) {
	oldVoters := g.selectNodes(g.file.getTarget())
	f.Random.Shuffle(len(oldVoters), func(i, j int) { oldVoters[i], oldVoters[j] = oldVoters[j], oldVoters[i] })
	rolledBack, side := oldVoters[0], oldVoters[:len(oldVoters)/2+1]
	for _, n := range side[1:] {
		if !target.Contains(n.id) {
			f.Isolate(n.Name)
		}
	}
	saved := backup{rolledBack.Disk.Clone(), rolledBack.file}
	f.after(maxFaultLength, func() {
		f.restoreBackup(rolledBack, saved)
		f.Heal()
		for _, n := range side {
			for _, other := range g.machines {
				if !slices.Contains(side, other) {
					f.Block(n.Name, other.Name)
					f.Block(other.Name, n.Name)
				}
			}
		}
		f.after(2*maxFaultLength, f.Heal)
	})
}

// backup is a copy of a whole machine.
type backup struct {
	disk *simenv.Disk
	file groupFile
}

func (f *faultInjector) restoreBackup(n *node, saved backup) {
	f.replaceDisk(n, func() *simenv.Disk {
		if saved.file != n.file && f.DrawChance(0.5) {
			f.logger.Info("restored an old cluster file", "machine", n.Name)
			n.file = saved.file
			f.after(2*maxFaultLength, func() { f.reloadFile(n) })
		}
		return saved.disk.Clone()
	})
}
