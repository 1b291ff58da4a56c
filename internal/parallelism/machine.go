package parallelism

import (
	"sync"
	"time"

	"github.com/prometheus/procfs"
)

const (
	meterInterval = 500 * time.Millisecond
	// The utilization is smoothed over about this time, so that a collection or a flush changes nothing.
	meterSmoothingTime = 2 * time.Second
	// Cores become scarce above scarceAbove and spare again below spareBelow. The gap is about the CPU time that the nodes
	// save while cores are scarce, so that the state rarely alternates (journal/timers.md).
	scarceAbove, spareBelow = 0.85, 0.7
)

// Meter tells whether the cores on which this process may run are nearly used up, by any process or by the
// hypervisor. The zero value is ready, and its methods may be called from any goroutine.
type Meter struct {
	mutex              sync.Mutex
	lastTime           time.Time
	lastBusy, lastIdle float64 // in seconds
	utilization        float64
	isScarce           bool
}

// IsCPUScarce reads the kernel's counters at most once per meterInterval. It is false on a system without them.
func (m *Meter) IsCPUScarce() bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if elapsed := time.Since(m.lastTime); elapsed >= meterInterval {
		m.lastTime = time.Now()
		if cores, err := readAllowedCores(); err == nil {
			m.addCounters(elapsed, cores)
		}
	}
	return m.isScarce
}

func readAllowedCores() (cores []procfs.CPUStat, err error) {
	system, err := procfs.NewDefaultFS()
	if err != nil {
		return nil, err
	}
	process, err := system.Self()
	if err != nil {
		return nil, err
	}
	status, err := process.NewStatus()
	if err != nil {
		return nil, err
	}
	stat, err := system.Stat()
	for _, number := range status.CpusAllowedList {
		cores = append(cores, stat.CPU[int64(number)])
	}
	return cores, err
}

func (m *Meter) addCounters(elapsed time.Duration, cores []procfs.CPUStat) {
	var totalBusy, totalIdle float64
	for _, c := range cores {
		totalBusy += c.User + c.Nice + c.System + c.IRQ + c.SoftIRQ + c.Steal
		totalIdle += c.Idle + c.Iowait
	}
	busy, idle := totalBusy-m.lastBusy, totalIdle-m.lastIdle
	m.lastBusy, m.lastIdle = totalBusy, totalIdle
	if busy < 0 || idle < 0 || busy+idle == 0 { // The set of cores has changed.
		return
	}
	m.utilization += (busy/(busy+idle) - m.utilization) * min(elapsed.Seconds()/meterSmoothingTime.Seconds(), 1)
	m.isScarce = m.utilization > scarceAbove || m.isScarce && m.utilization > spareBelow
}
