package mtc

import (
	"encoding/binary"
	"fmt"
	"strconv"
)

// Parameters of tlog-tiles.
const (
	TileHeight = 8
	TileWidth  = 1 << TileHeight
	// EntriesLevel is the Level of a Tile that is an entry bundle.
	EntriesLevel = -1
)

// Tile names a tile or an entry bundle (tlog-tiles, "Merkle Tree" and "Log entries").
type Tile struct {
	Level int
	Index uint64
	Width int // 1 to TileWidth
}

// Path returns the tile's path below a log's URL prefix, with a leading slash.
func (t Tile) Path() string {
	path := fmt.Sprintf("/%03d", t.Index%1000)
	for index := t.Index / 1000; index > 0; index /= 1000 {
		path = fmt.Sprintf("/x%03d%s", index%1000, path)
	}
	if t.Width != TileWidth {
		path += ".p/" + strconv.Itoa(t.Width)
	}
	if t.Level == EntriesLevel {
		return "/tile/entries" + path
	}
	return "/tile/" + strconv.Itoa(t.Level) + path
}

// ParseBundle splits an uncompressed entry bundle of exactly entryCount entries.
// The entries alias data.
func ParseBundle(data []byte, entryCount int) ([][]byte, error) {
	entries := make([][]byte, entryCount)
	for i := range entries {
		if len(data) < 2 || len(data)-2 < int(binary.BigEndian.Uint16(data)) {
			return nil, fmt.Errorf("entry bundle ends in entry %d of %d", i, entryCount)
		}
		end := 2 + int(binary.BigEndian.Uint16(data))
		entries[i], data = data[2:end:end], data[end:]
	}
	if len(data) != 0 {
		return nil, fmt.Errorf("entry bundle has %d bytes after its %d entries", len(data), entryCount)
	}
	return entries, nil
}
