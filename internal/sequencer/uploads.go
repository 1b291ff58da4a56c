package sequencer

import (
	"time"

	"heliotrope.example/mtca/internal/api/mirrorclient"
	"heliotrope.example/mtca/internal/logstore"
	"heliotrope.example/mtca/mtc"
)

const (
	// standbyInterval is the least time between two rounds for a mirror that the quorum does not need.
	standbyInterval = 500 * time.Millisecond
	// minHedgeMargin is above the usual variation of a round on a local network.
	minHedgeMargin = 15 * time.Millisecond
)

// mirrorUploaders is parallel to config.Mirrors, with nil for a retired mirror.
type mirrorUploaders []*mirrorclient.Uploader

// newUploaders returns uploaders for log. setCallbacks completes the configuration of each.
func (l *leadership) newUploaders(log *logstore.Log, setCallbacks func(mirrorIndex int, config *mirrorclient.Config)) mirrorUploaders {
	uploaders := make(mirrorUploaders, len(l.config.Mirrors))
	for i, mirror := range l.config.Mirrors {
		if !mirror.isRetired(l.loop.Now()) {
			config := l.newUploaderConfig(log, mirror.Verifier, mirror.Transport)
			setCallbacks(i, &config)
			uploaders[i] = mirrorclient.NewUploader(config)
		}
	}
	return uploaders
}

func (l *leadership) newUploaderConfig(log *logstore.Log, verifier *mtc.Verifier, transport mirrorclient.Transport) mirrorclient.Config {
	return mirrorclient.Config{
		Loop: l.loop, Transport: transport, Verifier: verifier, Origin: mtc.LogOrigin(l.ca.ID, log.Number), Store: log.Tiles,
		Logger: l.logger.With("mirror", verifier.ID(), "log_number", log.Number),
	}
}

// stop ends the uploads to the mirrors for whose index shouldStop is true.
func (u mirrorUploaders) stop(shouldStop func(mirrorIndex int) bool) {
	for i, uploader := range u {
		if uploader != nil && shouldStop(i) {
			uploader.Stop()
			u[i] = nil
		}
	}
}

// selectMirrors returns, for each mirror, whether it has an uploader that satisfies isSelected.
func (u mirrorUploaders) selectMirrors(isSelected func(*mirrorclient.Uploader) bool) []bool {
	selected := make([]bool, len(u))
	for i, uploader := range u {
		selected[i] = uploader != nil && isSelected(uploader)
	}
	return selected
}

// uploadPacer decides when each mirror receives the newest round, which costs it two signatures and three fsyncs however
// few entries it has.
//
// The mirrors that were first to complete the last round are active, and receive every round at once. The others are on
// standby. They receive one round in each standbyInterval, and become active if they complete it sooner than an active
// mirror. They also receive the newest round as soon as the active mirrors are late with one. So a mirror that fails or
// becomes slow delays one round by hedgeDelay, and is on standby from then on.
type uploadPacer struct {
	uploaders mirrorUploaders
	isStandby []bool          // parallel to uploaders
	lastTimes []time.Duration // parallel to uploaders: when each was last given a round
	// hedgeDelay is the age of an incomplete round at which the active mirrors are late.
	hedgeDelay time.Duration
}

func newUploadPacer(uploaders mirrorUploaders) *uploadPacer {
	return &uploadPacer{uploaders: uploaders, isStandby: make([]bool, len(uploaders)), lastTimes: make([]time.Duration, len(uploaders))}
}

// addRound gives every uploader the target, because anyone may submit a published checkpoint to a standby mirror, which
// must not look like a claim beyond the log.
func (p *uploadPacer) addRound(signed *round) {
	for i, uploader := range p.uploaders {
		switch {
		case uploader == nil:
		case p.isStandby[i] && signed.startTime < p.lastTimes[i]+standbyInterval:
			uploader.DeferTarget(signed.getTarget())
		default:
			p.lastTimes[i] = signed.startTime
			uploader.SetTarget(signed.getTarget())
		}
	}
}

// resumeUploads gives the newest round to the mirrors that have not received it.
func (p *uploadPacer) resumeUploads(now time.Duration) {
	for i, uploader := range p.uploaders {
		if uploader != nil && uploader.Resume() {
			p.lastTimes[i] = now
		}
	}
}

// recordCompletion makes the selected mirrors active, which have completed a round within duration.
func (p *uploadPacer) recordCompletion(selected []bool, duration time.Duration) {
	wasHedged := false
	for i := range p.isStandby {
		wasHedged = wasHedged || selected[i] && p.isStandby[i]
		p.isStandby[i] = !selected[i]
	}
	if wasHedged && duration > p.hedgeDelay { // Otherwise each failed mirror would lengthen the wait for the next.
		duration -= p.hedgeDelay
	}
	p.hedgeDelay = min(duration+max(duration/2, minHedgeMargin), standbyInterval)
}
