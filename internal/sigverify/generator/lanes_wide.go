package main

import "fmt"

// emitWideMultiply emits Montgomery multiplication of one pair of numbers whose limbs lie across the lanes of
// vectorCount vectors. It computes (a*b + q*m) / 2^(52 limbCount) as columns without carries.
//
// Before iteration i, column j holds position i+j of a*b[:i] + m*q[:i], plus the low halves of a*b[i]. The
// iteration adds m*q[i], which makes column 0 a multiple of 2^52, and moves all columns down by one.
//
// A column receives 4 halves of limb products per iteration, each below 2^52, and one carry in all. With
// at most 80 iterations it stays below 322 * 2^52 < 2^61. The last iteration reads b[limbCount], which must be zero.
func (p *program) emitWideMultiply(vectorCount int) {
	require(vectorCount*laneCount <= 80, "the bound of a column is not established for %d vectors", vectorCount)
	p.beginFunction(fmt.Sprint("multiplyWide", vectorCount*laneCount), "columns:DI", "a:SI", "b:DX", "m:BX", "negatedInverse:AX", "limbCount:CX")
	registers := listRegisters(0, 2*vectorCount+9)
	// columns has one more vector, which stays zero.
	columns, addends, others := registers[:vectorCount+1], registers[vectorCount+1:2*vectorCount+1], registers[2*vectorCount+1:]
	inverse, current, next, quotient, factor, temporary := others[0], others[1], others[2], others[3], others[4], others[5]

	p.emit("VPBROADCASTQ AX, %s", inverse)
	p.emit("MOVL $1, AX")
	p.emit("KMOVW AX, K1")
	p.emit("VPBROADCASTQ (DX), %s", next)
	for index, column := range columns {
		p.emit("VPXORQ %s, %[1]s, %[1]s", column)
		if index < vectorCount {
			p.emit("VPMADD52LUQ %d(SI), %s, %s", index*vectorBytes, next, column)
		}
	}
	p.emit("loop:")
	p.emit("VMOVDQA64 %s, %s", next, current)
	p.emit("VPBROADCASTQ 8(DX), %s", next)
	p.emit("VPBROADCASTQ X0, %s", temporary) // X0 is the start of columns[0].
	p.emit("VPXORQ %s, %[1]s, %[1]s", quotient)
	p.emit("VPMADD52LUQ %s, %s, %s", inverse, temporary, quotient)
	// addends holds what belongs one position higher, and so is added after the move.
	for index, addend := range addends {
		p.emit("VMOVDQU64 %d(SI), %s", index*vectorBytes, factor)
		p.emit("VPXORQ %s, %[1]s, %[1]s", addend)
		p.emit("VPMADD52HUQ %s, %s, %s", factor, current, addend)
		p.emit("VPMADD52LUQ %s, %s, %s", factor, next, addend)
	}
	for index, addend := range addends {
		p.emit("VMOVDQU64 %d(BX), %s", index*vectorBytes, factor)
		p.addProduct([]string{columns[index], addend}, factor, quotient)
	}
	p.emit("VPSRLQ.Z $52, %s, K1, %s", columns[0], temporary)
	p.emit("VPADDQ %s, %s, %[2]s", temporary, addends[0])
	for index, addend := range addends {
		p.emit("VALIGNQ $1, %s, %s, %[1]s", columns[index], columns[index+1])
		p.emit("VPADDQ %s, %s, %[2]s", addend, columns[index])
	}
	p.code = append(p.code, "ADDQ $8, DX", "DECQ CX", "JNZ loop")
	for index, column := range columns[:vectorCount] {
		p.emit("VMOVDQU64 %s, %d(DI)", column, index*vectorBytes)
	}
	p.endFunction()
}
