package plan

import (
	"slices"

	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/sql"
)

// The arrays of a Nested structure have equal sizes in each row. An insert into the source fails if a view would break that. The derived
// rows are padded all the same, because no archive could store a row that an earlier release has accepted without that check.

// listSelectedSiblings returns the indexes in view of its arrays in the Nested structure of c, which can include c.
func listSelectedSiblings(c *schema.Column, view relation, target *schema.Table) (indexes []int) {
	for index, name := range view.names {
		if c.IsNestedWith(target.FindColumn(name)) {
			indexes = append(indexes, index)
		}
	}
	return indexes
}

// resizeNestedArray returns a column with the arrays of name, which has the type of c, and the size of the longest that view selects for its structure.
func (a *analyzer) resizeNestedArray(name string, c *schema.Column, view relation, target *schema.Table) (string, error) {
	indexes := listSelectedSiblings(c, view, target)
	if a.options.NeedsOnlyTypes || indexes == nil || len(indexes) == 1 && view.names[indexes[0]] == c.Name {
		return name, nil
	}
	longest := sql.NewCall("greatest")
	for _, index := range indexes {
		sibling := newCast(sql.NewIdentifier(view.pipeline.Output[index]), target.FindColumn(view.names[index]).Type)
		longest.Arguments = append(longest.Arguments, sql.NewCall("arrayEnumerate", sibling))
	}
	array, one := sql.NewIdentifier(name), &sql.Literal{Value: uint64(1)}
	fill := &sql.Lambda{Parameters: []string{"position#"}, Body: a.addDefaultConstant(c.Type.ElementType())}
	padding := sql.NewCall("arrayMap", fill, sql.NewCall("arraySlice", longest, sql.NewCall("plus", sql.NewCall("length", array), one)))
	resized := sql.NewCall("arraySlice", sql.NewCall("arrayConcat", array, padding), one, sql.NewCall("length", longest))
	return a.addCastColumn(view.pipeline, newCast(resized, c.Type), c.Type)
}

// needsNestedSizeCheck reports whether view fills a structure of target with arrays that are not those of one structure of source.
func needsNestedSizeCheck(view relation, source, target *schema.Table) bool {
	findSource := func(index int) *schema.Column {
		columns := view.pipeline.Source.Columns
		if position := slices.IndexFunc(columns, func(c SourceColumn) bool { return c.Name == view.pipeline.Output[index] }); position >= 0 {
			return source.FindColumnByID(columns[position].ID)
		}
		return nil
	}
	for index, name := range view.names {
		if slices.ContainsFunc(listSelectedSiblings(target.FindColumn(name), view, target), func(other int) bool {
			return other != index && !findSource(index).IsNestedWith(findSource(other))
		}) {
			return true
		}
	}
	return false
}

// findNestedRefusal checks that the array c has the size of its siblings, if each insert has that. stored is by the names in target.
func findNestedRefusal(c *schema.Column, view relation, stored combiners, target *schema.Table) string {
	if !slices.ContainsFunc(target.Columns, func(other schema.Column) bool { return other.ID != c.ID && c.IsNestedWith(&other) }) {
		return ""
	}
	if c.Expression != "" && !slices.Contains(view.names, c.Name) {
		return "its default can have another size than the other arrays of its Nested structure; select it in the query"
	}
	// Only a concatenation adds the sizes of the batches, and it keeps the elements of two arrays together only within a batch.
	function := stored[c.Name].function
	hasOtherFunction := slices.ContainsFunc(listSelectedSiblings(c, view, target), func(index int) bool { return stored[view.names[index]].function != function })
	if function != "" && (function != "groupArrayArray" || hasOtherFunction || target.IsCollapsing()) {
		return "the sizes of the arrays of its Nested structure " + dependsOnBatches + "; aggregate one array of tuples"
	}
	return ""
}
