package node

import (
	"context"
	"crypto/sha256"
	"fmt"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"heliotrope.example/mtca/internal/api/sequencerapi"
	"heliotrope.example/mtca/internal/audit"
	"heliotrope.example/mtca/internal/config"
	"heliotrope.example/mtca/internal/rpc"
	"heliotrope.example/mtca/internal/signingkey"
	"heliotrope.example/mtca/internal/telemetry"
)

// startAudit creates the node's recorder, and returns the function that stops it. The records of a role that may not call
// audit.Append go to the log.
func (n *node) startAudit() (stop func(), err error) {
	settings := audit.RecorderConfig{
		Node: n.config.Name, SpoolDirectory: filepath.Join(n.config.DataDirectory, "audit"), Now: n.loop.Now, Logger: n.logger, Registerer: n.registry,
	}
	if slices.Contains([]config.Role{config.RoleFrontend, config.RoleShard, config.RoleSequencer}, n.config.Role) {
		settings.ListShards, settings.FirstShard = n.newShardLister(), n.config.Member.ShardIndex
	}
	if n.config.Role == config.RoleSequencer {
		settings.CANumber = audit.EncodeCAIndex(n.config.Member.CAIndex)
	}
	if n.recorder, err = audit.NewRecorder(settings); err != nil {
		return nil, err
	}
	n.admin.SetRecorder(n.recorder.RecordAdminEvent)
	ctx, cancel := context.WithCancel(context.Background())
	var group sync.WaitGroup
	group.Go(func() { n.recorder.Run(ctx) })
	return func() {
		cancel()
		group.Wait()
		n.recorder.Finish()
	}, nil
}

// newShardLister returns a function that lists the shards that accept new orders. Each connects at its first call.
// A frontend shares these connections with its orders, so under load its records join their frames and Raft entries.
func (n *node) newShardLister() func() []rpc.Caller {
	var mutex sync.Mutex
	var listed *config.Cluster
	var shards []rpc.Caller
	return func() []rpc.Caller {
		mutex.Lock()
		defer mutex.Unlock()
		if cluster := n.currentConfig.Load().Cluster; cluster != listed {
			listed, shards = cluster, nil
			for index := range cluster.CountOrderShards() {
				shards = append(shards, lazyCaller(sync.OnceValue(func() rpc.Caller { return n.newGroupCaller(cluster.ListShardReplicas(index)) })))
			}
		}
		return shards
	}
}

type lazyCaller func() rpc.Caller

func (c lazyCaller) Send(method uint16, request []byte, timeout time.Duration, done func([]byte, error)) {
	c().Send(method, request, timeout, done)
}

// configurationRecord is the message of the records of a start and a reload.
type configurationRecord struct {
	Version string `json:"version"`
	// PublicKeyHash identifies the key of the CA, or of a mirror.
	PublicKeyHash string `json:"public_key_sha256"`
	// TokenKey names the signing key if that is in a PKCS #11 token.
	TokenKey            string            `json:"token_key,omitempty"`
	InternalCertificate string            `json:"internal_certificate_serial,omitempty"`
	ChangedKeys         []string          `json:"changed_keys,omitempty"`
	Digests             map[string]string `json:"digests,omitempty"`
	// ClusterFile holds all profiles, policies and members. It has no secret.
	ClusterFile string `json:"cluster_file,omitempty"`
}

// recordConfiguration records what is now in effect, or the error that kept the files from taking effect.
func (n *node) recordConfiguration(kind audit.Kind, previous *config.Node, failure error) {
	current, currentKeys := n.currentConfig.Load(), n.currentKeys.Load()
	message := configurationRecord{Version: telemetry.GetVersion(), Digests: n.configuration.Load().Digests, ChangedKeys: config.ListChangedKeys(previous, current)}
	message.PublicKeyHash = fmt.Sprintf("%x", sha256.Sum256(currentKeys.identity.DER()))
	if current.Cluster != nil {
		message.ChangedKeys = append(message.ChangedKeys, config.ListChangedKeys(previous.Cluster, current.Cluster)...)
	}
	if currentKeys.internalCertificate != nil {
		message.InternalCertificate = currentKeys.internalCertificate.Leaf.SerialNumber.Text(16)
	}
	if key := n.getTokenKey(); key != nil {
		message.TokenKey = key.String()
	}
	if current.Cluster != nil && (len(message.ChangedKeys) > 0 || kind == audit.KindNodeStarted && current.Role == config.RoleFrontend) {
		text, _ := current.Cluster.Marshal() // computeDigests has done the same.
		message.ClusterFile = string(text)
	}
	n.spoolRecord(audit.NewNodeRecord(kind, &message, failure))
}

// recordCRLs may be called on the loop.
func (n *node) recordCRLs(number uint64, crls [][]byte) {
	var sizes []int
	for _, crl := range crls {
		sizes = append(sizes, len(crl))
	}
	go n.spoolRecord(audit.NewNodeRecord(audit.KindCRLsSigned, map[string]any{"crl_number": number, "sizes": sizes}, nil))
}

// newTokenRecorder returns a function that records each change between a key that signs and one that does not.
func (n *node) newTokenRecorder(key *signingkey.TokenKey) func() {
	var lastKind atomic.Uint32
	return func() {
		kind, err := audit.KindTokenConnected, key.Err()
		if err != nil {
			kind = audit.KindTokenFailed
		}
		if lastKind.Swap(uint32(kind)) != uint32(kind) && !n.stopping.Load() {
			go n.spoolRecord(audit.NewNodeRecord(kind, map[string]string{"token_key": key.String()}, err))
		}
	}
}

// recordKeyScan may be called on the loop.
func (n *node) recordKeyScan(revocations []sequencerapi.Revocation) {
	record := audit.NewNodeRecord(audit.KindCertificateRevoked, map[string]any{"reason": sequencerapi.ReasonKeyCompromise, "cause": "blocked key"}, nil)
	for _, revocation := range revocations {
		record.Serials = append(record.Serials, revocation.Serial)
	}
	go n.spoolRecord(record)
}

// spoolRecord does not wait for a shard, and its failure stops nothing.
func (n *node) spoolRecord(record *audit.Record) {
	if n.recorder == nil {
		return
	}
	if err := n.recorder.Spool(record); err != nil {
		n.logger.Error("storing an audit record failed", "event", record.Kind.String(), "error", err)
	}
}
