package function

import (
	"crypto/md5"
	"crypto/sha1"
	"crypto/sha256"
	"encoding/binary"
	"math/bits"

	"github.com/go-faster/city"

	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/hashtable"
	"lodestone.example/lodestone.git/internal/sql/cast"
)

// hashFamily is a 64-bit hash of any number of arguments.
type hashFamily struct {
	hashBytes func([]byte) uint64
	// hashWord hashes a number. If it is nil, hashBytes does.
	hashWord func(uint64) uint64
	combine  func(first, second uint64) uint64
	// hashesArraysSeparately combines the hash of an array with that of the earlier arguments, which otherwise seeds it.
	hashesArraysSeparately bool
}

var (
	cityHash = hashFamily{hashBytes: city.CH64, hashWord: computeIntHash64, combine: combineCityHashes}
	sipHash  = hashFamily{hashBytes: computeSipHash, combine: combineSipHashes}
)

func listHashFunctions() []definition {
	defineInteger := func(name string, t *column.Type, compute func(uint64) uint64) definition {
		return definition{name, 1, 1, 0, func(b *Builder, arguments []*Node) *Node {
			value := b.toPlainNumber(arguments[0])
			b.requireKinds(column.Kind.IsInteger, value)
			return b.convertBits(b.apply(column.UInt64, mapValues(compute), b.convertBits(value, column.UInt64)), t)
		}}
	}
	defineDigest := func(name string, length int, appendDigest func(buffer, value []byte) []byte) definition {
		return definition{name, 1, 1, 0, func(b *Builder, arguments []*Node) *Node {
			b.requireKinds(column.Kind.IsString, arguments...)
			return b.apply(&column.Type{Kind: column.KindFixedString, Length: length}, transformStrings(appendDigest), arguments...)
		}}
	}
	return []definition{
		{"cityHash64", 1, variadic, 0, cityHash.bind},
		{"sipHash64", 1, variadic, 0, sipHash.bind},
		defineInteger("intHash32", column.UInt32, computeIntHash32),
		defineInteger("intHash64", column.UInt64, computeIntHash64),
		defineDigest("MD5", md5.Size, func(buffer, value []byte) []byte { digest := md5.Sum(value); return append(buffer, digest[:]...) }),
		defineDigest("SHA1", sha1.Size, func(buffer, value []byte) []byte { digest := sha1.Sum(value); return append(buffer, digest[:]...) }),
		defineDigest("SHA256", sha256.Size, func(buffer, value []byte) []byte {
			digest := sha256.Sum256(value)
			return append(buffer, digest[:]...)
		}),
	}
}

func (h hashFamily) bind(b *Builder, arguments []*Node) *Node { return h.fold(b, nil, arguments) }

// fold adds arguments to the hash result, which is nil at the start. The fields of a tuple count as arguments.
func (h hashFamily) fold(b *Builder, result *Node, arguments []*Node) *Node {
	for _, argument := range arguments {
		switch {
		case argument.Type.Kind == column.KindTuple:
			result = h.fold(b, result, b.listFields(argument))
		case hasElements(argument.Type.Kind) && result != nil && h.hashesArraysSeparately:
			result = b.apply(column.UInt64, mapPairs(h.combine), result, h.foldElements(b, nil, argument))
		case hasElements(argument.Type.Kind):
			result = h.foldElements(b, result, argument)
		case result == nil:
			result = h.hash(b, argument)
		default:
			result = b.apply(column.UInt64, mapPairs(h.combine), result, h.hash(b, argument))
		}
	}
	return result
}

func (h hashFamily) hash(b *Builder, node *Node) *Node {
	switch t := node.Type; {
	case t.Nullable || t.Kind == column.KindNothing:
		return b.refuseTypes(node)
	case t.Kind.IsString() || t.Kind == column.KindIPv6:
		return b.apply(column.UInt64, measureStrings(h.hashBytes), node)
	case h.hashWord != nil && t.Kind != column.KindUUID && t.Kind != column.KindDecimal && t.Kind != column.KindDateTime64:
		return b.apply(column.UInt64, mapValues(h.hashWord), b.toWord(node))
	}
	width := cast.GetBitCount(node.Type) / 8
	return b.apply(column.UInt64, newFixedOperation(func(results []uint64, operands []column.Vector) {
		data := operands[0].(column.FixedWidth).Bytes()
		for row := range results {
			results[row] = h.hashBytes(data[row*width : (row+1)*width])
		}
	}), node)
}

// foldElements adds to result the length of an array or a map, and then the hash of each element.
func (h hashFamily) foldElements(b *Builder, result, array *Node) *Node {
	seed := b.call("intHash64", b.call("length", array))
	if result != nil {
		seed = b.apply(column.UInt64, mapPairs(h.combine), result, seed)
	}
	return b.apply(column.UInt64, newFixedOperation(func(results []uint64, operands []column.Vector) {
		array := operands[1].(*column.Array)
		hashes := column.GetValues[uint64](array.Elements)
		for row, combined := range column.GetValues[uint64](operands[0]) {
			for _, hash := range hashes[array.Offsets[row]:array.Offsets[row+1]] {
				combined = h.combine(combined, hash)
			}
			results[row] = combined
		}
	}), seed, b.mapElements(array, func(element *Node) *Node { return h.fold(b, nil, []*Node{element}) }))
}

// computeIntHash64 is the finalizer of MurmurHash3 with ClickHouse's salt.
func computeIntHash64(value uint64) uint64 {
	value ^= 0x4cf2d2baae6da887
	value = (value ^ value>>33) * 0xff51afd7ed558ccd
	value = (value ^ value>>33) * 0xc4ceb9fe1a85ec53
	return value ^ value>>33
}

// computeIntHash32 is hashtable.MixIntHash32 with ClickHouse's salt.
func computeIntHash32(value uint64) uint64 { return hashtable.MixIntHash32(value ^ 0x75d9543de018bf45) }

// combineCityHashes is the Hash128to64 function of CityHash.
func combineCityHashes(first, second uint64) uint64 {
	const multiplier = 0x9ddfea08eb382d69
	mixed := (first ^ second) * multiplier
	mixed = (second ^ mixed ^ mixed>>47) * multiplier
	return (mixed ^ mixed>>47) * multiplier
}

func combineSipHashes(first, second uint64) uint64 {
	var data [16]byte
	binary.LittleEndian.PutUint64(data[:], first)
	binary.LittleEndian.PutUint64(data[8:], second)
	return computeSipHash(data[:])
}

// computeSipHash is SipHash-2-4 with a key of zeros.
func computeSipHash(data []byte) uint64 {
	v0, v1, v2, v3 := uint64(0x736f6d6570736575), uint64(0x646f72616e646f6d), uint64(0x6c7967656e657261), uint64(0x7465646279746573)
	runRounds := func(count int) {
		for range count {
			v0, v2 = v0+v1, v2+v3
			v1, v3 = bits.RotateLeft64(v1, 13)^v0, bits.RotateLeft64(v3, 16)^v2
			v2, v0 = v2+v1, bits.RotateLeft64(v0, 32)+v3
			v1, v3 = bits.RotateLeft64(v1, 17)^v2, bits.RotateLeft64(v3, 21)^v0
			v2 = bits.RotateLeft64(v2, 32)
		}
	}
	absorb := func(word uint64) {
		v3 ^= word
		runRounds(2)
		v0 ^= word
	}
	last := [8]byte{7: byte(len(data))}
	for ; len(data) >= 8; data = data[8:] {
		absorb(binary.LittleEndian.Uint64(data))
	}
	copy(last[:], data)
	absorb(binary.LittleEndian.Uint64(last[:]))
	v2 ^= 0xff
	runRounds(4)
	return v0 ^ v1 ^ v2 ^ v3
}
