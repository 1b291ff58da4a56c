package tuning

import (
	"os"
	"slices"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// CollapseProgram asks the kernel to map the program's code and constants with huge pages, which all its processes
// share through the page cache. That saves a frontend about 3% (journal/frontend-roofline.md).
// It has no effect on a kernel or file system without that feature.
func CollapseProgram() {
	for _, mapping := range listProgramMappings() {
		_, _, _ = unix.Syscall(unix.SYS_MADVISE, mapping.StartAddr, mapping.EndAddr-mapping.StartAddr, unix.MADV_COLLAPSE)
	}
}

// listProgramMappings returns the read-only mappings of the executable, or none if /proc cannot be read.
func listProgramMappings() []*procfs.ProcMap {
	program, _ := os.Executable()
	process, err := procfs.Self()
	if err != nil {
		return nil
	}
	mappings, _ := process.ProcMaps()
	return slices.DeleteFunc(mappings, func(mapping *procfs.ProcMap) bool { return mapping.Pathname != program || mapping.Perms.Write })
}
