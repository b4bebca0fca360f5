#include "textflag.h"

// func loadRange(start unsafe.Pointer, sizeBytes uintptr)
TEXT ·loadRange(SB), NOSPLIT, $0-16
	MOVD start+0(FP), R0
	MOVD sizeBytes+8(FP), R1
	ADD  R0, R1
	AND  $-64, R0

loop:
	PRFM (R0), PLDL1KEEP
	ADD  $64, R0
	CMP  R1, R0
	BLO  loop
	RET

// func loadRangeForWrite(start unsafe.Pointer, sizeBytes uintptr)
TEXT ·loadRangeForWrite(SB), NOSPLIT, $0-16
	MOVD start+0(FP), R0
	MOVD sizeBytes+8(FP), R1
	ADD  R0, R1
	AND  $-64, R0

loop:
	PRFM (R0), PSTL1KEEP
	ADD  $64, R0
	CMP  R1, R0
	BLO  loop
	RET
