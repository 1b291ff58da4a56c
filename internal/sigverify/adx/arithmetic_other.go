//go:build !amd64 || purego

package adx

// IsSupported reports whether the processor can run this package. If not, no other function of it may be called.
func IsSupported() bool { return false }

// The arithmetic of the curves.
var (
	P256 Curve[[4]uint64]
	P384 Curve[[6]uint64]
)

const unsupported = "adx: the processor is not supported"

func multiplyBlock(_, _ *block, _ int, _ *block)         { panic(unsupported) }
func multiplyPairs(_, _ *block, _ int)                   { panic(unsupported) }
func finishSquare(_, _ *block, _ int)                    { panic(unsupported) }
func reduceBlock(_, _ *block, _ int, _, _ uint64) uint64 { panic(unsupported) }
