package main

import (
	"context"
	"errors"
	"fmt"
	"net/netip"
	"os"
	"path/filepath"
	"time"

	"heliotrope.example/mtca/internal/devcluster"
	"heliotrope.example/mtca/internal/sim/load"
	"heliotrope.example/mtca/internal/sim/populate"
)

// Ports of a cluster's subscribers, counted from its base port.
const (
	dnsPortOffset    = 60
	http01PortOffset = 61
)

// clusterFlags describe a cluster that this program starts.
type clusterFlags struct {
	Program  string   `placeholder:"FILE" help:"The mtca binary. Default: the one beside mtca-sim."`
	BasePort int      `default:"13000" help:"First of the 500 loopback ports of the cluster and its subscribers."`
	DevFlag  []string `sep:"none" placeholder:"FLAG" help:"Pass a flag to \"mtca dev\", as in --dev-flag=--shards=4."`
}

func (f *clusterFlags) findProgram() (string, error) {
	if f.Program != "" {
		return filepath.Abs(f.Program)
	}
	self, err := os.Executable()
	return filepath.Join(filepath.Dir(self), "mtca"), err
}

// getDNSAddress returns where the load generator serves DNS for the cluster.
func (f *clusterFlags) getDNSAddress() netip.AddrPort {
	return netip.AddrPortFrom(netip.AddrFrom4([4]byte{127, 0, 0, 1}), uint16(f.BasePort+dnsPortOffset))
}

func (f *clusterFlags) listDevFlags() []string {
	return append([]string{fmt.Sprint("--base-port=", f.BasePort), fmt.Sprint("--http01-port=", f.BasePort+http01PortOffset)}, f.DevFlag...)
}

// temporaryClusterFlags describe a cluster that lasts for one command.
type temporaryClusterFlags struct {
	clusterFlags
	ServerCPUs string `name:"server-cpus" placeholder:"LIST" help:"Run the nodes on these CPUs, as in 0-7, with taskset. Start mtca-sim itself on the others."`
}

// startTemporaryCluster runs `mtca dev` with additional flags in a new directory, which stop removes. Unless population
// is empty, the directory is a linked copy beside that one.
func (f *temporaryClusterFlags) startTemporaryCluster(ctx context.Context, population string, flags ...string) (_ *devcluster.Endpoints, stop func(), _ error) {
	program, err := f.findProgram()
	if err != nil {
		return nil, nil, err
	}
	directory, err := createClusterDirectory(population)
	if err != nil {
		return nil, nil, err
	}
	fmt.Fprintln(os.Stderr, "Starting a cluster in", directory)
	startTime := time.Now()
	command := []string{program}
	if f.ServerCPUs != "" {
		command = []string{"taskset", "--cpu-list", f.ServerCPUs, program}
	}
	cluster, err := devcluster.StartChildCommand(ctx, command, devcluster.StartTimeout, directory, append(f.listDevFlags(), flags...)...)
	if err != nil {
		return nil, nil, errors.Join(err, os.RemoveAll(directory))
	}
	fmt.Fprintf(os.Stderr, "The cluster was ready after %.1f s\n", time.Since(startTime).Seconds())
	return cluster.Endpoints, func() {
		cluster.Stop()
		os.RemoveAll(directory)
	}, nil
}

func createClusterDirectory(population string) (string, error) {
	if population == "" {
		return os.MkdirTemp("", "mtca-sim-")
	}
	if _, err := load.ReadPopulation(population, time.Now()); err != nil {
		return "", err
	}
	population, err := filepath.Abs(population)
	if err != nil {
		return "", err
	}
	directory, err := os.MkdirTemp(filepath.Dir(population), filepath.Base(population)+".run-")
	if err != nil {
		return "", err
	}
	if err := populate.LinkTree(population, directory); err != nil {
		return "", errors.Join(err, os.RemoveAll(directory))
	}
	return directory, nil
}
