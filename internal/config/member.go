package config

import (
	"fmt"
	"slices"
	"strings"

	"heliotrope.example/mtca/internal/api/nodeapi"
)

// Role is the value of the key role in a node file.
type Role = nodeapi.Role

// The values of Role.
const (
	RoleFrontend    = nodeapi.RoleFrontend
	RoleShard       = nodeapi.RoleShard
	RoleSequencer   = nodeapi.RoleSequencer
	RoleReader      = nodeapi.RoleReader
	RolePerspective = nodeapi.RolePerspective
	RoleWALArchive  = nodeapi.RoleWALArchive
	RoleMirror      = nodeapi.RoleMirror
)

// maxListLength bounds the numbers of frontends, shards and readers.
const maxListLength = 1024

// Member is one node of a cluster. Everything but Machine follows from its position in the cluster file.
type Member struct {
	Machine
	Name       string // "frontend-1", "shard-2-3", "sequencer-1", "ca-2-reader-1", ...
	Role       Role
	Group      string // the Raft group, "shard-2" or "sequencer"; empty for other roles
	Number     int    // position in its list or Raft group, from 1; the Raft ID of a replica
	ShardIndex int    // position of a shard's group, from 0
	CAIndex    int    // of a sequencer replica or reader

	key string // location in the cluster file, for errors
}

func listMembers(role Role, prefix, group, key string, machines []Machine) []Member {
	members := make([]Member, len(machines))
	for index, machine := range machines {
		members[index] = Member{
			Machine: machine, Name: fmt.Sprintf("%s-%d", prefix, index+1), Role: role, Group: group,
			Number: index + 1, key: fmt.Sprintf("%s[%d]", key, index+1),
		}
	}
	return members
}

// GetReplicaGroup returns the Raft group of the replica called name.
func GetReplicaGroup(name string) string { return name[:max(0, strings.LastIndexByte(name, '-'))] }

// ListShardReplicas returns the replicas of the shard with the index shardIndex.
func (c *Cluster) ListShardReplicas(shardIndex int) []Member {
	group := fmt.Sprintf("shard-%d", shardIndex+1)
	members := listMembers(RoleShard, group, group, fmt.Sprintf("shards[%d].replicas", shardIndex+1), c.Shards[shardIndex].Replicas)
	for index := range members {
		members[index].ShardIndex = shardIndex
	}
	return members
}

// ListRole returns the nodes of role, of all CAs, in the order of the cluster file. It omits other operators' mirrors.
func (c *Cluster) ListRole(role Role) []Member {
	var members []Member
	switch role {
	case RoleFrontend:
		return listMembers(role, "frontend", "", "frontends", c.Frontends)
	case RoleSequencer:
		for _, ca := range c.ListCAs() {
			members = append(members, ca.ListReplicas()...)
		}
	case RoleReader:
		for _, ca := range c.ListCAs() {
			members = append(members, ca.ListReaders()...)
		}
	case RolePerspective:
		var machines []Machine
		for _, perspective := range c.Perspectives {
			machines = append(machines, perspective.Machine)
		}
		return listMembers(role, "perspective", "", "perspectives", machines)
	case RoleWALArchive:
		return c.listWALArchiveNodes()
	case RoleShard:
		for shardIndex := range c.Shards {
			members = append(members, c.ListShardReplicas(shardIndex)...)
		}
	case RoleMirror:
		var machines []Machine
		for _, mirror := range c.Mirrors {
			machines = append(machines, Machine{PublicListen: mirror.PublicListen, StatusListen: mirror.StatusListen})
		}
		members = slices.DeleteFunc(listMembers(role, "mirror", "", "mirrors", machines),
			func(member Member) bool { return member.PublicListen == "" })
	}
	return members
}

// ListMembers returns all nodes that the CA's operator runs.
func (c *Cluster) ListMembers() []Member {
	return slices.Concat(c.ListRole(RoleSequencer), c.ListRole(RoleShard), c.ListRole(RoleFrontend),
		c.ListRole(RoleReader), c.ListRole(RolePerspective), c.ListRole(RoleMirror), c.ListRole(RoleWALArchive))
}

// FindMember returns the node called name.
func (c *Cluster) FindMember(name string) (Member, bool) {
	for _, member := range c.ListMembers() {
		if member.Name == name {
			return member, true
		}
	}
	return Member{}, false
}

func checkMembers(problems *checker, c *Cluster) {
	requireRange(problems, "number of frontends", len(c.Frontends), 1, maxListLength)
	requireRange(problems, "number of shards", len(c.Shards), 1, maxListLength)
	for _, group := range c.listRaftGroups() {
		group.check(problems)
	}
	for index, shard := range c.Shards {
		problems.require(shard.Standby == (index >= max(1, c.CountOrderShards())), fmt.Sprintf("shards[%d].standby", index+1),
			shard.Standby, "standby shards at the end of the list, after at least one other")
	}
	owners := map[string]string{}
	for _, member := range c.ListMembers() {
		member.check(problems)
		if owner, found := owners[strings.ToLower(member.Address)]; found && member.Address != "" {
			problems.add("%s.address = %q: %s has the same address", member.key, member.Address, owner)
		}
		owners[strings.ToLower(member.Address)] = member.Name
	}
}

func (m Member) check(problems *checker) {
	if m.Role != RoleMirror {
		problems.requireAddress(m.key+".address", m.Address)
	}
	if m.StatusListen != "" {
		problems.requireListenAddress(m.key+".status_listen", m.StatusListen)
	}
	if m.PublicListen != "" {
		problems.require(m.Role.HasPublicListener(), m.key+".public_listen", m.PublicListen, "no value for the role "+string(m.Role))
		problems.requireListenAddress(m.key+".public_listen", m.PublicListen)
	}
}

// GetHost returns the host of the machine's address.
func (m Machine) GetHost() string {
	host, _ := splitAddress(m.Address)
	return host
}
