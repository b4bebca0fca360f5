#include "textflag.h"

// func loadRange(start unsafe.Pointer, sizeBytes uintptr)
TEXT ·loadRange(SB), NOSPLIT, $0-16
	MOVQ start+0(FP), AX
	MOVQ sizeBytes+8(FP), BX
	ADDQ AX, BX
	ANDQ $-64, AX

loop:
	PREFETCHT0 (AX)
	ADDQ       $64, AX
	CMPQ       AX, BX
	JB         loop
	RET

// func loadRangeForWrite(start unsafe.Pointer, sizeBytes uintptr)
TEXT ·loadRangeForWrite(SB), NOSPLIT, $0-16
	MOVQ start+0(FP), AX
	MOVQ sizeBytes+8(FP), BX
	ADDQ AX, BX
	ANDQ $-64, AX

loop:
	BYTE       $0x0f; BYTE $0x0d; BYTE $0x08 // PREFETCHW (AX)
	ADDQ       $64, AX
	CMPQ       AX, BX
	JB         loop
	RET
