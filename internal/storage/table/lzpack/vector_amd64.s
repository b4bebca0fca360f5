#include "go_asm.h"
#include "textflag.h"

#define CONTENT DI
#define DATA SI
#define END R8
#define DISTANCE R9
#define LITERAL_OFFSET R10
#define DISTANCE_OFFSET R11
#define HEADER_OFFSET R12
#define WIDTH R13
#define ALPHABET R15
#define INDEX_MASK Y7

// UNPACK stores the 32 literals at BX after offset more bytes of content.
#define UNPACK(offset) \
	VMOVDQU        (BX), X0                                      \
	VINSERTI128    $1, (BX)(WIDTH*2), Y0, Y0                     \
	VPSHUFB        (vectorAlphabet_windows+32)(ALPHABET), Y0, Y1 \
	VPSHUFB        vectorAlphabet_windows(ALPHABET), Y0, Y0      \
	VPMULLW        vectorAlphabet_multipliers(ALPHABET), Y0, Y0  \
	VPMULLW        vectorAlphabet_multipliers(ALPHABET), Y1, Y1  \
	VPSRLW         $8, Y0, Y0                                    \
	VPSRLW         $8, Y1, Y1                                    \
	VPACKUSWB      Y1, Y0, Y0                                    \
	VPAND          INDEX_MASK, Y0, Y1                            \
	VBROADCASTI128 vectorAlphabet_symbols(ALPHABET), Y2          \
	VBROADCASTI128 (vectorAlphabet_symbols+16)(ALPHABET), Y3     \
	VBROADCASTI128 (vectorAlphabet_symbols+32)(ALPHABET), Y4     \
	VBROADCASTI128 (vectorAlphabet_symbols+48)(ALPHABET), Y5     \
	VPSHUFB        Y1, Y2, Y2                                    \
	VPSHUFB        Y1, Y3, Y3                                    \
	VPSHUFB        Y1, Y4, Y4                                    \
	VPSHUFB        Y1, Y5, Y5                                    \
	VPSLLW         $3, Y0, Y1                                    \
	VPBLENDVB      Y1, Y3, Y2, Y2                                \
	VPBLENDVB      Y1, Y5, Y4, Y4                                \
	VPSLLW         $2, Y0, Y1                                    \
	VPBLENDVB      Y1, Y4, Y2, Y2                                \
	VPAND          vectorAlphabet_rawMask(ALPHABET), Y0, Y0      \
	VPOR           Y0, Y2, Y2                                    \
	VMOVDQU        Y2, offset(CONTENT)(END*1)

// func decodeAVX2(p *progress, content, data []byte, neededBytes int, all *[alphabetCount]vectorAlphabet)
//
// It follows the loop of decodeSequences, and changes the progress only once a sequence has passed all checks.
TEXT ·decodeAVX2(SB), NOSPLIT, $0-72
	MOVQ         p+0(FP), AX
	MOVQ         progress_end(AX), END
	MOVQ         progress_distance(AX), DISTANCE
	MOVQ         progress_literalOffset(AX), LITERAL_OFFSET
	MOVQ         progress_distanceOffset(AX), DISTANCE_OFFSET
	MOVQ         progress_headerOffset(AX), HEADER_OFFSET
	MOVQ         content_base+8(FP), CONTENT
	MOVQ         data_base+32(FP), DATA
	MOVL         $((1<<const_maxPackedWidth)-1), AX
	VMOVD        AX, X7
	VPBROADCASTB X7, INDEX_MASK

sequence:
	CMPQ END, neededBytes+56(FP)
	JGE  done
	LEAQ const_headerBytes(HEADER_OFFSET), AX
	CMPQ AX, data_len+40(FP)
	JGT  done
	LEAQ const_copyBytes(LITERAL_OFFSET), AX
	CMPQ AX, data_len+40(FP)
	JGT  done

	// AX is the header, and CX its count of literals.
	MOVWLZX (DATA)(HEADER_OFFSET*1), AX
	MOVL    AX, BX
	SHRL    $const_alphabetShift, BX
	ANDL    $(const_alphabetCount-1), BX
	IMUL3Q  $vectorAlphabet__size, BX, ALPHABET
	ADDQ    all+64(FP), ALPHABET
	MOVQ    vectorAlphabet_width(ALPHABET), WIDTH
	MOVL    AX, CX
	ANDL    $const_maxLength, CX
	LEAQ    (DATA)(LITERAL_OFFSET*1), BX
	UNPACK(0)
	CMPL    CX, $32
	JLE     unpacked
	LEAQ    (BX)(WIDTH*4), BX
	UNPACK(32)

unpacked:
	// WIDTH becomes the size of the packed literals, CX their end in the content, DX the distance, and BX the length
	// of the match. The distances precede the headers, and are no longer, so their load is within data.
	IMULQ   CX, WIDTH
	ADDQ    $7, WIDTH
	SHRQ    $3, WIDTH
	ADDQ    END, CX
	MOVWLZX (DATA)(DISTANCE_OFFSET*1), DX
	TESTL   $(1<<const_hasDistanceShift), AX
	CMOVQEQ DISTANCE, DX
	MOVL    AX, BX
	SHRL    $const_lengthBits, BX
	ANDL    $const_maxLength, BX
	CMPL    BX, $const_separatorLength
	JEQ     separator
	CMPQ    BX, DX
	JGT     done
	MOVQ    CX, R15
	SUBQ    DX, R15
	JLT     done
	VMOVDQU (CONTENT)(R15*1), Y0
	VMOVDQU 32(CONTENT)(R15*1), Y1
	VMOVDQU Y0, (CONTENT)(CX*1)
	VMOVDQU Y1, 32(CONTENT)(CX*1)
	LEAQ    (CX)(BX*1), END
	ADDQ    WIDTH, LITERAL_OFFSET

next:
	MOVQ DX, DISTANCE
	SHRL $const_hasDistanceShift, AX
	LEAQ (DISTANCE_OFFSET)(AX*2), DISTANCE_OFFSET
	ADDQ $const_headerBytes, HEADER_OFFSET
	JMP  sequence

separator:
	ADDQ    WIDTH, LITERAL_OFFSET
	MOVBLZX (DATA)(LITERAL_OFFSET*1), BX
	MOVB    BX, (CONTENT)(CX*1)
	INCQ    LITERAL_OFFSET
	LEAQ    1(CX), END
	JMP     next

done:
	VZEROUPPER
	MOVQ p+0(FP), AX
	MOVQ END, progress_end(AX)
	MOVQ DISTANCE, progress_distance(AX)
	MOVQ LITERAL_OFFSET, progress_literalOffset(AX)
	MOVQ DISTANCE_OFFSET, progress_distanceOffset(AX)
	MOVQ HEADER_OFFSET, progress_headerOffset(AX)
	RET
