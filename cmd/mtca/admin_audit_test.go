package main

import (
	"strings"
	"testing"

	"heliotrope.example/mtca/internal/audit"
	"heliotrope.example/mtca/internal/rpc"
	"heliotrope.example/mtca/internal/testutil"
)

func TestRestartWithinASecondIsPrintedInOrderAndOnce(t *testing.T) {
	var output strings.Builder
	search := &auditSearch{output: &output, records: map[string]foundRecord{}}
	for _, record := range []audit.Record{
		{Kind: audit.KindNodeStarted, Time: 1000, NodeDetail: &audit.NodeDetail{ID: 1, Nanosecond: 900}},
		{Kind: audit.KindNodeStopped, Time: 1000, NodeDetail: &audit.NodeDetail{ID: 2, Nanosecond: 100}},
		{Kind: audit.KindNodeStarted, Time: 1001, NodeDetail: &audit.NodeDetail{ID: 1, Nanosecond: 900}}, // a retry that the shard has dated
	} {
		testutil.RequireNoError(t, search.addPage(&audit.Page{Records: rpc.Encode(&record)}, nil))
	}
	search.print()
	if expected := "1970-01-01T00:16:40Z node-stopped\n1970-01-01T00:16:40Z node-started\n"; output.String() != expected {
		t.Errorf("the output is %q, expected %q", output.String(), expected)
	}
}
