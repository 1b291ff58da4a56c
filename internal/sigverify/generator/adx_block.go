package main

import "slices"

// blockWords is the size of adx's type block. One block of a product stays in registers.
const blockWords, blockBytes = 8, 8 * wordBytes

// The frame of a block function has one block of factors. DI points into the product, and SI into the multipliers.
func (p *program) beginBlockFunction(name string, argumentCount int) (e *wordEmitter, factors []string) {
	p.emit("\nTEXT ·%s(SB), NOSPLIT, $%d-%d", name, blockBytes, wordBytes*argumentCount)
	p.emit("MOVQ product+0(FP), DI")
	p.emit("MOVQ number+8(FP), SI")
	return newWordEmitter(p), listWords("SP", 0, blockWords)
}

func (e *wordEmitter) copyBlock(base string, factors []string) {
	for index, word := range listWords(base, 0, blockWords) {
		e.emit("MOVQ %s, AX", word)
		e.emit("MOVQ AX, %s", factors[index])
	}
}

// storeInOrder returns a consumer of registers that stores them in words.
func (e *wordEmitter) storeInOrder(words []string) func(register string) {
	return func(register string) {
		e.emit("MOVQ %s, %s", register, words[0])
		e.release(register)
		words = words[1:]
	}
}

func (e *wordEmitter) advanceBlocks() {
	e.emit("ADDQ $%d, SI", blockBytes)
	e.emit("ADDQ $%d, DI", blockBytes)
}

// multiplyRemainingBlocks adds window and the product of factors and the blockCount blocks at SI to as many blocks at DI.
// It advances both pointers, and leaves the next block of the sum in window.
func (e *wordEmitter) multiplyRemainingBlocks(window, factors []string) {
	e.emit("CMPQ blockCount+16(FP), $0")
	e.emit("JEQ done")
	e.emit("loop:")
	sums, current := listWords("DI", 0, blockWords), window
	store := e.storeInOrder(sums)
	for index, multiplier := range listWords("SI", 0, blockWords) {
		e.emit("MOVQ %s, DX", multiplier)
		current = e.multiplyRow(current, factors, sums[index], store)
	}
	require(slices.Equal(current, window), "the loop starts with the registers %v and ends with %v", window, current)
	e.advanceBlocks()
	e.emit("DECQ blockCount+16(FP)")
	e.emit("JNZ loop")
	e.emit("done:")
}

func (p *program) emitMultiplyBlock() {
	e, factors := p.beginBlockFunction("multiplyBlock", 4)
	e.emit("MOVQ factor+24(FP), DX")
	e.copyBlock("DX", factors)
	var window []string
	for range blockWords {
		window = append(window, e.allocateZero())
	}
	e.multiplyRemainingBlocks(window, factors)
	e.emitChain("MOVQ", "MOVQ", window, listWords("DI", 0, blockWords))
	e.emit("RET")
}

func (p *program) emitMultiplyPairs() {
	e, factors := p.beginBlockFunction("multiplyPairs", 3)
	e.copyBlock("SI", factors)
	// The low block of the triangle waits in vector registers, and is then added to that of the product.
	low := listWords("DI", 0, blockWords)
	spilled := []string{"X1", "X2", "X3", "X4", "X5", "X6", "X7"}
	window := e.multiplyTriangle(factors, e.storeInOrder(spilled))
	instruction := "ADDQ"
	for index, register := range spilled {
		e.emit("MOVQ %s, AX", register)
		e.emit("%s AX, %s", instruction, low[index+1])
		instruction = "ADCQ"
	}
	e.emitChain("ADCQ", "ADCQ", slices.Repeat([]string{"$0"}, blockWords), window) // Its last word was zero.
	e.advanceBlocks()
	e.multiplyRemainingBlocks(window, factors)
	e.emitChain("MOVQ", "MOVQ", window, listWords("DI", 0, blockWords))
	e.emit("RET")
}

func (p *program) emitFinishSquare() {
	e, _ := p.beginBlockFunction("finishSquare", 3)
	e.emit("MOVQ blockCount+16(FP), CX")
	e.emit("XORL AX, AX")
	e.emit("loop:")
	e.doubleAndAddSquares(listWords("DI", 0, 2*blockWords), listWords("SI", 0, blockWords))
	// These instructions keep both carries.
	e.emit("LEAQ %d(SI), SI", blockBytes)
	e.emit("LEAQ %d(DI), DI", 2*blockBytes)
	e.emit("LEAQ -1(CX), CX")
	e.emit("JCXZQ done")
	e.emit("JMP loop")
	e.emit("done:")
	e.emit("RET")
}

func (p *program) emitReduceBlock() {
	e, quotient := p.beginBlockFunction("reduceBlock", 6)
	words := listWords("DI", 0, blockWords)
	window := e.load(words...)
	for _, digit := range quotient {
		e.emit("MOVQ %s, DX", window[0])
		e.emit("IMULQ negatedInverse+24(FP), DX")
		e.emit("MOVQ DX, %s", digit)
		window = e.multiplyRow(window, listWords("SI", 0, blockWords), "", func(register string) { e.release(register) })
	}
	e.advanceBlocks()
	e.multiplyRemainingBlocks(window, quotient)
	e.emit("XORL AX, AX")
	e.emit("MOVQ carry+32(FP), BX")
	e.emit("NEGQ BX")
	e.emitChain("ADCQ", "ADCQ", words, window)
	e.emitChain("MOVQ", "MOVQ", window, words)
	e.emit("ADCQ $0, AX")
	e.emit("MOVQ AX, nextCarry+40(FP)")
	e.emit("RET")
}
