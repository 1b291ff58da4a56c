package nodeapi

import "fmt"

// ProtocolVersion rises with each release whose frontends rely on something that earlier nodes lack.
const ProtocolVersion = 2

// CheckUpgraded returns an error that names the reachable nodes with an earlier ProtocolVersion, if there are any.
func CheckUpgraded(statuses []Status) error {
	var names []string
	for _, status := range statuses {
		if status.IsReachable() && status.ProtocolVersion < ProtocolVersion {
			names = append(names, status.Name)
		}
	}
	if len(names) == 0 {
		return nil
	}
	return fmt.Errorf("an earlier version still runs on %s", formatNames(names))
}
