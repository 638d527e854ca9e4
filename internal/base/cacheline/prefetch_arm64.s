#include "textflag.h"

// func prefetchAddresses(first *unsafe.Pointer, count int)
TEXT ·prefetchAddresses(SB), NOSPLIT, $0-16
	MOVD first+0(FP), R0
	MOVD count+8(FP), R1

loop:
	CBZ    R1, done
	MOVD.P 8(R0), R2
	PRFM   (R2), PLDL1KEEP
	SUB    $1, R1
	B      loop

done:
	RET
