package inspect

import (
	"encoding/json/jsontext"
	"encoding/json/v2"
	"testing"
	"time"

	"heliotrope.example/mtca/internal/testlog"
	"heliotrope.example/mtca/mtc"
)

func FuzzDescribeFile(f *testing.F) {
	ca := testlog.NewCA(f, mtc.SchemeEd25519Padded)
	log, entry := ca.NewLog(1), ca.NewEntry("a.example", time.Now())
	f.Add(entry)
	f.Add(log.BuildCertificate(log.Append(entry), mtc.Subtree{End: 1}, ca.SelectSigners()))
	f.Add(log.SignCheckpoint(1, ca.SelectSigners()).Marshal())
	f.Add(append(mtc.NewStandaloneProperties(testlog.ID).MarshalPEM(), ca.Trust.CACertificate...))
	f.Fuzz(func(t *testing.T, data []byte) {
		items, err := Inspector{ca.Policy}.DescribeFile(data)
		if err != nil {
			return
		}
		if _, err := json.Marshal(items, jsontext.AllowInvalidUTF8(true)); err != nil || len(items) == 0 || items[0][0].Label != "Type" {
			t.Errorf("items are %v, error %v", items, err)
		}
	})
}
