package main

import (
	"fmt"
	"math/big"
	"slices"
)

// field emits arithmetic modulo m on elements of L = limbCount limbs, with R = 2^(52L).
//
// An element in memory is normalized: every limb is in [0, 2^52), because VPMADD52 ignores the other bits.
// Every operation ends in storeNormalized, which establishes that for any value in [0, R).
type field struct {
	*program
	modulus   *big.Int
	limbCount int
}

// variable is an element in memory.
type variable struct {
	name, register string
	offset         int
	// maximum is an inclusive upper bound of the value in every lane. It is nil before the first write.
	maximum *big.Int
}

func (v *variable) getLimb(index int) string {
	return fmt.Sprintf("%d(%s)", v.offset+vectorBytes*index, v.register)
}

// operation computes result from inputs. It reads all inputs before it writes, so result may be one of them.
type operation struct {
	result  *variable
	inputs  []*variable
	maximum *big.Int
	// generate returns the code, which uses 3L+1 registers from firstRegister.
	generate func(firstRegister int) code
}

func shiftLeft(value int64, count int) *big.Int {
	return new(big.Int).Lsh(big.NewInt(value), uint(count))
}

func scale(value *big.Int, factor int64) *big.Int { return new(big.Int).Mul(value, big.NewInt(factor)) }

func (f *field) getR() *big.Int { return shiftLeft(1, limbBits*f.limbCount) }

func (f *field) splitLimbs(value *big.Int) []uint64 {
	require(value.Sign() >= 0 && value.Cmp(f.getR()) < 0, "the constant %x does not fit in %d limbs", value, f.limbCount)
	limbs := make([]uint64, f.limbCount)
	for index := range limbs {
		limb := new(big.Int).Rsh(value, uint(limbBits*index))
		limbs[index] = limb.And(limb, big.NewInt(limbMask)).Uint64()
	}
	return limbs
}

// emitStep emits one or two independent operations. It interleaves them if the registers suffice,
// because one operation alone is limited by latency.
func (f *field) emitStep(operations ...operation) {
	width := 3*f.limbCount + 1
	isInterleaved := len(operations)*width <= registerCount
	var sequences []code
	for index, current := range operations {
		for otherIndex, other := range operations {
			require(index == otherIndex || current.result != other.result && !slices.Contains(other.inputs, current.result),
				"%s is written by one operation of a step and used by the other", current.result.name)
		}
		require(current.maximum.Cmp(f.getR()) < 0, "%s can reach %x, which does not fit in %d limbs", current.result.name, current.maximum, f.limbCount)
		current.result.maximum = current.maximum
		hundredths := new(big.Int).Quo(scale(current.maximum, 100), f.modulus).Int64() + 1
		f.emit("// %s < %d.%02d m", current.result.name, hundredths/100, hundredths%100)
		if isInterleaved {
			sequences = append(sequences, current.generate(index*width))
		} else {
			f.code = append(f.code, current.generate(0)...)
		}
	}
	for position := 0; slices.ContainsFunc(sequences, func(c code) bool { return position < len(c) }); position++ {
		for _, sequence := range sequences {
			if position < len(sequence) {
				f.code = append(f.code, sequence[position])
			}
		}
	}
}

// storeNormalized stores the sum of limbs[i] * 2^(52i), where the limbs are signed and below 2^62 in
// magnitude. The sum is in [0, R), so after the carries the last limb is in [0, 2^52) too.
func (f *field) storeNormalized(c *code, result *variable, limbs []string, temporary string) {
	for index, limb := range limbs {
		if index < len(limbs)-1 {
			c.emit("VPSRAQ $52, %s, %s", limb, temporary)
			c.emit("VPADDQ %s, %s, %[2]s", temporary, limbs[index+1])
			c.emit("VPANDQ.BCST %s, %s, %[2]s", f.addConstant(limbMask), limb)
		}
		c.emit("VMOVDQU64 %s, %s", limb, result.getLimb(index))
	}
}

// multiply is Montgomery multiplication: result = (a*b + q*m) / R, for the q < R that makes the division exact.
//
// A column receives at most 2L halves of limb products from a*b and 2L from q*m, each below 2^52, and one
// carry below 2^6. With L <= 8 it stays below 33 * 2^52 < 2^58.
func (f *field) multiply(result, a, b *variable) operation {
	require(f.limbCount <= 8, "the bound of a column is not established for %d limbs", f.limbCount)
	maximum := new(big.Int).Sub(f.getR(), big.NewInt(1))
	maximum.Mul(maximum, f.modulus).Add(maximum, new(big.Int).Mul(a.maximum, b.maximum)).Quo(maximum, f.getR())
	return operation{result, []*variable{a, b}, maximum, func(firstRegister int) code {
		count := f.limbCount
		registers := listRegisters(firstRegister, 3*count+1)
		columns, factors, temporary := registers[:2*count], registers[2*count:3*count], registers[3*count]
		var c code
		for _, column := range columns {
			c.emit("VPXORQ %s, %[1]s, %[1]s", column)
		}
		for index, factor := range factors {
			c.emit("VMOVDQU64 %s, %s", a.getLimb(index), factor)
		}
		if a == b {
			c.addSquare(columns, factors)
		} else {
			for i := range count {
				c.emit("VMOVDQU64 %s, %s", b.getLimb(i), temporary)
				for j, factor := range factors {
					c.addProduct(columns[i+j:], temporary, factor)
				}
			}
		}
		f.reduceColumns(&c, columns, factors, temporary)
		f.storeNormalized(&c, result, columns[count:], temporary)
		return c
	}}
}

// addProduct adds the product of the low 52 bits of x and y: its low half to columns[0], its high half to columns[1].
func (c *code) addProduct(columns []string, x, y string) {
	c.emit("VPMADD52LUQ %s, %s, %s", x, y, columns[0])
	c.emit("VPMADD52HUQ %s, %s, %s", x, y, columns[1])
}

// addSquare requires the columns to be zero.
func (c *code) addSquare(columns, limbs []string) {
	for i := range limbs {
		for j := i + 1; j < len(limbs); j++ {
			c.addProduct(columns[i+j:], limbs[i], limbs[j])
		}
	}
	for _, column := range columns[1 : len(columns)-1] {
		c.emit("VPADDQ %s, %[1]s, %[1]s", column)
	}
	for i, limb := range limbs {
		c.addProduct(columns[2*i:], limb, limb)
	}
}

// reduceColumns adds q*m, one limb of q at a time, and leaves the quotient by R in the upper half of columns.
//
// If m = -1 modulo 2^52, limb i of q is the low 52 bits of column i, and q*m = q*(m+1) - q. The subtraction
// only clears those bits, which the carry drops anyway, and limb 0 of m+1 is zero.
func (f *field) reduceColumns(c *code, columns, factors []string, temporary string) {
	radix := shiftLeft(1, limbBits)
	negatedInverse := radix.Uint64() - new(big.Int).ModInverse(f.modulus, radix).Uint64()
	limbs := f.splitLimbs(f.modulus)
	if negatedInverse == 1 {
		limbs = f.splitLimbs(new(big.Int).Add(f.modulus, big.NewInt(1)))
	}
	for j, limb := range limbs {
		if limb != 0 {
			c.emit("VPBROADCASTQ %s, %s", f.addConstant(limb), factors[j])
		}
	}
	for i, column := range columns[:f.limbCount] {
		emitCarry := func() {
			c.emit("VPSRLQ $52, %s, %s", column, temporary)
			c.emit("VPADDQ %s, %s, %[2]s", temporary, columns[i+1])
		}
		quotient := column
		if negatedInverse == 1 {
			emitCarry()
		} else {
			quotient = temporary
			c.emit("VPXORQ %s, %[1]s, %[1]s", quotient)
			c.emit("VPMADD52LUQ.BCST %s, %s, %s", f.addConstant(negatedInverse), column, quotient)
		}
		for j, limb := range limbs {
			if limb != 0 {
				c.addProduct(columns[i+j:], factors[j], quotient)
			}
		}
		if negatedInverse != 1 {
			emitCarry()
		}
	}
}

// term is one summand of a linear combination.
type term struct {
	coefficient int64
	*variable
}

// analyzeTerms returns the largest sums of the positive and of the negative terms, and a weight such that
// each limb of the terms' sum, plus one normalized constant, is below weight * 2^52 in magnitude.
func analyzeTerms(terms []term) (inputs []*variable, positive, negative *big.Int, weight int64) {
	positive, negative, weight = new(big.Int), new(big.Int), 1
	for _, t := range terms {
		inputs = append(inputs, t.variable)
		positive.Add(positive, scale(t.maximum, max(t.coefficient, 0)))
		negative.Add(negative, scale(t.maximum, max(-t.coefficient, 0)))
		weight += max(t.coefficient, -t.coefficient)
	}
	require(weight <= 16, "the coefficients have the weight %d, expected at most 16", weight)
	return inputs, positive, negative, weight
}

// sumTerms computes offset plus the terms, limb by limb without carries.
func (f *field) sumTerms(c *code, limbs []string, temporary string, offset *big.Int, terms []term) {
	for index, offsetLimb := range f.splitLimbs(offset) {
		c.emit("VPBROADCASTQ %s, %s", f.addConstant(offsetLimb), limbs[index])
		for _, t := range terms {
			c.addMultiple(limbs[index], t.getLimb(index), temporary, big.NewInt(t.coefficient))
		}
	}
}

// addMultiple adds factor * source to sum, with one shift for each digit of factor's non-adjacent form.
func (c *code) addMultiple(sum, source, temporary string, factor *big.Int) {
	for position, digit := range computeSignedDigits(factor) {
		c.addShifted(sum, source, temporary, digit, position)
	}
}

// addShifted adds digit * source * 2^shift to sum, where digit is -1, 0 or 1.
func (c *code) addShifted(sum, source, temporary string, digit, shift int) {
	if digit == 0 {
		return
	}
	if shift > 0 {
		c.emit("VPSLLQ $%d, %s, %s", shift, source, temporary)
		source = temporary
	}
	c.emit("%s %s, %s, %[3]s", map[int]string{1: "VPADDQ", -1: "VPSUBQ"}[digit], source, sum)
}

// computeSignedDigits returns the non-adjacent form of value, least significant digit first.
func computeSignedDigits(value *big.Int) (digits []int) {
	for rest := new(big.Int).Set(value); rest.Sign() != 0; rest.Rsh(rest, 1) {
		digit := int(rest.Bit(0)) * (1 - 2*int(rest.Bit(1)))
		digits = append(digits, digit)
		rest.Sub(rest, big.NewInt(int64(digit)))
	}
	return digits
}

// combine sets result to the sum of terms and of a multiple of m that exceeds the negative terms.
// Its limbs stay below 2^56 in magnitude.
func (f *field) combine(result *variable, terms ...term) operation {
	inputs, positive, negative, _ := analyzeTerms(terms)
	offset := new(big.Int).Add(negative, f.modulus)
	offset.Sub(offset, big.NewInt(1)).Quo(offset, f.modulus).Mul(offset, f.modulus)
	return operation{result, inputs, positive.Add(positive, offset), func(firstRegister int) code {
		registers := listRegisters(firstRegister, f.limbCount+1)
		limbs, temporary := registers[:f.limbCount], registers[f.limbCount]
		var c code
		f.sumTerms(&c, limbs, temporary, offset, terms)
		f.storeNormalized(&c, result, limbs, temporary)
		return c
	}}
}

// combineReduced sets result to a value below about 2m that is congruent to the sum S of terms.
//
// Let m have B bits, D = 2^B - m and U = 2^(52(L-1)). Before any carry, S = T*U + low, where T is the signed
// last limb and |low| <= weight*U. With t = floor(T*U / 2^B),
//
//	S + m - t*m = m + (T*U mod 2^B) + low + t*D,
//
// which lies in [m - error, m + 2^B + error] for error = weight*U + |t|*D. t*m is subtracted as one shift of t for each
// nonzero digit of m. A limb receives at most 3 of those, each below 2^59, besides less than 2^56 from the terms.
func (f *field) combineReduced(result *variable, terms ...term) operation {
	inputs, positive, negative, weight := analyzeTerms(terms)
	bitCount, lastShift := f.modulus.BitLen(), limbBits*(f.limbCount-1)
	low := shiftLeft(weight, lastShift)
	quotient := new(big.Int).Add(positive, negative)
	quotient.Add(quotient, low).Rsh(quotient, uint(bitCount)).Add(quotient, big.NewInt(1))
	deviation := new(big.Int).Sub(shiftLeft(1, bitCount), f.modulus)
	deviation.Mul(deviation, quotient).Add(deviation, low)
	require(quotient.BitLen() <= 8, "the quotient for %s can reach %d, expected less than 2^8", result.name, quotient)
	require(deviation.Cmp(f.modulus) <= 0, "%s can be negative", result.name)
	maximum := new(big.Int).Add(f.modulus, shiftLeft(1, bitCount))
	return operation{result, inputs, maximum.Add(maximum, deviation), func(firstRegister int) code {
		registers := listRegisters(firstRegister, f.limbCount+2)
		limbs, temporary, t := registers[:f.limbCount], registers[f.limbCount], registers[f.limbCount+1]
		var c code
		f.sumTerms(&c, limbs, temporary, new(big.Int), terms)
		c.emit("VPSRAQ $%d, %s, %s", bitCount-lastShift, limbs[f.limbCount-1], t)
		c.emit("VPSUBQ.BCST %s, %s, %[2]s", f.addConstant(1), t) // t*m - m = (t-1)*m, and |t-1| <= 2^8.
		shiftCounts := make([]int, f.limbCount)
		for position, digit := range computeSignedDigits(f.modulus) {
			index := position / limbBits
			c.addShifted(limbs[index], t, temporary, -digit, position%limbBits)
			shiftCounts[index] += digit * digit
		}
		require(slices.Max(shiftCounts) <= 3, "the modulus has %v nonzero digits in its limbs, expected at most 3 each", shiftCounts)
		f.storeNormalized(&c, result, limbs, temporary)
		return c
	}}
}
