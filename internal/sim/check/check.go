// Package check compares a recorded history and the final logs of readers and mirrors with the promises of
// docs/guarantees.md. It shares no parsing or verification code with the server: Merkle trees are torchwood's, and
// the other formats are decoded here.
//
// Run checks the history files of one machine, with memory proportional to their orders and independent of the log's
// size. Summary.Merge combines machines, and Summary.Evaluate gives the verdicts.
package check

import (
	"context"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"heliotrope.example/mtca/internal/sim/history"
)

// Config is the input of Run. Issuance must have stopped. The struct tags define command-line flags.
type Config struct {
	History string            `placeholder:"DIR" help:"This machine's history files. Without it, only the logs are checked."`
	Trust   string            `placeholder:"FILE" help:"trust.json."`
	Readers []string          `name:"reader" placeholder:"URL" help:"A reader's URL, without the log number."`
	Mirrors map[string]string `name:"mirror" placeholder:"NODE=URL" help:"A mirror's node name and URL, without the origin hash."`

	Copy       *uint         `placeholder:"N" help:"Read the entries of one reader or mirror only: number N, modulo their count. Give each machine its own N. Default: all."`
	StartIndex int64         `placeholder:"INDEX" help:"Skip the entries of log 1 below this index, such as those of an initial log."`
	Timeout    time.Duration `default:"30s" help:"How long to wait for all readers and mirrors to serve the same checkpoint."`

	Degraded []Interval `placeholder:"START/END" help:"An interval with faults or overload that the history does not record, in RFC 3339 times. No latency is promised in it."`
	Outages  []Interval `name:"outage" placeholder:"START/END" help:"An interval throughout which no quorum of mirrors was reachable, and that the history does not record."`
}

// checker holds the state of one Run.
type checker struct {
	config   *Config
	summary  *Summary
	keys     *keySet
	logs     []*finalLog
	faults   []*history.Fault
	timeline timeline

	ordersByKey      map[history.Digest]*orderState
	unvalidatedNames map[history.Digest]bool // of the orders with a wrong challenge response
	// cosignedSubtrees holds the subtrees for which a recorded certificate has a quorum of valid cosignatures, and
	// usedSubtrees counts the received certificates of each subtree.
	cosignedSubtrees map[subtree]bool
	usedSubtrees     map[subtree]int64
	sealTimestamps   map[subtree]int64 // of the CA's checkpoints
	cosignings       []cosigning
}

// partition is the state of one history file, within which account numbers and order URLs are unique.
type partition struct {
	*checker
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
	c := &checker{
		config: &config, summary: newSummary(keys), keys: keys,
		ordersByKey: map[history.Digest]*orderState{}, unvalidatedNames: map[history.Digest]bool{},
		cosignedSubtrees: map[subtree]bool{}, usedSubtrees: map[subtree]int64{}, sealTimestamps: map[subtree]int64{},
	}
	if err := c.openLogs(ctx); err != nil {
		return nil, err
	}
	for _, path := range paths {
		c.timeline = c.buildTimeline()
		if err := c.checkFile(ctx, path); err != nil {
			return nil, err
		}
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

// listHistoryFiles returns the faults' file first, because the other records are evaluated against it.
func listHistoryFiles(directory string) ([]string, error) {
	if directory == "" {
		return nil, nil
	}
	paths, err := filepath.Glob(filepath.Join(directory, "*"+history.Extension))
	if err != nil || len(paths) == 0 {
		return nil, fmt.Errorf("--history: %s has no file named *%s", directory, history.Extension)
	}
	if index := slices.Index(paths, filepath.Join(directory, history.FaultPartition+history.Extension)); index > 0 {
		paths[0], paths[index] = paths[index], paths[0]
	}
	return paths, nil
}

func (c *checker) checkFile(ctx context.Context, path string) error {
	p := partition{
		checker: c, name: strings.TrimSuffix(filepath.Base(path), history.Extension),
		ordersByURL: map[history.Digest]*orderState{}, accounts: map[uint64]*accountState{},
	}
	// Every machine needs the faults, so only the other files must be checked exactly once.
	if p.name != history.FaultPartition {
		c.summary.Partitions = append(c.summary.Partitions, p.name)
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
			c.checkCertificate(record.Certificate)
		case record.Mirror != nil:
			c.checkMirrorExchange(record.Mirror)
		case record.Fault != nil:
			c.faults = append(c.faults, record.Fault)
		}
	}
	return nil
}
