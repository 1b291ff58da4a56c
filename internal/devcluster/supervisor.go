// Package devcluster runs a whole cluster on loopback, one process per node, as `mtca dev`.
package devcluster

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"runtime"
	"sync"
	"time"

	"heliotrope.example/mtca/internal/api/nodeapi"
	"heliotrope.example/mtca/internal/exclusive"
	"heliotrope.example/mtca/internal/testdns"
)

const (
	pollInterval     = 50 * time.Millisecond
	progressInterval = 10 * time.Second
	nodeStopTimeout  = 4 * time.Second
)

type supervisor struct {
	output    io.Writer
	endpoints *Endpoints
	processes []*Process // in the order of endpoints.Nodes
	exits     chan int   // indexes of processes that have exited
}

// Run starts the cluster that options describes, writes EndpointsFile when it can issue, and stops it when ctx is done.
// It reports progress to output. It does not restart a node that exits.
func Run(ctx context.Context, options Options, output io.Writer) (err error) {
	if options.Directory, err = filepath.Abs(options.Directory); err != nil {
		return err
	}
	if err := os.MkdirAll(options.Directory, 0o755); err != nil {
		return err
	}
	lock, err := exclusive.LockDirectory(options.Directory)
	if err != nil {
		return err
	}
	defer lock.Close()
	endpointsPath := filepath.Join(options.Directory, EndpointsFile)
	if err := os.Remove(endpointsPath); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	defer os.Remove(endpointsPath)

	endpoints, err := prepareCluster(&options)
	if err != nil {
		return err
	}
	endpoints.SupervisorPID = os.Getpid()
	if options.Resolver == "" {
		stopDNS, err := startDNS(&options)
		if err != nil {
			return err
		}
		defer stopDNS()
		endpoints.DNSControlURL = "http://" + options.getAddress(dnsControlPortOffset)
	}
	s := &supervisor{output: output, endpoints: endpoints, exits: make(chan int, len(endpoints.Nodes))}
	defer s.stopNodes()
	fmt.Fprintf(output, "Starting %d nodes in %s.\n", len(endpoints.Nodes), options.Directory)
	if err := s.startNodes(); err != nil {
		return err
	}
	if err := s.waitUntilReady(ctx); err != nil || ctx.Err() != nil {
		return err
	}
	// This precedes the file, so that it does not mix with the output of a script that waits for the file.
	fmt.Fprintf(output, "The cluster can issue. Ctrl-C stops it.\n  ACME directory  %s\n  TLS root        %s\n"+
		"  http-01 port    %d\n  Log             %s\n  Status page     %s\n  All endpoints   %s\n",
		endpoints.ACMEDirectory, endpoints.TLSRoot, endpoints.HTTP01Port, endpoints.LogURL, endpoints.StatusPageURL, endpointsPath)
	if err := endpoints.write(endpointsPath); err != nil {
		return err
	}
	s.reportExits(ctx)
	return nil
}

func prepareCluster(options *Options) (*Endpoints, error) {
	program, err := os.Executable()
	if err != nil {
		return nil, err
	}
	cluster, err := options.provisionCluster()
	if err != nil {
		return nil, err
	}
	endpoints, err := DescribeCluster(cluster, options.Directory, program)
	if err == nil && options.InitialLogDirectory != "" {
		err = seedLogs(endpoints, options.InitialLogDirectory)
	}
	return endpoints, err
}

func startDNS(options *Options) (stop func(), err error) {
	listener, err := exclusive.Listen(options.getAddress(dnsControlPortOffset))
	if err != nil {
		return nil, fmt.Errorf("starting the test DNS server (is --base-port %d in use?): %w", options.BasePort, err)
	}
	server, err := testdns.Start(testdns.Config{Address: options.getAddress(dnsPortOffset), SocketCount: min(runtime.GOMAXPROCS(0), 8)})
	if err != nil {
		listener.Close()
		return nil, err
	}
	control := &http.Server{Handler: server.ControlHandler(), ReadHeaderTimeout: 10 * time.Second}
	go func() { _ = control.Serve(listener) }() // It returns when stop closes it.
	return func() {
		control.Close()
		server.Close()
	}, nil
}

func (s *supervisor) startNodes() error {
	for index := range s.endpoints.Nodes {
		node := &s.endpoints.Nodes[index]
		process, err := StartProcess(node.Command, node.LogFile)
		if err != nil {
			return fmt.Errorf("starting %s: %w", node.Name, err)
		}
		node.PID = process.PID()
		s.processes = append(s.processes, process)
		go func() {
			<-process.Exited
			s.exits <- index
		}()
	}
	return nil
}

// waitUntilReady returns nil when the cluster can issue and its WAL archives are complete, or ctx is done, and an error if a node exits first.
func (s *supervisor) waitUntilReady(ctx context.Context) error {
	progress := time.NewTicker(progressInterval)
	defer progress.Stop()
	for {
		problem := s.checkReady(ctx)
		if problem == nil {
			return nil
		}
		select {
		case <-ctx.Done():
			return nil
		case index := <-s.exits:
			if ctx.Err() != nil {
				return nil // Ctrl-C reaches the nodes too.
			}
			node := s.endpoints.Nodes[index]
			return fmt.Errorf("%s did not start (%v). The end of %s:\n%s",
				node.Name, s.processes[index].GetState(), node.LogFile, ReadLogTail(node.LogFile, 3))
		case <-progress.C:
			fmt.Fprintf(s.output, "Waiting:\n%v\n", problem)
		case <-time.After(pollInterval):
		}
	}
}

func (s *supervisor) checkReady(ctx context.Context) error {
	statuses := CollectStatuses(ctx, s.endpoints.Nodes)
	for index, status := range statuses {
		if node := s.endpoints.Nodes[index]; status.Ready && status.PID != node.PID {
			return fmt.Errorf("process %d, which is not of this cluster, responds at %s", status.PID, node.StatusURL)
		}
	}
	return nodeapi.CheckArchives(statuses)
}

func (s *supervisor) reportExits(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case index := <-s.exits:
			if node := s.endpoints.Nodes[index]; ctx.Err() == nil {
				fmt.Fprintf(s.output, "%s exited (%v). Restart it with: %s serve --config %s\n",
					node.Name, s.processes[index].GetState(), node.Command[0], node.ConfigFile)
			}
		}
	}
}

func (s *supervisor) stopNodes() {
	var stops sync.WaitGroup
	for _, process := range s.processes {
		stops.Go(func() { process.Stop(nodeStopTimeout) })
	}
	stops.Wait()
}
