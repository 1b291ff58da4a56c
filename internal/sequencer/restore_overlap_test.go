package sequencer_test

import (
	"net/http"
	"strings"
	"sync"
	"testing"

	"heliotrope.example/mtca/internal/sequencer/sequenceradmin"
	"heliotrope.example/mtca/internal/sequencer/sequencertest"
	"heliotrope.example/mtca/internal/testutil"
	"heliotrope.example/mtca/mtc"
)

// newInterceptedAdmin returns a service that calls intercept before its first download of entries whose URL contains logPath.
func newInterceptedAdmin(cluster *sequencertest.Cluster, logPath string, intercept func()) *sequenceradmin.Service {
	service, interceptOnce := cluster.NewAdmin(), sync.OnceFunc(intercept)
	service.HTTPClient = &http.Client{Transport: failingTransport{matches: func(url string) bool {
		if strings.Contains(url, logPath) && strings.Contains(url, "/tile/entries") {
			interceptOnce()
		}
		return false
	}}}
	return service
}

func TestOverlappingRecoveriesMixNoLogs(t *testing.T) {
	cluster, shard := startCluster(t, sequencertest.Options{})
	rollBack := backUp(cluster.Replicas...)
	shard.Issue(30)
	testutil.RequireNoError(t, moveToNextLog(cluster, 1, false))
	shard.Issue(12)
	cluster.WaitForCheckpoint(2, 12, cluster.Readers...)
	rollBack()
	waitForHalt(t, cluster, "rollback detected")

	// The first command gets the entries of log 1 while the second restores log 2.
	isFirstBlocked, isSecondInLog2, firstResult := make(chan struct{}), make(chan struct{}), make(chan error, 1)
	first := newInterceptedAdmin(cluster, "", func() {
		close(isFirstBlocked)
		<-isSecondInLog2
	})
	go func() { firstResult <- runRecovery(first, omitNodes()) }()
	<-isFirstBlocked
	var firstErr error
	second := newInterceptedAdmin(cluster, mtc.OriginHash(mtc.LogOrigin(cluster.CA.ID(), 2)), func() {
		close(isSecondInLog2)
		firstErr = <-firstResult
	})
	testutil.RequireNoError(t, runRecovery(second, omitNodes()))
	requireErrorText(t, firstErr, "has taken over")

	checkConsecutive(t, shard.Issue(1), mtc.NewSerial(3, 0))
	eraseDisks(cluster.Readers...)
	cluster.WaitForCheckpoint(2, 12, cluster.Readers...)
	cluster.CheckCertificates(shard.Orders...)
}
