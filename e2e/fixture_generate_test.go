//go:build fixture

package e2e

import (
	"crypto/x509"
	"encoding/json/v2"
	"errors"
	"flag"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/klauspost/compress/zstd"

	"heliotrope.example/mtca/internal/testcluster"
	"heliotrope.example/mtca/internal/testutil"
	"heliotrope.example/mtca/internal/tilestore"
	"heliotrope.example/mtca/internal/tilestore/storetest"
	"heliotrope.example/mtca/mtc"
)

var fixtureName = flag.String("fixture", "", "name of the fixture that TestGenerateFixture writes")

// TestGenerateFixture is `make fixture`.
func TestGenerateFixture(t *testing.T) {
	path := strings.Replace(fixturePattern, "*", *fixtureName, 1)
	if _, err := os.Stat(path); *fixtureName == "" || !errors.Is(err, fs.ErrNotExist) {
		t.Fatalf("FIXTURE is %q, expected a name that no fixture has yet, such as v4", *fixtureName)
	}
	// The records of the first account are in Pebble's tables after the graceful restart. Those of the second are only
	// commands in the Raft logs, because the nodes are killed.
	cluster := startFixtureCluster(t)
	contents := fixtureContents{Accounts: []fixtureAccount{createFixtureAccount(t, cluster, "flushed.test")}}
	contents.Queries = makeOperatorChanges(t, cluster, "flushed.test")
	contents.FlushedRoot = cluster.WaitUntilLogged(nil).Root
	cluster.Restart()
	contents.Accounts = append(contents.Accounts, createFixtureAccount(t, cluster, "replayed.test"))
	contents.Queries = append(contents.Queries, makeOperatorChanges(t, cluster, "replayed.test")...)
	contents.Checkpoint = cluster.WaitUntilLogged(nil)
	testutil.RequireNoError(t, os.MkdirAll(getClientStatePath(path), 0o755))
	updateClientState(cluster, getClientStatePath(path))
	cluster.KillNodes(cluster.ListNames()...)
	cluster.Child.Stop()

	// Two sealed segments, and a tail with a full and a partial tile.
	const segmentHeight = tilestore.TileHeight + 1
	entries := storetest.NewEntries(t, 2<<segmentHeight+mtc.TileWidth+3)
	options := tilestore.Options{FS: vfs.Default, Directory: filepath.Join(cluster.Directory, fixtureStoreDirectory), SegmentHeight: segmentHeight}
	storetest.Create(t, options, entries)
	contents.SealedStoreRoot = mtc.HashLeaves(tilestore.HashEntries(entries))
	writeFixture(t, path, cluster.Directory, contents)
}

// createFixtureAccount returns once a landmark covers the account's certificates and a reader knows of the revocation.
func createFixtureAccount(t *testing.T, cluster *testcluster.Cluster, domain string) fixtureAccount {
	subscriber, key := cluster.NewSubscriber(t), generateKey(t)
	registerAccount(t, subscriber, key)
	getPath := func(url string) string { return strings.TrimPrefix(url, getACMEOrigin(cluster)) }
	encodedKey, err := x509.MarshalECPrivateKey(key)
	testutil.RequireNoError(t, err)
	unfinished, err := subscriber.PrepareOrder(t.Context(), "unfinished."+domain)
	testutil.RequireNoError(t, err)
	account := fixtureAccount{Key: encodedKey, Path: getPath(subscriber.Account.URL), UnfinishedOrderPath: getPath(unfinished.URL)}
	for _, label := range []string{"valid", "revoked", "incident"} {
		name := label + "." + domain
		issued := obtainCertificate(t, subscriber, name)
		certificate := fixtureCertificate{name, getPath(issued.Order.URL), issued.Serial, issued.LeafHash, issued.SubtreeHash, label != "valid"}
		switch label {
		case "revoked":
			runSequencerCommand(cluster, "revoke", "--serial", formatSerial(issued), "--reason", "keyCompromise")
		case "incident":
			for _, step := range []string{"create --domain " + name, "revoke --all --before-renewal --yes"} {
				fixtureQuery{Node: "sequencer-1", Arguments: "incident " + step + " --name " + domain}.check(t, cluster)
			}
		}
		testutil.WaitUntil(t, testcluster.Timeout, func() error { return checkStoredCertificate(cluster, certificate) })
		account.Certificates = append(account.Certificates, certificate)
	}
	return account
}

// makeOperatorChanges stores rules and a suspension. It returns the queries for them, and for the incident and audit records of createFixtureAccount.
func makeOperatorChanges(t *testing.T, cluster *testcluster.Cluster, domain string) []fixtureQuery {
	suspendedID := filepath.Base(cluster.NewSubscriber(t).Account.URL)
	for _, change := range []string{
		"set-limit --limit certificates_per_domain --count 4711 --subject " + domain, "block --name blocked." + domain, "suspend-account --account " + suspendedID,
	} {
		fixtureQuery{Node: "frontend-1", Arguments: change}.check(t, cluster)
	}
	queries := []fixtureQuery{
		{"frontend-1", "list-rules", []string{"4711", "blocked." + domain}},
		{"sequencer-1", "incident list", []string{domain}},
		{"frontend-1", "audit --name valid." + domain, []string{"valid." + domain}},
		{"frontend-1", "audit --account " + suspendedID, []string{"suspend"}},
	}
	for _, query := range queries {
		query.check(t, cluster)
	}
	return queries
}

func writeFixture(t *testing.T, path, directory string, contents fixtureContents) {
	text, err := json.Marshal(contents)
	testutil.RequireNoError(t, err)
	testutil.RequireNoError(t, os.WriteFile(filepath.Join(directory, fixtureContentsFile), text, 0o644))
	tarPath := filepath.Join(t.TempDir(), "fixture.tar")
	runProgram(t, directory, "tar", "--create", "--file", tarPath, "--owner=0", "--group=0", "--numeric-owner",
		"--exclude=internal*", "--exclude=public.*", "--exclude=tls-root.*", "--exclude=admin.token",
		"--exclude=node.log", "--exclude=dev.log", ".")
	encoder, err := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedBestCompression))
	testutil.RequireNoError(t, err)
	testutil.RequireNoError(t, os.MkdirAll(filepath.Dir(path), 0o755))
	testutil.RequireNoError(t, os.WriteFile(path, encoder.EncodeAll([]byte(readText(t, tarPath)), nil), 0o644))
}
