package sequencer_test

import (
	"crypto/x509"
	"errors"
	"math/rand/v2"
	"net/http"
	"slices"
	"testing"
	"time"

	"heliotrope.example/mtca/internal/rpc"
	"heliotrope.example/mtca/internal/sequencer/sequencerapi"
	"heliotrope.example/mtca/internal/sequencer/sequencertest"
	"heliotrope.example/mtca/internal/testutil"
	"heliotrope.example/mtca/mtc"
)

func listSerials(orders []*sequencertest.Order) (serials []mtc.Serial) {
	for _, order := range orders {
		serials = append(serials, order.Serial)
	}
	return serials
}

func requireOutcomes(t *testing.T, cluster *sequencertest.Cluster, request sequencerapi.BulkRevocationRequest, expected ...sequencerapi.RevocationOutcome) {
	t.Helper()
	reply, err := sequencerapi.RevokeSerials.Call(cluster.NewAdmin().Sequencer, &request, sequencertest.Timeout)
	testutil.RequireNoError(t, err)
	if !slices.Equal(reply.Outcomes, expected) {
		t.Fatalf("request %+v has the outcomes %v, expected %v", request, reply.Outcomes, expected)
	}
}

func TestBulkRevocationIsAtomicAndRepeatable(t *testing.T) {
	const revoked, already = sequencerapi.OutcomeRevoked, sequencerapi.OutcomeAlreadyRevoked
	cluster, shard := startCluster(t, sequencertest.Options{})
	orders := shard.Issue(3)
	serials := listSerials(orders)
	late := shard.Finalize(1)
	late[0].Deadline = 1
	shard.Submit(late)
	shard.AwaitCertified(late)

	mistyped := sequencerapi.BulkRevocationRequest{Serials: []mtc.Serial{serials[0], late[0].Serial, late[0].Serial + 1, mtc.NewSerial(2, 0), 0}}
	if _, err := sequencerapi.RevokeSerials.Call(cluster.NewAdmin().Sequencer, &mistyped, sequencertest.Timeout); !errors.Is(err, rpc.ErrRejected) {
		t.Fatalf("a request with a null entry: %v, expected a rejection", err)
	}
	mistyped.DryRun = true
	requireOutcomes(t, cluster, mistyped, revoked, sequencerapi.OutcomeNotCertificate, sequencerapi.OutcomeNotInLog, sequencerapi.OutcomeNotInLog, sequencerapi.OutcomeNotInLog)
	requireOutcomes(t, cluster, sequencerapi.BulkRevocationRequest{Serials: serials[:1], Reason: 4}, revoked)
	sequencertest.StopNodes(cluster.WaitForLeader())
	requireOutcomes(t, cluster, sequencerapi.BulkRevocationRequest{Serials: serials[:2], Reason: 4}, already, revoked)

	// All have the same key.
	compromise := sequencerapi.BulkRevocationRequest{Serials: serials[:1], Reason: sequencerapi.ReasonKeyCompromise}
	requireOutcomes(t, cluster, compromise, revoked)
	requireOutcomes(t, cluster, compromise, already)
	for _, serial := range serials {
		cluster.WaitUntil(serial.Describe()+" is revoked for its key", func() bool {
			return waitForStatus(cluster, serial, 0).Reason == sequencerapi.ReasonKeyCompromise
		})
	}
}

func TestNameSearchAndBulkRevocationSkipExpiredCertificates(t *testing.T) {
	cluster, shard := startCluster(t, sequencertest.Options{})
	expired := shard.Issue(1)[0]
	cluster.StepClock(8 * 24 * time.Hour)
	serials := listSerials(shard.Issue(11))
	for _, test := range []struct {
		names      []string
		subdomains bool
		expected   []mtc.Serial
	}{
		{[]string{"order-0.shard-0.test", "order-1.shard-0.test", "order-3.shard-0.test"}, false, []mtc.Serial{serials[0], serials[2]}},
		{[]string{"shard-0.test", "*.shard-0.test"}, false, nil},
		{[]string{"shard-0.test"}, true, serials},
		{[]string{"hard-0.test", "1.shard-0.test"}, true, nil},
	} {
		request := &sequencerapi.NameSearchRequest{First: expired.Serial, Names: test.names, Subdomains: test.subdomains}
		reply := testutil.Must(sequencerapi.SearchNames.Call(cluster.NewAdmin().Sequencer, request, sequencertest.Timeout))
		if !slices.Equal(reply.Serials, test.expected) || reply.LogSize != 12 {
			t.Errorf("request %+v has the reply %+v, expected %v", request, reply, test.expected)
		}
	}
	requireOutcomes(t, cluster, sequencerapi.BulkRevocationRequest{Serials: []mtc.Serial{expired.Serial, serials[0]}}, sequencerapi.OutcomeExpired, sequencerapi.OutcomeRevoked)
}

// The certificates have one key and expire in the same hour, as in a storm.
func TestRevocationsSpreadEvenlyOverTheCRLs(t *testing.T) {
	const count, partitionCount = 2048, sequencerapi.CRLPartitionCount
	cluster, shard := startCluster(t, sequencertest.Options{})
	var orders []*sequencertest.Order
	for len(orders) < 20*count {
		orders = append(orders, shard.Issue(count)...)
	}
	patterns := map[string][]*sequencertest.Order{"consecutive": orders[:count]}
	for i := range count {
		patterns["every 16th"] = append(patterns["every 16th"], orders[count+i*partitionCount])
	}
	for _, i := range rand.New(rand.NewPCG(1, 1)).Perm(3 * count)[:count] {
		patterns["scattered"] = append(patterns["scattered"], orders[17*count+i])
	}
	for _, selected := range patterns {
		for chunk := range slices.Chunk(listSerials(selected), sequencerapi.MaxBulkSerials) {
			requireOutcomes(t, cluster, sequencerapi.BulkRevocationRequest{Serials: chunk}, slices.Repeat([]sequencerapi.RevocationOutcome{sequencerapi.OutcomeRevoked}, len(chunk))...)
		}
	}
	listingPaths := make(map[mtc.Serial]string)
	cluster.WaitUntil("the CRLs list all revocations", func() bool {
		for _, path := range sequencerapi.ListCRLURLs("") {
			if status, _, body := cluster.Readers[0].Get(path); status == http.StatusOK {
				for _, entry := range testutil.Must(x509.ParseRevocationList(body)).RevokedCertificateEntries {
					listingPaths[mtc.Serial(entry.SerialNumber.Uint64())] = path
				}
			}
		}
		return len(listingPaths) == len(patterns)*count
	})
	for name, selected := range patterns {
		counts := make(map[string]int)
		for _, order := range selected {
			if counts[order.GetCRLPath()]++; listingPaths[order.Serial] != order.GetCRLPath() {
				t.Fatalf("%s names %s, but is listed in %s", order.Serial.Describe(), order.GetCRLPath(), listingPaths[order.Serial])
			}
		}
		for _, path := range sequencerapi.ListCRLURLs("") {
			if counts[path] < 55 || counts[path] > 210 { // The mean is 128, and the standard deviation 11.
				t.Errorf("%s serial numbers: %s lists %d of %d", name, path, counts[path], count)
			}
		}
	}
}

func TestRevocationOfFormatVersion1KeepsItsPartition(t *testing.T) {
	stored := sequencerapi.Revocation{NotAfter: (1000*sequencerapi.CRLPartitionCount+5)*3600 + 3599}
	if partition := stored.GetCRLPartition(); partition != 5 {
		t.Errorf("the partition is %d, expected 5", partition)
	}
}
