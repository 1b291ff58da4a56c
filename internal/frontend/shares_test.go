package frontend

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"heliotrope.example/mtca/internal/acme"
	"heliotrope.example/mtca/internal/api/readerapi"
	"heliotrope.example/mtca/internal/api/sequencerapi"
	"heliotrope.example/mtca/internal/api/shardapi"
	"heliotrope.example/mtca/internal/frontend/cluster"
	"heliotrope.example/mtca/internal/rpc"
	"heliotrope.example/mtca/internal/testutil"
	"heliotrope.example/mtca/mtc"
)

var firstCAID, secondCAID, reserveCAID = parseCAID("32473.1"), parseCAID("32473.3"), parseCAID("32473.4")

func parseCAID(text string) mtc.TrustAnchorID { return testutil.Must(mtc.ParseTrustAnchorID(text)) }

// addFurtherCAs adds an active CA that is unreachable, and a reserve.
func addFurtherCAs(settings *Settings) {
	settings.CAs = append(settings.CAs, CA{ID: secondCAID, Sequencer: unavailableCaller{}, Readers: unavailableCaller{}}, CA{ID: reserveCAID})
}

func (n *testNode) setSecondShare(percent int) error {
	_, err := n.operator.setShares(n.t.Context(), &ShareChange{Shares: []Share{{CAID: firstCAID, Percent: cluster.TotalShare - percent}, {CAID: secondCAID, Percent: percent}}})
	return err
}

func TestSharesDivideTheNames(t *testing.T) {
	first, second := startNodes(t, 2, addFurtherCAs)
	listMovedNames := func() (indexes []int) {
		for index := range 10_000 {
			name := acme.Identifier{Type: acme.IdentifierDNS, Value: fmt.Sprint("site", index, ".test")}
			if testutil.Must(second.view.SelectIssuer(second.view.Load(), name)).ID == secondCAID {
				indexes = append(indexes, index)
			}
		}
		return indexes
	}
	var previous []int
	for _, percent := range []int{10, 100, 0} {
		testutil.RequireNoError(t, first.setSecondShare(percent))
		second.registerAccount(generateKey())
		testutil.WaitUntil(t, time.Minute, func() error {
			if share := second.operator.listShares().Shares[1].Percent; share != percent {
				return fmt.Errorf("the share is %d, expected %d", share, percent)
			}
			return nil
		})
		moved := listMovedNames()
		if len(moved) < percent*90 || len(moved) > percent*110 || percent > 0 && len(previous) > 0 && !slices.Contains(moved, previous[0]) {
			t.Errorf("with a share of %d%%, the second CA has %d of 10,000 names", percent, len(moved))
		}
		previous = moved
	}
}

func TestInvalidSharesChangeNothing(t *testing.T) {
	node, _ := startNodes(t, 1, addFurtherCAs)
	node.operator.checkCA = func(int) error { return errors.New("no leader") }
	for expected, shares := range map[string][]Share{
		"add up to 90":        {{CAID: firstCAID, Percent: 90}},
		"is 110, expected":    {{CAID: firstCAID, Percent: 110}, {CAID: secondCAID, Percent: -10}},
		"has two shares":      {{CAID: firstCAID, Percent: 50}, {CAID: firstCAID, Percent: 50}},
		"is not active":       {{CAID: reserveCAID, Percent: 100}},
		"is not in this":      {{CAID: parseCAID("32473.9"), Percent: 100}},
		"check): no leader":   {{CAID: secondCAID, Percent: 100}},
		"add up to 0, expect": nil,
	} {
		if _, err := node.operator.setShares(t.Context(), &ShareChange{Shares: shares}); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("%v: the error is %v, expected %q", shares, err, expected)
		}
	}
	settings := node.view.Load().Settings
	settings.CAs = slices.Concat([]CA{{ID: firstCAID, IsRetired: true}}, settings.CAs[1:])
	if err := node.Reload(settings); err == nil || !strings.Contains(err.Error(), "cannot retire") {
		t.Errorf("the retirement of the CA with all names gives the error %v", err)
	}
	if shares := node.operator.listShares().Shares; len(node.view.GetRules().Rules) != 0 || shares[0] != (Share{firstCAID, cluster.TotalShare, "active"}) {
		t.Errorf("the shares are %v, expected no change", shares)
	}
}

func TestFrontendSubstitutesNoCAForOneThatItIsMissing(t *testing.T) {
	node := newTestFrontend(t, unavailableCaller{})
	rules := []shardapi.Rule{{Kind: shardapi.RuleCAShare, Subject: secondCAID.String(), Count: cluster.TotalShare}}
	testutil.RequireNoError(t, node.view.AdoptRules(&shardapi.RuleList{Version: 1, Rules: rules}))
	if ca, err := node.view.SelectIssuer(node.view.Load(), acme.Identifier{Value: "a.test"}); err == nil || node.CheckShares() == nil {
		t.Errorf("the issuer is %+v, expected an error", ca)
	}
}

func TestOnlyACAWithAShareConfirmsTheBlockedKeys(t *testing.T) {
	blocked, readers := mtc.Hash{1}, rpc.NewMux()
	var hasCopied atomic.Bool
	readerapi.ListBlockedKeys.Handle(readers, func(request *readerapi.BlockedKeysRequest, reply func(*readerapi.BlockedKeys, error)) {
		if request.Wait { // The long poll follows a complete copy.
			hasCopied.Store(true)
		}
		time.AfterFunc(10*time.Millisecond, func() { reply(&readerapi.BlockedKeys{Hashes: []mtc.Hash{blocked}, Next: 1}, nil) })
	})
	first := newTestFrontend(t, unavailableCaller{})
	settings := first.view.Load().Settings
	settings.CAs = []CA{
		{ID: firstCAID, Sequencer: unavailableCaller{}, Readers: unavailableCaller{}},
		{ID: secondCAID, Sequencer: unavailableCaller{}, Readers: rpc.LocalCaller{Mux: readers, Role: rpc.RoleFrontend}},
	}
	config := first.config
	config.Mux, config.Registerer = rpc.NewMux(), prometheus.NewRegistry()
	node := testutil.Must(New(config, settings))
	defer node.Close()
	testutil.WaitUntil(t, time.Minute, func() error {
		if !hasCopied.Load() {
			return errors.New("the second CA's keys are not copied")
		}
		return nil
	})
	if !node.blockedKeys.IsBlocked(blocked) || node.CheckBlockedKeys() == nil {
		t.Error("expected the key of the CA without a share, but no confirmation by it")
	}
	rules := []shardapi.Rule{{Kind: shardapi.RuleCAShare, Subject: firstCAID.String(), Count: 99}, {Kind: shardapi.RuleCAShare, Subject: secondCAID.String(), Count: 1}}
	testutil.RequireNoError(t, node.view.AdoptRules(&shardapi.RuleList{Version: 1, Rules: rules}))
	testutil.WaitUntil(t, time.Minute, node.CheckBlockedKeys)
}

// newCAWithEntries returns an active CA whose sequencer reports issuedCount entries.
func newCAWithEntries(id mtc.TrustAnchorID, readers rpc.Caller, issuedCount uint64) CA {
	sequencer := rpc.NewMux()
	sequencerapi.GetHead.Handle(sequencer, func(_ *sequencerapi.HeadRequest, reply func(*sequencerapi.Head, error)) {
		reply(&sequencerapi.Head{Logs: []sequencerapi.LogHead{{Size: issuedCount}}}, nil)
	})
	return CA{ID: id, Sequencer: rpc.LocalCaller{Mux: sequencer, Role: rpc.RoleFrontend}, Readers: readers}
}

// startFrontendWithCAs returns a new frontend with the configuration of n, except for cas.
func (n *testNode) startFrontendWithCAs(cas ...CA) *Frontend {
	settings, config := n.view.Load().Settings, n.config
	settings.CAs = cas
	config.Mux, config.Registerer = rpc.NewMux(), prometheus.NewRegistry()
	restarted := testutil.Must(New(config, settings))
	n.t.Cleanup(func() { restarted.Close() })
	return restarted
}

// startAfterRetirement returns a frontend without shares whose first CA is retired, and whose second has issuedCount entries.
func startAfterRetirement(t *testing.T, issuedCount uint64) *Frontend {
	first, _ := startNodes(t, 1, addFurtherCAs)
	return first.startFrontendWithCAs(CA{ID: firstCAID, IsRetired: true}, newCAWithEntries(secondCAID, first.view.Load().CAs[0].Readers, issuedCount))
}

func TestActivationMovesNoImplicitShare(t *testing.T) {
	node, _ := startNodes(t, 1, addFurtherCAs)
	readers := node.view.Load().CAs[0].Readers
	retired, issuing := CA{ID: firstCAID, IsRetired: true}, newCAWithEntries(secondCAID, readers, 1)
	running := node.startFrontendWithCAs(retired, CA{ID: reserveCAID}, issuing)
	testutil.WaitUntil(t, time.Minute, running.CheckShares)

	settings := running.view.Load().Settings
	settings.CAs = []CA{retired, newCAWithEntries(reserveCAID, readers, 0), issuing}
	testutil.RequireNoError(t, running.Reload(settings))
	restarted := node.startFrontendWithCAs(settings.CAs...)
	testutil.WaitUntil(t, time.Minute, restarted.CheckShares)
	expected, runningIDs, restartedIDs := []mtc.TrustAnchorID{secondCAID}, running.ListIssuingCAs(), restarted.ListIssuingCAs()
	if !slices.Equal(runningIDs, expected) || !slices.Equal(restartedIDs, expected) {
		t.Errorf("the issuing CAs are %v on the running frontend and %v on the restarted one, expected %v", runningIDs, restartedIDs, expected)
	}
}

func TestCAThatHasIssuedWithoutSharesKeepsTheNames(t *testing.T) {
	testutil.WaitUntil(t, time.Minute, startAfterRetirement(t, 1).CheckShares)
}

func TestRetirementGivesNoCAAShare(t *testing.T) {
	restarted := startAfterRetirement(t, 0)
	time.Sleep(2 * time.Second) // The frontend asks the second CA for its size twice a second.
	if ca, err := restarted.view.SelectIssuer(restarted.view.Load(), acme.Identifier{Value: "a.test"}); err == nil || restarted.CheckShares() == nil {
		t.Errorf("the issuer is %+v, expected an error", ca)
	}
	change := &ShareChange{Shares: []Share{{CAID: secondCAID, Percent: cluster.TotalShare}}}
	if _, err := restarted.operator.setShares(t.Context(), change); !strings.Contains(fmt.Sprint(err), "may lack blocked keys of CA 32473.1") {
		t.Errorf("the error is %v, expected one about the retired CA's keys", err)
	}
	change.SkipsCheck = true
	testutil.Must(restarted.operator.setShares(t.Context(), change))
	testutil.RequireNoError(t, restarted.CheckShares())
}
