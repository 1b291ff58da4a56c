package e2e

import (
	"crypto/ecdsa"
	"crypto/x509"
	"encoding/json/v2"
	"errors"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/klauspost/compress/zstd"

	"heliotrope.example/mtca/internal/acme"
	"heliotrope.example/mtca/internal/acmeclient"
	"heliotrope.example/mtca/internal/config"
	"heliotrope.example/mtca/internal/provision"
	"heliotrope.example/mtca/internal/testcluster"
	"heliotrope.example/mtca/internal/testutil"
	"heliotrope.example/mtca/internal/tilestore"
	"heliotrope.example/mtca/logclient"
	"heliotrope.example/mtca/mtc"
)

// A fixture is the directory of a stopped `mtca dev`, without TLS keys, and with two more members.
const (
	fixturePattern = "testdata/fixtures/*.tar.zst"
	// fixtureContentsFile is a fixtureContents in JSON.
	fixtureContentsFile = "contents.json"
	// fixtureStoreDirectory is a tile store with sealed segments, which the cluster's log is too short to have.
	fixtureStoreDirectory = "sealed-store"
)

// fixtureContents is what clients received from the cluster. URLs omit their origin, whose port varies.
type fixtureContents struct {
	Checkpoint mtc.Checkpoint
	// FlushedRoot is the root at the last graceful stop. A sequencer replica has the later entries in its Raft log.
	FlushedRoot     mtc.Hash
	SealedStoreRoot mtc.Hash
	Accounts        []fixtureAccount
	Queries         []fixtureQuery
}

// fixtureQuery is an admin command that prints stored state.
type fixtureQuery struct {
	Node, Arguments string
	Expected        []string // parts of the output
}

func (q fixtureQuery) check(t *testing.T, cluster *testcluster.Cluster) {
	output := cluster.RunCommand(append(strings.Fields("admin "+q.Arguments), "--config", cluster.GetNode(q.Node).ConfigFile)...)
	for _, expected := range q.Expected {
		if !strings.Contains(output, expected) {
			t.Errorf("the output of %s does not contain %q:\n%s", q.Arguments, expected, output)
		}
	}
}

type fixtureAccount struct {
	Key          []byte // SEC 1
	Path         string
	Certificates []fixtureCertificate
	// UnfinishedOrderPath names an order that was validated, but not finalized.
	UnfinishedOrderPath string
}

type fixtureCertificate struct {
	Name, OrderPath       string
	Serial                mtc.Serial
	LeafHash, SubtreeHash mtc.Hash
	Revoked               bool
}

func startFixtureCluster(t *testing.T) *testcluster.Cluster {
	return testcluster.Start(t, "--shards", "1", "--frontends", "1", "--landmark-interval", "1s")
}

func getACMEOrigin(cluster *testcluster.Cluster) string {
	return strings.TrimSuffix(cluster.ACMEDirectory, "/directory")
}

// TestFixturesOpen starts the data directories that earlier versions wrote. It checks only what holds at any date
// before the stored CA certificate expires.
func TestFixturesOpen(t *testing.T) {
	t.Parallel()
	paths, _ := filepath.Glob(fixturePattern)
	if len(paths) == 0 {
		t.Fatalf("no file matches %s", fixturePattern)
	}
	for _, path := range paths {
		t.Run(filepath.Base(path), func(t *testing.T) {
			cluster := startFixtureCluster(t) // This creates TLS certificates that are valid today.
			contents := installFixture(t, cluster, path)
			checkSealedStore(t, filepath.Join(cluster.Directory, fixtureStoreDirectory), contents.SealedStoreRoot)
			// A running node would silently fetch from its peers what it cannot read.
			storedRoots := map[config.Role]string{
				config.RoleSequencer: contents.FlushedRoot.String(),
				config.RoleReader:    contents.Checkpoint.Root.String(), config.RoleMirror: contents.Checkpoint.Root.String(),
			}
			for _, node := range cluster.Nodes {
				if _, err := os.Stat(node.ConfigFile); err == nil || node.Role != config.RoleWALArchive {
					requireStorageCheck(t, cluster, node.Name, true, storedRoots[node.Role])
				}
			}
			checkFixtureContents(t, cluster, path, contents)
		})
	}
}

// TestFixturesReturnFromTheirArchives starts each fixture that has a WAL archive without the disks of its groups.
func TestFixturesReturnFromTheirArchives(t *testing.T) {
	t.Parallel()
	const releaseCountWithoutArchive = 2
	for _, path := range testutil.Must(filepath.Glob(fixturePattern))[releaseCountWithoutArchive:] {
		t.Run(filepath.Base(path), func(t *testing.T) {
			cluster := startFixtureCluster(t)
			contents := installFixture(t, cluster, path)
			for _, name := range cluster.ListNames(config.RoleSequencer, config.RoleShard) {
				testutil.RequireNoError(t, os.RemoveAll(cluster.GetNode(name).DataDirectory))
			}
			checkFixtureContents(t, cluster, path, contents)
		})
	}
}

// checkFixtureContents starts cluster, which has the fixture at path.
func checkFixtureContents(t *testing.T, cluster *testcluster.Cluster, path string, contents fixtureContents) {
	cluster.Restart()
	if actual := cluster.WaitUntilLogged(nil); actual != contents.Checkpoint {
		t.Fatalf("the checkpoint is %v, expected %v", actual, contents.Checkpoint)
	}
	var subscriber *testcluster.Subscriber
	for _, account := range contents.Accounts {
		subscriber = checkStoredAccount(t, cluster, account)
	}
	for _, query := range contents.Queries {
		query.check(t, cluster)
	}
	checkLogContinues(t, cluster, subscriber, contents.Checkpoint)
	checkClientsContinue(t, cluster, path, contents.Checkpoint)
}

// installFixture stops cluster, and replaces its data, configuration and signing keys with those in the archive at path.
func installFixture(t *testing.T, cluster *testcluster.Cluster, path string) (contents fixtureContents) {
	cluster.Child.Stop()
	for _, node := range cluster.Nodes {
		testutil.RequireNoError(t, os.RemoveAll(node.DataDirectory))
	}
	archive, err := zstd.NewReader(strings.NewReader(readText(t, path)))
	testutil.RequireNoError(t, err)
	defer archive.Close()
	command := exec.CommandContext(t.Context(), "tar", "--extract", "--touch", "--file=-", "--directory", cluster.Directory)
	command.Stdin = archive
	if output, err := command.CombinedOutput(); err != nil {
		t.Fatalf("extracting %s: %v\n%s", path, err, output)
	}
	// The first two releases had no WAL archive, so mtca dev must add the node and the keys.
	if !strings.Contains(readText(t, filepath.Join(cluster.Directory, provision.RecordFile)), "wal_archives") {
		for _, path := range append(testutil.Must(filepath.Glob(cluster.Directory+"/*/wal-archive.key")), filepath.Join(cluster.Directory, archiveNodeName)) {
			testutil.RequireNoError(t, os.RemoveAll(path))
		}
	}
	testutil.RequireNoError(t, json.Unmarshal([]byte(readText(t, filepath.Join(cluster.Directory, fixtureContentsFile))), &contents))
	return contents
}

func checkSealedStore(t *testing.T, directory string, expectedRoot mtc.Hash) {
	store, err := tilestore.Open(tilestore.Options{FS: vfs.Default, Directory: directory})
	testutil.RequireNoError(t, err)
	defer store.Close()
	corrupted, checkErr := store.Check(t.Context(), func(uint64) {})
	entries, readErr := store.ReadEntries(0, store.Size())
	testutil.RequireNoError(t, errors.Join(checkErr, readErr))
	if root := mtc.HashLeaves(tilestore.HashEntries(entries)); root != expectedRoot || len(corrupted) > 0 {
		t.Errorf("the sealed store has root %v and the damaged segments %v, expected root %v", root, corrupted, expectedRoot)
	}
}

// checkStoredAccount finds an account by its key, reads its orders and certificates, and returns its subscriber.
func checkStoredAccount(t *testing.T, cluster *testcluster.Cluster, account fixtureAccount) *testcluster.Subscriber {
	key, err := x509.ParseECPrivateKey(account.Key)
	testutil.RequireNoError(t, err)
	subscriber, origin := cluster.NewSubscriber(t), getACMEOrigin(cluster)
	if registerAccount(t, subscriber, key); subscriber.Account.URL != origin+account.Path {
		t.Fatalf("the key belongs to the account %s, expected %s", subscriber.Account.URL, account.Path)
	}
	fetchOrder := func(path string) (order acme.Order) {
		_, err := subscriber.Client.Post(t.Context(), subscriber.Account, origin+path, nil, &order)
		testutil.RequireNoError(t, err)
		for _, url := range order.Authorizations {
			var authorization acme.Authorization
			_, err := subscriber.Client.Post(t.Context(), subscriber.Account, url, nil, &authorization)
			if testutil.RequireNoError(t, err); authorization.Status != acme.StatusValid && authorization.Status != acme.StatusExpired {
				t.Errorf("the authorization %s is %s, expected valid or expired", url, authorization.Status)
			}
		}
		return order
	}
	if order := fetchOrder(account.UnfinishedOrderPath); order.Status != acme.StatusReady && order.Status != acme.StatusInvalid {
		t.Errorf("the unfinished order is %s, expected ready or, after its expiry, invalid", order.Status)
	}
	for _, certificate := range account.Certificates {
		if order := fetchOrder(certificate.OrderPath); order.Status != acme.StatusValid || order.Identifiers[0].Value != certificate.Name {
			t.Errorf("the order of %s is %+v, expected a valid one", certificate.Name, order)
		}
		serial := fmt.Sprintf("%x", uint64(certificate.Serial))
		evidence := cluster.RunCommand("admin", "evidence", "--config", cluster.GetNode("frontend-1").ConfigFile, "--serial", serial)
		for _, expected := range []string{account.Path, certificate.OrderPath, certificate.LeafHash.String(), "_acme-challenge." + certificate.Name} {
			if !strings.Contains(evidence, expected) {
				t.Errorf("the issuance record of %s lacks %q:\n%s", certificate.Name, expected, evidence)
			}
		}
		testutil.RequireNoError(t, checkStoredCertificate(cluster, certificate))
	}
	return subscriber
}

func registerAccount(t *testing.T, subscriber *testcluster.Subscriber, key *ecdsa.PrivateKey) {
	var err error
	subscriber.Account, err = acmeclient.NewAccount(key)
	testutil.RequireNoError(t, err)
	_, err = subscriber.Client.Register(t.Context(), subscriber.Account, acme.AccountRequest{TermsOfServiceAgreed: true})
	testutil.RequireNoError(t, err)
}

// checkStoredCertificate checks the entry, batch record, landmark and revocation of a certificate. It uses the look-up
// of the status page, because ACME and the CRLs omit expired certificates.
func checkStoredCertificate(cluster *testcluster.Cluster, expected fixtureCertificate) error {
	response, err := http.Post(cluster.StatusPageURL+"api/lookup", "text/plain", strings.NewReader(fmt.Sprintf("%x", uint64(expected.Serial))))
	if err != nil {
		return err
	}
	defer response.Body.Close()
	var result struct {
		State  string
		Proofs []struct {
			Path      []struct{ Hash mtc.Hash }
			Cosigners []string
		}
	}
	if err := json.UnmarshalRead(response.Body, &result, json.MatchCaseInsensitiveNames(true)); err != nil {
		return fmt.Errorf("look-up of %s: %s: %w", expected.Name, response.Status, err)
	}
	if proofs := result.Proofs; len(proofs) != 2 || proofs[0].Path[0].Hash != expected.SubtreeHash ||
		len(proofs[0].Cosigners) <= cluster.MirrorQuorum || (result.State == "revoked") != expected.Revoked {
		return fmt.Errorf("the look-up gives %+v, expected both proofs of %+v", result, expected)
	}
	return nil
}

// checkLogContinues issues one more certificate, whose checkpoint must extend stored.
func checkLogContinues(t *testing.T, cluster *testcluster.Cluster, subscriber *testcluster.Subscriber, stored mtc.Checkpoint) {
	obtainCertificate(t, subscriber, "after-upgrade.test")
	var current mtc.Checkpoint
	testutil.WaitUntil(t, testcluster.Timeout, func() error {
		if current = cluster.WaitUntilLogged(nil); current.Size != stored.Size+1 {
			return fmt.Errorf("the log has %d entries, expected %d", current.Size, stored.Size+1)
		}
		return nil
	})
	client, err := logclient.New(cluster.LogURL, nil)
	testutil.RequireNoError(t, err)
	hashes, err := client.NewTree(current).HashSubtrees(t.Context(), mtc.Subtree{End: stored.Size})
	if testutil.RequireNoError(t, err); hashes[0] != stored.Root {
		t.Errorf("the first %d entries have root %v, expected %v", stored.Size, hashes[0], stored.Root)
	}
}
