package main

import (
	"errors"
	"fmt"
	"net/netip"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"time"

	"heliotrope.example/mtca/internal/devcluster"
	"heliotrope.example/mtca/internal/sim/load"
)

// observerInstanceOffset separates the accounts and the history file of an observer from those of the generators.
const observerInstanceOffset = 1_000_000

const observerReportFile = "report.json"

type observerFlags struct {
	Observer     netip.Addr `placeholder:"IP" help:"Also order at a low rate from a separate process, whose latency does not depend on this one's load. It serves http-01 and DNS on this other local address, such as 127.0.0.2; use it as the server's resolver."`
	ObserverRate float64    `default:"10" help:"Orders per second of that process."`
}

// observerProcess is another "mtca-sim load" with pooled orders for one name and sites without delay. It serves the
// server's DNS queries too, because the generator's stalls would otherwise reach its orders.
type observerProcess struct {
	process   *devcluster.Process
	directory string
}

func (c *loadCommand) startObserver() (*observerProcess, error) {
	if !c.Observer.Is4() || c.Observer == c.HTTP01Listen.Addr() || !c.DNSListen.IsValid() || !(c.ObserverRate > 0) {
		return nil, fmt.Errorf("--observer is %v and --observer-rate %v, expected an IPv4 address other than that of --http01-listen, a positive rate, and --dns-listen",
			c.Observer, c.ObserverRate)
	}
	self, err := os.Executable()
	if err != nil {
		return nil, err
	}
	directory, err := os.MkdirTemp("", "mtca-observer-")
	if err != nil {
		return nil, err
	}
	generators := []string{c.HTTP01Listen.Addr().String()}
	if len(c.Generators) > 0 {
		generators = nil
	}
	for _, address := range c.Generators {
		generators = append(generators, address.String())
	}
	process, err := devcluster.StartProcess([]string{
		self, "load", "--json=" + filepath.Join(directory, observerReportFile), "--history=" + c.History,
		"--directory=" + c.Directory, "--frontends=" + strings.Join(c.Frontends, ","), "--tls-root=" + c.TLSRoot, "--trust=" + c.Trust,
		fmt.Sprint("--http01-listen=", netip.AddrPortFrom(c.Observer, c.HTTP01Listen.Port())),
		fmt.Sprint("--dns-listen=", netip.AddrPortFrom(c.Observer, c.DNSListen.Port())), fmt.Sprint("--dns-delay=", c.DNSDelay),
		fmt.Sprint("--seed=", c.Seed), fmt.Sprint("--instance=", c.Instance+observerInstanceOffset), "--accounts=10", "--generators=" + strings.Join(generators, ","),
		fmt.Sprint("--rate=", c.ObserverRate), "--warm-up=0s", fmt.Sprint("--duration=", 7*24*time.Hour),
		fmt.Sprint("--retry=", c.Retry), fmt.Sprint("--order-timeout=", c.OrderTimeout), fmt.Sprint("--request-timeout=", c.RequestTimeout),
	}, filepath.Join(directory, "observer.log"))
	if err != nil {
		return nil, errors.Join(err, os.RemoveAll(directory))
	}
	return &observerProcess{process, directory}, nil
}

// stop ends the process, and adds its orders to report unless that is nil.
func (o *observerProcess) stop(report *load.Report) error {
	// Its exit code is 1 after a wrong response too, so only a missing report is an error.
	o.process.Signal(syscall.SIGINT)
	<-o.process.Exited
	observed, err := load.ReadReport(filepath.Join(o.directory, observerReportFile))
	if err != nil {
		return fmt.Errorf("the observer failed, and its log is in %s: %w", o.directory, err)
	}
	if report != nil {
		report.AddObserver(observed)
	}
	return os.RemoveAll(o.directory)
}
