package provision

import (
	"bytes"
	"errors"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"heliotrope.example/mtca/internal/config"
	"heliotrope.example/mtca/internal/secretfile"
	"heliotrope.example/mtca/internal/testutil"
	"heliotrope.example/mtca/mtc"
	"heliotrope.example/mtca/verify"
)

func loadExample(t *testing.T) *config.Cluster {
	t.Helper()
	cluster, err := config.LoadCluster("../../deploy/cluster.toml")
	if err != nil {
		t.Fatal(err)
	}
	return cluster
}

func createCluster(t *testing.T, cluster *config.Cluster) (directory string) {
	t.Helper()
	directory = filepath.Join(t.TempDir(), "ca")
	if _, err := Create(cluster, directory); err != nil {
		t.Fatal(err)
	}
	return directory
}

func TestSecretsArePrivateAndOnlySequencersStoreTheCAKey(t *testing.T) {
	directory := createCluster(t, loadExample(t))
	files := testutil.ReadTree(t, directory)
	var keyOwners []string
	for path, content := range files {
		info, err := os.Stat(filepath.Join(directory, path))
		if err != nil {
			t.Fatal(err)
		}
		if isSecret := strings.Contains(content, "PRIVATE KEY") || strings.HasSuffix(path, ".token") || strings.HasSuffix(path, ".key"); isSecret && info.Mode() != 0o600 {
			t.Errorf("%s has mode %v, expected 0600", path, info.Mode())
		}
		if strings.Contains(content, files["sequencer-1/signing.key"]) {
			keyOwners = append(keyOwners, filepath.Dir(path))
		}
	}
	if slices.Sort(keyOwners); !slices.Equal(keyOwners, []string{"sequencer-1", "sequencer-2", "sequencer-3", "sequencer-4", "sequencer-5"}) {
		t.Errorf("the CA key is in %q, expected it on the sequencers only", keyOwners)
	}
}

func TestNodeDirectoriesAreSelfContained(t *testing.T) {
	cluster := loadExample(t)
	directory := createCluster(t, cluster)
	for _, member := range cluster.ListMembers() {
		moved := filepath.Join(t.TempDir(), "node")
		if err := os.Rename(filepath.Join(directory, member.Name), moved); err != nil {
			t.Fatal(err)
		}
		node, err := config.LoadNode(filepath.Join(moved, NodeFile))
		if err != nil {
			t.Fatal(err)
		}
		if !strings.HasPrefix(node.Listen.Status, "127.0.0.1:") {
			t.Errorf("%s serves its status on %s, expected loopback", member.Name, node.Listen.Status)
		}
		if member.Role == config.RoleMirror {
			continue
		}
		pair, err := secretfile.ReadKeyPair(node.Files.InternalCertificate, node.Files.InternalKey)
		if err != nil {
			t.Fatal(err)
		}
		if units := pair.Leaf.Subject.OrganizationalUnit; !slices.Equal(units, []string{string(member.Role)}) || pair.Leaf.VerifyHostname(member.GetHost()) != nil {
			t.Errorf("the certificate of %s is for the role %q on %q", member.Name, units, pair.Leaf.DNSNames)
		}
	}
}

func TestExternalMirrorIsTrustedButGetsNoDirectory(t *testing.T) {
	key, err := mtc.GenerateKey(mtc.SchemeMLDSA44)
	if err != nil {
		t.Fatal(err)
	}
	cluster := loadExample(t)
	external := &cluster.Mirrors[2]
	external.PublicListen = ""
	if external.PublicKey, err = config.NewPublicKey(key.Public()); err != nil {
		t.Fatal(err)
	}
	directory := createCluster(t, cluster)
	if _, err := os.Stat(filepath.Join(directory, "mirror-3")); !errors.Is(err, fs.ErrNotExist) {
		t.Errorf("the directory of the external mirror: %v, expected none", err)
	}
	trust, err := verify.LoadTrust(filepath.Join(directory, TrustFile))
	if err != nil {
		t.Fatal(err)
	}
	if cosigner := trust.Cosigners[2]; !bytes.Equal(cosigner.PublicKey, external.PublicKey.DER()) || cosigner.URL != external.URL {
		t.Errorf("the third cosigner is %s at %s, expected the external mirror", cosigner.ID, cosigner.URL)
	}
}

func TestRejectedChangeWritesNothing(t *testing.T) {
	directory := createCluster(t, loadExample(t))
	if _, err := RotateInternalTLS(directory, AddRoot); err != nil {
		t.Fatal(err)
	}
	update := func(edit func(*config.Cluster)) func() ([]string, error) {
		cluster := loadExample(t)
		edit(cluster)
		return func() ([]string, error) { return Update(cluster, directory) }
	}
	before := testutil.ReadTree(t, directory)
	for expected, change := range map[string]func() ([]string, error){
		"already exists":          func() ([]string, error) { return Create(loadExample(t), directory) },
		"run the step renew":      func() ([]string, error) { return RotateInternalTLS(directory, RetireRoots) },
		"standby = true":          update(func(c *config.Cluster) { c.Shards = append(c.Shards, config.Shard{}) }),
		"ca.signature_scheme":     update(func(c *config.Cluster) { c.CA.SignatureScheme = mtc.SchemeEd25519Padded }),
		"relying parties trust":   update(func(c *config.Cluster) { c.Mirrors[0].ID.TrustAnchorID = c.CA.ID.Child(9) }),
		"relying parties require": update(func(c *config.Cluster) { c.CA.MirrorQuorum, c.Mirrors = 2, c.Mirrors[:3] }),
	} {
		if _, err := change(); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("the error is %v, expected it to contain %q", err, expected)
		}
		if !maps.Equal(testutil.ReadTree(t, directory), before) {
			t.Fatalf("the change that was rejected with %q modified the directory", expected)
		}
	}
}

func TestNewMirrorDoesNotReplaceTheKeyOfARemovedOne(t *testing.T) {
	directory := createCluster(t, loadExample(t))
	planReplacement := func(arc uint64) *config.Cluster {
		cluster, changeTime := loadExample(t), time.Now().Add(time.Hour)
		added := config.Mirror{ID: config.ID{TrustAnchorID: cluster.Mirrors[0].ID.Child(arc)}, URL: "http://new.example", PublicListen: ":80", From: changeTime}
		cluster.Mirrors[0].Until, cluster.Mirrors = changeTime, append(cluster.Mirrors, added)
		return cluster
	}
	testutil.Must(Update(planReplacement(1), directory))
	testutil.Must(Update(loadExample(t), directory))

	before := testutil.ReadTree(t, directory)
	if _, err := Update(planReplacement(2), directory); err == nil || !strings.Contains(err.Error(), "mirror-6/signing.key already exists") {
		t.Errorf("the error is %v, expected one about the existing key", err)
	}
	if !maps.Equal(testutil.ReadTree(t, directory), before) {
		t.Error("the update modified the directory")
	}
}

func TestMirrorCannotTakeAnIDOfTheCA(t *testing.T) {
	cluster := loadExample(t)
	ca := config.MirroredCA{CertificateFile: filepath.Join(createCluster(t, cluster), CACertificateFile), URLs: []string{cluster.Log.URL}}
	_, err := CreateMirror(t.TempDir(), cluster.CA.ID.TrustAnchorID, "", config.Listen{Public: ":80", Status: ":81"}, ca)
	if err == nil || !strings.Contains(err.Error(), "in the arc of CA 32473.1") {
		t.Errorf("the error is %v, expected one about the CA's arc", err)
	}
}

func TestUpdateChangesOnlyWhatMoved(t *testing.T) {
	directory := createCluster(t, loadExample(t))
	if changed, err := Update(loadExample(t), directory); err != nil || len(changed) > 0 {
		t.Fatalf("an unchanged cluster file changed %q with the error %v", changed, err)
	}
	cluster := loadExample(t)
	cluster.Sequencer.Replicas[1].Address = "node9.ca.example.com:7500"
	changed, err := Update(cluster, directory)
	if err != nil {
		t.Fatal(err)
	}
	changed = slices.DeleteFunc(changed, func(path string) bool { return filepath.Base(path) == clusterFile })
	if expected := []string{"sequencer-2/internal.key", "sequencer-2/internal.pem", "sequencer-2/node.toml"}; !slices.Equal(changed, expected) {
		t.Errorf("beside the cluster files, %q changed, expected %q", changed, expected)
	}
}

func TestUpdateKeepsEditsOfNodeFiles(t *testing.T) {
	directory := createCluster(t, loadExample(t))
	path := filepath.Join(directory, "mirror-1", NodeFile)
	edited := testutil.Must(config.LoadNode(path))
	edited.DataDirectory = "/srv/mirror"
	edited.Mirror.CAs = append(edited.Mirror.CAs, config.MirroredCA{CertificateFile: "/etc/other.pem", URLs: []string{"http://other.test"}})
	testutil.RequireNoError(t, os.WriteFile(path, testutil.Must(edited.Marshal()), 0o600))

	cluster := loadExample(t)
	cluster.Storage.RetentionDays, cluster.Log.FallbackURLs = 100, []string{"http://reader.test"}
	_, err := Update(cluster, directory)
	testutil.RequireNoError(t, err)
	edited.Storage.RetentionDays, edited.Mirror.CAs[0].URLs = 100, []string{cluster.Log.URL, "http://reader.test"}
	if actual, expected := testutil.Must(os.ReadFile(path)), testutil.Must(edited.Marshal()); string(actual) != string(expected) {
		t.Errorf("the node file is\n%s\nexpected\n%s", actual, expected)
	}
}

func TestUpdateRemovesARetiredMirrorFromThePeers(t *testing.T) {
	loadCluster := func(changeTime time.Time) *config.Cluster {
		cluster := loadExample(t)
		added := config.Mirror{ID: config.ID{TrustAnchorID: cluster.Mirrors[0].ID.Child(1)}, URL: "http://new.example", PublicListen: ":80", From: changeTime}
		cluster.Mirrors[0].Until, cluster.Mirrors = changeTime, append(cluster.Mirrors, added)
		return cluster
	}
	synctest.Test(t, func(t *testing.T) {
		directory, changeTime := createCluster(t, loadExample(t)), time.Now().Add(time.Hour)
		for _, expectedCount := range []int{5, 5, 4} {
			testutil.Must(Update(loadCluster(changeTime), directory))
			node := testutil.Must(config.MergeNodeFile(filepath.Join(directory, "mirror-2", NodeFile), nil, nil, nil))
			if peers := node.Mirror.CAs[0].PeerURLs; len(peers) != expectedCount {
				t.Errorf("%v after the change the peers are %q, expected %d", time.Since(changeTime), peers, expectedCount)
			}
			time.Sleep(20 * 24 * time.Hour)
		}
	})
}
