package cluster

import (
	"heliotrope.example/mtca/internal/api/nodeapi"
)

// fetchTopology returns an empty topology without Config.FetchTopology.
func (v *View) fetchTopology() (*nodeapi.Topology, error) {
	if v.topologySource == nil {
		return new(nodeapi.Topology), nil
	}
	return v.topologySource()
}

// ConfirmShardCount returns an rpc.ErrUnavailable unless the cluster confirms that only its first shardCount shards have received
// orders. It must precede every answer that follows from the absence of further shards, because the cluster file may be outdated.
func (v *View) ConfirmShardCount(shardCount int) error {
	topology, err := v.fetchTopology()
	if err != nil {
		return err
	}
	return topology.CheckShardCount(shardCount)
}

// ConfirmIssuers returns an rpc.ErrUnavailable unless the cluster confirms that every activated CA is active or retired in settings.
func (v *View) ConfirmIssuers(settings *Snapshot) error {
	topology, err := v.fetchTopology()
	if err != nil {
		return err
	}
	var loadedIDs []string
	for _, ca := range settings.CAs {
		if ca.IsActive() || ca.IsRetired {
			loadedIDs = append(loadedIDs, ca.ID.String())
		}
	}
	return topology.CheckActivations(loadedIDs)
}
