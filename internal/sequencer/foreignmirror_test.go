package sequencer_test

import (
	"bytes"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"heliotrope.example/mtca/internal/api/mirrorapi"
	"heliotrope.example/mtca/internal/api/mirrorclient"
	"heliotrope.example/mtca/internal/api/sequencerapi"
	"heliotrope.example/mtca/internal/mirror/mirrortest"
	"heliotrope.example/mtca/internal/sequencer"
	"heliotrope.example/mtca/internal/sequencer/sequenceradmin"
	"heliotrope.example/mtca/internal/sequencer/sequencertest"
	"heliotrope.example/mtca/internal/testutil"
	"heliotrope.example/mtca/mtc"
)

var foreignBehaviors = map[string]mirrortest.Behavior{"Sunlight": mirrortest.Sunlight, "Tessera": mirrortest.Tessera}

// foreignCluster is a CA whose five mirrors are scripted.
type foreignCluster struct {
	*sequencertest.Cluster
	shard   *sequencertest.Shard
	mirrors []*mirrortest.ForeignMirror
	urls    []string // parallel to mirrors
	// intercept, if set, may respond in place of the mirror with index.
	intercept atomic.Pointer[func(index int, writer http.ResponseWriter, request *http.Request) (hasResponded bool)]
}

func startForeignCluster(t *testing.T, behavior mirrortest.Behavior, configure ...func(*sequencer.Config)) *foreignCluster {
	c := new(foreignCluster)
	var mirrors []sequencer.Mirror
	c.Cluster, c.shard = startCluster(t, sequencertest.Options{Configure: func(config *sequencer.Config) {
		ca := testutil.Must(mtc.ParseCACertificate(config.CACertificate))
		for index := len(mirrors); index < len(config.Mirrors); index++ {
			signer := mirrortest.NewSigner(t, config.Mirrors[index].Verifier.ID().String(), mtc.SchemeEd25519Padded)
			mirror := mirrortest.NewForeignMirror(behavior, signer, testutil.Must(mtc.NewVerifier(ca.ID, ca.PublicKey)))
			server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
				if intercept := c.intercept.Load(); intercept == nil || !(*intercept)(index, writer, request) {
					mirror.ServeHTTP(writer, request)
				}
			}))
			t.Cleanup(server.Close)
			c.mirrors = append(c.mirrors, mirror)
			c.urls = append(c.urls, server.URL)
			mirrors = append(mirrors, sequencer.Mirror{Verifier: signer.Verifier(), Transport: mirrorclient.NewHTTPTransport(server.URL)})
		}
		config.Mirrors = slices.Clone(mirrors)
		for _, change := range configure {
			change(config)
		}
	}})
	return c
}

func (c *foreignCluster) waitForSizes(pendingSize, cosignedSize uint64, mirrors ...*mirrortest.ForeignMirror) {
	for _, mirror := range mirrors {
		c.WaitUntil("a mirror has the expected sizes", func() bool {
			pending, cosigned := mirror.GetSizes(mtc.LogOrigin(c.CA.ID(), 1))
			return pending == pendingSize && cosigned == cosignedSize
		})
	}
}

// signLostCheckpoint returns the request for a checkpoint of size 2 that the sequencer does not know. first has index 0.
func signLostCheckpoint(cluster *sequencertest.Cluster, first *sequencertest.Order) *mirrorapi.AddCheckpointRequest {
	lostLeaf := mtc.HashLeaf(mtc.NullEntry())
	lost := mtc.Checkpoint{Origin: mtc.LogOrigin(cluster.CA.ID(), 1), Size: 2, Root: mtc.HashChildren(first.LeafHash, lostLeaf)}
	return &mirrorapi.AddCheckpointRequest{OldSize: 1, Proof: []mtc.Hash{lostLeaf}, Checkpoint: &mtc.SignedCheckpoint{
		Checkpoint: lost, Signatures: []mtc.NoteSignature{testutil.Must(cluster.CA.SignCheckpoint(lost, 1))},
	}}
}

func submitCheckpoint(t *testing.T, mirror http.Handler, request *mirrorapi.AddCheckpointRequest) {
	t.Helper()
	response := httptest.NewRecorder()
	mirror.ServeHTTP(response, httptest.NewRequest(http.MethodPost, mirrorapi.PathAddCheckpoint, bytes.NewReader(request.Marshal())))
	if response.Code != http.StatusOK {
		t.Fatalf("add-checkpoint has status %d, expected 200: %s", response.Code, response.Body)
	}
}

func TestForeignMirrorsFormTheQuorumFromTheFirstStartAndInTheNextLog(t *testing.T) {
	t.Parallel()
	for name, behavior := range foreignBehaviors {
		t.Run(name, func(t *testing.T) {
			c := startForeignCluster(t, behavior)
			c.shard.Issue(300)
			sequencertest.StopNodes(c.Replicas...)
			for _, mirror := range c.mirrors[1:] {
				mirror.Restart()
			}
			sequencertest.StartNodes(c.Replicas...)
			checkConsecutive(t, c.shard.Issue(1), mtc.NewSerial(1, 300))
			response := httptest.NewRecorder()
			c.mirrors[0].ServeHTTP(response, httptest.NewRequest(http.MethodGet, "/"+mtc.OriginHash(mtc.LogOrigin(c.CA.ID(), 2))+mirrorapi.PathCheckpoint, nil))
			if response.Code == http.StatusOK {
				t.Errorf("the rollback check made a mirror publish a checkpoint of the unopened log 2: %.80q", response.Body)
			}
			testutil.RequireNoError(t, moveToNextLog(c.Cluster, 1, false))
			checkConsecutive(t, c.shard.Issue(1), mtc.NewSerial(2, 0))
		})
	}
}

func TestPendingCheckpointOfARestartedForeignMirrorGetsNoSecondRoot(t *testing.T) {
	t.Parallel()
	for name, behavior := range foreignBehaviors {
		t.Run(name, func(t *testing.T) {
			behavior.MissingKeyStatus = http.StatusNotFound
			c := startForeignCluster(t, behavior)
			first := c.shard.Issue(1)[0]
			c.waitForSizes(1, 1, c.mirrors...)
			sequencertest.StopNodes(c.Replicas...)
			for _, mirror := range c.mirrors[:2] {
				submitCheckpoint(t, mirror, signLostCheckpoint(c.Cluster, first))
				mirror.Restart()
			}
			sequencertest.StartNodes(c.Replicas...)
			c.WaitForStatus("the sequencer has halted", func(status sequencer.Status) bool {
				if status.Leader && status.Ready {
					t.Fatal("the leader accepts entries below a mirror's pending checkpoint")
				}
				return status.Halted
			})
			waitForHalt(t, c.Cluster, "claims a pending checkpoint of size 2 of log 1, beyond the sealed size 1")
		})
	}
}

func TestForeignMirrorThatGetsAheadOfARunningSequencerHaltsIt(t *testing.T) {
	c := startForeignCluster(t, mirrortest.Tessera)
	first := c.shard.Issue(1)[0]
	c.waitForSizes(1, 1, c.mirrors...)
	submitCheckpoint(t, c.mirrors[4], signLostCheckpoint(c.Cluster, first))
	waitForHalt(t, c.Cluster, "mirror 32473.2.5 claims a pending checkpoint of size 2")
}

func TestMirrorThatGetsAheadOfARunningSequencerHaltsIt(t *testing.T) {
	cluster, shard := startCluster(t, sequencertest.Options{})
	first := shard.Issue(1)[0]
	cluster.WaitForCheckpoint(1, 1, cluster.Mirrors...)
	postCheckpoint(t, signLostCheckpoint(cluster, first), http.StatusOK, cluster.Mirrors[4])
	waitForHalt(t, cluster, "mirror 32473.2.5 holds a checkpoint of size 2")
	dismissal := &sequencerapi.RecoveryRequest{DismissClaim: true}
	requireErrorText(t, runRecovery(cluster.NewAdmin(), *dismissal), "needs a halt for a mirror's unsigned claim")
	_, err := cluster.NewAdmin().Recover(t.Context(), dismissal)
	requireErrorText(t, err, "has halted for another reason")
}

func TestMirrorThatReturnsWithAnotherBranchHaltsTheSequencer(t *testing.T) {
	var isCutOff atomic.Bool
	cluster, shard := startCluster(t, sequencertest.Options{Configure: func(config *sequencer.Config) {
		config.Mirrors[4].Transport = unreachableTransport{config.Mirrors[4].Transport, &isCutOff}
	}})
	first := shard.Issue(1)[0]
	cluster.WaitForCheckpoint(1, 1, cluster.Mirrors...)
	isCutOff.Store(true)
	shard.Issue(2)
	postCheckpoint(t, signLostCheckpoint(cluster, first), http.StatusOK, cluster.Mirrors[4])
	isCutOff.Store(false)
	waitForHalt(t, cluster, "mirror 32473.2.5 holds a checkpoint of size 2 that is not a prefix of log 1")
}

// unreachableTransport fails every request while isFailing is set.
type unreachableTransport struct {
	mirrorclient.Transport
	isFailing *atomic.Bool
}

func (f unreachableTransport) Send(request *mirrorclient.Request, done func(*mirrorclient.Response, error)) {
	if f.isFailing.Load() {
		done(nil, errors.New("the mirror is unreachable"))
		return
	}
	f.Transport.Send(request, done)
}

func TestPendingSizeThatTheMirrorWithdrawsCausesNoHalt(t *testing.T) {
	c := startForeignCluster(t, mirrortest.Tessera)
	c.shard.Issue(1)
	c.waitForSizes(1, 1, c.mirrors...)
	var hasClaimed atomic.Bool
	c.intercept.Store(new(func(index int, writer http.ResponseWriter, request *http.Request) bool {
		if index != 0 || request.URL.Path != mirrorapi.PathAddCheckpoint || hasClaimed.Swap(true) {
			return false
		}
		writer.WriteHeader(http.StatusConflict)
		_, _ = writer.Write(mirrorapi.MarshalSize(9))
		return true
	}))
	c.WaitUntil("the mirror has claimed size 9", hasClaimed.Load)
	c.shard.Issue(1)
	c.waitForSizes(2, 2, c.mirrors...)
	c.shard.Issue(1)
}

// withdrawingTransport claims a larger size in each response to add-checkpoint, unless claimedSize is 0. It withdraws a claim only after the second next.
type withdrawingTransport struct {
	mirrorclient.Transport
	mutex       sync.Mutex
	claimedSize uint64
	withdrawals map[uint64]func(*mirrorclient.Response, error) // by the claimed size that they wait for
}

func (w *withdrawingTransport) Send(request *mirrorclient.Request, done func(*mirrorclient.Response, error)) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	switch {
	case w.claimedSize == 0:
		w.Transport.Send(request, done)
	case request.Path == mirrorapi.PathAddCheckpoint:
		w.claimedSize++
		go done(&mirrorclient.Response{StatusCode: http.StatusConflict, Body: mirrorapi.MarshalSize(w.claimedSize)}, nil)
		if withdraw := w.withdrawals[w.claimedSize]; withdraw != nil {
			go withdraw(&mirrorclient.Response{StatusCode: http.StatusNoContent}, nil)
		}
	case strings.HasSuffix(request.Path, mirrorapi.PathPendingCheckpoint) && w.withdrawals[w.claimedSize+2] == nil:
		w.withdrawals[w.claimedSize+2] = done
	default:
		go done(&mirrorclient.Response{StatusCode: http.StatusServiceUnavailable}, nil)
	}
}

func TestMirrorThatSlowlyWithdrawsChangingClaimsDoesNotStopIssuance(t *testing.T) {
	transport := &withdrawingTransport{withdrawals: make(map[uint64]func(*mirrorclient.Response, error))}
	cluster, shard := startCluster(t, sequencertest.Options{Configure: func(config *sequencer.Config) {
		if transport.Transport == nil {
			transport.Transport = config.Mirrors[4].Transport
		}
		config.Mirrors[4].Transport = transport
	}})
	shard.Issue(1)
	cluster.WaitForCheckpoint(1, 1, cluster.Mirrors...)
	transport.mutex.Lock()
	transport.claimedSize = 1000
	transport.mutex.Unlock()
	cluster.WaitUntil("a claim is under examination", func() bool {
		transport.mutex.Lock()
		defer transport.mutex.Unlock()
		return len(transport.withdrawals) > 0
	})
	shard.Issue(1)
}

// alternatingTransport claims a larger size in each response to add-checkpoint, unless claimedSize is 0. It withdraws a claim once
// that of another mirror is under examination.
type alternatingTransport struct {
	mirrorclient.Transport
	claimedSize, withdrawalCount *atomic.Uint64
	pendingWithdrawal            *atomic.Pointer[func(*mirrorclient.Response, error)]
}

func (a alternatingTransport) Send(request *mirrorclient.Request, done func(*mirrorclient.Response, error)) {
	switch {
	case a.claimedSize.Load() == 0:
		a.Transport.Send(request, done)
	case request.Path == mirrorapi.PathAddCheckpoint:
		done(&mirrorclient.Response{StatusCode: http.StatusConflict, Body: mirrorapi.MarshalSize(a.claimedSize.Add(1))}, nil)
	case strings.HasSuffix(request.Path, mirrorapi.PathPendingCheckpoint):
		if withdraw := a.pendingWithdrawal.Swap(&done); withdraw != nil {
			a.withdrawalCount.Add(1)
			(*withdraw)(&mirrorclient.Response{StatusCode: http.StatusNoContent}, nil)
		}
	default:
		done(&mirrorclient.Response{StatusCode: http.StatusServiceUnavailable}, nil)
	}
}

func TestKnownIssueTwoMirrorsThatWithdrawClaimsStopIssuance(t *testing.T) {
	var claimedSize, withdrawalCount atomic.Uint64
	var pendingWithdrawal atomic.Pointer[func(*mirrorclient.Response, error)]
	cluster, shard := startCluster(t, sequencertest.Options{Configure: func(config *sequencer.Config) {
		for i := 3; i < 5; i++ {
			config.Mirrors[i].Transport = alternatingTransport{config.Mirrors[i].Transport, &claimedSize, &withdrawalCount, &pendingWithdrawal}
		}
	}})
	shard.Issue(1)
	cluster.WaitForCheckpoint(1, 1, cluster.Mirrors...)
	claimedSize.Store(1000)
	cluster.WaitUntil("both mirrors have claimed a size", func() bool { return withdrawalCount.Load() > 0 })
	shard.Submit(shard.Finalize(1))
	expectedCount := withdrawalCount.Load() + 8
	cluster.WaitUntil("more claims are withdrawn", func() bool { return withdrawalCount.Load() >= expectedCount })
	if status := cluster.WaitForLeader().Status(); status.Size != 2 || status.SealedSize != 1 || status.Halted {
		t.Errorf("the status is %+v, expected the recorded one: size 2, sealed size 1 and no halt", status)
	}
}

// startClusterWithFalseClaim halts the sequencer through the first mirror, which responds with statusCode and size 9 to every add-checkpoint.
func startClusterWithFalseClaim(t *testing.T) (c *foreignCluster, statusCode *atomic.Int32) {
	c = startForeignCluster(t, mirrortest.Tessera)
	c.shard.Issue(1)
	c.waitForSizes(1, 1, c.mirrors...)
	statusCode = new(atomic.Int32)
	statusCode.Store(http.StatusConflict)
	c.intercept.Store(new(func(index int, writer http.ResponseWriter, request *http.Request) bool {
		if index != 0 || request.URL.Path != mirrorapi.PathAddCheckpoint {
			return false
		}
		writer.WriteHeader(int(statusCode.Load()))
		_, _ = writer.Write(mirrorapi.MarshalSize(9))
		return true
	}))
	waitForHalt(t, c.Cluster, "the claim is unsigned")
	return c, statusCode
}

func (c *foreignCluster) newAdmin() *sequenceradmin.Service {
	service := c.NewAdmin()
	for index, url := range c.urls {
		service.Mirrors[index].URL, service.Mirrors[index].Transport = url, mirrorclient.NewHTTPTransport(url)
	}
	return service
}

func TestDismissalOfAFalseClaimUsesNoLogNumber(t *testing.T) {
	c, statusCode := startClusterWithFalseClaim(t)
	requireErrorText(t, runRecovery(c.newAdmin(), sequencerapi.RecoveryRequest{DismissClaim: true}), "has halted again")
	statusCode.Store(http.StatusBadGateway)
	testutil.RequireNoError(t, runRecovery(c.newAdmin(), sequencerapi.RecoveryRequest{DismissClaim: true, OmittedNodes: []string{"mirror-1"}}))
	checkConsecutive(t, c.shard.Issue(1), mtc.NewSerial(1, 1))
}

func TestFalseClaimsForEveryLogCostOneLogNumberForEachRecovery(t *testing.T) {
	c, _ := startClusterWithFalseClaim(t)
	requireErrorText(t, runRecovery(c.newAdmin(), sequencerapi.RecoveryRequest{}), "has halted again")
	if number := c.WaitForStatus("the leader has halted", func(status sequencer.Status) bool { return status.Leader && status.Halted }).Status().LogNumber; number > 2 {
		t.Errorf("the current log is %d, expected at most 2", number)
	}
}

// claimSize makes the first mirror respond to each add-checkpoint for a log with an ever larger pending size.
func (c *foreignCluster) claimSize(logNumber uint16) {
	var claimCount atomic.Uint64
	c.intercept.Store(new(func(index int, writer http.ResponseWriter, request *http.Request) bool {
		if index != 0 || request.URL.Path != mirrorapi.PathAddCheckpoint {
			return false
		}
		body, _ := io.ReadAll(request.Body) // The mirror rejects a truncated one.
		if request.Body = io.NopCloser(bytes.NewReader(body)); !bytes.Contains(body, []byte(mtc.LogOrigin(c.CA.ID(), logNumber)+"\n")) {
			return false
		}
		writer.WriteHeader(http.StatusConflict)
		_, _ = writer.Write(mirrorapi.MarshalSize(1000 + claimCount.Add(1)))
		return true
	}))
}

// startArchivedForeignCluster returns once the leader has the first mirror's cosignature of one entry.
func startArchivedForeignCluster(t *testing.T) *foreignCluster {
	return startForeignClusterWithArchive(t, newTestArchive(t))
}

func startForeignClusterWithArchive(t *testing.T, archive *testArchive) *foreignCluster {
	c := startForeignCluster(t, mirrortest.Tessera, archive.configure)
	waitForArchive(c.Cluster)
	c.shard.Issue(1)
	c.waitForSizes(1, 1, c.mirrors...)
	c.waitForFirstMirror(1)
	return c
}

func (c *foreignCluster) waitForFirstMirror(cosignedSize uint64) {
	c.WaitForStatus("the leader has the first mirror's cosignature", func(status sequencer.Status) bool {
		return status.Leader && len(status.Mirrors) > 0 && status.Mirrors[0].CosignedSize == cosignedSize
	})
}

// A copy of the group may have continued in the archive, which the status still reports as complete.
func TestClaimHaltsIfTheArchiveHasJustBecomeUnreachable(t *testing.T) {
	archive := newTestArchive(t)
	c := startForeignClusterWithArchive(t, archive)
	c.intercept.Store(new(func(index int, writer http.ResponseWriter, request *http.Request) bool {
		if index != 0 || request.URL.Path != mirrorapi.PathAddCheckpoint {
			return false
		}
		archive.current.Store(nil)
		writer.WriteHeader(http.StatusConflict)
		_, _ = writer.Write(mirrorapi.MarshalSize(1000))
		return true
	}))
	waitForHalt(t, c.Cluster, "the claim is unsigned")
}

func TestDelayedCheckpointOfALostHistoryHaltsDespiteACompleteArchive(t *testing.T) {
	c := startArchivedForeignCluster(t)
	backUp(c.Replicas...)
	c.waitForFirstMirror(1)
	waitForArchive(c.Cluster)
	submitCheckpoint(t, c.mirrors[0], signLostCheckpoint(c.Cluster, c.shard.Orders[0]))
	waitForHalt(t, c.Cluster, "claims a pending checkpoint of size 2")
}

func TestClaimForAClosedLogOpensItOnlyInARecovery(t *testing.T) {
	t.Parallel()
	for name, isDismissed := range map[string]bool{"dismissed": true, "accepted": false} {
		t.Run(name, func(t *testing.T) {
			c := startForeignCluster(t, mirrortest.Tessera)
			c.shard.Issue(1)
			c.waitForSizes(1, 1, c.mirrors...)
			testutil.RequireNoError(t, moveToNextLog(c.Cluster, 1, false))
			sequencertest.StopNodes(c.Replicas...)
			c.claimSize(1)
			sequencertest.StartNodes(c.Replicas...)
			waitForHalt(t, c.Cluster, "the claim is unsigned; see")
			c.intercept.Store(nil)
			results, err := c.newAdmin().Recover(t.Context(), &sequencerapi.RecoveryRequest{DismissClaim: isDismissed})
			if isClosedAgain := strings.Contains(strings.Join(results, " "), "Log 1 is closed"); err != nil || isClosedAgain == isDismissed {
				t.Fatalf("the recovery has the results %q and the error %v", results, err)
			}
			if serial := c.shard.Issue(1)[0].Serial; isDismissed && serial != mtc.NewSerial(2, 0) {
				t.Errorf("the next order is at %s, expected the start of log 2", serial.Describe())
			}
		})
	}
}

func TestStatusNamesEachMirrorWhoseCheckpointIsForbidden(t *testing.T) {
	c := startForeignCluster(t, mirrortest.Sunlight)
	c.shard.Issue(1)
	c.waitForSizes(1, 1, c.mirrors...)
	c.intercept.Store(new(func(index int, writer http.ResponseWriter, request *http.Request) bool {
		if index < 2 || request.Method != http.MethodGet {
			return false
		}
		writer.WriteHeader(http.StatusForbidden)
		return true
	}))
	backUp(c.Replicas...)
	c.WaitForStatus("the leader names three mirrors", func(status sequencer.Status) bool {
		return strings.Contains(status.Reason, "no answer from mirror 32473.2.3") &&
			strings.Count(status.Reason, "/checkpoint: status 403, although its pending size is 1") == 3
	})
	c.intercept.Store(nil)
	c.shard.Issue(1)
}

func TestRecoveryAcceptsStatus403OnlyFromAMirrorWithoutACheckpoint(t *testing.T) {
	c := startForeignCluster(t, mirrortest.Sunlight)
	testutil.RequireNoError(t, runRecovery(c.newAdmin(), sequencerapi.RecoveryRequest{CloseLog: 1}))
	checkConsecutive(t, c.shard.Issue(1), mtc.NewSerial(2, 0))
	c.WaitUntil("mirror-1 has a checkpoint of log 2", func() bool {
		_, cosignedSize := c.mirrors[0].GetSizes(mtc.LogOrigin(c.CA.ID(), 2))
		return cosignedSize == 1
	})
	c.intercept.Store(new(func(index int, writer http.ResponseWriter, request *http.Request) bool {
		if index != 0 || request.Method != http.MethodGet {
			return false
		}
		writer.WriteHeader(http.StatusForbidden)
		return true
	}))
	requireErrorText(t, runRecovery(c.newAdmin(), sequencerapi.RecoveryRequest{CloseLog: 2}), "status 403, although its pending size is 1")
}

func TestKnownIssueFalseSizeHaltsTheCA(t *testing.T) {
	c := startArchivedForeignCluster(t)
	c.claimSize(1)
	var violation error
	c.WaitForStatus("the sequencer has halted", func(status sequencer.Status) bool {
		violation = errors.New(status.Reason)
		return status.Halted
	})
	testutil.ExpectFailure(t, violation, `rollback detected: mirror 32473\.2\.1 claims a pending checkpoint of size 1\d{3} of log 1, beyond the sealed size 1; the claim is unsigned; see .*`)
}
