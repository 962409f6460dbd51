package schema

import "strings"

// IsNestedWith reports whether c and other, either of which can be nil, are arrays of one Nested structure.
func (c *Column) IsNestedWith(other *Column) bool {
	if c == nil || other == nil || !c.IsNested || !other.IsNested {
		return false
	}
	prefix, _, _ := strings.Cut(c.Name, ".")
	return strings.HasPrefix(other.Name, prefix+".")
}
