package load

import (
	"bufio"
	"cmp"
	"context"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"net/http"
	"os"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"
	"unicode"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// GeneratorRole is the role under which a Report lists the generators themselves.
const GeneratorRole = "generator"

const (
	sampleInterval = 2 * time.Second
	scrapeTimeout  = time.Second
)

// NodeUsage is what one process used during the measurement.
type NodeUsage struct {
	CPUSeconds float64        `json:"cpu_seconds"`
	Memory     []MemorySample `json:"memory"`
	// FailedSamples counts the samples that the process did not respond, and Error is the last cause.
	FailedSamples int    `json:"failed_samples,omitzero"`
	Error         string `json:"error,omitempty"`
}

// MemorySample is a resident set size.
type MemorySample struct {
	Seconds float64 `json:"seconds"`
	Bytes   int64   `json:"bytes"`
}

// FindRole returns the part of a node name before its first number, as "shard" for "shard-1-2" and "wal-archive" for "wal-archive-1".
func FindRole(nodeName string) string {
	if index := strings.IndexFunc(nodeName, unicode.IsDigit); index > 0 {
		return strings.TrimSuffix(nodeName[:index], "-")
	}
	return nodeName
}

type processSample struct {
	startTime     float64 // changes when the node restarts
	cpuSeconds    float64
	residentBytes float64
}

// processMonitor accumulates the usage of one node, across restarts.
type processMonitor struct {
	readSample func() (processSample, error)
	previous   *processSample
	usage      NodeUsage
}

func (m *processMonitor) takeSample(start time.Time) {
	sample, err := m.readSample()
	if err != nil {
		m.usage.FailedSamples++
		m.usage.Error = err.Error()
		return
	}
	if m.previous != nil {
		m.usage.CPUSeconds += sample.cpuSeconds
		if sample.startTime == m.previous.startTime {
			m.usage.CPUSeconds -= m.previous.cpuSeconds
		}
	}
	m.previous = &sample
	m.usage.Memory = append(m.usage.Memory, MemorySample{Seconds: time.Since(start).Seconds(), Bytes: int64(sample.residentBytes)})
}

// nodeMeter reads the usage of a server's processes.
type nodeMeter struct {
	client   *http.Client
	monitors map[string]*processMonitor // by node name
}

func newNodeMeter(target *Target) nodeMeter {
	client := &http.Client{Timeout: scrapeTimeout, Transport: &http.Transport{DisableCompression: true}}
	monitors := map[string]*processMonitor{}
	for name, url := range target.Metrics {
		monitors[name] = &processMonitor{readSample: func() (processSample, error) { return scrapeMetrics(client, url) }}
	}
	for name, pid := range target.PID {
		monitors[name] = &processMonitor{readSample: func() (processSample, error) { return readProcess(pid) }}
	}
	return nodeMeter{client, monitors}
}

// Close closes the idle connections.
func (m nodeMeter) Close() { m.client.CloseIdleConnections() }

// measureCores returns the mean number of cores that all nodes use during work.
func (m nodeMeter) measureCores(work func()) (float64, error) {
	readTotal := func() (cpuSeconds float64, err error) {
		for name, monitor := range m.monitors {
			sample, err := monitor.readSample()
			if err != nil {
				return 0, fmt.Errorf("reading the CPU time of %s: %w", name, err)
			}
			cpuSeconds += sample.cpuSeconds
		}
		return cpuSeconds, nil
	}
	before, beforeErr := readTotal()
	start := time.Now()
	work()
	elapsed := time.Since(start)
	after, afterErr := readTotal()
	return (after - before) / elapsed.Seconds(), cmp.Or(beforeErr, afterErr)
}

// measureResources samples all nodes and the verify unit from now until ctx ends.
func measureResources(ctx context.Context, config *Config, start time.Time, unit *verifyUnit) (nodes map[string]*NodeUsage, loadedUnit float64) {
	meter := newNodeMeter(&config.Target)
	defer meter.Close()
	meter.monitors[fmt.Sprint(GeneratorRole, "-", config.Instance)] = &processMonitor{
		readSample: func() (processSample, error) { return readProcess(os.Getpid()) },
	}

	nodes = map[string]*NodeUsage{}
	var group sync.WaitGroup
	for name, monitor := range meter.monitors {
		nodes[name] = &monitor.usage
		group.Go(func() {
			repeatUntilDone(ctx, sampleInterval, func() { monitor.takeSample(start) })
			monitor.takeSample(start)
		})
	}
	var units []float64
	repeatUntilDone(ctx, sampleInterval, func() { units = append(units, unit.measureMicroseconds(1)) })
	group.Wait()
	slices.Sort(units)
	return nodes, units[len(units)/2]
}

// repeatUntilDone calls action at once, and then after each interval until ctx ends.
func repeatUntilDone(ctx context.Context, interval time.Duration, action func()) {
	ticker := time.NewTicker(interval)
	defer ticker.Stop()
	for {
		action()
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		}
	}
}

func readProcess(pid int) (processSample, error) {
	process, err := procfs.NewProc(pid)
	if err != nil {
		return processSample{}, err
	}
	stat, err := process.Stat()
	return processSample{startTime: float64(stat.Starttime), cpuSeconds: stat.CPUTime(), residentBytes: float64(stat.ResidentMemory())}, err
}

// ReadCPUSeconds returns the CPU time of a local process.
func ReadCPUSeconds(pid int) (float64, error) {
	sample, err := readProcess(pid)
	return sample.cpuSeconds, err
}

// ScrapeCPUSeconds returns the CPU time of the process behind a Prometheus endpoint.
func ScrapeCPUSeconds(client *http.Client, url string) (float64, error) {
	sample, err := scrapeMetrics(client, url)
	return sample.cpuSeconds, err
}

// scrapeMetrics reads the standard process metrics of a Prometheus endpoint.
func scrapeMetrics(client *http.Client, url string) (processSample, error) {
	var sample processSample
	response, err := client.Get(url)
	if err != nil {
		return sample, err
	}
	defer response.Body.Close()
	missing := map[string]*float64{
		"process_start_time_seconds":    &sample.startTime,
		"process_cpu_seconds_total":     &sample.cpuSeconds,
		"process_resident_memory_bytes": &sample.residentBytes,
	}
	lines := bufio.NewScanner(response.Body)
	for lines.Scan() {
		if name, value, _ := strings.Cut(lines.Text(), " "); missing[name] != nil {
			if *missing[name], err = strconv.ParseFloat(value, 64); err != nil {
				return sample, fmt.Errorf("%s: %s: %w", url, name, err)
			}
			delete(missing, name)
		}
	}
	if len(missing) > 0 {
		return sample, errors.Join(fmt.Errorf("%s lacks the process_* metrics (status %d)", url, response.StatusCode), lines.Err())
	}
	return sample, nil
}

// verifyUnit times crypto/ecdsa P-256 verification, the unit of CPU time that carries over between machines.
type verifyUnit struct {
	publicKey *ecdsa.PublicKey
	digest    [sha256.Size]byte
	signature []byte
}

func newVerifyUnit() (*verifyUnit, error) {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return nil, err
	}
	unit := &verifyUnit{publicKey: &key.PublicKey, digest: sha256.Sum256(nil)}
	unit.signature, err = ecdsa.SignASN1(rand.Reader, key, unit.digest[:])
	return unit, err
}

// measureMicroseconds returns the median over batchCount batches of the thread's CPU time per verification.
func (u *verifyUnit) measureMicroseconds(batchCount int) float64 {
	const batchSize = 50
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	results := make([]float64, batchCount)
	for index := range results {
		start := readThreadClock()
		for range batchSize {
			if !ecdsa.VerifyASN1(u.publicKey, u.digest[:], u.signature) {
				panic("crypto/ecdsa rejected its own signature")
			}
		}
		results[index] = (readThreadClock() - start).Seconds() * 1e6 / batchSize
	}
	slices.Sort(results)
	return results[batchCount/2]
}

func readThreadClock() time.Duration {
	var now unix.Timespec
	if err := unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &now); err != nil {
		panic(err) // It fails only for an invalid clock or pointer.
	}
	return time.Duration(now.Nano())
}
