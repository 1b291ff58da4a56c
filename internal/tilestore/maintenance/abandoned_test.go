package maintenance

import (
	"bytes"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"heliotrope.example/mtca/internal/api/mirrorapi"
	"heliotrope.example/mtca/internal/mirror"
	"heliotrope.example/mtca/internal/mirror/mirrortest"
	"heliotrope.example/mtca/internal/testutil"
	"heliotrope.example/mtca/mtc"
)

func TestMirrorCopiesTheEndOfAnAbandonedLogFromAPeer(t *testing.T) {
	const peerSize = 700
	for name, abandonedSize := range map[string]uint64{"the CA has a prefix": 6, "the CA has no entry": 0} {
		t.Run(name, func(t *testing.T) {
			log := mirrortest.NewLog(t, peerSize, mtc.SchemeEd25519Padded)
			c := &prunedCA{t: t, cluster: mirrortest.NewCluster(t, log, 2), maintainer: newMaintainer(Policy{})}
			next := mtc.Checkpoint{Origin: mtc.LogOrigin(log.Signer.ID(), 2), Size: 1}
			c.mirror = c.cluster.Mirrors[0]
			c.mirror.Configure = func(config *mirror.Config) {
				config.Logs = append(config.Logs, config.Logs[0])
				config.Logs[1].Origin = next.Origin
			}
			if abandonedSize > 0 {
				c.cluster.Certify(abandonedSize)
			}
			c.mirror.Kill()
			c.cluster.Seal(peerSize)
			c.cluster.Mirrors[1].WaitForResult(peerSize)
			peer := httptest.NewServer(c.cluster.Mirrors[1].Server)
			t.Cleanup(peer.Close)
			c.log = Log{Origin: log.Origin, Verifier: log.Signer.Verifier(), PeerURLs: []string{peer.URL + "/" + mtc.OriginHash(log.Origin)}}
			c.cluster.RestartCA(log)
			log.SealedSize.Store(abandonedSize)
			c.mirror.Start()

			testutil.RequireNoError(t, c.runPasses(10))
			if reason := c.mirror.GetStatus().Reason; !strings.Contains(reason, "below its floor of 700") {
				t.Fatalf("the reason is %q while the CA may continue the log, expected a minimum size of 700", reason)
			}
			request := mirrorapi.AddCheckpointRequest{Checkpoint: &mtc.SignedCheckpoint{
				Checkpoint: next, Signatures: []mtc.NoteSignature{testutil.Must(log.Signer.SignCheckpoint(next, 1))},
			}}
			c.mirror.Server.ServeHTTP(httptest.NewRecorder(), httptest.NewRequest(http.MethodPost, mirrorapi.PathAddCheckpoint, bytes.NewReader(request.Marshal())))
			testutil.RequireNoError(t, c.runPasses(1))
			c.mirror.Audit(peerSize)
			c.mirror.Restart(c.mirror.Disk)
			testutil.RequireNoError(t, c.runPasses(1))
			c.mirror.Audit(peerSize)
		})
	}
}
