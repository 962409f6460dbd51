#include "textflag.h"
#include "go_asm.h"

TEXT ·copyLaneAVX2(SB), NOSPLIT, $0-96
	MOVQ     c+0(FP), R8
	MOVQ     lane+8(FP), AX
	IMULQ    $const_laneStride, AX
	LEAQ     scalarCompressor_codes(R8)(AX*1), SI
	LEAQ     scalarCompressor_positions(R8)(AX*2), R9
	MOVQ     data_base+16(FP), DI
	MOVQ     data_len+24(FP), DX
	MOVQ     ends_base+40(FP), R10
	MOVQ     outputEnds_base+64(FP), R11
	VPCMPEQB Y1, Y1, Y1
	XORL     AX, AX                                   // The step.
	XORL     BX, BX                                   // The piece.
	JMP      check

escape:
	MOVB scalarCompressor_input(R8)(CX*1), CX
	MOVB CX, 1(DI)(DX*1)
	ADDQ $2, DX

vector:
	VMOVDQU   (SI)(AX*1), Y0
	VMOVDQU   Y0, (DI)(DX*1)
	VPCMPEQB  Y1, Y0, Y0
	VPMOVMSKB Y0, R12
	TZCNTL    R12, CX
	ADDQ      CX, AX
	ADDQ      CX, DX
	TESTL     R12, R12
	JEQ       vector
	MOVWLZX   (R9)(AX*2), CX
	INCQ      AX
	CMPW      CX, (R10)(BX*2)
	JNE       escape
	MOVL      DX, (R11)(BX*4)
	INCQ      BX

check:
	CMPQ BX, ends_len+48(FP)
	JLT  vector
	MOVQ DX, ret+88(FP)
	VZEROUPPER
	RET
