//go:build !linux

package tuning

// AdviseHeap does nothing, because only Linux has transparent huge pages.
func AdviseHeap() {}

// CollapseProgram does nothing either.
func CollapseProgram() {}

func mapMemory(int) []byte { return nil }

func unmapMemory([]byte) {}
