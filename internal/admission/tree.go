package admission

import (
	"container/heap"
	"container/list"
)

// The heaps of a node's children.
const (
	bySize = iota
	byTurn // only in a Queue
)

// node is the root, a network or an account. It exists only while it has items.
type node struct {
	key      uint64
	parent   *node
	children map[uint64]*node
	heaps    [2]nodeHeap
	indexes  [2]int    // in the heaps of parent
	items    list.List // of an account, oldest first
	size     int64     // of all items below

	// The node's next item is due at the virtual time turn of parent, which assumes that it costs turnCost.
	turn, turnCost int64
	virtualTime    int64 // the latest turn of a child that was served
}

func newNode(key uint64, parent *node) *node {
	return &node{key: key, parent: parent, heaps: [2]nodeHeap{{order: bySize}, {order: byTurn}}}
}

// getChild adds the child with key if it is missing.
func (n *node) getChild(key uint64) (child *node, isNew bool) {
	if child = n.children[key]; child != nil {
		return child, false
	}
	if n.children == nil {
		n.children = make(map[uint64]*node)
	}
	child = newNode(key, n)
	n.children[key] = child
	heap.Push(&n.heaps[bySize], child)
	heap.Push(&n.heaps[byTurn], child)
	return child, true
}

// getFirst returns the largest child, or the one whose turn is next.
func (n *node) getFirst(order int) *node { return n.heaps[order].nodes[0] }

// addSize changes the size of an account and its ancestors, and deletes the nodes that have no items left.
func (n *node) addSize(change int64) {
	for n.size += change; n.parent != nil; n.size += change {
		if parent := n.parent; n.isEmpty() {
			delete(parent.children, n.key)
			heap.Remove(&parent.heaps[bySize], n.indexes[bySize])
			heap.Remove(&parent.heaps[byTurn], n.indexes[byTurn])
		} else {
			heap.Fix(&parent.heaps[bySize], n.indexes[bySize])
		}
		n = n.parent
	}
}

func (n *node) isEmpty() bool { return n.items.Len() == 0 && len(n.children) == 0 }

// getSize returns 0 for a missing node.
func (n *node) getSize() int64 {
	if n == nil {
		return 0
	}
	return n.size
}

// findLargerAccount returns the account that must give up an item so that client can add size: the
// largest one of the largest network, or else of the client's own. It returns nil if client would be as large.
func (n *node) findLargerAccount(client Client, size int64) *node {
	own := n.children[client.Network]
	if len(n.children) > 0 && n.getFirst(bySize).size > own.getSize()+size {
		return n.getFirst(bySize).getFirst(bySize)
	}
	if own != nil && own.getFirst(bySize).size > own.children[client.Account].getSize()+size {
		return own.getFirst(bySize)
	}
	return nil
}

// nodeHeap implements heap.Interface.
type nodeHeap struct {
	order int
	nodes []*node
}

func (h *nodeHeap) Len() int { return len(h.nodes) }

func (h *nodeHeap) Less(i, j int) bool {
	if h.order == bySize {
		return h.nodes[i].size > h.nodes[j].size
	}
	return h.nodes[i].turn < h.nodes[j].turn
}

func (h *nodeHeap) Swap(i, j int) {
	h.nodes[i], h.nodes[j] = h.nodes[j], h.nodes[i]
	h.nodes[i].indexes[h.order], h.nodes[j].indexes[h.order] = i, j
}

func (h *nodeHeap) Push(added any) {
	added.(*node).indexes[h.order] = len(h.nodes)
	h.nodes = append(h.nodes, added.(*node))
}

func (h *nodeHeap) Pop() any {
	last := len(h.nodes) - 1
	h.nodes[last], h.nodes = nil, h.nodes[:last]
	return nil
}
