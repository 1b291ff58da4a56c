package testcluster

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"heliotrope.example/mtca/internal/testutil"
	"heliotrope.example/mtca/logclient"
	"heliotrope.example/mtca/mtc"
	"heliotrope.example/mtca/verify"
)

const loadSubscriberCount = 16

// Load is a set of subscribers that order certificates for new names, each without a pause.
type Load struct {
	t           testing.TB
	stopping    atomic.Bool
	subscribers sync.WaitGroup

	mutex        sync.Mutex
	certificates []*Certificate
	failures     []error
	lastDelivery time.Time
	longestGap   time.Duration
}

// StartLoad starts subscribers that give up an order at its first failure or, with retry, repeat a request after a
// 503 or a lost connection. It returns once certificates arrive.
func (c *Cluster) StartLoad(t testing.TB, retry bool) *Load {
	t.Helper()
	load := &Load{t: t, lastDelivery: time.Now()}
	t.Cleanup(load.subscribers.Wait)
	for range loadSubscriberCount {
		subscriber := c.NewSubscriber(t)
		subscriber.Client.Retry = retry
		load.subscribers.Go(func() { load.runSubscriber(t.Context(), subscriber) })
	}
	load.WaitForProgress()
	return load
}

func (l *Load) runSubscriber(ctx context.Context, subscriber *Subscriber) {
	for !l.stopping.Load() && ctx.Err() == nil {
		name := strings.ToLower(rand.Text()) + ".test"
		orderContext, cancel := context.WithTimeout(ctx, Timeout)
		order, err := subscriber.PrepareOrder(orderContext, name)
		var certificate *Certificate
		if err == nil {
			subscriber.httpClient.CloseIdleConnections() // Another frontend finishes the order.
			certificate, err = subscriber.CompleteOrder(orderContext, order)
		}
		cancel()
		l.mutex.Lock()
		if err != nil {
			l.failures = append(l.failures, fmt.Errorf("order for %s: %w", name, err))
			l.stopping.Store(true)
		} else {
			l.certificates = append(l.certificates, certificate)
			l.longestGap = max(l.longestGap, time.Since(l.lastDelivery))
			l.lastDelivery = time.Now()
		}
		l.mutex.Unlock()
	}
}

// countCertificates returns the number of certificates so far. It fails the test if an order has failed.
func (l *Load) countCertificates() int {
	l.t.Helper()
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if len(l.failures) > 0 {
		l.t.Fatalf("%d orders failed:\n%v", len(l.failures), errors.Join(l.failures...))
	}
	return len(l.certificates)
}

// WaitForProgress waits for more certificates than there are orders in progress, so for some that begin after the call.
func (l *Load) WaitForProgress() {
	l.t.Helper()
	expected := l.countCertificates() + 2*loadSubscriberCount
	testutil.WaitUntil(l.t, Timeout, func() error {
		if count := l.countCertificates(); count < expected {
			return fmt.Errorf("%d certificates were issued, expected %d", count, expected)
		}
		return nil
	})
}

// TakeLongestGap returns the longest time between two certificates since the previous call, for a test to log.
func (l *Load) TakeLongestGap() time.Duration {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	gap := l.longestGap
	l.longestGap = 0
	return gap
}

// Stop lets the orders in progress finish, fails the test if any order failed, and returns all certificates.
func (l *Load) Stop() []*Certificate {
	l.t.Helper()
	l.stopping.Store(true)
	l.subscribers.Wait()
	l.t.Logf("%d certificates were issued under load", l.countCertificates())
	return l.certificates
}

// FetchCheckpoint returns the checkpoint at the tlog-tiles prefix logURL.
func FetchCheckpoint(ctx context.Context, logURL string) (*mtc.SignedCheckpoint, error) {
	client, err := logclient.New(logURL, nil)
	if err != nil {
		return nil, err
	}
	return client.FetchCheckpoint(ctx)
}

// WaitUntilLogged waits until every reader and mirror serves the same checkpoint, whose entries include those of
// certificates, and returns that checkpoint. Issuance must have stopped.
func (c *Cluster) WaitUntilLogged(certificates []*Certificate) mtc.Checkpoint {
	c.t.Helper()
	return c.WaitUntilLoggedFrom(0, certificates)
}

// WaitUntilLoggedFrom is WaitUntilLogged for a log that may be pruned below minimumIndex, which starts a tile.
func (c *Cluster) WaitUntilLoggedFrom(minimumIndex uint64, certificates []*Certificate) (checkpoint mtc.Checkpoint) {
	c.t.Helper()
	logURLs := append([]string(nil), c.ReaderLogURLs...)
	for _, mirror := range c.Mirrors {
		logURLs = append(logURLs, mirror.LogURL)
	}
	var results []*verify.Result
	for _, certificate := range certificates {
		results = append(results, certificate.Result)
	}
	testutil.WaitUntil(c.t, Timeout, func() error {
		for index, logURL := range logURLs {
			current, err := checkLogged(c.t.Context(), logURL, minimumIndex, results)
			if err != nil {
				return fmt.Errorf("%s: %w", logURL, err)
			}
			if index > 0 && current != checkpoint {
				return fmt.Errorf("%s serves %v, but %s serves %v", logURL, current, logURLs[0], checkpoint)
			}
			checkpoint = current
		}
		return nil
	})
	return checkpoint
}

// checkLogged checks that the entry of each certificate is at its index in the log at logURL.
func checkLogged(ctx context.Context, logURL string, minimumIndex uint64, certificates []*verify.Result) (mtc.Checkpoint, error) {
	client, err := logclient.New(logURL, nil)
	if err != nil {
		return mtc.Checkpoint{}, err
	}
	signed, err := client.FetchCheckpoint(ctx)
	if err != nil {
		return mtc.Checkpoint{}, err
	}
	tree := client.NewTree(signed.Checkpoint)
	leafHashes := make([]mtc.Hash, minimumIndex)
	for uint64(len(leafHashes)) < signed.Size {
		entries, err := tree.ReadBundle(ctx, uint64(len(leafHashes))/mtc.TileWidth, new([]byte))
		if err != nil {
			return mtc.Checkpoint{}, err
		}
		for _, entry := range entries {
			leafHashes = append(leafHashes, mtc.HashLeaf(entry))
		}
	}
	for _, certificate := range certificates {
		if index := certificate.Serial.Index(); index >= signed.Size || leafHashes[index] != certificate.LeafHash {
			return mtc.Checkpoint{}, fmt.Errorf("the log of size %d lacks the certificate with index %d", signed.Size, index)
		}
	}
	return signed.Checkpoint, nil
}
