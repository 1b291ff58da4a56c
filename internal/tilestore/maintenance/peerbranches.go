package maintenance

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"sync"
	"time"

	"heliotrope.example/mtca/internal/api/mirrorapi"
	"heliotrope.example/mtca/internal/api/mirrorclient"
	"heliotrope.example/mtca/internal/tilestore"
	"heliotrope.example/mtca/logclient"
)

const (
	peerComparisonTimeout = 10 * time.Second
	maxCheckpointBytes    = 1 << 20
)

// CheckPeerBranches returns tilestore.ErrConflict if a peer's checkpoint provably contradicts the first log.PublishedSize
// entries. A peer that does not respond, or has a larger tree and serves no tiles, proves nothing.
func CheckPeerBranches(ctx context.Context, log Log) error {
	ctx, cancel := context.WithTimeout(ctx, peerComparisonTimeout)
	defer cancel()
	m := &logMaintainer{Log: log, httpClient: logclient.NewHTTPClient(1)}
	defer m.httpClient.CloseIdleConnections()
	conflicts := make([]error, len(log.PeerURLs))
	var comparisons sync.WaitGroup
	for index, url := range log.PeerURLs {
		comparisons.Go(func() {
			if err := m.compareWithPeer(ctx, url); errors.Is(err, tilestore.ErrConflict) {
				conflicts[index] = fmt.Errorf("the log has signed another branch, which %s stores: %w", url, err)
			}
		})
	}
	comparisons.Wait()
	return cmp.Or(conflicts...)
}

func (m *logMaintainer) compareWithPeer(ctx context.Context, url string) error {
	peer, err := m.openSource(ctx, url, 1)
	if err != nil {
		peer, err = m.openPendingSource(ctx, url)
	}
	if err != nil || m.PublishedSize == 0 {
		return err
	}
	size := min(m.PublishedSize, peer.checkpoint.Size)
	root, err := m.Store.Root(size)
	if err != nil {
		return err
	}
	if size == peer.checkpoint.Size && root != peer.checkpoint.Root {
		return fmt.Errorf("%w: the root of size %d is %v at the peer, expected %v", tilestore.ErrConflict, size, peer.checkpoint.Root, root)
	}
	return peer.verifyPrefix(ctx, size, root)
}

// openPendingSource is openSource for a mirror that has restarted, and serves no other checkpoint yet.
func (m *logMaintainer) openPendingSource(ctx context.Context, url string) (source, error) {
	client, err := logclient.New(url, m.httpClient)
	if err != nil {
		return source{}, err
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url+mirrorapi.PathPendingCheckpoint, nil)
	if err != nil {
		return source{}, err
	}
	response, err := m.httpClient.Do(request)
	if err != nil {
		return source{}, err
	}
	body, err := io.ReadAll(io.LimitReader(response.Body, maxCheckpointBytes))
	if err := errors.Join(err, response.Body.Close()); err != nil {
		return source{}, err
	}
	checkpoint, err := (&mirrorclient.Response{StatusCode: response.StatusCode, Body: body}).ParseCheckpoint(m.Origin, m.Verifier)
	if checkpoint == nil {
		return source{}, cmp.Or(err, errSourceBehind)
	}
	return source{Tree: client.NewTree(checkpoint.Checkpoint), checkpoint: checkpoint}, err
}
