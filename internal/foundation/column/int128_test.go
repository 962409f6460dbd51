package column

import (
	"math/big"
	"math/rand/v2"
	"testing"
)

func TestInt128AgreesWithBigIntegers(t *testing.T) {
	toBig := func(value Int128) *big.Int {
		result := new(big.Int).Lsh(big.NewInt(int64(value.High)), 64)
		return result.Add(result, new(big.Int).SetUint64(value.Low))
	}
	random := rand.New(rand.NewPCG(1, 1))
	generate := func() Int128 {
		shift := random.UintN(127) + 1
		value := Int128{Low: random.Uint64()>>(max(shift, 64)-64) | 1, High: random.Uint64() >> shift}
		return [2]Int128{value, value.Negate()}[random.IntN(2)]
	}
	for range 100_000 {
		a, b := generate(), generate()
		quotient, remainder := a.QuoRem(b)
		expectedQuotient, expectedRemainder := new(big.Int).QuoRem(toBig(a), toBig(b), new(big.Int))
		if toBig(quotient).Cmp(expectedQuotient) != 0 || toBig(remainder).Cmp(expectedRemainder) != 0 {
			t.Fatalf("%v / %v: %v and %v", toBig(a), toBig(b), toBig(quotient), toBig(remainder))
		}
		expectedProduct := new(big.Int).Mul(toBig(a), toBig(b))
		if product, ok := a.MulChecked(b); ok != (expectedProduct.BitLen() < 128) || ok && toBig(product).Cmp(expectedProduct) != 0 {
			t.Fatalf("%v * %v: %v, %v", toBig(a), toBig(b), toBig(product), ok)
		}
		if expected, _ := toBig(a).Float64(); a.Float64() != expected || a.Compare(b) != toBig(a).Cmp(toBig(b)) {
			t.Fatalf("%v: float %v, comparison with %v: %d", toBig(a), a.Float64(), toBig(b), a.Compare(b))
		}
	}
}
