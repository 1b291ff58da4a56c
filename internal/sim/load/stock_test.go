package load

import (
	"math"
	"testing"
	"time"

	"heliotrope.example/mtca/internal/sim/testkey"
)

func TestStormMixOnlyChangesDefaults(t *testing.T) {
	workload := parseWorkload(t, "--name-counts 3 --storm-mix --dns-delay 0s")
	if err := workload.Check(); err != nil || workload.NameCounts.String() != "3=1" || workload.DNSDelay != 0 ||
		workload.SiteDelay != 100*time.Millisecond || workload.Clients.listShares()[ClientCertbot] != 0.14 {
		t.Errorf("workload is %+v, error %v", workload, err)
	}
	if workload := parseWorkload(t, "--storm-mix=false"); workload.needsStock() || workload.NeedsOwnDNS() {
		t.Errorf("workload is %+v, expected the usual defaults", workload)
	}
}

func TestSetupPreparesWhatTheRunDoesNotIssue(t *testing.T) {
	for flags, expected := range map[string]map[stockKey]float64{
		"--renewal-fraction 0.5 --fail-fraction 0.2": {{"", true}: 200, {testkey.P256, true}: 200, {testkey.P256, false}: 300},
		"--renewal-fraction 0.5 --renew-after 6s":    {{testkey.P256, false}: 300},
		"--renewal-fraction 1 --lazy-accounts":       {{"", true}: 500, {testkey.P256, true}: 500},
	} {
		workload := parseWorkload(t, "--rate 100 --clients http1=2,lego,caddy "+flags)
		demand := workload.estimateDemand(10 * time.Second)
		for key, count := range expected {
			if math.Round(demand[key]) != count || len(demand) != len(expected) {
				t.Errorf("%s: demand is %v, expected %v", flags, demand, expected)
			}
		}
	}
}
