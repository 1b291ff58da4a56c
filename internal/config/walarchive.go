package config

import (
	"cmp"
	"fmt"
	"io/fs"
	"net"
	"net/url"
	"slices"
	"strconv"
	"time"

	"github.com/minio/minio-go/v7/pkg/s3utils"
)

const defaultBucketRegion = "us-east-1"

// WALArchive is the store of the WAL archives of some Raft groups: a node if it has an address, or else a bucket.
type WALArchive struct {
	Machine
	// Groups, if empty, means all groups that no other entry names.
	Groups []string `toml:"groups,omitempty"`
	S3     Bucket   `toml:"s3,omitzero,inline"`
	// MaxLatency is that of a call, above which a group suspends the store. 0 means the default.
	MaxLatency Duration `toml:"max_latency,omitzero"`
}

// Bucket locates objects in S3-compatible storage.
type Bucket struct {
	Endpoint      string `toml:"endpoint"`
	Region        string `toml:"region,omitempty"`
	Bucket        string `toml:"bucket"`
	Prefix        string `toml:"prefix,omitempty"`
	AccessKeyID   string `toml:"access_key_id"`
	SecretKeyFile string `toml:"secret_key_file"`
}

// GetRegion returns the region, or its default.
func (b Bucket) GetRegion() string { return cmp.Or(b.Region, defaultBucketRegion) }

func (b Bucket) check(problems *checker, key string) {
	problems.requireURL(key+".endpoint", b.Endpoint, "http", "https")
	if endpoint, err := url.Parse(b.Endpoint); err == nil {
		problems.require(endpoint.Path == "", key+".endpoint", b.Endpoint, "a URL without a path")
	}
	problems.require(s3utils.CheckValidBucketName(b.Bucket) == nil, key+".bucket", b.Bucket, "a valid bucket name")
	problems.require(b.Prefix == "" || fs.ValidPath(b.Prefix), key+".prefix", b.Prefix, "a relative path without a final slash")
	problems.require(b.AccessKeyID != "", key+".access_key_id", "", "an access key ID")
	problems.require(b.SecretKeyFile != "", key+".secret_key_file", "", "a path")
}

// WALStore is where a group keeps its WAL archive. It is comparable.
type WALStore struct {
	// NodeName is empty for a bucket.
	NodeName   string
	Bucket     Bucket
	MaxLatency time.Duration
}

// FindWALArchive returns the store of a Raft group, if it has one.
func (c *Cluster) FindWALArchive(group string) (store WALStore, found bool) {
	index := slices.IndexFunc(c.WALArchives, func(archive WALArchive) bool { return slices.Contains(archive.Groups, group) })
	if index < 0 {
		index = slices.IndexFunc(c.WALArchives, func(archive WALArchive) bool { return len(archive.Groups) == 0 })
	}
	if index < 0 || group == "" {
		return WALStore{}, false
	}
	for _, member := range c.listWALArchiveNodes() {
		if member.Number == index+1 {
			return WALStore{NodeName: member.Name, MaxLatency: c.WALArchives[index].MaxLatency.Duration}, true
		}
	}
	return WALStore{Bucket: c.WALArchives[index].S3, MaxLatency: c.WALArchives[index].MaxLatency.Duration}, true
}

// listWALArchiveNodes omits buckets, which keep their position in the numbering.
func (c *Cluster) listWALArchiveNodes() []Member {
	var machines []Machine
	for _, archive := range c.WALArchives {
		machines = append(machines, archive.Machine)
	}
	members := listMembers(RoleWALArchive, string(RoleWALArchive), "", "wal_archives", machines)
	return slices.DeleteFunc(members, func(member Member) bool { return member.Address == "" })
}

// ListGroups returns the names of the Raft groups.
func (c *Cluster) ListGroups() (groups []string) {
	for _, replica := range c.listReplicas() {
		groups = append(groups, replica.Group)
	}
	return slices.Compact(groups)
}

func (c *Cluster) listReplicas() []Member {
	return slices.Concat(c.ListRole(RoleSequencer), c.ListRole(RoleShard))
}

// PlaceDefaultWALArchive completes a cluster file without the key wal_archives. It keeps the archives of previous, which
// may be nil. If there are none, it adds a node on the host of a reader or frontend that has the fewest replicas.
func (c *Cluster) PlaceDefaultWALArchive(previous *Cluster) error {
	if c.WALArchives == nil && previous != nil {
		c.WALArchives = slices.Clone(previous.WALArchives)
	}
	candidates := slices.Concat(c.Readers, c.Frontends)
	if c.WALArchives != nil || len(candidates) == 0 {
		return nil
	}
	neighbor := slices.MinFunc(candidates, func(a, b Machine) int { return cmp.Compare(c.CountReplicasOnHost(a), c.CountReplicasOnHost(b)) })
	usedPorts := map[int]bool{}
	for _, member := range c.ListMembers() {
		for _, address := range []string{member.Address, member.PublicListen, member.StatusListen} {
			usedPorts[parsePort(address)] = true
		}
	}
	port := parsePort(neighbor.Address)
	for usedPorts[port] || usedPorts[GetDefaultStatusPort(port)] {
		port++
	}
	c.WALArchives = []WALArchive{{Machine: Machine{Address: net.JoinHostPort(neighbor.GetHost(), strconv.Itoa(port))}}}
	if port > 65535 {
		return fmt.Errorf("no port above that of %s is unused: add wal_archives to the cluster file", neighbor.Address)
	}
	return nil
}

// parsePort returns 0 for an address without one.
func parsePort(address string) int {
	_, text, _ := net.SplitHostPort(address)
	port, _ := strconv.Atoi(text)
	return port
}

// GetDefaultStatusPort separates the status ports of nodes that share a machine.
func GetDefaultStatusPort(port int) int {
	const offset = 1000
	if port+offset > 65535 {
		return port - offset
	}
	return port + offset
}

// CountReplicasOnHost returns the number of replicas, of any group, on the host of machine.
func (c *Cluster) CountReplicasOnHost(machine Machine) (count int) {
	for _, replica := range c.listReplicas() {
		if normalizeHost(replica.GetHost()) == normalizeHost(machine.GetHost()) {
			count++
		}
	}
	return count
}

// maxArchiveLatency bounds max_latency. An order waits for about 25 appends in sequence.
const maxArchiveLatency = 700 * time.Millisecond

func checkWALArchives(problems *checker, c *Cluster) {
	groups := c.ListGroups()
	owners := map[string]string{} // the key of the entry of each group, and of the default entry under ""
	var retiredGroups []string    // An entry must keep its position, which names its node, and so needs a group.
	for _, ca := range c.ListCAs() {
		if ca.State == CARetired {
			retiredGroups = append(retiredGroups, ca.FormatName("sequencer"))
		}
	}
	for index, archive := range c.WALArchives {
		key := fmt.Sprintf("wal_archives[%d]", index+1)
		problems.require(archive.MaxLatency.Duration >= 0 && archive.MaxLatency.Duration <= maxArchiveLatency, key+".max_latency", archive.MaxLatency.String(),
			fmt.Sprintf("a positive duration of at most %v, because orders time out if each commit takes longer", maxArchiveLatency))
		switch isBucket := archive.S3 != (Bucket{}); {
		case isBucket && archive.Machine == Machine{}:
			archive.S3.check(problems, key+".s3")
		case isBucket || archive.Address == "":
			problems.add("%s: expected either address, for a node, or s3, for a bucket", key)
		}
		for _, group := range archive.Groups {
			problems.require(slices.Contains(groups, group) || slices.Contains(retiredGroups, group), key+".groups", group, `"sequencer" or a shard, such as "shard-1"`)
			problems.require(owners[group] == "", key+".groups", group, "a group that "+owners[group]+" does not name too")
			owners[group] = key
		}
		if len(archive.Groups) == 0 {
			problems.require(owners[""] == "", key+".groups", archive.Groups, "a list of groups, because "+owners[""]+" has all the others")
			owners[""] = key
		}
	}
	for _, group := range groups {
		if len(c.WALArchives) > 0 && owners[group] == "" && owners[""] == "" {
			problems.add("wal_archives: no entry stores the group %s; add it to the groups of one, or omit that key in one", group)
		}
	}
}
