package codec

import (
	"bytes"
	"cmp"
	"math"
	"sync"
	"sync/atomic"

	"lodestone.example/lodestone.git/internal/foundation/column"
)

const (
	// minimumCompressedBytes is the size of strings below which a symbol table costs more than it saves.
	minimumCompressedBytes = 2048
	// A model is compared with a new one after it has served its budget, which doubles from the first to the last.
	// Training takes as long as compressing about 4 MiB.
	firstModelBudgetBytes   = 2 << 20
	lastModelBudgetBytes    = 256 << 20
	maximumCachedModels     = 128 // A symbolMatcher takes 280 KiB.
	maximumUntrainedColumns = 1 << 16
)

// untrainedBudgetBytes is how much a column without a model encodes with Zstandard, so that a small table, or
// one whose model was evicted, does not pay for a training that it will not use. Only tests change it.
var untrainedBudgetBytes = 1 << 20

// stringModel is the compression method for one column's strings. It is immutable.
type stringModel struct {
	method     uint8
	generation uint64
	// For methodSymbols:
	matcher   *symbolMatcher
	tableData []byte // The encoded matcher.table.
}

var (
	rawModel  = &stringModel{method: methodRaw}
	zstdModel = &stringModel{method: methodZstd}
)

func newSymbolModel(matcher *symbolMatcher, generation uint64) *stringModel {
	matcher.table.generation = generation
	return &stringModel{methodSymbols, generation, matcher, matcher.table.appendTo(nil)}
}

// ModelKey names a column whose strings resemble each other from one segment to the next.
type ModelKey struct {
	Table  string
	Column uint32
}

type leafKey struct {
	ModelKey
	leaf int // From 1.
}

type cachedModel struct {
	*stringModel
	budgetBytes int64
	usedBytes   atomic.Int64
}

// modelCache shares models between encoders, because training on each small insert would cost more than
// compressing it. A model affects only the size of the output: each segment stores its own symbol table.
var modelCache = struct {
	sync.Mutex
	models         map[leafKey]*cachedModel
	untrainedBytes map[leafKey]int
}{models: map[leafKey]*cachedModel{}, untrainedBytes: map[leafKey]int{}}

// addUntrainedBytes returns the bytes that key has encoded since it last had a model, with sizeBytes.
func addUntrainedBytes(key leafKey, sizeBytes int) int {
	modelCache.Lock()
	defer modelCache.Unlock()
	if len(modelCache.untrainedBytes) >= maximumUntrainedColumns {
		clear(modelCache.untrainedBytes)
	}
	modelCache.untrainedBytes[key] += sizeBytes
	return modelCache.untrainedBytes[key]
}

func loadModel(key leafKey) *cachedModel {
	modelCache.Lock()
	defer modelCache.Unlock()
	return modelCache.models[key]
}

func storeModel(key leafKey, model *stringModel, budgetBytes int64) {
	modelCache.Lock()
	defer modelCache.Unlock()
	delete(modelCache.models, key)
	delete(modelCache.untrainedBytes, key)
	for evictedKey := range modelCache.models {
		if len(modelCache.models) < maximumCachedModels {
			break
		}
		delete(modelCache.models, evictedKey)
	}
	modelCache.models[key] = &cachedModel{stringModel: model, budgetBytes: budgetBytes}
}

// getModel returns the model for the given rows of values, which have sizeBytes bytes.
func (e *Encoder) getModel(key leafKey, values *column.Strings, rows []uint32, sizeBytes int) *stringModel {
	switch {
	case e.compression == CompressionZstd:
		return zstdModel
	case e.compression == CompressionNone || sizeBytes < minimumCompressedBytes:
		return rawModel
	}
	previous := loadModel(key)
	if previous == nil {
		if addUntrainedBytes(key, sizeBytes) < untrainedBudgetBytes {
			return zstdModel
		}
		model := e.trainModel(values, rows, sizeBytes, nil)
		// A model that has arrived meanwhile may be in use on other nodes already.
		if cached := loadModel(key); cached != nil {
			return cached.stringModel
		}
		storeModel(key, model, computeBudget(firstModelBudgetBytes, sizeBytes))
		return model
	}
	// Of several concurrent calls, only the one that exhausts the budget trains.
	if usedBytes := previous.usedBytes.Add(int64(sizeBytes)); usedBytes <= previous.budgetBytes || usedBytes-int64(sizeBytes) > previous.budgetBytes {
		return previous.stringModel
	}
	model := e.trainModel(values, rows, sizeBytes, previous.stringModel)
	storeModel(key, model, computeBudget(2*previous.budgetBytes, sizeBytes))
	return model
}

// computeBudget lets a model serve several segments of sizeBytes, so that large inserts do not each train.
func computeBudget(minimumBytes int64, sizeBytes int) int64 {
	return min(max(minimumBytes, 8*int64(sizeBytes)), lastModelBudgetBytes)
}

// loadSymbolModel returns the model of an encoded symbol table, or nil if it cannot compress with the same codes.
func loadSymbolModel(key leafKey, tableData []byte) *stringModel {
	if cached := loadModel(key); cached != nil && bytes.Equal(cached.tableData, tableData) {
		return cached.stringModel
	}
	table, matcher := parseSymbolTable(tableData), new(symbolMatcher)
	symbols := make([]symbol, table.count)
	for code := range symbols {
		symbols[code] = symbol{table.values[code], int(table.lengths[code])}
	}
	matcher.setSymbols(symbols)
	model := newSymbolModel(matcher, table.generation)
	if !bytes.Equal(model.tableData, tableData) || table.generation > math.MaxUint32 {
		return nil
	}
	return model
}

// offerSymbols replaces the cached model with an encoded symbol table that ranks higher, by generation and then by
// bytes. Every node receives and merges parts that other nodes built, so all nodes come to build with one table,
// and merges need not recompress.
func offerSymbols(key leafKey, tableData []byte) {
	budgetBytes := int64(firstModelBudgetBytes)
	if cached := loadModel(key); cached != nil {
		if bytes.Equal(cached.tableData, tableData) ||
			cmp.Or(cmp.Compare(parseSymbolTable(tableData).generation, cached.generation), bytes.Compare(tableData, cached.tableData)) < 0 {
			return
		}
		budgetBytes = cached.budgetBytes
	}
	if model := loadSymbolModel(key, tableData); model != nil {
		storeModel(key, model, budgetBytes)
	}
}
