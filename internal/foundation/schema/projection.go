package schema

import "slices"

// Projection is a GROUP BY over a table, whose aggregate states each replica caches. It needs cluster format version 4.
type Projection struct {
	Name  string `json:"name"`
	Query string `json:"query"` // A SELECT without FROM.
}

// FindProjection returns the index in Projections of the one with the given name, or -1.
func (t *Table) FindProjection(name string) int {
	return slices.IndexFunc(t.Projections, func(p Projection) bool { return p.Name == name })
}
