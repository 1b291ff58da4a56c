package simulation

import (
	"fmt"
	"net/http"
	"strings"
	"time"

	"heliotrope.example/mtca/internal/api/mirrorapi"
	"heliotrope.example/mtca/internal/api/mirrorclient"
	"heliotrope.example/mtca/internal/api/sequencerapi"
	"heliotrope.example/mtca/internal/rpc"
	"heliotrope.example/mtca/internal/sim/simenv"
	"heliotrope.example/mtca/internal/sim/simhttp"
)

const callTimeout = 3 * time.Second

func dialAll(process *simenv.Process, names []string) (callers []rpc.Caller) {
	for _, name := range names {
		callers = append(callers, process.Dial(name))
	}
	return callers
}

// dialMirror returns the transport from process to a mirror's handler.
func (c *cluster) dialMirror(process *simenv.Process, target *node) mirrorclient.Transport {
	return simhttp.Transport{
		From: process, To: target.Name, GetHandler: func() http.Handler { return target.mirror },
		SampleInterruption: func() bool {
			isInterrupted := c.SampleChance(c.Network.LossProbability) || process == target.interruptedUploader
			if isInterrupted {
				c.counts["interrupted upload"]++
			}
			return isInterrupted
		},
	}
}

// subtreeFault is what happens to the sign-subtree requests to a mirror.
type subtreeFault int

const (
	subtreesSigned subtreeFault = iota
	subtreesRejected
	subtreesLost
)

// uploadTransport is the sequencer's transport to a mirror. It adds delay to each round trip.
type uploadTransport struct {
	mirrorclient.Transport
	process *simenv.Process
	target  *node
	delay   time.Duration
}

func (t uploadTransport) Send(request *mirrorclient.Request, done func(*mirrorclient.Response, error)) {
	switch fault := t.target.subtreeFault; {
	case request.Path == mirrorapi.PathSignSubtree && fault == subtreesRejected:
		t.process.After(t.delay, func() { done(&mirrorclient.Response{StatusCode: http.StatusTooManyRequests}, nil) })
	case request.Path == mirrorapi.PathSignSubtree && fault == subtreesLost:
		t.process.After(request.Timeout, func() { done(nil, rpc.ErrUnavailable) })
	case t.delay == 0:
		t.Transport.Send(request, done)
	default:
		t.Transport.Send(request, func(response *mirrorclient.Response, err error) {
			t.process.After(t.delay, func() { done(response, err) })
		})
	}
}

// failSubtreeRequests lets up to three mirrors store rounds for which they then sign no subtree.
func (f *faultInjector) failSubtreeRequests(*node) {
	for range 1 + f.Random.IntN(mirrorQuorum) {
		target := f.mirrors[f.Random.IntN(mirrorCount)]
		target.subtreeFault = subtreesRejected + subtreeFault(f.Random.IntN(2))
		f.after(maxFaultLength, func() { target.subtreeFault = subtreesSigned })
	}
}

// sealedSizeTransport stands in for a reader's GET /N/sealed-size. Readers use goroutines, so the
// real one cannot run here.
type sealedSizeTransport struct {
	cluster   *cluster
	process   *simenv.Process
	logNumber uint16
}

func (t sealedSizeTransport) Send(request *mirrorclient.Request, done func(*mirrorclient.Response, error)) {
	var nonces mirrorapi.NonceTree
	nonce, _ := mirrorapi.ParseSealedSizePath(strings.TrimPrefix(request.Path, fmt.Sprint("/", t.logNumber)))
	index := nonces.Add(nonce)
	serve := func(server *simenv.Process, reply func([]byte, error)) {
		signedSize := uint64(len(t.cluster.audit.signingTimes))
		leader := server.DialLeader(t.cluster.sequencers.listNames())
		sequencerapi.GetSealedSize.Go(leader, &sequencerapi.SealedSizeRequest{LogNumber: t.logNumber, NonceRoot: nonces.HashRoot()}, callTimeout,
			func(sealed *sequencerapi.SealedSizeReply, err error) {
				if err != nil {
					reply(nil, fmt.Errorf("%w: %w", rpc.ErrUnavailable, err))
					return
				}
				if sealed.Size < signedSize {
					t.cluster.report("I7", "the sealed size is %d after the CA signed size %d", sealed.Size, signedSize)
				}
				reply(nonces.MarshalSealedSize(index, sealed.Size, sealed.Signature), nil)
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
			r.audit.confirmedRoots[requireValue(rpc.Decode[sequencerapi.ConfirmReply](reply)).Root] = true
		}
		done(reply, err)
	})
}
