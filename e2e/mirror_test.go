package e2e

import (
	"bytes"
	"fmt"
	"net"
	"net/http"
	"os"
	"path"
	"path/filepath"
	"strings"
	"testing"

	"heliotrope.example/mtca/internal/api/mirrorapi"
	"heliotrope.example/mtca/internal/config"
	"heliotrope.example/mtca/internal/devcluster"
	"heliotrope.example/mtca/internal/secretfile"
	"heliotrope.example/mtca/internal/testcluster"
	"heliotrope.example/mtca/internal/testutil"
	"heliotrope.example/mtca/mtc"
)

func TestMirrorsRecoverFromOldEmptyAndCorruptDisksWithoutNewOrders(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t)
	subscriber := cluster.NewSubscriber(t)
	certificates := []*testcluster.Certificate{obtainCertificate(t, subscriber, "first.test")}
	origin := cluster.WaitUntilLogged(certificates).Origin
	getDirectory := func(name string) string { return cluster.GetNode(name).DataDirectory }
	backup := filepath.Join(t.TempDir(), "backup")
	testutil.RequireNoError(t, os.CopyFS(backup, os.DirFS(getDirectory("mirror-1"))))
	certificates = append(certificates, obtainCertificate(t, subscriber, "second.test"))
	cluster.WaitUntilLogged(certificates)

	names := []string{"mirror-1", "mirror-2", "mirror-3"}
	cluster.KillNodes(names...)
	testutil.RequireNoError(t, os.RemoveAll(getDirectory("mirror-1")))
	testutil.RequireNoError(t, os.CopyFS(getDirectory("mirror-1"), os.DirFS(backup)))
	testutil.RequireNoError(t, os.RemoveAll(getDirectory("mirror-2")))
	tailPath := filepath.Join(getDirectory("mirror-3"), mtc.OriginHash(origin), "tiles", "tail")
	tail := testutil.Must(os.ReadFile(tailPath))
	tail[len(tail)-10] ^= 1
	testutil.RequireNoError(t, os.WriteFile(tailPath, tail, 0o600))
	cluster.StartNodes(names...)
	checkOneEntryPerCertificate(t, cluster, certificates)
}

func TestMirrorThatRestartsWithoutTheSequencerServesItsCheckpoint(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t)
	expected := cluster.WaitUntilLogged([]*testcluster.Certificate{obtainCertificate(t, cluster.NewSubscriber(t), "first.test")})
	cluster.KillNodes(append(cluster.ListNames(config.RoleSequencer), "mirror-1", "mirror-2")...)
	cluster.StartNodes("mirror-1")
	waitForCheckpoint(t, cluster.Mirrors[0].LogURL, expected)
}

func waitForCheckpoint(t *testing.T, logURL string, expected mtc.Checkpoint) {
	t.Helper()
	testutil.WaitUntil(t, testcluster.Timeout, func() error {
		served, err := testcluster.FetchCheckpoint(t.Context(), logURL)
		if err == nil && served.Checkpoint != expected {
			t.Fatalf("%s serves %v, expected %v", logURL, served.Checkpoint, expected)
		}
		return err
	})
}

func TestOverrideFloorLetsMirrorServeWithoutTheCA(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t)
	expected := cluster.WaitUntilLogged([]*testcluster.Certificate{obtainCertificate(t, cluster.NewSubscriber(t), "first.test")})
	// Two peers are no quorum, so nothing confirms the mirror's checkpoint.
	cluster.KillNodes(append(cluster.ListNames(config.RoleReader), "mirror-1", "mirror-2", "mirror-3")...)
	cluster.StartNodes("mirror-1")
	testutil.WaitUntil(t, testcluster.Timeout, func() error {
		if status := cluster.GetStatus("mirror-1"); !strings.Contains(status.Reason, "report its size") {
			return fmt.Errorf("status is %+v", status)
		}
		return nil
	})
	if _, err := testcluster.FetchCheckpoint(t.Context(), cluster.Mirrors[0].LogURL); err == nil {
		t.Fatal("the mirror serves a checkpoint below its floor")
	}
	cluster.RunCommand("admin", "override-floor", "--config", cluster.GetNode("mirror-1").ConfigFile, "--accept-data-loss", "--origin", expected.Origin)
	if served, err := testcluster.FetchCheckpoint(t.Context(), cluster.Mirrors[0].LogURL); err != nil || served.Checkpoint != expected {
		t.Fatalf("checkpoint is %v with error %v, expected %v", served, err, expected)
	}
}

// The CA's key signs a checkpoint that its log never reaches, as after a rollback of the sequencer. The mirror shows it only
// after the log is closed, because it would halt the sequencer before.
func TestDiscardPendingReleasesMirrorFromAbandonedBranch(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t)
	subscriber := cluster.NewSubscriber(t)
	current := cluster.WaitUntilLogged([]*testcluster.Certificate{obtainCertificate(t, subscriber, "first.test")})
	cluster.KillNodes("mirror-1")
	obtainCertificate(t, subscriber, "second.test")
	obtainCertificate(t, subscriber, "third.test")
	cluster.RunCommand("admin", "next-log", "--yes", "--config", cluster.GetNode("sequencer-1").ConfigFile, "--from", "1")
	obtainCertificate(t, subscriber, "fourth.test")
	sequencers := cluster.ListNames(config.RoleSequencer)
	cluster.KillNodes(sequencers...)
	cluster.StartNodes("mirror-1")

	settings := testutil.Must(config.LoadNode(cluster.GetNode("sequencer-1").ConfigFile))
	signer := testutil.Must(mtc.NewSigner(settings.Cluster.CA.ID.TrustAnchorID, testutil.Must(secretfile.ReadPrivateKey(settings.Files.SigningKey))))
	lostLeaf := mtc.HashLeaf(mtc.NullEntry())
	abandoned := mtc.Checkpoint{Origin: current.Origin, Size: 2, Root: mtc.HashChildren(current.Root, lostLeaf)}
	request := mirrorapi.AddCheckpointRequest{OldSize: 1, Proof: []mtc.Hash{lostLeaf}, Checkpoint: &mtc.SignedCheckpoint{
		Checkpoint: abandoned, Signatures: []mtc.NoteSignature{testutil.Must(signer.SignCheckpoint(abandoned, 1))},
	}}
	logURL := cluster.Mirrors[0].LogURL
	submissionURL := strings.TrimSuffix(logURL, "/"+path.Base(logURL))
	waitForLogStatus := func(expected string) {
		t.Helper()
		testutil.WaitUntil(t, testcluster.Timeout, func() error {
			if details := fmt.Sprint(cluster.GetStatus("mirror-1").Details); !strings.Contains(details, expected) {
				return fmt.Errorf("details are %s, expected %s", details, expected)
			}
			return nil
		})
	}
	waitForLogStatus("pending_size:1")
	response, err := http.Post(submissionURL+mirrorapi.PathAddCheckpoint, mirrorapi.ContentTypeText, bytes.NewReader(request.Marshal()))
	testutil.RequireNoError(t, err)
	testutil.RequireNoError(t, response.Body.Close())
	cluster.StartNodes(sequencers...)

	obtainCertificate(t, subscriber, "fifth.test")
	waitForLogStatus("cosigned_size:2") // of log 2
	waitForLogStatus("cosigned_size:1 next_entry:1 origin:" + current.Origin + " pending_size:2")
	output := cluster.RunCommand("admin", "discard-pending", "--yes", "--config", cluster.GetNode("mirror-1").ConfigFile, "--origin", current.Origin)
	if !strings.Contains(output, "of size 1.") {
		t.Errorf("output is %q", output)
	}
	waitForLogStatus("cosigned_size:3 next_entry:3 origin:" + current.Origin)
}

func TestMirrorOfAnotherOperatorJoinsTheLog(t *testing.T) {
	t.Parallel()
	joinMirror(t, func(address, _ string) string { return fmt.Sprintf("url = %q", "http://"+address) })
}

// The mirror's url accepts connections and never responds, as a public listener that a client saturates from the CA's address.
func TestCAWithAnUploadURLNeedsNoResponseFromThePublicListener(t *testing.T) {
	t.Parallel()
	saturated := testutil.Must(net.Listen("tcp", testutil.ReserveAddress(t).String()))
	defer saturated.Close()
	joinMirror(t, func(_, uploadAddress string) string {
		return fmt.Sprintf("url = %q\nupload_url = %q", "http://"+saturated.Addr().String(), "http://"+uploadAddress)
	})
}

// joinMirror adds a mirror from init-mirror to a new cluster, with the lines of formatURLs in the cluster file.
func joinMirror(t *testing.T, formatURLs func(address, uploadAddress string) string) {
	cluster := testcluster.Start(t)
	expected := cluster.WaitUntilLogged([]*testcluster.Certificate{obtainCertificate(t, cluster.NewSubscriber(t), "first.test")})
	directory, port := t.TempDir(), testutil.ReservePorts(t)
	address := fmt.Sprint("127.0.0.1:", port)
	uploadAddress := fmt.Sprint("127.0.0.1:", port+2)
	output := cluster.RunCommand("init-mirror", "--id", "32473.7", "--ca-certificate", cluster.CACertificate,
		"--ca-url", strings.TrimSuffix(cluster.LogURL, "/1"), "--listen", address, "--upload-listen", uploadAddress,
		"--status-listen", fmt.Sprint("127.0.0.1:", port+1), "--out", directory)
	process, err := devcluster.StartProcess([]string{testcluster.BuildProgram(t, "mtca"), "serve", "--config", filepath.Join(directory, "node.toml")},
		filepath.Join(directory, "log"))
	testutil.RequireNoError(t, err)
	defer process.Stop(testcluster.Timeout)

	// The CA's operator appends the printed lines to the cluster file, as the successor of the first mirror.
	_, identity, _ := strings.Cut(output, "these lines:\n")
	sequencers := cluster.ListNames(config.RoleSequencer)
	cluster.KillNodes(sequencers...)
	for _, name := range sequencers {
		clusterPath := testutil.Must(config.LoadNode(cluster.GetNode(name).ConfigFile)).Files.Cluster
		text := fmt.Appendf(testutil.Must(os.ReadFile(clusterPath)), "\n[[mirrors]]\n%s\nfrom = 2200-01-01T00:00:00Z\n%s", formatURLs(address, uploadAddress), identity)
		testutil.RequireNoError(t, os.WriteFile(clusterPath, bytes.Replace(text, []byte("[[mirrors]]\n"), []byte("[[mirrors]]\nuntil = 2200-01-01T00:00:00Z\n"), 1), 0o600))
	}
	cluster.StartNodes(sequencers...)
	waitForCheckpoint(t, "http://"+address+"/"+mtc.OriginHash(expected.Origin), expected)
}
