package nodeapi

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"heliotrope.example/mtca/mtc"
)

// Severity ranks a Problem.
type Severity int

// The severities, in ascending order.
const (
	SeverityNone Severity = iota
	// SeverityWarning is for what may last through a rolling restart, or is up to another operator.
	SeverityWarning
	// SeverityFault is for a node of the CA that does not do its job.
	SeverityFault
	// SeverityOutage is for a cause that alone stops all issuance.
	SeverityOutage
)

// Problem is one reason why a cluster is not healthy.
type Problem struct {
	Severity Severity
	Text     string
}

// Health is the state of a cluster, as `mtca status`, the status page and the metrics report it.
type Health struct {
	// Problems is in descending order of severity. Among outages, a cause precedes its consequences.
	Problems []Problem
	// HasConfigurationMismatch is true if two nodes have loaded different versions of a file.
	HasConfigurationMismatch bool
}

// GetSeverity returns the severity of the worst problem.
func (h *Health) GetSeverity() Severity {
	if len(h.Problems) == 0 {
		return SeverityNone
	}
	return h.Problems[0].Severity
}

// CanIssue reports whether a new order can result in a certificate.
func (h *Health) CanIssue() bool { return h.GetSeverity() < SeverityOutage }

// Summarize returns "healthy", "degraded" or "not issuing".
func (h *Health) Summarize() string {
	return [...]string{"healthy", "degraded", "degraded", "not issuing"}[h.GetSeverity()]
}

func (h *Health) addProblem(severity Severity, format string, arguments ...any) {
	h.Problems = append(h.Problems, Problem{severity, fmt.Sprintf(format, arguments...)})
}

// AssessHealth is the definition of "can issue": the sequencer, a shard that stores accounts, a reader and a frontend
// each have a node that is ready, has no outage and, in a Raft group, leads. The sequencer and the reader belong to one CA that has a share, and the shard reaches such a CA. A role without a node in statuses is not
// assessed, because a mirror reports only on itself.
func AssessHealth(statuses []Status) *Health {
	health := new(Health)
	issuingIDs := listIssuingCAs(statuses)
	workingIDs := slices.DeleteFunc(slices.Clone(issuingIDs), func(id mtc.TrustAnchorID) bool {
		return CheckRoleOfCA(statuses, RoleSequencer, id) != nil || CheckRoleOfCA(statuses, RoleReader, id) != nil
	})
	hasWorkingCA := len(workingIDs) > 0
	statuses = slices.Clone(statuses)
	for i := range statuses {
		statuses[i].addPartition(workingIDs)
	}
	for _, role := range []Role{RoleSequencer, RoleShard, RoleReader, RoleFrontend} {
		nodes := slices.DeleteFunc(slices.Clone(statuses), func(status Status) bool { return status.Role != role })
		hasWorkingNode := slices.ContainsFunc(nodes, func(node Status) bool { return node.CanIssue() && !node.StoresNoAccounts })
		health.assessRole(role, nodes, func(id mtc.TrustAnchorID) bool {
			if id != "" {
				return !hasWorkingCA && slices.Contains(issuingIDs, id)
			}
			return !hasWorkingNode
		})
	}
	for _, status := range statuses {
		health.assessNode(&status)
	}
	health.compareConfigurations(statuses)
	slices.SortStableFunc(health.Problems, func(a, b Problem) int { return cmp.Compare(b.Severity, a.Severity) })
	return health
}

// addPartition sets the outage of a node that reaches none of the CAs with workingIDs, or the fault of one that reaches only some.
func (s *Status) addPartition(workingIDs []mtc.TrustAnchorID) {
	missingIDs := slices.DeleteFunc(slices.Clone(workingIDs), func(id mtc.TrustAnchorID) bool { return !slices.Contains(s.UnreachableCAs, id) })
	if len(missingIDs) == 0 {
		return
	}
	text := fmt.Sprintf("its calls to the sequencer of CA %v fail", missingIDs[0])
	if len(missingIDs) == len(workingIDs) {
		s.Outage = cmp.Or(s.Outage, text)
	} else {
		s.Fault = cmp.Or(s.Fault, text)
	}
}

// listIssuingCAs returns the CAs that have a share on a ready frontend, or all CAs if no such frontend names one.
func listIssuingCAs(statuses []Status) (ids []mtc.TrustAnchorID) {
	var allIDs []mtc.TrustAnchorID
	for _, status := range statuses {
		if status.Ready {
			ids = append(ids, status.IssuingCAs...)
		}
		if status.CAID != "" {
			allIDs = append(allIDs, status.CAID)
		}
	}
	if len(ids) == 0 {
		ids = allIDs
	}
	slices.Sort(ids)
	return slices.Compact(ids)
}

// CheckRoleOfCA returns why no node of role does its part of an issuance by the CA with id, or nil.
func CheckRoleOfCA(statuses []Status, role Role, id mtc.TrustAnchorID) error {
	var health Health
	nodes := slices.DeleteFunc(slices.Clone(statuses), func(status Status) bool { return status.Role != role || status.CAID != id })
	health.assessRole(role, nodes, func(mtc.TrustAnchorID) bool { return true })
	if len(health.Problems) == 0 {
		return nil
	}
	return errors.New(health.Problems[0].Text)
}

// assessRole adds a problem for each Raft group without a leader, and each other set of nodes of which none can issue. isOutage receives their CAID.
func (h *Health) assessRole(role Role, nodes []Status, isOutage func(mtc.TrustAnchorID) bool) {
	groups := make(map[string][]Status)
	for _, node := range nodes {
		key := cmp.Or(node.Group, string(node.CAID))
		groups[key] = append(groups[key], node)
	}
	for _, key := range slices.Sorted(maps.Keys(groups)) {
		members := groups[key]
		name, kind, severity := members[0].Group, string(role), SeverityFault
		if isOutage(members[0].CAID) {
			severity = SeverityOutage
		}
		if id := members[0].CAID; id != "" {
			kind += " of CA " + id.String()
		}
		reachable := slices.DeleteFunc(slices.Clone(members), func(node Status) bool { return !node.IsReachable() })
		leaderIndex := slices.IndexFunc(members, func(node Status) bool { return node.Leader })
		switch {
		case slices.ContainsFunc(members, func(node Status) bool { return node.CanIssue() }):
		case name != "" && leaderIndex < 0:
			h.addProblem(severity, "%s has no leader; %d of %d replicas are reachable", name, len(reachable), len(members))
		case name != "":
			h.addProblem(severity, "%s cannot issue: %s", name, members[leaderIndex].describeFailure())
		case len(reachable) == 0:
			h.addProblem(severity, "no %s is reachable", kind)
		default:
			h.addProblem(severity, "no %s is available: %s", kind, reachable[0].describeFailure())
		}
	}
}

func (h *Health) assessNode(node *Status) {
	switch {
	case !node.IsReachable():
		h.addProblem(SeverityFault, "%s is unreachable: %s", node.Name, node.Reason)
	case node.Leader && !node.CanIssue(): // assessRole has named the cause.
	case !node.Ready:
		h.addProblem(SeverityFault, "%s is not ready: %s", node.Name, node.Reason)
	case node.Outage != "" || node.Fault != "":
		h.addProblem(SeverityFault, "%s: %s", node.Name, cmp.Or(node.Outage, node.Fault))
	}
	if node.HasIncompleteArchive() {
		h.addProblem(SeverityFault, "%s", node.describeIncompleteArchive())
	}
	if failure := node.Configuration.ReloadError; failure != "" {
		h.addProblem(SeverityFault, "%s failed to reload its configuration: %s", node.Name, failure)
	}
	for _, warning := range node.Warnings {
		h.addProblem(SeverityWarning, "%s: %s", node.Name, warning)
	}
	if keys := node.Configuration.RestartKeys; len(keys) > 0 {
		h.addProblem(SeverityWarning, "%s needs a restart to apply %s", node.Name, strings.Join(keys, ", "))
	}
}

// compareConfigurations adds a problem for each part of the configuration whose digest differs between nodes. It
// compares only nodes of one program version, because versions encode the same settings differently.
func (h *Health) compareConfigurations(statuses []Status) {
	type partKey struct{ part, version string }
	nodeNames := make(map[partKey]map[string][]string) // by digest
	for _, node := range statuses {
		for part, digest := range node.Configuration.Digests {
			key := partKey{part, node.Version}
			if nodeNames[key] == nil {
				nodeNames[key] = make(map[string][]string)
			}
			nodeNames[key][digest] = append(nodeNames[key][digest], node.Name)
		}
	}
	for _, key := range slices.SortedFunc(maps.Keys(nodeNames), func(a, b partKey) int {
		return cmp.Or(cmp.Compare(a.part, b.part), cmp.Compare(a.version, b.version))
	}) {
		if len(nodeNames[key]) == 1 {
			continue
		}
		var variants []string
		for digest, names := range nodeNames[key] {
			variants = append(variants, fmt.Sprintf("%s (%s)", formatNames(names), digest))
		}
		slices.Sort(variants)
		severity := SeverityFault // The same order can get different results.
		if key.part == ClusterFilePart {
			severity = SeverityWarning
		}
		h.addProblem(severity, "nodes run different versions of %s: %s", key.part, strings.Join(variants, "; "))
		h.HasConfigurationMismatch = true
	}
}

func formatNames(names []string) string {
	const maxListedNames = 3
	if len(names) > maxListedNames {
		return fmt.Sprintf("%s and %d more", strings.Join(names[:maxListedNames], ", "), len(names)-maxListedNames)
	}
	return strings.Join(names, ", ")
}
