package testcluster

import (
	"bytes"
	"context"
	"testing"
	"time"

	"heliotrope.example/mtca/internal/acme"
	"heliotrope.example/mtca/internal/acmeclient"
)

// AllowLostNonces precedes a step that may close the connections between frontends.
func (c *Cluster) AllowLostNonces() { c.allowsLostNonces.Store(true) }

// nonceCheckingTransport fails the test if a cluster without a fault returns badNonce, which the client repeats silently.
type nonceCheckingTransport struct {
	acmeclient.Transport
	cluster *Cluster
	t       testing.TB
}

func (n nonceCheckingTransport) RoundTrip(ctx context.Context, request acmeclient.Request) (*acmeclient.Response, error) {
	startTime := time.Now()
	response, err := n.Transport.RoundTrip(ctx, request)
	// A frontend waits a second for the one that issued the nonce, which a busy machine may exceed.
	mayBeLost := n.cluster.HasHadFault() || n.cluster.allowsLostNonces.Load() || time.Since(startTime) >= time.Second
	if err == nil && !mayBeLost && bytes.Contains(response.Body, []byte(acme.BadNonce)) {
		n.t.Errorf("%s refused a fresh nonce without a fault: %s", request.URL, response.Body)
	}
	return response, err
}
