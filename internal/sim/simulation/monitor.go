package simulation

import (
	"crypto/ed25519"
	"time"

	"heliotrope.example/mtca/internal/api/sequencerapi"
	"heliotrope.example/mtca/internal/rpc"
	"heliotrope.example/mtca/internal/sim/simenv"
	"heliotrope.example/mtca/mtc"
)

const monitorInterval = 500 * time.Millisecond

// monitor reads from the sequencer what a reader would publish, and checks it.
type monitor struct {
	*auditor
	process *simenv.Process
	leader  rpc.Caller
	// checkedSize is the end of the last checked batch record.
	checkedSize uint64
}

func (c *cluster) startMonitor() {
	c.hasMonitor = true
	c.AddMachine("monitor", rpc.RoleReader, func(p *simenv.Process) func() {
		(&monitor{auditor: c.audit, process: p, leader: p.DialLeader(c.sequencers.listNames())}).pollHead()
		return nil
	}).Start()
}

func (m *monitor) pollHead() {
	sequencerapi.GetHead.Go(m.leader, &sequencerapi.HeadRequest{}, callTimeout, func(head *sequencerapi.Head, err error) {
		m.process.After(monitorInterval, m.pollHead)
		if err != nil {
			return
		}
		size := head.Logs[0].Size
		if size < m.published {
			m.report("I7", "the published size fell from %d to %d", m.published, size)
		}
		m.published = size
		m.checkPublishedCheckpoint(&head.Logs[0])
		m.checkBacklog()
		m.checkExpiredSize(head.Logs[0].ExpiredSize)
		m.checkedSize = max(m.checkedSize, head.Logs[0].ExpiredSize)
		if size > m.checkedSize {
			m.fetchBatches(size)
		}
		if m.nextEvent = head.NextEvent; m.nextEvent > m.checkedEvent {
			m.fetchEvents(head.NextEvent)
		}
	})
}

// checkPublishedCheckpoint requires the root of a seal, in a note that the CA and a quorum of mirrors have signed.
func (m *monitor) checkPublishedCheckpoint(head *sequencerapi.LogHead) {
	if head.Size == 0 {
		return
	}
	note, err := mtc.ParseSignedCheckpoint(head.Checkpoint)
	if err != nil || note.Size != head.Size || note.Root != head.Root || head.Root != m.seals[head.Size].hash || len(note.Signatures) <= mirrorQuorum {
		m.report("I4", "the head of size %d has the root %v and the note %.200q (error %v), but the seal is %v", head.Size, head.Root, head.Checkpoint, err, m.seals[head.Size])
	}
}

// checkBacklog allows for the one run that crosses the limit.
func (m *monitor) checkBacklog() {
	for _, n := range m.sequencers.nodes {
		if status := n.sequencer.Status(); status.Size-status.CertifiedSize > maxUncertifiedEntries+maxFillerRunSize {
			m.report("I6", "%s has %d uncertified entries, with a limit of %d", n.Name, status.Size-status.CertifiedSize, maxUncertifiedEntries)
		}
	}
}

func (m *monitor) fetchBatches(size uint64) {
	request := &sequencerapi.BatchesRequest{LogNumber: 1, Start: m.checkedSize, End: size}
	sequencerapi.FetchBatches.Go(m.leader, request, callTimeout, func(list *sequencerapi.BatchList, err error) {
		if err != nil {
			return
		}
		for i := range list.Records {
			m.checkBatchRecord(&list.Records[i])
			m.checkedSize = max(m.checkedSize, list.Records[i].End)
		}
	})
}

// checkBatchRecord looks each cosignature up among the recorded ones instead of verifying it.
func (a *auditor) checkBatchRecord(record *sequencerapi.BatchRecord) {
	if end, found := a.batchEnds[record.Start]; found && end != record.End {
		a.report("I4", "the batch record from index %d ended at %d, and now at %d", record.Start, end, record.End)
	}
	a.batchEnds[record.Start] = record.End
	if !record.IsCovered() {
		a.report("I4", "the batch record [%d, %d) has the subtrees %v and %v", record.Start, record.End, record.Subtrees[0].Subtree, record.Subtrees[1].Subtree)
	}
	for _, subtree := range record.Subtrees {
		signerIDs := make(map[mtc.TrustAnchorID]bool)
		for _, cosignature := range subtree.Cosignatures {
			expected := signatureRecord{cosignature.CosignerID, statement{subtree: subtree.Subtree, hash: subtree.Hash}}
			if a.signatures[[ed25519.SignatureSize]byte(cosignature.Signature)] == expected {
				signerIDs[cosignature.CosignerID] = true
			}
		}
		if subtree.Subtree.Size() > 0 && (!signerIDs[a.ca.verifier.ID()] || len(signerIDs) <= mirrorQuorum) {
			a.report("I4", "the batch record of subtree %v has valid cosignatures of %v", subtree.Subtree, signerIDs)
		}
	}
}

func (m *monitor) fetchEvents(end sequencerapi.EventPosition) {
	sequencerapi.FetchEvents.Go(m.leader, &sequencerapi.EventsRequest{End: end}, callTimeout, func(list *sequencerapi.EventList, err error) {
		if err != nil {
			return
		}
		m.checkedEvent = max(m.checkedEvent, min(list.Next, end))
		for _, event := range list.Events {
			if event.Revocation != nil {
				m.revoked[event.Revocation.Serial] = true
				continue
			}
			landmark := event.Landmark
			m.checkTimestamp("a landmark", time.Unix(landmark.Expiry, 0).Add(-maxLifetime))
			if landmark.Number == uint64(len(m.landmarks))+1 {
				m.landmarks = append(m.landmarks, landmark.Size)
			}
			if landmark.Number > uint64(len(m.landmarks)) || m.landmarks[landmark.Number-1] != landmark.Size || landmark.Size > m.published {
				m.report("I1", "landmark %d has size %d, after the sizes %v and a published size of %d", landmark.Number, landmark.Size, m.landmarks, m.published)
			}
		}
	})
}
