package ddl

import (
	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/schema"
)

// defineReplacing sets table.Replacing from the column names among the arguments of the engine.
func defineReplacing(table *schema.Table, columnNames []string) error {
	switch {
	case table.GetEngineFamily() != schema.ReplacingMergeTree:
		return nil
	case len(columnNames) == 0:
		return errcode.New(errcode.NotImplemented, "ReplacingMergeTree without a version column is not supported, because inserts into different "+
			"shards have no order; add `version DateTime64(9) DEFAULT now64(9)`, and write ReplacingMergeTree(version)")
	case len(columnNames) > 2:
		return errcode.New(errcode.NumberOfArgumentsDoesntMatch, "ReplacingMergeTree takes a version column and an optional is_deleted column")
	}
	for _, name := range columnNames {
		if table.FindColumn(name) == nil {
			return errcode.New(errcode.NoSuchColumnInTable, "ReplacingMergeTree names the column %.255q, which the table lacks", name)
		}
	}
	version := table.FindColumn(columnNames[0])
	if t := version.Type; t.Nullable || !t.Kind.IsInteger() && !t.Kind.IsTemporal() {
		return errcode.New(errcode.BadArguments, "the version column %q has type %s, expected an integer, a date or a time", version.Name, t)
	}
	table.Replacing = &schema.Replacing{VersionID: version.ID}
	if len(columnNames) == 1 {
		return nil
	}
	isDeleted := table.FindColumn(columnNames[1])
	if !isDeleted.Type.Equal(column.UInt8) && !isDeleted.Type.Equal(column.Bool) || isDeleted.ID == version.ID {
		return errcode.New(errcode.BadArguments, "the is_deleted column %q must have type UInt8 or Bool, and differ from the version column", isDeleted.Name)
	}
	table.Replacing.IsDeletedID = isDeleted.ID
	return nil
}

// checkReplacing refuses the clauses after which a read could return an older version of a row.
func checkReplacing(table *schema.Table) error {
	if table.Replacing == nil {
		return nil
	}
	if table.TTL != "" {
		return errcode.New(errcode.NotImplemented, "a TTL is not supported for ReplacingMergeTree, because the expiry of a row would show its older version")
	}
	for _, name := range []string{schema.NonReplicatedWindowSetting, schema.ReplicatedWindowSetting, schema.ReplicatedWindowSecondsSetting} {
		if value, isSet := table.Settings[name]; isSet && value != "0" {
			return errcode.New(errcode.NotImplemented, "the table setting %s is not supported for ReplacingMergeTree, because it would discard an "+
				"insert that returns a row to earlier values; a repeated row changes no result", name)
		}
	}
	return nil
}
