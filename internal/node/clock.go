package node

import (
	"cmp"
	"errors"
	"hash/fnv"
	"net/url"
	"slices"
	"strings"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"heliotrope.example/mtca/internal/api/nodeapi"
	"heliotrope.example/mtca/internal/clock"
	"heliotrope.example/mtca/internal/config"
	"heliotrope.example/mtca/internal/node/liveconfig"
)

// A mirror compares less often, because its peers belong to other operators.
const clockInterval, mirrorClockInterval = 2 * time.Second, 10 * time.Second

// startClock makes n.loop tell the time that the node's peers have confirmed.
func (n *node) startClock() {
	settings := clock.Config{
		Loop: n.loop, ReadSystemClock: time.Now, Host: strings.ToLower(n.config.Member.GetHost()), ListPeers: n.listClockPeers,
		Interval: clockInterval, PeersAreOptional: n.config.Role == config.RolePerspective || n.config.Role == config.RoleWALArchive, Logger: n.logger,
		OnChange: func(error) { n.reportClock() },
	}
	if n.config.Mirror != nil {
		var keys *liveconfig.Keys
		var peers []clock.Peer
		settings.ListPeers = func() []clock.Peer {
			if current := n.live.CurrentKeys(); current != keys {
				keys, peers = current, listMirrorClockPeers(current.MirroredCAs)
			}
			return peers
		}
		settings.Interval, settings.PeersAreOptional = mirrorClockInterval, true
	}
	var confirmed *clock.Clock
	n.loop.Run(func() {
		confirmed = clock.Start(settings)
		n.loop.Clock = confirmed
		n.network.Membership.SetClock(confirmed.Now) // before the first comparison opens connections
	})
	confirmed.Serve(n.network.Mux)

	labels := prometheus.Labels{"node": n.config.Name}
	promauto.With(n.registry).NewGaugeFunc(prometheus.GaugeOpts{
		Name: "mtca_node_clock_offset_seconds", Help: "The system clock minus those of the peers.", ConstLabels: labels,
	}, func() float64 { return confirmed.Offset().Seconds() })
}

// reportClock tells the role whether the clock is right. It runs on the loop.
func (n *node) reportClock() {
	if started := n.role.Load(); started != nil && started.ReportClock != nil {
		started.ReportClock(n.loop.CheckClock())
	}
}

// applyClockStatus makes status not ready unless the clock is right. A node that has merely not heard from its peers
// keeps the reason of its role, which says more.
func (n *node) applyClockStatus(status *nodeapi.RoleStatus) {
	if err := n.loop.CheckClock(); err != nil && (status.Ready || errors.Is(err, clock.ErrWrong)) {
		status.Ready, status.Reason = false, err.Error()
	}
}

// listClockPeers returns at most 6 nodes and 5 for each active CA, however large the cluster is: the sequencers, without which nothing is
// issued, the node's own group, and one node of each other role.
func (n *node) listClockPeers() (peers []clock.Peer) {
	cluster := n.live.Current().Cluster
	members := cluster.ListRole(config.RoleSequencer)
	if n.config.Role == config.RoleShard {
		members = append(members, cluster.ListShardReplicas(n.config.Member.ShardIndex)...)
	}
	nameHash := fnv.New32a()
	nameHash.Write([]byte(n.config.Name))
	selectOne := func(candidates []config.Member) {
		candidates = slices.DeleteFunc(slices.Clone(candidates), func(member config.Member) bool { return member.Name == n.config.Name })
		if len(candidates) > 0 {
			members = append(members, candidates[nameHash.Sum32()%uint32(len(candidates))])
		}
	}
	selectOne(cluster.ListRole(config.RoleReader))
	selectOne(cluster.ListRole(config.RoleFrontend))
	if n.config.Role != config.RoleShard {
		selectOne(cluster.ListRole(config.RoleShard))
	}
	for _, member := range members {
		if member.Name != n.config.Name {
			peers = append(peers, clock.Peer{Name: member.Name, Host: strings.ToLower(member.GetHost()), Read: clock.NewReader(n.network.GetCaller(member))})
		}
	}
	return peers
}

// listMirrorClockPeers returns the servers of the mirrored CAs and of the other mirrors. Among several CAs, the servers
// of each share a vote, so that no CA stops the cosigning for another.
func listMirrorClockPeers(cas []config.AcceptedCA) (peers []clock.Peer) {
	for _, ca := range cas {
		var caHost string
		for index, prefix := range slices.Concat(ca.URLs, ca.PeerURLs) {
			parsed, err := url.Parse(prefix)
			if err == nil && !slices.ContainsFunc(peers, func(peer clock.Peer) bool { return peer.Name == parsed.Host }) {
				host := parsed.Hostname()
				if len(cas) > 1 && index < len(ca.URLs) {
					caHost = cmp.Or(caHost, host)
					host = caHost
				}
				peers = append(peers, clock.Peer{Name: parsed.Host, Host: host, Read: clock.NewHTTPReader(parsed.JoinPath("/"), nil)})
			}
		}
	}
	return peers
}
