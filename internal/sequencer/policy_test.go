package sequencer_test

import (
	"testing"
	"time"

	"heliotrope.example/mtca/internal/sequencer"
	"heliotrope.example/mtca/internal/sequencer/sequencertest"
)

func TestPublishedMirrorCosignsAfterTheOverlap(t *testing.T) {
	replacementTime := time.Now().Add(time.Hour)
	cluster, shard := startCluster(t, sequencertest.Options{MirrorCount: 6, Configure: func(config *sequencer.Config) {
		config.Mirrors[0].Until, config.Mirrors[5].From, config.Mirrors[5].IsUnpublished = replacementTime, replacementTime, true
	}})
	shard.Issue(1)
	cluster.StepClock(sequencer.PolicyOverlap + day)
	sequencertest.StopNodes(cluster.Mirrors[1:3]...)
	shard.Issue(1)
}
