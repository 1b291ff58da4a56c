package sequencer

import (
	"cmp"
	"errors"
	"fmt"
	"strings"

	"heliotrope.example/mtca/internal/mirror/mirrorclient"
	"heliotrope.example/mtca/internal/sequencer/sequencerapi"
	"heliotrope.example/mtca/mtc"
)

// mirrorClaims tracks the pending sizes beyond the log that mirrors report in responses to uploads.
//
// A mirror accepts only checkpoints with the CA's signature, so such a size means that the group has lost a seal, and its
// next signature could be a second root. tlog-mirror gives no way to read that checkpoint: the size is unsigned, and has no
// root. It halts the sequencer nevertheless, unless the mirror's next response withdraws it
// (journal/foreign-mirror-pending-size.md).
type mirrorClaims struct {
	// openCount is the number of claims under examination. The leader starts nothing while it is positive.
	openCount int
	// withdrawnSizes holds, by mirror index, the last claim that was examined. Repeating it delays no round.
	withdrawnSizes map[int]uint64
}

func (m Mirror) getMonitoringTransport() mirrorclient.Transport {
	return cmp.Or(m.MonitoringTransport, m.Transport)
}

func (m Mirror) describe() string { return "mirror " + m.Verifier.ID().String() }

// examineClaim halts the sequencer unless the mirror with index withdraws claimedSize. signedSize, which is smaller, is
// the largest size that this leader or an earlier one is known to have signed.
func (l *leader) examineClaim(index int, claimedSize, signedSize uint64) {
	if !l.isActive() || l.claims.withdrawnSizes[index] == claimedSize {
		return
	}
	if l.claims.withdrawnSizes == nil {
		l.claims.withdrawnSizes = make(map[int]uint64)
	}
	l.claims.withdrawnSizes[index] = claimedSize
	l.claims.openCount++
	closeClaim := func(err error) {
		if err != nil {
			delete(l.claims.withdrawnSizes, index) // The uploader's next attempt repeats the claim.
		}
		l.claims.openCount--
		l.advance()
	}
	mirror, origin := l.config.Mirrors[index], mtc.LogOrigin(l.ca.ID, l.log.Number)
	mirrorclient.FetchPendingCheckpoint(l.loop, mirror.getMonitoringTransport(), origin, l.signer.Verifier(), func(pending *mtc.SignedCheckpoint, err error) {
		if err == nil {
			l.checkMirrorCheckpoint(mirror, l.log.Number, pending, closeClaim)
			return
		}
		mirrorclient.FetchPendingSize(l.loop, mirror.Transport, origin, l.signer, func(size uint64, err error) {
			if !l.isActive() || err == nil && size <= signedSize {
				closeClaim(nil)
				return
			}
			l.haltForClaim(mirror, l.log.Number, claimedSize, signedSize)
		})
	})
}

// haltForClaim commits the halt after a linearizable read, which rules out that the mirror has the checkpoint of a later leader.
func (l *leader) haltForClaim(mirror Mirror, logNumber uint16, claimedSize, sealedSize uint64) {
	contradiction := fmt.Sprintf("%s claims a pending checkpoint of size %d of log %d, beyond the sealed size %d%s",
		mirror.describe(), claimedSize, logNumber, sealedSize, sequencerapi.UnsignedClaimSuffix)
	l.checkLogAnswer(logNumber, func() (string, error) { return contradiction, nil }, func(error) {})
}

// examineInconsistency halts the sequencer if mirror, which has rejected a consistency proof, shows a checkpoint of another
// branch. The rejection alone causes no halt: a corrupt request gives it too, and it cannot prevent a second root any more.
func (l *leader) examineInconsistency(mirror Mirror) {
	check := func(checkpoint *mtc.SignedCheckpoint, _ error) { // The uploader's next attempt repeats a failed query.
		l.checkMirrorCheckpoint(mirror, l.log.Number, checkpoint, func(error) {})
	}
	origin := mtc.LogOrigin(l.ca.ID, l.log.Number)
	mirrorclient.FetchPendingCheckpoint(l.loop, mirror.getMonitoringTransport(), origin, l.signer.Verifier(), func(pending *mtc.SignedCheckpoint, err error) {
		if errors.Is(err, errors.ErrUnsupported) {
			l.fetchCosignedCheckpoint(mirror, check)
			return
		}
		check(pending, err)
	})
}

// queryPendingSize compares a log with the pending size of a mirror that implements only tlog-mirror. A size beyond the
// log halts the sequencer. One between the last seal and the end of the log delays the history check until a seal record or
// the mirror's cosigned checkpoint supplies its root, and halts the sequencer too if that check has passed.
func (l *leader) queryPendingSize(mirror Mirror, logNumber uint16, done func(error)) {
	origin := mtc.LogOrigin(l.ca.ID, logNumber)
	mirrorclient.FetchPendingSize(l.loop, mirror.Transport, origin, l.signer, func(size uint64, err error) {
		var sealedSize uint64
		if logNumber <= l.log.Number {
			sealedSize = l.machine.Logs[logNumber-1].Seal.Size
		}
		switch {
		case !l.isActive():
		case errors.Is(err, mirrorclient.ErrUnknownOrigin) && logNumber != l.log.Number:
			done(nil) // For the current log, the status may come from a gateway whose mirror is down.
		case err != nil || size <= sealedSize || logNumber == l.log.Number && size <= l.history.recordedSize:
			done(err)
		default:
			mirrorclient.FetchCheckpoint(l.loop, mirror.getMonitoringTransport(), "/"+mtc.OriginHash(origin), origin, l.signer.Verifier(),
				func(cosigned *mtc.SignedCheckpoint, _ error) {
					l.checkMirrorCheckpoint(mirror, logNumber, cosigned, func(err error) {
						switch {
						case !l.isActive() || cosigned != nil && cosigned.Size >= size || logNumber < l.getFirstCheckedLog():
							done(err)
						case !l.history.isVerified && logNumber == l.log.Number && size <= l.machine.getCurrentLog().Size:
							done(fmt.Errorf("it claims pending size %d of log %d: %w", size, logNumber, errUnsealedSize))
						default:
							l.haltForClaim(mirror, logNumber, size, sealedSize)
						}
					})
				})
		}
	})
}

// fetchCosignedCheckpoint passes done the mirror's checkpoint of the current log, or nil if it has none. A bucket responds
// with 403 for a missing key, so that status means nil if add-checkpoint confirms that the mirror has nothing.
func (l *leader) fetchCosignedCheckpoint(mirror Mirror, done func(*mtc.SignedCheckpoint, error)) {
	origin := mtc.LogOrigin(l.ca.ID, l.log.Number)
	mirrorclient.FetchCheckpoint(l.loop, mirror.getMonitoringTransport(), "/"+mtc.OriginHash(origin), origin, l.signer.Verifier(),
		func(cosigned *mtc.SignedCheckpoint, fetchErr error) {
			if !errors.Is(fetchErr, mirrorclient.ErrForbidden) {
				done(cosigned, fetchErr)
				return
			}
			mirrorclient.ConfirmEmptyLog(l.loop, mirror.Transport, origin, l.signer, func(err error) { done(nil, err) })
		})
}

// describeMirrorErrors names each mirror with its element of mirrorErrors, unless that is nil.
func (l *leader) describeMirrorErrors(mirrorErrors []error) string {
	var descriptions []string
	for i, err := range mirrorErrors {
		if err != nil {
			descriptions = append(descriptions, fmt.Sprintf("%s (%v)", l.config.Mirrors[i].describe(), err))
		}
	}
	return cmp.Or(strings.Join(descriptions, ", "), "none")
}
