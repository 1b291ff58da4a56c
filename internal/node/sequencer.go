package node

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"heliotrope.example/mtca/internal/api/mirrorclient"
	"heliotrope.example/mtca/internal/api/nodeapi"
	"heliotrope.example/mtca/internal/config"
	"heliotrope.example/mtca/internal/rpc"
	"heliotrope.example/mtca/internal/sequencer"
	"heliotrope.example/mtca/internal/sequencer/revocation"
	"heliotrope.example/mtca/internal/sequencer/sequenceradmin"
	"heliotrope.example/mtca/internal/tilestore/maintenance"
)

func (n *node) startSequencer() (*role, error) {
	sequencerConfig, err := n.buildSequencerConfig()
	if err != nil {
		return nil, err
	}
	n.getSequencerCallers()
	var listed listedMirrors
	listed.load(n.config, n.keys.trust)
	sequencerConfig.GetMirrorList = listed.list.Load
	var replica *sequencer.Sequencer
	n.loop.Run(func() { replica, err = sequencer.Start(sequencerConfig) })
	if err != nil {
		return nil, err
	}
	n.startMaintenance(func() []maintenance.Log {
		logs := n.listMaintainedLogs(replica.Store())
		for index := range logs {
			logs[index].ReleaseEntries = func(ctx context.Context) (uint64, error) { return replica.ReleaseEntries(ctx, uint16(index+1)) }
			if status := replica.Status(); int(status.LogNumber) == index+1 {
				logs[index].LandmarkSize = status.LandmarkSize
			}
		}
		return logs
	})
	operations := &sequenceradmin.Service{
		Sequencer: n.getSequencerCaller(), ListReaders: sequencerConfig.ListReaders,
		ListShards: n.listShardCallers, CAIndex: n.config.Member.CAIndex,
		GetShardCount: func() int { return len(n.currentConfig.Load().Cluster.Shards) },
		LogNumber:     sequencerConfig.LogNumber, MaxLogNumber: replica.GetMaxLogNumber(), CASigner: n.keys.signer, Loop: n.loop, Logger: n.logger, ReaderStartTimeout: 5 * time.Second,
	}
	for index, mirror := range n.config.Cluster.Mirrors {
		if mirror.ReceivesUploads(n.keys.trust, time.Now()) {
			operations.Mirrors = append(operations.Mirrors, sequenceradmin.Mirror{
				Name: fmt.Sprint("mirror-", index+1), ID: mirror.ID.String(), URL: mirror.GetMonitoringURL(), Transport: sequencerConfig.Mirrors[index].Transport,
			})
		}
	}
	operations.Register(n.admin)
	n.registerRecovery(replica.Replica(), operations)
	mirrorMonitor := replica.StartMirrorMonitor()
	started := n.newReplicaRole(replica.Replica(), func() nodeapi.RoleStatus {
		status := replica.Status()
		outage, warnings := mirrorMonitor.AssessMirrors(&status)
		return nodeapi.RoleStatus{
			Ready: status.Ready, Reason: status.Reason, Leader: status.Leader, Details: status, Outage: outage,
			Warnings: append(warnings, *listed.warnings.Load()...),
		}
	}, replica.Close)
	started.reload = func(settings *config.Node, _ *keys) error {
		listed.load(settings, n.keys.trust)
		return nil
	}
	return started, nil
}

func (n *node) listShardCallers() (callers []rpc.Caller) {
	cluster := n.currentConfig.Load().Cluster
	for index := range cluster.Shards {
		callers = append(callers, n.newGroupCaller(cluster.ListShardReplicas(index)))
	}
	return callers
}

func (n *node) buildSequencerConfig() (built sequencer.Config, err error) {
	cluster, ca := n.config.Cluster, n.config.GetCA()
	built = sequencer.Config{
		Raft:  n.newRaftConfig(),
		Tiles: n.getLogStoreOptions(), GetArchive: n.getLogArchive, Key: n.keys.signingKey, PrefixURL: ca.Log.URL, FormerPrefixURLs: ca.Log.FormerURLs,
		MirrorQuorum: cluster.CA.MirrorQuorum, LandmarkInterval: cluster.Sequencer.LandmarkInterval.Duration,
		LogNumber:           ca.Sequencer.LogNumber,
		InitialLog:          sequencer.InitialLog{Size: ca.InitialLog.Size, Root: ca.InitialLog.Root, Directory: ca.InitialLog.Directory},
		ListReaders:         n.listOwnReaders,
		ListOtherSequencers: func() []rpc.Caller { return n.getSequencerCallers().others },
		Observer:            revocation.Observer{OnCRLsSigned: n.recordCRLs, OnKeyMatchesRevoked: n.recordKeyScan},
		EvidenceRetention:   cluster.ACME.GetEvidenceRetention(),
	}
	for index, mirror := range cluster.Mirrors {
		verifier, err := mirror.PublicKey.NewVerifier(mirror.ID)
		if err != nil {
			return built, fmt.Errorf("mirrors[%d].public_key: %w", index+1, err)
		}
		built.Mirrors = append(built.Mirrors, sequencer.Mirror{
			Verifier: verifier, Transport: mirrorclient.NewHTTPTransport(cmp.Or(mirror.UploadURL, mirror.URL)), From: mirror.From, Until: mirror.Until,
			MonitoringTransport: mirrorclient.NewHTTPTransport(cmp.Or(mirror.UploadURL, mirror.GetMonitoringURL())), IsUnpublished: !mirror.IsTrustedBy(n.keys.trust),
		})
	}
	built.CACertificate, err = n.keys.getCACertificate()
	return built, err
}
