#include "textflag.h"
#include "loop_amd64.h"

// The first three functions read up to 32 bytes past the end of a string. Each stops at a string for which those bytes, or the string itself,
// lie outside the capacity of data, and leaves it to its caller.

// The count of strings by which a prefetch precedes the use of its cache line.
#define PREFETCH_DISTANCE 16

// The 32 bytes from prefixMasks<>+32-n select the first n bytes of a vector.
DATA  prefixMasks<>+0(SB)/8, $-1
DATA  prefixMasks<>+8(SB)/8, $-1
DATA  prefixMasks<>+16(SB)/8, $-1
DATA  prefixMasks<>+24(SB)/8, $-1
GLOBL prefixMasks<>(SB), RODATA|NOPTR, $64

// LOCATE_PADDED sets address and length to the string with the index in register row. DX has the offsets, SI the data,
// and R9 the highest permitted end.
#define LOCATE_PADDED(row, address, length, outside) \
	MOVL 4(DX)(row*4), length; \
	MOVL (DX)(row*4), address; \
	CMPQ length, R9;           \
	JGT  outside;              \
	SUBQ address, length;      \
	JCS  done;                 \
	ADDQ SI, address

// MIX_HALVES folds X2 and X3 into the hashes X0 and X1, with two rounds of AES each.
#define MIX_HALVES \
	VPXOR   X2, X0, X0; \
	VPXOR   X3, X1, X1; \
	VAESENC X6, X0, X0; \
	VAESENC X7, X1, X1; \
	VAESENC X5, X0, X0; \
	VAESENC X4, X1, X1

TEXT ·hashStringsAVX2(SB), NOSPLIT, $0-88
	MOVQ    hashes_base+0(FP), DI
	MOVQ    hashes_len+8(FP), R8
	MOVQ    data_base+24(FP), SI
	MOVQ    data_cap+40(FP), R9
	MOVQ    offsets_base+48(FP), DX
	MOVQ    seeds+72(FP), AX
	VMOVDQU (AX), X4
	VMOVDQU 16(AX), X5
	VMOVDQU 32(AX), X6
	VMOVDQU 48(AX), X7
	SUBQ    $32, R9
	LEAQ    prefixMasks<>+32(SB), R10
	XORL    AX, AX
	JMP     check

outside:
	// An empty string needs no byte of data.
	SUBQ BX, CX
	JNE  done
	CMPQ BX, data_cap+40(FP)
	JGT  done
	MOVQ R10, BX
	JMP  start

long:
	VMOVDQU (BX), X2
	VMOVDQU 16(BX), X3
	MIX_HALVES
	ADDQ    $32, BX
	SUBQ    $32, CX
	JMP     vector

string:
	LOCATE_PADDED(AX, BX, CX, outside)

start:
	VMOVQ   CX, X0
	VPXOR   X4, X0, X0
	VAESENC X7, X0, X0
	VMOVDQA X5, X1

vector:
	PREFETCHT0 1024(BX)
	CMPQ       CX, $32
	JHI        long
	NEGQ       CX
	VMOVDQU    (BX), X2
	VMOVDQU    16(BX), X3
	VPAND      (R10)(CX*1), X2, X2
	VPAND      16(R10)(CX*1), X3, X3
	MIX_HALVES
	VAESENC    X1, X0, X0
	VAESENC    X6, X0, X0
	VMOVQ      X0, (DI)(AX*8)
	INCQ       AX

check:
	CMPQ AX, R8
	JLT  string

done:
	MOVQ AX, ret+80(FP)
	RET

TEXT ·countEqualStringsAVX2(SB), NOSPLIT, $0-104
	MOVQ data_base+0(FP), SI
	MOVQ data_cap+16(FP), R9
	MOVQ offsets_base+24(FP), DX
	MOVQ offsets_len+32(FP), R13
	MOVQ rows_base+48(FP), R10
	MOVQ rows_len+56(FP), R8
	MOVQ otherRows_base+72(FP), R11
	LEAQ -PREFETCH_DISTANCE(R8), R14
	SUBQ $32, R9
	DECQ R13
	XORL AX, AX
	JMP  check

outside:
	// Two empty strings need no byte of data.
	MOVL (R10)(AX*4), BX
	MOVL (R11)(AX*4), DI
	MOVL (DX)(BX*4), CX
	MOVL (DX)(DI*4), R12
	CMPL CX, 4(DX)(BX*4)
	JNE  done
	CMPL R12, 4(DX)(DI*4)
	JNE  done
	ORQ  R12, CX
	CMPQ CX, data_cap+16(FP)
	JGT  done
	JMP  next

long:
	ADDQ  $32, BX
	ADDQ  $32, DI
	SUBQ  $32, CX
	TESTL R12, R12
	JEQ   vector
	JMP   done

string:
	CMPQ       AX, R14
	JGE        locate
	MOVL       (4*PREFETCH_DISTANCE)(R11)(AX*4), DI
	CMPQ       DI, R13
	JGE        locate
	MOVL       (DX)(DI*4), BX
	MOVL       4(DX)(DI*4), CX
	PREFETCHT0 (SI)(BX*1)
	PREFETCHT0 8(SI)(CX*1)

locate:
	MOVL (R10)(AX*4), BX
	MOVL (R11)(AX*4), DI
	CMPQ BX, R13
	JGE  done
	CMPQ DI, R13
	JGE  done
	LOCATE_PADDED(BX, BX, CX, outside)
	LOCATE_PADDED(DI, DI, R12, outside)
	CMPQ CX, R12
	JNE  done

vector:
	VMOVDQU   (BX), Y0
	VPCMPEQB  (DI), Y0, Y0
	VPMOVMSKB Y0, R12
	NOTL      R12
	CMPQ      CX, $32
	JHI       long
	BZHIL     CX, R12, R12
	JNE       done

next:
	INCQ AX

check:
	CMPQ AX, R8
	JLT  string

done:
	MOVQ AX, ret+96(FP)
	RETURN

TEXT ·copyStringsAVX2(SB), NOSPLIT, $0-120
	MOVQ output_base+0(FP), DI
	MOVQ output_len+8(FP), R12
	MOVQ data_base+24(FP), SI
	MOVQ data_cap+40(FP), R9
	MOVQ starts_base+48(FP), R10
	MOVQ starts_len+56(FP), R8
	MOVQ lengths_base+72(FP), R11
	MOVQ gapBytes+96(FP), R14
	LEAQ -PREFETCH_DISTANCE(R8), R13
	LEAQ -32(DI)(R12*1), R12
	SUBQ $32, R9
	XORL AX, AX
	JMP  check

outside:
	// An empty string needs no byte of data.
	TESTQ CX, CX
	JNE   done
	CMPQ  BX, data_cap+40(FP)
	JGT   done
	ADDQ  R14, DI
	JMP   next

long:
	VMOVDQU 32(BX), Y0
	VMOVDQU Y0, 32(DI)
	ADDQ    $32, BX
	ADDQ    $32, DI
	SUBQ    $32, CX
	JMP     rest

string:
	CMPQ       AX, R13
	JGE        locate
	MOVL       (4*PREFETCH_DISTANCE)(R10)(AX*4), BX
	PREFETCHT0 (SI)(BX*1)
	ADDL       (4*PREFETCH_DISTANCE)(R11)(AX*4), BX
	PREFETCHT0 8(SI)(BX*1)

locate:
	MOVL    (R10)(AX*4), BX
	MOVL    (R11)(AX*4), CX
	LEAQ    (BX)(CX*1), DX
	CMPQ    DX, R9
	JGT     outside
	LEAQ    (DI)(CX*1), DX
	CMPQ    DX, R12
	JGT     done
	ADDQ    SI, BX
	VMOVDQU (BX), Y0
	VMOVDQU Y0, (DI)

rest:
	CMPQ CX, $32
	JHI  long
	LEAQ (DX)(R14*1), DI

next:
	INCQ AX

check:
	CMPQ AX, R8
	JLT  string

done:
	SUBQ output_base+0(FP), DI
	MOVQ AX, count+104(FP)
	MOVQ DI, sizeBytes+112(FP)
	RETURN

TEXT ·splitStringsAVX2(SB), NOSPLIT, $0-88
	MOVQ data_base+0(FP), DI
	MOVQ data_len+8(FP), DX
	MOVQ data_cap+16(FP), R9
	MOVQ ends_base+24(FP), R10
	MOVQ ends_len+32(FP), R8
	MOVQ input_base+48(FP), SI
	MOVQ input_len+56(FP), R11
	SUBQ $128, R9
	SUBQ $128, R11
	XORL AX, AX
	XORL BX, BX
	JMP  check

string:
	CMPQ       BX, R11
	JGE        done
	CMPQ       DX, R9
	JGT        done
	MOVBLZX    (SI)(BX*1), CX
	TESTB      CX, CX
	JMI        done
	PREFETCHT0 2048(SI)(BX*1)
	PREFETCHT0 2048(DI)(DX*1)
	VMOVDQU    1(SI)(BX*1), Y0
	VMOVDQU    33(SI)(BX*1), Y1
	VMOVDQU    65(SI)(BX*1), Y2
	VMOVDQU    97(SI)(BX*1), Y3
	VMOVDQU    Y0, (DI)(DX*1)
	VMOVDQU    Y1, 32(DI)(DX*1)
	VMOVDQU    Y2, 64(DI)(DX*1)
	VMOVDQU    Y3, 96(DI)(DX*1)
	LEAQ       1(BX)(CX*1), BX
	ADDQ       CX, DX
	MOVL       DX, (R10)(AX*4)
	INCQ       AX

check:
	CMPQ AX, R8
	JLT  string

done:
	MOVQ AX, count+72(FP)
	MOVQ DX, sizeBytes+80(FP)
	RETURN
