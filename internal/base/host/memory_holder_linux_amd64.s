#include "textflag.h"

#define SYS_read 0
#define SYS_clone 56
#define SYS_exit 60
#define SYS_prctl 157
#define SYS_close_range 436
#define CLONE_VM 0x100
#define PR_SET_NAME 15

// func cloneMemoryHolder(pipe int, name *byte)
TEXT ·cloneMemoryHolder(SB), NOSPLIT|NOFRAME, $0-16
	MOVQ pipe+0(FP), R12
	MOVQ name+8(FP), R13

	// clone(CLONE_VM, 0)
	MOVQ $CLONE_VM, DI
	MOVQ $0, SI
	MOVQ $SYS_clone, AX
	SYSCALL
	CMPQ AX, $0
	JEQ  child
	RET

child:
	// close_range(0, pipe-1, 0)
	MOVQ $0, DI
	LEAQ -1(R12), SI
	MOVQ $0, DX
	MOVQ $SYS_close_range, AX
	SYSCALL

	// close_range(pipe+1, ~0, 0)
	LEAQ 1(R12), DI
	MOVL $-1, SI
	MOVQ $SYS_close_range, AX
	SYSCALL

	// prctl(PR_SET_NAME, name)
	MOVQ $PR_SET_NAME, DI
	MOVQ R13, SI
	MOVQ $SYS_prctl, AX
	SYSCALL

	// read(pipe, nil, 1)
	MOVQ R12, DI
	MOVQ $0, SI
	MOVQ $1, DX
	MOVQ $SYS_read, AX
	SYSCALL

	// exit(0)
	MOVQ $0, DI
	MOVQ $SYS_exit, AX
	SYSCALL
	INT  $3
