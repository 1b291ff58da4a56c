package node

import (
	"encoding/json/jsontext"
	"encoding/json/v2"
	"net/http"
	"os"
	"slices"
	"sync"

	"heliotrope.example/mtca/internal/admin"
	"heliotrope.example/mtca/internal/api/nodeapi"
	"heliotrope.example/mtca/internal/config"
	"heliotrope.example/mtca/internal/eventloop"
	"heliotrope.example/mtca/internal/rpc"
	"heliotrope.example/mtca/internal/telemetry"
)

func (n *node) getStatus() nodeapi.Status {
	status := nodeapi.Status{
		Name: n.config.Name, Role: n.config.Role, Group: n.config.Member.Group, CAID: n.getStatusCAID(n.config.Member),
		Version: telemetry.GetVersion(), PID: os.Getpid(), RoleStatus: nodeapi.RoleStatus{Reason: "starting"},
		Configuration: *n.configuration.Load(),
	}
	if started := n.role.Load(); started != nil {
		status.RoleStatus = started.getStatus()
		n.applyTokenStatus(&status.RoleStatus)
		n.applyClockStatus(&status.RoleStatus)
		n.applyExpiryStatus(&status.RoleStatus)
		if list := n.currentConfig.Load().CosignerList; list != nil {
			status.Warnings = slices.Concat(status.Warnings, list.Warnings)
		}
	}
	if n.stalled.Load() {
		status.Ready, status.Leader, status.Reason = false, false, eventloop.ErrStalled.Error()
	}
	n.applyMembershipStatus(&status.RoleStatus)
	if n.stopping.Load() {
		status.Ready, status.Reason = false, "stopping"
	}
	return status
}

// serveStatus starts the server of the status address.
func (n *node) serveStatus() *http.Server {
	n.registerMetrics()
	n.statusMux.HandleFunc("POST "+admin.PathPrefix, n.serveAdmin)
	n.statusMux.HandleFunc("GET /status", func(writer http.ResponseWriter, _ *http.Request) {
		n.writeJSON(writer, n.getStatus())
	})
	n.statusMux.HandleFunc("GET /cluster", func(writer http.ResponseWriter, _ *http.Request) {
		n.writeJSON(writer, n.collectClusterStatus())
	})
	// Load balancers and orchestrators read the status code, which /status does not vary.
	n.statusMux.HandleFunc("GET /ready", func(writer http.ResponseWriter, _ *http.Request) {
		if status := n.getStatus(); !status.Ready {
			http.Error(writer, status.Reason, http.StatusServiceUnavailable)
		}
	})
	n.registerStatusPage()
	server := n.newHTTPServer(restrictHosts(n.statusMux, n.config.Listen.Status, n.config.Member.Address))
	n.runServer("status", func() error { return server.Serve(n.statusListener) })
	return server
}

func (n *node) writeJSON(writer http.ResponseWriter, value any) {
	writer.Header().Set("Content-Type", "application/json")
	if err := json.MarshalWrite(writer, value, jsontext.WithIndent("  "), jsontext.AllowInvalidUTF8(true)); err != nil {
		n.logger.Warn("writing the status failed", "error", err)
	}
}

func (n *node) registerStatusMethod() {
	nodeapi.GetStatus.Handle(n.mux, func(_ *rpc.Empty, reply func(*nodeapi.EncodedStatus, error)) {
		document, err := json.Marshal(n.getStatus(), jsontext.AllowInvalidUTF8(true))
		reply(&nodeapi.EncodedStatus{JSON: document}, err)
	})
}

// collectClusterStatus returns the status of every node that has an internal address; on a mirror, perspective or WAL archive, only its own.
func (n *node) collectClusterStatus() []nodeapi.Status {
	if members := n.listStatusPeers(); len(members) > 0 {
		return n.fetchStatuses(members)
	}
	return []nodeapi.Status{n.getStatus()}
}

// listStatusPeers returns the members whose status this node may ask for.
func (n *node) listStatusPeers() []config.Member {
	if !slices.Contains(rpc.ListStatusRoles(), rpc.Role(n.config.Role)) {
		return nil
	}
	return slices.DeleteFunc(n.currentConfig.Load().Cluster.ListMembers(), func(member config.Member) bool { return member.Address == "" })
}

// fetchStatuses calls members in parallel, so it takes at most nodeapi.StatusTimeout.
func (n *node) fetchStatuses(members []config.Member) []nodeapi.Status {
	statuses := make([]nodeapi.Status, len(members))
	var calls sync.WaitGroup
	for index, member := range members {
		calls.Go(func() {
			statuses[index] = nodeapi.Status{Name: member.Name, Role: member.Role, Group: member.Group, CAID: n.getStatusCAID(member)}
			reply, err := nodeapi.GetStatus.Call(n.getCaller(member), &rpc.Empty{}, nodeapi.StatusTimeout)
			if err == nil {
				err = json.Unmarshal(reply.JSON, &statuses[index])
			}
			if err != nil {
				statuses[index].Reason = err.Error()
			}
		})
	}
	calls.Wait()
	return statuses
}
