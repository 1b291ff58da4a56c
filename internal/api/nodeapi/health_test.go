package nodeapi

import (
	"slices"
	"strings"
	"testing"

	"heliotrope.example/mtca/mtc"
)

// newHealthyCluster returns a cluster in which each first replica leads, and shard-2 stores no accounts.
func newHealthyCluster() (statuses []Status) {
	for name := range strings.FieldsSeq("sequencer-1 sequencer-2 shard-1-1 shard-1-2 shard-2-1 frontend-1 frontend-2 reader-1 reader-2") {
		role, _, _ := strings.Cut(name, "-")
		status := Status{Name: name, Role: Role(role), PID: 1, RoleStatus: RoleStatus{Ready: true}}
		if status.Role == RoleSequencer || status.Role == RoleShard {
			status.Group, status.Leader = name[:len(name)-2], strings.HasSuffix(name, "-1")
			status.StoresNoAccounts = status.Group == "shard-2"
		}
		status.Configuration.Digests = map[string]string{ClusterFilePart: "a", "list": "a"}
		statuses = append(statuses, status)
	}
	return statuses
}

func TestHealthRanksProblems(t *testing.T) {
	stop := func(s *Status) { *s = Status{Name: s.Name, Role: s.Role, Group: s.Group} }
	setOutage := func(s *Status) { s.Outage = "cause" }
	for _, test := range []struct {
		names            string
		edit             func(*Status)
		expectedSeverity Severity
		expectedFirst    string
	}{
		{"", stop, SeverityNone, ""},
		{"sequencer-2", stop, SeverityFault, "sequencer-2 is unreachable"},
		{"sequencer-1 frontend-1", stop, SeverityOutage, "sequencer has no leader; 1 of 2"},
		{"shard-2-1", stop, SeverityFault, "shard-2 has no leader"},
		{"shard-1-1", stop, SeverityOutage, "shard-1 has no leader"},
		{"reader-1 reader-2", stop, SeverityOutage, "no reader is reachable"},
		{"reader-1", setOutage, SeverityFault, "reader-1: cause"},
		{"reader-1 reader-2 sequencer-1", setOutage, SeverityOutage, "sequencer cannot issue: cause"},
		{"frontend-1 frontend-2", setOutage, SeverityOutage, "no frontend is available: cause"},
		{"sequencer-1", func(s *Status) { s.Warnings = []string{"cause"} }, SeverityWarning, "sequencer-1: cause"},
		{"reader-1", func(s *Status) { s.Configuration.ReloadError = "cause" }, SeverityFault, "reader-1 failed to reload"},
		{"reader-1", func(s *Status) { s.Configuration.RestartKeys = []string{"key"} }, SeverityWarning, "reader-1 needs a restart to apply key"},
		{"reader-1", func(s *Status) { s.Configuration.Digests["list"] = "b" }, SeverityFault, "nodes run different versions of list: reader-1 (b); "},
		{"reader-1", func(s *Status) { s.Configuration.Digests[ClusterFilePart] = "b" }, SeverityWarning, "nodes run different versions of the cluster"},
		{"reader-1", func(s *Status) { s.Version, s.Configuration.Digests["list"] = "v2", "b" }, SeverityNone, ""},
	} {
		statuses := newHealthyCluster()
		for index := range statuses {
			if slices.Contains(strings.Fields(test.names), statuses[index].Name) {
				test.edit(&statuses[index])
			}
		}
		health := AssessHealth(statuses)
		if health.GetSeverity() != test.expectedSeverity || len(health.Problems) > 0 && !strings.HasPrefix(health.Problems[0].Text, test.expectedFirst) {
			t.Errorf("%s: problems = %v, expected first {%d %s}", test.names, health.Problems, test.expectedSeverity, test.expectedFirst)
		}
	}
}

func TestOnlyACAWithAShareCanIssue(t *testing.T) {
	type ids = []mtc.TrustAnchorID
	for _, test := range []struct {
		stoppedNames     string
		issuingIDs       ids
		expectedSeverity Severity
	}{
		{"", ids{"b"}, SeverityNone},
		{"sequencer-a reader-a", ids{"b"}, SeverityFault},
		{"sequencer-b", ids{"b"}, SeverityOutage},
		{"reader-b", ids{"b"}, SeverityOutage},
		{"sequencer-b", ids{"a", "b"}, SeverityFault},
		{"sequencer-a reader-b", ids{"a", "b"}, SeverityOutage},
		{"sequencer-a", nil, SeverityFault},
	} {
		statuses := []Status{{Name: "frontend-1", Role: RoleFrontend, PID: 1, RoleStatus: RoleStatus{Ready: true, IssuingCAs: test.issuingIDs}}}
		for _, name := range []string{"sequencer-a", "sequencer-b", "reader-a", "reader-b"} {
			role, id, _ := strings.Cut(name, "-")
			isRunning := !strings.Contains(test.stoppedNames, name)
			status := Status{Name: name, Role: Role(role), CAID: mtc.TrustAnchorID(id), PID: 1, RoleStatus: RoleStatus{Ready: isRunning}}
			if status.Role == RoleSequencer {
				status.Group, status.Leader = name, isRunning
			}
			statuses = append(statuses, status)
		}
		if health := AssessHealth(statuses); health.GetSeverity() != test.expectedSeverity {
			t.Errorf("without %q and with shares for %v: problems = %v, expected severity %d", test.stoppedNames, test.issuingIDs, health.Problems, test.expectedSeverity)
		}
	}
}

func TestShardMustReachAWorkingCAWithAShare(t *testing.T) {
	type ids = []mtc.TrustAnchorID
	for _, test := range []struct {
		issuingIDs, unreachableIDs ids
		stoppedID                  mtc.TrustAnchorID
		expectedSeverity           Severity
		namesShard                 bool
	}{
		{ids{"a"}, ids{"a"}, "", SeverityOutage, true},
		{ids{"a"}, ids{"b"}, "", SeverityNone, false},
		{ids{"a", "b"}, ids{"a"}, "", SeverityFault, true},
		{ids{"a", "b"}, ids{"a", "b"}, "a", SeverityOutage, true},
		{ids{"a", "b"}, ids{"a"}, "a", SeverityFault, false},
		{ids{"a"}, ids{"a"}, "a", SeverityOutage, false},
	} {
		statuses := []Status{
			{Name: "frontend-1", Role: RoleFrontend, PID: 1, RoleStatus: RoleStatus{Ready: true, IssuingCAs: test.issuingIDs}},
			{Name: "shard-1-1", Role: RoleShard, Group: "shard-1", PID: 1, RoleStatus: RoleStatus{Ready: true, Leader: true, UnreachableCAs: test.unreachableIDs}},
		}
		for _, id := range (ids{"a", "b"}) {
			name, isRunning := "sequencer-"+string(id), id != test.stoppedID
			statuses = append(statuses, Status{Name: name, Role: RoleSequencer, Group: name, CAID: id, PID: 1, RoleStatus: RoleStatus{Ready: isRunning, Leader: isRunning}})
		}
		health := AssessHealth(statuses)
		namesShard := slices.ContainsFunc(health.Problems, func(problem Problem) bool { return strings.HasPrefix(problem.Text, "shard-1") })
		if health.GetSeverity() != test.expectedSeverity || namesShard != test.namesShard || statuses[1].Outage != "" {
			t.Errorf("%+v: problems = %v", test, health.Problems)
		}
	}
}
