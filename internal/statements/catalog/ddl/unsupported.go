package ddl

import (
	"fmt"
	"slices"
	"strings"

	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/sql"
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
	if value, isSet := values[schema.InsertQueueSetting]; isSet && value != "0" && value != "1" {
		return errcode.New(errcode.BadArguments, "%s is %.100q, expected 0 or 1", schema.InsertQueueSetting, value)
	}
	return checkTTLSettings(values)
}
