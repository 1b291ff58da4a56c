package state

import (
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"heliotrope.example/mtca/internal/acme"
	"heliotrope.example/mtca/internal/api/shardapi"
	"heliotrope.example/mtca/internal/testutil"
	"heliotrope.example/mtca/internal/writebuffer/buffertest"
	"heliotrope.example/mtca/mtc"
)

func TestIssuanceIsFoundBesideSpansWithoutSerialNumbers(t *testing.T) {
	serials := []mtc.Serial{mtc.NewSerial(1, 5), 0, 0, 0, mtc.NewSerial(1, 9), 0}
	s := New(0, Observer{})
	s.metadata.Streams = []Stream{{Certified: uint64(len(serials))}}
	batch := buffertest.Open(t, vfs.NewMem())
	for index, serial := range serials {
		sequence := uint64(index)
		testutil.RequireNoError(t, s.Streams.encoder.put(batch, makePositionKey(tableSpans, 0, sequence), &Span{FirstSequence: sequence, Count: 1, FirstSerial: serial}))
		testutil.RequireNoError(t, s.Streams.encoder.put(batch, makePositionKey(tableIssuances, 0, sequence), &shardapi.Issuance{CAATime: int64(index)}))
	}
	for _, index := range []int64{0, 4} {
		if reply, err := s.Streams.FindIssuance(batch, 0, serials[index]); reply.Issuance == nil || reply.Issuance.CAATime != index {
			t.Errorf("serial number %v gives %+v and the error %v, expected record %d", serials[index], reply, err, index)
		}
	}
}

// Each partition contains every third ID, so a page takes its IDs from all of them.
func TestOrderListMergesPartitions(t *testing.T) {
	batch, startTime := buffertest.Open(t, vfs.NewMem()), time.Unix(1_800_000_000, 0)
	s := loadTestState(t, batch)
	var expected []listedOrder
	for i := range 4 * listPageSize {
		s.metadata.Streams[0].Next = uint64(i % 3 * partitionSize)
		order := shardapi.Order{ID: shardapi.NewOrderID(0, startTime.Add(time.Duration(i)*time.Minute))}
		order.Account[11] = byte(i % 4) // The even values are the neighbors of testAccount.
		outcome := orderOutcome(i / 6 % 3)
		if i%2 == 1 {
			order.Account = testAccount
			expected = append(expected, listedOrder{order.ID, outcome})
		}
		s.Orders.indexOrder(batch, &order, outcomeOpen)
		s.metadata.Streams[0].Next += uint64(i / 18 % 2 * partitionSize)
		s.Orders.indexOrder(batch, &order, outcome)
	}
	for _, partitions := range [][]partition{s.Orders.partitions.getAll(), loadTestState(t, batch).Orders.partitions.getAll()} {
		var after shardapi.OrderID
		for _, page := range [][]listedOrder{expected[:listPageSize], expected[listPageSize:], nil} {
			actual, err := findListedOrders(batch, partitions, testAccount, after)
			if err != nil || !slices.Equal(actual, page) {
				t.Fatalf("the page after %v has %d IDs and error %v, expected %d others", after, len(actual), err, len(page))
			}
			if len(actual) > 0 {
				after = actual[len(actual)-1].id
			}
		}
	}
}

const expiryStep = 2 * time.Hour

var testAccount = shardapi.AccountID{11: 1}

// Replicas stop for an upgrade at different positions of the log, so their trails would differ otherwise.
func TestCommandsOfEarlierReleasesWriteNoAuditRecord(t *testing.T) {
	m := &model{T: t, now: time.Unix(1_800_000_000, 0)}
	for index := range m.replicas {
		m.replicas[index] = startTestReplica(t, vfs.NewCrashableMem(), nil, 0)
	}
	order := shardapi.Order{ID: shardapi.NewOrderID(0, m.now), Identifiers: []acme.Identifier{{Type: acme.IdentifierDNS, Value: "a.test"}}}
	m.commit(CommandClaimKey, &shardapi.ClaimRequest{NewAccount: &shardapi.Account{}})
	m.commit(CommandCreateOrder, &shardapi.CreateOrderRequest{Order: order})
	m.commit(CommandRecordValidation, &shardapi.ValidationRequest{
		ID: order.AuthorizationID(0), Validation: shardapi.Validation{Stage: shardapi.ValidationSucceeded, Time: m.now.Unix()}, Evidence: []byte{1},
	})
	checkTables := func() {
		for key := range m.replicas[0].readAllKeys(t) {
			if key[0] == tableEvidence || 'E' <= key[0] && key[0] <= 'J' {
				t.Fatalf("the state has the key %q", key)
			}
		}
	}
	checkTables()
	m.commit(CommandFinalizeOrder, &shardapi.FinalizeRequest{Stage: shardapi.FinalizationSequenced, Issuance: shardapi.Issuance{Order: order.ID}})
	m.commit(CommandCertified, &CertifiedCommand{Spans: []Span{{Count: 1, FirstSerial: mtc.NewSerial(1, 0)}}})
	if finalizedCount, certifiedCount := m.replicas[0].Streams.CountEntries(); finalizedCount != 1 || certifiedCount != 1 {
		t.Fatalf("%d entries are finalized and %d certified, expected 1", finalizedCount, certifiedCount)
	}
	checkTables()
}

// A replica that replays a command after the upgrade must get the result of those that applied it before.
func TestOnlyCurrentCommandsExpireAReplacementOfAnEarlierEra(t *testing.T) {
	for _, isCurrent := range []bool{false, true} {
		m := &model{T: t, now: time.Unix(1_800_000_000, 0)}
		for index := range m.replicas {
			m.replicas[index] = startTestReplica(t, vfs.NewCrashableMem(), nil, 0)
		}
		newOrder := func() shardapi.Order {
			return shardapi.Order{ID: shardapi.NewOrderID(0, m.now), Identifiers: []acme.Identifier{{Type: acme.IdentifierDNS, Value: "a.test"}}}
		}
		replaced, previous, next := newOrder(), newOrder(), newOrder()
		m.commit(CommandCreateOrder, &shardapi.CreateOrderRequest{Order: replaced})
		m.commit(CommandCreateOrder, &shardapi.CreateOrderRequest{Order: previous})
		m.commit(CommandCertified, &CertifiedCommand{SetsTime: true, Era: 1})
		// The claim is applied after the leader has stamped the next command, so that has the shard's time.
		m.commit(CommandClaimReplacement, &shardapi.ReplacementClaim{Replaced: replaced.ID, Replacement: previous.ID})
		next.Era = 1
		m.commit(CommandCreateOrder, &shardapi.CreateOrderRequest{Order: next, Replaced: &replaced.ID, ExpiresEarlierEras: isCurrent})
		if isCreated := testutil.Must(m.replicas[0].Orders.GetState(m.replicas[0].buffer, next.ID)) != nil; isCreated != isCurrent {
			t.Errorf("with ExpiresEarlierEras %t, the order is created: %t", isCurrent, isCreated)
		}
	}
}
