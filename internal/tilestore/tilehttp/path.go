package tilehttp

import (
	"strings"

	"golang.org/x/mod/sumdb/tlog"

	"heliotrope.example/mtca/internal/tilestore"
)

const (
	// EntriesLevel is the Level of an entry bundle.
	EntriesLevel = -1
	maxLevel     = 63
)

// Tile names a tile or an entry bundle (tlog-tiles, "Merkle Tree" and "Log entries").
type Tile struct {
	Level int
	Index uint64
	Width int // 1 to tilestore.TileWidth
}

// The paths of package tlog differ only in the tile height and in the name of the entry level.
const (
	hashesPrefix, tlogHashesPrefix   = "/tile/", "tile/8/"
	entriesPrefix, tlogEntriesPrefix = "/tile/entries/", "tile/8/data/"
)

// Path returns the tile's path below a log's URL prefix, with a leading slash.
func (t Tile) Path() string {
	path := tlog.Tile{H: tilestore.TileHeight, L: t.Level, N: int64(t.Index), W: t.Width}.Path()
	if t.Level == EntriesLevel {
		return entriesPrefix + strings.TrimPrefix(path, tlogEntriesPrefix)
	}
	return hashesPrefix + strings.TrimPrefix(path, tlogHashesPrefix)
}

// ParsePath is the inverse of Path. It accepts only the canonical form.
func ParsePath(path string) (Tile, bool) {
	tlogPath := tlogHashesPrefix + strings.TrimPrefix(path, hashesPrefix)
	if rest, ok := strings.CutPrefix(path, entriesPrefix); ok {
		tlogPath = tlogEntriesPrefix + rest
	}
	parsed, err := tlog.ParseTilePath(tlogPath)
	tile := Tile{Level: parsed.L, Index: uint64(parsed.N), Width: parsed.W}
	return tile, err == nil && parsed.N >= 0 && tile.Level <= maxLevel && tile.Path() == path
}

// getStartIndex returns the index of the first entry that the tile spans.
func (t Tile) getStartIndex() uint64 {
	return t.Index << ((max(t.Level, 0) + 1) * tilestore.TileHeight)
}

// isInTree reports whether a tree of the given size has all hashes or entries of the tile.
func (t Tile) isInTree(size uint64) bool {
	count := size >> (max(t.Level, 0) * tilestore.TileHeight)
	return t.Index <= count/tilestore.TileWidth && uint64(t.Width) <= count-t.Index*tilestore.TileWidth
}
