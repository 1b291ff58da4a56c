package provision

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"heliotrope.example/mtca/internal/config"
	"heliotrope.example/mtca/internal/secretfile"
	"heliotrope.example/mtca/internal/testutil"
	"heliotrope.example/mtca/verify"
)

func TestOnlyTheLatestMachineOfANodeIsAMember(t *testing.T) {
	original := loadExample(t)
	directory := createCluster(t, original)
	readIdentity := func(name string) config.Identity {
		pair := testutil.Must(secretfile.ReadKeyPair(filepath.Join(directory, name, internalCertificateFile), filepath.Join(directory, name, internalKeyFile)))
		return testutil.Must(config.ParseIdentity(pair.Leaf))
	}
	update := func(readerCount int, replacedNames ...string) *config.Cluster {
		cluster := loadExample(t)
		cluster.Readers = cluster.Readers[:readerCount]
		testutil.Must(Update(cluster, directory, replacedNames...))
		return testutil.Must(config.LoadCluster(filepath.Join(directory, "frontend-1", clusterFile)))
	}
	checkError := func(description string, err error, expected string) {
		t.Helper()
		if !strings.Contains(fmt.Sprint(err), expected) {
			t.Errorf("%s: the error is %v, expected %q", description, err, expected)
		}
	}
	first := readIdentity("reader-2")
	testutil.Must(RotateInternalTLS(directory, RenewCertificates))
	checkError("before a renewal", update(2).CheckIdentity(first, 0), "<nil>")
	checkError("removed", update(1).CheckIdentity(first, 0), "is not a reader")
	checkError("removed and added again", update(2).CheckIdentity(first, 0), "replaced by generation 2")

	second := readIdentity("reader-2")
	replaced := update(2, "reader-2")
	testutil.Must(RotateInternalTLS(directory, RenewCertificates))
	third := readIdentity("reader-2")
	checkError("replaced at the same address", replaced.CheckIdentity(second, 0), "replaced by generation 3")
	checkError("the renewed replacement", replaced.CheckIdentity(third, 3), "<nil>")
	checkError("the replacement at a peer with an old file", original.CheckIdentity(third, 0), "<nil>")
	checkError("its predecessor at that peer", original.CheckIdentity(second, 3), "replaced by generation 3")
	checkError("a reload of the old file", original.CheckSuccessor(replaced), "generations.reader-2 = 0: expected at least 3")

	// The first release moved a node without a generation.
	original.Readers[1].Address = "edge3.ca.example.com:7410"
	checkError("moved without a generation", original.CheckIdentity(first, 0), "replaced by the node at edge3")

	_, err := Update(loadExample(t), directory, "mirror-1")
	checkError("a mirror", err, `cannot replace "mirror-1"`)
}

func TestUpdateRepairsAClusterThatIsNowRejected(t *testing.T) {
	unsafe := loadExample(t)
	unsafe.Sequencer.Replicas[1].Address = "node1.ca.example.com:7401"
	unsafe.Sequencer.Replicas[2].Address = "node1.ca.example.com:7402"
	directory := createCluster(t, unsafe)
	path := filepath.Join(directory, "sequencer-1", NodeFile)
	if _, err := config.LoadNode(path); err == nil {
		t.Fatal("a node accepts all replicas on one host")
	}
	testutil.Must(Update(loadExample(t), directory))
	testutil.Must(config.LoadNode(path))
}

func TestLogKeepsEveryURLThatCertificatesName(t *testing.T) {
	directory := createCluster(t, loadExample(t))
	trust := testutil.Must(verify.LoadTrust(filepath.Join(directory, TrustFile)))
	const first, second, third = "http://log.example.com", "http://second.example.com", "http://third.example.com"
	for _, step := range []struct {
		log      config.Log
		expected string
	}{
		{config.Log{URL: second}, "earlier certificates name"},
		{config.Log{URL: second, FormerURLs: []string{first}}, "<nil>"},
		{config.Log{URL: third, FormerURLs: []string{first}}, second},
		{config.Log{URL: first, FormerURLs: []string{second}}, "<nil>"},
	} {
		cluster := loadExample(t)
		cluster.Log = step.log
		if _, err := Update(cluster, directory); !strings.Contains(fmt.Sprint(err), step.expected) {
			t.Errorf("%+v: the error is %v, expected %q", step.log, err, step.expected)
		}
	}
	edited := loadExample(t)
	edited.Log.URL = second
	if err := edited.CheckTrust(trust); err == nil {
		t.Error("a node would start with a log.url that was edited by hand")
	}
}

func TestUpdateRejectsSwappedReplicas(t *testing.T) {
	directory, cluster := createCluster(t, loadExample(t)), loadExample(t)
	cluster.Sequencer.Replicas, cluster.Shards[0].Replicas = cluster.Shards[0].Replicas, cluster.Sequencer.Replicas
	if _, err := Update(cluster, directory); !strings.Contains(fmt.Sprint(err), "which belonged to sequencer-1") {
		t.Errorf("the error is %v, expected one that names the earlier node of the address", err)
	}
}

func TestPublishedQuorumGrowsWithTheMirrors(t *testing.T) {
	cluster := loadExample(t)
	p := testutil.Must(openProvisioner(createCluster(t, cluster)))
	p.cluster.Mirrors = append(p.cluster.Mirrors, cluster.Mirrors[:2]...)
	testutil.RequireNoError(t, p.updateTrust())
	if len(p.trust.Cosigners) != 7 || p.trust.Quorum != 4 {
		t.Errorf("the policy is %d of %d, expected 4 of 7", p.trust.Quorum, len(p.trust.Cosigners))
	}
}

func TestUpdateRejectsTheRemovalOfAFrontendThatIsNotLast(t *testing.T) {
	directory, cluster := createCluster(t, loadExample(t)), loadExample(t)
	cluster.Frontends = cluster.Frontends[1:]
	if _, err := Update(cluster, directory); !strings.Contains(fmt.Sprint(err), "which belonged to frontend-2") {
		t.Errorf("the error is %v, expected one that names the earlier node of the address", err)
	}
}

func TestChangedHostRenewsOnlyGeneratedPublicCertificates(t *testing.T) {
	directory, cluster := createCluster(t, loadExample(t)), loadExample(t)
	own := testutil.Must(os.ReadFile(filepath.Join(directory, "frontend-2", internalCertificateFile)))
	testutil.RequireNoError(t, os.WriteFile(filepath.Join(directory, "frontend-2", publicCertificateFile), own, 0o644))
	cluster.ACME.URL = "https://renamed.example.com"
	changed := testutil.Must(Update(cluster, directory))
	if !slices.Contains(changed, filepath.Join("frontend-1", publicCertificateFile)) || slices.Contains(changed, filepath.Join("frontend-2", publicKeyFile)) {
		t.Errorf("the update changed %q, expected the public certificate of only frontend-1", changed)
	}
}

func TestUpdateLeavesTheSequencerThePublishedPolicy(t *testing.T) {
	cluster := loadExample(t)
	p := testutil.Must(openProvisioner(createCluster(t, cluster)))
	p.cluster.Mirrors = p.cluster.Mirrors[1:]
	testutil.RequireNoError(t, p.updateTrust())
	changed := testutil.Must(p.write())
	if !slices.Contains(changed, TrustFile) || slices.Contains(changed, filepath.Join("sequencer-1", TrustFile)) {
		t.Errorf("the update changed %q, expected %s but not the sequencer's copy", changed, TrustFile)
	}
}

func TestUpdateRejectsAStandbyShardThatStoresAccounts(t *testing.T) {
	directory, cluster := createCluster(t, loadExampleWithTwoShards(t)), loadExampleWithTwoShards(t)
	cluster.Shards[1].Standby = true
	testutil.RequireNoError(t, cluster.Check())
	if _, err := Update(cluster, directory); !strings.Contains(fmt.Sprint(err), "ca.account_shard_count = 2") {
		t.Errorf("the error is %v, expected one that names ca.account_shard_count", err)
	}
	_, err := Update(loadExampleWithTwoShards(t), directory)
	testutil.RequireNoError(t, err)
}

func loadExampleWithTwoShards(t *testing.T) *config.Cluster {
	cluster := loadExample(t)
	replicas := slices.Clone(cluster.Shards[0].Replicas)
	for index := range replicas {
		replicas[index].Address = fmt.Sprintf("192.0.2.%d:7000", index+1)
	}
	cluster.Shards = append(cluster.Shards, config.Shard{Replicas: replicas})
	return cluster
}

func TestGeneratedCertificateOfAReaderKeepsItsFormerHosts(t *testing.T) {
	cluster := loadExample(t)
	cluster.Log.URL = "https://old.example.com"
	directory := createCluster(t, cluster)
	cluster = loadExample(t)
	cluster.Log.URL, cluster.Log.FormerURLs = "https://new.example.com", []string{"https://old.example.com"}
	testutil.Must(Update(cluster, directory))
	pair := testutil.Must(secretfile.ReadKeyPair(filepath.Join(directory, "reader-1", publicCertificateFile), filepath.Join(directory, "reader-1", publicKeyFile)))
	for _, host := range []string{"old.example.com", "new.example.com"} {
		testutil.RequireNoError(t, pair.Leaf.VerifyHostname(host))
	}
}

func TestChangeToHTTPSKeepsASuppliedKey(t *testing.T) {
	directory, cluster := createCluster(t, loadExample(t)), loadExample(t)
	for source, target := range map[string]string{internalCertificateFile: publicCertificateFile, internalKeyFile: publicKeyFile} {
		testutil.RequireNoError(t, os.Link(filepath.Join(directory, "frontend-1", source), filepath.Join(directory, "mirror-1", target)))
	}
	cluster.Mirrors[0].URL, cluster.Mirrors[1].URL = "https://first.example.net", "https://second.example.net"
	cluster.Mirrors[2].URL = "https://third.example.net"
	loneKeyPath := filepath.Join("mirror-3", publicKeyFile)
	testutil.RequireNoError(t, os.Link(filepath.Join(directory, "frontend-1", internalKeyFile), filepath.Join(directory, loneKeyPath)))
	changed := testutil.Must(Update(cluster, directory))
	if slices.Contains(changed, filepath.Join("mirror-1", publicKeyFile)) || slices.Contains(changed, loneKeyPath) || !slices.Contains(changed, filepath.Join("mirror-2", publicKeyFile)) {
		t.Errorf("the update changed %q, expected the public key of only mirror-2", changed)
	}
}

func TestUpdateRejectsAKeyFileForAnExistingKey(t *testing.T) {
	directory, cluster := createCluster(t, loadExample(t)), loadExample(t)
	cluster.CA.KeyFile = "/root/ca.key"
	if _, err := Update(cluster, directory); err == nil || !strings.Contains(err.Error(), "ca.key_file") {
		t.Errorf("the error is %v, expected one about ca.key_file", err)
	}
}

func TestUpdateRejectsAnotherDataRoot(t *testing.T) {
	directory, cluster := createCluster(t, loadExample(t)), loadExample(t)
	cluster.DataRoot = "/srv/mtca"
	if _, err := Update(cluster, directory); !strings.Contains(fmt.Sprint(err), "data_root") {
		t.Errorf("the error is %v, expected one that names data_root", err)
	}
}
