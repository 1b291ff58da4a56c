package node

import (
	"slices"

	"heliotrope.example/mtca/internal/config"
	"heliotrope.example/mtca/internal/rpc"
	"heliotrope.example/mtca/internal/statuspage"
	"heliotrope.example/mtca/verify"
)

// registerStatusPage serves the status page on the nodes that may call the others for their status.
func (n *node) registerStatusPage() {
	if !slices.Contains(rpc.ListStatusRoles(), rpc.Role(n.config.Role)) {
		return
	}
	listRole := func(role config.Role) []config.Member { return n.currentConfig.Load().Cluster.ListRole(role) }
	statuspage.Register(n.statusMux, statuspage.Config{
		NodeName: n.config.Name, Loop: n.loop,
		GetPolicy:         func() *verify.Policy { return n.currentKeys.Load().policy },
		CollectStatuses:   n.collectClusterStatus,
		ListShardReplicas: func() []rpc.Caller { return n.getCallers(listRole(config.RoleShard)) },
		ListReaders:       func() []rpc.Caller { return n.getCallers(listRole(config.RoleReader)) },
	})
}
