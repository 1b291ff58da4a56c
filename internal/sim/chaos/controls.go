package chaos

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"heliotrope.example/mtca/internal/config"
	"heliotrope.example/mtca/internal/devcluster"
	"heliotrope.example/mtca/internal/provision"
	"heliotrope.example/mtca/internal/sim/history"
)

// Controls lets a Config.Procedure do what a Script cannot: overlap faults freely, and act between them.
type Controls struct {
	// Endpoints has the nodes' actual configuration files and data directories.
	Endpoints *devcluster.Endpoints
	// History takes the records of the procedure's own orders. A leaf without an order fails the run.
	History *history.Writer

	runner *runner
}

// ActiveFault is a fault that is in effect until Repair.
type ActiveFault struct {
	Nodes []devcluster.Node

	runner *runner
	result FaultResult
	start  time.Time
	repair func() error
}

// InjectFault starts a fault on targets, which are as in a Script.
func (c *Controls) InjectFault(ctx context.Context, kind string, targets ...string) (*ActiveFault, error) {
	if err := checkFaultKind(kind); err != nil {
		return nil, err
	}
	injections, err := c.runner.resolveTargets(ctx, []Fault{{Kind: kind, Targets: targets}})
	if err != nil {
		return nil, err
	}
	return c.runner.injectFault(kind, injections[0])
}

// WaitUntilRecovered waits until every node is ready, and every reader and mirror has caught up.
func (c *Controls) WaitUntilRecovered(ctx context.Context) error {
	return c.runner.waitUntilRecovered(ctx)
}

// AdoptUpdate follows "mtca init --update" in a run without volumes. It gives the nodes their new files, without a reload, and
// updates Endpoints. It returns the added nodes, which are not started, and the removed ones, which go on running.
func (c *Controls) AdoptUpdate() (added, removed []devcluster.Node, err error) {
	r, directory := c.runner, c.GetDirectory()
	settings, err := config.LoadCluster(filepath.Join(directory, provision.RecordFile))
	if err != nil {
		return nil, nil, err
	}
	updated, err := devcluster.DescribeCluster(settings, directory, r.config.Program)
	if err != nil {
		return nil, nil, err
	}
	previous := r.nodes
	r.nodes, r.Endpoints.ReaderLogURLs = updated.Nodes, updated.ReaderLogURLs
	if err := r.rewriteConfiguration(false); err != nil {
		return nil, nil, err
	}
	c.Endpoints.Nodes, c.Endpoints.ReaderLogURLs = r.nodes, updated.ReaderLogURLs
	c.Endpoints.Mirrors, r.Endpoints.Mirrors = updated.Mirrors, updated.Mirrors
	return subtractNodes(r.nodes, previous), subtractNodes(previous, r.nodes), nil
}

func subtractNodes(nodes, omitted []devcluster.Node) []devcluster.Node {
	return slices.DeleteFunc(slices.Clone(nodes), func(node devcluster.Node) bool {
		return slices.ContainsFunc(omitted, func(other devcluster.Node) bool { return other.Name == node.Name })
	})
}

// GetDirectory returns the cluster's output directory of "mtca init".
func (c *Controls) GetDirectory() string {
	return filepath.Join(c.runner.config.Directory, clusterDirectory)
}

// StartNodes starts nodes, which are stopped or new.
func (c *Controls) StartNodes(nodes ...devcluster.Node) error { return c.runner.startNodes(nodes) }

// StopNodes ends nodes gracefully, one after the other.
func (c *Controls) StopNodes(nodes ...devcluster.Node) (err error) {
	for _, node := range nodes {
		err = errors.Join(err, c.runner.StopNode(node, syscall.SIGTERM))
	}
	return err
}

// injectFault undoes a partial injection before it returns an error.
func (r *runner) injectFault(kind string, injection *injection) (*ActiveFault, error) {
	repair, err := listFaultKinds()[kind].inject(injection)
	if err != nil {
		if repair != nil {
			err = errors.Join(err, repair())
		}
		return nil, err
	}
	active := &ActiveFault{Nodes: injection.targets, runner: r, start: time.Now(), repair: repair}
	active.result = FaultResult{Kind: kind, Detail: injection.detail, Start: active.start.Sub(r.start).Seconds()}
	for _, node := range injection.targets {
		active.result.Nodes = append(active.result.Nodes, node.Name)
	}
	fmt.Fprintf(r.config.Output, "%7.1fs  %s %v %s\n", active.result.Start, kind, active.result.Nodes, injection.detail)
	return active, nil
}

// Repair records the fault in the history and ends it, without waiting for the recovery.
func (f *ActiveFault) Repair() error {
	faults := f.runner.faults
	f.result.End = time.Since(f.runner.start).Seconds()
	faults.Write(history.Record{Fault: &history.Fault{Kind: f.result.Kind, Nodes: f.result.Nodes, Start: faults.ConvertTime(f.start), End: faults.Now()}})
	return f.repair()
}

func (r *runner) newControls(clients *history.Writer) *Controls {
	endpoints := *r.Endpoints
	endpoints.Nodes = r.nodes
	return &Controls{Endpoints: &endpoints, History: clients, runner: r}
}

// runProcedure runs Config.Procedure, and waits for the recovery.
func (r *runner) runProcedure(ctx context.Context, clients *history.Writer) error {
	r.config.Procedure(r.newControls(clients))
	return r.waitUntilRecovered(ctx)
}
