package reader

import (
	"sync"
	"time"

	"heliotrope.example/mtca/internal/sequencer/sequencerapi"
)

// sealedSizeInterval separates the queries for one log, whatever the rate of public requests.
const sealedSizeInterval = 20 * time.Millisecond

// sealedSizeQueries coalesces requests for the sealed size. A request shares only a query that starts
// after its arrival, so every answer is linearizable.
type sealedSizeQueries struct {
	mutex sync.Mutex
	// next has a key for each log whose queries are running, with the query that has yet to start or nil.
	next map[uint16]*sealedSizeQuery
}

type sealedSizeQuery struct {
	done  chan struct{}
	reply *sequencerapi.SealedSizeReply
	err   error
}

func (r *Reader) joinSealedSizeQuery(logNumber uint16) *sealedSizeQuery {
	queries := &r.sealedSizes
	queries.mutex.Lock()
	defer queries.mutex.Unlock()
	query, isRunning := queries.next[logNumber]
	if query == nil {
		query = &sealedSizeQuery{done: make(chan struct{})}
		queries.next[logNumber] = query
	}
	if !isRunning {
		go r.runSealedSizeQueries(logNumber)
	}
	return query
}

func (r *Reader) runSealedSizeQueries(logNumber uint16) {
	for query := r.sealedSizes.takeNext(logNumber); query != nil; query = r.sealedSizes.takeNext(logNumber) {
		query.reply, query.err = callSequencer(r, sequencerapi.GetSealedSize, &sequencerapi.SealedSizeRequest{LogNumber: logNumber})
		close(query.done)
		r.sleepWhileOpen(sealedSizeInterval)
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
