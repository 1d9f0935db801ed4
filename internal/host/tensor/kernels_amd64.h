// The bodies of the kernels that add and check, for every type and both instruction sets. The file that includes this defines:
//
//	V0 to V15, H0, H2, H3  whole registers, and lower halves
//	WIDTH                  the float32s in a register
//	UPPER(v, h)            takes the upper half of v
//	LOAD_BF16(from, v, h)  fills v, whose lower half is h, with float32s
//	HALF_BF16(from)        does the same for H0
//	PACK_BF16(to)          stores the upper halves of the words of V2 and V3
//	PREPARE_BF16           sets up what LOAD_BF16 and PACK_BF16 need
//	NO_SIGNS(v)            sets the zero flag if no word of v is negative
//	EACH(DO, X)            calls DO(X, i, sums, magnitudes) for each register of Lanes float64s
//	LOST2, LOST3           the registers that have the lanes of the second float32 register of a pair

// Shuffles four bfloat16s into the lower half of a register of 256 bits as float32s, and the next four into the upper.
DATA widen<>+0(SB)/8, $0x0302808001008080
DATA widen<>+8(SB)/8, $0x0706808005048080
DATA widen<>+16(SB)/8, $0x0b0a808009088080
DATA widen<>+24(SB)/8, $0x0f0e80800d0c8080
GLOBL widen<>(SB), RODATA|NOPTR, $32

#define EIGHT_BF16(from, Y) VBROADCASTI128 from, Y; VPSHUFB widen<>(SB), Y, Y

// A check is the first to read an input, and the adder the first to touch a result.
// The processor's own prefetching stops at the end of each page.
#define AHEAD 3072

#define SPLAT(bits, v) MOVL $(bits), DX; VMOVD DX, X2; VPBROADCASTD X2, v

#define LOAD_F32(from, v, h) VMOVUPS from, v
#define LOAD_F16(from, v, h) VCVTPH2PS from, v

// The check: DI is the laneSums, SI the data and CX its length.

#define READ_LANES(unused, i, sums, magnitudes) \
	VMOVUPD (laneSums_sums+i*4*WIDTH)(DI), sums; \
	VMOVUPD (laneSums_magnitudes+i*4*WIDTH)(DI), magnitudes

#define WRITE_LANES(unused, i, sums, magnitudes) \
	VMOVUPD sums, (laneSums_sums+i*4*WIDTH)(DI); \
	VMOVUPD magnitudes, (laneSums_magnitudes+i*4*WIDTH)(DI)

#define DOUBLES_F32(i) VCVTPS2PD (i*2*WIDTH)(SI), V0
#define DOUBLES_F16(i) VCVTPH2PS (i*WIDTH)(SI), H0; VCVTPS2PD H0, V0
#define DOUBLES_BF16(i) HALF_BF16((i*WIDTH)(SI)); VCVTPS2PD H0, V0

#define ADD_TO_LANES(DOUBLES, i, sums, magnitudes) \
	DOUBLES(i);            \
	VADDPD V0, sums, sums; \
	VANDPD V1, V0, V0;     \
	VADDPD V0, magnitudes, magnitudes

#define LANES_OF(DOUBLES, size, next) \
next:                                   \
	PREFETCHT0 AHEAD(SI);               \
	EACH(ADD_TO_LANES, DOUBLES);        \
	ADDQ       $(size*const_Lanes), SI; \
	SUBQ       $(size*const_Lanes), CX; \
	JNZ        next;                    \
	JMP        done

// ADD_LANES takes the type in AX.
#define ADD_LANES \
	SPLAT(-1, V1);                   \
	VPSRLQ $1, V1, V1;               \
	EACH(READ_LANES, 0);             \
	CMPB   AX, $const_BF16;          \
	JEQ    bf16;                     \
	CMPB   AX, $const_F16;           \
	JEQ    f16;                      \
	LANES_OF(DOUBLES_F32, 4, f32);   \
	LANES_OF(DOUBLES_BF16, 2, bf16); \
	LANES_OF(DOUBLES_F16, 2, f16);   \
done:                                \
	EACH(WRITE_LANES, 0);            \
	VZEROUPPER

// The adder: R10 is the adder, DI and CX the output and its length, and AX the offset into each source.
// V0 and V1 are the sums, V2 to V4 spare, V5 to V8 the lanes' losses, and V12 to V15 a type's constants.
#define PEAK V9
#define BY V10
#define SIGN V11

#define READ_LOST(unused, i, lost, other) VMOVUPD (adder_lost+i*4*WIDTH)(R10), lost
#define WRITE_LOST(unused, i, lost, other) VMOVUPD lost, (adder_lost+i*4*WIDTH)(R10)

// Each type has a way to round both sums into memory, and a different one to round v into V2 for the account.
#define STORE_F32 VMOVUPS V0, (DI); VMOVUPS V1, (4*WIDTH)(DI)

#define STORE_F16 VCVTPS2PH $0, V0, (DI); VCVTPS2PH $0, V1, (2*WIDTH)(DI)

// Adding a large number and taking it away again does the rounding: see roundAfresh.
#define CONSTANTS_F16 SPLAT(const_infinity, V12); SPLAT(const_f16Smallest, V13); SPLAT(const_f16Rounder, V14)
#define AFRESH_F16(v) \
	VANDPS  V12, v, V3;  \
	VPMAXUD V13, V3, V3; \
	VPADDD  V14, V3, V3; \
	VADDPS  V3, v, V2;   \
	VSUBPS  V3, V2, V2

// The last bit that stays breaks a tie. A NaN stays one: that of a sum of bfloat16s has no bits in the half that could carry.
#define CONSTANTS_BF16 SPLAT(0x7fff, V12); SPLAT(0x8000, V13); SPLAT(0xffff, V14); SPLAT(0x10000, V15); PREPARE_BF16
#define ROUND_BF16(v, to) \
	VPSLLD $15, v, V4;  \
	VPSRLD $31, V4, V4; \
	VPADDD V12, v, to;  \
	VPADDD V4, to, to
#define STORE_BF16 ROUND_BF16(V0, V2); ROUND_BF16(V1, V3); PACK_BF16((DI))

// Up from a half, and then back to even if it was a tie, which is when the low half carries nothing on adding 0xffff.
#define AFRESH_BF16(v) \
	VPADDD  V13, v, V2;  \
	VANDPS  V14, V2, V3; \
	VPADDD  V14, V3, V3; \
	VANDNPS V15, V3, V3; \
	VANDNPS V2, V14, V2; \
	VANDNPS V2, V3, V2

#define ACCOUNT(AFRESH, v, lower, upper) \
	AFRESH(v);                  \
	VSUBPS    V2, v, V2;        \
	UPPER(V2, H3);              \
	VCVTPS2PD H2, V2;           \
	VCVTPS2PD H3, V3;           \
	VADDPD    V2, lower, lower; \
	VADDPD    V3, upper, upper

// SUM_PAIR makes and stores two registers of sums. R8 and R9 bound the sources.
#define SUM_PAIR(LOAD, STORE, size, source, divide, scaled) \
	PREFETCHT0   AHEAD(DI);                    \
	PREFETCHT0   (AHEAD+size*WIDTH)(DI);       \
	VMOVAPS      SIGN, V0;                     \
	VMOVAPS      SIGN, V1;                     \
	MOVQ         R8, BX;                       \
source:                                        \
	MOVQ         source_data(BX), SI;          \
	VBROADCASTSS source_scale(BX), V4;         \
	LOAD((SI)(AX*1), V2, H2);                  \
	LOAD((size*WIDTH)(SI)(AX*1), V3, H3);      \
	VMULPS       V4, V2, V2;                   \
	VMULPS       V4, V3, V3;                   \
	VADDPS       V2, V0, V0;                   \
	VADDPS       V3, V1, V1;                   \
	ADDQ         $source__size, BX;            \
	CMPQ         BX, R9;                       \
	JB           source;                       \
	CMPB         adder_divides(R10), $0;       \
	JNE          divide;                       \
	VMULPS       BY, V0, V0;                   \
	VMULPS       BY, V1, V1;                   \
	JMP          scaled;                       \
divide:                                        \
	VDIVPS       BY, V0, V0;                   \
	VDIVPS       BY, V1, V1;                   \
scaled:                                        \
	VANDNPS      V0, SIGN, V2;                 \
	VANDNPS      V1, SIGN, V3;                 \
	VPMAXUD      V2, V3, V2;                   \
	VPMAXUD      V2, PEAK, PEAK;               \
	STORE

#define ACCOUNT_PAIR(AFRESH, skip) \
	CMPB adder_accounts(R10), $0;      \
	JEQ  skip;                         \
	ACCOUNT(AFRESH, V0, V5, V6);       \
	ACCOUNT(AFRESH, V1, LOST2, LOST3); \
skip:

#define NEXT_PAIR(size, next) \
	ADDQ $(2*size*WIDTH), AX; \
	ADDQ $(2*size*WIDTH), DI; \
	SUBQ $(2*size*WIDTH), CX; \
	JNZ  next;                \
	JMP  done

// SUM sets the zero flag if all is in range.
#define SUM \
	MOVQ         adder_sources(R10), R8;                                  \
	IMUL3Q       $source__size, (adder_sources+8)(R10), R9;               \
	ADDQ         R8, R9;                                                  \
	VBROADCASTSS adder_by(R10), BY;                                       \
	VXORPS       PEAK, PEAK, PEAK;                                        \
	SPLAT(const_signBit, SIGN);                                           \
	EACH(READ_LOST, 0);                                                   \
	CMPB         adder_t(R10), $const_BF16;                               \
	JEQ          bf16;                                                    \
	CMPB         adder_t(R10), $const_F16;                                \
	JEQ          f16;                                                     \
f32Next:                                                                  \
	SUM_PAIR(LOAD_F32, STORE_F32, 4, f32Source, f32Divide, f32Scaled);    \
	NEXT_PAIR(4, f32Next);                                                \
bf16:                                                                     \
	CONSTANTS_BF16;                                                       \
bf16Next:                                                                 \
	SUM_PAIR(LOAD_BF16, STORE_BF16, 2, bf16Source, bf16Divide, bf16Scaled); \
	ACCOUNT_PAIR(AFRESH_BF16, bf16Skip);                                  \
	NEXT_PAIR(2, bf16Next);                                               \
f16:                                                                      \
	CONSTANTS_F16;                                                        \
f16Next:                                                                  \
	SUM_PAIR(LOAD_F16, STORE_F16, 2, f16Source, f16Divide, f16Scaled);    \
	ACCOUNT_PAIR(AFRESH_F16, f16Skip);                                    \
	NEXT_PAIR(2, f16Next);                                                \
done:                                                                     \
	EACH(WRITE_LOST, 0);                                                  \
	VPBROADCASTD adder_limit(R10), V2;                                    \
	VPSUBD       V2, PEAK, PEAK;                                          \
	VXORPS       SIGN, PEAK, PEAK;                                        \
	NO_SIGNS(PEAK);                                                       \
	VZEROUPPER
