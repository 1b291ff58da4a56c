package hostdial

import (
	"context"
	"errors"
	"net"
	"testing"
	"time"

	"heliotrope.example/mtca/internal/testutil"
)

func TestSlowOrFailingLookupDoesNotPreventConnections(t *testing.T) {
	listener := testutil.Must(net.Listen("tcp", "127.0.0.1:0"))
	defer listener.Close()
	_, port, _ := net.SplitHostPort(listener.Addr().String())
	results := make(chan error)
	dialer := &Dialer{Timeout: time.Minute, LookupHost: func(ctx context.Context, _ string) ([]string, error) {
		select {
		case err := <-results:
			if err != nil {
				return nil, err
			}
			return []string{"127.0.0.1"}, nil
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}}
	dial := func(ctx context.Context) error {
		connection, err := dialer.DialContext(ctx, "tcp", net.JoinHostPort("node.test", port))
		if err == nil {
			connection.Close()
		}
		return err
	}
	finishLookup := func(err error) {
		dialer.mutex.Lock()
		finished := dialer.startLookup("node.test").finished
		dialer.mutex.Unlock()
		results <- err
		<-finished
	}
	canceled, cancel := context.WithCancel(t.Context())
	cancel()
	if err := dial(canceled); !errors.Is(err, context.Canceled) {
		t.Fatalf("error is %v before the first result, expected a cancellation", err)
	}
	for _, result := range []error{nil, &net.DNSError{Err: "timeout", IsTimeout: true}} {
		finishLookup(result)
		if err := dial(t.Context()); err != nil { // Its own lookup does not finish.
			t.Fatalf("after a lookup with the error %v: %v", result, err)
		}
	}
	notFound := &net.DNSError{Err: "no such host", IsNotFound: true}
	finishLookup(notFound)
	go func() { results <- notFound }()
	if err := dial(t.Context()); !errors.Is(err, notFound) {
		t.Errorf("error is %v after the removal of the name, expected %v", err, notFound)
	}
}
