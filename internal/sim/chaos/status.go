package chaos

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"time"

	"heliotrope.example/mtca/internal/api/nodeapi"
	"heliotrope.example/mtca/internal/devcluster"
	"heliotrope.example/mtca/internal/timeutil"
	"heliotrope.example/mtca/logclient"
)

const (
	// recoveryTimeout is far above the expected time, so that it also holds on a busy machine.
	recoveryTimeout = 2 * time.Minute
	pollInterval    = 100 * time.Millisecond
	statusTimeout   = 5 * time.Second
)

// waitUntil calls check until it returns nil, and returns its last error after recoveryTimeout.
func waitUntil(ctx context.Context, check func(context.Context) error) error {
	for deadline := time.Now().Add(recoveryTimeout); ; {
		checkCtx, cancel := context.WithTimeout(ctx, statusTimeout)
		err := check(checkCtx)
		cancel()
		if err == nil {
			return nil
		}
		if time.Now().After(deadline) {
			return fmt.Errorf("after %v: %w", recoveryTimeout, err)
		}
		if err := timeutil.Sleep(ctx, pollInterval); err != nil {
			return err
		}
	}
}

// listLogURLs returns the log prefix of each reader and mirror.
func (c *cluster) listLogURLs() []string {
	urls := slices.Clone(c.Endpoints.ReaderLogURLs)
	for _, mirror := range c.Endpoints.Mirrors {
		urls = append(urls, mirror.LogURL)
	}
	return urls
}

// fetchLogSizes returns the checkpoint size of each reader and mirror, and their URLs.
func (c *cluster) fetchLogSizes(ctx context.Context) (sizes []uint64, urls []string, err error) {
	urls = c.listLogURLs()
	sizes = make([]uint64, len(urls))
	for index, url := range urls {
		client, err := logclient.New(url, http.DefaultClient)
		if err != nil {
			return nil, nil, err
		}
		checkpoint, err := client.FetchCheckpoint(ctx)
		if err == nil {
			sizes[index] = checkpoint.Size
		} else if !errors.Is(err, logclient.ErrNotFound) {
			return nil, nil, err
		}
	}
	return sizes, urls, nil
}

// waitUntilRecovered waits until every node is ready, and then until every reader and mirror has
// the entries that any of them had at that time.
func (c *cluster) waitUntilRecovered(ctx context.Context) error {
	var requiredSize uint64
	return waitUntil(ctx, func(ctx context.Context) error {
		var problems []error
		statuses := devcluster.CollectStatuses(ctx, c.nodes)
		for _, status := range statuses {
			if !status.Ready {
				problems = append(problems, fmt.Errorf("%s is not ready: %s", status.Name, status.Reason))
			}
		}
		if err := errors.Join(append(problems, nodeapi.CheckReady(statuses))...); err != nil {
			return err
		}
		sizes, urls, err := c.fetchLogSizes(ctx)
		if err != nil {
			return err
		}
		requiredSize = cmp.Or(requiredSize, slices.Max(sizes))
		if index := slices.Index(sizes, slices.Min(sizes)); sizes[index] < requiredSize {
			return fmt.Errorf("%s has %d entries, expected at least %d", urls[index], sizes[index], requiredSize)
		}
		return nil
	})
}

// waitUntilIdle waits until all readers and mirrors have had the same size for a second.
func (c *cluster) waitUntilIdle(ctx context.Context) error {
	var size uint64
	changed := time.Now()
	return waitUntil(ctx, func(ctx context.Context) error {
		sizes, _, err := c.fetchLogSizes(ctx)
		if err != nil {
			return err
		}
		if slices.Min(sizes) != size || slices.Max(sizes) != size {
			size, changed = slices.Max(sizes), time.Now()
		}
		if time.Since(changed) < time.Second {
			return fmt.Errorf("readers and mirrors have the sizes %v, expected one constant size", sizes)
		}
		return nil
	})
}

// selectNodes resolves the targets of a fault. It skips the nodes in taken, and adds the result to it.
func selectNodes(nodes []devcluster.Node, statuses []nodeapi.Status, targets []string, taken map[string]bool, random *rand.Rand) ([]devcluster.Node, error) {
	var selected []devcluster.Node
	for _, target := range targets {
		name, selector, _ := strings.Cut(target, ":")
		var matches []devcluster.Node
		for index, node := range nodes {
			isLeader := statuses[index].Leader
			isSelected := map[string]bool{"": true, "any": true, "leader": isLeader, "follower": node.Group != "" && !isLeader}[selector]
			if isSelected && !taken[node.Name] && slices.Contains([]string{"all", node.Name, cmp.Or(node.Group, node.Name), string(node.Role)}, name) {
				matches = append(matches, node)
			}
		}
		if len(matches) == 0 {
			return nil, fmt.Errorf("target %q matches no node that is free of other faults", target)
		}
		if selector != "" {
			// One sample per target keeps later choices independent of which node leads.
			matches = []devcluster.Node{matches[random.Uint64()%uint64(len(matches))]}
		}
		for _, node := range matches {
			taken[node.Name] = true
		}
		selected = append(selected, matches...)
	}
	return selected, nil
}
