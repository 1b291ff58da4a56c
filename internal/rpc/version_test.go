package rpc

import (
	"crypto/tls"
	"errors"
	"strings"
	"testing"

	"heliotrope.example/mtca/internal/testutil"
)

func dialWithProtocols(t *testing.T, protocols ...string) (*tls.Conn, error) {
	config := newTLSConfig(t, RoleFrontend)
	address := startServer(t, config, replyWithRequest)
	config = config.Clone()
	config.NextProtos = protocols
	return tls.Dial("tcp", address, config)
}

func TestClientOfAnotherVersionIsRejected(t *testing.T) {
	for _, protocols := range [][]string{{"mtca.v3", versionlessProtocol}, nil} {
		connection := testutil.Must(dialWithProtocols(t, protocols...))
		records, _, err := (&frameReader{source: connection}).readFrame()
		testutil.RequireNoError(t, errors.Join(err, connection.Close()))
		err = new(session).completeCalls(records)
		if !errors.As(err, new(NotMemberError)) || !strings.Contains(err.Error(), "another version of mtca") {
			t.Errorf("with %q the connection ended with %v, expected a NotMemberError that names the version", protocols, err)
		}
	}
}

// The earlier versions speak gRPC.
const earlierProtocol = "h2"

func TestClientOfAnEarlierVersionIsRejected(t *testing.T) {
	if _, err := dialWithProtocols(t, earlierProtocol); err == nil || !strings.Contains(err.Error(), "no application protocol") {
		t.Errorf("the handshake returned %v, expected the rejection of its protocol", err)
	}
}

func TestServerOfAnEarlierVersionIsNamed(t *testing.T) {
	config, listener := newTLSConfig(t, RoleFrontend), listen(t)
	config.NextProtos = []string{earlierProtocol}
	go func() {
		if connection, err := listener.Accept(); err == nil {
			_ = tls.Server(connection, config).Handshake()
			connection.Close()
		}
	}()
	if err := callEcho(dial(t, config, listener.Addr().String()), "a", testTimeout); err == nil || !strings.Contains(err.Error(), "earlier version of mtca") {
		t.Errorf("the call returned %v, expected an error that names the version", err)
	}
}
