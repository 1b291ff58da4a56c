//go:build purego || !(amd64 || arm64)

package ecverify

import "filippo.io/nistec"

type (
	p256Point = *nistec.P256Point
	p256Entry = *nistec.P256Point
)

func newLibraryP256Arithmetic() arithmetic[p256Point, p256Entry] {
	return completeArithmetic[p256Point]{nistec.NewP256Point, 32}
}
