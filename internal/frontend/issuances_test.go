package frontend

import (
	"encoding/base64"
	"math/big"
	"testing"
	"time"

	"heliotrope.example/mtca/internal/api/readerapi"
	"heliotrope.example/mtca/internal/api/shardapi"
	"heliotrope.example/mtca/internal/frontend/call"
	"heliotrope.example/mtca/internal/rpc"
	"heliotrope.example/mtca/internal/testutil"
	"heliotrope.example/mtca/mtc"
)

func TestIssuanceRecordMustMatchTheLoggedEntry(t *testing.T) {
	mux := rpc.NewMux()
	caller := rpc.LocalCaller{Mux: mux, Role: rpc.RoleFrontend}
	frontend := newTestFrontend(t, caller)
	replaceLogCallers(frontend, caller, unavailableCaller{})
	buildEntry := func() []byte {
		return testutil.Must(frontend.view.Load().Policy.BuildEntry("", newOrderRequest("a.test").Identifiers, encodeKey(generateKey()), time.Now()))
	}
	stored := buildEntry()
	logged := [][]byte{stored, buildEntry(), mtc.NullEntry()}
	respondWith(mux, readerapi.GetStatus, func(*readerapi.StatusRequest) (status readerapi.SerialStatus) {
		status.Location.Found = true
		return status
	})
	respondWith(mux, readerapi.GetEntry, func(request *readerapi.EntryRequest) readerapi.EntryReport {
		return readerapi.EntryReport{Entry: logged[request.Serial.Index()]}
	})
	respondWith(mux, shardapi.GetIssuance, func(*shardapi.Position) shardapi.IssuanceReply {
		return shardapi.IssuanceReply{Issuance: &shardapi.Issuance{Entry: stored}}
	})
	for index := range logged {
		record := testutil.Must(frontend.certificateHandler.records.FetchIssuance(frontend.getFirstIssuer(), mtc.NewSerial(1, uint64(index)), time.Minute))
		if hasIssuance := record != nil && record.Issuance != nil; hasIssuance != (index == 0) || (record == nil) != (index == 2) {
			t.Errorf("entry %d has the record %+v", index, record)
		}
	}
}

func TestUnverifiedRecordOfAPrunedEntryHasNoRenewalInformation(t *testing.T) {
	mux := rpc.NewMux()
	caller := rpc.LocalCaller{Mux: mux, Role: rpc.RoleFrontend}
	frontend := newTestFrontend(t, caller)
	replaceLogCallers(frontend, caller, unavailableCaller{})
	entry := testutil.Must(frontend.view.Load().Policy.BuildEntry("", newOrderRequest("a.test").Identifiers, encodeKey(generateKey()), time.Now()))
	respondWith(mux, readerapi.GetStatus, func(*readerapi.StatusRequest) (status readerapi.SerialStatus) {
		status.Location.Found = true
		return status
	})
	readerapi.GetEntry.Handle(mux, func(request *readerapi.EntryRequest, reply func(*readerapi.EntryReport, error)) {
		if request.Serial.Index() == 0 {
			reply(nil, rpc.ErrRejected) // It is pruned.
		} else {
			reply(&readerapi.EntryReport{Entry: entry}, nil)
		}
	})
	respondWith(mux, shardapi.GetIssuance, func(*shardapi.Position) shardapi.IssuanceReply {
		return shardapi.IssuanceReply{Issuance: &shardapi.Issuance{Entry: entry}, IsUnverified: true}
	})
	for index, isPruned := range []bool{true, false} {
		serial := mtc.NewSerial(1, uint64(index))
		encode := base64.RawURLEncoding.EncodeToString
		id := encode([]byte(frontend.getFirstIssuer().ID)) + "." + encode(new(big.Int).SetUint64(uint64(serial)).Bytes())
		_, err := frontend.certificateHandler.records.FetchByCertificateID(&call.Context{StartTime: time.Now()}, id)
		if record := testutil.Must(frontend.certificateHandler.records.FetchIssuance(frontend.getFirstIssuer(), serial, time.Minute)); record.IsUnverified != isPruned || (err != nil) != isPruned {
			t.Errorf("pruned: %v; the record is unverified: %v; renewal information fails with %v", isPruned, record.IsUnverified, err)
		}
	}
}
