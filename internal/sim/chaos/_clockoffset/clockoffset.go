// The files of this directory join cmd/mtca in the build for clock faults, and in no other. They add an offset to the
// wall clock of the whole process, libraries included, and leave the monotonic clock alone, as a step of the system
// clock does.

package main

import (
	"os"
	"syscall"
)

// clockOffset starts with the offset in seconds, as a little-endian int64. The fault injector changes it.
var clockOffset []byte //nolint:unused // readShiftedClock, in assembly, reads it.

// systemClockFunction is the address of the vDSO's clock_gettime.
var systemClockFunction uintptr

func replaceClockFunction()

func init() {
	file, err := os.Open(os.Args[len(os.Args)-1] + ".clock")
	if err == nil {
		clockOffset, err = syscall.Mmap(int(file.Fd()), 0, 8, syscall.PROT_READ, syscall.MAP_SHARED)
	}
	if err != nil {
		panic(err)
	}
	replaceClockFunction()
	if systemClockFunction == 0 {
		panic("clock faults need a kernel with a vDSO")
	}
}
