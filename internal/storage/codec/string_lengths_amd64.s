#include "textflag.h"

TEXT ·sumLengthsAVX512(SB), NOSPLIT, $0-88
	MOVQ       lengths_base+0(FP), DI
	MOVQ       data_base+24(FP), SI
	MOVQ       offsets_base+48(FP), R8
	MOVQ       symbolLengths+72(FP), AX
	VMOVDQU8   (AX), Z4
	VMOVDQU8   64(AX), Z5
	VMOVDQU8   128(AX), Z6
	VMOVDQU8   192(AX), Z7
	VPXORQ     Z8, Z8, Z8
	VPTERNLOGD $0xff, Z9, Z9, Z9 // escapeCode in every byte.
	MOVQ       $-1, R12
	MOVL       $64, R13
	XORL       AX, AX
	JMP        check

nextString:
	MOVL   (R8)(AX*4), BX // The position.
	MOVL   4(R8)(AX*4), CX
	SUBQ   BX, CX         // The count of remaining codes.
	XORL   R9, R9         // The count of escapes.
	VPXORQ Z3, Z3, Z3

nextVector:
	MOVQ       CX, DX
	CMPQ       DX, R13
	CMOVQGT    R13, DX
	BZHIQ      DX, R12, DX
	KMOVQ      DX, K1
	VMOVDQU8.Z (SI)(BX*1), K1, Z0
	VPCMPEQB   Z9, Z0, K2
	KMOVQ      K2, R10
	MOVQ       R10, R11
	ADDQ       R11, R11 // The escaped bytes.
	JCS        done
	TESTQ      R10, R11
	JNE        done
	POPCNTQ    R10, R10
	ADDQ       R10, R9
	ANDNQ      DX, R11, DX
	KMOVQ      DX, K1
	VPMOVB2M   Z0, K2
	VMOVDQA64  Z0, Z1
	VPERMI2B   Z5, Z4, Z0
	VPERMI2B   Z7, Z6, Z1
	VMOVDQU8   Z1, K2, Z0
	VMOVDQU8.Z Z0, K1, Z0
	VPSADBW    Z8, Z0, Z0
	VPADDQ     Z0, Z3, Z3
	ADDQ       R13, BX
	SUBQ       R13, CX
	JGT        nextVector

	VEXTRACTI64X4 $1, Z3, Y0
	VPADDQ        Y0, Y3, Y3
	VEXTRACTI128  $1, Y3, X0
	VPADDQ        X0, X3, X3
	VPSRLDQ       $8, X3, X0
	VPADDQ        X0, X3, X3
	VMOVQ         X3, DX
	ADDQ          R9, DX
	MOVL          DX, (DI)(AX*4)
	INCQ          AX

check:
	CMPQ AX, lengths_len+8(FP)
	JLT  nextString

done:
	MOVQ AX, ret+80(FP)
	VZEROUPPER
	RET
