package greedy

import (
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"net/http"
	"sync"

	"heliotrope.example/mtca/internal/acmeclient"
	"heliotrope.example/mtca/internal/api/mirrorapi"
	"heliotrope.example/mtca/internal/tilestore"
	"heliotrope.example/mtca/mtc"
)

// fetchCheckpoint fails until the log has a full bundle.
func fetchCheckpoint(ctx context.Context, c *connection) error {
	response, err := c.acme.SendRequest(ctx, acmeclient.Request{Method: http.MethodGet, URL: c.getSmallResourceURL()})
	if err != nil {
		return err
	}
	if c.checkpoint, err = mtc.ParseSignedCheckpoint(response.Body); err == nil && c.checkpoint.Size < mtc.TileWidth {
		return fmt.Errorf("the log has %d entries, expected at least %d", c.checkpoint.Size, mtc.TileWidth)
	}
	return err
}

// samplePartialBundleURL returns a nearly full bundle, which a server has to encode and compress.
func (c *client) samplePartialBundleURL() string {
	tile := mtc.Tile{Level: mtc.EntriesLevel, Index: rand.Uint64N(c.checkpoint.Size / mtc.TileWidth), Width: mtc.TileWidth - 1 - rand.IntN(32)}
	return c.URL + tile.Path()
}

func fetchPartialBundles(ctx context.Context, c *connection) error {
	return c.repeatGet(ctx, c.samplePartialBundleURL)
}

func requestBundlesWithoutReading(_ context.Context, c *connection) error {
	return c.repeatSend(1, func() []byte {
		// Without compression, each response reserves more memory.
		return bytes.Replace(c.encodeHead(http.MethodGet, c.samplePartialBundleURL(), 0), []byte("gzip"), []byte("identity"), 1)
	})
}

// prepareCheckpointReplay makes a request whose signature a mirror verifies before it returns 409.
func prepareCheckpointReplay(ctx context.Context, c *connection) error {
	err := fetchCheckpoint(ctx, c)
	if err == nil {
		body := (&mirrorapi.AddCheckpointRequest{Checkpoint: c.checkpoint}).Marshal()
		c.request = acmeclient.Request{Method: http.MethodPost, URL: c.getRootURL() + mirrorapi.PathAddCheckpoint, Body: body}
	}
	return err
}

// stallUpload starts an upload, and another on a new connection when the mirror gives up on it.
func stallUpload(_ context.Context, c *connection) error {
	if err := c.send(1, append(c.encodeHead(http.MethodPost, c.getRootURL()+mirrorapi.PathAddEntries, maxBodySize), 1)); err != nil {
		return err
	}
	_, err := c.reader.Peek(1)
	return err
}

// getLargestPackage returns 256 entries of 65,535 bytes and an empty proof, in a few kilobytes of gzip.
var getLargestPackage = sync.OnceValue(func() []byte {
	return tilestore.AppendGzipMember(nil, append(bytes.Repeat([]byte{0xff}, mirrorapi.PackageWidth*(2+0xffff)), 0))
})

// uploadLargestPackage learns the mirror's state from a conflict, so that the mirror reads the package that follows.
func uploadLargestPackage(ctx context.Context, c *connection) error {
	url, header := c.getRootURL()+mirrorapi.PathAddEntries, mirrorapi.UploadHeader{Origin: c.checkpoint.Origin}
	response, err := c.RoundTrip(ctx, acmeclient.Request{Method: http.MethodPost, URL: url, Body: header.Marshal()})
	if err != nil {
		return err
	}
	info, err := mirrorapi.ParseMirrorInfo(response.Body)
	if err != nil {
		return err
	}
	header.Start, header.End, header.Ticket = (info.NextEntry/mirrorapi.PackageWidth-1)*mirrorapi.PackageWidth, info.PendingSize, info.Ticket
	body := append(tilestore.AppendGzipMember(nil, header.Marshal()), getLargestPackage()...)
	head := bytes.Replace(c.encodeHead(http.MethodPost, url, len(body)), []byte("Accept-Encoding"), []byte("Content-Encoding"), 1)
	_, err = c.exchangeMessages(append(head, body...), false)
	return err
}
