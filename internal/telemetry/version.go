package telemetry

import "runtime/debug"

// releaseVersion is set by the linker in `make dist`.
var releaseVersion string

// GetVersion returns the version of the release or else the module version that the Go toolchain recorded.
func GetVersion() string {
	if releaseVersion != "" {
		return releaseVersion
	}
	if build, ok := debug.ReadBuildInfo(); ok && build.Main.Version != "" {
		return build.Main.Version
	}
	return "unknown"
}
