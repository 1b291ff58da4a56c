// Package nodeapi defines what every node serves, whatever its role: its status and the common admin operations.
package nodeapi

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"heliotrope.example/mtca/internal/admin"
	"heliotrope.example/mtca/internal/api/sequencerapi"
	"heliotrope.example/mtca/mtc"
)

// StatusTimeout is the time after which a node counts as unreachable.
const StatusTimeout = 2 * time.Second

const maxStatusBytes = 16 << 20

// Status is the JSON document at /status.
type Status struct {
	Name  string `json:"name"`
	Role  Role   `json:"role"`
	Group string `json:"group"`
	// CAID is set for a sequencer replica or reader, if the cluster has several CAs.
	CAID    mtc.TrustAnchorID `json:"ca_id,omitzero"`
	Version string            `json:"version"`
	PID     int               `json:"pid"`
	RoleStatus
	Configuration Configuration `json:"configuration,omitzero"`
}

// IsReachable reports whether the node itself supplied s.
func (s *Status) IsReachable() bool { return s.PID != 0 }

// CanIssue reports whether the node does its part of an issuance. In a Raft group only the leader has one.
func (s *Status) CanIssue() bool { return s.Ready && s.Outage == "" && (s.Leader || s.Group == "") }

func (s *Status) describeFailure() string { return cmp.Or(s.Outage, s.Reason) }

// ClusterFilePart is the key of the cluster file in Configuration.Digests.
const ClusterFilePart = "the cluster file"

// Configuration describes the files that a node has loaded.
type Configuration struct {
	// Digests identifies, by name, each part of the configuration that must be the same on all nodes that load it.
	Digests map[string]string `json:"digests,omitempty"`
	// ActiveCAs is set if the cluster has several CAs.
	ActiveCAs []mtc.TrustAnchorID `json:"active_cas,omitempty"`
	// Topology is that of the cluster file in effect.
	Topology Topology `json:"-"`
	// ReloadError is set if the last reload failed.
	ReloadError string `json:"reload_error,omitempty"`
	// RestartKeys lists the changed keys that the last successful reload could not apply.
	RestartKeys []string `json:"restart_keys,omitempty"`
}

// RoleStatus is the part of Status that the role supplies.
type RoleStatus struct {
	// Ready is true when the node does its job. Otherwise Reason says what it waits for, or why it halted.
	Ready  bool   `json:"ready"`
	Reason string `json:"reason,omitempty"`
	// Leader is true exactly when the node leads its Raft group.
	Leader bool `json:"leader"`
	// Outage names a dependency whose failure keeps the node from issuing, even if the node is ready.
	Outage string `json:"outage,omitempty"`
	// Fault names a failure that affects the node's clients, but not issuance.
	Fault string `json:"fault,omitempty"`
	// Warnings lists the failures that the node tolerates.
	Warnings []string `json:"warnings,omitempty"`
	// WALArchive is set on the replica that Raft has elected, if its group has an archive.
	WALArchive *WALArchiveStatus `json:"wal_archive,omitempty"`
	// StoresNoAccounts marks a replica of a shard that stores only orders.
	StoresNoAccounts bool `json:"stores_no_accounts,omitzero"`
	// IssuingCAs lists the active CAs that have a share on a frontend.
	IssuingCAs []mtc.TrustAnchorID `json:"issuing_cas,omitempty"`
	// UnreachableCAs lists the active CAs whose sequencer fails the calls of a shard's leader.
	UnreachableCAs []mtc.TrustAnchorID `json:"unreachable_cas,omitempty"`
	// Details is a JSON object that is particular to the role.
	Details any `json:"details,omitempty"`
}

// WALArchiveStatus describes the WAL archive of a Raft group.
type WALArchiveStatus struct {
	// IsComplete means that the archive has everything that the group has acknowledged. Otherwise Problem names the cause.
	IsComplete bool   `json:"complete"`
	Problem    string `json:"problem,omitempty"`
	// LastProblem is the cause of the last suspension that this replica has ended.
	LastProblem string `json:"last_problem,omitempty"`
	// Generation and Index are those of the last archived entry.
	Generation uint64 `json:"generation"`
	Index      uint64 `json:"index"`
}

// HasIncompleteArchive reports whether the node leads a group that runs without its WAL archive.
func (s *RoleStatus) HasIncompleteArchive() bool {
	return s.WALArchive != nil && !s.WALArchive.IsComplete
}

func (s *Status) describeIncompleteArchive() string {
	return fmt.Sprintf("the WAL archive of %s is incomplete: %s", s.Group, s.WALArchive.Problem)
}

// CheckArchives is CheckReady for a cluster whose WAL archives must also be complete.
func CheckArchives(statuses []Status) error {
	problems := []error{CheckReady(statuses)}
	for _, status := range statuses {
		if status.HasIncompleteArchive() {
			problems = append(problems, errors.New(status.describeIncompleteArchive()))
		}
	}
	return errors.Join(problems...)
}

// FetchStatus returns the document at statusURL.
func FetchStatus(ctx context.Context, statusURL string) (*Status, error) {
	var status Status
	return &status, fetchJSON(ctx, statusURL, StatusTimeout, &status)
}

// FetchClusterStatus returns the status of all nodes but the mirrors, as the node at baseURL sees them.
func FetchClusterStatus(ctx context.Context, baseURL string) ([]Status, error) {
	var statuses []Status
	err := fetchJSON(ctx, baseURL+"/cluster", 2*StatusTimeout, &statuses)
	return statuses, err
}

// CheckReady returns nil if all nodes are ready and each Raft group has a leader that can issue. Otherwise it lists what is missing.
func CheckReady(statuses []Status) error {
	var problems []error
	hasLeader := map[string]bool{}
	for _, status := range statuses {
		if !status.Ready {
			problems = append(problems, fmt.Errorf("%s is not ready: %s", status.Name, status.Reason))
		} else if status.Leader && status.Outage != "" { // Another node may await a resolver that starts later.
			problems = append(problems, fmt.Errorf("%s cannot issue: %s", status.Name, status.Outage))
		}
		hasLeader[status.Group] = hasLeader[status.Group] || status.Leader
	}
	for _, group := range slices.Sorted(maps.Keys(hasLeader)) {
		if group != "" && !hasLeader[group] {
			problems = append(problems, fmt.Errorf("the group %s has no leader", group))
		}
	}
	return errors.Join(problems...)
}

// Reload makes a node of any role read its configuration and TLS certificates again.
const Reload admin.Operation[admin.Empty, ReloadReply] = "reload"

// The operations of `mtca admin recover` on a replica.
const (
	// PlanRecovery returns the effects of Recover, and changes nothing.
	PlanRecovery admin.Operation[RecoveryRequest, RecoveryReply] = "plan-recovery"
	// Recover lets a group continue without the data that it has lost.
	Recover admin.Operation[RecoveryRequest, RecoveryReply] = "recover"
)

// RecoveryRequest contains the options of a recovery. A shard accepts none of sequencerapi.RecoveryRequest.
type RecoveryRequest struct {
	// UntilIndex, unless it is 0, is the last Raft entry to keep.
	UntilIndex uint64                       `json:"until_index,omitzero"`
	Sequencer  sequencerapi.RecoveryRequest `json:"sequencer,omitzero"`
}

// RecoveryReply contains sentences for the operator. It has none if the group needs no recovery.
type RecoveryReply struct {
	Sentences []string `json:"sentences"`
}

// ReloadReply lists the changed keys that a reload could not apply.
type ReloadReply struct {
	RestartKeys []string `json:"restart_keys"`
}
