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

func TestReloadKeepsTheCheckpointsOfUnreachablePeers(t *testing.T) {
	cluster := startCluster(t, 900, 3)
	restored := cluster.Mirrors[0]
	cluster.Certify(100)
	oldDisk := restored.Disk.Clone()
	cluster.Certify(600)
	forked := cluster.Log.Fork(100)
	forked.Seal(100)
	cluster.RestartCA(forked)
	var logs []mirror.LogConfig
	restored.Configure = func(config *mirror.Config) { logs = config.Logs }
	restored.Restart(oldDisk)
	cluster.Seal(900)
	cluster.Run(time.Minute)

	cluster.Mirrors[1].Kill()
	cluster.Mirrors[2].Kill()
	for range 2 { // The second reload precedes the first one's query.
		testutil.RequireNoError(t, restored.Server.SetLogs(logs))
	}
	cluster.Run(time.Minute)
	if status := restored.GetStatus(); status.CosignedSize != 100 || status.IsServing {
		t.Errorf("status is %+v, expected size 100 and no reads", status)
	}
}
