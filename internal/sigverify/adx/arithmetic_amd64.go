//go:build amd64 && !purego

package adx

import "golang.org/x/sys/cpu"

// IsSupported reports whether the processor can run this package. If not, no other function of it may be called.
func IsSupported() bool { return cpu.X86.HasBMI2 && cpu.X86.HasADX }

// The arithmetic of the curves.
var (
	P256 = Curve[[4]uint64]{multiplyP256, negateP256, doublePointP256, addPointP256, addAffinePointP256}
	P384 = Curve[[6]uint64]{multiplyP384, negateP384, doublePointP384, addPointP384, addAffinePointP384}
)

func multiplyP256(result, a, b *[4]uint64)
func negateP256(a *[4]uint64)
func doublePointP256(p *Point[[4]uint64], count int)
func addPointP256(p, operand *Point[[4]uint64])
func addAffinePointP256(p *Point[[4]uint64], operand *AffinePoint[[4]uint64])

func multiplyP384(result, a, b *[6]uint64)
func negateP384(a *[6]uint64)
func doublePointP384(p *Point[[6]uint64], count int)
func addPointP384(p, operand *Point[[6]uint64])
func addAffinePointP384(p *Point[[6]uint64], operand *AffinePoint[[6]uint64])

// multiplyBlock sets blockCount+1 blocks at product to the first blockCount of them plus factor times the blockCount blocks at number.
//
//go:noescape
func multiplyBlock(product, number *block, blockCount int, factor *block)

// multiplyPairs takes blockCount+1 blocks at number as the words n[j]. It sets blockCount+2 blocks at product to the first
// blockCount+1 of them plus the sum of n[i] * n[j] * 2^(64(i+j)) for i < j and i < blockWords.
//
//go:noescape
func multiplyPairs(product, number *block, blockCount int)

// finishSquare doubles 2 blockCount > 0 blocks at product, and adds n[i]² * 2^(128i) for each word n[i] of the blockCount
// blocks at number. The result must fit.
//
//go:noescape
func finishSquare(product, number *block, blockCount int)

// reduceBlock adds to blockCount+2 blocks at product the multiple of the blockCount+1 blocks at number that makes the
// first block zero, and adds carry, 0 or 1, to the last block. It leaves the first block unchanged in memory.
// negatedInverse is -1/number modulo 2^64.
//
//go:noescape
func reduceBlock(product, number *block, blockCount int, negatedInverse, carry uint64) (nextCarry uint64)
