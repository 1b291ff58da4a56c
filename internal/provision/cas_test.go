package provision

import (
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

func loadWithSuccessor(t *testing.T, id string, state config.CAState) *config.Cluster {
	cluster := loadExample(t)
	cluster.CA.Successors = []config.Successor{{ID: config.ID{TrustAnchorID: testutil.Must(mtc.ParseTrustAnchorID(id))}, State: state}}
	return cluster
}

func TestFilesFollowTheStateOfEachCA(t *testing.T) {
	directory := createCluster(t, loadExample(t))
	mirrorFile := filepath.Join(directory, "mirror-1", NodeFile)
	edited := testutil.Must(config.LoadNode(mirrorFile))
	edited.Mirror.CAs[0].CertificateFile = CACertificateFile
	edited.Mirror.CAs = append(edited.Mirror.CAs, config.MirroredCA{CertificateFile: "other.pem", URLs: []string{"http://other.test"}})
	testutil.RequireNoError(t, os.WriteFile(mirrorFile, testutil.Must(edited.Marshal()), 0o600))

	retired := loadWithSuccessor(t, "32473.3", config.CAOnline)
	retired.CA.State, retired.Sequencer.LogNumber = config.CARetired, 6
	for _, step := range []struct {
		cluster                      *config.Cluster
		keyCopyCount, publishedCount int
		mirrored                     []string
	}{
		{loadWithSuccessor(t, "32473.3", config.CAReserve), 1, 2, []string{"ca.pem", "other.pem"}},
		{loadWithSuccessor(t, "32473.3", config.CAOnline), 6, 2, []string{"ca.pem", "ca-32473.3.pem", "other.pem"}},
		{retired, 6, 1, []string{"ca-32473.3.pem", "other.pem"}},
	} {
		testutil.Must(Update(step.cluster, directory))
		files := testutil.ReadTree(t, directory)
		key := files["provisioning/signing-32473.3.key"]
		keyCopyCount := len(slices.DeleteFunc(slices.Collect(maps.Values(files)), func(content string) bool { return content != key }))
		countCAs := func(path string) int {
			return len(testutil.Must(verify.ParseTrust([]byte(files[path]))).ListCertificates())
		}
		var mirrored []string
		for _, ca := range testutil.Must(config.LoadNode(mirrorFile)).Mirror.CAs {
			mirrored = append(mirrored, filepath.Base(ca.CertificateFile))
		}
		if keyCopyCount != step.keyCopyCount || countCAs(TrustFile) != step.publishedCount || countCAs("reader-1/"+TrustFile) != 2 || !slices.Equal(mirrored, step.mirrored) {
			t.Errorf("there are %d copies of the key, %d published CAs and the mirrored CAs %v; expected %d, %d and %v",
				keyCopyCount, countCAs(TrustFile), mirrored, step.keyCopyCount, step.publishedCount, step.mirrored)
		}
	}
}

func TestRefusedSuccessorWritesNothing(t *testing.T) {
	directory := createCluster(t, loadExample(t))
	before := testutil.ReadTree(t, directory)
	withKeyFile := func(path string) *config.Cluster {
		cluster := loadWithSuccessor(t, "32473.3", config.CAOnline)
		cluster.CA.Successors[0].KeyFile = path
		return cluster
	}
	for expected, cluster := range map[string]*config.Cluster{
		"a new key is a new CA":  loadWithSuccessor(t, loadExample(t).CA.ID.String(), config.CAOnline),
		"outside the arc":        loadWithSuccessor(t, "32473.2", config.CAOnline),
		`"reserve" or "retired"`: loadWithSuccessor(t, "32473.3", "offline"),
		"an absolute path":       withKeyFile("ca.key"),
		"no such file":           withKeyFile(filepath.Join(directory, "absent.key")),
		"the same ID or key":     withKeyFile(filepath.Join(directory, "sequencer-1", signingKeyFile)),
	} {
		err := cluster.Check()
		if err == nil {
			_, err = Update(cluster, directory)
		}
		if err == nil || !strings.Contains(err.Error(), expected) || !maps.Equal(testutil.ReadTree(t, directory), before) {
			t.Errorf("the error is %v, expected %q and no change", err, expected)
		}
	}
}
