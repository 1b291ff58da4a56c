package raftgroup

import (
	"errors"

	"heliotrope.example/mtca/internal/raftgroup/storage"
	"heliotrope.example/mtca/internal/rpc"
)

func (r *Replica) registerHandlers() {
	methodStep.Handle(r.config.Mux, func(request *envelope, _ func(*rpc.Empty, error)) {
		r.dispatch(request.Address, func(s *session) { s.transport.receive(request) }, func(error) {})
	})
	methodProbe.Handle(r.config.Mux, r.probes.handleProbe)
	methodReport.Handle(r.config.Mux, func(request *address, reply func(*report, error)) {
		r.handleFence(&fenceRequest{Address: *request}, reply)
	})
	methodFence.Handle(r.config.Mux, r.handleFence)
	methodCondition.Handle(r.config.Mux, r.handleCondition)
	methodDiscard.Handle(r.config.Mux, r.discarder.handleDiscard)
	methodRejoin.Handle(r.config.Mux, func(request *address, reply func(*report, error)) {
		r.dispatch(*request, func(s *session) { s.restart.commitRejoinEntry(reply) }, func(err error) { reply(nil, err) })
	})
	methodReadChunk.Handle(r.config.Mux, func(request *chunkRequest, reply func(*chunk, error)) {
		r.dispatch(request.Address, func(s *session) { s.exports.serveChunk(request, reply) }, func(err error) { reply(nil, err) })
	})
}

func (r *Replica) handleFence(request *fenceRequest, reply func(*report, error)) {
	r.dispatch(request.Address, func(s *session) {
		s.restart.raiseMinimumTerm(request.Term)
		s.restart.observePeerOverride(request.Override)
		reply(s.makeReport(), nil)
	}, func(err error) {
		if r.recovery.haltedReport != nil && errors.Is(err, storage.ErrNotOpen) {
			reply(r.recovery.haltedReport, nil) // Its next session joins above every term by itself.
			return
		}
		reply(nil, err)
	})
}

// dispatch calls either handle or reject, on the loop.
func (r *Replica) dispatch(source address, handle func(*session), reject func(error)) {
	r.config.Loop.Post(func() {
		if err := r.peers.checkAddress(source); err != nil {
			reject(err)
		} else if s := r.session; s == nil || !s.opened {
			reject(storage.ErrNotOpen)
		} else {
			if source.Membership != nil && *source.Membership != s.hardState.Membership {
				s.run(func() { s.voters.adoptMembership(*source.Membership) })
			}
			if source.MissingHead != nil {
				s.run(func() { s.adoptMissingHead(source.MissingHead) })
			}
			if s.detached {
				reject(storage.ErrNotOpen)
			}
			s.run(func() { handle(s) })
		}
	})
}
