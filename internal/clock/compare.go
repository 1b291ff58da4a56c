package clock

import (
	"slices"
	"time"
)

const (
	// readTimeout bounds the round trip of a reading, whose error is at most half of it.
	readTimeout = 2 * time.Second
	// While the clock is not right or no peer responds, comparisons follow each other at a delay that grows between these bounds.
	minRetryDelay, maxRetryDelay = 20 * time.Millisecond, 500 * time.Millisecond
	optionalPeerTimeout          = 5 * time.Second
	// minAdoptedStep exceeds the jitter of an origin, so that Now does not go back between steps.
	minAdoptedStep = 50 * time.Millisecond
)

// round is one comparison. Each host has one vote, because its nodes share a clock.
type round struct {
	isPartial    bool // it reads only one peer
	hostCount    int  // of the peers that it reads
	pendingCount int
	hosts        []string // that have voted
	votes        []origin // parallel to hosts
}

// listVoters returns the peers on other hosts. A cluster with fewer than 3 hosts cannot outvote one, so there each node
// counts as a host.
func (c *Clock) listVoters() []Peer {
	peers := slices.Clone(c.config.ListPeers())
	remote := slices.DeleteFunc(slices.Clone(peers), func(peer Peer) bool { return peer.Host == c.config.Host })
	if countHosts(remote) >= 2 {
		return remote
	}
	for index := range peers {
		peers[index].Host = peers[index].Name
	}
	return peers
}

func countHosts(peers []Peer) int {
	hosts := make(map[string]bool)
	for _, peer := range peers {
		hosts[peer.Host] = true
	}
	return len(hosts)
}

func (c *Clock) compareWithAll() {
	c.notifyChange()
	c.startRound(c.listVoters(), false)
}

// compareWithOne takes the peers in turn. If one does not confirm the clock, all are read.
func (c *Clock) compareWithOne() {
	peers := c.listVoters()
	if !c.notifyChange() || len(peers) == 0 {
		c.startRound(peers, false)
		return
	}
	c.roundCount++
	c.startRound(peers[c.roundCount%len(peers):][:1], true)
}

// startRound abandons the round in progress.
func (c *Clock) startRound(peers []Peer, isPartial bool) {
	c.cancelTimer()
	started := &round{isPartial: isPartial, hostCount: countHosts(peers), pendingCount: len(peers)}
	c.round = started
	if len(peers) == 0 {
		c.evaluateRound()
	}
	loop := c.config.Loop
	for _, peer := range peers {
		sendTime := loop.Monotonic()
		peer.Read(readTimeout, func(reading time.Time, err error) {
			roundTrip := loop.Monotonic() - sendTime
			loop.Post(func() {
				if c.round != started {
					return
				}
				started.pendingCount--
				// A pause of this process delays the timeout too.
				if err == nil && roundTrip <= readTimeout && !slices.Contains(started.hosts, peer.Host) {
					started.hosts = append(started.hosts, peer.Host)
					started.votes = append(started.votes, origin(reading.UnixNano())-sendTime-roundTrip/2)
				}
				c.evaluateRound()
			})
		})
	}
}

// evaluateRound ends the round once the peers that have not responded cannot change its result.
func (c *Clock) evaluateRound() {
	current, next, system := c.round, *c.state.Load(), c.readSystemOrigin()
	tolerance := MaxOffset
	if next.isContradicted {
		tolerance /= 2 // A clock at the limit does not alternate between right and wrong.
	}
	// The majority is that of the hosts that respond, the node's own included. One clock is never enough.
	majority := max(2, (1+min(current.hostCount, len(current.votes)+current.pendingCount))/2+1)
	supporting := selectVotes(current.votes, system, tolerance)
	var median origin
	if len(current.votes) > 0 {
		median = findMedian(current.votes)
		next.offset, c.lastResponseTime = system-median, c.config.Loop.Monotonic()
	}
	switch {
	case 1+len(supporting) >= majority:
		next.offset = system - findMedian(supporting)
		next.adopt(system)
	case len(selectVotes(current.votes, median, MaxOffset)) >= majority && next.offset.Abs() > tolerance:
		next.isContradicted = true
		next.isAnchored = next.isAnchored && (next.anchor-median).Abs() <= tolerance
	case current.pendingCount > 0:
		return
	case current.isPartial:
		c.compareWithAll()
		return
	case len(current.votes) == 0 && c.trustsSystemClock(current):
		next.adopt(system)
	}
	c.state.Store(&next)
	c.round = nil
	c.scheduleRound(len(current.votes) > 0)
}

// selectVotes returns the votes that are within tolerance of candidate.
func selectVotes(votes []origin, candidate origin, tolerance time.Duration) []origin {
	return slices.DeleteFunc(slices.Clone(votes), func(vote origin) bool { return (vote - candidate).Abs() > tolerance })
}

func findMedian(votes []origin) origin { return slices.Sorted(slices.Values(votes))[len(votes)/2] }

// trustsSystemClock reports whether a round without votes is the best that the node can expect.
func (c *Clock) trustsSystemClock(finished *round) bool {
	if c.state.Load().isContradicted {
		return false
	}
	return c.config.PeersAreOptional &&
		(finished.hostCount == 0 || c.config.Loop.Monotonic()-c.lastResponseTime >= optionalPeerTimeout)
}

func (s *state) adopt(system origin) {
	if !s.isAnchored || (system-s.anchor).Abs() >= minAdoptedStep {
		s.anchor = system
	}
	s.isAnchored, s.isContradicted = true, false
}

func (c *Clock) scheduleRound(hasVotes bool) {
	if c.notifyChange() && hasVotes {
		c.retryDelay = 0
		c.cancelTimer = c.config.Loop.After(c.config.Interval, c.compareWithOne)
		return
	}
	c.retryDelay = min(max(c.retryDelay*3/2, minRetryDelay), maxRetryDelay)
	c.cancelTimer = c.config.Loop.After(c.retryDelay, c.compareWithAll)
}
