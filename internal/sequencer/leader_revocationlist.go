package sequencer

import (
	"cmp"
	"slices"
	"time"

	"heliotrope.example/mtca/internal/logstore"
	"heliotrope.example/mtca/internal/sequencer/sequencerapi"
	"heliotrope.example/mtca/mtc"
	"heliotrope.example/mtca/verify"
)

const (
	// revocationListRefreshSeconds is far below logclient.DefaultMaxRevocationAge.
	revocationListRefreshSeconds = 5 * 60
	// The pause after each list bounds the lists per second, and gives each reader 10 MB/s to copy them.
	minRevocationListPause     = 5 * time.Millisecond
	revocationListPausePerByte = 100 * time.Nanosecond
	// listTransferTimeout is how long a reader may take for one part of a list.
	listTransferTimeout = 30 * time.Second
)

// revocationScope names the revocations of a committed crlRecord: those below nextEvent.
type revocationScope struct {
	nextEvent sequencerapi.EventPosition
	ranges    []sequencerapi.RevokedRange
}

func (m *machine) getRevocationScope() revocationScope {
	return revocationScope{m.NextEvent, m.events.RevokedRanges}
}

// includes reports whether s has every revocation that m has applied.
func (s revocationScope) includes(m *machine) bool {
	return m.LastRevocation < s.nextEvent && len(s.ranges) == len(m.events.RevokedRanges)
}

// listRanges returns the union of the ranges that have an unexpired entry.
func (s revocationScope) listRanges(expired verify.ExpiredSizes) (ranges []mtc.SerialRange) {
	for _, revoked := range s.ranges {
		if serials := (mtc.SerialRange{Start: revoked.Start, End: revoked.End}); !expired.ContainsRange(serials) {
			ranges = append(ranges, serials)
		}
	}
	return mergeSerialRanges(ranges)
}

// mergeSerialRanges replaces ranges by their sorted union.
func mergeSerialRanges(ranges []mtc.SerialRange) []mtc.SerialRange {
	slices.SortFunc(ranges, func(a, b mtc.SerialRange) int { return cmp.Compare(a.Start, b.Start) })
	merged := ranges[:0]
	for _, next := range ranges {
		if last := len(merged) - 1; last >= 0 && next.Start <= merged[last].End {
			merged[last].End = max(merged[last].End, next.End)
		} else {
			merged = append(merged, next)
		}
	}
	return merged
}

// listExpiredSizes returns the sizes below which the revocations are deleted.
func (m *machine) listExpiredSizes() (expired verify.ExpiredSizes) {
	for _, log := range m.Logs {
		expired = append(expired, log.getRevocationStart())
	}
	return expired
}

// revocationLists is the leader's state for the lists that relying parties put in their snapshots.
type revocationLists struct {
	task task
	// serials holds the single revocations below nextEvent. It belongs to the running task.
	serials   verify.SerialSet
	nextEvent sequencerapi.EventPosition
	current   signedRevocationList // zero until it is signed
	transfers []*listTransfer
}

// listTransfer keeps a list of several parts, however many supersede it, until its readers have finished or are idle.
type listTransfer struct {
	list        signedRevocationList
	readerCount int
	lastUseTime time.Duration
}

type signedRevocationList struct {
	crlRecord
	scope    revocationScope
	document []byte
	// latestLandmark is the number of the latest landmark that the leader's log had.
	latestLandmark uint64
}

// advanceRevocationList issues a list at the start of a leadership, after revocations and landmarks, and periodically.
// The key signs only after the record with its number, time and contents is committed (I1).
func (l *leader) advanceRevocationList() {
	lists := &l.revocationLists
	age := l.loop.Now().Unix() - lists.current.ThisUpdate
	if lists.current.Number >= l.check.minCRLNumber && lists.current.scope.includes(&l.machine) && max(age, -age) < revocationListRefreshSeconds &&
		lists.current.latestLandmark == l.machine.events.GetLatestLandmark(l.log.Number).Number {
		return
	}
	l.startTask(&lists.task, "issue the revocation list", func(finish func(error)) {
		l.commitRevocationScope(finish, func(record crlRecord, scope revocationScope) {
			add := func(revocation *sequencerapi.Revocation) { lists.serials.Add(revocation.Serial) }
			l.visitRevocations(lists.nextEvent, scope.nextEvent, add, finish, func() {
				lists.nextEvent = scope.nextEvent
				// The sizes are read after the events, so they cover every event that was deleted meanwhile.
				expired, events := l.machine.listExpiredSizes(), l.machine.events
				runOffLoop(l, func() (signedRevocationList, error) { return l.signRevocationList(record, scope, expired, &events) }, finish, func(signed signedRevocationList) {
					lists.current = signed
					pause := minRevocationListPause + time.Duration(len(signed.document))*revocationListPausePerByte
					lists.task.notBefore = l.loop.Monotonic() + pause
					l.after(pause, l.advance)
					finish(nil)
				})
			})
		})
	})
}

// commitRevocationScope commits a record for the revocations that are applied now.
func (l *leader) commitRevocationScope(fail func(error), done func(crlRecord, revocationScope)) {
	scope := l.machine.getRevocationScope()
	// The command's time has only whole seconds, which a restored group could repeat.
	minNumber := max(l.check.minCRLNumber, uint64(max(l.loop.Now().UnixMilli(), 0)))
	l.propose(&command{CRL: &crlRecord{Number: minNumber, NextEvent: scope.nextEvent}}, func(result any, err error) {
		if err != nil {
			fail(err)
			return
		}
		done(result.(crlRecord), scope)
	})
}

// visitRevocations reads the events in [start, end), one list per turn of the loop.
func (l *leader) visitRevocations(start, end sequencerapi.EventPosition, visit func(*sequencerapi.Revocation), fail func(error), done func()) {
	l.post(func() {
		list, err := listEvents(l.replica.State(), start, end)
		if err != nil {
			fail(err)
			return
		}
		for _, event := range list.Events {
			if event.Revocation != nil {
				visit(event.Revocation)
			}
		}
		if list.Next == end {
			done()
			return
		}
		l.visitRevocations(list.Next, end, visit, fail, done)
	})
}

// signRevocationList runs off the loop.
func (l *leader) signRevocationList(record crlRecord, scope revocationScope, expired verify.ExpiredSizes, events *logstore.EventIndex) (signedRevocationList, error) {
	serials := &l.revocationLists.serials
	serials.RemoveExpired(expired)
	list := verify.RevocationList{Ranges: scope.listRanges(expired), Revocations: verify.Revocations{
		Number: record.Number, Time: time.Unix(record.ThisUpdate, 0), Expired: expired, Serials: serials,
	}}
	list.Landmarks = listSignedLandmarks(events, uint16(len(expired)), list.Time)
	header, encoded, err := list.Sign(l.signer)
	return signedRevocationList{record, scope, slices.Concat(header, encoded), events.GetLatestLandmark(l.log.Number).Number}, err
}

// listSignedLandmarks returns the landmarks for a list dated listTime. Beyond verify.MaxSignedLandmarks it omits
// the newest, as clients do (draft-ietf-plants-merkle-tree-certs-09, Section 7.4).
func listSignedLandmarks(events *logstore.EventIndex, logCount uint16, listTime time.Time) (signed verify.SignedLandmarks) {
	remainingCount := uint64(verify.MaxSignedLandmarks)
	for i := range logCount {
		first := events.FindExpiredLandmark(i+1, listTime.Add(-logstore.LandmarkClockTolerance).Unix()).Number
		count := min(events.GetLatestLandmark(i+1).Number-first, remainingCount)
		signed, remainingCount = append(signed, events.ExportLandmarks(i+1, first, first+count)), remainingCount-count
	}
	return signed
}

// replyWhenListed is replyWithResult for a revocation. It delays a success until the signed list has the
// revocation, so that the caller's next snapshot does, but for at most sequencerapi.LongPollTimeout.
func replyWhenListed[Reply any](l *leader, reply func(*Reply, error)) func(any, error) {
	return func(result any, err error) {
		nextEvent, lists := l.machine.NextEvent, &l.revocationLists
		l.longPolls.Wait(func() bool {
			return err != nil || !l.isActive() || lists.current.NextEvent >= nextEvent || lists.current.scope.includes(&l.machine)
		}, func(bool) { replyWithResult(reply)(result, err) })
	}
}

func (l *leader) handleFetchRevocationList(request *sequencerapi.RevocationListRequest, reply func(*sequencerapi.RevocationListReply, error)) {
	lists := &l.revocationLists
	l.longPolls.Wait(func() bool {
		return request.Offset > 0 || !l.isActive() || lists.current.Number > request.Number
	}, func(isReady bool) {
		switch {
		case !l.isActive():
			reply(nil, l.newNotLeaderError())
		case !isReady:
			reply(&sequencerapi.RevocationListReply{}, nil)
		default:
			reply(l.selectListPart(request))
		}
	})
}

// selectListPart starts a transfer of the current list at offset 0, and otherwise continues one.
func (l *leader) selectListPart(request *sequencerapi.RevocationListRequest) (*sequencerapi.RevocationListReply, error) {
	lists, number, now := &l.revocationLists, request.Number, l.loop.Monotonic()
	if request.Offset == 0 {
		number = lists.current.Number
	}
	index := slices.IndexFunc(lists.transfers, func(transfer *listTransfer) bool { return transfer.list.Number == number })
	if index < 0 {
		if number != lists.current.Number {
			return nil, newRejection("revocation list number %d is not current", number)
		}
		index, lists.transfers = len(lists.transfers), append(lists.transfers, &listTransfer{list: lists.current})
	}
	transfer := lists.transfers[index]
	part := l.selectDocumentPart(transfer.list.document, request.Offset)
	if transfer.lastUseTime = now; request.Offset == 0 {
		transfer.readerCount++
	}
	if request.Offset+uint64(len(part.Data)) >= part.Size {
		transfer.readerCount--
	}
	lists.transfers = slices.DeleteFunc(lists.transfers, func(transfer *listTransfer) bool {
		return transfer.readerCount <= 0 || now-transfer.lastUseTime > listTransferTimeout
	})
	return &sequencerapi.RevocationListReply{Number: number, Part: *part}, nil
}

// GetCRLNumber returns the number of the last crlRecord that this replica has applied. It must be called on the loop.
func (s *Sequencer) GetCRLNumber() uint64 { return s.machine.CRL.Number }
