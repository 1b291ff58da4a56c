package simulation

import (
	"time"

	"heliotrope.example/mtca/internal/api/sequencerapi"
	"heliotrope.example/mtca/internal/rpc"
	"heliotrope.example/mtca/mtc"
)

// streamPosition identifies an entry among those that shards send to the sequencer.
type streamPosition struct {
	shard, epoch uint16
	sequence     uint64
}

// submission is what a shard and the sequencer have exchanged about an entry.
type submission struct {
	offeredEntry
	// sentDeadline is the earliest of the deadline in the run and of those that follow from the validity period.
	sentDeadline time.Time
	// runs contains, for each run with the entry, the entries that the sequencer had not acknowledged before.
	runs           [][]*submission
	acknowledgedAt time.Time // in true time
	// loggedSerial is 0 until the sequencer reports the outcome. isWithheld means that it did not report the entry's hash.
	loggedSerial       mtc.Serial
	isNull, isWithheld bool
}

// submissionRecorder tells the auditor which entries a shard sends, and what the sequencer returns.
type submissionRecorder struct {
	rpc.Caller
	audit *auditor
}

func (r submissionRecorder) Send(method uint16, request []byte, timeout time.Duration, done func([]byte, error)) {
	var recordReply func(reply []byte)
	switch method {
	case sequencerapi.Submit.ID():
		run := requireValue(rpc.Decode[sequencerapi.Run](request))
		sent, firstSequence := r.audit.recordRun(run), run.FirstSequence
		recordReply = func(reply []byte) {
			nextSequence := requireValue(rpc.Decode[sequencerapi.SubmitReply](reply)).NextSequence
			for i, entry := range sent {
				if firstSequence+uint64(i) < nextSequence && entry.acknowledgedAt.IsZero() {
					entry.acknowledgedAt = r.audit.Now()
				}
			}
		}
	case sequencerapi.AwaitCertified.ID():
		awaited := requireValue(rpc.Decode[sequencerapi.AwaitCertifiedRequest](request))
		recordReply = func(reply []byte) {
			r.audit.recordOutcomes(awaited, requireValue(rpc.Decode[sequencerapi.AwaitCertifiedReply](reply)).Spans)
		}
	default:
		r.Caller.Send(method, request, timeout, done)
		return
	}
	r.Caller.Send(method, request, timeout, func(reply []byte, err error) {
		if err == nil {
			recordReply(reply)
		}
		done(reply, err)
	})
}

// recordRun returns the submission of each entry of run.
func (a *auditor) recordRun(run *sequencerapi.Run) (sent []*submission) {
	if run.IsRestored {
		a.counts["run of a restored shard"]++
	}
	var unacknowledged []*submission
	for i, entry := range run.Entries {
		position, offered := streamPosition{run.Shard, run.Epoch, run.FirstSequence + uint64(i)}, a.entries[string(entry.Entry)]
		current := a.submissions[position]
		if current == nil || current.expectation != offered.expectation {
			deadline := time.Unix(entry.Deadline, 0)
			if deadline.Before(offered.computeEarliestDeadline()) {
				a.report("I5", "%s started at %v, and its shard sent the deadline %v", offered.name, offered.startTime, deadline)
			}
			current = &submission{offeredEntry: offered, sentDeadline: selectEarliest(deadline, offered.notBefore.Add(maxBackdate), offered.notAfter)}
			a.submissions[position], offered.submission = current, current
		}
		if sent = append(sent, current); current.acknowledgedAt.IsZero() {
			unacknowledged = append(unacknowledged, current)
		}
	}
	for _, entry := range unacknowledged {
		entry.runs = append(entry.runs, unacknowledged)
	}
	return sent
}

// recordOutcomes ignores the entries of a shard's lost history that it has not sent.
func (a *auditor) recordOutcomes(request *sequencerapi.AwaitCertifiedRequest, spans []sequencerapi.Span) {
	nullHash := mtc.HashLeaf(mtc.NullEntry())
	for _, span := range spans {
		for i, hash := range span.LeafHashes {
			if entry := a.submissions[streamPosition{request.Shard, request.Epoch, span.FirstSequence + uint64(i)}]; entry != nil {
				entry.loggedSerial, entry.isNull = span.FirstSerial+mtc.Serial(i), hash == nullHash
				entry.isWithheld = entry.isWithheld || hash == mtc.Hash{}
				a.outcomes[entry.loggedSerial] = entry
			}
		}
	}
}
