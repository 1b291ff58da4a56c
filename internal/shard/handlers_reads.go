package shard

import (
	"fmt"
	"slices"

	"heliotrope.example/mtca/internal/api/shardapi"
	"heliotrope.example/mtca/internal/rpc"
	"heliotrope.example/mtca/internal/shard/state"
	"heliotrope.example/mtca/internal/writebuffer"
)

// The reads of orders and issuance records, which run off the loop unless the order is cached.

// respondToOrderRead reads an older order off the loop, and leaves the order cache to the orders in
// progress. After a landmark, downloads of such orders outnumber new orders (journal/landmark-downloads.md).
func (s *Shard) respondToOrderRead(request *shardapi.OrderRequest, reply func(*shardapi.OrderReply, error)) error {
	if len(s.state.Orders.ListUncached(request.ID)) == 0 {
		return s.respondWithOrder(request, reply)
	}
	leaderTime := s.getLeaderTime()
	queueOrderRead(&s.reads, func(view *state.State, reader writebuffer.Reader) (*shardapi.OrderReply, error) {
		if request.WithIssuance {
			if result, err := state.ReadValidOrder(reader, request.ID); result != nil || err != nil {
				return result, err
			}
		}
		current, err := view.Orders.GetState(reader, request.ID)
		return &shardapi.OrderReply{State: current, LeaderTime: leaderTime}, err
	}, func(result *shardapi.OrderReply, err error) {
		if err == nil && result.State != nil && mustWait(request, result.State) {
			getID := func(request *shardapi.OrderRequest) shardapi.OrderID { return request.ID }
			newHandler(s, withOrder(s, getID, synchronizeTimedRead[shardapi.OrderRequest](s)), s.respondWithOrder)(0, request, reply)
			return
		}
		reply(result, err)
	})
	return nil
}

func (s *Shard) respondToAuthorizationRead(id *shardapi.AuthorizationID, reply func(*shardapi.AuthorizationReply, error)) error {
	if s.state.Orders.IsCached(id.Order) {
		return respondWith(s.readAuthorization)(id, reply)
	}
	queueOrderRead(&s.reads, func(view *state.State, reader writebuffer.Reader) (*shardapi.AuthorizationReply, error) {
		return view.Orders.DescribeAuthorization(reader, *id)
	}, reply)
	return nil
}

func (r *readScheduler) respondWithOrderList(request *shardapi.ListOrdersRequest, reply func(*shardapi.ListOrdersReply, error)) error {
	queueOrderRead(r, func(view *state.State, reader writebuffer.Reader) (*shardapi.ListOrdersReply, error) {
		return view.Orders.List(reader, request)
	}, reply)
	return nil
}

func (r *readScheduler) respondWithIssuance(position *shardapi.Position, reply func(*shardapi.IssuanceReply, error)) error {
	queueSnapshotRead(r, &r.pointReads, 0, func(view *state.State, reader writebuffer.Reader) (*shardapi.IssuanceReply, error) {
		return view.Streams.ReadIssuanceReply(reader, *position)
	}, reply)
	return nil
}

func (r *readScheduler) respondToIssuanceSearch(request *shardapi.SerialRequest, reply func(*shardapi.IssuanceReply, error)) error {
	queueOrderRead(r, func(view *state.State, reader writebuffer.Reader) (*shardapi.IssuanceReply, error) {
		return view.Streams.FindIssuance(reader, request.CAIndex, request.Serial)
	}, reply)
	return nil
}

func (r *readScheduler) respondWithControl(request *shardapi.ControlRequest, reply func(*shardapi.ControlReply, error)) error {
	overrideID := r.replica.GetOverrideID()
	queueSnapshotRead(r, &r.pointReads, 0, func(view *state.State, reader writebuffer.Reader) (*shardapi.ControlReply, error) {
		return view.ReadControl(reader, request, overrideID)
	}, reply)
	return nil
}

func (r *readScheduler) respondWithOrigins(request *shardapi.OriginsRequest, reply func(*shardapi.OriginList, error)) error {
	serials := request.Serials
	if len(serials) == 0 || !slices.IsSorted(serials) || serials[len(serials)-1]-serials[0] >= shardapi.MaxOriginSpan {
		reply(nil, fmt.Errorf("%w: expected ascending serial numbers that span at most %d", rpc.ErrRejected, shardapi.MaxOriginSpan))
		return nil
	}
	queueOperatorRead(r, func(view *state.State, reader writebuffer.Reader) (*shardapi.OriginList, error) {
		return view.Streams.ListOrigins(reader, request.CAIndex, serials)
	}, reply)
	return nil
}
