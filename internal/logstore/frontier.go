package logstore

import (
	"fmt"
	"math/bits"

	"heliotrope.example/mtca/internal/api/sequencerapi"
	"heliotrope.example/mtca/internal/tilestore"
	"heliotrope.example/mtca/mtc"
)

// Frontier is enough of a tree to verify the entries that follow it.
type Frontier struct {
	Size uint64
	// Hashes has the root of one perfect subtree for each bit that is set in Size, from the lowest.
	Hashes []mtc.Hash
}

// ReadFrontier returns Frontier.Hashes of the first size entries.
func (l *Log) ReadFrontier(size uint64) (hashes []mtc.Hash, err error) {
	for ; size > 0; size &= size - 1 {
		hash, err := l.Tiles.HashSubtree(mtc.Subtree{Start: size & (size - 1), End: size})
		if err != nil {
			return nil, err
		}
		hashes = append(hashes, hash)
	}
	return hashes, nil
}

// ReadHash implements mtc.HashReader.
func (f Frontier) ReadHash(level int, index uint64) (mtc.Hash, error) {
	position := bits.OnesCount64(f.Size & (1<<level - 1))
	if index%2 == 1 || index+1 != f.Size>>level || position >= len(f.Hashes) {
		return mtc.Hash{}, fmt.Errorf("the frontier of size %d is missing node %d of level %d", f.Size, index, level)
	}
	return f.Hashes[position], nil
}

// VerifyEntries returns the entries of reply. Unless they lead from f to the target's root, the error is tilestore.ErrConflict.
func (f Frontier) VerifyEntries(reply *sequencerapi.EntriesReply, target Target) (entries [][]byte, err error) {
	for _, tile := range reply.Tiles {
		decoded, err := decodeTile(tile)
		if err != nil {
			return nil, err
		}
		entries = append(entries, decoded...)
	}
	extended := extendedTree{stored: f, storedSize: f.Size, leafHashes: tilestore.HashEntries(entries)}
	return entries, extended.verifyConsistency(target.Size, target.Root, reply.Proof)
}

func decodeTile(tile sequencerapi.EntryTile) ([][]byte, error) {
	if len(tile.Bundle) == 0 {
		return tile.Entries, nil
	}
	return tilestore.DecodeBundle(tile.Bundle)
}
