package chaos

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"heliotrope.example/mtca/internal/api/nodeapi"
	"heliotrope.example/mtca/internal/devcluster"
	"heliotrope.example/mtca/internal/timeutil"
)

const (
	outboundDelay = 200 * time.Millisecond
	// A limited disk admits writes 5 times a second. That is the rate of synchronized appends at 50 IOPS, on a
	// file system where each takes 10 operations.
	limitedDiskStallTime = 200 * time.Millisecond
)

// partitionPairs blocks the traffic between the first target and each of the others.
func (i *injection) partitionPairs() (func() error, error) {
	if len(i.targets) < 2 {
		return nil, errors.New("pairwise-partition needs at least 2 nodes")
	}
	isPair := func(first, other string) bool {
		return first == i.targets[0].Name && slices.ContainsFunc(i.targets, func(node devcluster.Node) bool { return node.Name == other })
	}
	return i.addLinkRule(linkRule{blocked: true, matches: func(from, to string) bool { return isPair(from, to) || isPair(to, from) }})
}

// sleepAndTimeLeadershipTransfer sleeps for duration. It returns after how many seconds another replica led the group of node,
// or 0 if none did.
func (c *cluster) sleepAndTimeLeadershipTransfer(ctx context.Context, node devcluster.Node, duration time.Duration) (seconds float64, err error) {
	others := slices.DeleteFunc(slices.Clone(c.nodes), func(other devcluster.Node) bool {
		return other.Group == "" || other.Group != node.Group || other.Name == node.Name
	})
	start := time.Now()
	pollCtx, cancel := context.WithTimeout(ctx, duration)
	defer cancel()
	for len(others) > 0 && seconds == 0 && timeutil.Sleep(pollCtx, pollInterval) == nil {
		if slices.ContainsFunc(devcluster.CollectStatuses(pollCtx, others), func(status nodeapi.Status) bool { return status.Leader }) {
			seconds = time.Since(start).Seconds()
		}
	}
	<-pollCtx.Done()
	return seconds, ctx.Err()
}

// sumTerms adds the Raft terms of all groups. Each change of leader raises the sum by at least 1.
func (c *cluster) sumTerms(ctx context.Context) (sum int) {
	ctx, cancel := context.WithTimeout(ctx, statusTimeout)
	defer cancel()
	terms := map[string]float64{}
	for index, status := range devcluster.CollectStatuses(ctx, c.nodes) {
		details, _ := status.Details.(map[string]any)
		for _, key := range []string{"term", "Term"} { // of the sequencer, and of a shard
			term, _ := details[key].(float64)
			terms[c.nodes[index].Group] = max(terms[c.nodes[index].Group], term)
		}
	}
	for _, term := range terms {
		sum += int(term)
	}
	return sum
}

// writeImpairedLeaders leaves each leader in contact with its followers, so that no election replaces it.
func writeImpairedLeaders(w *scriptWriter) {
	faults := []string{
		"pairwise-partition sequencer:leader,mirror-1,mirror-2,mirror-3",
		"pairwise-partition shard:leader,sequencer",
		"pairwise-partition shard:leader,frontend",
		"outbound-delay sequencer:leader",
		"outbound-delay shard:leader",
	}
	if !w.Short {
		faults = append(faults, "pairwise-partition sequencer:leader,shard", "pairwise-partition sequencer:leader,reader")
	}
	if w.Volumes {
		faults = append(faults, "limited-disk sequencer:leader", "limited-disk shard:leader")
	}
	for _, fault := range faults {
		w.addStep("%s %s", fault, chooseVersion(w, "20s", "4s"))
	}
}

func limitLeadershipTransferTime(limit time.Duration) criterion {
	return criterion{fmt.Sprint("each impaired leader hands over within ", limit), true, func(r *Result) (bool, string) {
		longest := 0.0
		for _, fault := range r.Faults {
			if fault.LeadershipTransferSeconds == 0 {
				return false, fmt.Sprintf("%s led throughout %s", fault.Nodes[0], fault.Kind)
			}
			longest = max(longest, fault.LeadershipTransferSeconds)
		}
		return len(r.Faults) > 0 && longest <= limit.Seconds(), fmt.Sprintf("slowest after %.1f s", longest)
	}}
}

// limitLeaderChanges is a performance criterion, because replicas that are starved of CPU start elections.
func limitLeaderChanges(limit int) criterion {
	return criterion{fmt.Sprintf("a fault changes leaders at most %d times", limit), true, func(r *Result) (bool, string) {
		largest := 0
		for _, fault := range r.Faults {
			largest = max(largest, fault.NewTermCount)
		}
		return len(r.Faults) > 0 && largest <= limit, fmt.Sprintf("at most %d new terms", largest)
	}}
}
