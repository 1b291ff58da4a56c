package logclient

import (
	"context"
	"errors"
	"fmt"
	"time"

	"heliotrope.example/mtca/internal/timeutil"
	"heliotrope.example/mtca/mtc"
)

// The attempts for one resource with Client.HasReplicas.
const (
	maxTileAttempts  = 8
	tileRetryTimeout = 20 * time.Second
	tileRetryDelay   = 20 * time.Millisecond
)

// tileSet is an mtc.HashReader over some tiles of a tree. It must contain every tile that is read.
type tileSet struct {
	treeSize uint64
	hashes   map[mtc.Tile][]mtc.Hash
}

// getTile returns the tile that contains a node of the tree.
func (s tileSet) getTile(level int, index uint64) (mtc.Tile, error) {
	if index >= s.treeSize>>level {
		return mtc.Tile{}, fmt.Errorf("node %d of level %d is outside the tree of size %d", index, level, s.treeSize)
	}
	tileLevel := level / mtc.TileHeight
	tileIndex := index << (level % mtc.TileHeight) / mtc.TileWidth
	width := min(s.treeSize>>(tileLevel*mtc.TileHeight)-tileIndex*mtc.TileWidth, mtc.TileWidth)
	return mtc.Tile{Level: tileLevel, Index: tileIndex, Width: int(width)}, nil
}

func (s tileSet) ReadHash(level int, index uint64) (mtc.Hash, error) {
	tile, err := s.getTile(level, index)
	if err != nil {
		return mtc.Hash{}, err
	}
	count := uint64(1) << (level % mtc.TileHeight)
	return mtc.HashLeaves(s.hashes[tile][index*count%mtc.TileWidth:][:count]), nil
}

// tileRecorder is an mtc.HashReader that returns zero hashes. It adds to missing
// the tiles that are read, and the ancestors that authenticate them.
type tileRecorder struct {
	loaded, missing tileSet
}

func (r tileRecorder) ReadHash(level int, index uint64) (mtc.Hash, error) {
	tile, err := r.loaded.getTile(level, index)
	if err != nil || r.loaded.hashes[tile] != nil {
		return mtc.Hash{}, err
	}
	r.missing.hashes[tile] = nil
	if tile.Width < mtc.TileWidth {
		return mtc.Hash{}, nil
	}
	return r.ReadHash((tile.Level+1)*mtc.TileHeight, tile.Index)
}

// fetchFromReplicas is fetch with the attempts of Client.HasReplicas.
func (c *Client) fetchFromReplicas(ctx context.Context, path string, sizeLimit int64, buffer []byte) ([]byte, error) {
	return tryReplicas(ctx, c, func() ([]byte, error) { return c.fetch(ctx, path, sizeLimit, buffer) }, func([]byte) bool { return false })
}

// tryReplicas calls fetch again while its error, or isBehind of its value, may be due to a lagging server. It returns the last result.
func tryReplicas[T any](ctx context.Context, c *Client, fetch func() (T, error), isBehind func(T) bool) (T, error) {
	for attempt, startTime := 1, time.Now(); ; attempt++ {
		value, err := fetch()
		_, hasDelay := errors.AsType[*retryError](err) // Each attempt would wait for it.
		mayLag := err == nil && isBehind(value) || errors.Is(err, ErrUnavailable) && !hasDelay || errors.Is(err, ErrNotFound) && !errors.Is(err, ErrPruned)
		if !c.HasReplicas || !mayLag || attempt == maxTileAttempts || time.Since(startTime) > tileRetryTimeout || timeutil.Sleep(ctx, tileRetryDelay) != nil {
			return value, err
		}
		c.httpClient.CloseIdleConnections() // A load balancer may choose the server once per connection.
	}
}

// fetchTile returns a tile and its served width. A server may delete a partial
// tile once the full tile exists (tlog-tiles, Partial Tiles).
func (c *Client) fetchTile(ctx context.Context, tile mtc.Tile, sizeLimit int64, buffer []byte) (data []byte, width int, err error) {
	data, err = c.fetchFromReplicas(ctx, tile.Path(), sizeLimit, buffer)
	if errors.Is(err, ErrNotFound) && tile.Width < mtc.TileWidth {
		full := mtc.Tile{Level: tile.Level, Index: tile.Index, Width: mtc.TileWidth}
		if data, fullErr := c.fetch(ctx, full.Path(), sizeLimit, buffer); fullErr == nil {
			return data, full.Width, nil
		}
	}
	return data, tile.Width, err
}

// fetchHashTile returns tile.Width unauthenticated hashes.
func (c *Client) fetchHashTile(ctx context.Context, tile mtc.Tile) ([]mtc.Hash, error) {
	data, width, err := c.fetchTile(ctx, tile, mtc.TileWidth*mtc.HashSize, nil)
	if err != nil {
		return nil, err
	}
	if len(data) != width*mtc.HashSize {
		return nil, fmt.Errorf("%w: %s%s has %d bytes, expected %d", ErrCorrupt, c.url, tile.Path(), len(data), width*mtc.HashSize)
	}
	return mtc.AppendHashes(nil, data)[:tile.Width], nil
}

// fetchBundle returns tile.Width unauthenticated entries, which alias *buffer.
func (c *Client) fetchBundle(ctx context.Context, tile mtc.Tile, buffer *[]byte) ([][]byte, error) {
	data, width, err := c.fetchTile(ctx, tile, mtc.TileWidth*(2+mtc.MaxEntrySize), *buffer)
	if err != nil {
		return nil, err
	}
	*buffer = data
	entries, err := mtc.ParseBundle(data, width)
	if err != nil {
		return nil, fmt.Errorf("%w: %s%s: %w", ErrCorrupt, c.url, tile.Path(), err)
	}
	return entries[:tile.Width], nil
}
