#include "go_asm.h"
#include "textflag.h"

#define TEXT_START     SI  // Of the current member. It advances only when that is complete.
#define TEXT_LIMIT     R8  // A prefix, a quote, a vector and two more bytes follow it.
#define PREDICTION     R9
#define PREDICTION_END R10
#define COLUMN         R11
#define BUILDER        R12
#define COUNT          R13
#define CURSOR         DI

#define SLICE_LENGTH   8
#define SLICE_CAPACITY 16

// The 16 bytes from offset n shift n digits to the end of a vector.
DATA digitShuffle<>+0(SB)/8, $0x8080808080808080
DATA digitShuffle<>+8(SB)/8, $0x8080808080808080
DATA digitShuffle<>+16(SB)/8, $0x0706050403020100
DATA digitShuffle<>+24(SB)/8, $0x0f0e0d0c0b0a0908
GLOBL digitShuffle<>(SB), RODATA|NOPTR, $32

DATA patterns<>+0(SB)/4, $0x30303030  // '0'
DATA patterns<>+4(SB)/4, $0x09090909
DATA patterns<>+8(SB)/4, $0x22222222  // '"'
DATA patterns<>+12(SB)/4, $0x5c5c5c5c // '\\'
DATA patterns<>+16(SB)/4, $0x010a010a // The weights of digits, of their pairs, and of their groups of four.
DATA patterns<>+20(SB)/4, $0x00010064
DATA patterns<>+24(SB)/4, $0x00012710
GLOBL patterns<>(SB), RODATA|NOPTR, $28

// COMBINE_DIGITS sets AX to the number of the 16 digits in X0. It destroys DX.
#define COMBINE_DIGITS \
	VPMADDUBSW X12, X0, X0;     \
	VPMADDWD   X13, X0, X0;     \
	VPACKUSDW  X0, X0, X0;      \
	VPMADDWD   X14, X0, X0;     \
	VMOVQ      X0, DX;          \
	MOVL       DX, AX;          \
	SHRQ       $32, DX;         \
	IMUL3Q     $100000000, AX, AX; \
	ADDQ       DX, AX

TEXT ·scanMembersAVX2(SB), NOSPLIT, $0-80
	MOVQ         predictions_base+0(FP), PREDICTION
	MOVQ         predictions_len+8(FP), PREDICTION_END
	MOVQ         text_base+24(FP), TEXT_START
	MOVQ         text_len+32(FP), TEXT_LIMIT
	IMUL3Q       $predictedKey__size, PREDICTION_END, PREDICTION_END
	ADDQ         PREDICTION, PREDICTION_END
	LEAQ         -67(TEXT_START)(TEXT_LIMIT*1), TEXT_LIMIT // Negative for a nil slice, so the comparisons are signed.
	XORL         COUNT, COUNT
	VPBROADCASTD patterns<>+0(SB), Y8
	VPBROADCASTD patterns<>+4(SB), Y9
	VPBROADCASTD patterns<>+8(SB), Y10
	VPBROADCASTD patterns<>+12(SB), Y11
	VPBROADCASTD patterns<>+16(SB), X12
	VPBROADCASTD patterns<>+20(SB), X13
	VPBROADCASTD patterns<>+24(SB), X14
	LEAQ         digitShuffle<>(SB), R15

member:
	CMPQ      PREDICTION, PREDICTION_END
	JEQ       done
	CMPQ      TEXT_START, TEXT_LIMIT
	JGT       done
	MOVL      predictedKey_prefixMask(PREDICTION), BX
	TESTL     BX, BX
	JEQ       done
	MOVQ      predictedKey_prefix(PREDICTION), AX
	VMOVDQU   (AX), Y0
	VPCMPEQB  (TEXT_START), Y0, Y0
	VPMOVMSKB Y0, AX
	ANDNL     BX, AX, AX
	JNE       done
	MOVQ      (predictedKey_prefix+SLICE_LENGTH)(PREDICTION), CURSOR
	ADDQ      TEXT_START, CURSOR
	MOVQ      predictedKey_column(PREDICTION), COLUMN
	MOVQ      attempt+56(FP), AX
	CMPQ      AX, jsonColumn_lastAttempt(COLUMN)
	JEQ       done
	MOVQ      jsonColumn_columnBuilder(COLUMN), BUILDER
	CMPB      columnBuilder_scanKind(BUILDER), $const_scanString
	JEQ       string

	// R14 is 1 if the digits are quoted, and CX their count.
	XORL R14, R14
	CMPB (CURSOR), $'"'
	JNE  digits
	INCL R14
	INCQ CURSOR

digits:
	VMOVDQU   (CURSOR), Y0
	VPSUBB    Y8, Y0, Y0
	VPMAXUB   Y9, Y0, Y1
	VPCMPEQB  Y9, Y1, Y1
	VPMOVMSKB Y1, CX
	NOTL      CX
	TZCNTL    CX, CX
	LEAL      -1(CX), AX
	CMPL      AX, $16
	JCC       longNumber
	VPSHUFB   (R15)(CX*1), X0, X0
	COMBINE_DIGITS

store:
	CMPQ  AX, columnBuilder_maxPositive(BUILDER)
	JHI   done
	ADDQ  CX, CURSOR
	TESTL R14, R14
	JEQ   delimiter
	CMPB  (CURSOR), $'"'
	JNE   done
	INCQ  CURSOR

delimiter:
	CMPB (CURSOR), $','
	JEQ  delimited
	CMPB (CURSOR), $'}'
	JNE  done

delimited:
	MOVQ  row+48(FP), DX
	IMULQ columnBuilder_width(BUILDER), DX
	ADDQ  columnBuilder_slots(BUILDER), DX
	MOVQ  AX, (DX)

complete:
	MOVQ attempt+56(FP), AX
	MOVQ AX, jsonColumn_lastAttempt(COLUMN)
	MOVQ CURSOR, TEXT_START
	ADDQ $predictedKey__size, PREDICTION
	INCQ COUNT
	JMP  member

longNumber:
	CMPL    AX, $20
	JCC     done
	VPSHUFB -16(R15)(CX*1), X0, X0
	COMBINE_DIGITS
	MOVQ    $10000000000000000, DX
	MULQ    DX
	JCS     done
	MOVQ    AX, BX
	VMOVDQU -16(CURSOR)(CX*1), X0
	VPSUBB  X8, X0, X0
	COMBINE_DIGITS
	ADDQ    BX, AX
	JCS     done
	JMP     store

	// BUILDER becomes the column.Strings. DX is the end of its data, and R14 the last address at which a vector fits.
string:
	CMPB (CURSOR), $'"'
	JNE  done
	INCQ CURSOR
	MOVQ columnBuilder_strings(BUILDER), BUILDER
	MOVQ const_stringsDataOffset(BUILDER), DX
	MOVQ (const_stringsDataOffset+SLICE_CAPACITY)(BUILDER), R14
	LEAQ -32(DX)(R14*1), R14
	ADDQ (const_stringsDataOffset+SLICE_LENGTH)(BUILDER), DX

vector:
	CMPQ      DX, R14
	JGT       done
	LEAQ      33(TEXT_LIMIT), AX
	CMPQ      CURSOR, AX
	JGT       done
	VMOVDQU   (CURSOR), Y0
	VMOVDQU   Y0, (DX)
	VPCMPEQB  Y10, Y0, Y1
	VPCMPEQB  Y11, Y0, Y0
	VPOR      Y1, Y0, Y0
	VPMOVMSKB Y0, CX
	VPMOVMSKB Y1, BX
	TZCNTL    CX, CX
	LEAQ      (CURSOR)(CX*1), CURSOR
	LEAQ      (DX)(CX*1), DX
	JCS       vector
	BTL       CX, BX
	JCS       endString
	MOVBLZX   1(CURSOR), AX
	LEAQ      ·jsonEscapeValues(SB), CX
	MOVBLZX   (CX)(AX*1), AX
	TESTL     AX, AX
	JEQ       done
	MOVB      AX, (DX)
	INCQ      DX
	ADDQ      $2, CURSOR
	JMP       vector

endString:
	MOVQ (const_stringsOffsetsOffset+SLICE_LENGTH)(BUILDER), CX
	CMPQ CX, (const_stringsOffsetsOffset+SLICE_CAPACITY)(BUILDER)
	JEQ  done
	SUBQ const_stringsDataOffset(BUILDER), DX
	MOVQ DX, (const_stringsDataOffset+SLICE_LENGTH)(BUILDER)
	MOVQ const_stringsOffsetsOffset(BUILDER), AX
	MOVL DX, (AX)(CX*4)
	INCQ (const_stringsOffsetsOffset+SLICE_LENGTH)(BUILDER)
	INCQ CURSOR
	JMP  complete

done:
	MOVQ COUNT, count+64(FP)
	SUBQ text_base+24(FP), TEXT_START
	MOVQ TEXT_START, length+72(FP)
	VZEROUPPER
	RET
