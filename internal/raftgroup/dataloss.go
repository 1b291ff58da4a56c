package raftgroup

import (
	"fmt"
	"maps"
	"slices"

	"heliotrope.example/mtca/internal/raftgroup/wal"
)

// OverrideAdvice ends each Status.Reason of a group that waits for an operator because it has lost data.
const OverrideAdvice = `acknowledged writes may be lost; to continue without them, run "mtca admin recover" on this node`

// initialTerm is the term of an empty disk. A replica joins in a higher one.
const initialTerm = 1

// isEmpty reports whether the replica has none of what it may have acknowledged, or only a part.
func (r *report) isEmpty() bool { return r.Term <= initialTerm || r.Incomplete }

// roundSummary combines the reports of one round of the restart rule, including the replica's own.
type roundSummary struct {
	// highest has the highest Term, the highest Last of another voter that is not superseded, and the
	// highest PendingOverride that no replica has applied.
	highest report
	// lostIDs contains the voters that are empty or superseded. The two counts are of voters too.
	lostIDs, supersededIDs     []uint64
	joinedCount, caughtUpCount int
	// hasEntries means that a replica has stored an entry, so the group is not new.
	hasEntries bool
	// highestKept is highest.Last if no override gives up a log.
	highestKept wal.Position
	// awaitsYield means that a peer still runs an unchecked history that it is about to give up. An override would make it final.
	awaitsYield bool
	// isLossNew means that the loss is one from after the known overrides.
	isLossNew bool
	// generation and releasedIndex are the highest of the replicas that are not superseded.
	generation, releasedIndex uint64
}

func (rule *restartRule) summarizeRound() (summary roundSummary) {
	s := rule.session
	reports := map[uint64]*report{s.config.ID: s.makeReport()}
	for id, query := range rule.queries {
		if query.report != nil {
			reports[id] = query.report
		}
	}
	ids, highest := slices.Sorted(maps.Keys(reports)), &summary.highest
	// The most recent log has all committed entries of its history, even if it has not applied the start of that history.
	newest := new(report)
	for _, id := range ids {
		if current := reports[id]; findCheckedReport(current, reports) != nil {
			summary.awaitsYield = summary.awaitsYield || id != s.config.ID && !current.Waiting
		} else if current.Last.Compare(newest.Last) > 0 && !slices.ContainsFunc(ids, func(otherID uint64) bool { return current.isMissingOverrideOf(reports[otherID]) }) {
			newest = current
		}
	}
	var otherVoters []*report
	summary.hasEntries = s.archiveHealth.highestGeneration != 0
	for _, id := range ids {
		current := reports[id]
		highest.Term = max(highest.Term, current.Term)
		summary.hasEntries = summary.hasEntries || current.Incomplete || current.Last.Term > initialTerm || current.Membership.VoterCount != 0
		if excludesPosition(newest.Lineage, current.Applied.Position) ||
			slices.ContainsFunc(ids, func(otherID uint64) bool { return reports[otherID].supersedes(current) }) {
			summary.supersededIDs = append(summary.supersededIDs, id)
			if s.voters.isVoter(id) {
				summary.lostIDs = append(summary.lostIDs, id)
			}
			continue
		}
		summary.generation = max(summary.generation, current.Applied.Archive.Generation)
		summary.releasedIndex = max(summary.releasedIndex, current.ReleasedIndex)
		if current.isEmpty() && s.voters.isVoter(id) {
			summary.lostIDs = append(summary.lostIDs, id)
		}
		if !current.Waiting && s.voters.isVoter(id) {
			summary.joinedCount++
			if !current.IsBelowMinimumPosition {
				summary.caughtUpCount++
			}
		}
		if id != s.config.ID && s.voters.isVoter(id) {
			otherVoters = append(otherVoters, current)
		}
		// The override of a replica with a corrupt state was meant to continue its log, not to give it up.
		if !current.LogOnly && !slices.ContainsFunc(ids, func(otherID uint64) bool { return reports[otherID].Applied.Override >= current.PendingOverride }) {
			highest.PendingOverride = max(highest.PendingOverride, current.PendingOverride)
		}
	}
	for _, voter := range otherVoters {
		if voter.Last.Compare(summary.highestKept) > 0 {
			summary.highestKept = voter.Last
		}
		// An override also gives up a log whose replica is halted.
		if voter.Last.Compare(highest.Last) > 0 && (!voter.LogOnly || !rule.isLossAccepted(&summary)) {
			highest.Last = voter.Last
		}
	}
	// An override has accepted only what was missing when it gave this replica its minimum position.
	if rule.hasMinimumPosition && highest.Last.Compare(rule.minimumPosition) < 0 && !slices.Contains(summary.supersededIDs, s.config.ID) &&
		rule.findLatestOverride(highest) <= rule.confirmedOverride {
		summary.isLossNew, highest.Last = true, summary.highestKept
	}
	return summary
}

// findLatestOverride returns the number of the latest override that applies to a round with the result highest, or 0.
func (rule *restartRule) findLatestOverride(highest *report) uint64 {
	if rule.overridden {
		return max(highest.PendingOverride, rule.session.hardState.Override)
	}
	return highest.PendingOverride
}

func (rule *restartRule) isLossAccepted(summary *roundSummary) bool {
	return !summary.isLossNew && (rule.overridden || summary.highest.PendingOverride != 0)
}

// describeLoss returns why the reports of a round give no minimum position, or "". A majority of empty or superseded disks
// may have been the only quorum of a command, unless the archive has every command.
func (rule *restartRule) describeLoss(summary *roundSummary) string {
	s := rule.session
	if s.replica.discarder.lastKeptIndex.Load() != 0 && !rule.hasMinimumPosition && !rule.isLossAccepted(summary) {
		return errEntriesDiscarded.Error() + ", so " + OverrideAdvice
	}
	if !rule.isLossAccepted(summary) && summary.hasEntries && s.voters.isMajority(len(summary.lostIDs)) && !s.replay.isArchiveComplete(summary) {
		var detail string
		if len(summary.supersededIDs) > 0 {
			detail = fmt.Sprintf(" (another replica has a history that started later than that of %v)", summary.supersededIDs)
		}
		return fmt.Sprintf("replicas %v of %d have lost their data%s, and %s", summary.lostIDs, s.voters.getCount(), detail, s.replay.describeRemedy())
	}
	if slices.Contains(summary.supersededIDs, s.config.ID) {
		return errOtherHistory.Error() + "; waiting for a leader to commit without this replica"
	}
	return ""
}

// recordLoss takes the result of describeLoss. The first round with a loss may include reports from before a new group
// started, so only the second one changes the status.
func (rule *restartRule) recordLoss(reason string) {
	if rule.suspectsLoss && reason != rule.lossReason {
		rule.lossReason = reason
		if reason != "" {
			rule.session.config.Logger.Warn("the replica cannot join its group", "reason", reason)
		}
	}
	rule.suspectsLoss = reason != ""
}
