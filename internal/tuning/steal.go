package tuning

import (
	"time"

	"github.com/prometheus/procfs"
)

// ReadMachineTimes returns how long all CPUs have computed since the boot, and how long a hypervisor has withheld them
// while they had work. Both are 0 without /proc/stat.
func ReadMachineTimes() (busyTime, stealTime time.Duration) {
	fs, err := procfs.NewDefaultFS()
	if err != nil {
		return 0, 0
	}
	stat, err := fs.Stat()
	if err != nil {
		return 0, 0
	}
	total := stat.CPUTotal
	return time.Duration((total.User + total.Nice + total.System + total.IRQ + total.SoftIRQ) * float64(time.Second)), time.Duration(total.Steal * float64(time.Second))
}
