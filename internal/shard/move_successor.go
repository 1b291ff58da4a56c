package shard

import (
	"fmt"

	"heliotrope.example/mtca/internal/rpc"
	"heliotrope.example/mtca/internal/shard/shardapi"
)

// refuseBeforeImport makes a moved method fail for a record of another shard until the import of that shard is complete. Frontends
// remember a complete import, which a rollback of this shard may undo. The repeated import would overwrite their writes.
func refuseBeforeImport[Request any](s *Shard, synchronize func(*Request, func(error))) func(*Request, func(error)) {
	return func(request *Request, done func(error)) {
		source, found := s.findSource(request)
		if !found || s.leader.completeImports[source] {
			synchronize(request, done)
			return
		}
		s.replica.Read(func(err error) {
			if err == nil {
				err = s.requireImport(source)
			}
			if err != nil {
				done(err)
				return
			}
			synchronize(request, done)
		})
	}
}

// requireImport follows a linearizable read.
func (s *Shard) requireImport(source uint16) error {
	progress, err := getImport(s.replica.BufferedState(), source)
	switch {
	case err != nil:
		return s.reportReadError(err)
	case s.leader == nil:
		return rpc.NotLeaderError{}
	case !progress.IsComplete:
		return fmt.Errorf("%w: the import of shard-%d into shard-%d is not complete", rpc.ErrRejected, source+1, s.config.Number+1)
	}
	s.leader.completeImports[source] = true
	return nil
}

// findSource returns the shard from which this one imports the record of request, if there is one and this replica leads.
func (s *Shard) findSource(request any) (source uint16, found bool) {
	topology := s.config.Topology
	if s.leader == nil || topology == nil {
		return 0, false
	}
	switch request := request.(type) {
	case *shardapi.AccountRequest:
		source = request.ID.Shard()
	case *shardapi.Account:
		source = request.ID.Shard()
	case *shardapi.SuspensionRequest:
		source = request.ID.Shard()
	case *shardapi.KeyRequest:
		source = request.Thumbprint.SelectShard(topology.CountAccountShards())
	case *shardapi.ClaimRequest:
		source = request.Thumbprint.SelectShard(topology.CountAccountShards())
	case *shardapi.OverrideChange, *shardapi.OverridesRequest:
		source = 0
	default: // The key hashes of all sources are one list, which the import only extends.
		return 0, false
	}
	for source != s.config.Number {
		successor, isMoving := topology.FindSuccessor(source)
		if !isMoving || successor == s.config.Number {
			return source, isMoving
		}
		source = successor
	}
	return 0, false
}
