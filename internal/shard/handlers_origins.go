package shard

import (
	"fmt"
	"slices"

	"heliotrope.example/mtca/internal/api/shardapi"
	"heliotrope.example/mtca/internal/rpc"
	"heliotrope.example/mtca/internal/shard/state"
	"heliotrope.example/mtca/internal/writebuffer"
)

func (s *Shard) respondWithOrigins(request *shardapi.OriginsRequest, reply func(*shardapi.OriginList, error)) error {
	serials := request.Serials
	if len(serials) == 0 || !slices.IsSorted(serials) || serials[len(serials)-1]-serials[0] >= shardapi.MaxOriginSpan {
		reply(nil, fmt.Errorf("%w: expected ascending serial numbers that span at most %d", rpc.ErrRejected, shardapi.MaxOriginSpan))
		return nil
	}
	queueOrderRead(s, func(view *state.State, reader writebuffer.Reader) (*shardapi.OriginList, error) {
		return view.Streams.ListOrigins(reader, request.CAIndex, serials)
	}, reply)
	return nil
}
