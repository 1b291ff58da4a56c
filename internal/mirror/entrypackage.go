package mirror

import (
	"bytes"
	"sync"

	"heliotrope.example/mtca/internal/api/mirrorapi"
	"heliotrope.example/mtca/internal/tilestore"
	"heliotrope.example/mtca/mtc"
)

// chunk is the unit in which uploads allocate memory for entries. The largest entry fits.
type chunk [tilestore.MaxEntrySize + 1]byte

// chunkPool keeps uploads from producing garbage. A few kilobytes of gzip expand to a package of 16 MiB, so
// garbage would grow with the number of cores, whatever the bound on the memory in use.
var chunkPool = sync.Pool{New: func() any { return new(chunk) }}

// entryPackage is a package that is not yet authenticated. Its memory is charged to share until release.
type entryPackage struct {
	mirrorapi.PackageRange
	entries [][]byte // in chunks
	proof   []mtc.Hash
	// compressedBundle, if not nil, is a gzip member that contains exactly the 256 entries.
	compressedBundle []byte

	// hashEntries sets these. root is the hash of Subtree, unless that begins before the package.
	leafHashes []mtc.Hash
	root       mtc.Hash

	share  *requestShare
	chunks []*chunk
	unused []byte // the end of the last chunk
	size   int    // of the encoded entries
}

func (p *entryPackage) allocateEntry(size int) []byte {
	if size > len(p.unused) {
		p.share.addMemory(len(chunk{}))
		added := chunkPool.Get().(*chunk)
		p.chunks = append(p.chunks, added)
		p.unused = added[:]
	}
	entry := p.unused[:size:size]
	p.unused = p.unused[size:]
	p.size += 2 + size
	return entry
}

// keepMember sets compressedBundle to a copy of member, which may be nil. Anyone can upload, and monitors receive
// these bytes: they may carry no optional header field, and must be smaller than the entries.
func (p *entryPackage) keepMember(member []byte) {
	const flagsOffset = 3
	if member != nil && member[flagsOffset] == 0 && len(member) < p.size {
		p.share.addMemory(len(member))
		p.compressedBundle = bytes.Clone(member)
	}
}

func (p *entryPackage) hashEntries() {
	p.leafHashes = tilestore.HashEntries(p.entries)
	if p.FirstIndex == p.Subtree.Start {
		p.root = mtc.HashLeaves(p.leafHashes)
	}
}

// release ends the use of the package. Nothing may refer to its entries afterwards.
func (p *entryPackage) release() {
	for _, used := range p.chunks {
		chunkPool.Put(used)
	}
	p.share.addMemory(-len(p.chunks)*len(chunk{}) - len(p.compressedBundle))
	*p = entryPackage{}
}
