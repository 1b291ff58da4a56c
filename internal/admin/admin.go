// Package admin carries the operations of `mtca admin` to a running node. They are served under /admin/ on the
// node's status address, and accepted only from the node's own machine and with the token in the node's directory.
package admin

import (
	"bytes"
	"context"
	"crypto/subtle"
	"encoding/json/v2"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/netip"
	"net/url"
	"strings"
	"syscall"

	"heliotrope.example/mtca/internal/rpc"
)

// PathPrefix starts the path of every operation.
const PathPrefix = "/admin/"

const (
	maxRequestBytes = 16 << 20
	maxErrorBytes   = 64 << 10
)

// Operation is a typed procedure, named by its value. Requests and replies are JSON.
type Operation[Request, Reply any] string

// Empty is the request or reply of an operation that has no fields.
type Empty struct{}

// RejectionError is the result of an operation that failed with rpc.ErrRejected, so because of its arguments.
type RejectionError struct{ error }

// Server authenticates requests and routes them to the handlers of their operations.
type Server struct {
	token  string
	logger *slog.Logger
	mux    http.ServeMux
	record func(*Event) error
}

// NewServer returns a server without operations that accepts token.
func NewServer(token string, logger *slog.Logger) *Server {
	server := &Server{token: token, logger: logger, record: func(*Event) error { return nil }}
	server.mux.HandleFunc("/", func(writer http.ResponseWriter, request *http.Request) {
		name := strings.TrimPrefix(request.URL.Path, PathPrefix)
		http.Error(writer, fmt.Sprintf("this node has no operation %q: it is starting, or has another role", name), http.StatusNotFound)
	})
	return server
}

func (s *Server) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	switch {
	case !isFromSameMachine(request):
		s.deny(writer, request, "admin operations are accepted from the node's own machine only", http.StatusForbidden)
	case subtle.ConstantTimeCompare([]byte(request.Header.Get("Authorization")), []byte("Bearer "+s.token)) != 1:
		s.deny(writer, request, "the admin token is missing or belongs to another node", http.StatusUnauthorized)
	default:
		s.mux.ServeHTTP(writer, request)
	}
}

func (s *Server) deny(writer http.ResponseWriter, request *http.Request, reason string, status int) {
	event := newEvent(StageDenied, request)
	event.Err = errors.New(reason)
	_ = s.record(event) // The request is rejected either way.
	http.Error(writer, reason, status)
}

func newEvent(stage Stage, request *http.Request) *Event {
	operator, _ := url.QueryUnescape(request.Header.Get(operatorHeader))
	return &Event{Stage: stage, Operation: strings.TrimPrefix(request.URL.Path, PathPrefix), Operator: operator, RemoteAddress: request.RemoteAddr}
}

func isFromSameMachine(request *http.Request) bool {
	remote, err := netip.ParseAddrPort(request.RemoteAddr)
	local, isTCP := request.Context().Value(http.LocalAddrContextKey).(*net.TCPAddr)
	return err == nil && isTCP && (remote.Addr().IsLoopback() || remote.Addr().Unmap() == local.AddrPort().Addr().Unmap())
}

// Handle registers handler, which may block. The operator sees the text of its error. The audit trail records the
// request before handler runs, and the reply before the operator gets it, so neither may contain a secret.
func (o Operation[Request, Reply]) Handle(server *Server, handler func(context.Context, *Request) (*Reply, error)) {
	o.register(server, func(httpRequest *http.Request, request *Request) (*Reply, error) {
		event := newEvent(StageStarted, httpRequest)
		event.setMessage(request)
		if err := server.record(event); err != nil {
			return nil, fmt.Errorf("nothing was changed, because the audit trail cannot record the operation: %w", err)
		}
		reply, err := handler(httpRequest.Context(), request)
		server.logger.Info("admin operation", "operation", string(o), "operator", event.Operator, "request", *request, "error", err)
		if event.Stage, event.Message, event.Err = StageFinished, nil, err; err == nil {
			event.setMessage(reply)
		}
		if err := server.record(event); err != nil {
			server.logger.Error("the audit trail is missing the outcome of an admin operation", "operation", string(o), "error", err)
		}
		return reply, err
	})
}

// HandleQuery is Handle for an operation that changes nothing, and so is not recorded.
func (o Operation[Request, Reply]) HandleQuery(server *Server, handler func(context.Context, *Request) (*Reply, error)) {
	o.register(server, func(httpRequest *http.Request, request *Request) (*Reply, error) {
		return handler(httpRequest.Context(), request)
	})
}

func (o Operation[Request, Reply]) register(server *Server, handler func(*http.Request, *Request) (*Reply, error)) {
	server.mux.HandleFunc("POST "+PathPrefix+string(o), func(writer http.ResponseWriter, httpRequest *http.Request) {
		var request Request
		body := http.MaxBytesReader(writer, httpRequest.Body, maxRequestBytes)
		if err := json.UnmarshalRead(body, &request, json.RejectUnknownMembers(true)); err != nil {
			http.Error(writer, err.Error(), http.StatusBadRequest)
			return
		}
		reply, err := handler(httpRequest, &request)
		if err != nil {
			status := http.StatusConflict
			if errors.Is(err, rpc.ErrRejected) {
				status = http.StatusUnprocessableEntity
			}
			http.Error(writer, err.Error(), status)
			return
		}
		writer.Header().Set("Content-Type", "application/json")
		if err := json.MarshalWrite(writer, reply); err != nil {
			server.logger.Warn("writing the admin reply failed", "operation", string(o), "error", err)
		}
	})
}

// Client calls the operations of one node.
type Client struct {
	// URL is the base URL of the node's status address.
	URL   string
	Token string
}

// dialFromDestination uses the destination's IP address as its source, which isFromSameMachine requires.
func dialFromDestination(ctx context.Context, network, address string) (net.Conn, error) {
	destination, err := net.ResolveTCPAddr(network, address)
	if err != nil {
		return nil, err
	}
	dialer := net.Dialer{LocalAddr: &net.TCPAddr{IP: destination.IP, Zone: destination.Zone}}
	connection, err := dialer.DialContext(ctx, network, destination.String())
	if errors.Is(err, syscall.EADDRNOTAVAIL) {
		err = fmt.Errorf("%w; run the command on the node's own machine", err)
	}
	return connection, err
}

// Call runs the operation on the node of client.
func (o Operation[Request, Reply]) Call(ctx context.Context, client *Client, request *Request) (*Reply, error) {
	body, err := json.Marshal(request)
	if err != nil {
		return nil, err
	}
	httpRequest, err := http.NewRequestWithContext(ctx, http.MethodPost, client.URL+PathPrefix+string(o), bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	httpRequest.Header.Set("Authorization", "Bearer "+client.Token)
	httpRequest.Header.Set(operatorHeader, url.QueryEscape(describeOperator()))
	// Unlike the default transport, this one never sends the token to a proxy.
	response, err := (&http.Transport{DisableKeepAlives: true, DialContext: dialFromDestination}).RoundTrip(httpRequest)
	if err != nil {
		return nil, fmt.Errorf("%s: no answer from the node at %s: %w", string(o), client.URL, err)
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		message, _ := io.ReadAll(io.LimitReader(response.Body, maxErrorBytes))
		err := fmt.Errorf("%s: %s", string(o), bytes.TrimSpace(message))
		if response.StatusCode == http.StatusUnprocessableEntity {
			err = RejectionError{err}
		}
		return nil, err
	}
	reply := new(Reply)
	if err := json.UnmarshalRead(response.Body, reply); err != nil {
		return nil, fmt.Errorf("%s: reading the reply: %w", string(o), err)
	}
	return reply, nil
}
