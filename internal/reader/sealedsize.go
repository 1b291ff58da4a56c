package reader

import (
	"net/http"
	"sync"
	"time"

	"heliotrope.example/mtca/internal/api/mirrorapi"
	"heliotrope.example/mtca/internal/api/sequencerapi"
	"heliotrope.example/mtca/internal/publichttp"
)

const (
	// sealedSizeInterval separates the queries for one log, whatever the rate of public requests.
	// Each may cost the sequencer a signature.
	sealedSizeInterval = 100 * time.Millisecond
	// sealedSizeTimeout keeps requests from accumulating while the sequencer is unreachable.
	sealedSizeTimeout = 3 * time.Second
	// headQueryKey takes the place of the log number in a query for the certified sizes of all logs.
	headQueryKey = 0
)

// sealedSizeQueries coalesces requests for the sealed size. A request shares only a query that starts
// after its arrival, so every response is linearizable.
type sealedSizeQueries struct {
	client *sequencerClient
	mutex  sync.Mutex
	// next has a key for each log whose queries are running, with the query that has yet to start or nil.
	next map[uint16]*sealedSizeQuery
}

type sealedSizeQuery struct {
	nonces mirrorapi.NonceTree // guarded by the mutex until the query starts, and then constant
	done   chan struct{}
	reply  *sequencerapi.SealedSizeReply
	head   *sequencerapi.Head // replaces reply under headQueryKey
	err    error
}

// serve gives a restarted mirror its minimum size. It does not wait for the reader's own minimum head. A
// path without a nonce gets the size as unsigned text.
func (q *sealedSizeQueries) serve(logNumber uint16, path string) publichttp.Response {
	nonce, hasNonce := mirrorapi.ParseSealedSizePath(path)
	if !hasNonce && path != mirrorapi.PathSealedSize {
		return publichttp.NewError(http.StatusNotFound, "the nonce is not 32 lower-case hexadecimal digits")
	}
	query, nonceIndex := q.join(logNumber, nonce, hasNonce)
	hasResponse := query.awaitReply()
	if hasResponse && !hasNonce {
		return publichttp.NewResponse(contentTypeText, publichttp.CacheNever, mirrorapi.MarshalSize(query.reply.Size))
	}
	if hasResponse && len(query.reply.Signature) > 0 {
		return publichttp.NewResponse(contentTypeBinary, publichttp.CacheNever, query.nonces.MarshalSealedSize(nonceIndex, query.reply.Size, query.reply.Signature))
	}
	return publichttp.NewError(http.StatusServiceUnavailable, "the sequencer has no leader that responds")
}

// awaitReply reports whether the query succeeds within sealedSizeTimeout.
func (q *sealedSizeQuery) awaitReply() bool {
	select {
	case <-q.done:
		return q.err == nil
	case <-time.After(sealedSizeTimeout):
		return false
	}
}

func (q *sealedSizeQueries) join(logNumber uint16, nonce mirrorapi.Nonce, hasNonce bool) (query *sealedSizeQuery, nonceIndex int64) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	query, isRunning := q.next[logNumber]
	if query == nil {
		query = &sealedSizeQuery{done: make(chan struct{})}
		q.next[logNumber] = query
	}
	if hasNonce {
		nonceIndex = query.nonces.Add(nonce)
	}
	if !isRunning {
		go q.run(logNumber)
	}
	return query, nonceIndex
}

func (q *sealedSizeQueries) run(logNumber uint16) {
	for query := q.takeNext(logNumber); query != nil; query = q.takeNext(logNumber) {
		if logNumber == headQueryKey {
			query.head, query.err = callSequencer(q.client, sequencerapi.GetHead, &sequencerapi.HeadRequest{})
		} else {
			query.reply, query.err = callSequencer(q.client, sequencerapi.GetSealedSize, &sequencerapi.SealedSizeRequest{LogNumber: logNumber, NonceRoot: query.nonces.HashRoot()})
		}
		close(query.done)
		q.client.sleepWhileOpen(sealedSizeInterval)
	}
}

func (q *sealedSizeQueries) takeNext(logNumber uint16) *sealedSizeQuery {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	query := q.next[logNumber]
	if q.next[logNumber] = nil; query == nil {
		delete(q.next, logNumber)
	}
	return query
}
