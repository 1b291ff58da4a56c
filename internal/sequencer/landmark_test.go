package sequencer_test

import (
	"errors"
	"fmt"
	"math"
	"reflect"
	"slices"
	"testing"
	"time"

	"filippo.io/torchwood"
	"golang.org/x/mod/sumdb/tlog"

	"heliotrope.example/mtca/internal/api/readerapi"
	"heliotrope.example/mtca/internal/api/sequencerapi"
	"heliotrope.example/mtca/internal/rpc"
	"heliotrope.example/mtca/internal/sequencer"
	"heliotrope.example/mtca/internal/sequencer/sequencertest"
	"heliotrope.example/mtca/internal/testutil"
	"heliotrope.example/mtca/mtc"
	"heliotrope.example/mtca/verify"
)

const day = 24 * time.Hour

// startInterval moves the clock to the start of the next landmark interval, so that the interval does
// not end by itself during the test.
func startInterval(cluster *sequencertest.Cluster) {
	cluster.StepClock(cluster.Now().Truncate(time.Hour).Add(time.Hour).Sub(cluster.Now()))
}

func fetchLandmarks(t *testing.T, cluster *sequencertest.Cluster) []mtc.Landmark {
	t.Helper()
	_, _, document := cluster.Readers[0].Get("/1/landmarks")
	landmarks, err := mtc.ParseLandmarks(document, cluster.Now())
	testutil.RequireNoError(t, err)
	return landmarks
}

// checkWithTorchwood verifies a landmark-relative certificate against snapshot with an independent
// implementation of subtree proofs.
func checkWithTorchwood(t *testing.T, der []byte, snapshot *verify.Snapshot, landmark uint64) {
	t.Helper()
	certificate, err := mtc.ParseCertificate(der)
	testutil.RequireNoError(t, err)
	subtree := certificate.Proof.Subtree
	index := slices.IndexFunc(snapshot.Subtrees, func(trusted verify.TrustedSubtree) bool {
		return trusted.Landmark == landmark && trusted.Start == subtree.Start && trusted.End == subtree.End
	})
	if index < 0 {
		t.Fatalf("landmark %d of the snapshot is missing subtree %v", landmark, subtree)
	}
	var proof []tlog.Hash
	for _, hash := range certificate.Proof.InclusionProof {
		proof = append(proof, tlog.Hash(hash))
	}
	testutil.RequireNoError(t, torchwood.CheckRecordInSubtree(proof, int64(subtree.Start), int64(subtree.End), tlog.Hash(snapshot.Subtrees[index].Hash),
		int64(certificate.Serial.Index()), tlog.RecordHash(certificate.Entry)))
}

// An interval of one entry has an empty right subtree, which an earlier draft mishandled.
func TestLandmarksOfEverySize(t *testing.T) {
	cluster, shard := startCluster(t, sequencertest.Options{})
	policy := cluster.NewPolicy(cluster.Mirrors...)
	for i, count := range []int{1, 1, 2, 255, 256, 257} {
		startInterval(cluster)
		orders := shard.Issue(count)
		cluster.DownloadLandmarkRelative(orders[0], cluster.Readers[0])
		snapshot := cluster.FetchSnapshot(policy, 1, nil)
		verifier, err := policy.NewVerifier(snapshot)
		testutil.RequireNoError(t, err)
		for _, order := range orders {
			certificate, landmark := cluster.DownloadLandmarkRelative(order, cluster.Readers[0])
			if result, err := verifier.Verify(certificate, verify.Options{Time: cluster.Now()}); err != nil || !result.LandmarkRelative || landmark != uint64(i+1) {
				t.Fatalf("%s in landmark %d: result %+v, error %v; expected landmark %d", order.Serial.Describe(), landmark, result, err, i+1)
			}
			checkWithTorchwood(t, certificate, snapshot, landmark)
		}
		if landmark := fetchLandmarks(t, cluster)[i+1]; landmark.Expiry < uint64(orders[count-1].NotAfter.Unix()) {
			t.Errorf("landmark %+v expires before its last entry, at %v", landmark, orders[count-1].NotAfter)
		}
	}

	// An idle interval adds no landmark, so the next entry gets number 7. Its interval has no second one.
	startInterval(cluster)
	time.Sleep(300 * time.Millisecond)
	startInterval(cluster)
	if _, landmark := cluster.DownloadLandmarkRelative(shard.Issue(1)[0], cluster.Readers[0]); landmark != 7 {
		t.Errorf("the entry after an idle interval is in landmark %d, expected 7", landmark)
	}
	request := &readerapi.SerialRequest{Serial: shard.Issue(1)[0].Serial}
	time.Sleep(300 * time.Millisecond)
	proof, err := readerapi.ProveLandmark.Call(cluster.Dial(rpc.RoleFrontend, cluster.Readers[0]), request, sequencertest.Timeout)
	if err != nil || proof.Ready || proof.RetryAfterSeconds < 3000 || proof.RetryAfterSeconds > 3600 {
		t.Errorf("proof within the interval of the last landmark: %+v, error %v; expected a wait of nearly an hour", proof, err)
	}
}

func TestExpiredRecordsAreDeleted(t *testing.T) {
	cluster, shard := startCluster(t, sequencertest.Options{})
	issueLandmark := func() *sequencertest.Order {
		order := shard.Issue(3)[0]
		for _, reader := range cluster.Readers {
			cluster.DownloadLandmarkRelative(order, reader)
		}
		return order
	}
	isLocated := func(order *sequencertest.Order) bool {
		location, err := sequencerapi.LocateSerial.Call(shard.Sequencer, &sequencerapi.SerialRequest{Serial: order.Serial}, sequencertest.Timeout)
		testutil.RequireNoError(t, err)
		return location.Found
	}
	old := issueLandmark()
	revoke(t, cluster, sequencerapi.RevokeRequest{Serial: old.Serial})
	waitForCRLEntry(t, cluster, old)
	cluster.SkipTime(11 * day)
	recent := issueLandmark()
	if status := waitForStatus(cluster, old.Serial, 0); status.Revoked || !isLocated(old) {
		t.Errorf("4 days after the expiry: status %+v, located %v; expected only the location", status, isLocated(old))
	}
	cluster.WaitUntil("the reader's disk is missing the revocation", func() bool {
		caller, request := cluster.Dial(rpc.RoleSequencer, cluster.Readers[0]), &sequencerapi.EventsRequest{End: math.MaxUint64}
		for {
			list, err := sequencerapi.FetchEvents.Call(caller, request, 100*time.Millisecond)
			if err != nil { // beyond the last list
				return request.Start > 0
			}
			if slices.ContainsFunc(list.Events, func(event sequencerapi.Event) bool { return event.Revocation != nil }) {
				return false
			}
			request.Start = list.Next
		}
	})
	if landmarks := fetchLandmarks(t, cluster); len(landmarks) != 2 || landmarks[0].Number != 1 {
		t.Errorf("landmarks %+v, expected the expired landmark 1 and the active landmark 2", landmarks)
	}

	cluster.SkipTime(90 * day)
	issueLandmark()
	if isLocated(old) || !isLocated(recent) {
		t.Errorf("located: %v 94 days after the expiry and %v after 83; expected only the latter", isLocated(old), isLocated(recent))
	}
	shard.AwaitCertified(shard.Orders[3:])
	actual := testutil.Must(sequencerapi.AwaitCertified.Call(shard.Sequencer, &sequencerapi.AwaitCertifiedRequest{FirstSequence: 2}, sequencertest.Timeout))
	if expected := []sequencerapi.Span{{FirstSequence: 2, LeafHashes: make([]mtc.Hash, 1)}}; !reflect.DeepEqual(actual.Spans, expected) {
		t.Errorf("AwaitCertified for a deleted range gives %+v, expected %+v", actual.Spans, expected)
	}
}

// staleClient is a relying party that last updated its policy and snapshot on one day.
type staleClient struct {
	verifier  *verify.Verifier
	landmarks map[uint16]uint64 // the latest in the snapshot, by log number
}

type issuedCertificate struct {
	*sequencertest.Order
	standalone, landmarkRelative []byte
	landmark                     uint64
}

func (c staleClient) check(certificate issuedCertificate, now time.Time) error {
	options := verify.Options{Time: now}
	_, standaloneErr := c.verifier.Verify(certificate.standalone, options)
	_, landmarkErr := c.verifier.Verify(certificate.landmarkRelative, options)
	switch hasLandmark := certificate.landmark <= c.landmarks[certificate.Serial.LogNumber()]; {
	case now.After(certificate.NotAfter):
		if standaloneErr == nil || landmarkErr == nil {
			return errors.New("it verifies after its expiry")
		}
	case standaloneErr != nil:
		return standaloneErr
	case hasLandmark != (landmarkErr == nil):
		return fmt.Errorf("landmark held: %v, but the small form gives: %w", hasLandmark, landmarkErr)
	}
	return nil
}

// Mirror 6 replaces mirror 1 on day 3, and the new policy is published on day 10. The CA moves to
// log 2 on day 20. Two mirrors of both policies are down on most days, so that the rounds of the
// overlap need both the old and the new mirror.
func TestStaleClientsOver45Days(t *testing.T) {
	replacementTime := time.Now().Add(3*day - time.Hour)
	cluster, shard := startCluster(t, sequencertest.Options{MirrorCount: 6, Configure: func(config *sequencer.Config) {
		config.Mirrors[0].Until, config.Mirrors[5].From = replacementTime, replacementTime
	}})
	oldPolicy, newPolicy := cluster.NewPolicy(cluster.Mirrors[:5]...), cluster.NewPolicy(cluster.Mirrors[1:]...)
	var certificates []issuedCertificate
	var clients []staleClient
	var snapshot *verify.Snapshot
	policy, logNumber := oldPolicy, uint16(1)
	for dayNumber := range 46 {
		switch dayNumber {
		case 1:
			sequencertest.StopNodes(cluster.Mirrors[1:3]...)
		case 10:
			policy = newPolicy
		case 20:
			testutil.RequireNoError(t, moveToNextLog(cluster, 1, false))
			logNumber = 2
		case 30:
			sequencertest.StartNodes(cluster.Mirrors[1:3]...)
		case 41:
			sequencertest.StopNodes(cluster.Mirrors[:3]...)
		}
		for _, order := range shard.Issue(1 + dayNumber%5) {
			issued := issuedCertificate{Order: order, standalone: cluster.DownloadStandalone(order, cluster.Readers...)}
			issued.landmarkRelative, issued.landmark = cluster.DownloadLandmarkRelative(order, cluster.Readers[0])
			certificates = append(certificates, issued)
		}
		// The update proves each snapshot consistent with the previous one.
		snapshot = cluster.FetchSnapshot(policy, logNumber, snapshot)
		client := staleClient{landmarks: make(map[uint16]uint64)}
		for _, subtree := range snapshot.Subtrees {
			client.landmarks[subtree.LogNumber] = max(client.landmarks[subtree.LogNumber], subtree.Landmark)
		}
		var err error
		client.verifier, err = policy.NewVerifier(snapshot)
		testutil.RequireNoError(t, err)
		clients = append(clients, client)

		for age := range min(31, len(clients)) {
			for _, certificate := range certificates[max(0, len(certificates)-30):] {
				if err := clients[dayNumber-age].check(certificate, cluster.Now()); err != nil {
					t.Fatalf("day %d, snapshot of %d days, %s: %v", dayNumber, age, certificate.Serial.Describe(), err)
				}
			}
		}
		checkForgeries(t, policy, snapshot, certificates[len(certificates)-1], cluster.Now())
		cluster.StepClock(day)
	}
	if count := len(parseCertificate(t, certificates[30].standalone).Proof.Cosignatures); count != 5 {
		t.Errorf("a certificate of the overlap has %d cosignatures, expected those of the CA and 4 mirrors", count)
	}
}

func parseCertificate(t *testing.T, der []byte) *mtc.Certificate {
	t.Helper()
	certificate, err := mtc.ParseCertificate(slices.Clone(der))
	testutil.RequireNoError(t, err)
	return certificate
}

// checkForgeries checks that altered and under-signed forms of a valid certificate fail.
func checkForgeries(t *testing.T, policy *verify.Policy, snapshot *verify.Snapshot, issued issuedCertificate, now time.Time) {
	t.Helper()
	altered, alteredSmall, underSigned := parseCertificate(t, issued.standalone), parseCertificate(t, issued.landmarkRelative), parseCertificate(t, issued.standalone)
	altered.Entry[len(altered.Entry)-1] ^= 1
	alteredSmall.Entry[len(altered.Entry)-1] ^= 1
	underSigned.Proof.Cosignatures = underSigned.Proof.Cosignatures[:3]
	for name, forged := range map[string]*mtc.Certificate{"altered": altered, "altered landmark-relative": alteredSmall, "under-signed": underSigned} {
		der, err := mtc.AppendCertificate(nil, forged.Entry, forged.PublicKeyInfo, forged.Serial, &forged.Proof)
		testutil.RequireNoError(t, err)
		trusted := snapshot
		if forged == underSigned {
			trusted = nil // A subtree that is also a landmark's needs no signature.
		}
		verifier, err := policy.NewVerifier(trusted)
		testutil.RequireNoError(t, err)
		if _, err := verifier.Verify(der, verify.Options{Time: now}); err == nil {
			t.Fatalf("the %s form of %s verifies", name, issued.Serial.Describe())
		}
	}
}

func TestClientWhoseClockIsBehindFindsAnExpiredLandmark(t *testing.T) {
	cluster, shard := startCluster(t, sequencertest.Options{})
	cluster.DownloadLandmarkRelative(shard.Issue(1)[0], cluster.Readers[0])
	expiry := time.Unix(int64(fetchLandmarks(t, cluster)[1].Expiry), 0)
	cluster.StepClock(expiry.Add(time.Minute).Sub(cluster.Now()))
	_, _, document := cluster.Readers[0].Get("/1/landmarks")
	_, err := mtc.ParseLandmarks(document, expiry.Add(-time.Hour))
	testutil.RequireNoError(t, err)
}

// The last rounds of the closed log 1 and the idle log 2 have the cosignature of mirror 1, which mirror 6 then replaces.
func TestLastCheckpointsSatisfyALaterPolicy(t *testing.T) {
	replacementTime := time.Now().Add(day)
	cluster, shard := startCluster(t, sequencertest.Options{MirrorCount: 6, Configure: func(config *sequencer.Config) {
		config.Mirrors[0].Until, config.Mirrors[5].From = replacementTime, replacementTime
	}})
	sequencertest.StopNodes(cluster.Mirrors[3:]...)
	shard.Issue(1)
	testutil.RequireNoError(t, moveToNextLog(cluster, 1, false))
	shard.Issue(1)
	sequencertest.StartNodes(cluster.Mirrors[3:]...)
	cluster.StepClock(8 * day)
	for _, policy := range []*verify.Policy{cluster.NewPolicy(cluster.Mirrors[1:]...), cluster.NewPolicy(cluster.Mirrors[:5]...)} {
		for _, path := range []string{"/1/checkpoint", "/2/checkpoint"} {
			cluster.WaitUntil(path+" satisfies the policy", func() bool { return verifyPublishedCheckpoint(cluster, policy, path) == nil })
		}
	}
}

func verifyPublishedCheckpoint(cluster *sequencertest.Cluster, policy *verify.Policy, path string) error {
	_, _, note := cluster.Readers[0].Get(path)
	checkpoint, err := mtc.ParseSignedCheckpoint(note)
	if err == nil {
		_, err = policy.VerifyCheckpoint(checkpoint)
	}
	return err
}
