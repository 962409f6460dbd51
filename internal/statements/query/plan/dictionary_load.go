package plan

import (
	"cmp"
	"context"
	"crypto/sha256"
	"fmt"
	"slices"
	"strings"

	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/sql"
	"lodestone.example/lodestone.git/internal/sql/expr"
)

// indexBytesPerRow stands for the hash table of a dictionary, without the copies of its keys.
const indexBytesPerRow = 24

// DictionaryKey names the rows of a dictionary for one state of its source. It is equal on all nodes.
type DictionaryKey struct {
	UUID       string
	SourceHash [sha256.Size]byte
}

// DictionaryIndex accompanies the rows of a dictionary.
type DictionaryIndex struct {
	Table     *expr.SetIndex `cbor:"-"`
	SizeBytes int            // Of Table, once it is built.
	// Key is zero unless the cache of the node Holder has the rows, until the end of the statement.
	Key    DictionaryKey
	Holder string
}

// DictionaryCache keeps dictionaries between statements. What it returns stays cached until the end of the statement.
type DictionaryCache interface {
	// ReadTableState runs probe, and describes the rows of its table that the statement sees. It returns the empty string if a shard is omitted.
	ReadTableState(ctx context.Context, probe *Pipeline) (string, error)
	// LoadDictionary returns the cached rows of key, or else the result of load. Concurrent statements share one call of it.
	LoadDictionary(key DictionaryKey, load func() (Data, error)) (Data, error)
}

// loadDictionary returns the dictionary whose name is the value of a resolved expression.
func (b *binder) loadDictionary(nameExpression sql.Expression) (*dictionary, error) {
	b.lookupCount++
	text, err := b.evaluateString(nameExpression, "the name of a dictionary")
	if err != nil {
		return nil, err
	}
	if b.derivation != nil || b.options.ReadsInsertedRows || b.options.isStored {
		return nil, errcode.New(errcode.NotImplemented, "a dictionary in a materialized view or a projection is not supported; apply it when you read")
	}
	name := sql.TableName{Name: text}
	if database, rest, isQualified := strings.Cut(text, "."); isQualified {
		name = sql.TableName{Database: database, Name: rest}
	}
	if name.Database = cmp.Or(name.Database, b.database); b.dictionaries[name] != nil {
		return b.dictionaries[name], nil
	}
	definition, err := b.host.ResolveTable(b.ctx, name)
	if errcode.Is(err, errcode.UnknownTable) || err == nil && definition.Engine != schema.DictionaryEngine {
		return nil, errcode.New(errcode.BadArguments, "dictionary %.600s does not exist", name)
	}
	if err != nil {
		return nil, err
	}
	data, err := b.readDictionary(definition)
	if err != nil {
		return nil, err
	}
	result := &dictionary{definition: definition, set: b.addData("dictionary", data)}
	if !b.options.NeedsOnlyTypes {
		b.dictionaries[name] = result
	}
	return result, nil
}

// readDictionary takes the rows from the cache if the tables of the source are in the state in which they were read.
func (b *binder) readDictionary(definition *schema.Table) (Data, error) {
	// The result of a lookup does not depend on the settings of the SELECT that has it.
	source := &binder{analyzer: b.analyzer, with: &withScope{settings: b.with.settings}}
	source.with.settings.AdditionalTableFilters, source.with.settings.JoinUseNulls, source.with.settings.AsteriskHasMaterialized = "{}", false, false
	firstIndex, nestedCount := len(b.resolvedUUIDs), b.subqueryCount+b.lookupCount+b.volatileCount
	rows, err := source.expandNamedQuery(definition)
	if err != nil {
		return Data{}, err
	}
	cache, states := b.options.Dictionaries, ""
	if cache != nil && !b.options.NeedsOnlyTypes && nestedCount == b.subqueryCount+b.lookupCount+b.volatileCount {
		if states, err = b.readSourceStates(rows.pipeline); err != nil {
			return Data{}, err
		}
	}
	if states == "" {
		return b.collectDictionary(definition, rows)
	}
	key := DictionaryKey{UUID: definition.UUID, SourceHash: sha256.Sum256(fmt.Append(nil, b.resolvedUUIDs[firstIndex:], states))}
	return cache.LoadDictionary(key, func() (Data, error) { return b.collectDictionary(definition, rows) })
}

// readSourceStates describes the states of the tables that pipeline reads. It returns the empty string unless they determine its rows.
func (a *analyzer) readSourceStates(pipeline *Pipeline) (states string, err error) {
	source, inputs := pipeline.Source, slices.Clone(pipeline.Source.Union)
	for _, step := range pipeline.Steps {
		if step.Join != nil {
			inputs = append(inputs, step.Join.Right)
		}
	}
	if slices.ContainsFunc(listExpressions(pipeline.Steps), func(e sql.Expression) bool { return e != nil && a.requireDeterministic(e) != nil }) {
		return "", nil
	}
	if source.Union == nil {
		if source.Table == nil || source.Scope != OneReplicaPerShard || source.OmitsRejectedInserts || source.Table.definition.TTL != "" {
			return "", nil
		}
		count := AggregateCall{Name: a.newName("count()", column.UInt64), Function: "count"}
		states, err = a.options.Dictionaries.ReadTableState(a.ctx, &Pipeline{
			Source: Source{Table: source.Table, Scope: source.Scope, Inserts: source.Inserts}, Output: []string{count.Name},
			Steps: []Step{{Filter: &Expression{&sql.Literal{Value: false}}}, {Aggregate: &Aggregate{Calls: []AggregateCall{count}}, Output: []string{count.Name}}},
		})
		if states == "" || err != nil {
			return "", err
		}
	}
	for _, input := range inputs {
		inputStates, err := a.readSourceStates(input)
		if inputStates == "" || err != nil {
			return "", err
		}
		states += inputStates
	}
	return states, nil
}

func (b *binder) collectDictionary(definition *schema.Table, rows relation) (data Data, err error) {
	data = Data{Kind: DictionaryData, Fields: b.getFields(rows)}
	if data.Block, err = b.collectRows(rows); err != nil {
		return Data{}, err
	}
	keys := column.Block{Vectors: data.Block.Vectors[:len(definition.NamedQuery.KeyNames)]}
	data.Dictionary = &DictionaryIndex{Table: &expr.SetIndex{}, SizeBytes: indexBytesPerRow*data.Block.RowCount + keys.SizeBytes()}
	if err := b.reserveBytes(data.Dictionary.SizeBytes); err != nil {
		return Data{}, err
	}
	for index, attribute := range definition.Columns {
		if attribute.Expression == "" {
			column.AppendDefaults(data.Block.Vectors[index], attribute.Type, 1)
			continue
		}
		value, err := expr.EvaluateText(attribute.Expression, attribute.Type)
		if err != nil {
			return Data{}, err
		}
		data.Block.Vectors[index].AppendRange(value, 0, 1)
	}
	data.Block.RowCount++
	return data, nil
}
