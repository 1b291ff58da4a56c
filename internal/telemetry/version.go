package telemetry

import "cmp"

// version is set by the linker, in `make build` and `make dist`.
var version string

// GetVersion returns the version of the program.
func GetVersion() string { return cmp.Or(version, "development") }
