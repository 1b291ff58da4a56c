// Command lognetwork is "mtca-sim log-bench" under the storm's conditions: 20 shards, distant mirrors, slow machines, a cut of the
// mirrors and a killed leader. It changes the routing rules, so it runs only in a network namespace of its own:
//
//	unshare --net sh -c 'ip link set lo up && lognetwork -program bin/mtca -directory /var/tmp/cluster'
package main

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"flag"
	"fmt"
	"io"
	"log"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"regexp"
	"runtime/debug"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"time"

	"heliotrope.example/mtca/internal/api/readerapi"
	"heliotrope.example/mtca/internal/api/sequencerapi"
	"heliotrope.example/mtca/internal/config"
	"heliotrope.example/mtca/internal/devcluster"
	"heliotrope.example/mtca/internal/eventloop"
	"heliotrope.example/mtca/internal/rpc"
	"heliotrope.example/mtca/internal/secretfile"
	"heliotrope.example/mtca/internal/sim/load"
	"heliotrope.example/mtca/internal/sim/loggen"
	"heliotrope.example/mtca/internal/tilestore"
	"heliotrope.example/mtca/mtc"
)

var (
	program       = flag.String("program", "mtca", "the mtca binary")
	directory     = flag.String("directory", "", "of the cluster, which is deleted afterwards")
	rate          = flag.Float64("rate", 50_000, "entries per second")
	shardCount    = flag.Int("shards", 20, "number of streams")
	duration      = flag.Duration("duration", 20*time.Second, "of the load, of which the first 5 s do not count")
	isLocal       = flag.Bool("local", false, "delay no packet")
	internalDelay = flag.Duration("delay", 2*time.Millisecond, "mean one-way delay within the CA")
	stoppedShare  = flag.Float64("stopped", 0.3, "share of the time for which each node is stopped, 8 ms at a time")
	cutTime       = flag.Duration("cut", 0, "when to cut off the three nearest mirrors for 10 s")
	killTime      = flag.Duration("kill", 0, "when to kill the sequencer's leader")
	downTime      = flag.Duration("down", 30*time.Second, "how long it stays down")
	showsTimeline = flag.Bool("timeline", false, "print the progress each second")
	keepsFiles    = flag.Bool("keep", false, "do not delete the directory")
)

const callTimeout, warmUp = time.Minute, 5 * time.Second

func must[T any](value T, err error) T {
	if err != nil {
		log.Panic(err)
	}
	return value
}

type recorder struct {
	mutex          sync.Mutex
	startTime      time.Time
	samples        map[string][]time.Duration
	certifiedCount int
}

func (r *recorder) record(name string, since time.Time) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if since.Sub(r.startTime) > warmUp {
		r.samples[name] = append(r.samples[name], time.Since(since))
	}
}

func dial(loop eventloop.Loop, nodes []devcluster.Node, from, to config.Role) rpc.Caller {
	node := must(config.LoadNode(nodes[slices.IndexFunc(nodes, func(node devcluster.Node) bool { return node.Role == from })].ConfigFile))
	tlsConfig := &tls.Config{Certificates: []tls.Certificate{*must(secretfile.ReadKeyPair(node.Files.InternalCertificate, node.Files.InternalKey))}, RootCAs: x509.NewCertPool()}
	tlsConfig.RootCAs.AppendCertsFromPEM(must(os.ReadFile(node.Files.InternalRoots)))
	var callers []rpc.Caller
	for _, member := range node.Cluster.ListRole(to) {
		callers = append(callers, rpc.NewDialer(func() *tls.Config { return tlsConfig }).Dial(member.Address))
	}
	return rpc.NewGroupCaller(loop, callers)
}

func runStream(r *recorder, number int, source *loggen.EntrySource, sequencer, reader rpc.Caller) {
	streamRate := *rate / float64(*shardCount)
	size, shard := uint64(streamRate*duration.Seconds()), uint16(100+number)
	getArrivalTime := func(sequence uint64) time.Time {
		return r.startTime.Add(time.Duration(float64(sequence) / streamRate * float64(time.Second)))
	}
	go func() {
		var buffer loggen.EntryBuffer
		for next, dueTime := uint64(0), r.startTime; next < size; {
			time.Sleep(max(time.Until(getArrivalTime(next)), time.Until(dueTime)))
			end := min(1+uint64(time.Since(r.startTime).Seconds()*streamRate), next+4096, size)
			entries := source.Generate(&buffer, uint64(number)*size+next, uint64(number)*size+end)
			run := &sequencerapi.Run{Shard: shard, FirstSequence: next}
			for index, hash := range tilestore.HashEntries(entries) {
				run.Entries = append(run.Entries, sequencerapi.RunEntry{Entry: entries[index], LeafHash: hash, Deadline: time.Now().Unix() + 3600})
			}
			callTime := time.Now()
			reply, err := sequencerapi.Submit.Call(sequencer, run, callTimeout)
			if err != nil {
				dueTime = time.Now().Add(200 * time.Millisecond)
				continue
			}
			r.record("submit", callTime)
			if next = reply.NextSequence; len(entries) < 4096 {
				dueTime = callTime.Add(reply.NextRunDelay)
			}
		}
	}()
	for sequence := uint64(0); sequence < size; {
		reply, err := sequencerapi.AwaitCertified.Call(sequencer, &sequencerapi.AwaitCertifiedRequest{Shard: shard, FirstSequence: sequence}, callTimeout)
		if err != nil || len(reply.Spans) == 0 {
			continue
		}
		first, last := sequence, mtc.Serial(0)
		for _, span := range reply.Spans {
			sequence, last = sequence+uint64(len(span.LeafHashes)), span.FirstSerial
		}
		for sampled := first; sampled < sequence; sampled++ {
			if sampled%16 == 0 {
				r.record("certified", getArrivalTime(sampled))
			}
		}
		r.mutex.Lock()
		r.certifiedCount += int(sequence - first)
		r.mutex.Unlock()
		if callTime := time.Now(); number == 0 {
			readerapi.Prove.Go(reader, &readerapi.SerialRequest{Serial: last}, callTimeout, func(*readerapi.ProveReply, error) { r.record("reader", callTime) })
		}
	}
}

func stopPeriodically(ctx context.Context, cluster *devcluster.Child, node devcluster.Node) {
	for ctx.Err() == nil {
		stopTime := time.Duration(rand.ExpFloat64() * float64(8*time.Millisecond))
		time.Sleep(time.Duration(float64(stopTime) * (1 - *stoppedShare) / *stoppedShare))
		if id := cluster.GetPID(node); id > 0 {
			_ = syscall.Kill(id, syscall.SIGSTOP)
			time.Sleep(stopTime)
			_ = syscall.Kill(id, syscall.SIGCONT)
		}
	}
}

func readMetric(node devcluster.Node, name string) float64 {
	response, err := http.Get(node.GetMetricsURL())
	if err != nil {
		return 0
	}
	defer response.Body.Close()
	body, _ := io.ReadAll(response.Body)
	if match := regexp.MustCompile(`(?m)^\w*` + name + ` (.*)$`).FindSubmatch(body); match != nil {
		return must(strconv.ParseFloat(string(match[1]), 64))
	}
	return 0
}

func main() {
	flag.Parse()
	debug.SetGCPercent(400)
	if len(must(net.Interfaces())) > 1 {
		log.Fatal("the network namespace has other interfaces than loopback")
	}
	var delays *network
	if millisecond := time.Millisecond; !*isLocal {
		delays = must(startNetwork([]time.Duration{10 * millisecond, 40 * millisecond, 80 * millisecond, 120 * millisecond, 160 * millisecond}, 10e6/8, *internalDelay))
	}
	ctx, cancel := context.WithCancel(context.Background())
	cluster := must(devcluster.StartChild(ctx, *program, *directory, "--shards=1", "--frontends=1", "--landmark-interval=1h", fmt.Sprint("--base-port=", basePort)))
	defer func() {
		cluster.Stop()
		cancel()
		if !*keepsFiles {
			os.RemoveAll(*directory)
		}
	}()
	nodes, loop := cluster.Endpoints.Nodes, eventloop.New()
	measured := slices.DeleteFunc(slices.Clone(nodes), func(node devcluster.Node) bool {
		return node.Role == config.RoleShard || node.Role == config.RoleFrontend
	})
	sequencers := slices.DeleteFunc(slices.Clone(nodes), func(node devcluster.Node) bool { return node.Role != config.RoleSequencer })
	readCPUSeconds := func() map[config.Role]float64 {
		sums := map[config.Role]float64{}
		for _, node := range measured {
			seconds, _ := load.ReadCPUSeconds(cluster.GetPID(node))
			sums[node.Role] += seconds
		}
		return sums
	}
	source := must(loggen.NewEntrySource(must(config.LoadNode(sequencers[0].ConfigFile)).Cluster.CA.ID.TrustAnchorID, uint64(*rate*duration.Seconds()), time.Now()))
	source.LimitAge(time.Now().Add(-12 * time.Hour))
	stopContext, endStops := context.WithCancel(ctx)
	defer endStops()
	for _, node := range measured {
		if *stoppedShare > 0 {
			go stopPeriodically(stopContext, cluster, node)
		}
	}
	before, r := readCPUSeconds(), &recorder{startTime: time.Now(), samples: map[string][]time.Duration{}}
	if *cutTime > 0 {
		time.AfterFunc(*cutTime, func() { delays.cutNearestMirrors(true) })
		time.AfterFunc(*cutTime+10*time.Second, func() { delays.cutNearestMirrors(false) })
	}
	if *killTime > 0 {
		time.AfterFunc(*killTime, func() {
			for index, status := range devcluster.CollectStatuses(ctx, sequencers) {
				if status.Leader {
					_ = cluster.StopNode(sequencers[index], syscall.SIGKILL)
					time.AfterFunc(*downTime, func() { _ = cluster.StartNode(sequencers[index]) })
				}
			}
		})
	}
	if *showsTimeline {
		go func() {
			for range time.Tick(time.Second) {
				r.mutex.Lock()
				line := fmt.Sprintf("%3.0f s: backlog %7.0f", time.Since(r.startTime).Seconds(), *rate*min(time.Since(r.startTime), *duration).Seconds()-float64(r.certifiedCount))
				r.mutex.Unlock()
				for index, status := range devcluster.CollectStatuses(ctx, sequencers) {
					line += fmt.Sprintf(" | leader=%.1s ready=%.1s log=%.0f rss=%.0f MiB", fmt.Sprint(status.Leader), fmt.Sprint(status.Ready),
						readMetric(sequencers[index], "raft_log_bytes")/(1<<20), readMetric(sequencers[index], "process_resident_memory_bytes")/(1<<20))
				}
				fmt.Println(line)
			}
		}()
	}
	var streams sync.WaitGroup
	reader := dial(loop, nodes, config.RoleFrontend, config.RoleReader)
	for number := range *shardCount {
		sequencer := dial(loop, nodes, config.RoleShard, config.RoleSequencer)
		streams.Go(func() { runStream(r, number, source, sequencer, reader) })
	}
	streams.Wait()
	endStops()
	time.Sleep(300 * time.Millisecond)

	var report strings.Builder
	r.mutex.Lock()
	for _, name := range []string{"certified", "submit", "reader"} {
		samples := slices.Sorted(slices.Values(r.samples[name]))
		fmt.Fprintf(&report, "%s p50 %d p99 %d; ", name, load.SelectQuantile(samples, 0.5).Milliseconds(), load.SelectQuantile(samples, 0.99).Milliseconds())
	}
	for _, stage := range [][2]string{{"seal", "stage_seconds_%s.stage=.seal.."}, {"upload", "stage_seconds_%s.stage=.upload.."}, {"round", "round_seconds_%s"}} {
		var seconds, count float64
		for _, node := range sequencers {
			seconds, count = seconds+readMetric(node, fmt.Sprintf(stage[1], "sum")), count+readMetric(node, fmt.Sprintf(stage[1], "count"))
		}
		fmt.Fprintf(&report, "%s %.0f (%.1f/s); ", stage[0], 1000*seconds/count, count/duration.Seconds())
	}
	report.WriteString("us:")
	after := readCPUSeconds()
	for _, role := range []config.Role{config.RoleSequencer, config.RoleMirror, config.RoleReader, config.RoleWALArchive} {
		fmt.Fprintf(&report, " %s %.1f", role, (after[role]-before[role])*1e6/float64(r.certifiedCount))
	}
	fmt.Println(report.String())
}
