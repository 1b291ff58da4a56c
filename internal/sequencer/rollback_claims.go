package sequencer

import (
	"cmp"
	"errors"
	"fmt"
	"strings"

	"heliotrope.example/mtca/internal/api/mirrorclient"
	"heliotrope.example/mtca/internal/api/sequencerapi"
	"heliotrope.example/mtca/internal/sequencer/state"
	"heliotrope.example/mtca/mtc"
)

// mirrorClaims tracks the pending sizes beyond the log that mirrors report in responses to uploads.
//
// A mirror accepts only checkpoints with the CA's signature, so such a size means that the group has lost a seal, and its
// next signature could be a second root. tlog-mirror gives no way to read that checkpoint: the size is unsigned, and has no
// root. It halts the sequencer nevertheless, unless the mirror's next response withdraws it
// (journal/foreign-mirror-pending-size.md).
type mirrorClaims struct {
	// examinedMirrors contains the index of each mirror with a claim under examination. The leader starts nothing unless it is empty.
	examinedMirrors map[int]bool
	// withdrawnSizes contains, by mirror index, the last claim that was examined. Repeating it delays no round.
	withdrawnSizes map[int]uint64
}

func (m Mirror) getMonitoringTransport() mirrorclient.Transport {
	return cmp.Or(m.MonitoringTransport, m.Transport)
}

func (m Mirror) getID() string { return m.Verifier.ID().String() }

func (m Mirror) describe() string { return "mirror " + m.getID() }

// examineClaim halts the sequencer unless the mirror with index withdraws claimedSize. signedSize, which is smaller, is
// the largest size that this leader or an earlier one is known to have signed. A claim during an examination counts only
// when the mirror repeats it afterwards, because overlapping examinations could block the leader forever.
func (d *rollbackDetector) examineClaim(index int, claimedSize, signedSize uint64) {
	if !d.IsActive() || d.claims.examinedMirrors[index] || d.claims.withdrawnSizes[index] == claimedSize {
		return
	}
	if d.claims.withdrawnSizes == nil {
		d.claims.withdrawnSizes = make(map[int]uint64)
		d.claims.examinedMirrors = make(map[int]bool)
	}
	d.claims.withdrawnSizes[index] = claimedSize
	d.claims.examinedMirrors[index] = true
	closeClaim := func(err error) {
		if err != nil {
			delete(d.claims.withdrawnSizes, index) // The uploader's next attempt repeats the claim.
		}
		delete(d.claims.examinedMirrors, index)
		d.advanceLeader()
	}
	mirror, origin := d.config.Mirrors[index], mtc.LogOrigin(d.ca.ID, d.log.Number)
	mirrorclient.FetchPendingCheckpoint(d.loop, mirror.getMonitoringTransport(), origin, d.signer.Verifier(), func(pending *mtc.SignedCheckpoint, err error) {
		if err == nil {
			d.checkMirrorCheckpoint(mirror, d.log.Number, pending, closeClaim)
			return
		}
		mirrorclient.FetchPendingSize(d.loop, mirror.Transport, origin, d.signer, func(size uint64, err error) {
			if !d.IsActive() || err == nil && size <= signedSize {
				closeClaim(nil)
				return
			}
			d.haltForClaim(mirror, d.log.Number, claimedSize, signedSize)
		})
	})
}

// haltForClaim commits the halt after a linearizable read, which rules out that the mirror has the checkpoint of a later leader.
func (d *rollbackDetector) haltForClaim(mirror Mirror, logNumber uint16, claimedSize, sealedSize uint64) {
	contradiction := sequencerapi.DescribeClaim(mirror.describe(), logNumber, claimedSize, sealedSize)
	d.checkLogResponse(logNumber, func() (string, error) { return contradiction, nil }, func(error) {})
}

// findReopening returns what a recovery must undo first if the halt is for a claim about a closed log, or nil.
func (d *rollbackDetector) findReopening() *state.Reopening {
	reason, first := d.state.GetHaltReason(), d.getFirstCheckedLog()
	if logNumber := sequencerapi.ParseClaimedLog(reason); logNumber == 0 || logNumber >= d.log.Number || first == d.log.Number {
		return nil
	}
	reopening := d.newReopening(reason)
	reopening.AcceptedHalt = reason
	return reopening
}

// examineInconsistency halts the sequencer if mirror, which has rejected a consistency proof, shows a checkpoint of another
// branch. The rejection alone causes no halt: a corrupt request gives it too, and it cannot prevent a second root any more.
func (d *rollbackDetector) examineInconsistency(mirror Mirror) {
	check := func(checkpoint *mtc.SignedCheckpoint, _ error) { // The uploader's next attempt repeats a failed query.
		d.checkMirrorCheckpoint(mirror, d.log.Number, checkpoint, func(error) {})
	}
	origin := mtc.LogOrigin(d.ca.ID, d.log.Number)
	mirrorclient.FetchPendingCheckpoint(d.loop, mirror.getMonitoringTransport(), origin, d.signer.Verifier(), func(pending *mtc.SignedCheckpoint, err error) {
		if errors.Is(err, errors.ErrUnsupported) {
			d.fetchCosignedCheckpoint(mirror, check)
			return
		}
		check(pending, err)
	})
}

// fetchCosignedCheckpoint passes done the mirror's checkpoint of the current log, or nil if it has none. A bucket responds
// with 403 for a missing key, so that status means nil if add-checkpoint confirms that the mirror has nothing.
func (d *rollbackDetector) fetchCosignedCheckpoint(mirror Mirror, done func(*mtc.SignedCheckpoint, error)) {
	origin := mtc.LogOrigin(d.ca.ID, d.log.Number)
	mirrorclient.FetchCheckpoint(d.loop, mirror.getMonitoringTransport(), "/"+mtc.OriginHash(origin), origin, d.signer.Verifier(),
		func(cosigned *mtc.SignedCheckpoint, fetchErr error) {
			if !errors.Is(fetchErr, mirrorclient.ErrForbidden) {
				done(cosigned, fetchErr)
				return
			}
			mirrorclient.ConfirmEmptyLog(d.loop, mirror.Transport, origin, d.signer, func(err error) { done(nil, err) })
		})
}

// describeMirrorErrors names each mirror with its element of mirrorErrors, unless that is nil.
func describeMirrorErrors(mirrors []Mirror, mirrorErrors []error) string {
	var descriptions []string
	for i, err := range mirrorErrors {
		if err != nil {
			descriptions = append(descriptions, fmt.Sprintf("%s (%v)", mirrors[i].describe(), err))
		}
	}
	return cmp.Or(strings.Join(descriptions, ", "), "none")
}
