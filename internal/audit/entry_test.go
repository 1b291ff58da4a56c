package audit

import (
	"bytes"
	"encoding/json/jsontext"
	"strings"
	"testing"
	"unicode"

	"heliotrope.example/mtca/internal/acme"
	"heliotrope.example/mtca/internal/rpc"
	"heliotrope.example/mtca/internal/testutil"
	"heliotrope.example/mtca/mtc"
)

func TestTextOfARecord(t *testing.T) {
	record := &Record{
		Kind: KindRequestRejected, Time: 86400, Address: []byte{192, 0, 2, 1}, Names: []string{"a\n\x1b\u009b\u202e.test"},
		Serials: []mtc.Serial{mtc.NewSerial(1, 2)}, CANumber: 2, NodeDetail: &NodeDetail{Node: "frontend-1", Action: "/a b=c", Message: "{\"a\":\n1}"},
	}
	expected := `1970-01-02T00:00:00Z request-refused address=192.0.2.1 names=["a\n\u001b\u009b\u202e.test"] ca=32473.3 serials=["1/2"] node=frontend-1 action="/a b=c" message={"a":1}`
	caIDs := []mtc.TrustAnchorID{"", testutil.Must(mtc.ParseTrustAnchorID("32473.3"))}
	if actual := record.Describe(caIDs).String(); actual != expected {
		t.Errorf("the text is\n%s\nexpected\n%s", actual, expected)
	}
}

func FuzzRecordIsOnePrintableLine(f *testing.F) {
	f.Add(rpc.Encode(&Record{AccountDetail: &AccountDetail{}, NodeDetail: &NodeDetail{}}))
	f.Add(rpc.Encode(&Record{
		Names: []string{"\xff"}, Evidence: []byte{1}, Problem: &acme.Problem{Detail: "\r"}, NodeDetail: &NodeDetail{Message: `{"a":1,"a":2}`},
		OrderDetail: &OrderDetail{ReusedOrders: [][]byte{{1}}}, IssuanceDetail: &IssuanceDetail{Validations: [][]byte{{1}}}, AccountDetail: &AccountDetail{ExternalBinding: []byte("{")},
	}))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		_ = VisitRecords(encoded, func(record *Record, _ []byte) {
			new(openIndex).addRecord(record, 0)
			if record.Time = 0; record.IssuanceDetail != nil { // JSON has only the years to 9999.
				record.IssuanceDetail.NotAfter = 0
			}
			if line, err := record.Describe(nil).AppendJSON(nil); err != nil || !jsontext.Value(line).IsValid() || bytes.Count(line, []byte("\n")) != 1 {
				t.Errorf("the JSON is %q, with the error %v", line, err)
			}
			line, err := record.Describe(nil).AppendLine(nil)
			if err != nil || strings.ContainsFunc(string(line[:len(line)-1]), func(character rune) bool { return !unicode.IsPrint(character) }) {
				t.Errorf("the text is %q, with the error %v", line, err)
			}
		})
	})
}
