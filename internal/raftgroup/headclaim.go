package raftgroup

import (
	"context"
	"errors"

	"heliotrope.example/mtca/internal/walarchive"
)

// claimTicks is how long a claim permits a generation. A leader whose claim was rejected waits longer, for comparisonTicks.
const claimTicks = comparisonTicks * 2 / 3

// headClaim is the leader's last attempt to claim a head; see walarchive.Archive.ClaimHead.
type headClaim struct {
	head       walarchive.Head
	attempt    uint32
	isRejected bool
	// endTicks is the archiver.ageTicks from which the next attempt is due.
	endTicks int
}

// replaceUnknownHead starts a generation once the store has chosen this leader over any copy that cannot read the head either.
// A rejected claim may be that of an earlier leader which has failed since, so the next attempt follows unless a generation appears.
func (a *archiver) replaceUnknownHead() {
	fence := &a.session.writerFence
	switch claim := a.claim; {
	case claim.head != a.head:
		a.claimHead(0)
	case a.ageTicks >= claim.endTicks:
		a.claimHead(claim.attempt + 1)
	case claim.isRejected:
		fence.waitTicks = comparisonTicks
		a.phase, a.waitTicks, a.unreadableHead = phaseLocating, archivePollTicks, new(a.listedHead)
	default:
		a.startGeneration("the last object of the archive is corrupt or unreadable", false)
	}
}

// claimHead stays in phaseConfirming, so examineHead runs again. A store that fails the call decides nothing, as in any outage.
func (a *archiver) claimHead(attempt uint32) {
	s, head, listed, startTicks := a.session, a.head, a.listedHead, a.ageTicks
	call := func(ctx context.Context) error {
		err := a.archive.ClaimHead(ctx, head, attempt)
		if errors.Is(err, walarchive.ErrExists) { // All claims that exist now expire during one wait.
			attempt = max(attempt, a.archive.FindLastClaim(ctx, head))
		}
		if err != nil {
			return err
		}
		return a.archive.CheckHead(ctx, listed) // A copy may have replaced the head since the listing, and pruned its own claim.
	}
	var advanceProbe func()
	if a.needsProbe() {
		call, advanceProbe = a.takeProbeStep()
	}
	a.isCalling = true
	s.writerFence.waitTicks = comparisonTicks
	s.runArchiveCall(a.ctx, suspensionTicks*tickInterval, call, func(err error) {
		a.isCalling = false
		if advanceProbe != nil && err == nil {
			advanceProbe()
			return
		}
		a.claim = headClaim{head: head, attempt: attempt, endTicks: startTicks + claimTicks}
		if errors.Is(err, walarchive.ErrHeadChanged) {
			a.claim.isRejected, a.claim.endTicks = true, a.ageTicks+comparisonTicks
		}
	})
}

// awaitClaimRenewal follows the check of a history that has deferred its generation. A copy may have claimed the head meanwhile,
// so the leader reveals nothing more until examineHead has run again.
func (a *archiver) awaitClaimRenewal() {
	if a.claim.head.Generation != 0 && a.claim.head == a.head {
		a.session.writerFence.waitTicks = comparisonTicks
	}
}

// isReplacedHead reports whether this leader has claimed head and started a generation, whose first append has failed since.
// It must not wait for a read of head then, because only its first object keeps a copy from making the next attempt.
func (a *archiver) isReplacedHead(head walarchive.Head) bool {
	claimed := a.claim.head
	return claimed.Generation != 0 && claimed.Generation < a.record.Generation && claimed.HasSameName(head) && claimed.Incarnation == head.Incarnation
}

// isGenerationOverdue reports whether listed is still of the generation that an earlier leader has replaced, and its reads keep failing.
func (a *archiver) isGenerationOverdue(listed walarchive.Head) bool {
	s := a.session
	own := &s.hardState.OwnHead
	return s.archiveHealth.failedTicks >= headReadTicks && listed.Generation != 0 && listed.Generation < a.record.Generation &&
		listed.Generation == own.Generation && listed.Incarnation == own.Incarnation && own.KeyID == s.config.Archive.GetKeyID()
}
