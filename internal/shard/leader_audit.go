package shard

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"time"

	"heliotrope.example/mtca/internal/audit"
	"heliotrope.example/mtca/internal/rpc"
	"heliotrope.example/mtca/internal/writebuffer"
)

const (
	probeTimeout  = 500 * time.Millisecond
	probeInterval = time.Second
	// archiveInterval separates two checks for a segment to archive.
	archiveInterval = time.Minute
	// maxSearchCount bounds the queries that hold blocks in memory.
	maxSearchCount = 16
)

var errNoTrail = fmt.Errorf("%w: the shard has no audit trail until all of its replicas are upgraded", rpc.ErrRejected)

// auditLeader is the leader's state for the audit trail.
type auditLeader struct {
	// held is not nil during the first probe of a leader without a trail. It holds the proposals meanwhile, so that
	// a new shard commits nothing without a record.
	held []func()
	// mayStart means that no replica is outdated. Until the trail has started, commandStartAudit then precedes each proposal,
	// because Raft may have dropped the last one.
	mayStart bool
	// cancelUpload ends the upload in progress, for which a shutdown would wait.
	cancelUpload func()
	// isArchiving is set during an upload, and archivesAll from an Archive call until no closed segment is local.
	isArchiving, archivesAll bool
	archiveError             error // of the last upload
}

func (l *leader) startAudit() {
	if !l.state.getCertificateTrail().IsStarted() {
		l.audit.held = []func(){}
		l.after(0, l.probeReplicas)
	}
	if l.config.AuditArchive != nil {
		l.after(archiveInterval, l.archivePeriodically)
	}
}

// probeReplicas starts the trail unless a replica answers that it does not know one. If a replica that did not answer
// returns with such a version, it stops at that command, and continues there after its upgrade.
func (l *leader) probeReplicas() {
	peers := l.replica.ListPeers()
	pendingCount, hasOutdated := len(peers)+1, false
	finish := func(err error) {
		if pendingCount, hasOutdated = pendingCount-1, hasOutdated || rpc.IsUnknownMethod(err); pendingCount > 0 {
			return
		}
		held := l.audit.held
		l.audit.held, l.audit.mayStart = nil, !hasOutdated
		l.proposeAuditStart()
		for _, propose := range held {
			propose()
		}
		l.after(probeInterval, func() {
			if !l.state.getCertificateTrail().IsStarted() {
				l.probeReplicas()
			}
		})
	}
	for _, peer := range peers {
		audit.Probe.Go(peer, &rpc.Empty{}, probeTimeout, func(_ *rpc.Empty, err error) { l.after(0, func() { finish(err) }) })
	}
	finish(nil)
}

func (l *leader) proposeAuditStart() {
	if l.audit.mayStart && !l.state.getCertificateTrail().IsStarted() {
		command, _ := appendCommand(nil, commandStartAudit, l.loop.Now(), &rpc.Empty{}) // rpc.Empty always has an encoding.
		l.replica.Propose(command, func(any, error) {})
	}
}

// proposeAudited proposes command, after the start of the trail if that is due.
func (l *leader) proposeAudited(command []byte, done func(any, error)) {
	if l.audit.held != nil {
		kept := bytes.Clone(command)
		l.audit.held = append(l.audit.held, func() { l.replica.Propose(kept, done) })
		return
	}
	l.proposeAuditStart()
	l.replica.Propose(command, done)
}

// stopAudit lets the held proposals fail.
func (l *leader) stopAudit() {
	if l.audit.isArchiving {
		l.audit.cancelUpload()
	}
	for _, propose := range l.audit.held {
		l.loop.Post(propose)
	}
}

// requireTrail calls next once the state is current and has a trail, or else fail.
func (s *Shard) requireTrail(fail func(error), next func()) {
	if l := s.leader; l != nil && l.audit.held != nil {
		l.audit.held = append(l.audit.held, func() { s.requireTrail(fail, next) })
		return
	}
	s.replica.Read(func(err error) {
		if err == nil && !s.state.getCertificateTrail().IsStarted() {
			err = errNoTrail
		}
		if err != nil {
			fail(err)
			return
		}
		next()
	})
}

func (s *Shard) registerAuditHandlers(mux *rpc.Mux) {
	audit.Probe.Handle(mux, func(_ *rpc.Empty, reply func(*rpc.Empty, error)) { reply(&rpc.Empty{}, nil) })
	appendRecords := newHandler(s, func(request *audit.AppendRequest, done func(error)) {
		s.requireTrail(done, func() { s.propose(commandAppendAudit, s.loop.Now(), request, done) })
	}, respondWith(func(*audit.AppendRequest) (*rpc.Empty, error) { return &rpc.Empty{}, nil }))
	audit.Append.Handle(mux, func(request *audit.AppendRequest, reply func(*rpc.Empty, error)) {
		if err := audit.VisitRecords(request.Records, func(*audit.Record, []byte) {}); err != nil { // It would halt all replicas.
			reply(nil, err)
			return
		}
		appendRecords(request, reply)
	})
	registerHandler(s, mux, audit.Find, func(_ *audit.FindRequest, done func(error)) { s.requireTrail(done, func() { done(nil) }) }, s.respondToSearch)
	registerHandler(s, mux, audit.Archive, s.startArchiving, s.respondWithArchiveProgress)
}

// respondToSearch reads off the loop. A failure of the archive, unlike one of the disk, leaves the replica running.
func (s *Shard) respondToSearch(request *audit.FindRequest, reply func(*audit.Page, error)) error {
	switch {
	case request.Trail >= audit.TrailCount:
		reply(nil, fmt.Errorf("%w: audit trail %d is unknown", rpc.ErrRejected, request.Trail))
		return nil
	case s.searchCount >= maxSearchCount:
		reply(nil, fmt.Errorf("%w: %d audit queries are in progress", rpc.ErrOverloaded, s.searchCount))
		return nil
	}
	s.searchCount++
	search, state := s.state.trails[request.Trail].StartSearch(request), s.replica.ShareState()
	var page *audit.Page
	var err error
	s.loop.Go(func() {
		if err = s.readOffLoop(state, readSnapshot(search.ReadDatabase)); err == nil {
			page, err = search.Finish(s.config.AuditArchive)
		}
	}, func() {
		s.searchCount--
		reply(page, err)
	})
	return nil
}

func (s *Shard) startArchiving(request *audit.ArchiveRequest, done func(error)) {
	s.requireTrail(done, func() {
		switch {
		case s.config.AuditArchive == nil:
			done(fmt.Errorf("%w: the node file of the shard's leader has no [storage.s3] table", rpc.ErrRejected))
		case request.Start:
			s.propose(commandCloseAudit, s.loop.Now(), &rpc.Empty{}, done)
		default:
			done(nil)
		}
	})
}

// respondWithArchiveProgress also resumes the uploads, so that a poll continues them after a change of leader.
func (s *Shard) respondWithArchiveProgress(request *audit.ArchiveRequest, reply func(*audit.ArchiveReply, error)) error {
	l := s.leader
	if l == nil {
		reply(nil, rpc.NotLeaderError{})
		return nil
	}
	result := new(audit.ArchiveReply)
	if !request.Start && l.audit.archiveError != nil {
		result.Error = l.audit.archiveError.Error()
	}
	l.audit.archivesAll, l.audit.archiveError = true, nil
	l.archiveSegment()
	s.queueRead(&s.orderReads, readSnapshot(func(reader writebuffer.Reader) (err error) {
		result.RemainingCount, err = audit.CountLocalSegments(reader)
		return err
	}), func(err error) { reply(result, err) })
	return nil
}

func (l *leader) archivePeriodically() {
	l.after(archiveInterval, l.archivePeriodically)
	l.archiveSegment()
}

// archiveSegment moves the oldest local segment if one is due, and then the next. The object is durable before the command
// that deletes the pages. After a crash between the two, the next leader writes the same object again.
func (l *leader) archiveSegment() {
	if l.audit.isArchiving {
		return
	}
	ctx, cancel := context.WithCancel(context.Background())
	l.audit.isArchiving, l.audit.cancelUpload = true, cancel
	state, localBytes := l.replica.ShareState(), l.config.AuditLocalBytes
	if l.audit.archivesAll {
		localBytes = 0
	}
	finish := func(hasMoved bool, err error) {
		cancel()
		l.audit.isArchiving, l.audit.archiveError = false, err
		if err != nil && !l.stopped {
			l.metrics.archiveFailures.Inc()
			l.logger.Warn("archiving the audit trail failed; its segments stay on the disk", "error", err)
		}
		if l.audit.archivesAll = l.audit.archivesAll && err == nil && (hasMoved || localBytes > 0); err == nil && (hasMoved || l.audit.archivesAll) {
			l.after(0, l.archiveSegment)
		}
	}
	var location *audit.Location
	var readError, uploadError error
	l.loop.Go(func() {
		var upload *audit.Upload
		if readError = l.readOffLoop(state, readSnapshot(func(reader writebuffer.Reader) (err error) {
			upload, err = audit.ReadUpload(reader, localBytes)
			return err
		})); readError == nil {
			location, uploadError = upload.Run(ctx, l.config.AuditArchive)
		}
	}, func() {
		if err := cmp.Or(readError, uploadError); err != nil || location == nil || l.stopped {
			finish(false, err)
			return
		}
		l.propose(commandMoveAudit, l.loop.Now(), location, func(err error) { finish(true, err) })
	})
}
