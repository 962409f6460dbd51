#include "go_asm.h"
#include "textflag.h"

// huffman.go has the layout of an entry. A shift takes its count from the low 6 bits of a register, so entries serve as counts unmasked.

#define INPUT        SI
#define OUTPUT       DI
#define BITS         R8
#define BIT_COUNT    R9  // In the low 6 bits. The bits of BITS above that count are zero or those of the input.
#define ENTRY        AX  // Of the next literals or length. It is loaded before the refill, which it then does not wait for.
#define LITERALS     R10
#define DISTANCES    R11
#define WINDOW       R12
#define INPUT_LIMIT  R13
#define OUTPUT_LIMIT R14

// REFILL raises BIT_COUNT to at least 56: 17 for a length, 23 for a distance, and 12 for the next entry.
#define REFILL \
	SHLXQ BIT_COUNT, (INPUT), CX; \
	ORQ   CX, BITS;               \
	MOVL  BIT_COUNT, CX;          \
	NOTL  CX;                     \
	ANDL  $56, CX;                \
	SHRL  $3, CX;                 \
	ADDQ  CX, INPUT;              \
	ORL   $56, BIT_COUNT

#define LOAD_ENTRY \
	MOVL BITS, ENTRY;                              \
	ANDL $((1<<const_literalTableBits)-1), ENTRY; \
	MOVL (LITERALS)(ENTRY*4), ENTRY

// DECODE_VALUE sets value to the length or distance that starts bits. It destroys CX.
#define DECODE_VALUE(entry, bits, value) \
	BZHIQ entry, bits, value; \
	RORXL $8, entry, CX;      \
	SHRXQ CX, value, value;   \
	MOVL  entry, CX;          \
	SHRL  $16, CX;            \
	ADDL  CX, value

TEXT ·inflateAVX2(SB), NOSPLIT, $0-96
	MOVQ window_base+0(FP), WINDOW
	MOVQ window_len+8(FP), OUTPUT_LIMIT
	MOVQ input_base+24(FP), INPUT
	MOVQ input_len+32(FP), INPUT_LIMIT
	MOVQ literals+48(FP), LITERALS
	MOVQ distances+56(FP), DISTANCES
	MOVQ bitOffset+64(FP), DX
	MOVQ written+72(FP), OUTPUT
	MOVQ DX, nextBitOffset+80(FP)
	MOVQ OUTPUT, nextWritten+88(FP)
	ADDQ WINDOW, OUTPUT
	LEAQ -const_outputMarginBytes(WINDOW)(OUTPUT_LIMIT*1), OUTPUT_LIMIT
	LEAQ -8(INPUT)(INPUT_LIMIT*1), INPUT_LIMIT // Negative for a nil slice, so the comparisons are signed.
	MOVQ DX, CX
	SHRQ $3, CX
	ADDQ CX, INPUT
	CMPQ INPUT, INPUT_LIMIT
	JGT  return

	ANDL    $7, DX
	SHRXQ   DX, (INPUT), BITS
	ADDQ    $7, INPUT
	MOVL    $56, BIT_COUNT
	SUBL    DX, BIT_COUNT
	LOAD_ENTRY
	PCALIGN $64

next:
	CMPQ  INPUT, INPUT_LIMIT
	JGT   done
	CMPQ  OUTPUT, OUTPUT_LIMIT
	JGT   done
	REFILL
	TESTB $const_literalCountMask, ENTRY
	JEQ   match
	SHRXQ ENTRY, BITS, BITS
	SUBL  ENTRY, BIT_COUNT
	RORXL $8, ENTRY, CX
	LOAD_ENTRY
	MOVL  CX, (OUTPUT)
	SHRL  $30, CX
	ADDQ  CX, OUTPUT
	JMP   next

match:
	// R15 is the length, BX the source, and DX the entry of the distance.
	TESTL $const_specialFlag, ENTRY
	JNE   done
	DECODE_VALUE(ENTRY, BITS, R15)
	SHRXQ ENTRY, BITS, BITS
	MOVL  BITS, DX
	ANDL  $((1<<const_distanceTableBits)-1), DX
	MOVL  (DISTANCES)(DX*4), DX
	TESTL $const_specialFlag, DX
	JNE   done
	DECODE_VALUE(DX, BITS, BX)
	MOVQ  OUTPUT, CX
	SUBQ  BX, CX
	CMPQ  CX, WINDOW
	JLT   done
	SHRXQ DX, BITS, BITS
	SUBL  ENTRY, BIT_COUNT
	SUBL  DX, BIT_COUNT
	LOAD_ENTRY

	// CX is now the source, BX the distance, and DX the destination.
	MOVQ    OUTPUT, DX
	ADDQ    R15, OUTPUT
	CMPL    BX, R15
	JCS     overlap

copy:
	VMOVDQU (CX), Y0
	VMOVDQU Y0, (DX)
	CMPL    R15, $32
	JLS     next
	ADDQ    $32, CX
	ADDQ    $32, DX
	SUBL    $32, R15
	JMP     copy

	// The match repeats with the distance as its period. After one period, twice the distance serves as well.
overlap:
	CMPL    BX, $32
	JCC     copy
	VMOVDQU (CX), Y0
	VMOVDQU Y0, (DX)
	ADDQ    BX, DX
	SUBL    BX, R15
	ADDL    BX, BX
	CMPL    BX, R15
	JCS     overlap
	JMP     copy

done:
	SUBQ input_base+24(FP), INPUT
	SHLQ $3, INPUT
	ANDL $63, BIT_COUNT
	SUBQ BIT_COUNT, INPUT
	MOVQ INPUT, nextBitOffset+80(FP)
	SUBQ WINDOW, OUTPUT
	MOVQ OUTPUT, nextWritten+88(FP)
	VZEROUPPER

return:
	RET
