#include "go_asm.h"
#include "textflag.h"

#define FACTORS Z4

// FOLD moves sum ahead by the distance of FACTORS, and adds next.
#define FOLD(sum, next) \
	VPCLMULQDQ $0x00, FACTORS, sum, Z5  \
	VPCLMULQDQ $0x11, FACTORS, sum, sum \
	VPTERNLOGD $0x96, next, Z5, sum

// func foldVectors(remainder uint32, data []byte, factors *[2][2]uint64) uint32
TEXT ·foldVectors(SB), NOSPLIT, $64-44
	MOVL            remainder+0(FP), AX
	MOVQ            data_base+8(FP), SI
	MOVQ            data_len+16(FP), CX
	MOVQ            factors+32(FP), DX
	VBROADCASTI32X4 (DX), FACTORS
	VMOVD           AX, X0
	VPXORQ          (SI), Z0, Z0
	VMOVDQU64       64(SI), Z1
	VMOVDQU64       128(SI), Z2
	VMOVDQU64       192(SI), Z3

four:
	ADDQ $const_minFoldedBytes, SI
	SUBQ $const_minFoldedBytes, CX
	CMPQ CX, $const_minFoldedBytes
	JLT  combine
	FOLD(Z0, (SI))
	FOLD(Z1, 64(SI))
	FOLD(Z2, 128(SI))
	FOLD(Z3, 192(SI))
	JMP  four

combine:
	VBROADCASTI32X4 16(DX), FACTORS
	FOLD(Z0, Z1)
	FOLD(Z0, Z2)
	FOLD(Z0, Z3)

one:
	SUBQ $const_vectorBytes, CX
	JLT  reduce
	FOLD(Z0, (SI))
	ADDQ $const_vectorBytes, SI
	JMP  one

reduce:
	// The bytes of the sum have the same remainder as data.
	VMOVDQU64 Z0, (SP)
	VZEROUPPER
	XORL      AX, AX
	CRC32Q    (SP), AX
	CRC32Q    8(SP), AX
	CRC32Q    16(SP), AX
	CRC32Q    24(SP), AX
	CRC32Q    32(SP), AX
	CRC32Q    40(SP), AX
	CRC32Q    48(SP), AX
	CRC32Q    56(SP), AX
	MOVL      AX, ret+40(FP)
	RET
