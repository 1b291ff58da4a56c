package roles

import (
	"cmp"
	"context"
	"fmt"
	"sync"
	"time"

	"heliotrope.example/mtca/internal/api/mirrorclient"
	"heliotrope.example/mtca/internal/api/nodeapi"
	"heliotrope.example/mtca/internal/audit"
	"heliotrope.example/mtca/internal/config"
	"heliotrope.example/mtca/internal/node/liveconfig"
	"heliotrope.example/mtca/internal/rpc"
	"heliotrope.example/mtca/internal/sequencer"
	"heliotrope.example/mtca/internal/sequencer/revocation"
	"heliotrope.example/mtca/internal/sequencer/sequenceradmin"
	"heliotrope.example/mtca/internal/tilestore/maintenance"
)

func (e *Environment) startSequencer() (*Role, error) {
	sequencerConfig, err := e.buildSequencerConfig()
	if err != nil {
		return nil, err
	}
	e.Groups.GetSequencers() // A reload updates them only once they exist.
	var listed listedMirrors
	listed.load(e.Config, e.Keys.Trust)
	sequencerConfig.GetMirrorList = listed.list.Load
	var replica *sequencer.Sequencer
	e.Loop.Run(func() { replica, err = sequencer.Start(sequencerConfig) })
	if err != nil {
		return nil, err
	}
	e.Logs.StartMaintenance(e.Loop, e.Logger, e.Registry, func() []maintenance.Log {
		logs := e.Logs.ListMaintainedLogs(replica.Store())
		for index := range logs {
			logs[index].ReleaseEntries = func(ctx context.Context) (uint64, error) { return replica.ReleaseEntries(ctx, uint16(index+1)) }
			if status := replica.Status(); int(status.LogNumber) == index+1 {
				logs[index].LandmarkSize = status.LandmarkSize
			}
		}
		return logs
	})
	operations := &sequenceradmin.Service{
		Sequencer: e.Groups.GetOwnSequencer(), ListReaders: sequencerConfig.ListReaders,
		ListShards: e.Groups.ListShards, CAIndex: e.Config.Member.CAIndex, GetOtherCAs: e.listOtherCAs,
		GetShardCount: e.Groups.CountShards, MirrorQuorum: sequencerConfig.MirrorQuorum,
		LogNumber: sequencerConfig.LogNumber, MaxLogNumber: replica.GetMaxLogNumber(), CASigner: e.Keys.Signer, Loop: e.Loop, Logger: e.Logger, ReaderStartTimeout: 5 * time.Second,
	}
	for index, mirror := range e.Config.Cluster.Mirrors {
		if mirror.ReceivesUploads(e.Keys.Trust, time.Now()) {
			operations.Mirrors = append(operations.Mirrors, sequenceradmin.Mirror{
				Name: fmt.Sprint("mirror-", index+1), ID: mirror.ID.String(), URL: mirror.GetMonitoringURL(), Transport: sequencerConfig.Mirrors[index].Transport,
			})
		}
	}
	operations.Register(e.Admin)
	e.registerRecovery(replica.Replica(), operations)
	outbox := &sequenceradmin.OutboxSender{
		Sequencer: operations.Sequencer, IsLeader: func() bool { return replica.Status().Leader }, ListShards: e.Groups.ListShards,
		CAIndex: operations.CAIndex, Send: e.Recorder.Send, Logger: e.Logger,
	}
	ctx, cancel := context.WithCancel(context.Background())
	var sender sync.WaitGroup
	sender.Go(func() { outbox.Run(ctx) })
	mirrorMonitor := replica.StartMirrorMonitor()
	started := e.newReplicaRole(replica.Replica(), func() nodeapi.RoleStatus {
		status := replica.Status()
		outage, warnings := mirrorMonitor.AssessMirrors(&status)
		return nodeapi.RoleStatus{
			Ready: status.Ready, Reason: status.Reason, Leader: status.Leader, Details: status, Outage: outage,
			Warnings: append(warnings, *listed.warnings.Load()...),
		}
	}, func() error {
		cancel()
		sender.Wait()
		return replica.Close()
	})
	started.Reload = func(settings *config.Node, _ *liveconfig.Keys) error {
		listed.load(settings, e.Keys.Trust)
		return nil
	}
	return started, nil
}

func (e *Environment) listOtherCAs() (others []sequenceradmin.OtherCA) {
	sequencers := e.Groups.GetSequencers().Others
	for _, ca := range e.Live.Current().Cluster.ListCAs() {
		if other := (sequenceradmin.OtherCA{Index: ca.Index, ID: ca.ID.TrustAnchorID}); ca.Index != e.Config.Member.CAIndex && ca.State != config.CAReserve {
			if ca.Index < len(sequencers) {
				other.Sequencer = sequencers[ca.Index]
			}
			others = append(others, other)
		}
	}
	return others
}

func (e *Environment) buildSequencerConfig() (built sequencer.Config, err error) {
	cluster, ca := e.Config.Cluster, e.Config.GetCA()
	built = sequencer.Config{
		Raft:  e.newRaftConfig(),
		Tiles: e.Logs.GetLogStoreOptions(), GetArchive: e.Logs.GetLogArchive, Key: e.Keys.SigningKey, PrefixURL: ca.Log.URL, FormerPrefixURLs: ca.Log.FormerURLs,
		MirrorQuorum: cluster.CA.MirrorQuorum, LandmarkInterval: cluster.Sequencer.LandmarkInterval.Duration,
		LogNumber:           ca.Sequencer.LogNumber,
		InitialLog:          sequencer.InitialLog{Size: ca.InitialLog.Size, Root: ca.InitialLog.Root, Directory: ca.InitialLog.Directory},
		ListReaders:         e.Network.ListOwnReaders,
		ListOtherSequencers: func() []rpc.Caller { return e.Groups.GetSequencers().Others },
		ConfirmCAs:          e.Network.Topology.ConfirmCAs,
		Observer:            revocation.Observer{OnCRLsSigned: e.recordCRLs},
		EvidenceRetention:   cluster.ACME.GetEvidenceRetention(),
	}
	for index, mirror := range cluster.Mirrors {
		verifier, err := mirror.PublicKey.NewVerifier(mirror.ID)
		if err != nil {
			return built, fmt.Errorf("mirrors[%d].public_key: %w", index+1, err)
		}
		built.Mirrors = append(built.Mirrors, sequencer.Mirror{
			Verifier: verifier, Transport: mirrorclient.NewHTTPTransport(cmp.Or(mirror.UploadURL, mirror.URL)), From: mirror.From, Until: mirror.Until,
			MonitoringTransport: mirrorclient.NewHTTPTransport(cmp.Or(mirror.UploadURL, mirror.GetMonitoringURL())), IsUnpublished: !mirror.IsTrustedBy(e.Keys.Trust),
		})
	}
	built.CACertificate, err = e.Keys.GetCACertificate()
	return built, err
}

// recordCRLs may be called on the loop.
func (e *Environment) recordCRLs(number uint64, crls [][]byte) {
	var sizes []int
	for _, crl := range crls {
		sizes = append(sizes, len(crl))
	}
	go e.SpoolRecord(audit.NewNodeRecord(audit.KindCRLsSigned, map[string]any{"crl_number": number, "sizes": sizes}, nil))
}
