package mirrorclient_test

import (
	"testing"

	"heliotrope.example/mtca/internal/mirror/mirrortest"
)

func startForeignMirror(t *testing.T, behavior mirrortest.Behavior, logSize int) (*mirrortest.Cluster, *mirrortest.ForeignMirror) {
	cluster, m := startCluster(t, logSize, 1)
	foreign := mirrortest.NewForeignMirror(behavior, m.Signer, cluster.Log.Signer.Verifier())
	m.Intercept = foreign.ServeHTTP
	return cluster, foreign
}

func TestForeignMirrorsCatchUpMoreThanOneRequestAndContinueAfterARestart(t *testing.T) {
	const size = 1024*256 + 500
	for name, behavior := range map[string]mirrortest.Behavior{"Sunlight": mirrortest.Sunlight, "Tessera": mirrortest.Tessera} {
		t.Run(name, func(t *testing.T) {
			cluster, foreign := startForeignMirror(t, behavior, size+10)
			cluster.Certify(100)
			cluster.Certify(size)
			foreign.Restart()
			cluster.Certify(size + 10)
			if status := cluster.Mirrors[0].Uploader.Status(); status.FailureCount > 0 {
				t.Errorf("status is %+v, expected no failure", status)
			}
		})
	}
}
