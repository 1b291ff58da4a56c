package main

import (
	"crypto/elliptic"
	"fmt"
	"math/big"
	"strings"
)

// The contract with the Go code: every argument and result is below argumentFactor * m, and a product is
// below productFactor * m.
const argumentFactor, productFactor = 3, 2

// scratchCount is the length of the type scratch.
const scratchCount = 12

func (p *program) emitCurve(curve *elliptic.CurveParams) {
	suffix, limbCount := fmt.Sprint("P", curve.BitSize), curve.BitSize/limbBits+1
	coordinates, scalars := &field{p, curve.P, limbCount}, &field{p, curve.N, limbCount}
	scalars.emitMultiply("multiplyScalars" + suffix)
	coordinates.emitMultiply("multiplyCoordinates" + suffix)
	coordinates.emitSubtract("subtractCoordinates" + suffix)
	coordinates.emitDouble("doublePoint" + suffix)
	coordinates.emitAdd("addPoint" + suffix)
	coordinates.emitAddAffine("addAffinePoint" + suffix)
	coordinates.emitLoadEntries("loadEntries" + suffix)
}

func (f *field) declareArgument(name, register string, index int) *variable {
	maximum := scale(f.modulus, argumentFactor)
	return &variable{name, register, index * elementBytes, maximum.Sub(maximum, big.NewInt(1))}
}

func (f *field) declarePoint(register string) (x, y, z *variable) {
	return f.declareArgument("x", register, 0), f.declareArgument("y", register, 1), f.declareArgument("z", register, 2)
}

// declareTemporaries returns variables in the scratch argument, which is in BX, by name.
func (f *field) declareTemporaries(names string) map[string]*variable {
	variables := make(map[string]*variable)
	for index, name := range strings.Fields(names) {
		require(index < scratchCount, "the temporary %s has the index %d, expected less than %d", name, index, scratchCount)
		variables[name] = &variable{name: name, register: "BX", offset: index * f.limbCount * vectorBytes}
	}
	return variables
}

func (f *field) checkResults(factor int64, results ...*variable) {
	for _, result := range results {
		require(result.maximum.Cmp(scale(f.modulus, factor)) < 0, "%s can reach %x, expected less than %d * %x", result.name, result.maximum, factor, f.modulus)
	}
}

func (f *field) emitMultiply(name string) {
	f.beginFunction(name, "result:DI", "a:SI", "b:DX")
	result := &variable{name: "result", register: "DI"}
	f.emitStep(f.multiply(result, f.declareArgument("a", "SI", 0), f.declareArgument("b", "DX", 0)))
	f.checkResults(productFactor, result)
	f.endFunction()
}

func (f *field) emitSubtract(name string) {
	f.beginFunction(name, "result:DI", "a:SI", "b:DX")
	result := &variable{name: "result", register: "DI"}
	f.emitStep(f.combineReduced(result, term{1, f.declareArgument("a", "SI", 0)}, term{-1, f.declareArgument("b", "DX", 0)}))
	f.checkResults(argumentFactor, result)
	f.endFunction()
}

// emitDouble doubles a point in Jacobian coordinates on a curve with a = -3, count times:
//
//	alpha = 3(x - z²)(x + z²), beta = xy², x' = alpha² - 8 beta, y' = alpha(4 beta - x') - 8y⁴, z' = 2yz.
func (f *field) emitDouble(name string) {
	f.beginFunction(name, "p:DI", "temporaries:BX", "count:CX")
	x, y, z := f.declarePoint("DI")
	t := f.declareTemporaries("zz yy 2y difference sum alpha beta alpha² y⁴ product")
	f.emit("loop:")
	f.emitStep(f.multiply(t["zz"], z, z), f.multiply(t["yy"], y, y))
	f.emitStep(f.combine(t["difference"], term{1, x}, term{-1, t["zz"]}), f.combine(t["sum"], term{3, x}, term{3, t["zz"]}))
	f.emitStep(f.multiply(t["alpha"], t["difference"], t["sum"]), f.multiply(t["beta"], x, t["yy"]))
	f.emitStep(f.combine(t["2y"], term{2, y}))
	f.emitStep(f.multiply(t["alpha²"], t["alpha"], t["alpha"]), f.multiply(t["y⁴"], t["yy"], t["yy"]))
	f.emitStep(f.combineReduced(x, term{1, t["alpha²"]}, term{-8, t["beta"]}),
		f.combineReduced(t["difference"], term{12, t["beta"]}, term{-1, t["alpha²"]}))
	f.emitStep(f.multiply(t["product"], t["alpha"], t["difference"]), f.multiply(z, t["2y"], z))
	f.emitStep(f.combineReduced(y, term{1, t["product"]}, term{-8, t["y⁴"]}))
	f.checkResults(argumentFactor, x, y, z)
	f.code = append(f.code, "DECQ CX", "JNZ loop")
	f.endFunction()
}

// emitAdd adds two points in Jacobian coordinates, with u1 = x z2², u2 = x2 z², s1 = y z2³ and s2 = y2 z³.
func (f *field) emitAdd(name string) {
	f.beginFunction(name, "p:DI", "operand:SI", "temporaries:BX")
	x, y, z := f.declarePoint("DI")
	x2, y2, z2 := f.declarePoint("SI")
	t := f.declareTemporaries("a b u2 s2 h r hh rr hhh v u1 s1")
	f.emitStep(f.multiply(t["a"], z, z), f.multiply(t["b"], z2, z2))
	f.emitStep(f.multiply(t["s2"], y2, z), f.multiply(t["s1"], y, z2))
	f.emitStep(f.multiply(t["u2"], x2, t["a"]), f.multiply(t["u1"], x, t["b"]))
	f.emitStep(f.multiply(t["s2"], t["s2"], t["a"]), f.multiply(t["s1"], t["s1"], t["b"]))
	f.emitStep(f.multiply(z, z, z2))
	f.finishAddition(x, y, z, t["u1"], t["s1"], t)
}

// emitAddAffine is emitAdd for z2 = 1.
func (f *field) emitAddAffine(name string) {
	f.beginFunction(name, "p:DI", "operand:SI", "temporaries:BX")
	x, y, z := f.declarePoint("DI")
	x2, y2, _ := f.declarePoint("SI")
	t := f.declareTemporaries("a b u2 s2 h r hh rr hhh v")
	f.emitStep(f.multiply(t["a"], z, z), f.multiply(t["s2"], y2, z))
	f.emitStep(f.multiply(t["u2"], x2, t["a"]), f.multiply(t["s2"], t["s2"], t["a"]))
	f.finishAddition(x, y, z, x, y, t)
}

// finishAddition expects z to be the product of both operands' z. It computes
//
//	h = u2 - u1, r = s2 - s1, v = u1 h², x' = r² - h³ - 2v, y' = r(v - x') - s1 h³, z' = zh.
func (f *field) finishAddition(x, y, z, u1, s1 *variable, t map[string]*variable) {
	f.emitStep(f.combine(t["h"], term{1, t["u2"]}, term{-1, u1}), f.combine(t["r"], term{1, t["s2"]}, term{-1, s1}))
	f.emitStep(f.multiply(t["hh"], t["h"], t["h"]), f.multiply(t["rr"], t["r"], t["r"]))
	f.emitStep(f.multiply(t["hhh"], t["hh"], t["h"]), f.multiply(t["v"], u1, t["hh"]))
	f.emitStep(f.multiply(z, z, t["h"]))
	f.emitStep(f.combineReduced(x, term{1, t["rr"]}, term{-1, t["hhh"]}, term{-2, t["v"]}),
		f.combine(t["b"], term{3, t["v"]}, term{1, t["hhh"]}, term{-1, t["rr"]}))
	f.emitStep(f.multiply(t["b"], t["b"], t["r"]), f.multiply(t["a"], s1, t["hhh"]))
	f.emitStep(f.combineReduced(y, term{1, t["b"]}, term{-1, t["a"]}))
	f.checkResults(argumentFactor, x, y, z)
	f.endFunction()
}

// emitLoadEntries transposes one table entry for each lane, and replaces y < 2m with 2m - y in the negated lanes.
func (f *field) emitLoadEntries(name string) {
	f.beginFunction(name, "p:DI", "entries:SI", "isNegated:DX")
	x, y, _ := f.declarePoint("DI")
	registers := listRegisters(0, 2*f.limbCount+1)
	entry, temporary := registers[:2*f.limbCount], registers[2*f.limbCount]
	for lane := range laneCount {
		f.emit("MOVQ %d(SI), AX", 8*lane)
		mask := ""
		if lane > 0 {
			f.emit("MOVL $%d, CX", 1<<lane)
			f.emit("KMOVW CX, K1")
			mask = "K1, "
		}
		for index, limb := range entry {
			f.emit("VPBROADCASTQ %d(AX), %s%s", 8*index, mask, limb)
		}
	}
	f.emit("VPMOVZXBQ (DX), %s", temporary)
	f.emit("VPTESTMQ %s, %[1]s, K1", temporary)
	for index, limb := range f.splitLimbs(scale(f.modulus, productFactor)) {
		f.emit("VMOVDQU64 %s, %s", entry[index], x.getLimb(index))
		f.emit("VPBROADCASTQ %s, %s", f.addConstant(limb), temporary)
		f.emit("VPSUBQ %s, %s, K1, %[1]s", entry[f.limbCount+index], temporary)
	}
	f.storeNormalized(&f.code, y, entry[f.limbCount:], temporary)
	f.endFunction()
}

// emitPrefetch covers the two cache lines of an entry of 80 bytes, or of an aligned one of 128.
func (p *program) emitPrefetch() {
	p.beginFunction("prefetchEntries", "entries:SI", "count:CX")
	p.code = append(p.code, "loop:", "MOVQ (SI), AX", "PREFETCHT1 (AX)", "PREFETCHT1 79(AX)", "ADDQ $8, SI", "DECQ CX", "JNZ loop", "RET")
}
