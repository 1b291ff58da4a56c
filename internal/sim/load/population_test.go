package load

import (
	"encoding/json/v2"
	"fmt"
	"net/netip"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"heliotrope.example/mtca/internal/sim/testkey"
	"heliotrope.example/mtca/internal/testutil"
)

func newTestPopulation(size uint32) *Population {
	p := NewPopulation(NewStormMix())
	p.Size, p.RoundSize, p.ShardCount, p.ValiditySeconds = size, 20, 2, 3600
	p.Start, p.End = time.Unix(1_800_000_000, 0), time.Unix(1_800_000_600, 0)
	return p
}

func TestGeneratorsRenewEachSiteOnce(t *testing.T) {
	const generatorCount = 3
	for _, size := range []uint32{1, 2, 5, 1024, 1025} {
		population, takenCounts, ascendingCount := newTestPopulation(size), make([]int, size), 0
		for generatorIndex := range generatorCount {
			cursor, previous := populationCursor{population, generatorIndex, generatorCount, 0}, uint64(0)
			for aged, found := cursor.takeSite(); found; aged, found = cursor.takeSite() {
				parsed, _ := parseSite(aged.ListIdentifiers()[0].Value)
				if parsed != aged.site || parsed.selectGenerator(generatorCount) != generatorIndex {
					t.Fatalf("generator %d has the site %+v, whose name means %+v", generatorIndex, aged.site, parsed)
				}
				if takenCounts[aged.Serial.Index()]++; aged.Serial.Index() > previous {
					ascendingCount++
				}
				previous = aged.Serial.Index()
			}
		}
		for index, count := range takenCounts {
			if count != 1 {
				t.Errorf("site %d of %d was taken %d times", index, size, count)
			}
		}
		if fraction := float64(ascendingCount) / float64(size); size > 1000 && (fraction < 0.45 || fraction > 0.55) {
			t.Errorf("%d of %d sites follow one with a lower index, expected about half", ascendingCount, size)
		}
	}
}

// A population that an earlier commit has stored must stay usable, so a change of these values needs a new populationVersion.
func TestDerivationsAreStable(t *testing.T) {
	population, keys := newTestPopulation(1000), testkey.NewFactory()
	var actual []string
	for _, index := range []uint32{0, 5, population.permutePosition(0)} {
		aged := population.DescribeSite(index)
		account, identifiers := testutil.Must(population.DeriveAccount(keys, aged.Account)), aged.ListIdentifiers()
		actual = append(actual, string(aged.clientType), identifiers[0].Value, account.ID.String(), population.DeriveOrderID(&aged, account.ID, identifiers[0]).String())
		for _, isPlacedByName := range []bool{false, true} {
			wide := *population
			wide.ShardCount, wide.IsPlacedByName = 1000, isPlacedByName
			actual = append(actual, fmt.Sprint(wide.DeriveOrderID(&aged, account.ID, identifiers[0]).Shard()))
		}
	}
	const expected = "http2 6wqphn35ipqaaaaaaaaaaaaj.test AAGZEj1rrkEUmaLn AAABoxhcUADHNdVTwPL4iQ 84 328 " +
		"http2 r5luy23zuqiaaaaaaaaaaaac.test AAGTfdq-_XVWSiAM AAABoxhcUABeW9r2TpNBXQ 138 300 " +
		"http2 boo5kk5xy7yaaaaaaaaaaac7.test AAEarasPHFVMPFh5 AAABoxhkXoAQsX6wQjMFdg 18 174"
	if joined := strings.Join(actual, " "); joined != expected {
		t.Errorf("the derived values are %q, expected %q", joined, expected)
	}
}

func TestUnusablePopulationIsRejected(t *testing.T) {
	directory, population := t.TempDir(), newTestPopulation(100)
	requireError := func(err error, expected string) {
		t.Helper()
		if err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("the error is %v, expected one with %q", err, expected)
		}
	}
	_, err := ReadPopulation(directory, population.End)
	requireError(err, "not the output of a finished")
	testutil.RequireNoError(t, population.Write(directory))
	_, err = ReadPopulation(directory, population.Start.Add(time.Hour+time.Second))
	requireError(err, "expired")

	population.ValiditySeconds = 1 << 40
	testutil.RequireNoError(t, population.Write(directory))
	config := &Config{Workload: Workload{Population: directory, RenewedCount: 40, Generators: []netip.Addr{netip.MustParseAddr("10.0.0.1"), netip.MustParseAddr("10.0.0.2")}}}
	_, err = newPopulationCursor(config)
	requireError(err, "--generators")
	config.HTTP01Listen = netip.MustParseAddrPort("10.0.0.2:80")
	cursor := testutil.Must(newPopulationCursor(config))
	testutil.RequireNoError(t, cursor.checkDemand(30))
	requireError(cursor.checkDemand(31), "only 30 left")

	testutil.RequireNoError(t, os.WriteFile(filepath.Join(directory, PopulationFile), []byte(`{"version":2}`), 0o644))
	_, err = ReadPopulation(directory, population.End)
	requireError(err, "version is 2")
}

func FuzzParsePopulation(f *testing.F) {
	f.Add(testutil.Must(json.Marshal(newTestPopulation(1000))))
	f.Add([]byte(`{"version":1,"size":1,"round_size":1,"shard_count":1}`))
	f.Fuzz(func(t *testing.T, text []byte) {
		if population, err := parsePopulation(text); err == nil {
			cursor := populationCursor{Population: population, generatorCount: 1}
			if aged, found := cursor.takeSite(); !found || len(aged.ListIdentifiers()) == 0 {
				t.Errorf("the population %s has no first site", text)
			}
		}
	})
}
