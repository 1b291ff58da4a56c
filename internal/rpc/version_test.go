package rpc

import (
	"errors"
	"strings"
	"testing"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
)

const earlierServiceName = "mtca.v1.Node"

func TestClientOfAnotherVersionIsRejected(t *testing.T) {
	config := newTLSConfig(t, RoleFrontend)
	connection, err := grpc.NewClient("passthrough:///"+startServer(t, config, replyWithRequest), grpc.WithTransportCredentials(credentials.NewTLS(config)))
	if err != nil {
		t.Fatal(err)
	}
	defer connection.Close()
	stream, err := connection.NewStream(t.Context(), new(describeStream(nil)), "/"+earlierServiceName+"/"+streamName, grpc.ForceCodecV2(frameCodec{}))
	if err != nil {
		t.Fatal(err)
	}
	if header, _ := stream.Header(); header != nil {
		t.Fatal("the server accepted the stream")
	}
	err = decodeStreamError(receiveRecords(stream.RecvMsg, func(record) {}))
	if !errors.As(err, new(NotMemberError)) || !strings.Contains(err.Error(), "another version of mtca") {
		t.Errorf("the stream ended with %v, expected a NotMemberError that names the version", err)
	}
}

func TestServerOfAnEarlierVersionIsNamed(t *testing.T) {
	config, listener := newTLSConfig(t, RoleFrontend), listen(t)
	server := grpc.NewServer(grpc.Creds(credentials.NewTLS(config)))
	server.RegisterService(&grpc.ServiceDesc{ServiceName: earlierServiceName, Streams: []grpc.StreamDesc{describeStream(func(any, grpc.ServerStream) error {
		return errors.New("the server accepted the stream")
	})}}, nil)
	go func() { _ = server.Serve(listener) }()
	defer server.Stop()
	if err := callEcho(dial(t, config, listener.Addr().String()), "a", testTimeout); err == nil || !strings.Contains(err.Error(), "earlier version of mtca") {
		t.Errorf("the call returned %v, expected an error that names the version", err)
	}
}
