package node

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"heliotrope.example/mtca/internal/backup"
	"heliotrope.example/mtca/internal/config"
	"heliotrope.example/mtca/internal/mirror/mirrorclient"
	"heliotrope.example/mtca/internal/node/nodeapi"
	"heliotrope.example/mtca/internal/rpc"
	"heliotrope.example/mtca/internal/sequencer"
	"heliotrope.example/mtca/internal/tilestore/maintenance"
	"heliotrope.example/mtca/mtc"
)

func (n *node) startSequencer() (*role, error) {
	sequencerConfig, err := n.buildSequencerConfig()
	if err != nil {
		return nil, err
	}
	mirrors, replicaConfig := &mirrorSource{node: n, configured: sequencerConfig.Mirrors}, sequencerConfig
	if err := mirrors.load(n.config.Cluster, func(all []sequencer.Mirror) { replicaConfig.Mirrors = all }); err != nil {
		return nil, err
	}
	disconnect := n.connectTokens(func(index int) mtc.TrustAnchorID { return n.keys.cas[index].ID() })
	var replica *sequencer.Sequencer
	n.loop.Run(func() { replica, err = sequencer.Start(replicaConfig) })
	if err != nil {
		disconnect()
		return nil, err
	}
	if err := n.startBackup(backup.Source{Replica: replica.Replica(), ExportExternal: replica.ExportLogs}); err != nil {
		return nil, errors.Join(err, replica.Close())
	}
	n.startMaintenance(func() []maintenance.Log { return n.listMaintainedLogs(replica.Store()) })
	operations := n.newSequencerOperations()
	operations.ListReaders, operations.MirrorQuorum = sequencerConfig.ListReaders, sequencerConfig.MirrorQuorum
	operations.CAs, operations.CheckNodes, operations.Logger = n.keys.cas, n.checkNodesUse, n.logger
	operations.HasMirrorQuorum = func(selected []bool) bool { return sequencerConfig.HasQuorum(selected, n.loop.Now()) }
	for i, mirror := range n.config.Cluster.Mirrors {
		operations.MirrorTransports = append(operations.MirrorTransports, sequencerConfig.Mirrors[i].Transport)
		operations.MirrorURLs = append(operations.MirrorURLs, mirror.GetMonitoringURL())
	}
	operations.Register(n.admin)
	started := n.newReplicaRole(replica.Replica(), func() nodeapi.RoleStatus {
		status := replica.Status()
		roleStatus := nodeapi.RoleStatus{
			Ready: status.Ready, Reason: status.Reason, Leader: status.Leader, HasOutdatedPeer: status.HasOutdatedPeer, Details: status,
			Warnings: slices.Concat(status.ListMirrorFailures(), status.KeyWarnings, mirrors.list.Load().Warnings),
		}
		if status.Leader && !status.Halted {
			roleStatus.Outage = status.MirrorOutage
		} else if status.MirrorOutage != "" {
			roleStatus.Warnings = append(roleStatus.Warnings, status.MirrorOutage)
		}
		return roleStatus
	}, func() error {
		defer disconnect()
		return replica.Close()
	})
	started.reload = func(reloaded *config.Node) error {
		return mirrors.load(reloaded.Cluster, func(all []sequencer.Mirror) { n.loop.Run(func() { replica.SetMirrors(all) }) })
	}
	return started, nil
}

func (n *node) buildSequencerConfig() (built sequencer.Config, err error) {
	cluster := n.config.Cluster
	built = sequencer.Config{
		Raft:  n.newRaftConfig(),
		Tiles: n.getLiveLogStoreOptions(), GetArchive: n.getLogArchive, CAs: n.keys.cas, Keys: n.keys.signingKeys,
		PrefixURL: cluster.Log.URL, FormerPrefixURLs: cluster.Log.FormerURLs,
		MirrorQuorum: cluster.CA.MirrorQuorum, LandmarkInterval: cluster.Sequencer.LandmarkInterval.Duration,
		EvidenceRetention: time.Duration(cluster.ACME.EvidenceRetentionDays) * 24 * time.Hour,
		ReportCRLs:        n.recordCRLs, ReportKeyScan: n.recordKeyScan,
		InitialLog:  sequencer.InitialLog{Size: cluster.Sequencer.InitialLog.Size, Root: cluster.Sequencer.InitialLog.Root},
		ListReaders: func() []rpc.Caller { return n.getCallers(n.currentConfig.Load().Cluster.ListRole(config.RoleReader)) },
	}
	for index, mirror := range cluster.Mirrors {
		verifier, err := mirror.PublicKey.NewVerifier(mirror.ID)
		if err != nil {
			return built, fmt.Errorf("mirrors[%d].public_key: %w", index+1, err)
		}
		built.Mirrors = append(built.Mirrors, sequencer.Mirror{
			Verifier: verifier, Transport: mirrorclient.NewHTTPTransport(mirror.URL), From: mirror.From, Until: mirror.Until,
			MonitoringTransport: mirrorclient.NewHTTPTransport(mirror.GetMonitoringURL()), IsUnpublished: !mirror.IsTrustedBy(n.keys.trust),
		})
	}
	return built, nil
}
