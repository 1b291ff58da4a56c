// Package simhttp carries the HTTP requests of mirrors and their clients between simulated machines.
package simhttp

import (
	"bytes"
	"context"
	"errors"
	"net/http"
	"net/http/httptest"

	"heliotrope.example/mtca/internal/mirror/mirrorclient"
	"heliotrope.example/mtca/internal/sim/simenv"
)

// Servers maps each process that serves HTTP to its handler.
type Servers map[*simenv.Process]http.Handler

// Dial returns the transport from a process to the machine named to.
func (s Servers) Dial(from *simenv.Process, to string) mirrorclient.Transport {
	return transport{s, from, to}
}

type transport struct {
	servers Servers
	from    *simenv.Process
	to      string
}

// Send sends the request as one message, and the response as another.
func (t transport) Send(request *mirrorclient.Request, done func(*mirrorclient.Response, error)) {
	var stream bytes.Buffer
	if request.WriteBody != nil {
		if err := request.WriteBody(&stream); err != nil {
			done(nil, err)
			return
		}
	}
	// Bodies hold random signatures and tickets, so only the path enters the trace.
	t.from.Exchange(t.to, []byte(request.Path), request.Timeout, func(server *simenv.Process, reply func([]byte, error)) {
		httpRequest, err := request.NewHTTPRequest(context.Background(), "http://"+t.to, bytes.NewReader(stream.Bytes()))
		if err != nil {
			reply(nil, err)
			return
		}
		recorder := httptest.NewRecorder()
		t.servers[server].ServeHTTP(recorder, httpRequest)
		reply(nil, &responseCarrier{mirrorclient.Response{StatusCode: recorder.Code, Body: recorder.Body.Bytes()}})
	}, func(_ []byte, err error) {
		if carrier, found := errors.AsType[*responseCarrier](err); found {
			done(&carrier.response, nil)
		} else {
			done(nil, err)
		}
	})
}

// responseCarrier travels as the error of a reply, the only part that stays out of the trace.
type responseCarrier struct{ response mirrorclient.Response }

func (*responseCarrier) Error() string { return "HTTP response" }
