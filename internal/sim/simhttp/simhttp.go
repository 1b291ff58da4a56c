// Package simhttp carries the HTTP requests of mirrors and their clients between simulated machines.
package simhttp

import (
	"bytes"
	"context"
	"encoding/binary"
	"net/http"
	"net/http/httptest"

	"heliotrope.example/mtca/internal/api/mirrorclient"
	"heliotrope.example/mtca/internal/rpc"
	"heliotrope.example/mtca/internal/sim/simenv"
)

// Transport is a mirrorclient.Transport that sends a request as one message.
type Transport struct {
	From *simenv.Process
	To   string // the name of a machine
	// GetHandler returns the handler of the process that runs on that machine.
	GetHandler func() http.Handler
	// SampleInterruption reports whether the connection breaks at the end of an upload.
	SampleInterruption func() bool
}

// Send implements mirrorclient.Transport.
func (t Transport) Send(request *mirrorclient.Request, done func(*mirrorclient.Response, error)) {
	if request.WriteBody == nil {
		t.exchange(request, nil, done)
		return
	}
	var body bytes.Buffer
	var err error
	t.From.Go(func() { err = request.WriteBody(&body) }, func() {
		switch {
		case err != nil:
			done(nil, err)
		case t.SampleInterruption():
			// A cut anywhere else would depend on how the random ticket compresses.
			t.exchange(request, body.Bytes()[:body.Len()-1], func(*mirrorclient.Response, error) { done(nil, rpc.ErrUnavailable) })
		default:
			t.exchange(request, body.Bytes(), done)
		}
	})
}

// exchange keeps uploads and responses out of the trace, because tickets are random.
func (t Transport) exchange(request *mirrorclient.Request, stream []byte, done func(*mirrorclient.Response, error)) {
	var responses []*mirrorclient.Response // one for each copy of the request that arrives
	serve := func(server *simenv.Process, reply func([]byte, error)) {
		httpRequest, err := request.NewHTTPRequest(context.Background(), "http://mirror.test", bytes.NewReader(stream))
		if err != nil {
			reply(nil, err)
			return
		}
		handler, recorder := t.GetHandler(), httptest.NewRecorder()
		server.Go(func() { handler.ServeHTTP(recorder, httpRequest) }, func() {
			responses = append(responses, &mirrorclient.Response{StatusCode: recorder.Code, Header: recorder.Header(), Body: recorder.Body.Bytes()})
			reply(binary.BigEndian.AppendUint16([]byte{byte(len(responses) - 1)}, uint16(recorder.Code)), nil)
		})
	}
	t.From.Exchange(t.To, append([]byte(request.Path), request.Body...), request.Timeout+request.ProcessingTime, serve, func(reply []byte, err error) {
		if err != nil {
			done(nil, err)
			return
		}
		done(responses[reply[0]], nil)
	})
}
