package node

import (
	"fmt"
	"testing"

	"heliotrope.example/mtca/internal/node/nodeapi"
	"heliotrope.example/mtca/internal/rpc"
)

// The other frontend answers only with its status, as one of the first release, which relays nothing.
func TestFrontendWithoutReadersOrARelayYieldsToAnother(t *testing.T) {
	n, _, _ := createReadyFrontend(t)
	var isOtherReady bool
	var blockedKeysError error
	n.config.Name, n.mux = "frontend-2", rpc.NewMux() // Calls to the node's own name reach its mux.
	nodeapi.GetStatus.Handle(n.mux, func(_ *rpc.Empty, reply func(*nodeapi.EncodedStatus, error)) {
		reply(&nodeapi.EncodedStatus{JSON: fmt.Appendf(nil, `{"ready":%t}`, isOtherReady)}, nil)
	})
	monitor := &dependencyMonitor{node: n, checkBlockedKeys: func() error { return blockedKeysError }}
	for _, isOtherReady = range []bool{true, false} {
		for _, blockedKeysError = range []error{rpc.ErrUnavailable, nil} {
			monitor.compareReaderAccess()
			if expected := isOtherReady && blockedKeysError != nil; monitor.lacksReadersAlone.Load() != expected {
				t.Errorf("with the error %v and isOtherReady %t, expected lacksReadersAlone %t", blockedKeysError, isOtherReady, expected)
			}
		}
	}
}
