package tilehttp

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"time"

	"heliotrope.example/mtca/internal/tilestore"
	"heliotrope.example/mtca/mtc"
)

const requestTimeout = 30 * time.Second

// Client fetches the tiles of one log. It checks their form, and leaves it to the caller to
// authenticate them.
type Client struct {
	HTTP *http.Client
	// URL is the log's prefix, without a final slash.
	URL string
}

// FetchBundle returns a full entry bundle as a gzip stream.
func (c Client) FetchBundle(ctx context.Context, tileIndex uint64) ([]byte, error) {
	body, isGzip, err := c.fetchPath(ctx, mtc.Tile{Level: mtc.EntriesLevel, Index: tileIndex, Width: tilestore.TileWidth}.Path(), tilestore.MaxBundleSize)
	if err != nil || isGzip {
		return body, err
	}
	return tilestore.AppendGzipMember(nil, body), nil
}

// FetchHashes returns the hashes of a tile.
func (c Client) FetchHashes(ctx context.Context, tile mtc.Tile) ([]mtc.Hash, error) {
	body, err := c.fetchDecoded(ctx, tile.Path())
	if err == nil && len(body) != tile.Width*mtc.HashSize {
		err = fmt.Errorf("%s%s has %d bytes, expected %d", c.URL, tile.Path(), len(body), tile.Width*mtc.HashSize)
	}
	return tilestore.SplitHashes(nil, body), err
}

// FetchCheckpoint returns the log's checkpoint, with its signatures unverified.
func (c Client) FetchCheckpoint(ctx context.Context) (*mtc.SignedCheckpoint, error) {
	body, err := c.fetchDecoded(ctx, "/checkpoint")
	if err != nil {
		return nil, err
	}
	return mtc.ParseSignedCheckpoint(body)
}

// FetchSegmentRoots returns the hashes of all complete subtrees of 2^segmentHeight entries, after
// checking them against the trusted checkpoint. segmentHeight is a multiple of the tile height.
func (c Client) FetchSegmentRoots(ctx context.Context, checkpoint mtc.Checkpoint, segmentHeight int) ([]mtc.Hash, error) {
	if segmentHeight%tilestore.TileHeight != 0 {
		return nil, fmt.Errorf("no tile level holds the roots of segments of height %d", segmentHeight)
	}
	// The hash of a level's partial tile, with the right edge of the levels below it as one more
	// node, is the right edge of the next level. For the whole top level it is the root.
	var hashes, rightEdge []mtc.Hash
	for level := 0; level*tilestore.TileHeight <= segmentHeight; level++ {
		count := checkpoint.Size >> (level * tilestore.TileHeight)
		start := count - count%tilestore.TileWidth
		if level*tilestore.TileHeight == segmentHeight {
			start = 0
		}
		for hashes = nil; start < count; start += tilestore.TileWidth {
			tile, err := c.FetchHashes(ctx, mtc.Tile{Level: level, Index: start / tilestore.TileWidth, Width: int(min(count-start, tilestore.TileWidth))})
			if err != nil {
				return nil, err
			}
			hashes = append(hashes, tile...)
		}
		if nodes := append(hashes, rightEdge...); len(nodes) > 0 {
			rightEdge = []mtc.Hash{mtc.HashLeaves(nodes)}
		}
	}
	if mtc.HashLeaves(rightEdge) != checkpoint.Root {
		return nil, fmt.Errorf("the tiles of %s do not hash to the root of size %d", c.URL, checkpoint.Size)
	}
	return hashes, nil
}

func (c Client) fetchDecoded(ctx context.Context, path string) ([]byte, error) {
	const maxSize = 1 << 20
	body, isGzip, err := c.fetchPath(ctx, path, maxSize)
	if err == nil && isGzip {
		return tilestore.DecompressBundle(body)
	}
	return body, err
}

// fetchPath returns a response body as it was sent.
func (c Client) fetchPath(ctx context.Context, path string, maxSize int64) (body []byte, isGzip bool, err error) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, c.URL+path, nil)
	if err != nil {
		return nil, false, err
	}
	request.Header.Set("Accept-Encoding", "gzip, identity")
	response, err := c.HTTP.Do(request)
	if err != nil {
		return nil, false, err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return nil, false, fmt.Errorf("GET %s: status %d", request.URL, response.StatusCode)
	}
	if body, err = io.ReadAll(http.MaxBytesReader(nil, response.Body, maxSize)); err != nil {
		return nil, false, fmt.Errorf("GET %s: %w", request.URL, err)
	}
	return body, response.Header.Get("Content-Encoding") == "gzip", nil
}
