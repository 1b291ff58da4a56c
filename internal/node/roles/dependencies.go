package roles

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"heliotrope.example/mtca/internal/api/nodeapi"
	"heliotrope.example/mtca/internal/config"
	"heliotrope.example/mtca/internal/node/liveconfig"
	"heliotrope.example/mtca/internal/timeutil"
	"heliotrope.example/mtca/internal/validation"
	"heliotrope.example/mtca/internal/validation/resolver"
)

const (
	dependencyProbeInterval = time.Second
	// maxComparedFrontends bounds the calls of each frontend during an outage that all of them share.
	maxComparedFrontends = 4
)

// dependencyMonitor probes what a frontend or a perspective needs for validation, also while no order arrives.
type dependencyMonitor struct {
	live          *liveconfig.Store
	fetchStatuses func([]config.Member) []nodeapi.Status
	validator     *validation.Validator
	// checkBlockedKeys is nil on a perspective.
	checkBlockedKeys func() error
	// isMissingOnlyReaders means that checkBlockedKeys failed at the last probe, while another frontend could issue.
	isMissingOnlyReaders atomic.Bool
	status               atomic.Pointer[nodeapi.RoleStatus] // as of the last probe
	stop                 context.CancelFunc
}

func (e *Environment) startDependencyMonitor(validator *validation.Validator, checkBlockedKeys func() error) *dependencyMonitor {
	ctx, stop := context.WithCancel(context.Background())
	m := &dependencyMonitor{live: e.Live, fetchStatuses: e.Network.FetchStatuses, validator: validator, checkBlockedKeys: checkBlockedKeys, stop: stop}
	m.status.Store(&nodeapi.RoleStatus{Ready: true})
	go func() {
		for ; ctx.Err() == nil; _ = timeutil.Sleep(ctx, dependencyProbeInterval) { // The condition checks ctx.
			m.probe()
		}
	}()
	return m
}

func (m *dependencyMonitor) getStatus() nodeapi.RoleStatus {
	if err := m.validator.Err(); err != nil {
		return nodeapi.RoleStatus{Reason: err.Error()}
	}
	return *m.status.Load()
}

func (m *dependencyMonitor) probe() {
	status := nodeapi.RoleStatus{Ready: true}
	isFrontend := m.live.Initial.Role == config.RoleFrontend
	var unavailablePerspectives []string
	if isFrontend {
		unavailablePerspectives = m.listUnavailablePerspectives()
	}
	if len(unavailablePerspectives) > 0 {
		names := strings.Join(unavailablePerspectives, ", ")
		if m.validator.HasQuorumWithout(unavailablePerspectives) {
			status.Warnings = append(status.Warnings, "validating without "+names)
		} else {
			status.Outage = "the remote perspectives have no quorum without " + names
		}
	}
	m.describeResolvers(&status)
	// A load balancer then prefers the other frontends. If all share the outage, they stay ready for downloads
	// and revocations.
	if isFrontend && status.Outage != "" {
		status.Ready = m.status.Load().Ready
		m.storeStatus(status) // The comparison may take another timeout.
		status.Ready = !m.canAnotherFrontendIssue()
	}
	m.storeStatus(status)
	if isFrontend {
		m.compareReaderAccess()
	}
}

// describeResolvers adds the faults of the resolvers to status. A private CA may need no recursion, so its loss is only a warning there.
func (m *dependencyMonitor) describeResolvers(status *nodeapi.RoleStatus) {
	servers := m.validator.ListResolvers()
	unresponsive, cutOff := strings.Join(servers[resolver.Unresponsive], ", "), strings.Join(servers[resolver.NoRecursion], ", ")
	if excluded := strings.Join(servers[resolver.Excluded], ", "); excluded != "" {
		status.Warnings = append(status.Warnings, fmt.Sprintf("the DNS resolver at %s is not used until it validates DNSSEC", excluded))
	}
	switch hasNoWorking := len(servers[resolver.Working]) == 0; {
	case hasNoWorking && cutOff == "" && unresponsive != "":
		status.Outage = fmt.Sprintf("no DNS resolver responds (%s)", unresponsive)
		return
	case hasNoWorking && cutOff != "" && m.live.Initial.Cluster.Policy.IsPublic():
		status.Outage = fmt.Sprintf("no DNS resolver reaches the root name servers (%s)", cutOff)
	case cutOff != "":
		status.Warnings = append(status.Warnings, fmt.Sprintf("the DNS resolver at %s does not reach the root name servers", cutOff))
	}
	if unresponsive != "" {
		status.Warnings = append(status.Warnings, "no response from the DNS resolver at "+unresponsive)
	}
}

// compareReaderAccess matters while no other frontend relays calls to the readers, as during an upgrade.
func (m *dependencyMonitor) compareReaderAccess() {
	m.isMissingOnlyReaders.Store(m.checkBlockedKeys() != nil && m.canAnotherFrontendIssue())
}

func (m *dependencyMonitor) storeStatus(status nodeapi.RoleStatus) {
	if !status.Ready {
		status.Reason = status.Outage
	}
	m.status.Store(&status)
}

func (m *dependencyMonitor) listUnavailablePerspectives() (names []string) {
	for _, status := range m.fetchStatuses(m.live.Current().Cluster.ListRole(config.RolePerspective)) {
		if !status.CanIssue() {
			names = append(names, status.Name)
		}
	}
	return names
}

// canAnotherFrontendIssue asks the frontends that follow this one in the cluster file.
func (m *dependencyMonitor) canAnotherFrontendIssue() bool {
	settings := m.live.Current()
	frontends := settings.Cluster.ListRole(config.RoleFrontend)
	index := slices.Index(frontends, settings.Member)
	others := slices.Concat(frontends[index+1:], frontends[:index])
	statuses := m.fetchStatuses(others[:min(len(others), maxComparedFrontends)])
	return slices.ContainsFunc(statuses, func(status nodeapi.Status) bool { return status.CanIssue() })
}
