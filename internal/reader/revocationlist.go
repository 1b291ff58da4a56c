package reader

import (
	"net/http"
	"time"

	"heliotrope.example/mtca/internal/publichttp"
	"heliotrope.example/mtca/internal/sequencer/sequencerapi"
	"heliotrope.example/mtca/verify"
)

// revocationList is the CA's signed list. Like the CRLs, it is not stored.
type revocationList struct {
	number          uint64
	time            time.Time
	header, serials []byte
}

// followRevocationList copies each list until the reader closes. It has its own long poll and does not
// wait for the disk, so a list arrives about when the sequencer acknowledges the revocations in it.
func (r *Reader) followRevocationList(ca *servedCA) {
	for number := uint64(0); ; {
		list, err := r.fetchRevocationList(ca, number)
		if err != nil {
			r.config.Logger.Debug("copying the revocation list failed; retrying", "error", err)
			if !r.sleepWhileOpen(retryDelay) {
				return
			}
		} else if list != nil {
			ca.revocationList.Store(list)
			number = list.number
		}
	}
}

// fetchRevocationList returns a verified list with a higher number, or nil if the long poll times out.
func (r *Reader) fetchRevocationList(ca *servedCA, number uint64) (*revocationList, error) {
	var document []byte
	for size := uint64(1); uint64(len(document)) < size; {
		reply, err := callSequencer(r, sequencerapi.FetchRevocationList,
			&sequencerapi.RevocationListRequest{Number: number, Offset: uint64(len(document)), CAIndex: ca.Index})
		if err != nil || reply.Number == 0 {
			return nil, err
		}
		document, size, number = append(document, reply.Part.Data...), reply.Part.Size, reply.Number
	}
	list, serials, err := verify.ParseRevocationHeader(ca.Verifier, document)
	if err != nil {
		return nil, err
	}
	return &revocationList{list.Number, list.Time, document[:len(document)-len(serials)], serials}, list.CheckSerials(serials)
}

func (ca *servedCA) serveRevocationList(isHeaderOnly bool) publichttp.Response {
	switch list := ca.revocationList.Load(); {
	case !ca.IsOnline:
		return newOfflineError()
	case list == nil:
		return publichttp.NewError(http.StatusServiceUnavailable, "the reader has not received the revocation list yet")
	case isHeaderOnly:
		return publichttp.NewResponse(contentTypeBinary, cacheCheckpoint, list.header)
	default:
		return publichttp.NewResponse(contentTypeBinary, cacheCheckpoint, list.header, list.serials)
	}
}
