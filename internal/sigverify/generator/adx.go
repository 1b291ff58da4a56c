package main

import (
	"fmt"
	"slices"
	"strings"
)

// The files adx*.go emit package adx. Its numbers have 64-bit words, least significant first. An operand is a register
// or a memory reference in Go's syntax.
const wordBytes = 8

// wordEmitter emits one function. DX holds the multiplier of MULX, and AX and BX hold its results.
type wordEmitter struct {
	*program
	// free is a stack of the registers that hold no value.
	free []string
}

// newWordEmitter leaves out SI and DI, which hold pointers.
func newWordEmitter(p *program) *wordEmitter {
	return &wordEmitter{p, []string{"BP", "CX", "R15", "R14", "R13", "R12", "R11", "R10", "R9", "R8"}}
}

func (e *wordEmitter) allocate() string {
	require(len(e.free) > 0, "no register is free")
	register := e.free[len(e.free)-1]
	e.free = e.free[:len(e.free)-1]
	return register
}

func (e *wordEmitter) release(registers ...string) { e.free = append(e.free, registers...) }

func (e *wordEmitter) allocateZero() string {
	register := e.allocate()
	e.emit("XORQ %s, %s", register, register)
	return register
}

// load returns a new register with each of operands. It keeps the flags.
func (e *wordEmitter) load(operands ...string) (registers []string) {
	for _, operand := range operands {
		registers = append(registers, e.allocate())
		e.emit("MOVQ %s, %s", operand, registers[len(registers)-1])
	}
	return registers
}

func listWords(base string, offset, count int) (operands []string) {
	for index := range count {
		operands = append(operands, fmt.Sprintf("%d(%s)", offset+wordBytes*index, base))
	}
	return operands
}

// emitChain applies first to the lowest words, and next to each further pair.
func (e *wordEmitter) emitChain(first, next string, sources, destinations []string) {
	require(len(sources) == len(destinations), "a chain has %d sources and %d destinations", len(sources), len(destinations))
	for index, source := range sources {
		e.emit("%s %s, %s", first, source, destinations[index])
		first = next
	}
}

// multiplyRow computes window + addend + DX * factors, where window has as many words as factors, and addend is one word
// or empty. With k words, that is at most (2^64k - 1) + (2^64 - 1) + (2^64 - 1)(2^64k - 1) = 2^(64k+64) - 1, so no carry
// is lost. It passes the lowest word to consume, which must keep the flags, and returns the others.
func (e *wordEmitter) multiplyRow(window, factors []string, addend string, consume func(register string)) []string {
	require(len(window) == len(factors) && len(factors) > 1, "a row has %d words and %d factors", len(window), len(factors))
	e.emit("XORL AX, AX") // It clears both carries.
	if addend != "" {
		e.emit("ADOXQ %s, %s", addend, window[0])
	}
	last := len(factors) - 1
	for index, factor := range factors[:last] {
		e.emit("MULXQ %s, AX, BX", factor)
		e.emit("ADCXQ AX, %s", window[index])
		e.emit("ADOXQ BX, %s", window[index+1])
		if index == 0 {
			consume(window[0])
		}
	}
	top := e.allocate()
	e.emit("MULXQ %s, AX, %s", factors[last], top)
	e.emit("ADCXQ AX, %s", window[last])
	e.emit("ADOXQ %s, %s", e.addConstant(0), top)
	e.emit("ADCQ $0, %s", top)
	return append(slices.Clone(window[1:]), top)
}

// multiplyFirstRow is multiplyRow with a window of zero and without an addend.
func (e *wordEmitter) multiplyFirstRow(factors []string, consume func(register string)) []string {
	lowest, window := e.allocate(), []string{e.allocate()}
	e.emit("MULXQ %s, %s, %s", factors[0], lowest, window[0])
	consume(lowest)
	instruction := "ADDQ"
	for index, factor := range factors[1:] {
		window = append(window, e.allocate())
		e.emit("MULXQ %s, AX, %s", factor, window[index+1])
		e.emit("%s AX, %s", instruction, window[index])
		instruction = "ADCQ"
	}
	if len(factors) > 1 {
		e.emit("ADCQ $0, %s", window[len(window)-1])
	}
	return window
}

// multiplyTriangle sums words[i] * words[j] * 2^(64(i+j)) for i < j. It passes the words 1 to len(words)-1 of the sum to
// consume, and returns the next len(words), of which the last is zero.
func (e *wordEmitter) multiplyTriangle(words []string, consume func(register string)) []string {
	e.emit("MOVQ %s, DX", words[1])
	window := append(e.multiplyFirstRow(words[:1], consume), e.allocateZero())
	for index := 2; index < len(words); index++ {
		e.emit("MOVQ %s, DX", words[index])
		window = append(e.multiplyRow(window, words[:index], "", consume), e.allocateZero())
	}
	return window
}

// doubleAndAddSquares turns the sum of multiplyTriangle into the square. It continues the carries in CF and OF.
func (e *wordEmitter) doubleAndAddSquares(sum, words []string) {
	for index, word := range words {
		e.emit("MOVQ %s, DX", word)
		e.emit("MULXQ DX, AX, BX")
		for half, addend := range []string{"AX", "BX"} {
			operand := sum[2*index+half]
			register := operand
			if !isGeneralRegister(operand) {
				register = "DX"
				e.emit("MOVQ %s, DX", operand)
			}
			e.emit("ADCXQ %s, %s", register, register)
			e.emit("ADOXQ %s, %s", addend, register)
			if register != operand {
				e.emit("MOVQ DX, %s", operand)
			}
		}
	}
}

func isGeneralRegister(operand string) bool {
	return !strings.Contains(operand, "(") && operand[0] != 'X'
}
