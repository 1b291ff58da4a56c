package admission

import (
	"container/list"
	"sync"
)

// Pool bounds a resource that can be taken back, such as connections or their buffers. One client may use
// all of it; above the capacity the largest client loses its holdings. It is safe for concurrent use.
type Pool[T any] struct {
	capacity int64
	mutex    sync.Mutex
	root     *node
	ranking  Ranking[T] // zero unless from NewRankedPool
}

// Holding is the part of a Pool that one owner, such as a connection, uses. Its size is initially 0.
type Holding[T any] struct {
	Client Client
	Owner  T

	// The pool's mutex guards these fields. account and element are nil while size is 0.
	size    int64
	account *node
	element *list.Element
	evicted bool
}

// NewPool returns an empty pool.
func NewPool[T any](capacity int64) *Pool[T] {
	return &Pool[T]{capacity: capacity, root: newNode(0, nil)}
}

// Resize sets the size of holding, and 0 releases it. While the pool exceeds its capacity, it evicts the least
// recently resized holding of the largest client, which may be holding itself. The caller must free the
// resources of the returned owners. An evicted holding keeps the size 0.
func (p *Pool[T]) Resize(holding *Holding[T], size int64) (evicted []T) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if !holding.evicted {
		p.setSize(holding, size)
	}
	for p.root.size > p.capacity {
		victim := p.findVictim()
		p.setSize(victim, 0)
		victim.evicted, evicted = true, append(evicted, victim.Owner)
	}
	return evicted
}

func (p *Pool[T]) setSize(holding *Holding[T], size int64) {
	account := holding.account
	switch {
	case account == nil && size == 0:
		return
	case account == nil:
		network, _ := p.root.getChild(holding.Client.Network)
		account, _ = network.getChild(holding.Client.Account)
		holding.account, holding.element = account, account.items.PushBack(holding)
	case size == 0:
		account.items.Remove(holding.element)
		holding.account, holding.element = nil, nil
	default:
		account.items.MoveToBack(holding.element)
	}
	account.addSize(size - holding.size)
	holding.size = size
}
