package column

import (
	"cmp"
	"math/bits"
)

// NewInt128 returns value with its sign extended.
func NewInt128(value int64) Int128 { return Int128{Low: uint64(value), High: uint64(value >> 63)} }

var powersOfTen128 = func() (powers [39]Int128) {
	powers[0] = NewInt128(1)
	for exponent := 1; exponent < len(powers); exponent++ {
		powers[exponent] = powers[exponent-1].Mul(NewInt128(10))
	}
	return powers
}()

// PowerOfTen128 returns 10^exponent for an exponent from 0 to 38.
func PowerOfTen128(exponent int) Int128 { return powersOfTen128[exponent] }

// IsNegative reports whether a is less than 0.
func (a Int128) IsNegative() bool { return int64(a.High) < 0 }

// IsZero reports whether a is 0.
func (a Int128) IsZero() bool { return a == Int128{} }

// Compare returns -1, 0 or 1 as the signed value a is less than, equal to or greater than b.
func (a Int128) Compare(b Int128) int {
	if a.High != b.High {
		return cmp.Compare(int64(a.High), int64(b.High))
	}
	return cmp.Compare(a.Low, b.Low)
}

// Add returns a + b modulo 2^128.
func (a Int128) Add(b Int128) Int128 {
	low, carry := bits.Add64(a.Low, b.Low, 0)
	return Int128{Low: low, High: a.High + b.High + carry}
}

// Sub returns a - b modulo 2^128.
func (a Int128) Sub(b Int128) Int128 {
	low, borrow := bits.Sub64(a.Low, b.Low, 0)
	return Int128{Low: low, High: a.High - b.High - borrow}
}

// Negate returns -a modulo 2^128.
func (a Int128) Negate() Int128 { return Int128{}.Sub(a) }

// Abs returns the magnitude of a. The magnitude of the minimum is correct if it is read as unsigned.
func (a Int128) Abs() Int128 {
	if a.IsNegative() {
		return a.Negate()
	}
	return a
}

// Mul returns a * b modulo 2^128.
func (a Int128) Mul(b Int128) Int128 {
	high, low := bits.Mul64(a.Low, b.Low)
	return Int128{Low: low, High: high + a.Low*b.High + a.High*b.Low}
}

// MulChecked returns a * b modulo 2^128, and whether the magnitude of the product is less than 2^127.
func (a Int128) MulChecked(b Int128) (Int128, bool) {
	large, small := a.Abs(), b.Abs()
	if small.High != 0 {
		large, small = small, large
	}
	carry, _ := bits.Mul64(large.Low, small.Low)
	overflow, middle := bits.Mul64(large.High, small.Low)
	high, highCarry := bits.Add64(carry, middle, 0)
	return a.Mul(b), small.High == 0 && overflow == 0 && highCarry == 0 && int64(high) >= 0
}

// QuoRem returns a / b, truncated toward zero, and the remainder. b must not be 0.
func (a Int128) QuoRem(b Int128) (quotient, remainder Int128) {
	quotient = divideUnsigned(a.Abs(), b.Abs())
	if a.IsNegative() != b.IsNegative() {
		quotient = quotient.Negate()
	}
	return quotient, a.Sub(quotient.Mul(b))
}

func divideUnsigned(a, b Int128) Int128 {
	if b.High == 0 {
		low, _ := bits.Div64(a.High%b.Low, a.Low, b.Low)
		return Int128{Low: low, High: a.High / b.Low}
	}
	// The quotient has at most 64 bits. An estimate from the leading 64 bits of b is at most 1 too large.
	shift := uint(bits.LeadingZeros64(b.High))
	estimate, _ := bits.Div64(a.High>>1, a.High<<63|a.Low>>1, b.High<<shift|b.Low>>(64-shift))
	quotient := Int128{Low: max(estimate>>(63-shift), 1) - 1}
	if rest := a.Sub(quotient.Mul(b)); rest.High > b.High || rest.High == b.High && rest.Low >= b.Low {
		quotient.Low++
	}
	return quotient
}

// ToInt64 returns the low 64 bits of a, and whether they represent a.
func (a Int128) ToInt64() (int64, bool) { return int64(a.Low), a == NewInt128(int64(a.Low)) }

// Float64 returns the nearest float64.
func (a Int128) Float64() float64 {
	magnitude := a.Abs()
	result := float64(magnitude.Low)
	if magnitude.High != 0 {
		shift := uint(bits.Len64(magnitude.High))
		leading := magnitude.High<<(64-shift) | magnitude.Low>>shift
		if magnitude.Low<<(64-shift) != 0 {
			leading |= 1 // A sticky bit prevents double rounding.
		}
		result = float64(leading) * float64(uint64(1)<<(shift-1)) * 2
	}
	if a.IsNegative() {
		return -result
	}
	return result
}
