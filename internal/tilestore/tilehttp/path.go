package tilehttp

import (
	"strconv"
	"strings"

	"heliotrope.example/mtca/mtc"
)

const (
	maxLevel = 63
	// maxIndexElements gives indexes below 10^18, beyond every tree.
	maxIndexElements = 6
)

// ParsePath is the inverse of mtc.Tile.Path. It accepts only the canonical form (tlog-tiles, "Merkle Tree").
func ParsePath(path string) (mtc.Tile, bool) {
	path, hasPrefix := strings.CutPrefix(path, "/tile/")
	path, widthField, isPartial := strings.Cut(path, ".p/")
	levelField, indexField, _ := strings.Cut(path, "/")
	index, isIndex := parseIndex(indexField)
	tile, ok := mtc.Tile{Level: mtc.EntriesLevel, Index: index, Width: mtc.TileWidth}, hasPrefix && isIndex
	if levelField != "entries" {
		level, err := mtc.ParseDecimal(levelField)
		tile.Level, ok = int(level), ok && err == nil && level <= maxLevel
	}
	if isPartial {
		width, err := mtc.ParseDecimal(widthField)
		tile.Width, ok = int(width), ok && err == nil && width > 0 && width < mtc.TileWidth
	}
	return tile, ok
}

// parseIndex decodes elements of three digits, such as "x001/x234/067".
func parseIndex(path string) (index uint64, ok bool) {
	for range maxIndexElements {
		element, rest, hasRest := strings.Cut(path, "/")
		digits, hasMark := strings.CutPrefix(element, "x")
		value, err := strconv.ParseUint(digits, 10, 16)
		if index = 1000*index + value; err != nil || len(digits) != 3 || hasMark != hasRest || hasRest && index == 0 {
			break
		}
		if !hasRest {
			return index, true
		}
		path = rest
	}
	return 0, false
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
