package schema

import "lodestone.example/lodestone.git/internal/foundation/clusterformat"

// A function version selects the values of scalar functions and casts. A release that corrects such a value adds a version.
// Queries use the current one. A stored expression keeps the version of its DDL statement, because saved rows depend on its values.
const (
	FunctionVersion1 = 1 // Release 7db1556.
	FunctionVersion2 = 2 // Release 9e569eb, and the keys and TTLs of 76083bc.
	FunctionVersion3 = 3 // Release 76083bc.
	FunctionVersion4 = 4 // DDL records it from cluster format version 4.
	FunctionVersion5 = 5 // DDL records it from cluster format version 5.

	CurrentFunctionVersion = FunctionVersion5
)

// GetStoredFunctionVersion returns the version of a new stored expression, which every node of the cluster must compute alike.
// formatVersion is at least 4.
func GetStoredFunctionVersion(formatVersion clusterformat.Version) int {
	if formatVersion < clusterformat.Version5 {
		return FunctionVersion4
	}
	return CurrentFunctionVersion
}

// GetPartitionFunctionVersion returns the function version of PartitionBy.
func (t *Table) GetPartitionFunctionVersion() int {
	return max(t.PartitionFunctionVersion, FunctionVersion2)
}

// GetKeyFunctionVersion returns the function version of the expressions of the sort key, or of PartitionBy if that has none.
func (t *Table) GetKeyFunctionVersion() int {
	for _, c := range t.Columns {
		if c.Hidden {
			return c.GetInsertFunctionVersion()
		}
	}
	return t.GetPartitionFunctionVersion()
}

// GetFunctionVersion returns the function version of Query.
func (r Rollup) GetFunctionVersion() int { return max(r.FunctionVersion, FunctionVersion4) }

// SetFunctionVersion records version, except for version 4, whose nodes would stop at the field.
func (r *Rollup) SetFunctionVersion(version int) {
	if version > FunctionVersion4 {
		r.FunctionVersion = version
	}
}

// GetTTLFunctionVersion returns the function version of TTL.
func (t *Table) GetTTLFunctionVersion() int { return max(t.TTLFunctionVersion, FunctionVersion2) }

// GetInsertFunctionVersion returns the function version with which an insert computes Expression. Before version 4, inserts
// computed the defaults of visible columns with the functions of their own release, whatever the column recorded.
func (c *Column) GetInsertFunctionVersion() int {
	if c.Hidden {
		return max(c.FunctionVersion, FunctionVersion2)
	}
	return max(c.FunctionVersion, FunctionVersion3)
}
