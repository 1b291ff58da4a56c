package e2e

import (
	"crypto/rand"
	"crypto/sha256"
	"encoding/pem"
	"fmt"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"heliotrope.example/mtca/internal/config"
	"heliotrope.example/mtca/internal/provision"
	"heliotrope.example/mtca/internal/testcluster"
	"heliotrope.example/mtca/internal/testutil"
	"heliotrope.example/mtca/mtc"
)

// startListedMirror starts another operator's mirror, and returns its URL and key.
func (r *incidentRun) startListedMirror(id string) (url string, key config.PublicKey) {
	directory, address := filepath.Join(r.t.TempDir(), "mirror"), testutil.ReserveAddress(r.t).String()
	runProgram(r.t, "", r.program, "init-mirror", "--id", id, "--ca-certificate", r.Endpoints.CACertificate, "--ca-url", strings.TrimSuffix(r.Endpoints.LogURL, "/1"),
		"--listen", address, "--status-listen", testutil.ReserveAddress(r.t).String(), "--out", directory)
	nodeFile := filepath.Join(directory, provision.NodeFile)
	command := exec.CommandContext(r.t.Context(), r.program, "serve", "--config", nodeFile)
	testutil.RequireNoError(r.t, command.Start())
	r.t.Cleanup(func() { _ = command.Wait() })
	return "http://" + address, testutil.Must(config.LoadNode(nodeFile)).Mirror.PublicKey
}

func TestCosignerListAddsMirrorsUnderLoad(t *testing.T) {
	t.Parallel()
	requireEveryPromise(t, recordFaultRun(t, func(faults *faultRun) {
		const listedID = "32473.7"
		r, directory := &incidentRun{faults, testcluster.BuildProgram(t, "mtca")}, t.TempDir()
		listPath, keysPath := filepath.Join(directory, "cosigners.json"), filepath.Join(directory, "cosigners.pem")
		listedURL, listedKey := r.startListedMirror(listedID)
		member, replicas, subscriber := r.Endpoints.Mirrors[0], r.listGroup("sequencer"), r.newSubscriber(0, nil)
		writeText(t, keysPath, string(pem.EncodeToMemory(&pem.Block{Type: "PUBLIC KEY", Bytes: listedKey.DER()}))+
			string(pem.EncodeToMemory(&pem.Block{Type: "PUBLIC KEY", Bytes: member.PublicKey.DER()})))
		writeList := func(day int, listedState, memberState string) {
			const entry = `{"base_id": %q, "base_url": %q, "key_sha256": "%x", "state_history": [{"state": %q}], "operator_history": [{"name": "Other"}], "realm": "PUBLICLY_TRUSTED"}`
			writeText(t, listPath, fmt.Sprintf(`{"timestamp": "2027-01-%02dT00:00:00Z", "mirrors": [`+entry+", "+entry+"]}", day,
				listedID, listedURL, sha256.Sum256(listedKey.DER()), listedState, member.ID.String(), "http://127.0.0.1:1", sha256.Sum256(member.PublicKey.DER()), memberState))
		}
		for _, replica := range replicas {
			path := testutil.Must(config.LoadNode(replica.ConfigFile)).Files.Cluster
			cluster := testutil.Must(config.LoadCluster(path))
			cluster.Cosigners = config.Cosigners{File: listPath, KeysFile: keysPath, AffiliatedOperators: []string{"Own"}}
			writeText(t, path, string(testutil.Must(cluster.Marshal())))
		}
		// requireCosigner reloads the replicas, and checks the next certificate.
		requireCosigner := func(id string, mirrorCount int) *testcluster.Certificate {
			for _, replica := range replicas {
				checkEqual(t, "the reload", r.runAdmin(replica.Name, 0, "", "reload"), "Reloaded.\n")
			}
			certificate := r.obtain(subscriber, strings.ToLower(rand.Text())+".test")
			cosignatures := testutil.Must(mtc.ParseCertificate(certificate.Certificate.Raw)).Proof.Cosignatures
			checkEqual(t, "cosignatures of mirrors", len(cosignatures)-1, mirrorCount)
			checkEqual(t, "a cosignature of "+id, slices.ContainsFunc(cosignatures, func(c mtc.Cosignature) bool { return c.CosignerID.String() == id }), true)
			return certificate
		}

		writeList(2, "CANDIDATE", "USABLE")
		certificate := requireCosigner(member.ID.String(), 3)
		waitForCondition(t, "the candidate has the log", func() bool {
			checkpoint, err := testcluster.FetchCheckpoint(t.Context(), listedURL+"/"+filepath.Base(member.LogURL))
			return err == nil && checkpoint.Size > certificate.Serial.Index()
		})
		writeList(3, "USABLE", "FROZEN")
		requireCosigner(listedID, 4)

		writeList(2, "CANDIDATE", "USABLE")
		r.runAdmin("sequencer-1", 1, "precedes that of the loaded list", "reload")
		writeList(4, "REMOVED", "FROZEN")
		r.runAdmin("sequencer-1", 1, "no mirror in the state USABLE", "reload")
		writeText(t, listPath, `{"mirrors": [`)
		r.runAdmin("sequencer-1", 1, "cosigners.file: "+listPath, "reload")
		r.waitForEntries(50)

		writeList(5, "REMOVED", "USABLE")
		requireCosigner(member.ID.String(), 3)
	}))
}
