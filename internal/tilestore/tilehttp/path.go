package tilehttp

import (
	"strings"

	"golang.org/x/mod/sumdb/tlog"

	"heliotrope.example/mtca/mtc"
)

const maxLevel = 63

// ParsePath is the inverse of mtc.Tile.Path. It accepts only the canonical form.
func ParsePath(path string) (mtc.Tile, bool) {
	// The paths of package tlog differ only in the tile height and in the name of the entry level.
	parsed, err := tlog.ParseTilePath("tile/8/" + strings.Replace(strings.TrimPrefix(path, "/tile/"), "entries/", "data/", 1))
	tile := mtc.Tile{Level: parsed.L, Index: uint64(parsed.N), Width: parsed.W}
	return tile, err == nil && parsed.N >= 0 && tile.Level <= maxLevel && tile.Path() == path
}

// getStartIndex returns the index of the first entry that tile spans.
func getStartIndex(tile mtc.Tile) uint64 {
	return tile.Index << ((max(tile.Level, 0) + 1) * mtc.TileHeight)
}

// IsInTree reports whether a tree of the given size has all hashes or entries of tile.
func IsInTree(tile mtc.Tile, size uint64) bool {
	count := size >> (max(tile.Level, 0) * mtc.TileHeight)
	return tile.Index <= count/mtc.TileWidth && uint64(tile.Width) <= count-tile.Index*mtc.TileWidth
}
