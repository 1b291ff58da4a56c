package logclient

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"heliotrope.example/mtca/mtc"
	"heliotrope.example/mtca/verify"
)

// ErrCorrupt reports a tile or an entry that does not hash to the checkpoint's root.
var ErrCorrupt = errors.New("served data does not match the checkpoint")

// Tree reads the tree of one checkpoint, and returns only hashes and entries that
// it has authenticated against the checkpoint's root. It keeps the tiles that it
// needed for that, so it is meant for one task. It is safe for concurrent use.
type Tree struct {
	client     *Client
	checkpoint mtc.Checkpoint

	mutex sync.Mutex // held while tiles are loaded, so that each is fetched once
	// tiles is authenticated. If it is not empty, it contains every partial tile,
	// and the parent of each full tile in it.
	tiles tileSet
}

// NewTree returns the tree of a checkpoint that the caller has verified. The
// checkpoint may come from another server.
func (c *Client) NewTree(checkpoint mtc.Checkpoint) *Tree {
	return &Tree{client: c, checkpoint: checkpoint, tiles: tileSet{checkpoint.Size, map[mtc.Tile][]mtc.Hash{}}}
}

// FetchTree returns the tree of the server's current checkpoint. It requires only
// the CA's signature, because a mirror serves no other mirror's.
func (c *Client) FetchTree(ctx context.Context, policy *verify.Policy) (*Tree, error) {
	checkpoint, err := c.FetchCheckpoint(ctx)
	if err != nil {
		return nil, err
	}
	if _, err := policy.SelectByOrigin(checkpoint.Origin).CAVerifier().VerifyCheckpoint(checkpoint); err != nil {
		return nil, fmt.Errorf("%s: %w", c.url, err)
	}
	return c.NewTree(checkpoint.Checkpoint), nil
}

// Checkpoint returns the checkpoint that authenticates the tree.
func (t *Tree) Checkpoint() mtc.Checkpoint { return t.checkpoint }

// HashSubtrees returns the hashes of subtrees of the tree. It fetches the tiles
// for all of them concurrently.
func (t *Tree) HashSubtrees(ctx context.Context, subtrees ...mtc.Subtree) ([]mtc.Hash, error) {
	return t.computeHashes(ctx, func(r mtc.HashReader) (hashes []mtc.Hash, err error) {
		hashes = make([]mtc.Hash, len(subtrees))
		for i := 0; i < len(subtrees) && err == nil; i++ {
			hashes[i], err = mtc.HashSubtree(r, subtrees[i])
		}
		return hashes, err
	})
}

// ProveInclusion returns the inclusion proof of an entry in a subtree of the tree.
func (t *Tree) ProveInclusion(ctx context.Context, s mtc.Subtree, index uint64) ([]mtc.Hash, error) {
	return t.computeHashes(ctx, func(r mtc.HashReader) ([]mtc.Hash, error) { return mtc.ProveInclusion(r, s, index) })
}

// ProveConsistency returns the consistency proof of a subtree with the tree.
func (t *Tree) ProveConsistency(ctx context.Context, s mtc.Subtree) ([]mtc.Hash, error) {
	return t.computeHashes(ctx, func(r mtc.HashReader) ([]mtc.Hash, error) { return mtc.ProveConsistency(r, s, t.checkpoint.Size) })
}

// computeHashes calls compute twice: first to learn which tiles it reads, then with those tiles.
func (t *Tree) computeHashes(ctx context.Context, compute func(mtc.HashReader) ([]mtc.Hash, error)) ([]mtc.Hash, error) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	recorder := tileRecorder{t.tiles, tileSet{t.checkpoint.Size, map[mtc.Tile][]mtc.Hash{}}}
	if _, err := compute(recorder); err != nil {
		return nil, err
	}
	if len(t.tiles.hashes) == 0 {
		if _, err := mtc.HashSubtree(recorder, mtc.Subtree{End: t.checkpoint.Size}); err != nil {
			return nil, err
		}
	}
	if err := t.loadTiles(ctx, recorder.missing); err != nil {
		return nil, err
	}
	return compute(t.tiles)
}

// loadTiles fetches the tiles that are the keys of missing, authenticates them and adds them to t.tiles.
func (t *Tree) loadTiles(ctx context.Context, missing tileSet) error {
	// Parents come first.
	tiles := slices.SortedFunc(maps.Keys(missing.hashes), func(a, b mtc.Tile) int {
		return cmp.Or(cmp.Compare(b.Level, a.Level), cmp.Compare(a.Index, b.Index))
	})
	contents := make([][]mtc.Hash, len(tiles))
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxConcurrentRequests)
	for i, tile := range tiles {
		group.Go(func() (err error) {
			contents[i], err = t.client.fetchHashTile(ctx, tile)
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	for i, tile := range tiles {
		missing.hashes[tile] = contents[i]
	}
	if len(t.tiles.hashes) == 0 {
		if err := t.addPartialTiles(missing); err != nil {
			return err
		}
	}
	for i, tile := range tiles {
		if tile.Width == mtc.TileWidth {
			expected, err := t.tiles.ReadHash((tile.Level+1)*mtc.TileHeight, tile.Index)
			if err != nil {
				return err
			}
			if err := t.checkTileHash(tile, contents[i], expected); err != nil {
				return err
			}
			t.tiles.hashes[tile] = contents[i]
		}
	}
	return nil
}

// addPartialTiles authenticates the right edge of the tree: every hash of every
// partial tile contributes to the root.
func (t *Tree) addPartialTiles(fetched tileSet) error {
	root, err := mtc.HashSubtree(fetched, mtc.Subtree{End: t.checkpoint.Size})
	if err != nil {
		return err
	}
	if root != t.checkpoint.Root {
		return fmt.Errorf("%w: the partial tiles at %s give root %v for size %d, expected %v",
			ErrCorrupt, t.client.url, root, t.checkpoint.Size, t.checkpoint.Root)
	}
	for tile, hashes := range fetched.hashes {
		if tile.Width < mtc.TileWidth {
			t.tiles.hashes[tile] = hashes
		}
	}
	return nil
}

func (t *Tree) checkTileHash(tile mtc.Tile, hashes []mtc.Hash, expected mtc.Hash) error {
	if hash := mtc.HashLeaves(hashes); hash != expected {
		return fmt.Errorf("%w: %s%s has hash %v, expected %v", ErrCorrupt, t.client.url, tile.Path(), hash, expected)
	}
	return nil
}

// ReadEntry returns one entry. It reads the entry's whole bundle.
func (t *Tree) ReadEntry(ctx context.Context, index uint64) ([]byte, error) {
	if index >= t.checkpoint.Size {
		return nil, fmt.Errorf("index %d is outside the tree of size %d", index, t.checkpoint.Size)
	}
	entries, err := t.ReadBundle(ctx, index/mtc.TileWidth, new([]byte))
	if err != nil {
		return nil, err
	}
	return entries[index%mtc.TileWidth], nil
}

// ReadBundle returns the entries of the bundle with the given index, after it has
// checked that they hash to the bundle's level 0 tile and that tile to the root.
// The entries alias *buffer, which the next call with that buffer overwrites. The
// tile is requested together with the bundle, and is not kept.
func (t *Tree) ReadBundle(ctx context.Context, bundleIndex uint64, buffer *[]byte) ([][]byte, error) {
	tile, err := t.tiles.getTile(0, bundleIndex*mtc.TileWidth)
	if err != nil {
		return nil, err
	}
	var leafHashes []mtc.Hash
	var hashRequests errgroup.Group
	hashRequests.Go(func() (err error) {
		leafHashes, err = t.readLeafHashes(ctx, tile)
		return err
	})
	bundle := mtc.Tile{Level: mtc.EntriesLevel, Index: tile.Index, Width: tile.Width}
	entries, err := t.client.fetchBundle(ctx, bundle, buffer)
	if err = cmp.Or(hashRequests.Wait(), err); err != nil {
		return nil, err
	}
	for i, entry := range entries {
		if hash := mtc.HashLeaf(entry); hash != leafHashes[i] {
			return nil, fmt.Errorf("%w: entry %d in %s%s has hash %v, expected %v",
				ErrCorrupt, bundleIndex*mtc.TileWidth+uint64(i), t.client.url, bundle.Path(), hash, leafHashes[i])
		}
	}
	return entries, nil
}

// readLeafHashes returns an authenticated level 0 tile.
func (t *Tree) readLeafHashes(ctx context.Context, tile mtc.Tile) ([]mtc.Hash, error) {
	start := tile.Index * mtc.TileWidth
	expected, err := t.HashSubtrees(ctx, mtc.Subtree{Start: start, End: start + uint64(tile.Width)})
	if err != nil {
		return nil, err
	}
	leafHashes, err := t.client.fetchHashTile(ctx, tile)
	if err != nil {
		return nil, err
	}
	return leafHashes, t.checkTileHash(tile, leafHashes, expected[0])
}
