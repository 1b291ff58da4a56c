package main

import (
	"crypto/elliptic"
	"fmt"
	"strings"
)

// temporaryCount is the number of field elements in the frame of a point operation.
const temporaryCount = 6

// emitScalarCurve emits the functions of adx.Curve. The formulas are those for Jacobian coordinates and a = -3 in
// D. Hankerson, A. Menezes and S. Vanstone, "Guide to Elliptic Curve Cryptography", Section 3.2.2.
func (p *program) emitScalarCurve(curve *elliptic.CurveParams) {
	f := &primeField{program: p, name: strings.ReplaceAll(curve.Name, "-", ""), prime: curve.P, wordCount: curve.BitSize / 64}
	f.emitProductSubroutine()
	f.emitSquareSubroutine()

	result, a, b := slot{"result+0(FP)", 0}, slot{"a+8(FP)", 0}, slot{"b+16(FP)", 0}
	f.beginOperation("multiply", 3)
	f.multiply(a, b).store(result)
	f.emit("RET")
	f.beginOperation("negate", 1)
	a = slot{"a+0(FP)", 0}
	f.loadZero().subtract(a).store(a)
	f.emit("RET")

	f.emitDoublePoint()
	f.emitAddAffinePoint()
	f.emitAddPoint()
}

// beginOperation returns the temporaries. The frame also makes the assembler save BP.
func (f *primeField) beginOperation(name string, argumentCount int) (temporaries [temporaryCount]slot) {
	for index := range temporaries {
		temporaries[index].offset = index * f.wordCount * wordBytes
	}
	f.emit("\nTEXT ·%s%s(SB), 0, $%d-%d", name, f.name, temporaryCount*f.wordCount*wordBytes, wordBytes*argumentCount)
	return temporaries
}

func (f *primeField) listCoordinates(name string, argumentIndex int) (x, y, z slot) {
	argument, size := fmt.Sprintf("%s+%d(FP)", name, wordBytes*argumentIndex), f.wordCount*wordBytes
	return slot{argument, 0}, slot{argument, size}, slot{argument, 2 * size}
}

// Where the formulas permit it, consecutive multiplications are independent, so that the processor overlaps them.

func (f *primeField) emitDoublePoint() {
	t := f.beginOperation("doublePoint", 2)
	x, y, z := f.listCoordinates("p", 0)
	zz, s, m, sum := t[0], t[1], t[2], t[3]
	f.emit("loop:")
	f.load(y).double().store(y)
	f.square(z).store(zz).add(x).store(sum)
	f.square(y).store(s) // 4y²
	f.load(x).subtract(zz).store(m)
	f.multiply(y, z).store(z)
	f.multiply(m, sum).store(m).double().add(m).store(m) // 3(x - z²)(x + z²)
	f.square(s).halve().store(y)                         // 8y⁴
	f.multiply(s, x).store(s)                            // 4xy²
	f.square(m).subtract(s).subtract(s).store(x)
	f.load(s).subtract(x).store(s)
	f.multiply(m, s).subtract(y).store(y)
	f.emit("DECQ count+8(FP)")
	f.emit("JNZ loop")
	f.emit("RET")
}

func (f *primeField) emitAddAffinePoint() {
	t := f.beginOperation("addAffinePoint", 2)
	_, _, z := f.listCoordinates("p", 0)
	f.finishPointAddition(t, z)
}

// emitAddPoint scales p so that its z is a multiple of the operand's. The operand then needs only the cofactor.
func (f *primeField) emitAddPoint() {
	t := f.beginOperation("addPoint", 2)
	x, y, z := f.listCoordinates("p", 0)
	_, _, operandZ := f.listCoordinates("operand", 1)
	scale, originalZ := t[0], t[temporaryCount-1]
	f.square(operandZ).store(scale)
	f.load(z).store(originalZ)
	f.multiply(z, operandZ).store(z)
	f.multiply(x, scale).store(x)
	f.multiply(scale, operandZ).store(scale)
	f.multiply(y, scale).store(y)
	f.finishPointAddition(t, originalZ)
}

// finishPointAddition adds the operand to p, whose z is cofactor times the operand's. cofactor may be the last temporary.
func (f *primeField) finishPointAddition(t [temporaryCount]slot, cofactor slot) {
	x, y, z := f.listCoordinates("p", 0)
	operandX, operandY, _ := f.listCoordinates("operand", 1)
	h, r, hh, hhh, v := t[0], t[1], t[2], t[3], t[4]
	f.square(cofactor).store(h)
	f.multiply(operandY, cofactor).store(r)
	f.multiply(operandX, h).subtract(x).store(v)
	f.multiply(r, h).subtract(y).store(r)
	h, v = v, h
	f.square(h).store(hh)
	f.multiply(z, h).store(z)
	f.multiply(hh, h).store(hhh)
	f.multiply(hh, x).store(v)
	f.square(r).subtract(hhh).subtract(v).subtract(v).store(x)
	f.multiply(y, hhh).store(y)
	f.load(v).subtract(x).store(v)
	f.multiply(r, v).subtract(y).store(y)
	f.emit("RET")
}
