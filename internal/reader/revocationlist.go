package reader

import (
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"heliotrope.example/mtca/internal/api/readerapi"
	"heliotrope.example/mtca/internal/api/sequencerapi"
	"heliotrope.example/mtca/internal/publichttp"
	"heliotrope.example/mtca/internal/rpc"
	"heliotrope.example/mtca/mtc"
	"heliotrope.example/mtca/verify"
)

// revocationList is the CA's signed list. Like the CRLs, it is not stored.
type revocationList struct {
	number          uint64
	time            time.Time
	header, serials []byte
	landmarks       verify.SignedLandmarks
	// replaced is closed once the reader has stored the next list.
	replaced chan struct{}
	// replacementWait is shared by all requests, so that a list that is never replaced delays them only once.
	replacementWait sync.Once
}

// coversView reports whether the list has the last log of v and that log's latest landmark, or cannot contain more.
func (l *revocationList) coversView(v *view) bool {
	logCount := len(v.head.Logs)
	if logCount == 0 || len(l.landmarks) != logCount {
		return len(l.landmarks) >= logCount
	}
	landmarks, count := l.landmarks[logCount-1], 0
	for _, list := range l.landmarks {
		count += len(list) - 1
	}
	return count >= verify.MaxSignedLandmarks || landmarks[len(landmarks)-1].Number >= v.events.GetLatestLandmark(uint16(logCount)).Number
}

// revocationListCopier copies each revocationList of the sequencer, and serves the latest.
type revocationListCopier struct {
	config   *Config
	client   *sequencerClient
	views    *viewPublisher
	verifier *mtc.Verifier
	current  atomic.Pointer[revocationList]
}

// follow copies each list until the reader closes. It has its own long poll and does not
// wait for the disk, so a list arrives about when the sequencer acknowledges the revocations in it.
func (c *revocationListCopier) follow() {
	for number := uint64(0); ; {
		list, err := c.fetchList(number)
		if err != nil {
			c.config.Logger.Debug("copying the revocation list failed; retrying", "error", err)
			if !c.client.sleepWhileOpen(retryDelay) {
				return
			}
		} else if list != nil {
			if previous := c.current.Swap(list); previous != nil {
				close(previous.replaced)
			}
			number = list.number
		}
	}
}

// fetchList returns a verified list with a higher number, or nil if the long poll times out.
func (c *revocationListCopier) fetchList(number uint64) (*revocationList, error) {
	var document []byte
	for size := uint64(1); uint64(len(document)) < size; {
		reply, err := callSequencer(c.client, sequencerapi.FetchRevocationList,
			&sequencerapi.RevocationListRequest{Number: number, Offset: uint64(len(document))})
		if err != nil || reply.Number == 0 {
			return nil, err
		}
		document, size, number = append(document, reply.Part.Data...), reply.Part.Size, reply.Number
	}
	return c.parseList(document)
}

func (c *revocationListCopier) parseList(document []byte) (*revocationList, error) {
	list, serials, err := verify.ParseRevocationHeader(c.verifier, document)
	if err != nil {
		return nil, err
	}
	return &revocationList{
		number: list.Number, time: list.Time, header: document[:len(document)-len(serials)], serials: serials,
		landmarks: list.Landmarks, replaced: make(chan struct{}),
	}, list.CheckSerials(serials)
}

// awaitList returns the current list, or nil. A landmark is signed just after it is allocated, so it waits for
// a list with the landmarks that the reader has published: a snapshot must verify a certificate that was downloaded before it.
func (c *revocationListCopier) awaitList() *revocationList {
	current, list := c.views.current.Load(), c.current.Load()
	for range 2 { // The next list may have been started before the landmark.
		if list == nil || list.coversView(current) {
			break
		}
		list.replacementWait.Do(func() {
			select {
			case <-list.replaced:
			case <-time.After(callTimeout):
			}
		})
		list = c.current.Load()
	}
	return list
}

func (c *revocationListCopier) serve(isHeaderOnly bool) publichttp.Response {
	switch list := c.awaitList(); {
	case list == nil:
		return publichttp.NewError(http.StatusServiceUnavailable, "the reader has not received the revocation list yet")
	case isHeaderOnly:
		return publichttp.NewResponse(contentTypeBinary, cacheCheckpoint, list.header)
	default:
		return publichttp.NewResponse(contentTypeBinary, cacheCheckpoint, list.header, list.serials)
	}
}

// copyFromPeers takes the newest list of the ready readers, unless the sequencer has supplied one.
func (c *revocationListCopier) copyFromPeers(readers []rpc.Caller) {
	var newest *revocationList
	for _, reply := range callReaders(readers, readerapi.GetRevocationList, callTimeout) {
		if list, err := c.parseList(reply.Document); err == nil && (newest == nil || list.number > newest.number) {
			newest = list
		}
	}
	c.current.CompareAndSwap(nil, newest)
}
