package populate

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"heliotrope.example/mtca/internal/devcluster"
	"heliotrope.example/mtca/internal/node/storagecheck"
	"heliotrope.example/mtca/internal/sim/load"
	"heliotrope.example/mtca/internal/testutil"
)

func newJob(t testing.TB, size uint32, shardCount int) *Job {
	population := load.NewPopulation(load.NewStormMix())
	population.Size, population.RoundSize, population.End = size, RoundSize, time.Now().Add(-MinAge)
	population.Start = population.End.Add(-Period)
	endpoints := testutil.Must(devcluster.Provision(devcluster.Options{
		Directory: t.TempDir(), BasePort: 14000, ShardCount: shardCount, HTTP01Port: 5002, LandmarkInterval: time.Hour,
	}))
	return &Job{Population: population, Endpoints: endpoints, Groups: ListGroups(endpoints)}
}

// Of 5 shards, most have no order in the last round, and some have none at all.
func TestReplicasAreIntact(t *testing.T) {
	for _, size := range []uint32{3, 2*RoundSize + 1} {
		job := newJob(t, size, 5)
		job.Population.Accounts = 2
		testutil.RequireNoError(t, job.Run(t.Context()))
		for _, member := range job.Endpoints.Nodes {
			if _, err := os.Stat(filepath.Join(member.DataDirectory, "raft")); err != nil {
				continue
			}
			report, err := storagecheck.Run(t.Context(), member.ConfigFile, func(storagecheck.LogReport, uint64) {})
			if err != nil || len(report.Problems) > 0 || member.Role.StoresLog() && report.Logs[0].Size != uint64(size) {
				t.Errorf("size %d: the check of %s has the report %+v and the error %v", size, member.Name, report, err)
			}
		}
	}
}

func TestCancellationEndsAllStages(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	job := newJob(t, load.MaxPopulationSize, 2)
	job.Population.Accounts, job.Population.RoundSize = 2, 1
	if err := job.Run(ctx); !errors.Is(err, context.Canceled) {
		t.Errorf("the error is %v, expected %v", err, context.Canceled)
	}
}

func TestLinkTreeSharesOnlyImmutableFiles(t *testing.T) {
	source, destination := t.TempDir(), filepath.Join(t.TempDir(), "copy")
	isShared := map[string]bool{
		"1.sst": true, "a/1.seg": true, "a/1.batches": true, "a/2.batches": false, "a/tail": false,
		"raft/log/1.log": false, "shard-1/log/0a-1b": true, "shard-1/blob/0a-1b": true,
	}
	for name := range isShared {
		testutil.RequireNoError(t, os.MkdirAll(filepath.Dir(filepath.Join(source, name)), 0o700))
		testutil.RequireNoError(t, os.WriteFile(filepath.Join(source, name), []byte(name), 0o600))
	}
	testutil.RequireNoError(t, LinkTree(source, destination))
	for name, expected := range isShared {
		original, copied := testutil.Must(os.Stat(filepath.Join(source, name))), testutil.Must(os.Stat(filepath.Join(destination, name)))
		if contents := testutil.Must(os.ReadFile(filepath.Join(destination, name))); os.SameFile(original, copied) != expected || string(contents) != name || copied.Mode() != original.Mode() {
			t.Errorf("%s has the contents %q and the mode %v, and is shared: %v", name, contents, copied.Mode(), !expected)
		}
	}
}

func BenchmarkPopulate(b *testing.B) {
	job := newJob(b, uint32(b.N), 2)
	b.ResetTimer()
	testutil.RequireNoError(b, job.Run(b.Context()))
}
