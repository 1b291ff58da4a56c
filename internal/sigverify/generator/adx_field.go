package main

import (
	"fmt"
	"math/big"
	"slices"
)

// primeField emits Montgomery arithmetic modulo a prime p of wordCount full words. R is 2^(64 wordCount).
// Every argument and result is below p.
type primeField struct {
	*program
	name      string
	prime     *big.Int
	wordCount int
	// The subroutines read their arguments through SI and DI, overwrite all registers, and leave their results in these.
	productRegisters, squareRegisters []string
}

func (f *primeField) splitWords(value *big.Int) (words []uint64) {
	for index := range f.wordCount {
		words = append(words, new(big.Int).And(new(big.Int).Rsh(value, uint(64*index)), new(big.Int).SetUint64(1<<64-1)).Uint64())
	}
	return words
}

// getImmediate returns an operand for ADD, SUB or AND.
func (f *primeField) getImmediate(word uint64) string {
	if word == 0 || word == 1<<64-1 {
		return fmt.Sprint("$", int64(word))
	}
	return f.addConstant(word)
}

func (f *primeField) listPrimeWords(getOperand func(uint64) string) (operands []string) {
	for _, word := range f.splitWords(f.prime) {
		operands = append(operands, getOperand(word))
	}
	return operands
}

// beginSubroutine returns a function that appends a register to low. Beyond 4 words, it moves the value to a vector register.
func (f *primeField) beginSubroutine(name string, low *[]string) (*wordEmitter, func(register string)) {
	e, frameBytes := newWordEmitter(f.program), wordBytes // A frame makes the assembler save BP.
	if f.wordCount <= 4 {
		e.free, frameBytes = slices.DeleteFunc(e.free, func(register string) bool { return register == "BP" }), 0
	}
	f.emit("\nTEXT %s%s<>(SB), NOSPLIT, $%d", name, f.name, frameBytes)
	return e, func(register string) {
		if f.wordCount > 4 {
			spilled := fmt.Sprint("X", len(*low))
			e.emit("MOVQ %s, %s", register, spilled)
			e.release(register)
			register = spilled
		}
		*low = append(*low, register)
	}
}

func (f *primeField) emitProductSubroutine() {
	var low []string
	e, keep := f.beginSubroutine("product", &low)
	multipliers, factors := listWords("SI", 0, f.wordCount), listWords("DI", 0, f.wordCount)
	e.emit("MOVQ %s, DX", multipliers[0])
	window := e.multiplyFirstRow(factors, keep)
	for _, multiplier := range multipliers[1:] {
		e.emit("MOVQ %s, DX", multiplier)
		window = e.multiplyRow(window, factors, "", keep)
	}
	f.productRegisters = f.reduceAndReturn(e, low, window)
}

func (f *primeField) emitSquareSubroutine() {
	var low []string
	e, keep := f.beginSubroutine("square", &low)
	words := listWords("SI", 0, f.wordCount)
	keep(e.allocateZero())
	window := e.multiplyTriangle(words, keep)
	e.emit("XORL AX, AX")
	e.doubleAndAddSquares(slices.Concat(low, window), words)
	f.squareRegisters = f.reduceAndReturn(e, low, window)
}

// reduceAndReturn divides a product of two numbers below p by R. The low half becomes (low + q*p) / R <= p for some
// q < R, and the high half is below p, so their sum is below 2p.
func (f *primeField) reduceAndReturn(e *wordEmitter, low, high []string) (result []string) {
	e.release("SI", "DI")
	if !isGeneralRegister(low[0]) {
		low = e.load(low...)
	}
	for range f.wordCount {
		low = f.reduceWord(e, low)
	}
	e.emit("XORL AX, AX")
	e.emitChain("ADDQ", "ADCQ", low, high)
	e.release(low...)
	f.reduceSum(e, high)
	require(!slices.Contains(high, "BP"), "RET would overwrite a word of the result")
	e.emit("RET")
	return high
}

// reduceWord returns (window + q*p) / 2^64 for the word q that leaves no remainder.
func (f *primeField) reduceWord(e *wordEmitter, window []string) []string {
	e.emit("MOVQ %s, DX", window[0])
	words := f.splitWords(f.prime)
	if !slices.Equal(words[:3], []uint64{1<<64 - 1, 1<<32 - 1, 0}) || f.wordCount != 4 {
		wordModulus := shiftLeft(1, 64)
		e.emit("IMULQ %s, DX", f.addConstant(-new(big.Int).ModInverse(f.prime, wordModulus).Uint64()))
		return e.multiplyRow(window, f.listPrimeWords(f.addConstant), "", func(register string) { e.release(register) })
	}
	// For P-256, q is the lowest word, and q*p + q is q * 2^96 + q * words[3] * 2^192.
	e.emit("MULXQ %s, AX, BX", f.addConstant(1<<32))
	e.emitChain("ADDQ", "ADCQ", []string{"AX", "BX"}, window[1:3])
	e.emit("MULXQ %s, AX, %s", f.addConstant(words[3]), window[0])
	e.emitChain("ADCQ", "ADCQ", []string{"AX", "$0"}, []string{window[3], window[0]})
	return append(slices.Clone(window[1:]), window[0])
}

// reduceSum reduces a number below 2p. Its highest bit is in CF, and AX is zero.
func (f *primeField) reduceSum(e *wordEmitter, sum []string) {
	e.emit("ADCQ $0, AX")
	original := e.load(sum...)
	e.emitChain("SUBQ", "SBBQ", append(f.listPrimeWords(f.getImmediate), "$0"), append(slices.Clone(sum), "AX"))
	e.emitChain("CMOVQCS", "CMOVQCS", original, sum)
	e.release(original...)
}

// addMaskedPrime adds p AND AX, where AX has all bits or none. It leaves the carry in CF.
func (f *primeField) addMaskedPrime(e *wordEmitter, sum []string) {
	var temporaries []string
	addends := f.listPrimeWords(func(word uint64) string {
		switch word {
		case 0:
			return "$0"
		case 1<<64 - 1:
			return "AX"
		}
		temporaries = append(temporaries, e.load(f.addConstant(word))...)
		e.emit("ANDQ AX, %s", temporaries[len(temporaries)-1])
		return temporaries[len(temporaries)-1]
	})
	e.emitChain("ADDQ", "ADCQ", addends, sum)
	e.release(temporaries...)
}

// slot is the memory of one field element: in the function's frame if argument is empty, or else behind that pointer.
type slot struct {
	argument string
	offset   int
}

// accumulator is a field element in registers. Each of its operations returns it. It ends at the next call of
// primeField.load, multiply or square.
type accumulator struct {
	*wordEmitter
	field     *primeField
	registers []string
}

func (f *primeField) newAccumulator(registers []string) *accumulator {
	e := newWordEmitter(f.program)
	e.release("SI", "DI")
	e.free = slices.DeleteFunc(e.free, func(register string) bool { return slices.Contains(registers, register) })
	return &accumulator{e, f, registers}
}

// listOperands may overwrite DX.
func (f *primeField) listOperands(s slot) []string {
	if s.argument == "" {
		return listWords("SP", s.offset, f.wordCount)
	}
	f.emit("MOVQ %s, DX", s.argument)
	return listWords("DX", s.offset, f.wordCount)
}

func (f *primeField) loadAddress(s slot, register string) {
	if s.argument == "" {
		f.emit("LEAQ %d(SP), %s", s.offset, register)
		return
	}
	f.emit("MOVQ %s, %s", s.argument, register)
	if s.offset != 0 {
		f.emit("ADDQ $%d, %s", s.offset, register)
	}
}

func (f *primeField) load(s slot) *accumulator {
	a := f.newAccumulator(nil)
	a.registers = a.load(f.listOperands(s)...)
	return a
}

func (f *primeField) loadZero() *accumulator {
	a := f.newAccumulator(nil)
	a.registers = a.load(slices.Repeat([]string{"$0"}, f.wordCount)...)
	return a
}

func (f *primeField) multiply(a, b slot) *accumulator {
	f.loadAddress(a, "SI")
	f.loadAddress(b, "DI")
	f.emit("CALL product%s<>(SB)", f.name)
	return f.newAccumulator(f.productRegisters)
}

func (f *primeField) square(a slot) *accumulator {
	f.loadAddress(a, "SI")
	f.emit("CALL square%s<>(SB)", f.name)
	return f.newAccumulator(f.squareRegisters)
}

func (a *accumulator) store(s slot) *accumulator {
	a.emitChain("MOVQ", "MOVQ", a.registers, a.field.listOperands(s))
	return a
}

func (a *accumulator) addOperands(operands []string) *accumulator {
	a.emit("XORL AX, AX")
	a.emitChain("ADDQ", "ADCQ", operands, a.registers)
	a.field.reduceSum(a.wordEmitter, a.registers)
	return a
}

func (a *accumulator) add(s slot) *accumulator { return a.addOperands(a.field.listOperands(s)) }

func (a *accumulator) double() *accumulator { return a.addOperands(a.registers) }

func (a *accumulator) subtract(s slot) *accumulator {
	a.emitChain("SUBQ", "SBBQ", a.field.listOperands(s), a.registers)
	a.emit("SBBQ AX, AX")
	a.field.addMaskedPrime(a.wordEmitter, a.registers)
	return a
}

// halve first adds p to an odd number.
func (a *accumulator) halve() *accumulator {
	a.emit("MOVQ %s, AX", a.registers[0])
	a.emit("ANDQ $1, AX")
	a.emit("NEGQ AX")
	a.field.addMaskedPrime(a.wordEmitter, a.registers)
	for _, register := range slices.Backward(a.registers) {
		a.emit("RCRQ $1, %s", register)
	}
	return a
}
