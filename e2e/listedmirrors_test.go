package e2e

import (
	"crypto/rand"
	"crypto/sha256"
	"encoding/json/v2"
	"encoding/pem"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"heliotrope.example/mtca/internal/config"
	"heliotrope.example/mtca/internal/devcluster"
	"heliotrope.example/mtca/internal/testcluster"
	"heliotrope.example/mtca/internal/testutil"
	"heliotrope.example/mtca/mtc"
)

// listEntry is a CA or a mirror in a list of cosigners.
type listEntry struct {
	id, url, state, operator string
	key                      config.PublicKey
}

func writeCosignerList(t *testing.T, settings config.Cosigners, timestamp time.Time, issuers, mirrors []listEntry) {
	var keys []byte
	describe := func(entries []listEntry) (described []any) {
		for _, entry := range entries {
			keys = append(keys, pem.EncodeToMemory(&pem.Block{Type: "PUBLIC KEY", Bytes: entry.key.DER()})...)
			described = append(described, map[string]any{
				"base_id": entry.id, "base_url": entry.url, "realm": "PUBLICLY_TRUSTED", "key_sha256": fmt.Sprintf("%x", sha256.Sum256(entry.key.DER())),
				"state_history":    []any{map[string]any{"state": entry.state}, map[string]any{"state": "CANDIDATE"}},
				"operator_history": []any{map[string]any{"name": entry.operator}},
			})
		}
		return described
	}
	writeText(t, settings.File, string(testutil.Must(json.Marshal(map[string]any{"timestamp": timestamp, "issuers": describe(issuers), "mirrors": describe(mirrors)}))))
	writeText(t, settings.KeysFile, string(keys))
}

// startOtherOperatorsMirror returns the entry of a new mirror process that accepts the CA of cluster.
func startOtherOperatorsMirror(t *testing.T, cluster *testcluster.Cluster, id string) listEntry {
	directory, address := t.TempDir(), testutil.ReserveAddress(t).String()
	cluster.RunCommand("init-mirror", "--id", id, "--ca-certificate", cluster.CACertificate, "--ca-url", strings.TrimSuffix(cluster.LogURL, "/1"),
		"--listen", address, "--status-listen", testutil.ReserveAddress(t).String(), "--out", directory)
	nodeFile := filepath.Join(directory, "node.toml")
	process := testutil.Must(devcluster.StartProcess([]string{cluster.Program, "serve", "--config", nodeFile}, filepath.Join(directory, "log")))
	t.Cleanup(func() { process.Stop(testcluster.Timeout) })
	return listEntry{id, "http://" + address, "CANDIDATE", "Other", testutil.Must(config.LoadNode(nodeFile)).Mirror.PublicKey}
}

// listFaultyMirrors returns mirrors that refuse connections, never respond, fail, and claim a checkpoint beyond the log.
func listFaultyMirrors(t *testing.T, key config.PublicKey) (entries []listEntry) {
	unresponsive := testutil.Must(net.Listen("tcp", testutil.ReserveAddress(t).String()))
	failing := httptest.NewServer(http.NotFoundHandler())
	ahead := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Content-Type", "text/x.tlog.size")
		w.WriteHeader(http.StatusConflict)
		fmt.Fprintln(w, 1_000_000_000)
	}))
	t.Cleanup(func() { unresponsive.Close(); failing.Close(); ahead.Close() })
	for index, url := range []string{"http://" + testutil.ReserveAddress(t).String(), "http://" + unresponsive.Addr().String(), failing.URL, ahead.URL} {
		entries = append(entries, listEntry{fmt.Sprint("32473.8.", index), url, "USABLE", "Other", key})
	}
	return entries
}

func TestCAFollowsTheListOfMirrorsUnderLoad(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, "--shards=1")
	load, subscriber, directory := cluster.StartLoad(t, false), cluster.NewSubscriber(t), t.TempDir()
	cosigners := config.Cosigners{File: filepath.Join(directory, "cosigners.json"), KeysFile: filepath.Join(directory, "cosigners.pem"), AffiliatedOperators: []string{"Affiliate"}}
	replicas := cluster.ListNames(config.RoleSequencer)
	var members []listEntry
	var settings *config.Node
	for _, name := range replicas {
		settings = testutil.Must(config.LoadNode(cluster.GetNode(name).ConfigFile))
		settings.Cosigners = cosigners
		writeText(t, cluster.GetNode(name).ConfigFile, string(testutil.Must(settings.Marshal())))
	}
	for index, mirror := range settings.Cluster.Mirrors {
		members = append(members, listEntry{mirror.ID.String(), mirror.URL, "USABLE", []string{"Own", "Affiliate", "Own", "Other", "Other"}[index], mirror.PublicKey})
	}
	further := startOtherOperatorsMirror(t, cluster, "32473.7")
	faulty := listFaultyMirrors(t, further.key)
	reloadList := func(others ...listEntry) {
		issuer := listEntry{settings.Cluster.CA.ID.String(), cluster.LogURL, "USABLE", "Own", further.key}
		writeCosignerList(t, cosigners, time.Now(), []listEntry{issuer}, slices.Concat(members, faulty, others))
		for _, name := range replicas {
			checkEqual(t, "output of the reload", cluster.RunCommand("admin", "reload", "--config", cluster.GetNode(name).ConfigFile), "Reloaded.\n")
		}
	}
	requireCosigner := func(expected listEntry) (last *testcluster.Certificate) {
		for range 5 {
			last = obtainCertificate(t, subscriber, strings.ToLower(rand.Text())+".test")
			cosignatures := testutil.Must(mtc.ParseCertificate(last.Certificate.Raw)).Proof.Cosignatures
			checkEqual(t, "count of mirrors' cosignatures", len(cosignatures)-1, 3)
			checkEqual(t, "a cosignature of "+expected.id, slices.ContainsFunc(cosignatures, func(c mtc.Cosignature) bool { return c.CosignerID.String() == expected.id }), true)
		}
		return last
	}
	waitForWarnings := func(texts ...string) {
		waitForCondition(t, fmt.Sprintf("the leader warns of %q", texts), func() bool {
			warnings := strings.Join(cluster.GetStatus(cluster.WaitForLeader("sequencer")).Warnings, "\n")
			return !slices.ContainsFunc(texts, func(text string) bool { return !strings.Contains(warnings, text) })
		})
	}
	waitForFurtherMirror := func(certificate *testcluster.Certificate) {
		waitForCondition(t, "the further mirror has the certificate", func() bool {
			checkpoint, err := testcluster.FetchCheckpoint(t.Context(), further.url+"/"+filepath.Base(cluster.Mirrors[0].LogURL))
			return err == nil && checkpoint.Size > certificate.Serial.Index()
		})
	}

	members[4].state = "QUALIFIED"
	reloadList(further)
	waitForFurtherMirror(requireCosigner(members[3]))
	waitForWarnings("mirror 32473.8.0 of cosigners.file fails", "mirror 32473.8.2 of", "beyond log size")

	members[3].state, members[4].state = "FROZEN", "USABLE"
	reloadList(further)
	leader := cluster.WaitForLeader("sequencer")
	cluster.StopNodes(leader)
	waitForFurtherMirror(requireCosigner(members[4]))
	cluster.StartNodes(leader)
	cluster.WaitUntilReady(replicas...)

	members[4].key, faulty = further.key, nil
	reloadList()
	waitForWarnings("has another key", "Chrome accepts no standalone certificate")
	load.WaitForProgress()
	cluster.WaitUntilLogged(load.Stop())
}
