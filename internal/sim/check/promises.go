package check

import (
	"errors"
	"fmt"
	"io"
	"strings"
	"text/tabwriter"
)

// Promise names one check.
type Promise string

// The promises. listDefinitions describes them.
const (
	NoFork         Promise = "no-fork"
	SealTimestamps Promise = "seal-timestamps"
	Timestamps     Promise = "timestamps"
	MirrorOrder    Promise = "mirror-order"
	CopiesAgree    Promise = "copies-agree"
	Certificates   Promise = "certificates"
	Logged         Promise = "logged"
	Stored         Promise = "stored"
	Outage         Promise = "outage"
	OneLeaf        Promise = "one-leaf"
	OrderedLeaves  Promise = "ordered-leaves"
	Validation     Promise = "validation"
	Landmarks      Promise = "landmarks"
	DurableAccount Promise = "durable-account"
	DurableOrder   Promise = "durable-order"
	StableDownload Promise = "stable-download"
	Deactivation   Promise = "deactivation"
	Nonces         Promise = "nonces"
	Latency        Promise = "latency"
)

type definition struct {
	promise     Promise
	description string
	unit        string // what Finding.Checked counts
}

func listDefinitions() []definition {
	return []definition{
		{NoFork, "every signed checkpoint and subtree is part of the final log", "statements"},
		{SealTimestamps, "a larger checkpoint of the CA has no earlier timestamp", "checkpoints"},
		{Timestamps, "no signature is post-dated, and notBefore lies in the hour before the order", "timestamps"},
		{MirrorOrder, "no mirror cosigns a smaller checkpoint than before", "cosignatures"},
		{CopiesAgree, "readers and mirrors serve one cosigned checkpoint, and entries that hash to it", "copies"},
		{Certificates, "a received certificate verifies offline, with a quorum of cosignatures or a landmark", "certificates"},
		{Logged, "a received certificate is in the log, with the order's names and key", "certificates"},
		{Stored, "a quorum of mirrors stores every received certificate", "certificates"},
		{Outage, "nothing is issued while no quorum of mirrors responds", "orders"},
		{OneLeaf, "an order has at most one leaf: one if it is valid, none if it is invalid", "orders"},
		{OrderedLeaves, "every leaf belongs to an order", "leaves"},
		{Validation, "a wrong challenge response gives no authorization and no leaf", "orders"},
		{Landmarks, "readers agree on landmarks, which expire after their entries", "landmarks"},
		{DurableAccount, "no acknowledged account is lost", "requests"},
		{DurableOrder, "no acknowledged order is lost or returns to an earlier status", "reads"},
		{StableDownload, "the bytes of a certificate never change", "downloads"},
		{Deactivation, "no request succeeds after a deactivation was visible", "requests"},
		{Nonces, "no nonce is accepted twice", "nonces"},
		{Latency, "while healthy, 99% of orders are issued within 10 s", "orders"},
	}
}

// Outcome is the result of a check.
type Outcome string

// Outcomes.
const (
	Passed    Outcome = "passed"
	Failed    Outcome = "FAILED"
	NotTested Outcome = "not tested"
)

// Result is the judgment of one promise.
type Result struct {
	Promise     Promise `json:"promise"`
	Description string  `json:"description"`
	Outcome     Outcome `json:"outcome"`
	Unit        string  `json:"unit"`
	Finding
}

// FormatCounts says how much was checked.
func (v Result) FormatCounts() string {
	if v.Violations == 0 {
		return fmt.Sprintf("%d %s", v.Checked, v.Unit)
	}
	return fmt.Sprintf("%d %s, %d violations", v.Checked, v.Unit, v.Violations)
}

// Evaluate returns a result for each promise. complete says that the summary covers every client that the CA had.
func (s *Summary) Evaluate(complete bool) []Result {
	var checkResults []Result
	for _, definition := range listDefinitions() {
		checkResult := Result{Promise: definition.promise, Description: definition.description, Unit: definition.unit}
		switch {
		case checkResult.Promise == Stored:
			checkResult.Finding = s.evaluateStorage()
		case checkResult.Promise == OrderedLeaves && complete:
			checkResult.Finding = s.evaluateLeafCounts()
		case s.Findings[checkResult.Promise] != nil:
			checkResult.Finding = *s.Findings[checkResult.Promise]
		}
		var allowedViolations int64
		if checkResult.Promise == Latency {
			allowedViolations = checkResult.Checked / 100
		}
		switch {
		case checkResult.Violations > allowedViolations:
			checkResult.Outcome = Failed
		case checkResult.Checked == 0:
			checkResult.Outcome = NotTested
		default:
			checkResult.Outcome = Passed
		}
		checkResults = append(checkResults, checkResult)
	}
	return checkResults
}

// evaluateStorage tests nothing if the result depends on mirrors whose entries no machine has read.
func (s *Summary) evaluateStorage() (finding Finding) {
	for number, log := range s.Logs {
		storingCount := 0
		for _, size := range log.MirrorSizes {
			if size >= log.ReceivedEnd {
				storingCount++
			}
		}
		if storingCount >= s.Quorum {
			finding.Checked += log.ReceivedCount
		} else if unreadCount := s.MirrorCount - len(log.MirrorSizes); storingCount+unreadCount < s.Quorum {
			finding.Checked += log.ReceivedCount
			finding.addViolation(1, "%d mirrors store index %d of log %d, expected %d", storingCount, log.ReceivedEnd-1, number, s.Quorum)
		}
	}
	return finding
}

func (s *Summary) evaluateLeafCounts() (finding Finding) {
	for number, log := range s.Logs {
		finding.Checked += log.LeafCount
		if excess := log.LeafCount - log.OrderedCount; excess > 0 {
			finding.addViolation(excess, "log %d has %d leaves, of which %d have the key of a finalize request", number, log.LeafCount, log.OrderedCount)
		}
	}
	return finding
}

// JoinFailures returns an error that names each failed promise, or nil.
func JoinFailures(checkResults []Result) (err error) {
	for _, checkResult := range checkResults {
		if checkResult.Outcome == Failed {
			err = errors.Join(err, fmt.Errorf("failed: %s", checkResult.Description))
		}
	}
	return err
}

// WriteResults prints a table of results, followed by examples of the failures.
func WriteResults(output io.Writer, checkResults []Result) error {
	writer := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	for _, checkResult := range checkResults {
		fmt.Fprintf(writer, "%s\t%s\t%s\t%s\n", checkResult.Outcome, checkResult.Promise, checkResult.Description, checkResult.FormatCounts())
	}
	for _, checkResult := range checkResults {
		if checkResult.Outcome == Failed {
			fmt.Fprintf(writer, "\n%s:\n  %s\n", checkResult.Promise, strings.Join(checkResult.Examples, "\n  "))
		}
	}
	return writer.Flush()
}
