package rpc

import (
	"bytes"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"errors"
	"fmt"
	"io"
	"net"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"heliotrope.example/mtca/internal/acme"
	"heliotrope.example/mtca/internal/eventloop"
)

const testTimeout = 30 * time.Second

var echo = NewMethod[acme.Identifier, acme.Identifier](1, "test.Echo", RoleFrontend)

// newTLSConfig returns a configuration for both ends that trusts only its own certificate.
func newTLSConfig(t testing.TB, role Role) *tls.Config {
	t.Helper()
	public, private, _ := ed25519.GenerateKey(nil)
	template := &x509.Certificate{
		Subject: pkix.Name{OrganizationalUnit: []string{string(role)}}, NotAfter: time.Now().Add(time.Hour),
		IPAddresses: []net.IP{net.IPv4(127, 0, 0, 1)},
	}
	der, err := x509.CreateCertificate(rand.Reader, template, template, public, private)
	if err != nil {
		t.Fatal(err)
	}
	certificate, _ := x509.ParseCertificate(der)
	roots := x509.NewCertPool()
	roots.AddCert(certificate)
	return &tls.Config{
		Certificates: []tls.Certificate{{Certificate: [][]byte{der}, PrivateKey: private}},
		RootCAs:      roots, ClientCAs: roots, ClientAuth: tls.RequireAndVerifyClientCert,
	}
}

func listen(t testing.TB) net.Listener {
	t.Helper()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { listener.Close() })
	return listener
}

type echoHandler = func(*acme.Identifier, func(*acme.Identifier, error))

func replyWithRequest(request *acme.Identifier, reply func(*acme.Identifier, error)) {
	reply(request, nil)
}

func startServer(t testing.TB, config *tls.Config, handler echoHandler) (address string) {
	t.Helper()
	_, address = serveEcho(t, config, handler)
	return address
}

func serveEcho(t testing.TB, config *tls.Config, handler echoHandler) (server *Server, address string) {
	t.Helper()
	mux := NewMux()
	echo.Handle(mux, handler)
	server, listener := NewServer(mux, config), listen(t)
	go func() { _ = server.Serve(listener) }()
	t.Cleanup(server.Close)
	return server, listener.Addr().String()
}

func dial(t testing.TB, config *tls.Config, address string) *Client {
	client := NewDialer(func() *tls.Config { return config }).Dial(address)
	t.Cleanup(client.Close)
	return client
}

func callEcho(caller Caller, value string, timeout time.Duration) error {
	reply, err := echo.Call(caller, &acme.Identifier{Value: value}, timeout)
	if err == nil && reply.Value != value {
		return fmt.Errorf("reply is %.20q, expected %.20q", reply.Value, value)
	}
	return err
}

func TestConcurrentCallsGetTheirOwnReplies(t *testing.T) {
	config := newTLSConfig(t, RoleFrontend)
	client := dial(t, config, startServer(t, config, func(request *acme.Identifier, reply func(*acme.Identifier, error)) {
		go reply(request, nil) // Replies overtake each other.
	}))
	var calls sync.WaitGroup
	for i := range 2000 {
		calls.Go(func() {
			value := fmt.Sprint(i)
			if i == 1000 {
				value = string(make([]byte, 5<<20))
			}
			if err := callEcho(client, value, testTimeout); err != nil {
				t.Error(err)
			}
		})
	}
	calls.Wait()
	if err := callEcho(client, string(make([]byte, maxQueuedBytes)), testTimeout); !errors.Is(err, ErrOverloaded) {
		t.Errorf("oversized request: error = %v, expected ErrOverloaded", err)
	}
}

func TestErrorClassesCrossTheNetwork(t *testing.T) {
	sent := map[string]error{
		"other": io.ErrClosedPipe, "overloaded": fmt.Errorf("%w: full", ErrOverloaded),
		"unavailable": ErrUnavailable, "leader": NotLeaderError{3},
	}
	config := newTLSConfig(t, RoleFrontend)
	client := dial(t, config, startServer(t, config, func(request *acme.Identifier, reply func(*acme.Identifier, error)) {
		if err := sent[request.Value]; err != nil {
			reply(nil, err)
		}
	}))
	for value, expected := range map[string]error{
		"other": ErrRejected, "overloaded": ErrOverloaded, "unavailable": ErrUnavailable, "leader": NotLeaderError{3},
	} {
		if err := callEcho(client, value, testTimeout); !errors.Is(err, expected) {
			t.Errorf("%s: error = %v, expected %v", value, err, expected)
		}
	}
	if err := callEcho(client, "no response", time.Millisecond); !errors.Is(err, ErrUnavailable) {
		t.Errorf("timeout: error = %v, expected ErrUnavailable", err)
	}
}

func TestServerRejectsOtherRolesAndUnknownCertificates(t *testing.T) {
	config := newTLSConfig(t, RoleReader)
	address := startServer(t, config, func(*acme.Identifier, func(*acme.Identifier, error)) { t.Error("handler ran") })
	if err := callEcho(dial(t, config, address), "", testTimeout); !errors.Is(err, ErrRejected) {
		t.Errorf("other role: error = %v, expected ErrRejected", err)
	}
	foreign := newTLSConfig(t, RoleFrontend)
	foreign.RootCAs = config.RootCAs
	if err := callEcho(dial(t, foreign, address), "", testTimeout); !errors.Is(err, ErrUnavailable) {
		t.Errorf("unknown certificate: error = %v, expected ErrUnavailable", err)
	}
}

func TestStreamEndsWhenEitherSideLosesItsAuthority(t *testing.T) {
	for _, side := range []string{"client", "server"} {
		t.Run(side, func(t *testing.T) {
			var replaced, excluded atomic.Bool
			newAuthorizer := func(peerSide string) Authorizer {
				return func([]*x509.Certificate) error {
					if replaced.Load() && peerSide == side {
						return NotMemberError(side + " was replaced")
					}
					return nil
				}
			}
			config, mux, replies := newTLSConfig(t, RoleFrontend), NewMux(), make(chan func(), 1)
			echo.Handle(mux, func(request *acme.Identifier, reply func(*acme.Identifier, error)) {
				replies <- func() { reply(request, nil) }
			})
			server, listener := NewServer(mux, config), listen(t)
			server.SetAuthorizer(newAuthorizer("client"))
			go func() { _ = server.Serve(listener) }()
			defer server.Close()
			hooks := PeerHooks{newAuthorizer("server"), func(err error) { excluded.Store(err != nil) }}
			client := NewDialer(config.Clone).DialPeer(listener.Addr().String(), hooks)
			defer client.Close()
			go func() {
				for _, isReplaced := range []bool{false, true} {
					reply := <-replies
					replaced.Store(isReplaced)
					server.CloseUnauthorized()
					client.CloseUnauthorized()
					if !isReplaced {
						reply()
					}
				}
			}()
			if err := callEcho(client, "authorized", testTimeout); err != nil {
				t.Fatal(err)
			}
			later := NewDialer(config.Clone)
			for _, getClient := range []func() *Client{
				func() *Client { return client }, func() *Client { return later.DialPeer(listener.Addr().String(), hooks) },
			} {
				caller := getClient()
				if err := callEcho(caller, "replaced", testTimeout); !errors.Is(err, ErrUnavailable) || !strings.Contains(err.Error(), side+" was replaced") {
					t.Errorf("error = %v, expected ErrUnavailable with the cause", err)
				}
				caller.Close()
			}
			if excluded.Load() != (side == "client") {
				t.Errorf("the client's exclusion is %v after the replacement of the %s", excluded.Load(), side)
			}
		})
	}
}

func TestEndedConnectionIsNotAuthorizedAgain(t *testing.T) {
	config, mux := newTLSConfig(t, RoleFrontend), NewMux()
	echo.Handle(mux, func(request *acme.Identifier, reply func(*acme.Identifier, error)) { reply(request, nil) })
	server, listener := NewServer(mux, config), listen(t)
	go func() { _ = server.Serve(listener) }()
	var authorizationCount atomic.Int64
	client := NewDialer(config.Clone).DialPeer(listener.Addr().String(), PeerHooks{Authorize: func([]*x509.Certificate) error {
		authorizationCount.Add(1)
		return nil
	}})
	defer client.Close()
	if err := callEcho(client, "connected", testTimeout); err != nil {
		t.Fatal(err)
	}
	server.Close()
	if err := callEcho(client, "stopped", testTimeout); !errors.Is(err, ErrUnavailable) {
		t.Fatalf("error = %v, expected ErrUnavailable", err)
	}
	previousCount := authorizationCount.Load()
	if client.CloseUnauthorized(); authorizationCount.Load() != previousCount {
		t.Error("the certificate of a stopped server was authorized again")
	}
}

func TestGroupCallerFollowsTheLeader(t *testing.T) {
	loop := eventloop.New()
	defer loop.Stop()
	var leaderID atomic.Uint64
	var attemptCounts [3]atomic.Int64
	var members []Caller
	for index := range attemptCounts {
		mux := NewMux()
		echo.Handle(mux, func(request *acme.Identifier, reply func(*acme.Identifier, error)) {
			attemptCounts[index].Add(1)
			switch leader := leaderID.Load(); {
			case leader != uint64(index+1):
				reply(nil, NotLeaderError{leader})
			case request.Value == "refused":
				reply(nil, ErrOverloaded)
			default:
				reply(request, nil)
			}
		})
		members = append(members, LocalCaller{Mux: mux, Role: RoleFrontend})
	}
	group := NewGroupCaller(loop, members)

	leaderID.Store(3)
	if err := errors.Join(callEcho(group, "first", testTimeout), callEcho(group, "second", testTimeout)); err != nil {
		t.Fatal(err)
	}
	if err := callEcho(group, "refused", testTimeout); !errors.Is(err, ErrOverloaded) {
		t.Errorf("error = %v, expected ErrOverloaded", err)
	}
	if counts := [3]int64{attemptCounts[0].Load(), attemptCounts[1].Load(), attemptCounts[2].Load()}; counts != [3]int64{1, 0, 3} {
		t.Errorf("attempts by member = %v, expected [1 0 3]", counts)
	}

	leaderID.Store(0)
	if err := callEcho(group, "no leader", 3*retryDelay); !errors.Is(err, ErrUnavailable) {
		t.Errorf("error = %v, expected ErrUnavailable", err)
	}
	time.AfterFunc(2*retryDelay, func() { leaderID.Store(2) })
	if err := callEcho(group, "election", testTimeout); err != nil {
		t.Error(err)
	}
}

func FuzzReadFrame(f *testing.F) {
	f.Add([]byte("\x00\x00\x00\x02\x0aab\x00\x00\x00\x00\x00"))
	f.Add([]byte("\xff\xff\xff\xff\x00"))
	f.Fuzz(func(t *testing.T, input []byte) {
		reader := frameReader{source: bytes.NewReader(input)}
		for rest := input; len(rest) > 0; {
			records, period, err := reader.readFrame()
			if err != nil {
				return
			}
			encoded := append(make([]byte, frameHeaderSize), records...)
			putFrameHeader(encoded, len(records), period)
			var isPrefix bool
			if rest, isPrefix = bytes.CutPrefix(rest, encoded); !isPrefix {
				t.Fatalf("input %x gave the frame %x", input, encoded)
			}
		}
	})
}

func FuzzVisitRecords(f *testing.F) {
	f.Add(appendRecord(appendRecord(nil, record{id: 1, tag: 2, payload: []byte("payload")}), record{}))
	f.Fuzz(func(t *testing.T, frame []byte) {
		var encoded []byte
		err := visitRecords(frame, func(r record) {
			_, _ = decodeReply(r)
			encoded = appendRecord(encoded, r)
		})
		if !bytes.HasPrefix(frame, encoded) || (err == nil) != (len(encoded) == len(frame)) {
			t.Errorf("frame %x gave records %x and error %v", frame, encoded, err)
		}
	})
}

func TestHandlerReceivesTheTimeoutOfItsCall(t *testing.T) {
	config, mux, listener := newTLSConfig(t, RoleFrontend), NewMux(), listen(t)
	echo.HandleWithTimeout(mux, func(timeout time.Duration, _ *acme.Identifier, reply func(*acme.Identifier, error)) {
		reply(&acme.Identifier{Value: timeout.String()}, nil)
	})
	server := NewServer(mux, config)
	go func() { _ = server.Serve(listener) }()
	t.Cleanup(server.Close)
	if err := callEcho(dial(t, config, listener.Addr().String()), testTimeout.String(), testTimeout); err != nil {
		t.Error(err)
	}
}
