package telemetry

import "runtime/debug"

// GetVersion returns the module version that the Go toolchain recorded in the binary.
func GetVersion() string {
	if build, ok := debug.ReadBuildInfo(); ok && build.Main.Version != "" {
		return build.Main.Version
	}
	return "unknown"
}
