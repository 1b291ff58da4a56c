package revocation

import (
	"slices"
	"time"

	"heliotrope.example/mtca/internal/api/sequencerapi"
	"heliotrope.example/mtca/internal/sequencer/state"
)

// documentSet is the signed documents of one state.CRLRecord.
type documentSet struct {
	state.CRLRecord
	scope     state.RevocationScope
	documents [][]byte

	readerCount int           // that have read the first part of a document, but not the last
	lastUseTime time.Duration // of the last read, or of the set's replacement
}

// transferCache contains the current set of documents, and the superseded ones that a reader may still be copying. So a
// slow reader completes its copy, however many sets follow.
type transferCache struct {
	partBytes int
	// idleTimeout is how long a superseded set is kept after its last use.
	idleTimeout time.Duration
	// keepsUnreadSets is for readers that learn the number of a set before they start to read it.
	keepsUnreadSets bool

	current    documentSet // zero until the first is signed
	superseded []*documentSet
}

// publish makes set the current one.
func (c *transferCache) publish(set documentSet, now time.Duration) {
	replaced := c.current
	if c.keepsUnreadSets {
		replaced.lastUseTime = now
	}
	c.current = set
	c.superseded = append(c.superseded, &replaced)
	c.dropUnusedSets(now)
}

// readPart returns the bytes from offset of the document with index in the set with number, or nil if there is no such document.
func (c *transferCache) readPart(number uint64, index int, offset uint64, now time.Duration) *sequencerapi.CRLReply {
	set := &c.current
	if i := slices.IndexFunc(c.superseded, func(other *documentSet) bool { return other.Number == number }); i >= 0 {
		set = c.superseded[i]
	}
	if set.Number != number || index >= len(set.documents) {
		return nil
	}
	document := set.documents[index]
	remainder := document[min(offset, uint64(len(document))):]
	set.lastUseTime = now
	if offset == 0 {
		set.readerCount++
	}
	if len(remainder) <= c.partBytes {
		set.readerCount--
	}
	c.dropUnusedSets(now)
	return &sequencerapi.CRLReply{Size: uint64(len(document)), Data: remainder[:min(len(remainder), c.partBytes)]}
}

func (c *transferCache) dropUnusedSets(now time.Duration) {
	c.superseded = slices.DeleteFunc(c.superseded, func(set *documentSet) bool {
		return now-set.lastUseTime > c.idleTimeout || set.readerCount <= 0 && !c.keepsUnreadSets
	})
}
