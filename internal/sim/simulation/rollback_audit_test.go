package simulation

import (
	"bytes"
	"fmt"
	"net/http"
	"net/http/httptest"
	"reflect"
	"slices"
	"time"

	"heliotrope.example/mtca/internal/api/mirrorapi"
	"heliotrope.example/mtca/internal/api/sequencerapi"
	"heliotrope.example/mtca/internal/rpc"
	"heliotrope.example/mtca/internal/sim/simenv"
	"heliotrope.example/mtca/mtc"
)

const rollbackReaderName = "stored-reader"

// rollbackAuditor contains the clients and the reader of TestRollbackSeeds, none of which is rolled
// back, and checks the CA against them and against the stable mirrors.
type rollbackAuditor struct {
	*cluster
	// signedTrees contains the leaves of each checkpoint that the CA has signed, by root.
	signedTrees map[mtc.Hash][]mtc.Hash
	// signedLeaves contains, by log number, the leaves of the largest of them.
	signedLeaves map[uint16][]mtc.Hash
	// witnessed contains, by log number, the leaves of the largest checkpoint that a stable mirror has stored.
	witnessed        map[uint16][]mtc.Hash
	highestLogNumber uint16
	// hadLostSeal means that a recovery began with a seal that conflicts with a signed checkpoint.
	hadLostSeal bool

	sources    []*entrySource
	isStopping bool

	readerMachine *simenv.Machine
	// awaitsRepublication is true for a closed log whose record of abandoned entries the sequencer has lost. A reader keeps
	// serving its own, and the sequencer must commit it again from the mirrors' cosignatures.
	awaitsRepublication [mtc.DefaultMaxLogNumber + 1]bool
	head                sequencerapi.Head
	batches             []sequencerapi.BatchRecord
	events              []sequencerapi.Event
}

func startRollbackAuditor(c *cluster, selected shape) *rollbackAuditor {
	a := &rollbackAuditor{
		cluster: c, signedTrees: make(map[mtc.Hash][]mtc.Hash), signedLeaves: make(map[uint16][]mtc.Hash), witnessed: make(map[uint16][]mtc.Hash),
	}
	c.audit.checkMessage = a.checkSignature
	a.readerMachine = c.AddMachine(rollbackReaderName, rpc.RoleReader, a.startReader)
	c.build(selected)
	a.readerMachine.Start()
	process := c.startFillerProcess()
	for number := range uint16(2) {
		source := &entrySource{rollbackAuditor: a, number: number, process: process, leader: process.DialLeader(c.sequencers.listNames())}
		a.sources = append(a.sources, source)
		source.submitRun()
		source.awaitOutcome()
	}
	revoker := c.AddMachine("revoker", rpc.RoleFrontend, func(*simenv.Process) func() { return nil })
	revoker.Start()
	a.revokeCertificates(revoker.Process(), revoker.Process().DialLeader(c.sequencers.listNames()))
	return a
}

func (a *rollbackAuditor) runUntilViolation(duration time.Duration) {
	a.RunUntil(duration, func() bool { return a.violation != nil })
}

func (a *rollbackAuditor) formatOrigin(logNumber uint16) string {
	return mtc.LogOrigin(a.ca.verifier.ID(), logNumber)
}

func areConsistent(left, right []mtc.Hash) bool {
	size := min(len(left), len(right))
	return slices.Equal(left[:size], right[:size])
}

// checkSignature compares each checkpoint of the CA with all earlier ones, whether or not they were ever sent.
func (a *rollbackAuditor) checkSignature(key *recordingKey, message []byte) {
	signed, ok := parseStatement(message)
	if !ok || key.cosigner != a.ca || signed.timestamp == 0 {
		return
	}
	logNumber := uint16(1)
	for !bytes.Contains(message, []byte(a.formatOrigin(logNumber))) {
		logNumber++
	}
	a.observeMirrors()
	leaves, err := key.node.sequencer.Store().GetLog(logNumber).Tiles.ReadLeafHashes(0, signed.subtree.End)
	if err != nil || mtc.HashLeaves(leaves) != signed.hash || !areConsistent(leaves, a.signedLeaves[logNumber]) {
		a.report("no fork", "%s signed %v of log %d against a checkpoint of size %d (error: %v)", key.node.Name, signed, logNumber, len(a.signedLeaves[logNumber]), err)
	} else if len(leaves) > len(a.signedLeaves[logNumber]) {
		a.signedLeaves[logNumber] = leaves
	}
	a.signedTrees[signed.hash], a.highestLogNumber = leaves, max(a.highestLogNumber, logNumber)
}

// observeMirrors updates witnessed. A stopped mirror still shows what its disk stores.
func (a *rollbackAuditor) observeMirrors() {
	for _, n := range a.mirrors[:stableMirrorCount] {
		for i, log := range n.mirror.Status().Logs[:a.highestLogNumber] {
			if logNumber := uint16(i + 1); log.PendingSize > uint64(len(a.witnessed[logNumber])) {
				recorder := httptest.NewRecorder()
				n.mirror.ServeHTTP(recorder, httptest.NewRequest(http.MethodGet, "/"+mtc.OriginHash(log.Origin)+mirrorapi.PathPendingCheckpoint, nil))
				leaves := a.signedTrees[requireValue(mtc.ParseSignedCheckpoint(recorder.Body.Bytes())).Root]
				if !areConsistent(leaves, a.witnessed[logNumber]) {
					a.report("no fork", "%s holds another branch of log %d", n.Name, logNumber)
				}
				a.witnessed[logNumber] = leaves
			}
		}
	}
}

// hasLostSeal reports whether the leader's seal conflicts with a checkpoint that the CA has signed.
func (a *rollbackAuditor) hasLostSeal() bool {
	leader := a.sequencers.findLeader().sequencer
	size, _, _ := leader.GetSeal()
	logNumber := leader.Status().LogNumber
	return !areConsistent(requireValue(leader.Store().GetLog(logNumber).Tiles.ReadLeafHashes(0, size)), a.signedLeaves[logNumber])
}

// hasAcceptedLoss reports whether a recovery has given up entries, because they conflict with the sequencer's sealed ones.
func (a *rollbackAuditor) hasAcceptedLoss() bool {
	return a.counts["restoring only what the readers hold of the log"] > 0
}

// entrySource acts as a shard.
type entrySource struct {
	*rollbackAuditor
	number  uint16
	process *simenv.Process
	leader  rpc.Caller

	entries []sequencerapi.RunEntry
	serials []mtc.Serial // of the decided entries; 0 for a failed one
	next    int
}

func (s *entrySource) submitRun() {
	if !s.isStopping && len(s.entries)-len(s.serials) < maxUncertifiedEntries/4 {
		for range 1 + s.Random.IntN(3) {
			s.entries = append(s.entries, s.makeRunEntry(len(s.entries)))
		}
	}
	if len(s.serials) == len(s.entries) {
		return
	}
	run := &sequencerapi.Run{
		Shard: s.number, FirstSequence: uint64(s.next), Entries: s.entries[s.next:], Time: s.Now().Unix(), DecidedSequence: uint64(len(s.serials)),
	}
	sequencerapi.Submit.Go(s.leader, run, time.Second, func(reply *sequencerapi.SubmitReply, err error) {
		if err == nil {
			s.next = int(reply.NextSequence)
		}
		s.process.After(s.SampleDuration(maxThinkTime), s.submitRun)
	})
}

func (s *entrySource) awaitOutcome() {
	request := &sequencerapi.AwaitCertifiedRequest{Shard: s.number, FirstSequence: uint64(len(s.serials))}
	sequencerapi.AwaitCertified.Go(s.leader, request, callTimeout, func(reply *sequencerapi.AwaitCertifiedReply, err error) {
		s.process.After(retryDelay, s.awaitOutcome)
		if err != nil || len(reply.Spans) == 0 {
			s.next = min(s.next, len(s.serials))
			return
		}
		for _, span := range reply.Spans {
			for i, leafHash := range span.LeafHashes {
				serial := span.FirstSerial + mtc.Serial(i)
				if leafHash != s.entries[len(s.serials)].LeafHash {
					serial = 0
				}
				s.serials = append(s.serials, serial)
			}
		}
	})
}

func (a *rollbackAuditor) revokeCertificates(process *simenv.Process, leader rpc.Caller) {
	process.After(a.SampleDuration(time.Second), func() {
		if serials := a.sources[0].serials; len(serials) > 0 && !a.isStopping {
			request := &sequencerapi.RevokeRequest{Serial: serials[a.Random.IntN(len(serials))]}
			sequencerapi.Revoke.Go(leader, request, time.Second, func(*sequencerapi.RevokeReply, error) {})
		}
		a.revokeCertificates(process, leader)
	})
}

// startReader stores heads, batch records and events as a reader does, whose code uses goroutines.
func (a *rollbackAuditor) startReader(p *simenv.Process) (stop func()) {
	serveSealRecords(p, func() sequencerapi.Head {
		head := a.head
		head.LastEvents = a.events[max(0, len(a.events)-64):]
		return head
	})
	sequencerapi.FetchEvents.Handle(p.Mux, func(request *sequencerapi.EventsRequest, reply func(*sequencerapi.EventList, error)) {
		reply(&sequencerapi.EventList{Next: request.End, Events: slices.DeleteFunc(slices.Clone(a.events), func(event sequencerapi.Event) bool {
			return event.Position < request.Start || event.Position >= request.End
		})}, nil)
	})
	sequencerapi.FetchBatches.Handle(p.Mux, func(request *sequencerapi.BatchesRequest, reply func(*sequencerapi.BatchList, error)) {
		reply(&sequencerapi.BatchList{Records: slices.DeleteFunc(slices.Clone(a.batches), func(record sequencerapi.BatchRecord) bool {
			return record.LogNumber != request.LogNumber || record.End <= request.Start || record.Start >= request.End
		})}, nil)
	})
	sequencerapi.FetchEntries.Handle(p.Mux, func(_ *sequencerapi.EntriesRequest, reply func(*sequencerapi.EntriesReply, error)) {
		if !a.hadLostSeal {
			reply(nil, rpc.ErrUnavailable) // This reader stores no entries, so they must come from a mirror.
			return
		}
		reply(&sequencerapi.EntriesReply{Tiles: []sequencerapi.EntryTile{{Entries: [][]byte{mtc.NullEntry()}}}}, nil) // Like the real ones, they do not extend the log.
	})
	a.followSequencer(p, p.DialLeader(a.sequencers.listNames()))
	return nil
}

func (a *rollbackAuditor) followSequencer(p *simenv.Process, leader rpc.Caller) {
	repeat := func() { p.After(a.SampleDuration(monitorInterval), func() { a.followSequencer(p, leader) }) }
	sequencerapi.GetHead.Go(leader, &sequencerapi.HeadRequest{}, time.Second, func(head *sequencerapi.Head, err error) {
		if err != nil {
			repeat()
			return
		}
		a.copyLog(leader, head, 1, repeat)
	})
}

// copyLog copies the batch records of head from logNumber on, and then checks and copies its events.
func (a *rollbackAuditor) copyLog(leader rpc.Caller, head *sequencerapi.Head, logNumber uint16, done func()) {
	if int(logNumber) > len(head.Logs) {
		a.copyEvents(leader, head.NextEvent, done)
		return
	}
	if int(logNumber) > len(a.head.Logs) {
		a.head.Logs = append(a.head.Logs, sequencerapi.LogHead{Root: mtc.HashEmpty()})
	}
	stored, received := a.head.Logs[logNumber-1], head.Logs[logNumber-1]
	a.awaitsRepublication[logNumber] = received.Size < stored.Size && slices.ContainsFunc(a.batches, func(record sequencerapi.BatchRecord) bool {
		return record.IsAbandoned && record.LogNumber == logNumber && record.Start == received.Size && record.End == stored.Size
	})
	if received.Size < stored.Size && !a.hasAcceptedLoss() && !a.awaitsRepublication[logNumber] {
		a.report("I7", "the published size of log %d fell from %d to %d", logNumber, stored.Size, received.Size)
	}
	if received.Size <= stored.Size {
		a.copyLog(leader, head, logNumber+1, done)
		return
	}
	request := &sequencerapi.BatchesRequest{LogNumber: logNumber, Start: stored.Size, End: received.Size}
	sequencerapi.FetchBatches.Go(leader, request, maxMessageDelay, func(list *sequencerapi.BatchList, err error) {
		if err != nil || list.Records[len(list.Records)-1].End < received.Size { // A replica that is behind has only some of them.
			done()
			return
		}
		a.batches, a.head.Logs[logNumber-1] = append(a.batches, list.Records...), received
		a.copyLog(leader, head, logNumber+1, done)
	})
}

func (a *rollbackAuditor) copyEvents(leader rpc.Caller, end sequencerapi.EventPosition, done func()) {
	sequencerapi.FetchEvents.Go(leader, &sequencerapi.EventsRequest{End: end}, maxMessageDelay, func(list *sequencerapi.EventList, err error) {
		defer done()
		if err != nil {
			return
		}
		for _, stored := range a.events {
			isKept := slices.ContainsFunc(list.Events, func(event sequencerapi.Event) bool { return reflect.DeepEqual(event, stored) })
			if !isKept && (stored.Landmark == nil || !a.hasAcceptedLoss()) {
				a.report("events", "the sequencer has lost or changed the published event at position %#x", stored.Position)
			}
		}
		a.events = append(a.events, slices.DeleteFunc(list.Events, func(event sequencerapi.Event) bool { return event.Position < a.head.NextEvent })...)
		a.head.NextEvent = max(a.head.NextEvent, list.Next)
	})
}

// isIdle reports whether every entry is decided, and all mirrors and the reader have the current log.
func (a *rollbackAuditor) isIdle() bool {
	leader := a.sequencers.findLeader()
	if leader == nil || slices.ContainsFunc(a.sources, func(s *entrySource) bool { return len(s.serials) < len(s.entries) }) {
		return false
	}
	status := leader.sequencer.Status()
	isRepublished := a.hasAcceptedLoss() || !slices.Contains(a.awaitsRepublication[:], true)
	return status.Ready && isRepublished && len(a.head.Logs) == int(status.LogNumber) && a.head.Logs[status.LogNumber-1].Size == status.Size &&
		!slices.ContainsFunc(a.mirrors, func(n *node) bool { return n.mirror.Status().Logs[status.LogNumber-1].CosignedSize != status.Size })
}

func (a *rollbackAuditor) getCosignedSize(logNumber uint16) (size uint64) {
	for _, n := range a.mirrors[:stableMirrorCount] {
		size = max(size, n.mirror.Status().Logs[logNumber-1].CosignedSize)
	}
	return size
}

// checkFinalLogs checks that each valid entry has its index, and that no entry has two.
func (a *rollbackAuditor) checkFinalLogs() {
	a.observeMirrors()
	serials := make(map[mtc.Hash]mtc.Serial)
	for i := range a.head.Logs {
		logNumber := uint16(i + 1)
		for index, leafHash := range a.witnessed[logNumber][:a.getCosignedSize(logNumber)] {
			serial := mtc.NewSerial(logNumber, uint64(index))
			if other := serials[leafHash]; other != 0 && leafHash != mtc.HashLeaf(mtc.NullEntry()) && !a.hasAcceptedLoss() {
				a.report("I5", "%s and %s hold the same entry", other.Describe(), serial.Describe())
			}
			serials[leafHash] = serial
		}
	}
	for _, source := range a.sources {
		for sequence, serial := range source.serials {
			if leaves := a.witnessed[serial.LogNumber()]; serial != 0 && (serial.Index() >= uint64(len(leaves)) || leaves[serial.Index()] != source.entries[sequence].LeafHash) {
				a.report("I5", "%s is not the valid entry %s", serial.Describe(), fmt.Sprint(source.number, "/", sequence))
			}
		}
	}
}
