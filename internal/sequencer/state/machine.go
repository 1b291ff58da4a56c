// Package state is the sequencer's replicated state. Raft applies commands to a Machine. A leader has only the Machine's
// View, so it can change the state in one way: by proposing a Command.
package state

import (
	"bytes"
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2"

	"heliotrope.example/mtca/internal/api/sequencerapi"
	"heliotrope.example/mtca/internal/logstore"
	"heliotrope.example/mtca/internal/raftgroup"
	"heliotrope.example/mtca/internal/retention"
	"heliotrope.example/mtca/internal/rpc"
	"heliotrope.example/mtca/internal/tilestore"
	"heliotrope.example/mtca/mtc"
)

// InitialLog describes entries that every node's store contains before the first start, such as a
// generated log. They count as certified and expired. It must be the same on all replicas.
type InitialLog struct {
	Size uint64
	Root mtc.Hash
	// Directory, if not empty, is a tile store with those entries, for a replica that starts empty after its peers have pruned them.
	Directory string
}

// Options configures a Machine.
type Options struct {
	InitialLog InitialLog
	// TruncateStore calls SetStore with a store whose current log has no entries beyond the state's.
	TruncateStore func() error
	// FlushState makes the effects of all completed calls of Apply durable.
	FlushState func() error
}

// Machine is the replicated state machine. It is deterministic: it reads no clock, and its only
// effects are on the state database and the log store.
//
// Recovery: the store is synchronized before the applied index is, so after a crash it is at or
// ahead of the database, and replayed appends are skipped.
type Machine struct {
	options Options
	store   *logstore.Store
	// copiedEnd is the largest end of a snapshot whose entries the replica began to copy. While the state ends
	// below it, the store may contain entries and batch records of a snapshot that was not installed. skipStore and applyReopening also raise it.
	copiedEnd mtc.Serial
	// runBuffer has the entries of a compressed run while that is applied.
	runBuffer []byte

	// The fields below mirror the state database.
	summary
	published   []sequencerapi.LogHead // parallel to Logs
	events      logstore.EventIndex
	blockedKeys map[mtc.Hash]bool
	ages        retention.Timeline // of the serial numbers that landmarks cover
}

// NewMachine returns a machine that is usable after SetStore and Load.
func NewMachine(options Options) *Machine { return &Machine{options: options} }

// SetStore replaces the log store.
func (m *Machine) SetStore(store *logstore.Store) { m.store = store }

// GetAges returns the ages of the landmarks, for a retention.Stopwatch.
func (m *Machine) GetAges() *retention.Timeline { return &m.ages }

// ReadTargets returns what the log store must contain for the state in database, and the serial number of its next entry.
func (m *Machine) ReadTargets(database pebble.Reader) (targets []logstore.Target, end mtc.Serial, err error) {
	loaded, err := m.readSummary(database)
	if err != nil {
		return nil, 0, err
	}
	return loaded.listTargets(), loaded.getEndSerial(), nil
}

// ListTargets returns what the log store must contain for the applied state.
func (m *Machine) ListTargets() []logstore.Target { return m.listTargets() }

// ApplyOverride records that committed commands may have been lost.
func (m *Machine) ApplyOverride(batch *pebble.Batch) error {
	m.OverriddenSerial, m.CheckedHistoryID = m.getEndSerial(), 0
	return m.putSummary(batch)
}

// Rejection is the result of a command that changed nothing. Every replica reaches the same one, so
// unlike an error of apply, it does not halt the replica.
type Rejection struct{ error }

// Unwrap returns the reason, which has a class of package rpc.
func (r Rejection) Unwrap() error { return r.error }

func newRejection(class error, format string, arguments ...any) Rejection {
	return Rejection{fmt.Errorf("%w: %s", class, fmt.Sprintf(format, arguments...))}
}

// readSummary returns the summary in database, or that of a new CA.
func (m *Machine) readSummary(database pebble.Reader) (*summary, error) {
	loaded, err := readRecord[summary](database, makeStateKey())
	switch {
	case err != nil:
		return nil, err
	case loaded.Version == 0:
		first := Log{Root: mtc.HashEmpty()}
		if size := m.options.InitialLog.Size; size > 0 {
			first = Log{Size: size, Root: m.options.InitialLog.Root, CertifiedSize: size, ExpiredSize: size}
		}
		return &summary{Version: stateVersion, Logs: []Log{first}, NextEvent: sequencerapi.GetFirstEvent(1)}, nil
	case loaded.Version != stateVersion:
		return nil, fmt.Errorf("the sequencer state has format version %d, expected %d", loaded.Version, stateVersion)
	}
	return loaded, nil
}

// listTargets returns what the log store must contain for s.
func (s *summary) listTargets() []logstore.Target {
	targets := make([]logstore.Target, len(s.Logs))
	for i, log := range s.Logs {
		targets[i] = logstore.Target{
			Size: log.Size, Root: log.Root, CertifiedSize: log.CertifiedSize, ExpiredSize: log.ExpiredSize, ReplacementStarts: log.ReplacementStarts,
		}
	}
	return targets
}

func (s *summary) getLogNumber() uint16 { return uint16(len(s.Logs)) }
func (s *summary) getCurrentLog() *Log  { return &s.Logs[len(s.Logs)-1] }

// getEndSerial returns the serial number of the next entry.
func (s *summary) getEndSerial() mtc.Serial {
	return mtc.NewSerial(s.getLogNumber(), s.getCurrentLog().Size)
}

// RecordCopiedEnd durably raises copiedEnd to end.
//
// Recovery: it precedes the copy, so no crash leaves copied entries from copiedEnd on.
func (m *Machine) RecordCopiedEnd(end mtc.Serial) error {
	if end <= m.copiedEnd {
		return nil
	}
	if err := m.store.WriteCopiedEnd(end); err != nil {
		return err
	}
	m.copiedEnd = end
	return nil
}

// Load rebuilds the memory of m from database.
func (m *Machine) Load(database pebble.Reader) error {
	loaded, err := m.readSummary(database)
	if err != nil {
		return err
	}
	if m.copiedEnd, err = m.store.ReadCopiedEnd(); err != nil {
		return err
	}
	m.summary, m.published = *loaded, nil
	for i, sizes := range m.Logs {
		log, err := m.store.OpenLog(uint16(i + 1))
		if err != nil {
			return err
		}
		if err := log.Batches.DeleteBefore(sizes.ExpiredSize); err != nil {
			return err
		}
		if log.Tiles.Size() < sizes.Size || log.Batches.End() < sizes.CertifiedSize {
			return fmt.Errorf("%w: log %d has %d of %d entries, and batch records for %d of %d", raftgroup.ErrExternalBehind,
				log.Number, log.Tiles.Size(), sizes.Size, log.Batches.End(), sizes.CertifiedSize)
		}
		if err := log.VerifyRoot(sizes.Size, sizes.Root); err != nil && (!errors.Is(err, tilestore.ErrPruned) || !m.mayReplaySkip(log.Number)) {
			return fmt.Errorf("the log store does not match the state database: %w", err)
		}
		head, err := readRecord[sequencerapi.LogHead](database, makePublishedKey(log.Number))
		if err != nil {
			return err
		}
		m.published = append(m.published, *head)
	}
	if m.ages, err = retention.ReadTimeline(database, makeAgesKey()); err != nil {
		return err
	}
	return m.loadEvents(database)
}

// Apply executes an encoded Command. A result of type Rejection means that the command changed nothing.
func (m *Machine) Apply(batch *pebble.Batch, encoded []byte) (result any, err error) {
	decoded, err := rpc.Decode[Command](encoded)
	if err != nil {
		return nil, err
	}
	if result, err = m.dispatch(batch, decoded); err != nil {
		return nil, err
	}
	return result, m.putSummary(batch)
}

func (m *Machine) putSummary(batch *pebble.Batch) error {
	return batch.Set(makeStateKey(), rpc.Encode(&m.summary), nil)
}

func (m *Machine) dispatch(batch *pebble.Batch, c *Command) (result any, err error) {
	switch {
	case c.NextLog != nil:
		return m.applyNextLog(c.NextLog, c.Time)
	case c.Restore != nil:
		return restorer{m}.applyRestore(batch, c.Restore, c.Time)
	case c.Reopening != nil && c.Reopening.AcceptedHalt == m.HaltReason:
		return m.applyReopening(batch, c.Reopening)
	case c.HaltStart != nil:
		if m.HaltReason != "" && m.HaltStart.HistoryID != c.HaltStart.HistoryID {
			m.HaltStart = *c.HaltStart
		}
		return nil, nil
	case m.HaltReason != "":
		return m.rejectHalted(), nil
	case c.Run != nil:
		return runAppender{m}.applyRun(batch, c.Run, c.Time)
	case len(c.CompressedRun) > 0:
		return runAppender{m}.applyCompressedRun(batch, c.CompressedRun, c.Time)
	case c.Seal != nil:
		return m.applySeal(*c.Seal, c.Time)
	case c.Certification != nil:
		return m.applyCertification(batch, c.Certification)
	case c.Landmark != nil:
		return landmarkApplier{m}.applyLandmark(batch, c)
	case c.Revocation != nil:
		return revoker{m}.applyRevocation(batch, c.Revocation, c.Time)
	case c.KeyScan != nil:
		return nil, revoker{m}.applyKeyScan(batch, c.KeyScan, c.Time)
	case c.RevokedRange != nil:
		return revoker{m}.applyRevokedRange(batch, *c.RevokedRange, false, 0, c.Time)
	case c.MergedRange != nil:
		return revoker{m}.applyRevokedRange(batch, *c.MergedRange, true, 0, c.Time)
	case c.RenewalWindow != nil:
		return revoker{m}.applyRenewalWindow(batch, c.RenewalWindow)
	case c.SetBlock != nil:
		return nil, revoker{m}.applySetBlock(batch, c.SetBlock)
	case len(c.RevokedSets) > 0:
		return nil, revoker{m}.applyRevokedSets(batch, c.RevokedSets, 0, c.Time)
	case c.IncidentSample != nil:
		return nil, applySample(batch, c.IncidentSample, c.Time)
	case c.OutboxDeletion != nil:
		return nil, deleteOutboxEntries(batch, c.OutboxDeletion)
	case c.CRL != nil:
		return revoker{m}.applyCRL(c.CRL, c.Time), nil
	case c.Accounts != nil:
		return applyAccounts(batch, c.Accounts)
	case c.Restrictions != nil:
		return applyRestrictions(batch, c.Restrictions)
	case c.AddDeferredEvents:
		return nil, revoker{m}.applyDeferredEvents(batch, c.KeepsOriginalTimes, c.Time)
	case len(c.RepeatedEvents) > 0:
		return revoker{m}.applyRepeatedEvents(batch, c.RepeatedEvents, c.KeepsOriginalTimes, c.Time)
	case c.Reopening != nil:
		return newRejection(rpc.ErrRejected, "the halt has ended: %s", c.Reopening.AcceptedHalt), nil
	case c.CheckedHistoryID != 0:
		m.CheckedHistoryID = c.CheckedHistoryID
		m.HaltStart = HaltStart{}
		return nil, nil
	case c.HaltReason != "":
		m.HaltReason, m.CheckedHistoryID = c.HaltReason, 0
		return nil, nil
	}
	return nil, errors.New("unknown sequencer command; a newer version of mtca may have written it")
}

func (m *Machine) rejectHalted() Rejection {
	return newRejection(rpc.ErrOverloaded, "the sequencer has halted: %s", m.HaltReason)
}

// getPublishedSize returns the size of the current log's last checkpoint with a mirror quorum.
func (m *Machine) getPublishedSize() uint64 { return m.published[len(m.published)-1].Size }

func (m *Machine) getCurrentStore() *logstore.Log { return m.store.GetLog(m.getLogNumber()) }

// appendEntries extends the current log.
func (m *Machine) appendEntries(entries [][]byte, leafHashes []mtc.Hash) (err error) {
	log := m.getCurrentLog()
	err = m.getCurrentStore().Tiles.Append(log.Size, entries, leafHashes)
	if (log.HasStaleEntries || m.getEndSerial() < m.copiedEnd) && errors.Is(err, tilestore.ErrConflict) {
		if err = m.options.TruncateStore(); err == nil {
			err = m.getCurrentStore().Tiles.Append(log.Size, entries, leafHashes)
		}
	}
	if err != nil {
		return err
	}
	log.Size += uint64(len(entries))
	log.Root, err = m.getCurrentStore().Tiles.Root(log.Size)
	return err
}

// applySeal halts a replica whose own root differs from the confirmed one (I2).
func (m *Machine) applySeal(proposed Seal, now int64) (any, error) {
	log := m.getCurrentLog()
	if proposed.LogNumber != m.getLogNumber() || proposed.Size <= log.Seal.Size || proposed.Size > log.Size {
		return newRejection(rpc.ErrRejected, "the seal for size %d of log %d is obsolete", proposed.Size, proposed.LogNumber), nil
	}
	if err := m.getCurrentStore().VerifyRoot(proposed.Size, proposed.Root); err != nil {
		return nil, fmt.Errorf("this replica disagrees with a committed seal: %w", err)
	}
	// Timestamp 0 would make the checkpoint signature a subtree signature.
	proposed.Timestamp = max(log.Seal.Timestamp, uint64(max(now, 1)))
	log.Seal = proposed
	return nil, nil
}

// applyCertification accepts the first record that continues the certified entries of a log up to one of its seals (I4).
func (m *Machine) applyCertification(batch *pebble.Batch, certified *Certification) (any, error) {
	record := &certified.Record
	if record.LogNumber == 0 || record.LogNumber > m.getLogNumber() {
		return newRejection(rpc.ErrRejected, "the batch record is for the unknown log %d", record.LogNumber), nil
	}
	log := &m.Logs[record.LogNumber-1]
	root, isSealed := log.Seal.Root, record.End == log.Seal.Size
	if certified.Root != (mtc.Hash{}) && record.End < log.Seal.Size {
		root, isSealed = certified.Root, true
	}
	if record.IsAbandoned != (record.LogNumber < m.getLogNumber()) || record.Start != log.CertifiedSize || !isSealed || record.Start >= record.End {
		return newRejection(rpc.ErrRejected, "the batch record [%d, %d) of log %d is obsolete", record.Start, record.End, record.LogNumber), nil
	}
	if err := m.appendBatch(record); err != nil {
		return nil, err
	}
	return nil, m.setPublished(batch, record.LogNumber, sequencerapi.LogHead{Size: record.End, Root: root, Checkpoint: certified.Checkpoint})
}

func (m *Machine) appendBatch(record *sequencerapi.BatchRecord) error {
	log := &m.Logs[record.LogNumber-1]
	log.CertifiedSize = record.End
	if record.IsAbandoned {
		log.AbandonedCount += record.End - record.Start
	}
	batches := m.store.GetLog(record.LogNumber).Batches
	// A stored record is that of a replay, or else is left from a snapshot that was not installed, or from entries that the group has lost.
	if record.Start < batches.End() {
		if stored, err := batches.Read(record.Start); err == nil && !bytes.Equal(rpc.Encode(stored), rpc.Encode(record)) {
			if err := batches.DeleteFrom(record.Start); err != nil {
				return err
			}
		}
	}
	return batches.Append(record)
}

func (m *Machine) setPublished(batch *pebble.Batch, logNumber uint16, head sequencerapi.LogHead) error {
	head.HasLostLandmarks = head.HasLostLandmarks || m.published[logNumber-1].HasLostLandmarks
	m.published[logNumber-1] = head
	return batch.Set(makePublishedKey(logNumber), rpc.Encode(&head), nil)
}

// mayReplaySkip reports whether a skip of the store may be among the commands that follow the loaded state.
func (m *Machine) mayReplaySkip(logNumber uint16) bool {
	return m.HaltReason != "" && logNumber == m.getLogNumber() && m.getEndSerial() < m.copiedEnd
}
