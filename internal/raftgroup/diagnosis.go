package raftgroup

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"heliotrope.example/mtca/internal/durablefile"
	"heliotrope.example/mtca/internal/rpc"
)

//go:generate go tool msgp -file diagnosis.go -o diagnosis_gen.go -io=false -tests=false -unexported
//msgp:vartuple condition
//msgp:ignore Diagnosis progressMonitor

var methodCondition = rpc.NewMethod[address, condition](107, "raftgroup.Condition", rpc.RoleShard, rpc.RoleSequencer)

const (
	// stallTicks outlasts the wait of a starting group for its archive, and several elections.
	stallTicks       = archiveStartTicks + 10
	diagnosisTimeout = 20 * time.Second
)

// Diagnosis is what an operator must know before an override.
type Diagnosis struct {
	// IsServing means that a leader of the group has proven that it serves.
	IsServing bool
	// Progress, unless it is "", says why the group may yet serve without an override.
	Progress string
	// Omissions name, as sentences, the data that an override would not use.
	Omissions []string
	// IsQuorumMissing means that too few replicas respond to elect a leader.
	IsQuorumMissing bool
}

// condition is a replica's part of a Diagnosis. A halted replica has one too.
type condition struct {
	Reason    string
	IsServing bool
	// IsRestoring means that the replica is opening its disk, or is copying data without an error.
	IsRestoring bool
	// IsProgressing means that the replica has been ready, or has advanced, within stallTicks.
	IsProgressing bool
	// IsOverriding means that the replica has joined with an override that it has not applied.
	IsOverriding bool
	// FailedIndex is entryDiscarder.failedIndex.
	FailedIndex uint64
	// SupersededNames are the directories that the replica has set aside.
	SupersededNames []string
}

// progressMonitor counts the ticks in which a replica that is not ready has come no closer to that.
type progressMonitor struct {
	session *session

	idleTicks          int
	term, appliedIndex uint64
}

func (m *progressMonitor) tick() {
	s := m.session
	m.idleTicks++
	if s.replica.Status().Ready || s.isRestoring() || m.term != s.hardState.Term || m.appliedIndex != s.applied.Position.Index {
		m.idleTicks, m.term, m.appliedIndex = 0, s.hardState.Term, s.applied.Position.Index
	}
}

// isRestoring is false for a replay that only repeats a failed one.
func (s *session) isRestoring() bool {
	if p := &s.replay; p.run != nil {
		return p.readError == nil && s.replica.discarder.failedIndex == 0 && (p.result == nil || p.result.problem == "")
	}
	return s.downloads.isBusy()
}

// readCondition calls done on the loop.
func (r *Replica) readCondition(done func(*condition)) {
	fs, directory := r.config.FS, r.config.Directory
	var names []string
	r.config.Loop.Go(func() {
		names, _ = fs.List(fs.PathDir(directory)) // A disk that fails shows in the reason.
	}, func() {
		own := &condition{Reason: r.Status().Reason, FailedIndex: r.discarder.failedIndex}
		own.IsRestoring = own.Reason == reasonOpening
		if s := r.session; s != nil && s.opened {
			own.IsServing, own.IsRestoring = s.serving, own.IsRestoring || s.isRestoring()
			own.IsProgressing = s.progress.idleTicks < stallTicks && own.FailedIndex == 0 && !s.applier.isRepairing
			own.IsOverriding = s.restart.hasMinimumPosition && s.hardState.Override > s.applied.Override
		}
		own.SupersededNames = slices.DeleteFunc(names, func(name string) bool {
			return !strings.HasPrefix(name, fs.PathBase(directory)+durablefile.SupersededInfix)
		})
		slices.Sort(own.SupersededNames)
		done(own)
	})
}

func (r *Replica) handleCondition(request *address, reply func(*condition, error)) {
	r.config.Loop.Post(func() {
		if err := r.peers.checkAddress(*request); err != nil {
			reply(nil, err)
		} else {
			r.readCondition(func(own *condition) { reply(own, nil) })
		}
	})
}

// collectConditions calls done with the conditions of this replica and of the peers that respond, by ID.
func (r *Replica) collectConditions(done func(map[uint64]*condition)) {
	callPeers(&r.peers, methodCondition, func(conditions map[uint64]*condition) {
		r.readCondition(func(own *condition) {
			conditions[r.config.ID] = own
			done(conditions)
		})
	})
}

// Diagnose waits until the group serves, asks for an override, or has stalled. After diagnosisTimeout it reports the progress
// instead. It changes nothing, and calls done on the loop.
func (r *Replica) Diagnose(done func(Diagnosis)) {
	r.diagnoseUntil(r.config.Loop.Monotonic()+diagnosisTimeout, done)
}

func (r *Replica) diagnoseUntil(deadline time.Duration, done func(Diagnosis)) {
	r.collectConditions(func(conditions map[uint64]*condition) {
		finish := func(isServing bool) {
			switch progress := describeProgress(conditions); {
			case isServing:
				done(Diagnosis{IsServing: true})
			case progress == "" || r.stopped || r.config.Loop.Monotonic() >= deadline:
				isQuorumMissing := r.session != nil && !r.session.voters.isMajority(len(conditions))
				done(Diagnosis{Progress: progress, Omissions: r.listOmissions(conditions), IsQuorumMissing: isQuorumMissing})
			default:
				r.config.Loop.After(2*tickInterval, func() { r.diagnoseUntil(deadline, done) })
			}
		}
		if slices.ContainsFunc(slices.Collect(maps.Values(conditions)), func(c *condition) bool { return c.IsServing }) {
			r.confirmServing(finish)
		} else {
			finish(false)
		}
	})
}

// describeProgress returns "" if waiting cannot be expected to help.
func describeProgress(conditions map[uint64]*condition) string {
	var progress string
	isAdvised, isOverriding := false, false
	for _, id := range slices.Sorted(maps.Keys(conditions)) {
		current := conditions[id]
		switch {
		case current.IsServing:
			return fmt.Sprintf("replica %d leads", id)
		case current.IsRestoring:
			return fmt.Sprintf("replica %d is %s", id, current.Reason)
		case current.IsProgressing && (progress == "" || current.Reason != ""):
			progress = fmt.Sprintf("replica %d has advanced within %v (%s)", id, stallTicks*tickInterval, cmp.Or(current.Reason, "it is ready"))
		}
		isAdvised, isOverriding = isAdvised || strings.HasSuffix(current.Reason, OverrideAdvice), isOverriding || current.IsOverriding
	}
	if isAdvised && !isOverriding {
		return ""
	}
	return progress
}

func (r *Replica) listOmissions(conditions map[uint64]*condition) (sentences []string) {
	for id := uint64(1); id <= uint64(r.peers.getListedCount()); id++ {
		current := conditions[id]
		if current == nil {
			sentences = append(sentences, fmt.Sprintf("Replica %d does not respond, so its disk is left out. Make sure that it is stopped.", id))
			continue
		}
		if strings.HasPrefix(current.Reason, "halted") && id != r.config.ID {
			sentences = append(sentences, fmt.Sprintf("The disk of replica %d may be left out: it has %s.", id, current.Reason))
		}
		if len(current.SupersededNames) > 0 {
			sentences = append(sentences, fmt.Sprintf("Replica %d has set %s aside, which is left out.", id, strings.Join(current.SupersededNames, ", ")))
		}
	}
	if s := r.session; s != nil && s.config.Archive != nil &&
		(s.archiveHealth.lastError != nil || s.replay.readError != nil || s.archiveHealth.failedTicks >= suspensionTicks) {
		sentences = append(sentences, fmt.Sprintf("What only the WAL archive has is left out, because %s.", s.replay.describeArchive()))
	}
	return sentences
}

// confirmServing reports whether a leader proves that the group serves. Status.Ready is no proof, because it outlasts the loss of the quorum.
func (r *Replica) confirmServing(finish func(isServing bool)) {
	if s := r.session; s != nil && s.serving {
		r.Read(func(err error) { finish(err == nil) })
		return
	}
	r.peers.callAll(methodRejoin, func(commits map[uint64]*report) {
		if len(commits) == 0 {
			finish(false)
			return
		}
		r.collectConditions(func(conditions map[uint64]*condition) {
			finish(slices.ContainsFunc(r.peers.ids, func(id uint64) bool { return commits[id] != nil && conditions[id] != nil && conditions[id].IsServing }))
		})
	})
}
