package sql

import "strings"

// ParseSettingMap parses the value of a setting of the type Map, such as {'name': 'value'}. The empty text is an empty map.
func ParseSettingMap(text string) ([]Setting, error) {
	if text == "" {
		return nil, nil
	}
	p := newParser(text, nil)
	entries := p.parseSettingMap()
	p.expectEnd()
	return entries, p.err
}

func (p *parser) parseSettingMap() []Setting {
	p.expect("{")
	if p.token.isName() {
		p.failUnsupported("a parameter as the value of a setting")
	}
	if p.accept("}") {
		return nil
	}
	defer p.expect("}")
	return parseList(p, func() Setting {
		name := p.parseString()
		p.expect(":")
		return Setting{Name: name, Value: p.parseString()}
	})
}

// FormatSettingMap is the inverse of ParseSettingMap.
func FormatSettingMap(entries []Setting) string {
	texts := make([]string, len(entries))
	for index, entry := range entries {
		texts[index] = QuoteString(entry.Name) + ":" + QuoteString(entry.Value)
	}
	return "{" + strings.Join(texts, ",") + "}"
}
