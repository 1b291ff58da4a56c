package roles

import (
	"testing"

	"heliotrope.example/mtca/internal/api/nodeapi"
	"heliotrope.example/mtca/internal/config"
	"heliotrope.example/mtca/internal/testlog"
	"heliotrope.example/mtca/mtc"
)

func TestCAThatAShardLeaderDoesNotReachIsNotPrepared(t *testing.T) {
	ids := []mtc.TrustAnchorID{testlog.ID}
	for _, test := range []struct {
		status     nodeapi.RoleStatus
		isPrepared bool
	}{
		{nodeapi.RoleStatus{Leader: true}, true},
		{nodeapi.RoleStatus{UnreachableCAs: ids}, true},
		{nodeapi.RoleStatus{Leader: true, UnreachableCAs: ids}, false},
	} {
		shard := nodeapi.Status{Name: "shard-1-1", Role: config.RoleShard, PID: 1, RoleStatus: test.status, Configuration: nodeapi.Configuration{ActiveCAs: ids}}
		if err := checkStatusesForCA([]nodeapi.Status{shard}, testlog.ID); (err == nil) != test.isPrepared {
			t.Errorf("the error is %v for %+v", err, test.status)
		}
	}
}
