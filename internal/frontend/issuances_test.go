package frontend

import (
	"testing"
	"time"

	"heliotrope.example/mtca/internal/reader/readerapi"
	"heliotrope.example/mtca/internal/rpc"
	"heliotrope.example/mtca/internal/shard/shardapi"
	"heliotrope.example/mtca/internal/testutil"
	"heliotrope.example/mtca/mtc"
)

func TestIssuanceRecordMustMatchTheLoggedEntry(t *testing.T) {
	mux := rpc.NewMux()
	caller := rpc.LocalCaller{Mux: mux, Role: rpc.RoleFrontend}
	frontend := newTestFrontend(t, caller)
	replaceLogCallers(frontend, caller, unavailableCaller{})
	buildEntry := func() []byte {
		return testutil.Must(frontend.settings.Load().Policy.BuildEntry("", newOrderRequest("a.test").Identifiers, encodeKey(generateKey()), time.Now()))
	}
	stored := buildEntry()
	logged := [][]byte{stored, buildEntry(), mtc.NullEntry()}
	answerWith(mux, readerapi.GetStatus, func(*readerapi.StatusRequest) (status readerapi.SerialStatus) {
		status.Location.Found = true
		return status
	})
	answerWith(mux, readerapi.GetEntry, func(request *readerapi.SerialRequest) readerapi.EntryReport {
		return readerapi.EntryReport{Entry: logged[request.Serial.Index()]}
	})
	answerWith(mux, shardapi.GetIssuance, func(*shardapi.Position) shardapi.IssuanceReply {
		return shardapi.IssuanceReply{Issuance: &shardapi.Issuance{Entry: stored}}
	})
	for index := range logged {
		record := testutil.Must(frontend.fetchIssuance(mtc.NewSerial(1, uint64(index)), time.Minute))
		if hasIssuance := record != nil && record.Issuance != nil; hasIssuance != (index == 0) || (record == nil) != (index == 2) {
			t.Errorf("entry %d has the record %+v", index, record)
		}
	}
}
