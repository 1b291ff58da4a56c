package roles

import (
	"fmt"
	"net"
	"path/filepath"
	"runtime"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/miekg/dns"
	"github.com/prometheus/client_golang/prometheus"

	"heliotrope.example/mtca/internal/api/nodeapi"
	"heliotrope.example/mtca/internal/api/readerapi"
	"heliotrope.example/mtca/internal/config"
	"heliotrope.example/mtca/internal/frontend"
	"heliotrope.example/mtca/internal/node/liveconfig"
	"heliotrope.example/mtca/internal/node/peers"
	"heliotrope.example/mtca/internal/profile"
	"heliotrope.example/mtca/internal/provision"
	"heliotrope.example/mtca/internal/rpc"
	"heliotrope.example/mtca/internal/testdns"
	"heliotrope.example/mtca/internal/testutil"
	"heliotrope.example/mtca/internal/validation"
)

// createFrontendEnvironment has the members that the status of a frontend needs.
func createFrontendEnvironment(t *testing.T) *Environment {
	directory := t.TempDir()
	testutil.Must(provision.Create(testutil.Must(config.LoadCluster("../../../deploy/cluster.toml")), directory))
	live := testutil.Must(liveconfig.Load(filepath.Join(directory, "frontend-1", provision.NodeFile)))
	logger := live.NewLogger()
	return &Environment{
		Config: live.Initial, Keys: live.InitialKeys, Live: live, Network: peers.NewNetwork(live, logger, func(error) {}),
		Logger: logger, Registry: prometheus.NewRegistry(),
	}
}

// The other frontend responds only with its status, as one of the first release, which relays nothing.
func TestFrontendWithoutReadersOrARelayYieldsToAnother(t *testing.T) {
	e := createFrontendEnvironment(t)
	var isOtherReady bool
	var blockedKeysError error
	e.Config.Name = "frontend-2" // Calls to the node's own name reach its mux.
	nodeapi.GetStatus.Handle(e.Network.Mux, func(_ *rpc.Empty, reply func(*nodeapi.EncodedStatus, error)) {
		reply(&nodeapi.EncodedStatus{JSON: fmt.Appendf(nil, `{"ready":%t}`, isOtherReady)}, nil)
	})
	monitor := &dependencyMonitor{live: e.Live, fetchStatuses: e.Network.FetchStatuses, checkBlockedKeys: func() error { return blockedKeysError }}
	for _, isOtherReady = range []bool{true, false} {
		for _, blockedKeysError = range []error{rpc.ErrUnavailable, nil} {
			monitor.compareReaderAccess()
			if expected := isOtherReady && blockedKeysError != nil; monitor.isMissingOnlyReaders.Load() != expected {
				t.Errorf("with the error %v and isOtherReady %t, expected isMissingOnlyReaders %t", blockedKeysError, isOtherReady, expected)
			}
		}
	}
}

func TestStatusOfAFrontendWithStaleBlockedKeysFollowsTheOtherFrontend(t *testing.T) {
	e := createFrontendEnvironment(t)
	var isOtherReady atomic.Bool
	e.Config.Name, e.Config.Cluster.Perspectives = "frontend-2", nil // Every call reaches e.Network.Mux.
	nodeapi.GetStatus.Handle(e.Network.Mux, func(_ *rpc.Empty, reply func(*nodeapi.EncodedStatus, error)) {
		reply(&nodeapi.EncodedStatus{JSON: fmt.Appendf(nil, `{"ready":%t}`, isOtherReady.Load())}, nil)
	})
	readerapi.ListBlockedKeys.Handle(e.Network.Mux, func(_ *readerapi.BlockedKeysRequest, reply func(*readerapi.BlockedKeys, error)) {
		time.AfterFunc(10*time.Millisecond, func() { reply(&readerapi.BlockedKeys{AgeNanoseconds: int64(time.Hour)}, nil) })
	})
	local := rpc.LocalCaller{Mux: e.Network.Mux, Role: rpc.RoleFrontend}
	server := testutil.Must(frontend.New(
		frontend.Config{MaxJobCount: 1, WaitForCPU: runtime.Gosched, Mux: e.Network.Mux, Logger: e.Logger, Registerer: e.Registry},
		frontend.Settings{
			CAs: []frontend.CA{{ID: e.Keys.Policy.CA().ID, Readers: local, Sequencer: local}}, Frontends: []rpc.Caller{local}, Shards: []rpc.Caller{local}, OrderShardCount: 1,
			Policy: testutil.Must(profile.New(profile.Config{CAID: e.Keys.Policy.CAVerifier().ID(), AllowedSuffixes: []string{"test"}})),
		}))
	resolver := testutil.Must(testdns.Start(testdns.Config{}))
	defer resolver.Close()
	frontendRole := e.newFrontendRole(server, nil, testutil.Must(validation.New(validation.Config{Resolvers: []string{resolver.Address()}})))
	defer func() { testutil.RequireNoError(t, frontendRole.Close()) }()
	for _, expectedReady := range []bool{false, true} {
		isOtherReady.Store(!expectedReady)
		testutil.WaitUntil(t, time.Minute, func() error {
			if status := frontendRole.GetStatus(); status.Ready != expectedReady || !strings.Contains(status.Outage, "blocked keys") {
				return fmt.Errorf("status is %+v, expected an outage of the blocked keys and Ready %t", status, expectedReady)
			}
			return nil
		})
	}
}

// respondWithoutUpstream answers for localhost and, as from a cache, for the root zone. All other names get SERVFAIL.
func respondWithoutUpstream(writer dns.ResponseWriter, query *dns.Msg) {
	responseCode := dns.RcodeServerFailure
	if name := query.Question[0].Name; name == "." || name == "localhost." {
		responseCode = dns.RcodeSuccess
	}
	_ = writer.WriteMsg((&dns.Msg{MsgHdr: dns.MsgHdr{RecursionAvailable: true, AuthenticatedData: true}}).SetRcode(query, responseCode))
}

func startResolver(t *testing.T, handle dns.HandlerFunc) (address string) {
	conn := testutil.Must(net.ListenPacket("udp", "127.0.0.1:0"))
	t.Cleanup(func() { _ = conn.Close() })
	go func() { _ = dns.ActivateAndServe(nil, conn, handle) }()
	return conn.LocalAddr().String()
}

func TestStatusNamesTheFaultOfAResolver(t *testing.T) {
	respondWithADBit := func(isSet bool) dns.HandlerFunc {
		return func(writer dns.ResponseWriter, query *dns.Msg) {
			_ = writer.WriteMsg((&dns.Msg{MsgHdr: dns.MsgHdr{RecursionAvailable: true, AuthenticatedData: isSet}}).SetReply(query))
		}
	}
	working, withoutDNSSEC := startResolver(t, respondWithADBit(true)), startResolver(t, respondWithADBit(false))
	cutOff, unresponsive := startResolver(t, respondWithoutUpstream), startResolver(t, func(dns.ResponseWriter, *dns.Msg) {})
	e := createFrontendEnvironment(t)
	e.Config.Role = config.RolePerspective // Its status depends only on the resolvers.
	for _, test := range []struct {
		resolvers, allowedSuffixes []string
		outage, warning            string
	}{
		{[]string{cutOff}, nil, "no DNS resolver reaches the root name servers (" + cutOff + ")", ""},
		{[]string{cutOff}, []string{"test"}, "", "the DNS resolver at " + cutOff + " does not reach the root name servers"},
		{[]string{unresponsive}, []string{"test"}, "no DNS resolver responds (" + unresponsive + ")", ""},
		{[]string{working, unresponsive}, nil, "", "no response from the DNS resolver at " + unresponsive},
		{[]string{working, withoutDNSSEC}, nil, "", "the DNS resolver at " + withoutDNSSEC + " is not used until it validates DNSSEC"},
	} {
		e.Config.Cluster.Policy.AllowedSuffixes = test.allowedSuffixes
		validator := testutil.Must(validation.New(validation.Config{
			Resolvers: test.resolvers, RequireDNSSEC: true, AllowIsolatedResolvers: test.allowedSuffixes != nil, Logger: e.Logger,
		}))
		t.Cleanup(validator.Close)
		monitor := &dependencyMonitor{live: e.Live, fetchStatuses: e.Network.FetchStatuses, validator: validator}
		testutil.WaitUntil(t, time.Minute, func() error {
			monitor.probe()
			if status := monitor.getStatus(); status.Outage != test.outage || strings.Join(status.Warnings, "; ") != test.warning {
				return fmt.Errorf("status is %+v, expected the outage %q and the warning %q", status, test.outage, test.warning)
			}
			return nil
		})
	}
}
