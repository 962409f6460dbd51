package function

import (
	"bytes"
	"encoding/hex"
	"strings"

	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/sql/expr/graph"
)

// The URL functions follow ClickHouse, which scans for delimiters and does not validate. net/url would refuse
// or split differently many of the URLs in real logs.

func listURLFunctions() []definition {
	definePart := func(name string, extract func(url []byte) []byte) definition {
		return definition{name, 1, 1, 0, func(b *Builder, arguments []*Node) *Node {
			b.requireKinds(column.Kind.IsString, arguments...)
			return b.apply(column.String, newExtraction(extract), arguments...)
		}}
	}
	return []definition{
		definePart("protocol", extractProtocol),
		definePart("domain", extractHost),
		definePart("domainWithoutWWW", func(url []byte) []byte { return bytes.TrimPrefix(extractHost(url), []byte("www.")) }),
		definePart("topLevelDomain", extractTopLevelDomain),
		definePart("path", func(url []byte) []byte { return takeBefore(extractFullPath(url), "?#") }),
		definePart("pathFull", extractFullPath),
		definePart("queryString", func(url []byte) []byte { return takeBefore(takeAfter(url, '?'), "#") }),
		definePart("fragment", func(url []byte) []byte { return takeAfter(url, '#') }),
		definePart("cutFragment", func(url []byte) []byte { return takeBefore(url, "#") }),
		definePart("cutQueryStringAndFragment", func(url []byte) []byte {
			if bytes.IndexByte(url, '?') < 0 {
				return takeBefore(url, "#")
			}
			return takeBefore(url, "?")
		}),
		defineTransform("cutQueryString", func(buffer, url []byte) []byte {
			query := takeAfter(url, '?')
			return append(append(buffer, takeBefore(url, "?")...), query[len(takeBefore(query, "#")):]...)
		}),
		defineTransform("cutWWW", appendWithoutWWW),
		defineTransform("decodeURLComponent", appendPercentDecoded),
		defineTransform("encodeURLComponent", appendPercentEncoded),
		{"extractURLParameter", 2, 2, 0, func(b *Builder, arguments []*Node) *Node {
			b.requireKinds(column.Kind.IsString, arguments...)
			prefix := []byte(b.requireString(arguments[1], "the name") + "=")
			return b.apply(column.String, newExtraction(func(url []byte) []byte { return extractParameter(url, prefix) }), arguments[0])
		}},
	}
}

// newExtraction returns the operation of extract, which returns a subslice of url.
func newExtraction(extract func(url []byte) []byte) graph.Operation {
	return markBounded(transformStrings(func(buffer, url []byte) []byte { return append(buffer, extract(url)...) }))
}

// takeBefore returns text up to the first of delimiters, or all of it.
func takeBefore(text []byte, delimiters string) []byte {
	if index := bytes.IndexAny(text, delimiters); index >= 0 {
		return text[:index]
	}
	return text
}

// takeAfter returns text after the first delimiter, or nothing.
func takeAfter(text []byte, delimiter byte) []byte {
	_, after, _ := bytes.Cut(text, []byte{delimiter})
	return after
}

func isLetter(character byte) bool { return character|0x20 >= 'a' && character|0x20 <= 'z' }

func isDigit(character byte) bool { return character >= '0' && character <= '9' }

// measureScheme returns the length of the leading characters that a scheme can have.
func measureScheme(url []byte) int {
	for index, character := range url {
		if !isLetter(character) && (index == 0 || !isDigit(character) && character != '+' && character != '-' && character != '.') {
			return index
		}
	}
	return len(url)
}

func extractProtocol(url []byte) []byte {
	if length := measureScheme(url); len(url)-length >= 4 && url[length] == ':' {
		return url[:length]
	}
	return nil
}

// isSpecialInHost holds the delimiters of a host, and the characters that it cannot contain.
var isSpecialInHost = func() (table [256]bool) {
	for _, character := range []byte("/:?#@ \t<>%{}|\\^~[];=&") {
		table[character] = true
	}
	return table
}()

// extractHost returns a host that has a dot, followed by at least one character.
func extractHost(url []byte) []byte {
	const maximumSchemeLength = 16
	if rest, ok := bytes.CutPrefix(url, []byte("//")); ok {
		url = rest
	} else if length := measureScheme(url); length <= maximumSchemeLength && len(url) > length+3 && string(url[length:length+3]) == "://" {
		url = url[length+3:]
	}
	start, end := 0, len(url)
	for index, character := range url {
		if !isSpecialInHost[character] {
			continue
		}
		if character == '/' || character == ':' || character == '?' || character == '#' {
			end = index
			break
		}
		if character != '@' {
			return nil
		}
		start = index + 1
	}
	if bytes.IndexByte(url[:end], '.') < 0 || url[end-1] == '.' {
		return nil
	}
	return url[start:end]
}

// appendWithoutWWW removes "www." from a host that follows two slashes. The host need not be valid.
func appendWithoutWWW(buffer, url []byte) []byte {
	rest := url
	if protocol := extractProtocol(url); len(protocol) > 0 {
		rest = url[len(protocol)+1:]
	}
	rest, hasSlashes := bytes.CutPrefix(rest, []byte("//"))
	rest = rest[bytes.LastIndexByte(takeBefore(rest, ":/?#"), '@')+1:]
	if after, ok := bytes.CutPrefix(rest, []byte("www.")); ok && hasSlashes && len(after) > 0 {
		return append(append(buffer, url[:len(url)-len(rest)]...), after...)
	}
	return append(buffer, url...)
}

func extractTopLevelDomain(url []byte) []byte {
	host := extractHost(url)
	dot := bytes.LastIndexByte(host, '.')
	if dot < 0 || host[dot+1] <= '9' {
		return nil
	}
	return host[dot+1:]
}

// extractFullPath returns the URL from its first slash that is not part of a leading pair.
func extractFullPath(url []byte) []byte {
	slash := bytes.IndexByte(url, '/')
	if slash >= 0 && bytes.HasPrefix(url[slash:], []byte("//")) {
		url = url[slash+2:]
		slash = bytes.IndexByte(url, '/')
	}
	if slash < 0 {
		return nil
	}
	return url[slash:]
}

// extractParameter returns the value of the first parameter that starts with prefix, a name and an equals sign.
func extractParameter(url, prefix []byte) []byte {
	for rest := url[len(takeBefore(url, "?#")):]; len(rest) > 0; rest = rest[1+len(takeBefore(rest[1:], "?#&")):] {
		if value, ok := bytes.CutPrefix(rest[1:], prefix); ok {
			return takeBefore(value, "&#")
		}
	}
	return nil
}

func appendPercentDecoded(buffer, text []byte) []byte {
	for index := 0; index < len(text); index++ {
		if text[index] == '%' && index+2 < len(text) {
			if decoded, err := hex.AppendDecode(buffer, text[index+1:index+3]); err == nil {
				buffer, index = decoded, index+2
				continue
			}
		}
		buffer = append(buffer, text[index])
	}
	return buffer
}

func appendPercentEncoded(buffer, text []byte) []byte {
	for index, character := range text {
		if isLetter(character) || isDigit(character) || strings.IndexByte("-_.~", character) >= 0 {
			buffer = append(buffer, character)
		} else {
			buffer = appendHex(append(buffer, '%'), text[index:index+1])
		}
	}
	return buffer
}
