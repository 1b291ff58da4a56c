package sequenceradmin

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"time"

	"heliotrope.example/mtca/internal/api/mirrorapi"
	"heliotrope.example/mtca/internal/api/sequencerapi"
	"heliotrope.example/mtca/internal/rpc"
)

const (
	// leaderTimeout covers an election and a long poll.
	leaderTimeout = 15 * time.Second
	// maxWaitCount is the number of long polls for which Recover waits for one history check.
	maxWaitCount = 10
	// maxSurveyedLogs is the number of logs of one CA that a mirror accepts.
	maxSurveyedLogs = 16
)

// sources contains the nodes that a recovery reads from, and waives the others.
type sources struct {
	readers []namedReader
	mirrors []Mirror
	waiver  sequencerapi.Waiver
}

type namedReader struct {
	rpc.Caller
	name string
}

func (s *Service) selectSources(omittedNodes []string) (*sources, error) {
	selected := new(sources)
	var names []string
	for i, reader := range s.ListReaders() {
		name := fmt.Sprint("reader-", i+1)
		names = append(names, name)
		if slices.Contains(omittedNodes, name) {
			selected.waiver.ReaderIndexes = append(selected.waiver.ReaderIndexes, i)
		} else {
			selected.readers = append(selected.readers, namedReader{reader, name})
		}
	}
	for _, mirror := range s.Mirrors {
		names = append(names, mirror.Name, mirror.ID)
		if slices.Contains(omittedNodes, mirror.Name) || slices.Contains(omittedNodes, mirror.ID) {
			selected.waiver.MirrorIDs = append(selected.waiver.MirrorIDs, mirror.ID)
		} else {
			selected.mirrors = append(selected.mirrors, mirror)
		}
	}
	for _, name := range omittedNodes {
		if !slices.Contains(names, name) {
			return nil, fmt.Errorf("%w: --without %q names no reader or mirror; expected one of %s", rpc.ErrRejected, name, strings.Join(names, ", "))
		}
	}
	return selected, nil
}

// survey is what the sources store of the latest log that any of them knows.
type survey struct {
	logNumber uint16
	size      uint64
	// publishedSize is the largest of the readers, which have the batch records below it.
	publishedSize uint64
}

func (s *survey) add(logNumber uint16, size, publishedSize uint64) {
	if logNumber > s.logNumber {
		*s = survey{logNumber: logNumber}
	}
	if logNumber == s.logNumber {
		s.size, s.publishedSize = max(s.size, size), max(s.publishedSize, publishedSize)
	}
}

// surveySources reads the logs from firstLog on. It needs a response from every source, because any one of them may be alone in
// storing a checkpoint or a revocation.
func (s *Service) surveySources(ctx context.Context, selected *sources, firstLog uint16) (surveyed survey, err error) {
	var mutex sync.Mutex
	var group sync.WaitGroup
	mirrorErrors := make([]error, len(selected.mirrors))
	for i, mirror := range selected.mirrors {
		group.Go(func() {
			for logNumber := firstLog; logNumber <= s.MaxLogNumber && logNumber-firstLog < maxSurveyedLogs; logNumber++ {
				checkpoint, err := s.fetchCheckpoint(ctx, mirror, logNumber, mirrorapi.PathStoredCheckpoint)
				if err != nil && logNumber == firstLog { // A mirror may reject the origin of a later log.
					mirrorErrors[i] = fmt.Errorf("%s (%s): %w", mirror.Name, mirror.ID, err)
					return
				}
				if checkpoint.Size > 0 {
					mutex.Lock()
					surveyed.add(logNumber, checkpoint.Size, 0)
					mutex.Unlock()
				}
			}
		})
	}
	group.Wait()
	failures := errors.Join(mirrorErrors...)
	for _, reader := range selected.readers {
		head, err := s.fetchStoredHead(ctx, reader)
		if err != nil {
			failures = errors.Join(failures, fmt.Errorf("%s: %w", reader.name, err))
		} else if logCount := len(head.Logs); logCount > 0 {
			surveyed.add(uint16(logCount), head.Logs[logCount-1].Size, head.Logs[logCount-1].Size)
		}
	}
	if failures != nil {
		return surveyed, fmt.Errorf("nothing was changed, because these nodes do not respond; start each on its own disk, or name it with --without:\n%w", failures)
	}
	return surveyed, nil
}

// PlanRecovery returns the effects of Recover as sentences, or none if the sequencer needs no recovery. It changes nothing.
// needsOverride means that the Raft group has no leader before the caller's override.
func (s *Service) PlanRecovery(ctx context.Context, request *sequencerapi.RecoveryRequest, needsOverride bool) (effects []string, err error) {
	selected, err := s.selectSources(request.OmittedNodes)
	if err != nil {
		return nil, err
	}
	status := &sequencerapi.HistoryStatus{LogNumber: max(s.LogNumber, 1)}
	if !needsOverride {
		if status, err = sequencerapi.AwaitHistoryCheck.Call(s.Sequencer, &sequencerapi.Waiver{}, leaderTimeout); err != nil {
			return nil, err
		}
		if status.HaltReason == "" && status.WaitReason == "" && request.CloseLog < status.LogNumber {
			return nil, nil
		}
		effects = append(effects, fmt.Sprintf("The sequencer has %d entries of log %d, of which %d are certified.", status.Size, status.LogNumber, status.CertifiedSize))
	}
	if request.DismissClaim {
		return planDismissal(status, request)
	}
	status.LogNumber = cmp.Or(status.ReopenableLog, status.LogNumber)
	surveyed, err := s.surveySources(ctx, selected, status.LogNumber)
	if err != nil {
		return nil, err
	}
	lastLog := max(status.LogNumber, surveyed.logNumber)
	isClosing := status.HaltReason != "" || request.CloseLog >= status.LogNumber || surveyed.logNumber > status.LogNumber && !needsOverride
	if isClosing && !needsOverride || request.CloseLog > 0 {
		err = s.checkLogLimit(max(lastLog, request.CloseLog))
	}
	switch {
	case err != nil:
		return nil, err
	case request.CloseLog > max(lastLog, s.LogNumber):
		return nil, fmt.Errorf("%w: --close-log is %d, but the latest known log is %d", rpc.ErrRejected, request.CloseLog, max(lastLog, s.LogNumber))
	case len(request.OmittedNodes) > 0 && s.LogNumber > max(surveyed.logNumber, request.CloseLog, 1) && (s.LogNumber != status.LogNumber || status.Size == 0):
		return nil, fmt.Errorf("%w: sequencer.log_number is %d, and only the omitted nodes may know what the CA signed in that log; start them, or add --close-log %[2]d",
			rpc.ErrRejected, s.LogNumber)
	}
	if surveyed.logNumber > 0 {
		effects = append(effects, fmt.Sprintf("The mirrors and readers hold log %d up to size %d, and the readers its batch records up to index %d.", surveyed.logNumber, surveyed.size, surveyed.publishedSize))
	}
	if len(request.OmittedNodes) > 0 {
		effects = append(effects, fmt.Sprintf("The sequencer continues without %s. If it has lost a checkpoint that only they hold, it may sign a second root for that size. "+
			"A revocation that only they hold is missing until they return.", strings.Join(request.OmittedNodes, ", ")))
	}
	return append(effects, s.describeClosing(isClosing, max(lastLog, request.CloseLog))), nil
}

func planDismissal(status *sequencerapi.HistoryStatus, request *sequencerapi.RecoveryRequest) (effects []string, err error) {
	if !sequencerapi.IsUnsignedClaim(status.HaltReason) || request.CloseLog > 0 {
		return nil, fmt.Errorf("%w: --dismiss-claim needs a halt for a mirror's unsigned claim, and no --close-log; the reason of the halt is %q", rpc.ErrRejected, status.HaltReason)
	}
	return []string{fmt.Sprintf("The sequencer continues log %d despite this: %s. If the claim is true, the CA will fork its log. "+
		"The sequencer halts again if that mirror repeats the claim.", status.LogNumber, status.HaltReason)}, nil
}

func (s *Service) checkLogLimit(closedLogNumber uint16) error {
	if closedLogNumber >= s.MaxLogNumber {
		return fmt.Errorf("%w: log %d cannot be closed: the CA certificate allows no log number above %d", rpc.ErrRejected, closedLogNumber, s.MaxLogNumber)
	}
	return nil
}

func (s *Service) describeClosing(isCertain bool, lastLog uint16) string {
	condition := "The log continues, unless a mirror or a reader is ahead of the sequencer. In that case this"
	if isCertain {
		condition = "This"
	}
	return fmt.Sprintf("%s closes the logs up to %d, of the %d that the CA certificate allows, after taking back what the mirrors and readers hold. "+
		"Issued certificates stay valid. Orders whose entries are not certified become invalid. What neither the sequencer nor a reader holds is lost: "+
		"revocations, landmarks, and the downloads of certificates. A shard that has restarted since the loss may have lost account changes too, "+
		"so it serves nothing until you run this command on one of its replicas. Chrome's policy requires a public CA to report the new log as an incident.",
		condition, lastLog, s.MaxLogNumber)
}

// Recover brings the sequencer to a checked history, and returns the results as sentences. Without DismissClaim it
// never continues a log for which the sequencer has halted. After an error it may be repeated.
func (s *Service) Recover(ctx context.Context, request *sequencerapi.RecoveryRequest) (results []string, err error) {
	selected, err := s.selectSources(request.OmittedNodes)
	if err != nil {
		return nil, err
	}
	waiver := sequencerapi.Waiver{}
	for waitCount := 0; ctx.Err() == nil; {
		status, err := sequencerapi.AwaitHistoryCheck.Call(s.Sequencer, &waiver, leaderTimeout)
		if err != nil {
			return results, fmt.Errorf("the sequencer has no leader; start the other replicas, and repeat the command on each one that waits for its peers: %w", err)
		}
		switch {
		case status.HaltReason != "" && len(results) > 0 && (request.DismissClaim || sequencerapi.IsUnsignedClaim(status.HaltReason)):
			// A mirror that makes a false claim for every log would otherwise use up the log numbers in one command.
			return results, fmt.Errorf("%s The sequencer has halted again; see docs/operation/recovery.md before you repeat the command: %s", strings.Join(results, " "), status.HaltReason)
		case status.HaltReason != "" && request.DismissClaim:
			if _, err := sequencerapi.Restore.Call(s.Sequencer, &sequencerapi.RestoreStep{DismissedHalt: status.HaltReason}, callTimeout); err != nil {
				return nil, err
			}
			results = append(results, "The claim is dismissed.")
		case status.ReopenableLog != 0:
			if _, err := sequencerapi.Restore.Call(s.Sequencer, &sequencerapi.RestoreStep{AcceptedHalt: status.HaltReason}, callTimeout); err != nil {
				return nil, err
			}
		case status.HaltReason != "":
			result, err := s.closeHaltedLog(ctx, selected, status)
			if errors.Is(err, errSuperseded) {
				return results, fmt.Errorf("stopped restoring log %d: %w; check the status before you repeat the command", status.LogNumber, err)
			} else if err != nil {
				return results, fmt.Errorf("log %d is not closed; repeat the command, and name a node whose data is unusable with --without: %w", status.LogNumber, err)
			}
			results, waitCount = append(results, result), 0
		case status.LogNumber <= request.CloseLog:
			_, err := sequencerapi.MoveToNextLog.Call(s.Sequencer, &sequencerapi.NextLogRequest{LogNumber: status.LogNumber, Abandon: true}, callTimeout)
			waitCount++
			if err == nil {
				results = append(results, fmt.Sprintf("Log %d is closed.", status.LogNumber))
			} else if !errors.Is(err, rpc.ErrRejected) || waitCount > maxWaitCount { // It is rejected if the sequencer has halted.
				return results, err
			}
		case status.WaitReason == "":
			return append(results, fmt.Sprintf("The sequencer continues with log %d. Set this CA's sequencer.log_number in the cluster file to that number.", status.LogNumber)), nil
		case waitCount >= maxWaitCount:
			return results, errors.New(status.WaitReason)
		default:
			waiver = selected.waiver
			waiver.LogNumber = status.LogNumber
			waitCount++
		}
	}
	return results, ctx.Err()
}

func (s *Service) closeHaltedLog(ctx context.Context, selected *sources, status *sequencerapi.HistoryStatus) (result string, err error) {
	if err := s.checkLogLimit(status.LogNumber); err != nil {
		return "", err
	}
	r := &restore{Service: s, sources: selected, id: rand.Uint64() | 1<<63, logNumber: status.LogNumber}
	if err := r.commit(&sequencerapi.RestoreStep{}); err != nil {
		return "", err
	}
	if err := r.closeLog(ctx); err != nil {
		return "", err
	}
	result = fmt.Sprintf("Log %d is closed with %d entries, and batch records up to index %d.", r.progress.LogNumber, r.progress.Size, r.progress.CertifiedSize)
	if r.isForked || r.progress.Size < r.mirror.Size {
		result += " Its entries differ from the published ones, so its later certificates can be revoked only by range."
	}
	return result, nil
}
