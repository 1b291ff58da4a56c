package tilestore

import (
	"math/bits"
	"slices"
	"sync/atomic"

	"heliotrope.example/mtca/mtc"
)

// suffixCacheBits gives slots for the larger peaks of a week of hourly landmarks. A suffix has at
// most 48 hashes, so the cache stays under 7 MB; it typically takes 0.5 MB.
const suffixCacheBits = 12

// peak names one of the largest perfect subtrees that partition a subtree, each of another height.
// The inclusion proofs of a peak's leaves differ only in their first height hashes.
type peak struct {
	subtree mtc.Subtree
	height  int
}

// locatePeak returns the peak that contains index, if subtree contains it.
func locatePeak(subtree mtc.Subtree, index uint64) peak {
	return peak{subtree, bits.Len64((index-subtree.Start)^subtree.Size()) - 1}
}

// suffixCache contains the hashes that the inclusion proofs of a peak share, which never change. It is
// direct-mapped: a peak displaces the one in its slot.
type suffixCache [1 << suffixCacheBits]atomic.Pointer[cachedSuffix]

type cachedSuffix struct {
	peak   peak
	hashes []mtc.Hash
}

func (c *suffixCache) getSlot(p peak) *atomic.Pointer[cachedSuffix] {
	const multiplier = 0x9e3779b97f4a7c15 // Fibonacci hashing: 2^64 divided by the golden ratio
	return &c[(p.subtree.End<<6+uint64(p.height))*multiplier>>(64-suffixCacheBits)]
}

// get returns hashes that the caller must not modify.
func (c *suffixCache) get(p peak) (hashes []mtc.Hash, found bool) {
	if cached := c.getSlot(p).Load(); cached != nil && cached.peak == p {
		return cached.hashes, true
	}
	return nil, false
}

func (c *suffixCache) put(p peak, hashes []mtc.Hash) {
	c.getSlot(p).Store(&cachedSuffix{p, slices.Clone(hashes)})
}
