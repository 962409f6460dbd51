#include "textflag.h"
#include "loop_amd64.h"

// AVX2 has no byte masks, so these loops take whole vectors, and leave the rest to their callers in Go.

// FOR_WHOLE_VECTORS runs STEP for AX = 0, stride, 2*stride and so on below CX, which is a positive multiple of stride.
#define FOR_WHOLE_VECTORS(stride, STEP, loop) \
	XORL AX, AX;      \
loop:                 \
	STEP;             \
	ADDQ $stride, AX; \
	CMPQ AX, CX;      \
	JLT  loop

// Y0 has the minimums, and Y1 the maximums.
#define BOUNDS_STEP(MIN, MAX) \
	VPXOR (SI)(AX*1), Y4, Y2; \
	MIN   Y2, Y0, Y0;         \
	MAX   Y2, Y1, Y1

// FIND_BOUNDS reduces the values to the low 8 bytes of X0 and X1.
#define FIND_BOUNDS(MIN, MAX, loop) \
	FOR_WHOLE_VECTORS(32, BOUNDS_STEP(MIN, MAX), loop); \
	VEXTRACTI128 $1, Y0, X2; \
	VEXTRACTI128 $1, Y1, X3; \
	MIN          X2, X0, X0; \
	MAX          X3, X1, X1; \
	FOLD_BOUNDS(MIN, MAX, 8)

// UPDATE_SIGNED_BOUNDS compares lanes of 8 bytes, which have no unsigned comparison, minimum or maximum.
#define UPDATE_SIGNED_BOUNDS(lower, higher, minimums, maximums, first, second) \
	VPCMPGTQ  lower, minimums, first;           \
	VPCMPGTQ  maximums, higher, second;         \
	VBLENDVPD first, lower, minimums, minimums; \
	VBLENDVPD second, higher, maximums, maximums

#define SIGNED_BOUNDS_STEP \
	VPXOR (SI)(AX*1), Y4, Y2; \
	UPDATE_SIGNED_BOUNDS(Y2, Y2, Y0, Y1, Y5, Y6)

// The bounds start with the last 32 bytes, so the values can have any size above that.
TEXT ·findBoundsAVX2(SB), NOSPLIT, $0-56
	MOVQ         values_base+0(FP), SI
	MOVQ         values_len+8(FP), CX
	VPBROADCASTQ signBits+24(FP), Y4
	MOVQ         laneBytes+32(FP), BX
	VPXOR        -32(SI)(CX*1), Y4, Y0
	VMOVDQA      Y0, Y1
	ANDQ         $-32, CX
	SELECT_LANES
	FIND_BOUNDS(VPMINUB, VPMAXUB, loop1)
	FOLD_BOUNDS(VPMINUB, VPMAXUB, 4)
	FOLD_BOUNDS(VPMINUB, VPMAXUB, 2)
	FOLD_BOUNDS(VPMINUB, VPMAXUB, 1)
	JMP          done

lanes2:
	FIND_BOUNDS(VPMINUW, VPMAXUW, loop2)
	FOLD_BOUNDS(VPMINUW, VPMAXUW, 4)
	FOLD_BOUNDS(VPMINUW, VPMAXUW, 2)
	JMP done

lanes4:
	FIND_BOUNDS(VPMINUD, VPMAXUD, loop4)
	FOLD_BOUNDS(VPMINUD, VPMAXUD, 4)
	JMP done

lanes8:
	VPCMPEQQ     Y7, Y7, Y7
	VPSLLQ       $63, Y7, Y7
	VPXOR        Y7, Y4, Y4
	VPXOR        Y7, Y0, Y0
	VMOVDQA      Y0, Y1
	FOR_WHOLE_VECTORS(32, SIGNED_BOUNDS_STEP, loop8)
	VEXTRACTI128 $1, Y0, X2
	VEXTRACTI128 $1, Y1, X3
	UPDATE_SIGNED_BOUNDS(X2, X3, X0, X1, X5, X6)
	VPSRLDQ      $8, X0, X2
	VPSRLDQ      $8, X1, X3
	UPDATE_SIGNED_BOUNDS(X2, X3, X0, X1, X5, X6)
	VPXOR        X7, X0, X0
	VPXOR        X7, X1, X1

done:
	VMOVQ X0, minimum+40(FP)
	VMOVQ X1, maximum+48(FP)
	RETURN

// FOR_EACH_LANE_SIZE runs STEP with the addition and the subtraction for lanes of BX bytes, and returns.
#define FOR_EACH_LANE_SIZE(STEP) \
	SELECT_LANES; \
	FOR_WHOLE_VECTORS(32, STEP(VPADDB, VPSUBB), loop1); \
	RETURN;       \
lanes2:           \
	FOR_WHOLE_VECTORS(32, STEP(VPADDW, VPSUBW), loop2); \
	RETURN;       \
lanes4:           \
	FOR_WHOLE_VECTORS(32, STEP(VPADDD, VPSUBD), loop4); \
	RETURN;       \
lanes8:           \
	FOR_WHOLE_VECTORS(32, STEP(VPADDQ, VPSUBQ), loop8); \
	RETURN

#define ADD_STEP(ADD, SUBTRACT) \
	ADD     (SI)(AX*1), Y4, Y0; \
	VMOVDQU Y0, (DI)(AX*1)

TEXT ·addAVX2(SB), NOSPLIT, $0-64
	MOVQ         output_base+0(FP), DI
	MOVQ         output_len+8(FP), CX
	MOVQ         input_base+24(FP), SI
	VPBROADCASTQ addend+48(FP), Y4
	MOVQ         laneBytes+56(FP), BX
	FOR_EACH_LANE_SIZE(ADD_STEP)

#define DELTA_STEP(ADD, SUBTRACT) \
	ADD      (DX)(AX*1), Y4, Y0; \
	SUBTRACT (SI)(AX*1), Y0, Y0; \
	VMOVDQU  Y0, (DI)(AX*1)

TEXT ·computeDeltasAVX2(SB), NOSPLIT, $0-64
	MOVQ         output_base+0(FP), DI
	MOVQ         output_len+8(FP), CX
	MOVQ         input_base+24(FP), SI
	VPBROADCASTQ addend+48(FP), Y4
	MOVQ         laneBytes+56(FP), BX
	LEAQ         (SI)(BX*1), DX
	FOR_EACH_LANE_SIZE(DELTA_STEP)

#define ADD_PREVIOUS_LANE \
	VPSLLDQ $4, Y0, Y1; \
	VPADDD  Y1, Y0, Y0

// Y3 has the sum so far in each lane. A shift stays within 16 bytes, so Y1 takes the total of each half, and Y2 both swapped.
#define ACCUMULATE_STEP(ADD, lastLane, FIRST_SHIFT) \
	ADD        (DI)(AX*1), Y4, Y0; \
	FIRST_SHIFT;                   \
	VPSLLDQ    $8, Y0, Y1;         \
	ADD        Y1, Y0, Y0;         \
	VPSHUFD    $lastLane, Y0, Y1;  \
	VPERM2I128 $0x01, Y1, Y1, Y2;  \
	ADD        Y2, Y1, Y1;         \
	VPBLENDD   $0xf0, Y2, Y5, Y2;  \
	ADD        Y2, Y0, Y0;         \
	ADD        Y3, Y0, Y0;         \
	ADD        Y1, Y3, Y3;         \
	VMOVDQU    Y0, (DI)(AX*1)

TEXT ·accumulateDeltasAVX2(SB), NOSPLIT, $0-48
	MOVQ         values_base+0(FP), DI
	MOVQ         values_len+8(FP), CX
	VPBROADCASTQ start+24(FP), Y3
	VPBROADCASTQ addend+32(FP), Y4
	VPXOR        Y5, Y5, Y5
	CMPQ         laneBytes+40(FP), $8
	JEQ          lanes8
	FOR_WHOLE_VECTORS(32, ACCUMULATE_STEP(VPADDD, 0xff, ADD_PREVIOUS_LANE), loop4)
	RETURN

lanes8:
	FOR_WHOLE_VECTORS(32, ACCUMULATE_STEP(VPADDQ, 0xee, NOP), loop8)
	RETURN

#define COUNT_EQUAL_STEP \
	VPCMPEQD  (SI)(AX*4), Y4, Y0; \
	VMOVMSKPS Y0, BX;             \
	POPCNTL   BX, BX;             \
	ADDQ      BX, DX

TEXT ·countEqualAVX2(SB), NOSPLIT, $0-40
	MOVQ         values_base+0(FP), SI
	MOVQ         values_len+8(FP), CX
	MOVL         expected+24(FP), DX
	VMOVD        DX, X4
	VPBROADCASTD X4, Y4
	XORL         DX, DX
	FOR_WHOLE_VECTORS(8, COUNT_EQUAL_STEP, loop)
	MOVQ         DX, ret+32(FP)
	RETURN

#define WIDEN_STEP \
	VPMOVZXBD (SI)(AX*1), Y0; \
	VMOVDQU   Y0, (DI)(AX*4)

TEXT ·widenBytesAVX2(SB), NOSPLIT, $0-48
	MOVQ output_base+0(FP), DI
	MOVQ output_len+8(FP), CX
	MOVQ input_base+24(FP), SI
	FOR_WHOLE_VECTORS(8, WIDEN_STEP, loop)
	RETURN

// COMPRESS stores the lanes of Y0 that the bits of BX select from index DX of DI, and leaves their indexes in Y2.
// DX never exceeds AX, so the store stays within the slice. R9 is the address of selectedLanes.
#define COMPRESS \
	VPMOVZXBD (R9)(BX*8), Y2; \
	VPERMD    Y0, Y2, Y0;     \
	VMOVDQU   Y0, (DI)(DX*4)

#define COUNT_BITS \
	POPCNTL BX, BX; \
	ADDQ    BX, DX

#define CLAMP_STEP \
	VMOVDQU   (SI)(AX*4), Y0; \
	VPMINUD   Y4, Y0, Y1;     \
	VMOVDQU   Y1, (SI)(AX*4); \
	VPCMPEQD  Y4, Y1, Y1;     \
	VMOVMSKPS Y1, BX;         \
	VPSUBD    Y4, Y0, Y0;     \
	COMPRESS;                 \
	COUNT_BITS

TEXT ·clampAVX2(SB), NOSPLIT, $0-64
	MOVQ         values_base+0(FP), SI
	MOVQ         values_len+8(FP), CX
	MOVQ         excesses_base+24(FP), DI
	MOVL         limit+48(FP), DX
	VMOVD        DX, X4
	VPBROADCASTD X4, Y4
	LEAQ         ·selectedLanes(SB), R9
	XORL         DX, DX
	FOR_WHOLE_VECTORS(8, CLAMP_STEP, loop)
	MOVQ         DX, ret+56(FP)
	RETURN

// A run ends at each value that differs from the next one. Each lane of X3 has AX+1, and of X4 the lane count.
#define RUNS_STEP \
	VMOVDQU   (SI)(AX*4), Y0;      \
	VPCMPEQD  4(SI)(AX*4), Y0, Y1; \
	VMOVMSKPS Y1, BX;              \
	XORL      $0xff, BX;           \
	COMPRESS;                      \
	VPMOVZXBW (R9)(BX*8), X2;      \
	VPADDW    X3, X2, X2;          \
	VMOVDQU   X2, (R8)(DX*2);      \
	VPADDW    X4, X3, X3;          \
	COUNT_BITS

// WIDE_RUNS_STEP is RUNS_STEP for 4 values of 8 bytes. Each selects two lanes of 4 bytes, and R10 has the same bits only once.
#define WIDE_RUNS_STEP \
	VMOVDQU   (SI)(AX*8), Y0;      \
	VPCMPEQQ  8(SI)(AX*8), Y0, Y1; \
	VMOVMSKPS Y1, BX;              \
	VMOVMSKPD Y1, R10;             \
	XORL      $0xff, BX;           \
	XORL      $0xf, R10;           \
	VPMOVZXBD (R9)(BX*8), Y2;      \
	VPERMD    Y0, Y2, Y0;          \
	VMOVDQU   Y0, (DI)(DX*8);      \
	VPMOVZXBW (R9)(R10*8), X2;     \
	VPADDW    X3, X2, X2;          \
	VMOVQ     X2, (R8)(DX*2);      \
	VPADDW    X4, X3, X3;          \
	POPCNTL   R10, R10;            \
	ADDQ      R10, DX

TEXT ·findRunsAVX2(SB), NOSPLIT, $0-88
	MOVQ     runValues_base+0(FP), DI
	MOVQ     runEnds_base+24(FP), R8
	MOVQ     runEnds_len+32(FP), CX
	MOVQ     values_base+48(FP), SI
	LEAQ     ·selectedLanes(SB), R9
	VPCMPEQW X3, X3, X3
	VPSRLW   $15, X3, X3
	VPSLLW   $3, X3, X4
	XORL     DX, DX
	CMPQ     laneBytes+72(FP), $8
	JEQ      lanes8
	FOR_WHOLE_VECTORS(8, RUNS_STEP, loop4)
	MOVQ     DX, ret+80(FP)
	RETURN

lanes8:
	VPSLLW $2, X3, X4
	FOR_WHOLE_VECTORS(4, WIDE_RUNS_STEP, loop8)
	MOVQ   DX, ret+80(FP)
	RETURN

#define SHIFT_IN_STEP(LOAD, size) \
	LOAD    (SI)(AX*size), Y0; \
	VMOVDQU (DI)(AX*8), Y1;    \
	VPSUBQ  Y4, Y0, Y0;        \
	VPSLLVQ Y6, Y1, Y1;        \
	VPXOR   Y5, Y0, Y0;        \
	VPOR    Y1, Y0, Y0;        \
	VMOVDQU Y0, (DI)(AX*8)

TEXT ·shiftInAVX2(SB), NOSPLIT, $0-80
	MOVQ         words_base+0(FP), DI
	MOVQ         words_len+8(FP), CX
	MOVQ         values_base+24(FP), SI
	VPBROADCASTQ minimum+48(FP), Y4
	VPBROADCASTQ flip+56(FP), Y5
	VPBROADCASTQ bitCount+64(FP), Y6
	MOVQ         laneBytes+72(FP), BX
	SELECT_LANES
	FOR_WHOLE_VECTORS(4, SHIFT_IN_STEP(VPMOVZXBQ, 1), loop1)
	RETURN

lanes2:
	FOR_WHOLE_VECTORS(4, SHIFT_IN_STEP(VPMOVZXWQ, 2), loop2)
	RETURN

lanes4:
	FOR_WHOLE_VECTORS(4, SHIFT_IN_STEP(VPMOVZXDQ, 4), loop4)
	RETURN

lanes8:
	FOR_WHOLE_VECTORS(4, SHIFT_IN_STEP(VMOVDQU, 8), loop8)
	RETURN
