package node

import (
	"fmt"

	"heliotrope.example/mtca/internal/config"
	"heliotrope.example/mtca/internal/raftgroup"
	"heliotrope.example/mtca/internal/rpc"
)

// listRaftPeers returns the arguments of Replica.SetPeers for this node's group in cluster.
func (n *node) listRaftPeers(cluster *config.Cluster) (peers, appendPeers map[uint64]rpc.Caller, standby raftgroup.ReplicaSet) {
	peers, appendPeers = make(map[uint64]rpc.Caller), make(map[uint64]rpc.Caller)
	for _, member := range cluster.ListGroup(n.config.Member.Group) {
		id := uint64(member.Number)
		if member.Standby {
			standby |= raftgroup.NewReplicaSet(id)
		}
		if member.Name != n.config.Name {
			peers[id], appendPeers[id] = n.peers.getClient(member, false), n.peers.getClient(member, true)
		}
	}
	return peers, appendPeers, standby
}

// preparePeers returns a function that gives the node's replica, if it has one, the peers in cluster. It fails if they
// include no quorum of the current voters.
func (n *node) preparePeers(cluster *config.Cluster) (apply func(), err error) {
	replica := n.role.Load().replica
	if replica == nil {
		return func() {}, nil
	}
	voters := replica.Status().Voters
	unlisted := voters
	for _, member := range cluster.ListGroup(n.config.Member.Group) {
		unlisted &^= raftgroup.NewReplicaSet(uint64(member.Number))
	}
	if unlisted != 0 && 2*unlisted.Count() >= voters.Count() {
		return nil, fmt.Errorf("the cluster file lacks the replicas %v of %s, whose voters are still %v; list them with standby = true until that has changed",
			unlisted, n.config.Member.Group, voters)
	}
	return func() {
		peers, appendPeers, standby := n.listRaftPeers(cluster)
		n.loop.Post(func() { replica.SetPeers(peers, appendPeers, standby) })
	}, nil
}

// describeVoterChange returns a warning while the voters of a replica are not those of its cluster file.
func describeVoterChange(status raftgroup.Status) (warnings []string) {
	if !status.Changing {
		return nil
	}
	text := fmt.Sprintf("the voters are changing from %v to %v", status.Voters, status.Target)
	if status.Awaited != 0 {
		text += fmt.Sprintf("; waiting until the replicas %v are ready and have reloaded the cluster file", status.Awaited)
	}
	return []string{text}
}
