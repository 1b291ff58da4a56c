package mirror_test

import (
	"testing"
	"time"

	"heliotrope.example/mtca/internal/mirror"
	"heliotrope.example/mtca/internal/mirror/mirrortest"
	"heliotrope.example/mtca/internal/testutil"
	"heliotrope.example/mtca/mtc"
)

func TestReloadCorrectsTheSourceOfALogThatItsPeersHaveConfirmed(t *testing.T) {
	cluster := mirrortest.NewCluster(t, mirrortest.NewLog(t, 30, mtc.SchemeMLDSA44), 3)
	cluster.Certify(10)
	restarted := cluster.Mirrors[0]
	var corrected mirror.LogConfig
	restarted.Configure = func(config *mirror.Config) {
		corrected = config.Logs[0]
		config.Logs[0].Sources, config.Logs[0].URLs = corrected.Peers[:1], []string{"http://mirror-2"} // A mirror responds to /sealed-size with 404.
	}
	restarted.Kill()
	restarted.Start()
	cluster.Run(10 * time.Second)
	if status := restarted.Server.Status().Logs[0]; !status.IsServing || status.Reason == "" {
		t.Fatalf("the status is %+v, expected a log that serves reads without its minimum size", status)
	}
	testutil.RequireNoError(t, restarted.Server.SetLogs([]mirror.LogConfig{corrected}))
	cluster.Run(time.Minute)
	if status := restarted.Server.Status(); !status.Ready {
		t.Errorf("the mirror is not ready a minute after the reload: %s", status.Reason)
	}
}
