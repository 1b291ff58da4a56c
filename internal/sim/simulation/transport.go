package simulation

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"net/http"
	"net/http/httptest"
	"time"

	"heliotrope.example/mtca/internal/mirror/mirrorapi"
	"heliotrope.example/mtca/internal/mirror/mirrorclient"
	"heliotrope.example/mtca/internal/rpc"
	"heliotrope.example/mtca/internal/sequencer/sequencerapi"
	"heliotrope.example/mtca/internal/sim/simenv"
)

const callTimeout = 3 * time.Second

// mirrorTransport carries HTTP requests to a mirror's handler over the simulated network.
type mirrorTransport struct {
	cluster *cluster
	process *simenv.Process
	target  *node
}

func (t mirrorTransport) Send(request *mirrorclient.Request, done func(*mirrorclient.Response, error)) {
	if request.WriteBody == nil {
		t.exchange(request, nil, done)
		return
	}
	var body bytes.Buffer
	var err error
	t.process.Go(func() { err = request.WriteBody(&body) }, func() {
		switch {
		case err != nil:
			done(nil, err)
		case t.cluster.DrawChance(t.cluster.Network.LossProbability):
			t.cluster.counts["interrupted upload"]++
			// A cut anywhere else would depend on how the random ticket compresses.
			t.exchange(request, body.Bytes()[:body.Len()-1], func(*mirrorclient.Response, error) { done(nil, rpc.ErrUnavailable) })
		default:
			t.exchange(request, body.Bytes(), done)
		}
	})
}

// exchange keeps bodies out of the trace, because upload tickets are random.
func (t mirrorTransport) exchange(request *mirrorclient.Request, stream []byte, done func(*mirrorclient.Response, error)) {
	var responses []*mirrorclient.Response // one for each copy of the request that arrives
	serve := func(server *simenv.Process, reply func([]byte, error)) {
		handler, recorder := t.target.mirror, httptest.NewRecorder()
		server.Go(func() {
			handler.ServeHTTP(recorder, must(request.NewHTTPRequest(context.Background(), "http://mirror.test", bytes.NewReader(stream))))
		}, func() {
			responses = append(responses, &mirrorclient.Response{StatusCode: recorder.Code, Body: recorder.Body.Bytes()})
			reply(binary.BigEndian.AppendUint16([]byte{byte(len(responses) - 1)}, uint16(recorder.Code)), nil)
		})
	}
	t.process.Exchange(t.target.Name, append([]byte(request.Path), request.Body...), request.Timeout, serve, func(reply []byte, err error) {
		if err != nil {
			done(nil, err)
			return
		}
		done(responses[reply[0]], nil)
	})
}

// sealedSizeTransport stands in for a reader's GET /1/sealed-size. Readers use goroutines, so the
// real one cannot run here.
type sealedSizeTransport struct {
	cluster *cluster
	process *simenv.Process
}

func (t sealedSizeTransport) Send(request *mirrorclient.Request, done func(*mirrorclient.Response, error)) {
	serve := func(server *simenv.Process, reply func([]byte, error)) {
		signedSize := t.cluster.audit.signedSize
		leader := server.DialLeader(t.cluster.sequencers.listNames())
		sequencerapi.GetSealedSize.Go(leader, &sequencerapi.SealedSizeRequest{LogNumber: 1}, callTimeout,
			func(sealed *sequencerapi.SealedSizeReply, err error) {
				if err != nil {
					reply(nil, fmt.Errorf("%w: %w", rpc.ErrUnavailable, err))
					return
				}
				if sealed.Size < signedSize {
					t.cluster.report("I7", "the sealed size is %d after the CA signed size %d", sealed.Size, signedSize)
				}
				reply(mirrorapi.MarshalSize(sealed.Size), nil)
			})
	}
	t.process.Exchange(readerName, []byte(request.Path), request.Timeout, serve, func(body []byte, err error) {
		if err != nil {
			done(nil, err)
			return
		}
		done(&mirrorclient.Response{StatusCode: http.StatusOK, Body: body}, nil)
	})
}

// confirmationRecorder tells the auditor which roots other replicas have confirmed.
type confirmationRecorder struct {
	rpc.Caller
	audit *auditor
}

func (r confirmationRecorder) Send(method uint16, request []byte, timeout time.Duration, done func([]byte, error)) {
	if method != sequencerapi.ConfirmRoot.ID() {
		r.Caller.Send(method, request, timeout, done)
		return
	}
	r.Caller.Send(method, request, timeout, func(reply []byte, err error) {
		if err == nil {
			r.audit.confirmedRoots[must(rpc.Decode[sequencerapi.ConfirmReply](reply)).Root] = true
		}
		done(reply, err)
	})
}
