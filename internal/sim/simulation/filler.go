package simulation

import (
	"fmt"

	"heliotrope.example/mtca/internal/api/sequencerapi"
	"heliotrope.example/mtca/internal/rpc"
	"heliotrope.example/mtca/internal/sim/simenv"
	"heliotrope.example/mtca/mtc"
)

const (
	fillerShard      = 1
	maxFillerRunSize = 120
)

// filler acts as a second shard that sends long, overlapping and sometimes premature runs, so that
// the log crosses tile and segment boundaries and reaches the sequencer's admission limit.
type filler struct {
	*cluster
	process *simenv.Process
	leader  rpc.Caller
	stopped bool

	entries                           []sequencerapi.RunEntry
	acknowledgedCount, certifiedCount int
}

func (c *cluster) startFillerProcess() *simenv.Process {
	machine := c.AddMachine("filler", rpc.RoleShard, func(*simenv.Process) func() { return nil })
	machine.Start()
	return machine.Process()
}

// makeRunEntry sometimes returns an entry that the sequencer must reject, which a shard would not send.
func (c *cluster) makeRunEntry(number int) sequencerapi.RunEntry {
	offered := offeredEntry{
		expectation: &expectation{name: fmt.Sprint("filler entry ", number), startTime: c.Now(), outageCount: c.outageCount},
		notBefore:   c.Now().Add(-backdate), notAfter: c.Now().Add(entryLifetime), deadline: c.Now().Add(caaLifetime),
	}
	if c.SampleChance(0.03) {
		offered.outageCount = -1 // It may fail at once.
		switch c.Random.IntN(3) {
		case 0:
			offered.notBefore = c.Now().Add(backdate)
		case 1:
			offered.notBefore = c.Now().Add(-maxBackdate)
		default:
			offered.notAfter = offered.notBefore.Add(maxLifetime)
		}
	}
	entry := c.makeEntry(offered)
	return sequencerapi.RunEntry{Entry: entry, LeafHash: mtc.HashLeaf(entry), Deadline: offered.deadline.Unix()}
}

func startFiller(c *cluster) *filler {
	process := c.startFillerProcess()
	f := &filler{cluster: c, process: process, leader: submissionRecorder{process.DialLeader(c.sequencers.listNames()), c.audit}}
	f.submitRun()
	f.awaitOutcome()
	return f
}

func (f *filler) submitRun() {
	if f.acknowledgedCount == len(f.entries) {
		if f.stopped {
			return
		}
		for range 1 + f.Random.IntN(maxFillerRunSize) {
			f.entries = append(f.entries, f.makeRunEntry(len(f.entries)))
		}
	}
	first := min(max(f.acknowledgedCount+f.Random.IntN(10)-8, 0), len(f.entries)-1)
	run := &sequencerapi.Run{Shard: fillerShard, FirstSequence: uint64(first), Entries: f.entries[first:], Time: f.Now().Unix()}
	sequencerapi.Submit.Go(f.leader, run, callTimeout, func(reply *sequencerapi.SubmitReply, err error) {
		if err == nil {
			if int(reply.NextSequence) < f.acknowledgedCount {
				f.report("I7", "the sequencer expects sequence number %d after it acknowledged %d entries", reply.NextSequence, f.acknowledgedCount)
			}
			f.acknowledgedCount = int(reply.NextSequence)
		}
		f.process.After(f.SampleDuration(maxThinkTime), f.submitRun)
	})
}

func (f *filler) awaitOutcome() {
	request := &sequencerapi.AwaitCertifiedRequest{Shard: fillerShard, FirstSequence: uint64(f.certifiedCount)}
	sequencerapi.AwaitCertified.Go(f.leader, request, callTimeout, func(reply *sequencerapi.AwaitCertifiedReply, err error) {
		f.process.After(retryDelay, f.awaitOutcome)
		if err != nil {
			return
		}
		for _, span := range reply.Spans {
			for i, leafHash := range span.LeafHashes {
				entry := f.entries[f.certifiedCount]
				if owner := f.audit.entries[string(entry.Entry)].expectation; leafHash == entry.LeafHash {
					f.audit.recordValid(owner, span.FirstSerial+mtc.Serial(i))
				} else {
					f.audit.recordFailed(owner)
				}
				f.certifiedCount++
			}
		}
	})
}
