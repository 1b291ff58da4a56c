package shard

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"heliotrope.example/mtca/internal/acme"
	"heliotrope.example/mtca/internal/api/shardapi"
	"heliotrope.example/mtca/internal/audit"
	"heliotrope.example/mtca/internal/rpc"
	"heliotrope.example/mtca/internal/testutil"
)

func (f *fixture) checkAudit(trail audit.TrailID, expected ...string) {
	f.Helper()
	var actual []string
	testutil.RequireNoError(f, audit.VisitRecords(call(f, audit.Find, &audit.FindRequest{Trail: trail}).Records, func(record *audit.Record, _ []byte) {
		actual = append(actual, fmt.Sprint(record.Kind, record.Names, record.Describe(nil).Serials))
	}))
	if !slices.Equal(actual, expected) {
		f.Fatalf("the audit trail has %q, expected %q", actual, expected)
	}
}

func TestEachChangeHasOneAuditRecordAcrossRetriesAndPowerLoss(t *testing.T) {
	f := newFixture(t)
	request := f.newOrderRequest("a.test", "b.test")
	order := &request.Order
	for _, change := range []func(){
		func() { call(f, shardapi.CreateOrder, request) },
		func() { f.recordValidation(order.AuthorizationID(0), shardapi.ValidationStarted) },
		func() { f.recordValidation(order.AuthorizationID(0), shardapi.ValidationSucceeded) },
		func() { f.recordValidation(order.AuthorizationID(1), shardapi.ValidationSucceeded) },
		func() { f.finalize(order, "key") },
		func() { call(f, shardapi.GetOrder, &shardapi.OrderRequest{ID: order.ID, WaitMilliseconds: 2000}) },
		func() { f.recordValidation(order.AuthorizationID(1), shardapi.ValidationDeactivated) },
	} {
		change()
		f.machine.CutPower()
		f.machine.Start()
		change()
	}
	f.stalled = true
	late := f.createReadyOrder("late.test")
	f.finalize(late, "key")
	f.environment.SkipTime(shardapi.ValidationLifetime + time.Hour)
	f.stalled = false
	f.environment.Run(5 * time.Second)
	f.checkStatus(late, acme.StatusInvalid)
	f.checkAudit(audit.TrailCertificates, // The fixture's entries have no names.
		"order-created [a.test b.test] []", "validation-succeeded [a.test] []", "validation-succeeded [b.test] []",
		"certificate-issued [] [1/0]", "authorization-deactivated [b.test] []",
		"order-created [late.test] []", "validation-succeeded [late.test] []", "issuance-refused [] [1/1]")
}

func TestOnlyRecordsOfOperationsOutlastTheRetention(t *testing.T) {
	f := newFixture(t)
	f.createOrder("a.test")
	call(f, audit.Append, &audit.AppendRequest{Records: rpc.Encode(&audit.Record{Kind: audit.KindNodeStarted, Time: f.getTime().Unix()})})
	call(f, audit.Append, &audit.AppendRequest{Records: rpc.Encode(&audit.Record{Kind: audit.KindRequestRejected, Time: f.getTime().AddDate(10, 0, 0).Unix()})})
	if _, err := tryCall(f, audit.Append, &audit.AppendRequest{Records: []byte("corrupt")}); !errors.Is(err, rpc.ErrRejected) {
		t.Fatalf("appending a corrupt record ended with %v, expected a rejection", err)
	}
	f.advanceExpiry(testRetention - expiryStep)
	f.checkAudit(audit.TrailCertificates, "order-created [a.test] []", "request-refused [] []")
	f.advanceExpiry(3 * expiryStep)
	f.checkAudit(audit.TrailCertificates)
	f.checkAudit(audit.TrailOperations, "node-started [] []")
}

func TestEvidenceIsStoredOnceUntilItsRetentionEnds(t *testing.T) {
	f := newFixture(t)
	f.issueOrder()
	unused := f.createReadyOrder("unused.test")
	f.recordValidation(f.createOrder("failed.test").AuthorizationID(0), shardapi.ValidationFailed)
	checkEvidence := func(expected ...string) {
		t.Helper()
		var actual []string
		page := call(f, audit.Find, &audit.FindRequest{Query: audit.Query{Methods: audit.NewMethodSet(acme.ChallengeHTTP01)}})
		testutil.RequireNoError(t, audit.VisitRecords(page.Records, func(record *audit.Record, _ []byte) {
			actual = append(actual, fmt.Sprintf("%v %q %q", record.Kind, record.Evidence, cmp.Or(record.IssuanceDetail, new(audit.IssuanceDetail)).Validations))
		}))
		if !slices.Equal(actual, expected) {
			t.Fatalf("the records are %q, expected %q", actual, expected)
		}
	}
	f.advanceExpiry(testRetention - 2*expiryStep) // The orders are deleted.
	checkEvidence(`validation-succeeded "" []`, `certificate-issued "" ["evidence"]`, `validation-succeeded "evidence" []`, `validation-failed "evidence" []`)
	f.advanceExpiry(shardapi.OrderLifetime + 4*expiryStep)
	checkEvidence()
	key := slices.Concat([]byte{'e'}, unused.ID[:], []byte{0})
	if value := testutil.Must(f.shard.replica.BufferedState().Get(key)); value != nil {
		t.Errorf("the evidence %q has outlasted its retention", value)
	}
}

func TestRecordOfAWrongClockIsDatedByItsAge(t *testing.T) {
	f := newFixture(t)
	f.createOrder("a.test")
	now, uptime := f.getTime().Unix(), audit.Uptime{ProcessID: 1, Elapsed: 2 * time.Hour}
	const wrongAge = 2 * 24 * 3600
	var records []byte
	for _, recorded := range []*audit.Uptime{{ProcessID: 1, Elapsed: time.Hour}, {ProcessID: 2, Elapsed: time.Hour}, nil} {
		records = append(records, rpc.Encode(&audit.Record{Kind: audit.KindNodeStarted, Time: now - wrongAge, NodeDetail: &audit.NodeDetail{Uptime: recorded}})...)
	}
	call(f, audit.Append, &audit.AppendRequest{Records: records, Uptime: &uptime})
	var minutes []int64
	testutil.RequireNoError(t, audit.VisitRecords(call(f, audit.Find, &audit.FindRequest{Trail: audit.TrailOperations}).Records, func(record *audit.Record, _ []byte) {
		minutes = append(minutes, (now-record.Time+30)/60)
	}))
	if expected := []int64{60, wrongAge / 60, wrongAge / 60}; !slices.Equal(minutes, expected) {
		t.Errorf("the records are %d minutes old, expected %d", minutes, expected)
	}
}
