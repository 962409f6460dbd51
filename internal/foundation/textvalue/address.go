package textvalue

import (
	"bytes"
	"encoding/binary"
	"encoding/hex"
	"math"
	"net/netip"

	"lodestone.example/lodestone.git/internal/foundation/column"
)

// uuidGroupEnds holds the end of each dash-separated group, in bytes of the value.
var uuidGroupEnds = [...]int{4, 6, 8, 10, 16}

func parseUUID(text []byte) (column.Int128, error) {
	if len(text) == 38 && text[0] == '{' && text[37] == '}' {
		text = text[1:37]
	}
	hasDashes := len(text) == 36
	if !hasDashes && len(text) != 32 {
		return column.Int128{}, errSyntax
	}
	var value [16]byte
	start := 0
	for _, end := range uuidGroupEnds {
		if hasDashes && start > 0 {
			if text[0] != '-' {
				return column.Int128{}, errSyntax
			}
			text = text[1:]
		}
		if _, err := hex.Decode(value[start:end], text[:2*(end-start)]); err != nil {
			return column.Int128{}, errSyntax
		}
		text, start = text[2*(end-start):], end
	}
	return column.Int128{Low: binary.BigEndian.Uint64(value[:]), High: binary.BigEndian.Uint64(value[8:])}, nil
}

// AppendUUID appends the 36 characters of a UUID.
func AppendUUID(buffer []byte, value column.Int128) []byte {
	var valueBytes [16]byte
	binary.BigEndian.PutUint64(valueBytes[:], value.Low)
	binary.BigEndian.PutUint64(valueBytes[8:], value.High)
	start := 0
	for _, end := range uuidGroupEnds {
		if start > 0 {
			buffer = append(buffer, '-')
		}
		buffer, start = hex.AppendEncode(buffer, valueBytes[start:end]), end
	}
	return buffer
}

// parseIPv4 reads an octet with leading zeros as decimal, like ClickHouse. Package netip refuses it.
func parseIPv4(text []byte) (uint32, error) {
	var address, octet, digitCount, dotCount uint32
	for _, character := range text {
		if character == '.' && digitCount > 0 {
			address, octet, digitCount, dotCount = address<<8|octet, 0, 0, dotCount+1
			continue
		}
		octet, digitCount = octet*10+uint32(character-'0'), digitCount+1
		if !isDigit(character) || digitCount > 3 || octet > math.MaxUint8 {
			return 0, errSyntax
		}
	}
	if dotCount != 3 || digitCount == 0 {
		return 0, errSyntax
	}
	return address<<8 | octet, nil
}

// AppendIPv4 appends an address in dotted decimal.
func AppendIPv4(buffer []byte, address uint32) []byte {
	var octets [4]byte
	binary.BigEndian.PutUint32(octets[:], address)
	return netip.AddrFrom4(octets).AppendTo(buffer)
}

func parseIPv6(destination column.Vector, text []byte) error {
	if bytes.IndexByte(text, '%') >= 0 {
		return errSyntax
	}
	address, err := netip.ParseAddr(viewString(text))
	if err != nil {
		return errSyntax
	}
	octets := address.As16()
	destination.(*column.Strings).Append(octets[:])
	return nil
}

// AppendIPv6 appends an address of 16 bytes in its shortest form.
func AppendIPv6(buffer, address []byte) []byte {
	var octets [16]byte
	copy(octets[:], address)
	// ClickHouse also writes the deprecated IPv4-compatible addresses in dotted decimal.
	if [12]byte(octets[:12]) == [12]byte{} && octets[12]|octets[13] != 0 {
		return AppendIPv4(append(buffer, "::"...), binary.BigEndian.Uint32(octets[12:]))
	}
	return netip.AddrFrom16(octets).AppendTo(buffer)
}
