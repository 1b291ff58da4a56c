package sequencer_test

import (
	"net/http"
	"strings"
	"testing"

	"heliotrope.example/mtca/internal/api/mirrorapi"
	"heliotrope.example/mtca/internal/api/mirrorclient"
	"heliotrope.example/mtca/internal/sequencer"
	"heliotrope.example/mtca/internal/sequencer/sequencertest"
)

// bucketTransport is the monitoring prefix of a mirror without extensions, in a bucket that responds with 403 for a missing key.
type bucketTransport struct{ mirrorclient.Transport }

func (b bucketTransport) Send(request *mirrorclient.Request, done func(*mirrorclient.Response, error)) {
	if strings.HasSuffix(request.Path, mirrorapi.PathCheckpoint) {
		b.Transport.Send(request, done)
		return
	}
	done(&mirrorclient.Response{StatusCode: http.StatusForbidden}, nil)
}

func TestMirrorThatIsReadFromABucketPassesTheRollbackCheck(t *testing.T) {
	cluster, shard := startCluster(t, sequencertest.Options{Configure: func(config *sequencer.Config) {
		config.Mirrors[0].MonitoringTransport = bucketTransport{config.Mirrors[0].Transport}
	}})
	shard.Issue(1)
	sequencertest.StopNodes(cluster.Replicas...)
	sequencertest.StartNodes(cluster.Replicas...)
	shard.Issue(1)
	cluster.CheckCertificates(shard.Orders...)
}
