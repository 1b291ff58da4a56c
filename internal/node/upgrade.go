package node

import (
	"cmp"
	"fmt"
	"slices"

	"heliotrope.example/mtca/internal/config"
	"heliotrope.example/mtca/internal/node/nodeapi"
)

// checkUpgradeOrder keeps a frontend from serving beside earlier nodes of other roles. A sequencer of the first version
// would list its certificates in the wrong CRL, and a shard would drop the end of a dns-persist-01 authorization.
func (n *node) checkUpgradeOrder() error {
	members := slices.DeleteFunc(n.config.Cluster.ListMembers(), func(member config.Member) bool {
		return member.Role == config.RoleFrontend || member.Role == config.RoleMirror
	})
	statuses := n.fetchStatuses(members)
	if err := cmp.Or(nodeapi.CheckUpgraded(statuses), checkAbsentSequencers(statuses)); err != nil {
		return fmt.Errorf("%w; upgrade the frontends after the other roles, and until then run the earlier program on this one", err)
	}
	return nil
}

// checkAbsentSequencers fails if a replica that is down could return with the first version and follow. Unless the leader
// writes for that version, such a replica halts, so a dead machine does not keep frontends from starting.
func checkAbsentSequencers(statuses []nodeapi.Status) error {
	if !slices.ContainsFunc(statuses, func(status nodeapi.Status) bool { return status.HasOutdatedPeer }) {
		return nil
	}
	for _, status := range statuses {
		if status.Role == config.RoleSequencer && !status.IsReachable() {
			return fmt.Errorf("%s is down, and may still have an earlier version", status.Name)
		}
	}
	return nil
}

func (n *node) checkFrontendsUpgraded() error {
	if err := nodeapi.CheckUpgraded(n.fetchStatuses(n.currentConfig.Load().Cluster.ListRole(config.RoleFrontend))); err != nil {
		return fmt.Errorf("nothing was changed, because %w, which would ignore the change; finish the upgrade first", err)
	}
	return nil
}
