package check

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"sync"
	"time"

	"filippo.io/torchwood"
	"golang.org/x/mod/sumdb/tlog"
)

const (
	requestTimeout = time.Minute
	// maxConnections bounds the concurrent requests to one server.
	maxConnections = 16
	// maxDocumentSize is above the size of any checkpoint or landmark list.
	maxDocumentSize = 16 << 20
)

var errNotFound = errors.New("status is 404")

// source is one reader's or mirror's copy of one log. It is a torchwood.TileReader that keeps the verified hash tiles
// which every proof needs again: the partial ones, and those above level 0 (8 KB per 65,536 entries).
type source struct {
	*torchwood.TileFetcher
	url        string
	mirrorName string // empty for a reader
	client     *http.Client
	tileCache  sync.Map // tlog.Tile to []byte

	// The result of the last fetchCheckpoint. Exactly one is nil.
	checkpoint *signedCheckpoint
	err        error
}

func newHTTPClient() *http.Client {
	return &http.Client{Timeout: requestTimeout, Transport: &http.Transport{
		MaxConnsPerHost: maxConnections, MaxIdleConnsPerHost: maxConnections, IdleConnTimeout: 5 * time.Second,
	}}
}

func newSource(url, mirrorName string, client *http.Client) (*source, error) {
	fetcher, err := torchwood.NewTileFetcher(url, torchwood.WithHTTPClient(client))
	return &source{TileFetcher: fetcher, url: url, mirrorName: mirrorName, client: client}, err
}

// fetchDocument makes one attempt, unlike TileFetcher.ReadEndpoint, and distinguishes errNotFound.
func (s *source) fetchDocument(ctx context.Context, name string) ([]byte, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, s.url+"/"+name, nil)
	if err != nil {
		return nil, err
	}
	response, err := s.client.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	switch response.StatusCode {
	case http.StatusOK:
		return io.ReadAll(io.LimitReader(response.Body, maxDocumentSize))
	case http.StatusNotFound:
		return nil, fmt.Errorf("%s: %w", request.URL, errNotFound)
	}
	return nil, fmt.Errorf("%s: status is %d", request.URL, response.StatusCode)
}

// fetchCheckpoint requires the CA's signature, with a quorum of cosignatures from a reader and one from a mirror.
func (s *source) fetchCheckpoint(ctx context.Context, keys *keySet, origin string) (*signedCheckpoint, error) {
	text, err := s.fetchDocument(ctx, "checkpoint")
	if err != nil {
		return nil, err
	}
	signed, err := keys.openCheckpoint(text)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", s.url, err)
	}
	requiredCount := 1
	if s.mirrorName == "" {
		requiredCount = keys.quorum
	}
	if signed.Origin != origin || !signed.hasCASignature || len(signed.mirrors) < requiredCount {
		return nil, fmt.Errorf("%s: checkpoint has the origin %s and %d mirrors' signatures, expected %s and %d; signed by the CA: %v",
			s.url, signed.Origin, len(signed.mirrors), origin, requiredCount, signed.hasCASignature)
	}
	return signed, nil
}

// ReadTiles implements torchwood.TileReader.
func (s *source) ReadTiles(ctx context.Context, tiles []tlog.Tile) ([][]byte, error) {
	contents := make([][]byte, len(tiles))
	var missing []tlog.Tile
	for index, tile := range tiles {
		if cached, found := s.tileCache.Load(tile); found {
			contents[index] = cached.([]byte)
		} else {
			missing = append(missing, tile)
		}
	}
	fetched, err := s.TileFetcher.ReadTiles(ctx, missing)
	if err != nil {
		return nil, err
	}
	for index := range contents {
		if contents[index] == nil {
			contents[index], fetched = fetched[0], fetched[1:]
		}
	}
	return contents, nil
}

// SaveTiles implements torchwood.TileReader.
func (s *source) SaveTiles(tiles []tlog.Tile, contents [][]byte) {
	for index, tile := range tiles {
		if tile.L > 0 || tile.L == 0 && tile.W < torchwood.TileWidth {
			s.tileCache.Store(tile, contents[index])
		}
	}
}
