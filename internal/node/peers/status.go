package peers

import (
	"encoding/json/v2"
	"slices"
	"sync"

	"heliotrope.example/mtca/internal/api/nodeapi"
	"heliotrope.example/mtca/internal/config"
	"heliotrope.example/mtca/internal/rpc"
	"heliotrope.example/mtca/mtc"
)

// ListStatusPeers returns the members whose status this node may ask for.
func (n *Network) ListStatusPeers() []config.Member {
	if !slices.Contains(rpc.ListStatusRoles(), rpc.Role(n.live.Initial.Role)) {
		return nil
	}
	return slices.DeleteFunc(n.live.Current().Cluster.ListMembers(), func(member config.Member) bool { return member.Address == "" })
}

// FetchStatuses calls members in parallel, so it takes at most nodeapi.StatusTimeout.
func (n *Network) FetchStatuses(members []config.Member) []nodeapi.Status {
	statuses := make([]nodeapi.Status, len(members))
	var calls sync.WaitGroup
	for index, member := range members {
		calls.Go(func() {
			statuses[index] = nodeapi.Status{Name: member.Name, Role: member.Role, Group: member.Group, CAID: n.GetStatusCAID(member)}
			reply, err := nodeapi.GetStatus.Call(n.GetCaller(member), &rpc.Empty{}, nodeapi.StatusTimeout)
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

// GetStatusCAID returns nodeapi.Status.CAID for member.
func (n *Network) GetStatusCAID(member config.Member) mtc.TrustAnchorID {
	if cluster := n.live.Current().Cluster; member.Role.BelongsToCA() && len(cluster.FurtherCAs) > 0 {
		return cluster.GetCA(member.CAIndex).ID.TrustAnchorID
	}
	return ""
}
