package ddl

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/sql"
	"lodestone.example/lodestone.git/internal/sql/settings"
)

// The checks in this file refuse clauses that would have an effect in ClickHouse and have none here. They apply to
// statements, never to stored definitions, which can be older than a check.

// compressionCodecs are the lossless codecs of ClickHouse, in lower case. They cannot change a result, so they are accepted.
var compressionCodecs = strings.Fields("alp default deflate_qpl delta doubledelta fpc gcd gorilla lz4 lz4hc none t64 zstd zstd_qat zxc")

func checkCodec(definition sql.ColumnDefinition) error {
	if definition.Codec == "" {
		return nil
	}
	codecs, err := sql.ParseExpression("tuple(" + definition.Codec + ")")
	if err != nil {
		return fmt.Errorf("CODEC of column %q: %w", definition.Name, err)
	}
	for _, codec := range sql.GetTupleElements(codecs) {
		name, _, _ := strings.Cut(sql.ColumnName(codec), "(")
		switch lowerName := strings.ToLower(name); {
		case strings.HasPrefix(lowerName, "aes_"):
			return errcode.New(errcode.NotImplemented,
				"column %q: the encryption codec %.100s is not supported; encrypt the volume of the data directory", definition.Name, name)
		case !slices.Contains(compressionCodecs, lowerName):
			return errcode.New(errcode.UnknownCodec, "column %q: the codec %.100s is unknown or not supported", definition.Name, name)
		}
	}
	return nil
}

// checkEngineArguments accepts a registry path and a replica name, which the cluster file replaces.
func checkEngineArguments(engineName string, arguments []sql.Expression) error {
	for index, argument := range arguments {
		if literal, isLiteral := argument.(*sql.Literal); isLiteral && index < 2 {
			if _, isString := literal.Value.(string); isString {
				continue
			}
		}
		return errcode.New(errcode.BadArguments, "argument %d of %s is not supported: it takes only a path and a replica name, as strings; "+
			"declare the keys with PARTITION BY and ORDER BY", index+1, engineName)
	}
	return nil
}

func checkTableSettings(values map[string]string) error {
	if policy, isSet := values["storage_policy"]; isSet && policy != "default" {
		return errcode.New(errcode.UnknownPolicy, "storage_policy = %.100q is not supported: a node has one data directory, "+
			"which is the policy 'default'", policy)
	}
	if value, isSet := values["ttl_only_drop_parts"]; isSet && value != "1" && !strings.EqualFold(value, "true") {
		return errcode.New(errcode.NotImplemented,
			"ttl_only_drop_parts = %.100s is not supported: a part is dropped when all its rows have expired", value)
	}
	return nil
}

// distributedSettings tune ClickHouse's queue of inserts into a Distributed table. Here an insert is synchronous.
var distributedSettings = strings.Fields(`background_insert_batch background_insert_max_sleep_time_ms background_insert_sleep_time_ms
	background_insert_split_batch_on_failure bytes_to_delay_insert bytes_to_throw_insert flush_on_detach fsync_after_insert
	fsync_directories max_delay_to_insert`)

// checkDistributedClauses refuses what a Distributed table would have to do by itself. target is nil if it does not exist yet.
func checkDistributedClauses(statement *sql.CreateTable, target *Table) error {
	if cmp.Or(statement.TTL, statement.PartitionBy, statement.OrderBy, statement.PrimaryKey) != nil {
		return errcode.New(errcode.BadArguments, "a Distributed table cannot have TTL, PARTITION BY, ORDER BY or PRIMARY KEY")
	}
	for _, setting := range statement.TableSettings {
		// The clause can also hold settings of the statement, but skip_unavailable_shards would apply to the table.
		if !slices.Contains(distributedSettings, setting.Name) && (!settings.IsKnown(setting.Name) || setting.Name == "skip_unavailable_shards") {
			return errcode.New(errcode.UnknownSetting, "the setting %.100q of a Distributed table is unknown or not supported", setting.Name)
		}
	}
	for _, declared := range statement.Columns {
		if err := checkCodec(declared); err != nil {
			return err
		}
		if declared.Default == nil {
			continue
		}
		if target == nil || !hasEqualDefault(declared, target.Definition.FindColumn(declared.Name)) {
			return errcode.New(errcode.NotImplemented,
				"column %q: a Distributed table uses the defaults of its target, which lacks %s %s; declare it there first",
				declared.Name, declared.DefaultKind, sql.FormatExpression(declared.Default))
		}
	}
	return nil
}

func hasEqualDefault(declared sql.ColumnDefinition, stored *schema.Column) bool {
	return stored != nil && stored.DefaultKind == declared.DefaultKind && stored.Expression == sql.FormatExpression(declared.Default)
}

// checkDistributedCommand refuses a command on a Distributed name that would delete or hide data of its target.
func checkDistributedCommand(command sql.AlterCommand, target *schema.Table) error {
	switch command.Kind {
	case sql.AddColumn, sql.CommentColumn, sql.ModifyComment:
		return nil
	default:
		return ignoreIf(isRepeated(target, command), newDistributedError(string(command.Kind), target))
	}
}

func newDistributedError(action string, target *schema.Table) error {
	return errcode.New(errcode.NotImplemented, "%s is not supported on a Distributed table; to change the stored data, run it on %s",
		action, GetName(target))
}
