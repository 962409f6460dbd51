package engine

import (
	"strings"
	"sync"

	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/sql"
	"lodestone.example/lodestone.git/internal/statements/catalog/ddl"
)

const informationSchema = "information_schema"

// informationViews has the FROM clause of each view of information_schema, and then its columns as "name type expression".
var informationViews = map[string][]string{
	"schemata": {
		"databases", "catalog_name String name", "schema_name String name", "schema_owner String 'default'",
		"default_character_set_catalog" + nullText, "default_character_set_schema" + nullText, "default_character_set_name" + nullText, "sql_path" + nullText,
	},
	"tables": {
		"tables", "table_catalog String database", "table_schema String database", "table_name String name",
		"table_type String multiIf(engine LIKE '%View', 'VIEW', engine = 'System', 'SYSTEM VIEW', engine LIKE '%MergeTree', 'BASE TABLE', 'FOREIGN TABLE')",
		"table_rows Nullable(UInt64) total_rows", "data_length Nullable(UInt64) total_bytes", "index_length Nullable(UInt64) 0",
		"table_collation Nullable(String) 'utf8mb4_0900_ai_ci'", "table_comment Nullable(String) comment",
	},
	"views": {
		"tables WHERE engine LIKE '%View'", "table_catalog String database", "table_schema String database", "table_name String name",
		"view_definition String as_select", "check_option String 'NONE'", "is_updatable " + answerType + " 0",
		"is_insertable_into " + answerType + " engine = 'MaterializedView'", "is_trigger_updatable " + answerType + " 0",
		"is_trigger_deletable " + answerType + " 0", "is_trigger_insertable_into " + answerType + " 0",
	},
	"columns": {
		"columns", "table_catalog String database", "table_schema String database", "table_name String table", "column_name String name",
		"ordinal_position UInt64 position", "column_default String default_expression", "is_nullable String startsWith(type, 'Nullable(')",
		"data_type String type", "character_maximum_length Nullable(UInt64) character_octet_length",
		"character_octet_length Nullable(UInt64) character_octet_length", "numeric_precision Nullable(UInt64) numeric_precision",
		"numeric_precision_radix Nullable(UInt64) numeric_precision_radix", "numeric_scale Nullable(UInt64) numeric_scale",
		"datetime_precision Nullable(UInt64) datetime_precision", "character_set_catalog" + nullText, "character_set_schema" + nullText,
		"character_set_name" + nullText, "collation_catalog" + nullText, "collation_schema" + nullText, "collation_name" + nullText,
		"domain_catalog" + nullText, "domain_schema" + nullText, "domain_name" + nullText,
		"extra Nullable(String) multiIf(default_kind = 'DEFAULT', 'DEFAULT_GENERATED', default_kind = 'MATERIALIZED', 'STORED GENERATED', '')",
		"column_comment String comment", "column_type String type",
	},
	"key_column_usage": {
		"columns WHERE is_in_primary_key", "constraint_catalog String 'def'", "constraint_schema String database", "constraint_name Nullable(String) 'PRIMARY'",
		"table_catalog String 'def'", "table_schema String database", "table_name String table", "column_name Nullable(String) name",
		"ordinal_position UInt32 1", "position_in_unique_constraint Nullable(UInt32) NULL", "referenced_table_schema" + nullText,
		"referenced_table_name" + nullText, "referenced_column_name" + nullText,
	},
	"referential_constraints": {
		"one WHERE false", "constraint_catalog String ''", "constraint_schema String ''", "constraint_name" + nullText, "unique_constraint_catalog String ''",
		"unique_constraint_schema String ''", "unique_constraint_name" + nullText, "match_option String ''", "update_rule String ''", "delete_rule String ''",
		"table_name String ''", "referenced_table_name String ''",
	},
}

const (
	nullText   = " Nullable(String) NULL"
	answerType = "Enum8('NO'=0,'YES'=1)"
)

// getInformationDefinitions gives each view its columns in lower case and again in upper case.
var getInformationDefinitions = sync.OnceValue(func() map[string]*schema.Table {
	tables := map[string]*schema.Table{}
	for name, lines := range informationViews {
		table := &schema.Table{UUID: informationSchema + "." + name, Database: informationSchema, Name: name, Engine: schema.ViewEngine}
		var selected []string
		for _, convertCase := range []func(string) string{strings.ToLower, strings.ToUpper} {
			for _, line := range lines[1:] {
				fields := strings.SplitN(line, " ", 3)
				t, err := column.ParseType(fields[1])
				if err != nil {
					panic("invalid column of " + table.UUID + ": " + err.Error())
				}
				table.Columns = append(table.Columns, schema.Column{Name: convertCase(fields[0]), Type: t})
				selected = append(selected, fields[2]+" AS "+convertCase(fields[0]))
			}
		}
		table.NamedQuery = &schema.NamedQuery{Database: ddl.SystemDatabase, Query: "SELECT " + strings.Join(selected, ", ") + " FROM system." + lines[0]}
		tables[name] = table
	}
	return tables
})

// findInformationView returns the view of information_schema with the given name, in any letter case, or nil.
func findInformationView(name sql.TableName) *schema.Table {
	if !strings.EqualFold(name.Database, informationSchema) {
		return nil
	}
	return getInformationDefinitions()[strings.ToLower(name.Name)]
}
