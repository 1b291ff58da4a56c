package reader

import (
	"net/http"
	"sync"
	"time"

	"heliotrope.example/mtca/internal/api/sequencerapi"
	"heliotrope.example/mtca/internal/publichttp"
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

// coversView reports whether the list has the last log of v and that log's latest landmark, or cannot hold more.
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

// followRevocationList copies each list until the reader closes. It has its own long poll and does not
// wait for the disk, so a list arrives about when the sequencer acknowledges the revocations in it.
func (r *Reader) followRevocationList() {
	for number := uint64(0); ; {
		list, err := r.fetchRevocationList(number)
		if err != nil {
			r.config.Logger.Debug("copying the revocation list failed; retrying", "error", err)
			if !r.sleepWhileOpen(retryDelay) {
				return
			}
		} else if list != nil {
			if previous := r.revocationList.Swap(list); previous != nil {
				close(previous.replaced)
			}
			number = list.number
		}
	}
}

// fetchRevocationList returns a verified list with a higher number, or nil if the long poll times out.
func (r *Reader) fetchRevocationList(number uint64) (*revocationList, error) {
	var document []byte
	for size := uint64(1); uint64(len(document)) < size; {
		reply, err := callSequencer(r, sequencerapi.FetchRevocationList,
			&sequencerapi.RevocationListRequest{Number: number, Offset: uint64(len(document))})
		if err != nil || reply.Number == 0 {
			return nil, err
		}
		document, size, number = append(document, reply.Part.Data...), reply.Part.Size, reply.Number
	}
	return r.parseRevocationList(document)
}

func (r *Reader) parseRevocationList(document []byte) (*revocationList, error) {
	list, serials, err := verify.ParseRevocationHeader(r.verifier, document)
	if err != nil {
		return nil, err
	}
	return &revocationList{
		number: list.Number, time: list.Time, header: document[:len(document)-len(serials)], serials: serials,
		landmarks: list.Landmarks, replaced: make(chan struct{}),
	}, list.CheckSerials(serials)
}

// awaitRevocationList returns the current list, or nil. A landmark is signed just after it is allocated, so it waits for
// a list with the landmarks that the reader has published: a snapshot must verify a certificate that was downloaded before it.
func (r *Reader) awaitRevocationList() *revocationList {
	current, list := r.view.Load(), r.revocationList.Load()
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
		list = r.revocationList.Load()
	}
	return list
}

func (r *Reader) serveRevocationList(isHeaderOnly bool) publichttp.Response {
	switch list := r.awaitRevocationList(); {
	case list == nil:
		return publichttp.NewError(http.StatusServiceUnavailable, "the reader has not received the revocation list yet")
	case isHeaderOnly:
		return publichttp.NewResponse(contentTypeBinary, cacheCheckpoint, list.header)
	default:
		return publichttp.NewResponse(contentTypeBinary, cacheCheckpoint, list.header, list.serials)
	}
}
