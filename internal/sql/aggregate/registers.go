package aggregate

import "encoding/binary"

// The registers of a HyperLogLog sketch have one byte each in memory, and 6 bits in a state. These functions handle eight at a
// time in one word. The register count is a multiple of eight.

const (
	byteOnes     = 0x0101010101010101
	byteHighBits = byteOnes << 7
	// packedGroupBytes is the size of eight packed registers.
	packedGroupBytes = 6
)

// selectGreaterBytes returns the greater byte of a and b at each position. All bytes are below 128.
func selectGreaterBytes(a, b uint64) uint64 {
	difference := (a | byteHighBits) - b
	isGreater := difference & byteHighBits
	return b + difference&(isGreater-isGreater>>7)
}

// raiseRegisters sets each of registers to at least the same element of others.
func raiseRegisters(registers, others []uint8) {
	for ; len(registers) >= 8 && len(others) >= 8; registers, others = registers[8:], others[8:] {
		binary.LittleEndian.PutUint64(registers, selectGreaterBytes(binary.LittleEndian.Uint64(registers), binary.LittleEndian.Uint64(others)))
	}
}

// raisePackedRegisters is raiseRegisters for packed others. It reports whether the greatest of those is from 1 to maximumRank.
func raisePackedRegisters(registers []uint8, packed []byte, maximumRank uint8) (isValid bool) {
	var allRanks, allExcesses uint64
	bias := uint64(127-maximumRank) * byteOnes
	for ; len(registers) >= 8 && len(packed) >= packedGroupBytes; registers, packed = registers[8:], packed[packedGroupBytes:] {
		ranks := uint64(binary.LittleEndian.Uint32(packed)&0xffffff) | uint64(binary.LittleEndian.Uint32(packed[2:])>>8)<<32
		ranks = ranks&0x00000fff00000fff | ranks&0x00fff00000fff000<<4
		ranks = ranks&0x003f003f003f003f | ranks&0x0fc00fc00fc00fc0<<2
		allRanks, allExcesses = allRanks|ranks, allExcesses|(ranks+bias)
		binary.LittleEndian.PutUint64(registers, selectGreaterBytes(binary.LittleEndian.Uint64(registers), ranks))
	}
	return allRanks != 0 && allExcesses&byteHighBits == 0
}

// packRegisters fills packed, which has 6 bits for each of registers.
func packRegisters(packed []byte, registers []uint8) {
	for ; len(registers) >= 8 && len(packed) >= packedGroupBytes; registers, packed = registers[8:], packed[packedGroupBytes:] {
		ranks := binary.LittleEndian.Uint64(registers)
		ranks = ranks&0x003f003f003f003f | ranks&0x3f003f003f003f00>>2
		ranks = ranks&0x00000fff00000fff | ranks&0x0fff00000fff0000>>4
		ranks = ranks&0xffffff | ranks>>32<<24
		binary.LittleEndian.PutUint32(packed, uint32(ranks))
		binary.LittleEndian.PutUint16(packed[4:], uint16(ranks>>32))
	}
}
