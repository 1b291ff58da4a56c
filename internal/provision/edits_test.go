package provision

import (
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"heliotrope.example/mtca/internal/config"
	"heliotrope.example/mtca/internal/testutil"
	"heliotrope.example/mtca/verify"
)

func readMirrorFile(directory string) *config.Node {
	return testutil.Must(config.MergeNodeFile(filepath.Join(directory, "mirror-1", NodeFile), nil, nil, nil))
}

func editMirrorFile(t *testing.T, directory string, edit func(*config.Node)) {
	node := readMirrorFile(directory)
	edit(node)
	testutil.RequireNoError(t, os.WriteFile(filepath.Join(directory, "mirror-1", NodeFile), testutil.Must(node.Marshal()), 0o600))
}

func requireUpdateError(t *testing.T, cluster *config.Cluster, directory, expectedText string) {
	t.Helper()
	if _, err := Update(cluster, directory); !strings.Contains(fmt.Sprint(err), expectedText) {
		t.Fatalf("the error is %v, expected one with %q", err, expectedText)
	}
}

func TestUpdateKeepsThePruningLimitOfAnotherCA(t *testing.T) {
	loadPrivateCluster := func(limits map[string]uint64) *config.Cluster {
		cluster := loadExample(t)
		cluster.Policy.AllowedSuffixes, cluster.Storage.RetentionDays, cluster.Storage.SafeToPruneBefore = []string{"test"}, 35, limits
		return cluster
	}
	directory := createCluster(t, loadPrivateCluster(map[string]uint64{"32473.1": 1}))
	editMirrorFile(t, directory, func(node *config.Node) { node.Storage.SafeToPruneBefore["32473.99"] = 2 })
	testutil.Must(Update(loadPrivateCluster(nil), directory))
	if actual, expected := readMirrorFile(directory).Storage.SafeToPruneBefore, map[string]uint64{"32473.99": 2}; !maps.Equal(actual, expected) {
		t.Errorf("the limits are %v, expected %v", actual, expected)
	}
}

func TestRetirementFreezesOnlyTheRetiredCA(t *testing.T) {
	for _, test := range []struct {
		name                     string
		edit                     func(*config.MirrorSettings)
		expectedCAs, expectedErr string
	}{
		{"removed", func(m *config.MirrorSettings) { m.CAs = m.CAs[1:] }, "ca-2.pem:false", ""},
		{"renamed and moved", func(m *config.MirrorSettings) {
			m.CAs[0].CertificateFile = "../ca.pem"
			slices.Reverse(m.CAs)
		}, "ca-2.pem:false ../ca.pem:true", ""},
		{"unreadable", func(m *config.MirrorSettings) {
			m.CAs[0].CertificateFile, m.CAs[1].CertificateFile = "absent.pem", "absent-2.pem"
			slices.Reverse(m.CAs)
		}, "absent-2.pem:false absent.pem:true", ""},
		{"unreadable with another URL", func(m *config.MirrorSettings) {
			m.CAs[0].CertificateFile, m.CAs[0].URLs = "absent.pem", []string{"http://other.test"}
		}, "absent.pem:false ca-2.pem:false", "no entry for ca.pem"},
		{"two unreadable with the same URL", func(m *config.MirrorSettings) {
			m.CAs[0].CertificateFile, m.CAs[1].CertificateFile, m.CAs[1].URLs = "absent.pem", "absent-2.pem", m.CAs[0].URLs
		}, "absent.pem:false absent-2.pem:false", "no entry for ca.pem"},
		{"another CA with the same URL", func(m *config.MirrorSettings) {
			m.CAs[1].URLs = m.CAs[0].URLs
			m.CAs = m.CAs[1:]
		}, "ca-2.pem:false", ""},
	} {
		t.Run(test.name, func(t *testing.T) {
			directory, retired := createCluster(t, loadWithSecondCA(t, config.CAActive)), loadWithSecondCA(t, config.CAActive)
			editMirrorFile(t, directory, func(node *config.Node) { test.edit(node.Mirror) })
			if retired.CA.State = config.CARetired; test.expectedErr != "" {
				requireUpdateError(t, retired, directory, test.expectedErr)
			} else {
				testutil.Must(Update(retired, directory))
			}
			var cas []string
			for _, ca := range readMirrorFile(directory).Mirror.CAs {
				cas = append(cas, fmt.Sprint(ca.CertificateFile, ":", ca.Frozen))
			}
			if actual := strings.Join(cas, " "); actual != test.expectedCAs {
				t.Errorf("the mirror has the CAs %q, expected %q", actual, test.expectedCAs)
			}
		})
	}
}

func TestUpdateChangesAnEntryWhoseCertificateIsOnlyOnTheMirror(t *testing.T) {
	directory, path := createCluster(t, loadExample(t)), filepath.Join(t.TempDir(), "absent.pem")
	editMirrorFile(t, directory, func(node *config.Node) { node.Mirror.CAs[0].CertificateFile = path })
	for _, url := range []string{"http://first.test", "http://second.test"} {
		cluster := loadExample(t)
		cluster.Log.FallbackURLs = []string{url}
		testutil.Must(Update(cluster, directory))
		if cas := readMirrorFile(directory).Mirror.CAs; len(cas) != 1 || cas[0].CertificateFile != path || !slices.Contains(cas[0].URLs, url) {
			t.Errorf("the mirror has the CAs %+v, expected one with %s and %s", cas, path, url)
		}
	}
}

func TestActivationKeepsTheCertificateOfAnotherOperator(t *testing.T) {
	directory := createCluster(t, loadWithSecondCA(t, config.CAReserve))
	path := filepath.Join(directory, "mirror-1", "ca-2.pem")
	copyCertificate := func(source string) {
		testutil.RequireNoError(t, os.WriteFile(path, testutil.Must(os.ReadFile(source)), 0o600))
	}
	editMirrorFile(t, directory, func(node *config.Node) {
		node.Mirror.CAs = append(node.Mirror.CAs, config.MirroredCA{CertificateFile: "ca-2.pem", URLs: []string{"http://other.test"}})
	})
	requireUpdateError(t, loadWithSecondCA(t, config.CAActive), directory, `"ca-2.pem" for another CA`) // Only the mirror's machine has the file.
	copyCertificate(filepath.Join(createCluster(t, loadExample(t)), CACertificateFile))
	requireUpdateError(t, loadWithSecondCA(t, config.CAActive), directory, "is not the certificate of CA 32473.3")
	copyCertificate(filepath.Join(directory, "ca-2.pem"))
	testutil.Must(Update(loadWithSecondCA(t, config.CAActive), directory))
	if count := len(readMirrorFile(directory).Mirror.CAs); count != 2 {
		t.Errorf("the mirror has %d CAs, expected 2", count)
	}
}

func TestNewSequencerReplicaKeepsThePolicyOfTheOthers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		changeTime := time.Now().Add(time.Hour)
		loadCluster := func(state config.CAState) *config.Cluster {
			cluster := loadWithSecondCA(t, state)
			added := config.Mirror{ID: config.ID{TrustAnchorID: cluster.Mirrors[0].ID.Child(1)}, URL: "http://new.example", PublicListen: ":80", From: changeTime}
			cluster.Mirrors[0].Until, cluster.Mirrors = changeTime, append(cluster.Mirrors, added)
			return cluster
		}
		directory := createCluster(t, loadWithSecondCA(t, config.CAReserve))
		testutil.Must(Update(loadCluster(config.CAReserve), directory))
		time.Sleep(9 * 24 * time.Hour)
		published := loadCluster(config.CAReserve)
		testutil.Must(Update(published, directory))

		renameReplicas := func(oldSuffix, newSuffix string) {
			for _, member := range published.ListRole(config.RoleSequencer) {
				testutil.RequireNoError(t, os.Rename(filepath.Join(directory, member.Name+oldSuffix), filepath.Join(directory, member.Name+newSuffix)))
			}
		}
		renameReplicas("", ".moved")
		requireUpdateError(t, loadCluster(config.CAActive), directory, "may still require the replaced mirror")
		renameReplicas(".moved", "")

		cluster := loadCluster(config.CAActive)
		testutil.Must(Update(cluster, directory))
		for _, member := range cluster.ListRole(config.RoleSequencer) {
			trust := testutil.Must(verify.LoadTrust(filepath.Join(directory, member.Name, TrustFile)))
			if !cluster.Mirrors[0].IsTrustedBy(trust) || trust.FurtherCAs[0].IsReserve {
				t.Errorf("%s lacks the replaced mirror or the activation", member.Name)
			}
		}
	})
}

func TestUpdateRejectsTheReturnOfAShardToStandby(t *testing.T) {
	directory := createCluster(t, loadExample(t))
	loadCluster := func(isStandby bool) *config.Cluster {
		cluster := loadExampleWithTwoShards(t)
		cluster.Shards[1].Standby = isStandby
		return cluster
	}
	testutil.Must(Update(loadCluster(true), directory))
	testutil.Must(Update(loadCluster(false), directory))
	requireUpdateError(t, loadCluster(true), directory, "shards[2].standby is true, expected false")
}
