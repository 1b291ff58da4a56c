package provision

import (
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"heliotrope.example/mtca/internal/config"
	"heliotrope.example/mtca/internal/testutil"
	"heliotrope.example/mtca/mtc"
	"heliotrope.example/mtca/verify"
)

// loadWithSecondCA returns the example cluster with a second CA on the hosts of the first.
func loadWithSecondCA(t *testing.T, state config.CAState) *config.Cluster {
	cluster := loadExample(t)
	shiftPorts := func(machines []config.Machine) (shifted []config.Machine) {
		for _, machine := range machines {
			shifted = append(shifted, config.Machine{Address: fmt.Sprint(machine.GetHost(), ":7777")})
		}
		return shifted
	}
	cluster.FurtherCAs = []config.FurtherCA{{
		ID: config.ID{TrustAnchorID: testutil.Must(mtc.ParseTrustAnchorID("32473.3"))}, State: state, Log: config.Log{URL: "http://log-2.example.com"},
		Sequencer: config.FurtherSequencer{Replicas: shiftPorts(cluster.Sequencer.Replicas[:3])}, Readers: shiftPorts(cluster.Readers),
	}}
	if cluster.Storage.SafeToPruneBefore = map[string]uint64{"32473.1": 0}; state == config.CAActive {
		cluster.Storage.SafeToPruneBefore["32473.3"] = 0
	}
	testutil.RequireNoError(t, cluster.Check())
	return cluster
}

func TestEachCAKeyReachesOnlyItsOwnActiveReplicas(t *testing.T) {
	directory := createCluster(t, loadWithSecondCA(t, config.CAReserve))
	key := testutil.ReadTree(t, directory)["provisioning/ca-2-reserve/signing.key"]
	requireState := func(expectedTrust string, expectedKeyOwners ...string) {
		t.Helper()
		var keyOwners, trusted []string
		for path, content := range testutil.ReadTree(t, directory) {
			if content == key {
				keyOwners = append(keyOwners, filepath.Dir(path))
			}
		}
		for _, name := range []string{".", "frontend-1"} {
			trusted = nil
			for _, ca := range testutil.Must(verify.NewPolicy(testutil.Must(verify.LoadTrust(filepath.Join(directory, name, TrustFile))))).ListCAs() {
				trusted = append(trusted, fmt.Sprint(ca.CA().ID, " ", ca.IsReserve()))
			}
			if actual := strings.Join(trusted, ", "); actual != expectedTrust {
				t.Errorf("the trust file in %s has %q, expected %q", name, actual, expectedTrust)
			}
		}
		if slices.Sort(keyOwners); !slices.Equal(keyOwners, expectedKeyOwners) {
			t.Errorf("the second key is in %q, expected %q", keyOwners, expectedKeyOwners)
		}
	}
	requireState("32473.1 false, 32473.3 true", "provisioning/ca-2-reserve")

	// The operator's own entries of a mirror outlast the activation.
	mirrorFile := filepath.Join(directory, "mirror-1", NodeFile)
	mirror := testutil.Must(config.LoadNodeFile(mirrorFile))
	mirror.Mirror.CAs[0].CertificateFile = CACertificateFile
	mirror.Mirror.CAs = append(mirror.Mirror.CAs, config.MirroredCA{CertificateFile: "other.pem", URLs: []string{"http://other.example.com"}})
	mirror.Storage.SafeToPruneBefore = map[string]uint64{"32473.1": 7, "32473.9": 9}
	testutil.RequireNoError(t, os.WriteFile(mirrorFile, testutil.Must(mirror.Marshal()), 0o644))
	testutil.Must(Update(loadWithSecondCA(t, config.CAActive), directory))
	keyOwners := []string{"ca-2-sequencer-1", "ca-2-sequencer-2", "ca-2-sequencer-3", "provisioning/ca-2-reserve"}
	requireState("32473.1 false, 32473.3 false", keyOwners...)

	cluster := loadWithSecondCA(t, config.CAActive)
	cluster.CA.State = config.CARetired
	testutil.Must(Update(cluster, directory))
	requireState("32473.3 false", keyOwners...)
	var entries []string
	mirror = testutil.Must(config.LoadNodeFile(mirrorFile))
	for _, ca := range mirror.Mirror.CAs {
		entries = append(entries, fmt.Sprint(filepath.Base(ca.CertificateFile), " ", ca.Frozen))
	}
	if expected := []string{"ca.pem true", "other.pem false", "ca-2.pem false"}; !slices.Equal(entries, expected) {
		t.Errorf("the mirror has the CAs %q, expected %q", entries, expected)
	}
	if expected := map[string]uint64{"32473.1": 7, "32473.3": 0, "32473.9": 9}; !maps.Equal(mirror.Storage.SafeToPruneBefore, expected) {
		t.Errorf("the mirror has the pruning limits %v, expected %v", mirror.Storage.SafeToPruneBefore, expected)
	}
}

func TestInvalidChangeOfTheCAsWritesNothing(t *testing.T) {
	directory := createCluster(t, loadWithSecondCA(t, config.CAReserve))
	firstKeyFile := filepath.Join(directory, "sequencer-1", signingKeyFile)
	testutil.RequireNoError(t, os.WriteFile(filepath.Join(directory, "provisioning/ca-2-reserve", signingKeyFile), testutil.Must(os.ReadFile(firstKeyFile)), 0o600))
	addThirdCA := func(c *config.Cluster) *config.FurtherCA {
		id := config.ID{TrustAnchorID: testutil.Must(mtc.ParseTrustAnchorID("32473.4"))}
		c.FurtherCAs = append(c.FurtherCAs, config.FurtherCA{ID: id, State: config.CAReserve, Log: config.Log{URL: "http://log-3.example.com"}})
		return &c.FurtherCAs[1]
	}
	before := testutil.ReadTree(t, directory)
	for expected, edit := range map[string]func(*config.Cluster){
		"only append to further_cas":   func(c *config.Cluster) { c.FurtherCAs = nil },
		"expected 32473.3; only":       func(c *config.Cluster) { c.FurtherCAs[0].ID = addThirdCA(loadWithSecondCA(t, config.CAReserve)).ID },
		"earlier certificates name":    func(c *config.Cluster) { c.FurtherCAs[0].Log.URL += "/moved" },
		"is not the key of CA 32473.3": func(c *config.Cluster) { c.FurtherCAs[0].State = config.CAActive },
		"because no other CA is":       func(c *config.Cluster) { c.CA.State = config.CARetired },
		"no CA that was active stays": func(c *config.Cluster) {
			*c = *loadWithSecondCA(t, config.CAActive)
			c.CA.State = config.CARetired
		},
		"further_cas[2].state":   func(c *config.Cluster) { addThirdCA(c).State = "" },
		"a new key is a new CA":  func(c *config.Cluster) { addThirdCA(c).ID = c.CA.ID },
		"URLs that CA 32473.1":   func(c *config.Cluster) { addThirdCA(c).Log = c.Log },
		"repeats the ID or key":  func(c *config.Cluster) { addThirdCA(c).KeyFile = firstKeyFile },
		"further_cas[2].readers": func(c *config.Cluster) { addThirdCA(c).State = config.CAActive },
		"further_cas[2].log.url": func(c *config.Cluster) { addThirdCA(c).Log.URL = "ftp://log-3.example.com" },
		`cannot be "retired"`:    func(c *config.Cluster) { addThirdCA(c).State = config.CARetired },
	} {
		cluster := loadWithSecondCA(t, config.CAReserve)
		edit(cluster)
		err := cluster.Check()
		if err == nil {
			_, err = Update(cluster, directory)
		}
		if err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("the error is %v, expected it to contain %q", err, expected)
		}
		if !maps.Equal(testutil.ReadTree(t, directory), before) {
			t.Fatalf("the change that was rejected with %q modified the directory", expected)
		}
	}
	if err := loadWithSecondCA(t, config.CAReserve).CheckSuccessor(loadWithSecondCA(t, config.CAActive)); err == nil || !strings.Contains(err.Error(), "set-shares") {
		t.Errorf("the return of an active CA to the reserve gives the error %v", err)
	}
}

func TestUpdateGivesTheSavedTrustFileOfAReplicaTheCurrentCAs(t *testing.T) {
	directory := createCluster(t, loadWithSecondCA(t, config.CAReserve))
	saved := testutil.Must(verify.LoadTrust(filepath.Join(directory, TrustFile)))
	testutil.Must(Update(loadWithSecondCA(t, config.CAActive), directory))
	path := filepath.Join(directory, "sequencer-1", TrustFile)
	saved.FurtherCAs, saved.Cosigners = nil, saved.Cosigners[1:]
	testutil.RequireNoError(t, os.WriteFile(path, testutil.Must(saved.Marshal()), 0o644))
	testutil.Must(Update(loadWithSecondCA(t, config.CAActive), directory))
	if trust := testutil.Must(verify.LoadTrust(path)); len(trust.FurtherCAs) != 1 || len(trust.Cosigners) != len(saved.Cosigners) {
		t.Errorf("the file has %d further CAs and %d mirrors, expected 1 and %d", len(trust.FurtherCAs), len(trust.Cosigners), len(saved.Cosigners))
	}
}

func TestCAWithItsOwnWALArchiveCanRetire(t *testing.T) {
	load := func(firstState, secondState config.CAState) *config.Cluster {
		cluster := loadWithSecondCA(t, secondState)
		cluster.CA.State, cluster.WALArchives = firstState, []config.WALArchive{
			{Machine: config.Machine{Address: "archive1.example.com:7400"}, Groups: []string{"sequencer"}}, {Machine: config.Machine{Address: "archive2.example.com:7400"}},
		}
		return cluster
	}
	directory := createCluster(t, load(config.CAActive, config.CAReserve))
	testutil.Must(Update(load(config.CAActive, config.CAActive), directory))
	_, err := Update(load(config.CARetired, config.CAActive), directory)
	testutil.RequireNoError(t, err)
}

func TestChangedLogNumberDelaysNoOtherChangeOfTheCAs(t *testing.T) {
	running, next := &config.Node{Cluster: loadWithSecondCA(t, config.CAActive)}, &config.Node{Cluster: loadWithSecondCA(t, config.CAActive)}
	next.Cluster.FurtherCAs[0].Sequencer.LogNumber = 2
	next.Cluster.FurtherCAs = append(next.Cluster.FurtherCAs, config.FurtherCA{
		ID: config.ID{TrustAnchorID: testutil.Must(mtc.ParseTrustAnchorID("32473.4"))}, State: config.CAReserve, Log: config.Log{URL: "http://log-3.example.com"},
	})
	merged, restartKeys, err := running.MergeReloaded(next, func(key string) bool { return key == "further_cas" })
	testutil.RequireNoError(t, err)
	if cas := merged.Cluster.ListCAs(); len(cas) != 3 || cas[1].Sequencer.LogNumber != 1 || !slices.Equal(restartKeys, []string{"further_cas"}) {
		t.Errorf("the CAs are %+v and the restart keys %q, expected the third CA, and a restart for the log number", cas, restartKeys)
	}
}
