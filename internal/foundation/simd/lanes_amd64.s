#include "textflag.h"
#include "loop_amd64.h"

// Z0 has the minimums, and Z1 the maximums. Lanes outside the mask keep earlier values in Z2.
#define BOUNDS_STEP(MIN, MAX) \
	VMOVDQU8 (SI)(AX*1), K1, Z2; \
	VPXORQ   Z2, Z4, Z3;         \
	MIN      Z3, Z0, Z0;         \
	MAX      Z3, Z1, Z1

// FIND_BOUNDS reduces the values to the low 8 bytes of X0 and X1.
#define FIND_BOUNDS(BROADCAST, MIN, MAX, loop, tail) \
	BROADCAST     (SI), Z2;   \
	VPXORQ        Z2, Z4, Z0; \
	VMOVDQA64     Z0, Z1;     \
	FOR_EACH_VECTOR(64, BOUNDS_STEP(MIN, MAX), loop, tail); \
	VEXTRACTI64X4 $1, Z0, Y2; \
	VEXTRACTI64X4 $1, Z1, Y3; \
	MIN           Y2, Y0, Y0; \
	MAX           Y3, Y1, Y1; \
	VEXTRACTI128  $1, Y0, X2; \
	VEXTRACTI128  $1, Y1, X3; \
	MIN           X2, X0, X0; \
	MAX           X3, X1, X1; \
	FOLD_BOUNDS(MIN, MAX, 8)

TEXT ·findBoundsAVX512(SB), NOSPLIT, $0-56
	MOVQ         values_base+0(FP), SI
	MOVQ         values_len+8(FP), CX
	VPBROADCASTQ signBits+24(FP), Z4
	MOVQ         laneBytes+32(FP), BX
	SELECT_LANES
	FIND_BOUNDS(VPBROADCASTB, VPMINUB, VPMAXUB, loop1, tail1)
	FOLD_BOUNDS(VPMINUB, VPMAXUB, 4)
	FOLD_BOUNDS(VPMINUB, VPMAXUB, 2)
	FOLD_BOUNDS(VPMINUB, VPMAXUB, 1)
	JMP          done

lanes2:
	FIND_BOUNDS(VPBROADCASTW, VPMINUW, VPMAXUW, loop2, tail2)
	FOLD_BOUNDS(VPMINUW, VPMAXUW, 4)
	FOLD_BOUNDS(VPMINUW, VPMAXUW, 2)
	JMP done

lanes4:
	FIND_BOUNDS(VPBROADCASTD, VPMINUD, VPMAXUD, loop4, tail4)
	FOLD_BOUNDS(VPMINUD, VPMAXUD, 4)
	JMP done

lanes8:
	FIND_BOUNDS(VPBROADCASTQ, VPMINUQ, VPMAXUQ, loop8, tail8)

done:
	VMOVQ X0, minimum+40(FP)
	VMOVQ X1, maximum+48(FP)
	RETURN

// FOR_EACH_LANE_SIZE runs STEP with the addition and the subtraction for lanes of BX bytes, and returns.
#define FOR_EACH_LANE_SIZE(STEP) \
	SELECT_LANES; \
	FOR_EACH_VECTOR(64, STEP(VPADDB, VPSUBB), loop1, tail1); \
	RETURN;       \
lanes2:           \
	FOR_EACH_VECTOR(64, STEP(VPADDW, VPSUBW), loop2, tail2); \
	RETURN;       \
lanes4:           \
	FOR_EACH_VECTOR(64, STEP(VPADDD, VPSUBD), loop4, tail4); \
	RETURN;       \
lanes8:           \
	FOR_EACH_VECTOR(64, STEP(VPADDQ, VPSUBQ), loop8, tail8); \
	RETURN

#define ADD_STEP(ADD, SUBTRACT) \
	VMOVDQU8.Z (SI)(AX*1), K1, Z0; \
	ADD        Z4, Z0, Z0;         \
	VMOVDQU8   Z0, K1, (DI)(AX*1)

TEXT ·addAVX512(SB), NOSPLIT, $0-64
	MOVQ         output_base+0(FP), DI
	MOVQ         output_len+8(FP), CX
	MOVQ         input_base+24(FP), SI
	VPBROADCASTQ addend+48(FP), Z4
	MOVQ         laneBytes+56(FP), BX
	FOR_EACH_LANE_SIZE(ADD_STEP)

#define DELTA_STEP(ADD, SUBTRACT) \
	VMOVDQU8.Z (SI)(AX*1), K1, Z0; \
	VMOVDQU8.Z (DX)(AX*1), K1, Z1; \
	SUBTRACT   Z0, Z1, Z0;         \
	ADD        Z4, Z0, Z0;         \
	VMOVDQU8   Z0, K1, (DI)(AX*1)

TEXT ·computeDeltasAVX512(SB), NOSPLIT, $0-64
	MOVQ         output_base+0(FP), DI
	MOVQ         output_len+8(FP), CX
	MOVQ         input_base+24(FP), SI
	VPBROADCASTQ addend+48(FP), Z4
	MOVQ         laneBytes+56(FP), BX
	LEAQ         (SI)(BX*1), DX
	FOR_EACH_LANE_SIZE(DELTA_STEP)

// ADD_SHIFTED adds to each lane of Z0 the lane that lies byteCount bytes lower. Z5 is zero.
#define ADD_SHIFTED(ADD, byteCount) \
	VALIGND $(16-byteCount/4), Z5, Z0, Z1; \
	ADD     Z1, Z0, Z0

// Z3 has the sum so far in each lane, and Z6 the index of the last lane.
#define ACCUMULATE_STEP(ADD, PERMUTE, FIRST_SHIFT) \
	VMOVDQU8.Z (DI)(AX*1), K1, Z0; \
	ADD        Z4, Z0, Z0;         \
	FIRST_SHIFT;                   \
	ADD_SHIFTED(ADD, 8);           \
	ADD_SHIFTED(ADD, 16);          \
	ADD_SHIFTED(ADD, 32);          \
	PERMUTE    Z0, Z6, Z1;         \
	ADD        Z3, Z0, Z0;         \
	ADD        Z1, Z3, Z3;         \
	VMOVDQU8   Z0, K1, (DI)(AX*1)

TEXT ·accumulateDeltasAVX512(SB), NOSPLIT, $0-48
	MOVQ         values_base+0(FP), DI
	MOVQ         values_len+8(FP), CX
	VPBROADCASTQ start+24(FP), Z3
	VPBROADCASTQ addend+32(FP), Z4
	VPXORQ       Z5, Z5, Z5
	VPTERNLOGD   $0xff, Z6, Z6, Z6
	CMPQ         laneBytes+40(FP), $8
	JEQ          lanes8
	FOR_EACH_VECTOR(64, ACCUMULATE_STEP(VPADDD, VPERMD, ADD_SHIFTED(VPADDD, 4)), loop4, tail4)
	RETURN

lanes8:
	FOR_EACH_VECTOR(64, ACCUMULATE_STEP(VPADDQ, VPERMQ, NOP), loop8, tail8)
	RETURN

// COUNT_MASK adds the count of bits in K2 to DX.
#define COUNT_MASK \
	KMOVW   K2, BX; \
	POPCNTL BX, BX; \
	ADDQ    BX, DX

#define COUNT_STEP \
	VPCMPEQD (SI)(AX*4), Z4, K1, K2; \
	COUNT_MASK

TEXT ·countEqualAVX512(SB), NOSPLIT, $0-40
	MOVQ         values_base+0(FP), SI
	MOVQ         values_len+8(FP), CX
	MOVL         expected+24(FP), DX
	VPBROADCASTD DX, Z4
	XORL         DX, DX
	FOR_EACH_VECTOR(16, COUNT_STEP, loop, tail)
	MOVQ         DX, ret+32(FP)
	RETURN

#define WIDEN_STEP \
	VPMOVZXBD.Z (SI)(AX*1), K1, Z0; \
	VMOVDQU32   Z0, K1, (DI)(AX*4)

TEXT ·widenBytesAVX512(SB), NOSPLIT, $0-48
	MOVQ output_base+0(FP), DI
	MOVQ output_len+8(FP), CX
	MOVQ input_base+24(FP), SI
	FOR_EACH_VECTOR(16, WIDEN_STEP, loop, tail)
	RETURN

// A compression into memory is slow on Zen 4, so it has a register as its destination. DX never exceeds AX, so K1 keeps
// the store within the slice.
#define CLAMP_STEP \
	VMOVDQU32.Z   (SI)(AX*4), K1, Z0; \
	VPMINUD       Z4, Z0, Z1;         \
	VMOVDQU32     Z1, K1, (SI)(AX*4); \
	VPCMPEQD      Z4, Z1, K1, K2;     \
	VPSUBD        Z4, Z0, Z0;         \
	VPCOMPRESSD.Z Z0, K2, Z0;         \
	VMOVDQU32     Z0, K1, (DI)(DX*4); \
	COUNT_MASK

TEXT ·clampAVX512(SB), NOSPLIT, $0-64
	MOVQ         values_base+0(FP), SI
	MOVQ         values_len+8(FP), CX
	MOVQ         excesses_base+24(FP), DI
	MOVL         limit+48(FP), DX
	VPBROADCASTD DX, Z4
	XORL         DX, DX
	FOR_EACH_VECTOR(16, CLAMP_STEP, loop, tail)
	MOVQ         DX, ret+56(FP)
	RETURN

DATA firstEnds<>+0(SB)/8, $0x0807060504030201
DATA firstEnds<>+8(SB)/8, $0x100f0e0d0c0b0a09
GLOBL firstEnds<>(SB), RODATA|NOPTR, $16

// A run ends at each value that differs from the next one. Y3 has each lane's index plus 1, and Y4 the lane count.
#define RUNS_STEP(MOVE, COMPARE, COMPRESS, size) \
	MOVE          (SI)(AX*size), K1, Z0;             \
	COMPARE       $4, size(SI)(AX*size), Z0, K1, K2; \
	COMPRESS      Z0, K2, Z1;                        \
	VPCOMPRESSW.Z Y3, K2, Y2;                        \
	MOVE          Z1, K1, (DI)(DX*size);             \
	VMOVDQU16     Y2, K1, (R8)(DX*2);                \
	VPADDW        Y4, Y3, Y3;                        \
	COUNT_MASK

TEXT ·findRunsAVX512(SB), NOSPLIT, $0-88
	MOVQ         runValues_base+0(FP), DI
	MOVQ         runEnds_base+24(FP), R8
	MOVQ         runEnds_len+32(FP), CX
	MOVQ         values_base+48(FP), SI
	DECQ         CX
	XORL         DX, DX
	VPMOVZXBW    firstEnds<>(SB), Y3
	MOVL         $8, BX
	VPBROADCASTW BX, Y4
	CMPQ         laneBytes+72(FP), $8
	JEQ          lanes8
	VPADDW       Y4, Y4, Y4
	FOR_EACH_VECTOR(16, RUNS_STEP(VMOVDQU32, VPCMPD, VPCOMPRESSD, 4), loop4, tail4)
	JMP          done

lanes8:
	FOR_EACH_VECTOR(8, RUNS_STEP(VMOVDQU64, VPCMPQ, VPCOMPRESSQ, 8), loop8, tail8)

done:
	MOVQ DX, ret+80(FP)
	RETURN

#define SHIFT_IN_STEP(LOAD, size) \
	LOAD       (SI)(AX*size), K1, Z0;  \
	VMOVDQU64.Z (DI)(AX*8), K1, Z1;    \
	VPSUBQ     Z4, Z0, Z0;             \
	VPSLLVQ    Z6, Z1, Z1;             \
	VPXORQ     Z5, Z0, Z0;             \
	VPORQ      Z1, Z0, Z0;             \
	VMOVDQU64  Z0, K1, (DI)(AX*8)

TEXT ·shiftInAVX512(SB), NOSPLIT, $0-80
	MOVQ         words_base+0(FP), DI
	MOVQ         words_len+8(FP), CX
	MOVQ         values_base+24(FP), SI
	VPBROADCASTQ minimum+48(FP), Z4
	VPBROADCASTQ flip+56(FP), Z5
	VPBROADCASTQ bitCount+64(FP), Z6
	MOVQ         laneBytes+72(FP), BX
	SELECT_LANES
	FOR_EACH_VECTOR(8, SHIFT_IN_STEP(VPMOVZXBQ.Z, 1), loop1, tail1)
	RETURN

lanes2:
	FOR_EACH_VECTOR(8, SHIFT_IN_STEP(VPMOVZXWQ.Z, 2), loop2, tail2)
	RETURN

lanes4:
	FOR_EACH_VECTOR(8, SHIFT_IN_STEP(VPMOVZXDQ.Z, 4), loop4, tail4)
	RETURN

lanes8:
	FOR_EACH_VECTOR(8, SHIFT_IN_STEP(VMOVDQU64.Z, 8), loop8, tail8)
	RETURN
