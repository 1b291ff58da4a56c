#include "textflag.h"

// readShiftedClock is clock_gettime in the C calling convention: DI is the clock, and SI points to the result.
TEXT readShiftedClock<>(SB), NOSPLIT|NOFRAME, $0
	MOVQ	·systemClockFunction(SB), AX
	TESTL	DI, DI // CLOCK_REALTIME is 0.
	JEQ	shift
	JMP	AX

shift:
	PUSHQ	SI
	CALL	AX
	POPQ	SI
	MOVQ	·clockOffset(SB), CX
	MOVQ	(CX), CX
	ADDQ	CX, (SI)
	RET

// func replaceClockFunction()
TEXT ·replaceClockFunction(SB), NOSPLIT, $0
	MOVQ	runtime·vdsoClockgettimeSym(SB), AX
	MOVQ	AX, ·systemClockFunction(SB)
	TESTQ	AX, AX
	JEQ	done
	LEAQ	readShiftedClock<>(SB), AX
	MOVQ	AX, runtime·vdsoClockgettimeSym(SB)

done:
	RET
