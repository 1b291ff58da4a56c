package node

import (
	"encoding/json/jsontext"
	"encoding/json/v2"
	"os"
	"slices"

	"heliotrope.example/mtca/internal/api/nodeapi"
	"heliotrope.example/mtca/internal/eventloop"
	"heliotrope.example/mtca/internal/rpc"
	"heliotrope.example/mtca/internal/telemetry"
)

func (n *node) getStatus() nodeapi.Status {
	status := nodeapi.Status{
		Name: n.config.Name, Role: n.config.Role, Group: n.config.Member.Group, CAID: n.network.GetStatusCAID(n.config.Member),
		Version: telemetry.GetVersion(), PID: os.Getpid(), RoleStatus: nodeapi.RoleStatus{Reason: "starting"},
		Configuration: *n.live.Description(),
	}
	if started := n.role.Load(); started != nil {
		status.RoleStatus = started.GetStatus()
		n.applyTokenStatus(&status.RoleStatus)
		n.applyClockStatus(&status.RoleStatus)
		n.applyExpiryStatus(&status.RoleStatus)
		n.applyTopologyStatus(&status.RoleStatus)
		if list := n.live.Current().CosignerList; list != nil {
			status.Warnings = slices.Concat(status.Warnings, list.Warnings)
		}
	}
	if n.stalled.Load() {
		status.Ready, status.Leader, status.Reason = false, false, eventloop.ErrStalled.Error()
	}
	n.network.Membership.ApplyStatus(&status.RoleStatus)
	if n.stopping.Load() {
		status.Ready, status.Reason = false, "stopping"
	}
	return status
}

// collectClusterStatus returns the status of every node that has an internal address; on a mirror, perspective or WAL archive, only its own.
func (n *node) collectClusterStatus() []nodeapi.Status {
	if members := n.network.ListStatusPeers(); len(members) > 0 {
		return n.network.FetchStatuses(members)
	}
	return []nodeapi.Status{n.getStatus()}
}

func (n *node) registerStatusMethod() {
	nodeapi.GetStatus.Handle(n.network.Mux, func(_ *rpc.Empty, reply func(*nodeapi.EncodedStatus, error)) {
		document, err := json.Marshal(n.getStatus(), jsontext.AllowInvalidUTF8(true))
		reply(&nodeapi.EncodedStatus{JSON: document}, err)
	})
}
