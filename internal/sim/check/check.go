// Package check compares a recorded history and the final logs of readers and mirrors with the promises of
// docs/concepts/guarantees.md. It shares no parsing or verification code with the server: Merkle trees are torchwood's, and
// the other formats are decoded here.
//
// Run checks history files against the logs, with memory proportional to their orders and independent of the logs'
// size. Summary.Merge combines runs that read different files or copies, and Summary.Evaluate gives the results.
package check

import (
	"context"
	"fmt"
	"maps"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"heliotrope.example/mtca/internal/sim/history"
)

// Config is the input of Run. Issuance must have stopped. The struct tags define command-line flags.
type Config struct {
	History        string            `placeholder:"DIR" help:"History files. Without it, only the logs are checked."`
	Trust          string            `placeholder:"FILE" help:"trust.json."`
	Readers        []string          `name:"reader" placeholder:"URL" help:"A reader's URL, without the log number."`
	FurtherReaders map[string]string `name:"further-readers" placeholder:"ID=URL,..." help:"The readers of a further CA of the trust file. Without them it must have issued nothing."`
	Mirrors        map[string]string `name:"mirror" placeholder:"NODE=URL" help:"A mirror's node name and URL, without the origin hash."`

	Copy       *uint         `placeholder:"N" help:"Read the entries of one reader or mirror only: number N, modulo their count. Give each machine its own N. Default: all."`
	StartIndex int64         `placeholder:"INDEX" help:"Skip the entries of log 1 below this index, such as those of an initial log."`
	Timeout    time.Duration `default:"30s" help:"How long to wait for all readers and mirrors to serve the same checkpoint."`

	Degraded []Interval `placeholder:"START/END" help:"An interval with faults or overload that the history does not record, in RFC 3339 times. No latency is promised in it."`
	Outages  []Interval `name:"outage" placeholder:"START/END" help:"An interval throughout which no quorum of mirrors was reachable, and that the history does not record."`
}

// checker contains the state of one Run. Its fields other than results do not change while files are read, and are safe for concurrent use.
type checker struct {
	config   *Config
	keys     *keySet
	logs     []*finalLog
	timeline timeline
	results
}

// results is what history files contribute to a Run.
type results struct {
	summary *Summary
	faults  []*history.Fault

	ordersByKey      map[history.Digest]*orderState
	unvalidatedNames map[history.Digest]bool // of the orders with a wrong challenge response
	// cosignedSubtrees contains the subtrees for which a recorded certificate has a quorum of valid cosignatures, and
	// usedSubtrees counts the received certificates of each subtree.
	cosignedSubtrees map[subtree]bool
	usedSubtrees     map[subtree]int64
	sealTimestamps   map[subtree]int64 // of the CA's checkpoints
	cosignings       []cosigning
}

func newResults(keys *keySet) results {
	return results{
		summary: newSummary(keys), ordersByKey: map[history.Digest]*orderState{}, unvalidatedNames: map[history.Digest]bool{},
		cosignedSubtrees: map[subtree]bool{}, usedSubtrees: map[subtree]int64{}, sealTimestamps: map[subtree]int64{},
	}
}

func (r *results) add(other *results) {
	r.summary.Partitions = append(r.summary.Partitions, other.summary.Partitions...)
	r.summary.addFindings(other.summary)
	r.faults = append(r.faults, other.faults...)
	r.cosignings = append(r.cosignings, other.cosignings...)
	maps.Copy(r.ordersByKey, other.ordersByKey)
	maps.Copy(r.unvalidatedNames, other.unvalidatedNames)
	maps.Copy(r.cosignedSubtrees, other.cosignedSubtrees)
	maps.Copy(r.sealTimestamps, other.sealTimestamps)
	for used, certificateCount := range other.usedSubtrees {
		r.usedSubtrees[used] += certificateCount
	}
}

// partition is the state of one history file, within which account numbers and order URLs are unique. It has its own results.
type partition struct {
	checker
	name        string
	ordersByURL map[history.Digest]*orderState
	accounts    map[uint64]*accountState
}

// Run checks the history and the logs. An error means that the input is unusable; violations are in the summary.
func Run(ctx context.Context, config Config) (*Summary, error) {
	paths, err := listHistoryFiles(config.History)
	if err != nil {
		return nil, err
	}
	keys, err := loadKeySet(config.Trust)
	if err != nil {
		return nil, err
	}
	c := &checker{config: &config, keys: keys, results: newResults(keys)}
	if err := c.openLogs(ctx); err != nil {
		return nil, err
	}
	// The other records are evaluated against the faults.
	faultsPath := filepath.Join(config.History, history.FaultPartition+history.Extension)
	if index := slices.Index(paths, faultsPath); index >= 0 {
		if err := c.checkFiles(ctx, faultsPath); err != nil {
			return nil, err
		}
		paths = slices.Delete(paths, index, index+1)
	}
	c.timeline = c.buildTimeline()
	if err := c.checkFiles(ctx, paths...); err != nil {
		return nil, err
	}
	for _, log := range c.logs {
		c.scanCopies(ctx, log)
	}
	c.checkOrderLeaves()
	c.checkUsedSubtrees()
	c.checkSealTimestamps()
	c.checkCosigningOrder()
	return c.summary, ctx.Err()
}

func listHistoryFiles(directory string) ([]string, error) {
	if directory == "" {
		return nil, nil
	}
	paths, err := filepath.Glob(filepath.Join(directory, "*"+history.Extension))
	if err != nil || len(paths) == 0 {
		return nil, fmt.Errorf("--history: %s has no file named *%s", directory, history.Extension)
	}
	return paths, nil
}

// checkFiles reads the files concurrently, and adds their results in the order of paths.
func (c *checker) checkFiles(ctx context.Context, paths ...string) error {
	fileResults := make([]results, len(paths))
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(runtime.GOMAXPROCS(0))
	for index, path := range paths {
		p := &partition{
			checker: *c, name: strings.TrimSuffix(filepath.Base(path), history.Extension),
			ordersByURL: map[history.Digest]*orderState{}, accounts: map[uint64]*accountState{},
		}
		p.results = newResults(c.keys)
		group.Go(func() error {
			defer func() { fileResults[index] = p.results }()
			return p.checkFile(ctx, path)
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	for index := range fileResults {
		c.add(&fileResults[index])
		fileResults[index] = results{}
	}
	return nil
}

func (p *partition) checkFile(ctx context.Context, path string) error {
	// Every machine needs the faults, so only the other files must be checked exactly once.
	if p.name != history.FaultPartition {
		p.summary.Partitions = []string{p.name}
	}
	for record, err := range history.ReadFile(path) {
		if err != nil {
			return err
		}
		switch {
		case ctx.Err() != nil:
			return ctx.Err()
		case record.Order != nil:
			p.checkOrder(record.Order)
		case record.OrderRead != nil:
			p.checkOrderRead(record.OrderRead)
		case record.Account != nil:
			p.checkAccountOperation(record.Account)
		case record.Nonce != nil:
			p.checkNonceProbe(record.Nonce)
		case record.Certificate != nil:
			p.checkCertificate(record.Certificate)
		case record.Mirror != nil:
			p.checkMirrorExchange(record.Mirror)
		case record.Fault != nil:
			p.faults = append(p.faults, record.Fault)
		}
	}
	return nil
}
