package admission

import "math/rand/v2"

// sampleSize is the number of holdings that a ranked Pool compares. It keeps an eviction independent of the pool's size.
const sampleSize = 32

// Ranking replaces the order in which a Pool evicts, for owners that are used without being resized.
type Ranking[T any] struct {
	// GetRank is called with the pool's mutex held. Of the sampled holdings, the lowest rank is evicted.
	GetRank func(T) int64
	// SmallSize is what an ordinary client has. While no network has more, only the rank counts. Otherwise
	// many addresses with one holding each would displace a client that has two.
	SmallSize int64
}

// NewRankedPool returns an empty pool that evicts by ranking.
func NewRankedPool[T any](capacity int64, ranking Ranking[T]) *Pool[T] {
	pool := NewPool[T](capacity)
	pool.ranking = ranking
	return pool
}

// Usage is the state of a Pool as one client sees it.
type Usage struct {
	IsFull bool
	// OwnSize is what the client's network has, and LargestSize what the largest does.
	OwnSize, LargestSize int64
}

// GetUsage takes constant time.
func (p *Pool[T]) GetUsage(client Client) (usage Usage) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.root.size > 0 {
		usage = Usage{p.root.size >= p.capacity, p.root.children[client.Network].getSize(), p.root.getFirst(bySize).size}
	}
	return usage
}

// FindCandidates returns the owner that a ranked pool would evict, and the one with the lowest rank in a sample of all
// networks. It evicts nothing, and reports false if the pool is not full.
func (p *Pool[T]) FindCandidates() (victim, lowest T, isFull bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.root.size < p.capacity {
		return victim, lowest, false
	}
	return p.findVictim().Owner, p.findLowestRank(p.root.sampleAccount).Owner, true
}

// findVictim requires a pool that is not empty.
func (p *Pool[T]) findVictim() *Holding[T] {
	largest := p.root.getFirst(bySize)
	switch {
	case p.ranking.GetRank == nil:
		return largest.getFirst(bySize).items.Front().Value.(*Holding[T])
	case largest.size <= p.ranking.SmallSize:
		return p.findLowestRank(p.root.sampleAccount)
	}
	return p.findLowestRank(func() *node { return largest.getFirst(bySize) })
}

// findLowestRank samples the first holding of each selected account and moves it to the end, so that successive
// samples cover all holdings.
func (p *Pool[T]) findLowestRank(selectAccount func() *node) (lowest *Holding[T]) {
	var lowestRank int64
	for range sampleSize {
		items := &selectAccount().items
		holding := items.Front().Value.(*Holding[T])
		items.MoveToBack(holding.element)
		if rank := p.ranking.GetRank(holding.Owner); lowest == nil || rank < lowestRank {
			lowest, lowestRank = holding, rank
		}
	}
	return lowest
}

// sampleAccount returns the largest account of a random network of the root n.
func (n *node) sampleAccount() *node {
	networks := n.heaps[bySize].nodes
	return networks[rand.IntN(len(networks))].getFirst(bySize)
}
