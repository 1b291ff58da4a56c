// Package nodeapi holds what every node answers, whatever its role: its status and the common admin operations.
package nodeapi

import (
	"context"
	"encoding/json/v2"
	"fmt"
	"io"
	"net/http"

	"heliotrope.example/mtca/internal/admin"
	"heliotrope.example/mtca/internal/config"
)

const maxStatusBytes = 1 << 20

// Status is the JSON document at /status.
type Status struct {
	Name    string      `json:"name"`
	Role    config.Role `json:"role"`
	Group   string      `json:"group"`
	Version string      `json:"version"`
	PID     int         `json:"pid"`
	RoleStatus
}

// RoleStatus is the part of Status that the role supplies.
type RoleStatus struct {
	// Ready is true when the node does its job. Otherwise Reason says what it waits for, or why it halted.
	Ready  bool   `json:"ready"`
	Reason string `json:"reason,omitempty"`
	// Leader is true exactly when the node leads its Raft group.
	Leader bool `json:"leader"`
	// Details is a JSON object that is particular to the role.
	Details any `json:"details,omitempty"`
}

// FetchStatus returns the document at statusURL.
func FetchStatus(ctx context.Context, statusURL string) (*Status, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, statusURL, nil)
	if err != nil {
		return nil, err
	}
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return nil, fmt.Errorf("GET %s: %s", statusURL, response.Status)
	}
	var status Status
	if err := json.UnmarshalRead(io.LimitReader(response.Body, maxStatusBytes), &status); err != nil {
		return nil, fmt.Errorf("GET %s: %w", statusURL, err)
	}
	return &status, nil
}

// The admin operations of every role.
const (
	// OverrideFloor makes a restarted replica or mirror stop waiting for proof that its disk is current.
	OverrideFloor admin.Operation[admin.Empty, admin.Empty] = "override-floor"
	// Reload makes a node read its configuration and TLS certificates again.
	Reload admin.Operation[admin.Empty, ReloadReply] = "reload"
)

// ReloadReply lists the changed keys that a reload could not apply.
type ReloadReply struct {
	RestartKeys []string `json:"restart_keys"`
}
