package nodeapi

import (
	"fmt"
	"slices"

	"heliotrope.example/mtca/internal/rpc"
)

// Merge adds what other contains to t.
func (t *Topology) Merge(other *Topology) {
	mergeIDs := func(a, b []string) []string { return slices.Compact(slices.Sorted(slices.Values(slices.Concat(a, b)))) }
	t.OrderShardCount = max(t.OrderShardCount, other.OrderShardCount)
	t.ActivatedCAIDs, t.RetiredCAIDs = mergeIDs(t.ActivatedCAIDs, other.ActivatedCAIDs), mergeIDs(t.RetiredCAIDs, other.RetiredCAIDs)
}

// CheckShardCount returns an rpc.ErrUnavailable if a shard after the first shardCount receives orders.
func (t *Topology) CheckShardCount(shardCount int) error {
	if t.OrderShardCount > shardCount {
		return outdatedError(fmt.Sprintf("shard-%d receives orders", t.OrderShardCount))
	}
	return nil
}

// CheckActivations returns an rpc.ErrUnavailable if t has an activated CA that is missing from loadedIDs.
func (t *Topology) CheckActivations(loadedIDs []string) error {
	return checkCAIDs(t.ActivatedCAIDs, loadedIDs, "has been activated")
}

// CheckRetirements returns an rpc.ErrUnavailable if t has a retired CA that is missing from loadedIDs.
func (t *Topology) CheckRetirements(loadedIDs []string) error {
	return checkCAIDs(t.RetiredCAIDs, loadedIDs, "is retired")
}

func checkCAIDs(ids, loadedIDs []string, change string) error {
	for _, id := range ids {
		if !slices.Contains(loadedIDs, id) {
			return outdatedError("CA " + id + " " + change)
		}
	}
	return nil
}

// outdatedError names a change that is missing from the node's cluster file.
type outdatedError string

func (e outdatedError) Error() string {
	return "the node's cluster file is outdated: " + string(e) + "; copy the current files to the node, and reload it"
}

func (outdatedError) Unwrap() error { return rpc.ErrUnavailable }
