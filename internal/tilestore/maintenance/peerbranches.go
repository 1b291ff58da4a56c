package maintenance

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"heliotrope.example/mtca/internal/tilestore"
	"heliotrope.example/mtca/logclient"
)

const peerComparisonTimeout = 10 * time.Second

// CheckPeerBranches returns tilestore.ErrConflict if a peer's checkpoint provably contradicts the first log.PublishedSize
// entries. A peer that does not respond, or no longer has the tiles, proves nothing.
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
	if err != nil || m.PublishedSize == 0 {
		return err
	}
	size := min(m.PublishedSize, peer.checkpoint.Size)
	root, err := m.Store.Root(size)
	if err != nil {
		return err
	}
	return peer.verifyPrefix(ctx, size, root)
}
