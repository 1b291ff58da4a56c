package rpc

import (
	"context"
	"crypto/tls"
	"net"
	"testing"
	"time"

	"heliotrope.example/mtca/internal/testutil"
	"heliotrope.example/mtca/internal/timeutil"
)

// A resolver asks its second name server only after 5 s without a response from the first.
func TestClientConnectsIfEveryLookupOutlastsAnAttempt(t *testing.T) {
	t.Parallel()
	config := newTLSConfig(t, RoleFrontend)
	host, port, _ := net.SplitHostPort(startServer(t, config, replyWithRequest))
	clientConfig := config.Clone()
	clientConfig.ServerName = host
	dialer := NewDialer(func() *tls.Config { return clientConfig })
	dialer.hosts.LookupHost = func(ctx context.Context, _ string) ([]string, error) {
		return []string{host}, timeutil.Sleep(ctx, connectTimeout+time.Second)
	}
	client := dialer.Dial(net.JoinHostPort("node.test", port))
	defer client.Close()
	testutil.WaitUntil(t, testTimeout, func() error { return callEcho(client, "a", time.Second) })
}
