#include "textflag.h"

// func prefetchAddresses(first *unsafe.Pointer, count int)
TEXT ·prefetchAddresses(SB), NOSPLIT, $0-16
	MOVQ first+0(FP), SI
	MOVQ count+8(FP), CX

loop:
	SUBQ       $1, CX
	JLT        done
	MOVQ       (SI), AX
	PREFETCHT0 (AX)
	ADDQ       $8, SI
	JMP        loop

done:
	RET
