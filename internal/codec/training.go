package codec

import (
	"cmp"
	"encoding/binary"
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"lodestone.example/lodestone/internal/column"
)

const (
	// minimumCompressedBytes is the size of strings below which a symbol table costs more than it saves.
	minimumCompressedBytes = 2048
	trainingSampleBytes    = 24 << 10
	trainingRounds         = 6
	maximumSampledBytes    = 1024 // Of one string.
	// A model is trained again after it has served its budget, which doubles from the first to the last.
	// Training takes as long as compressing about 4 MiB.
	firstModelBudgetBytes = 2 << 20
	lastModelBudgetBytes  = 128 << 20
	maximumCachedModels   = 128 // A symbolMatcher takes 200 KiB.
)

// stringModel is the compression method for one column's strings.
type stringModel struct {
	method      uint8
	matcher     *symbolMatcher // For methodSymbols.
	budgetBytes int64
	usedBytes   atomic.Int64
}

var (
	rawModel  = &stringModel{method: methodRaw}
	zstdModel = &stringModel{method: methodZstd}
)

// ModelKey names a column whose strings resemble each other from one segment to the next.
type ModelKey struct {
	Table  string
	Column uint32
}

type leafKey struct {
	ModelKey
	leaf int
}

// modelCache shares models between encoders, because training on each small insert would cost more than
// compressing it. A model affects only the size of the output: each segment stores its own symbol table.
var modelCache = struct {
	sync.Mutex
	models map[leafKey]*stringModel
}{models: map[leafKey]*stringModel{}}

// getModel returns the model for the given rows of values, which have sizeBytes bytes.
func (e *Encoder) getModel(key leafKey, values *column.Strings, rows []uint32, sizeBytes int) *stringModel {
	switch {
	case e.compression == CompressionZstd:
		return zstdModel
	case e.compression == CompressionNone || sizeBytes < minimumCompressedBytes:
		return rawModel
	}
	modelCache.Lock()
	previous := modelCache.models[key]
	modelCache.Unlock()
	budgetBytes := int64(firstModelBudgetBytes)
	if previous != nil {
		if previous.usedBytes.Add(int64(sizeBytes)) <= previous.budgetBytes {
			return previous
		}
		budgetBytes = min(2*previous.budgetBytes, lastModelBudgetBytes)
	}
	model := e.trainModel(values, rows, sizeBytes)
	model.budgetBytes = budgetBytes
	modelCache.Lock()
	defer modelCache.Unlock()
	for evictedKey := range modelCache.models {
		if previous != nil || len(modelCache.models) < maximumCachedModels {
			break
		}
		delete(modelCache.models, evictedKey)
	}
	modelCache.models[key] = model
	return model
}

// sampleStrings returns about trainingSampleBytes bytes from evenly spaced rows, each followed by a terminator.
func sampleStrings(values *column.Strings, rows []uint32, sizeBytes int) []byte {
	sampledRows := trainingSampleBytes / min(sizeBytes/len(rows)+1, maximumSampledBytes)
	var sample []byte
	for index := 0; index < len(rows) && len(sample) < 2*trainingSampleBytes; index += max(len(rows)/sampledRows, 1) {
		value := values.Get(int(rows[index]))
		sample = append(append(sample, value[:min(len(value), maximumSampledBytes)]...), terminator)
	}
	return sample
}

// trainModel chooses a method by the sizes that the methods give for a sample.
func (e *Encoder) trainModel(values *column.Strings, rows []uint32, sizeBytes int) *stringModel {
	sample := sampleStrings(values, rows, sizeBytes)
	matcher := trainSymbols(sample)
	symbolBytes := len(e.getCompressor().compress(nil, matcher, sample, nil))
	zstdBytes := len(getZstdEncoder().EncodeAll(sample, nil))
	// Zstandard takes several times as long and has no random access, so it must be clearly smaller.
	switch isBinary := slices.Contains(values.Get(int(rows[0])), terminator); {
	case min(symbolBytes, zstdBytes) > len(sample)*7/8:
		return &stringModel{method: methodRaw}
	case isBinary || zstdBytes < symbolBytes*2/3 || zstdBytes < symbolBytes-len(sample)/5:
		return &stringModel{method: methodZstd}
	default:
		return &stringModel{method: methodSymbols, matcher: matcher}
	}
}

// trainSymbols refines a table in rounds. Each round compresses sample, and keeps the symbols and the
// concatenations of adjacent symbols that cover the most bytes.
func trainSymbols(sample []byte) *symbolMatcher {
	matcher := new(symbolMatcher)
	matcher.setSymbols(nil)
	text := append(slices.Clip(sample), slices.Repeat([]byte{terminator}, maximumSymbolBytes)...)
	counts := map[symbol]int{}
	for round := range trainingRounds {
		clear(counts)
		// The early rounds only grow the symbols, for which a part of the sample suffices.
		end := min(len(sample), trainingSampleBytes*(round+1)/(trainingRounds-1))
		var previous symbol
		for position := 0; position < end; position += max(previous.length, 1) {
			word := binary.LittleEndian.Uint64(text[position:])
			if byte(word) == terminator {
				previous = symbol{}
				continue
			}
			current := newSymbol(word, int(matcher.findMatch(word)>>12))
			counts[current]++
			if current.length > 1 {
				counts[newSymbol(word, 1)]++
			}
			if previous.length > 0 && previous.length < maximumSymbolBytes && round < trainingRounds-1 {
				length := min(previous.length+current.length, maximumSymbolBytes)
				counts[newSymbol(previous.value|current.value<<(8*previous.length), length)]++
			}
			previous = current
		}
		matcher.setSymbols(rankSymbols(counts))
	}
	return matcher
}

func newSymbol(word uint64, length int) symbol { return symbol{word & (1<<(8*length) - 1), length} }

// rankSymbols returns the symbols by descending gain. It modifies counts.
func rankSymbols(counts map[symbol]int) []symbol {
	// A missing single byte costs an escape and interrupts the decoder's fast path, so it has more weight.
	const singleByteWeight, minimumCount = 8, 3
	for candidate, count := range counts {
		switch {
		case candidate.length == 1:
			counts[candidate] = count * singleByteWeight
		case count < minimumCount:
			delete(counts, candidate)
		default:
			counts[candidate] = count * candidate.length
		}
	}
	return slices.SortedFunc(maps.Keys(counts), func(a, b symbol) int {
		return cmp.Or(counts[b]-counts[a], b.length-a.length, cmp.Compare(a.value, b.value))
	})
}
