package node

import (
	"context"
	"crypto/sha256"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"

	"heliotrope.example/mtca/internal/audit"
	"heliotrope.example/mtca/internal/config"
	"heliotrope.example/mtca/internal/node/datadir"
	"heliotrope.example/mtca/internal/node/liveconfig"
	"heliotrope.example/mtca/internal/telemetry"
)

// startAudit creates the node's recorder, and returns the function that stops it. The records of a role that may not call
// audit.Append go to the log.
func (n *node) startAudit() (stop func(), err error) {
	settings := audit.RecorderConfig{
		Node: n.config.Name, SpoolDirectory: datadir.GetAuditSpoolPath(n.config), Now: n.loop.Now, CheckClock: n.loop.CheckClock,
		Logger: n.logger, Registerer: n.registry,
	}
	if slices.Contains([]config.Role{config.RoleFrontend, config.RoleShard, config.RoleSequencer}, n.config.Role) {
		settings.ListShards, settings.FirstShard = n.groups.NewShardLister(), n.config.Member.ShardIndex
	}
	if n.config.Role == config.RoleSequencer {
		settings.CANumber = audit.EncodeCAIndex(n.config.Member.CAIndex)
	}
	recorder, err := audit.NewRecorder(settings)
	if err != nil {
		return nil, err
	}
	n.audit.recorder.Store(recorder)
	n.admin.SetRecorder(recorder.RecordAdminEvent)
	ctx, cancel := context.WithCancel(context.Background())
	var group sync.WaitGroup
	group.Go(func() { recorder.Run(ctx) })
	return func() {
		cancel()
		group.Wait()
		recorder.Finish()
	}, nil
}

// auditTrail records the events of the process itself. It is safe for concurrent use.
type auditTrail struct {
	live   *liveconfig.Store
	logger *slog.Logger
	// recorder is nil until startAudit. The clock, which starts earlier, already opens connections.
	recorder atomic.Pointer[audit.Recorder]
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
	// ClusterFile contains all profiles, policies and members. It has no secret.
	ClusterFile string `json:"cluster_file,omitempty"`
}

// recordConfiguration records what is now in effect, or the error that kept the files from taking effect.
func (t *auditTrail) recordConfiguration(kind audit.Kind, previous *config.Node, failure error) {
	current, currentKeys := t.live.Current(), t.live.CurrentKeys()
	message := configurationRecord{Version: telemetry.GetVersion(), Digests: t.live.Description().Digests, ChangedKeys: config.ListChangedKeys(previous, current)}
	message.PublicKeyHash = fmt.Sprintf("%x", sha256.Sum256(currentKeys.Identity.DER()))
	if current.Cluster != nil {
		message.ChangedKeys = append(message.ChangedKeys, config.ListChangedKeys(previous.Cluster, current.Cluster)...)
	}
	if currentKeys.InternalCertificate != nil {
		message.InternalCertificate = currentKeys.InternalCertificate.Leaf.SerialNumber.Text(16)
	}
	if key := t.live.InitialKeys.GetTokenKey(); key != nil {
		message.TokenKey = key.String()
	}
	if current.Cluster != nil && (len(message.ChangedKeys) > 0 || kind == audit.KindNodeStarted && current.Role == config.RoleFrontend) {
		text, _ := current.Cluster.Marshal() // Loading it has done the same.
		message.ClusterFile = string(text)
	}
	t.spoolRecord(audit.NewNodeRecord(kind, &message, failure))
}

func (t *auditTrail) recordPeerRejection(cause error) {
	t.spoolRecord(audit.NewNodeRecord(audit.KindPeerRejected, nil, cause))
}

// spoolRecord does not wait for a shard, and its failure stops nothing.
func (t *auditTrail) spoolRecord(record *audit.Record) {
	recorder := t.recorder.Load()
	if recorder == nil {
		return
	}
	if err := recorder.Spool(record); err != nil {
		t.logger.Error("storing an audit record failed", "event", record.Kind.String(), "error", err)
	}
}
