package reader

import (
	"golang.org/x/sync/errgroup"

	"heliotrope.example/mtca/internal/api/sequencerapi"
	"heliotrope.example/mtca/mtc"
)

func isExpired(logs []sequencerapi.LogHead, serial mtc.Serial) bool {
	return int(serial.LogNumber()) <= len(logs) && serial.Index() < logs[serial.LogNumber()-1].GetRevocationStart()
}

func isEventExpired(logs []sequencerapi.LogHead, event *sequencerapi.Event) bool {
	return event.IsExpired(func(serial mtc.Serial) bool { return isExpired(logs, serial) })
}

// deleteExpiredRevocations removes from memory what has expired in the logs of next.
func (r *Reader) deleteExpiredRevocations(next *view) {
	logs, memberCount := next.head.Logs, 0
	for _, event := range next.events.Sets.DeleteExpired(func(serial mtc.Serial) bool { return isExpired(logs, serial) }) {
		memberCount += event.GetBlock().Count()
	}
	r.revocations.deleteExpired(logs)
	r.revocations.addExpiredCount(memberCount)
}

// compactEvents removes expired revocations from the event file once they are the majority. After a
// failure, the next expiry or restart brings another attempt.
func (r *Reader) compactEvents() error {
	r.storageMutex.Lock()
	defer r.storageMutex.Unlock()
	logs, isMajority := r.revocations.takeExpiredMajority()
	if !isMajority || !r.isStorageOpen {
		return nil
	}
	return r.events.Load().Compact(r.ctx, func(event sequencerapi.Event) bool { return isEventExpired(logs, &event) })
}

// crlSet holds the DER CRL of each partition.
type crlSet struct {
	number uint64
	// isFromDisk marks the set of an earlier run, whose number a restored sequencer may never exceed.
	isFromDisk bool
	partitions [sequencerapi.CRLPartitionCount][]byte
}

func (s *crlSet) isReplacedBy(number uint64) bool {
	return number > s.number || s.isFromDisk && number != s.number
}

// getHighestCRLNumber returns the highest number of a CRL or revocation list that the reader has, or had at its start.
func (r *Reader) getHighestCRLNumber() uint64 {
	number := r.storedCRLNumber
	if crls := r.crls.Load(); crls != nil {
		number = max(number, crls.number)
	}
	if list := r.revocationList.Load(); list != nil {
		number = max(number, list.number)
	}
	return number
}

// copyCRLs replaces the CRLs if the sequencer has announced later ones.
func (r *Reader) copyCRLs() error {
	copied := &crlSet{number: r.crlNumber.Load()}
	if current := r.crls.Load(); copied.number == 0 || current != nil && !current.isReplacedBy(copied.number) {
		return nil
	}
	var fetches errgroup.Group
	for partition := range copied.partitions {
		fetches.Go(func() error {
			var crl []byte
			for size := uint64(1); uint64(len(crl)) < size; {
				reply, err := callSequencer(r, sequencerapi.FetchCRL,
					&sequencerapi.CRLRequest{Number: copied.number, Partition: uint8(partition), Offset: uint64(len(crl))})
				if err != nil {
					return err
				}
				crl, size = append(crl, reply.Data...), reply.Size
			}
			copied.partitions[partition] = crl
			return nil
		})
	}
	if err := fetches.Wait(); err != nil {
		return err
	}
	err := r.Store().WriteCRLs(&sequencerapi.CRLSet{Number: copied.number, Partitions: copied.partitions[:]})
	r.crls.Store(copied) // also if the disk is full
	return err
}

// loadCRLs publishes the stored CRLs if they are the announced ones. Any others may be from an old disk.
func (r *Reader) loadCRLs(announcedNumber uint64) {
	r.crls.CompareAndSwap(nil, r.readStoredCRLs(announcedNumber))
}

// readStoredCRLs returns nil unless the stored CRLs have number.
func (r *Reader) readStoredCRLs(number uint64) *crlSet {
	stored, err := r.Store().ReadCRLs()
	if err != nil {
		r.config.Logger.Warn("reading the stored CRLs failed", "error", err)
	} else if len(stored.Partitions) == sequencerapi.CRLPartitionCount && number == stored.Number {
		return &crlSet{number: stored.Number, isFromDisk: true, partitions: [sequencerapi.CRLPartitionCount][]byte(stored.Partitions)}
	}
	return nil
}
