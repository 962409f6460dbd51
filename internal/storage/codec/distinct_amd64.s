#include "textflag.h"
#include "go_asm.h"

// LOCATE_BUCKET sets bucket to the offset of the first bucket of the hash at address. R9 is the count of buckets.
#define LOCATE_BUCKET(address, bucket) \
	MOVL  address, bucket; \
	IMULQ R9, bucket;      \
	SHRQ  $32, bucket;     \
	SHLQ  $5, bucket

TEXT ·insertHashesAVX2(SB), NOSPLIT, $8-104
	MOVQ         batch+0(FP), R15
	MOVQ         buckets_base+8(FP), SI
	MOVQ         buckets_len+16(FP), R9
	MOVQ         ids_base+32(FP), DI
	MOVQ         firstEntries_base+56(FP), R10
	MOVQ         offsets+80(FP), R14
	MOVL         entry+88(FP), R11
	MOVL         idMask+92(FP), R12
	VMOVD        R12, X4
	VPBROADCASTD X4, Y4
	VPXOR        Y5, Y5, Y5
	XORL         AX, AX
	XORL         R8, R8                       // The count of matches.
	JMP          check

full:
	ADDQ $32, BX
	MOVQ R9, CX
	SHLQ $5, CX
	CMPQ BX, CX
	JCS  probe
	XORL BX, BX
	JMP  probe

entry:
	LOCATE_BUCKET((distinctBatch_hashes+8*const_slotPrefetchDistance)(R15)(AX*8), BX)
	PREFETCHT0   (SI)(BX*1)
	LOCATE_BUCKET(distinctBatch_hashes(R15)(AX*8), BX)
	MOVL         (distinctBatch_hashes+4)(R15)(AX*8), DX
	ORL          $0x80000000, DX
	ANDNL        DX, R12, DX                  // The tag.
	VMOVD        DX, X0
	VPBROADCASTD X0, Y0

probe:
	VPANDN    (SI)(BX*1), Y4, Y1
	VPCMPEQD  Y0, Y1, Y2
	VPCMPEQD  Y5, Y1, Y1
	VPOR      Y2, Y1, Y1
	VMOVMSKPS Y1, CX
	TZCNTL    CX, CX
	JCS       full
	ADDQ      SI, BX
	LEAQ      (BX)(CX*4), BX
	MOVL      (BX), CX
	ORL       R11, DX

	// A match stores to the stack. A store to its bucket would stall the next load of a frequent value.
	LEAQ       unused-8(SP), R13
	TESTL      CX, CX
	CMOVQNE    R13, BX
	CMOVLEQ    DX, CX
	SETNE      R13
	MOVL       DX, (BX)
	MOVBLZX    R13, R13
	ANDL       R12, CX
	PREFETCHT0 (R14)(CX*4)
	MOVL       CX, (DI)(AX*4)
	MOVL       R11, distinctBatch_matches(R15)(R8*4)
	MOVL       CX, distinctBatch_candidates(R15)(R8*4)
	MOVQ       AX, BX
	SUBQ       R8, BX
	MOVL       R11, (R10)(BX*4)
	ADDQ       R13, R8
	INCL       R11
	INCQ       AX

check:
	CMPQ AX, ids_len+40(FP)
	JLT  entry
	MOVQ R8, matchCount+96(FP)
	VZEROUPPER
	RET
