package function

import (
	"bytes"
	"net/netip"

	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/textvalue"
)

func listAddressFunctions() []definition {
	defineTest := func(name, parseName string, separator string) definition {
		return definition{name, 1, 1, 0, func(b *Builder, arguments []*Node) *Node {
			hasSeparator := b.toMask(b.call("position", arguments[0], b.NewLiteral(separator)))
			return b.combine(conjunction, hasSeparator, b.call("isNotNull", b.call(parseName, arguments...)))
		}}
	}
	defineParse := func(name, parseName string, t *column.Type) definition {
		return definition{name, 1, 1, 0, func(b *Builder, arguments []*Node) *Node {
			b.requireKinds(column.Kind.IsString, arguments...)
			return b.convert(b.call(parseName, arguments...), t)
		}}
	}
	defineFormat := func(name string, format func(buffer []byte, address uint32) []byte) definition {
		return definition{name, 1, 1, 0, func(b *Builder, arguments []*Node) *Node {
			return b.apply(column.String, formatValues(format), b.convert(arguments[0], column.IPv4))
		}}
	}
	addressBytes := &column.Type{Kind: column.KindFixedString, Length: 16}
	return []definition{
		defineTest("isIPv4String", "IPv4StringToNumOrNull", "."),
		defineTest("isIPv6String", "toIPv6OrNull", ":"),
		defineParse("IPv4StringToNum", "toIPv4", column.UInt32),
		{"IPv4StringToNumOrDefault", 1, 1, 0, func(b *Builder, arguments []*Node) *Node {
			return b.call("assumeNotNull", bindCanonicalIPv4(b, arguments))
		}},
		{"IPv4StringToNumOrNull", 1, 1, 0, bindCanonicalIPv4},
		defineParse("IPv6StringToNum", "toIPv6", addressBytes),
		defineFormat("IPv4NumToString", textvalue.AppendIPv4),
		defineFormat("IPv4NumToStringClassC", func(buffer []byte, address uint32) []byte {
			buffer = textvalue.AppendIPv4(buffer, address)
			return append(buffer[:bytes.LastIndexByte(buffer, '.')], ".xxx"...)
		}),
		{"IPv6NumToString", 1, 1, 0, func(b *Builder, arguments []*Node) *Node {
			if t := arguments[0].Type; t.Kind != column.KindIPv6 && !t.Equal(addressBytes) {
				return b.refuseTypes(arguments...)
			}
			return b.convert(b.convert(arguments[0], column.IPv6), column.String)
		}},
		{"IPv4CIDRToRange", 2, 2, 0, bindAddressRange},
		{"isIPAddressInRange", 2, 2, 0, bindAddressInRange},
	}
}

// bindCanonicalIPv4 gives NULL also for an address with leading zeros, which toIPv4 accepts.
func bindCanonicalIPv4(b *Builder, arguments []*Node) *Node {
	address := b.call("toIPv4OrNull", arguments...)
	hasLeadingZeros := b.toMask(b.call("notEquals", b.call("toString", address), arguments[0]))
	return b.addNulls(b.convert(address, column.UInt32.WithNullable(true)), hasLeadingZeros)
}

func bindAddressRange(b *Builder, arguments []*Node) *Node {
	b.requireKinds(column.Kind.IsUnsigned, arguments[1])
	address, prefixLength := b.convert(arguments[0], column.IPv4), b.convert(arguments[1], column.UInt32)
	first := mapPairs(func(address, length uint32) uint32 { return address &^ (^uint32(0) >> length) })
	last := mapPairs(func(address, length uint32) uint32 { return address | ^uint32(0)>>length })
	return b.call("tuple", b.apply(column.IPv4, first, address, prefixLength), b.apply(column.IPv4, last, address, prefixLength))
}

func bindAddressInRange(b *Builder, arguments []*Node) *Node {
	b.requireKinds(func(k column.Kind) bool {
		return k == column.KindString || k == column.KindIPv4 || k == column.KindIPv6
	}, arguments...)
	return b.apply(column.UInt8, markBoolean(newFallibleOperation(func(results []uint8, operands []column.Vector) error {
		addresses, prefixes := readStrings(operands[0]), readStrings(operands[1])
		var prefix netip.Prefix
		for row := range results {
			address, err := netip.ParseAddr(string(addresses.get(row)))
			if err == nil && (row == 0 || !bytes.Equal(prefixes.get(row), prefixes.get(row-1))) {
				prefix, err = netip.ParsePrefix(string(prefixes.get(row)))
			}
			if err != nil {
				return errcode.New(errcode.CannotParseText, "function isIPAddressInRange: %w", err)
			}
			results[row] = column.ToByte(prefix.Contains(address))
		}
		return nil
	})), b.convert(arguments[0], column.String), b.convert(arguments[1], column.String))
}
