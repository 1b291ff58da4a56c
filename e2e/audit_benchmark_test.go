package e2e

import (
	"bytes"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"flag"
	"fmt"
	"io/fs"
	mathrand "math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/minio/minio-go/v7"
	"golang.org/x/sync/errgroup"

	"heliotrope.example/mtca/internal/audit"
	"heliotrope.example/mtca/internal/config"
	"heliotrope.example/mtca/internal/eventloop"
	"heliotrope.example/mtca/internal/rpc"
	"heliotrope.example/mtca/internal/shard/shardapi"
	"heliotrope.example/mtca/internal/testcluster"
	"heliotrope.example/mtca/internal/testutil"
	"heliotrope.example/mtca/internal/tilestore/s3archive/s3test"
	"heliotrope.example/mtca/internal/validation"
	"heliotrope.example/mtca/mtc"
)

var auditOrderCount = flag.Int("audit-orders", 10_000_000, "the number of orders that BenchmarkAuditQueries generates")

// The generated orders arrive at generatedRate, and each of their three records follows the last by generatedLag orders.
const generatedRate, generatedLag, generatedSampleCount = 6000, 1000, 120

type generatedOrder struct {
	id      shardapi.OrderID
	account shardapi.AccountID
	name    string
	address []byte
	serial  mtc.Serial
}

// appendRecord appends the record of the step 0, 1 or 2, as a shard derives it for http-01 without remote perspectives.
func (o *generatedOrder) appendRecord(dst []byte, step int) []byte {
	now := o.id.CreatedAt().Unix()
	record := audit.Record{Kind: audit.KindOrderCreated, Time: now, Address: o.address, Account: o.account[:], Order: o.id[:], Names: []string{o.name}}
	switch step {
	case 1:
		record.Kind, record.Evidence = audit.KindValidationSucceeded, rpc.Encode(&validation.Evidence{
			Version: 1, Time: now, Method: "http-01", Identifier: o.name,
			Connections: []validation.Connection{{Address: fmt.Sprintf("%d.%d.%d.%d:80", o.address[0], o.address[1], o.address[2], o.address[3])}},
		})
	case 2:
		record.Kind, record.Evidence = audit.KindCertificateIssued, rpc.Encode(&validation.Evidence{Version: 1, Time: now, Method: validation.MethodCAA})
		record.Serials, record.CertificateDetail = []mtc.Serial{o.serial}, &audit.CertificateDetail{NotAfter: now + 7*86400, KeyHash: make([]byte, 32)}
		rand.Read(record.CertificateDetail.KeyHash)
	}
	return testutil.Must(record.MarshalMsg(dst))
}

// generateAuditTrail stores the records of orders in shard, and returns some of the orders. A tenth belong to one account, and
// most other accounts have two.
func generateAuditTrail(b *testing.B, shard rpc.Caller, count int) (samples []generatedOrder) {
	var calls errgroup.Group
	calls.SetLimit(8)
	var batch []byte
	recent, startTime, largeAccount := make([]generatedOrder, 3*generatedLag), time.Now().Add(-time.Hour), shardapi.NewAccountID(0)
	for index := range count + 2*generatedLag {
		order := &recent[index%len(recent)]
		*order = generatedOrder{
			id: shardapi.NewOrderID(0, startTime.Add(time.Duration(index)*time.Second/generatedRate)), account: shardapi.NewAccountID(0),
			name: fmt.Sprintf("www.%012x.example", mathrand.Uint64()>>16), address: make([]byte, 4), serial: mtc.NewSerial(1, uint64(index)),
		}
		rand.Read(order.address)
		switch {
		case index%10 == 0:
			order.account = largeAccount
		case index%10 > 1 && index > generatedLag && index%2 == 1:
			order.account = recent[(index-1)%len(recent)].account
		}
		if index < count && index%10 != 0 && index >= len(samples)*count/generatedSampleCount {
			samples = append(samples, *order)
		}
		for step := range 3 {
			if source := index - step*generatedLag; source >= 0 && source < count {
				batch = recent[source%len(recent)].appendRecord(batch, step)
			}
		}
		if len(batch) > 200<<10 || index == count+2*generatedLag-1 {
			records := bytes.Clone(batch)
			batch = batch[:0]
			calls.Go(func() error { return audit.AppendRecords(b.Context(), shard, records, time.Minute) })
		}
	}
	testutil.RequireNoError(b, calls.Wait())
	return samples
}

// dialShard returns a caller of the first shard with the identity of a frontend.
func dialShard(b *testing.B, frontend *config.Node) rpc.Caller {
	settings := &tls.Config{
		RootCAs:      x509.NewCertPool(),
		Certificates: []tls.Certificate{testutil.Must(tls.LoadX509KeyPair(frontend.Files.InternalCertificate, frontend.Files.InternalKey))},
	}
	settings.RootCAs.AppendCertsFromPEM(testutil.Must(os.ReadFile(frontend.Files.InternalRoots)))
	dialer, loop := rpc.NewDialer(settings.Clone), eventloop.New()
	b.Cleanup(loop.Stop)
	var replicas []rpc.Caller
	for _, member := range frontend.Cluster.ListShardReplicas(0) {
		client := dialer.Dial(member.Address)
		b.Cleanup(client.Close)
		replicas = append(replicas, client)
	}
	return rpc.NewGroupCaller(loop, replicas)
}

// BenchmarkAuditQueries reports the longest time of `mtca admin audit` for each flag, among generated orders in one
// shard that has just restarted, and the size of their records: on the disk, and then in the archive. It needs 12 GB of disk.
func BenchmarkAuditQueries(b *testing.B) {
	cluster, server := testcluster.Start(b, "--shards=1"), s3test.Start(b)
	configFile := cluster.GetNode("frontend-1").ConfigFile
	samples := generateAuditTrail(b, dialShard(b, testutil.Must(config.LoadNode(configFile))), *auditOrderCount)
	replicas := cluster.ListNames(config.RoleShard)
	cluster.StopNodes(replicas...)
	var storedSize, archivedSize int64
	for _, path := range testutil.Must(fs.Glob(os.DirFS(cluster.Directory), "shard-1-1/*/raft/state-*/*.sst")) {
		storedSize += testutil.Must(os.Stat(filepath.Join(cluster.Directory, path))).Size()
	}
	for _, replica := range replicas {
		configureAuditBucket(b, cluster.GetNode(replica), server)
	}
	cluster.StartNodes(replicas...)
	cluster.WaitUntilReady()
	cluster.WaitForLeader("shard-1")
	for b.Loop() {
		measureAuditQueries(b, cluster, samples, "local")
		cluster.RunCommand("admin", "archive-audit", "--config", configFile)
		measureAuditQueries(b, cluster, samples, "archived")
	}
	for object := range server.Client.ListObjectsIter(b.Context(), server.Config.Bucket, minio.ListObjectsOptions{Recursive: true}) {
		archivedSize += object.Size
	}
	b.ReportMetric(float64(storedSize)/float64(*auditOrderCount), "local-B/order")
	b.ReportMetric(float64(archivedSize)/float64(*auditOrderCount), "archived-B/order")
}

func measureAuditQueries(b *testing.B, cluster *testcluster.Cluster, samples []generatedOrder, label string) {
	longest := map[string]time.Duration{}
	for i, sample := range samples { // Each has one flag, so that no query reads the blocks of an earlier one.
		selections := [][2]string{{"name", sample.name}, {"account", sample.account.String()}, {"order", sample.id.String()}, {"serial", sample.serial.Format()}}
		flag, value, startTime := selections[i%len(selections)][0], selections[i%len(selections)][1], time.Now()
		output := cluster.RunCommand("admin", "audit", "--config", cluster.GetNode("frontend-1").ConfigFile, "--"+flag+"="+value)
		longest[flag] = max(longest[flag], time.Since(startTime))
		if count := strings.Count(output, "order="+sample.id.String()); count != 3 {
			b.Fatalf("--%s %s found %d records of its order, expected 3", flag, value, count)
		}
	}
	for flag, duration := range longest {
		b.ReportMetric(float64(duration.Milliseconds()), label+"-"+flag+"-ms")
	}
}
