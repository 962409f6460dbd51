package codec_test

import (
	"bytes"
	"fmt"
	"testing"

	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/column/vectortest"
	"lodestone.example/lodestone.git/internal/storage/codec"
)

func encodeStrings(vector column.Vector, key codec.ModelKey, compression codec.Compression) encodedColumn {
	return encodeColumn(new(codec.Encoder), column.String, vector, column.FillSequence(nil, vector.Len()), key, compression)
}

func appendColumn(t *testing.T, output column.Vector, encoded encodedColumn) {
	t.Helper()
	var decoder codec.Decoder
	dictionary, err := decoder.ParseDictionary(encoded.dictionary, column.String)
	decoder.BeginColumn(dictionary)
	for index := 0; index < len(encoded.blocks) && err == nil; index++ {
		err = decoder.AppendBlock(output, encoded.blocks[index], codec.Selection{End: encoded.blocks[index].RowCount})
	}
	if err != nil {
		t.Fatal(err)
	}
}

// mergeColumns concatenates sources as a merge on the node with the given key does.
func mergeColumns(t *testing.T, key codec.ModelKey, sources ...encodedColumn) (merged encodedColumn, isCoded bool) {
	var census codec.SymbolCensus
	for _, source := range sources {
		census.Add(source.dictionary, len(source.rows[0]))
	}
	vector := census.WrapVector(codec.NewVector(column.String).(*column.Dictionary), key)
	for _, source := range sources {
		appendColumn(t, vector, source)
	}
	_, isCoded = vector.(*codec.CodedStrings)
	return encodeStrings(vector, key, codec.CompressionAuto), isCoded
}

func generateURLs(count, seed int) column.Vector {
	return generateStrings(count, func(row int) string {
		return fmt.Sprintf("https://example.org/%x", uint64(row%1500+seed*500)*0x9e3779b97f4a7c15)
	})
}

// newNodeKey returns a key whose model no other test or test run shares, as if it were on another node.
func newNodeKey() codec.ModelKey {
	nodeCount++
	return codec.ModelKey{Table: "node", Column: nodeCount}
}

var nodeCount uint32

func TestCodedMergeRecompressesOtherSources(t *testing.T) {
	key, expected := newNodeKey(), column.NewStrings()
	var sources []encodedColumn
	for _, source := range []struct {
		vector      column.Vector
		key         codec.ModelKey
		compression codec.Compression
	}{
		{generateURLs(8000, 0), key, codec.CompressionAuto},
		{generateURLs(2000, 1), newNodeKey(), codec.CompressionAuto},
		{generateURLs(2000, 2), key, codec.CompressionZstd},
		{generateStrings(300, func(row int) string { return string(column.AppendRepeated(nil, byte(row), row*row%5000)) }), key, codec.CompressionNone},
		{generateURLs(2000, 3), key, codec.CompressionAuto},
	} {
		sources = append(sources, encodeStrings(source.vector, source.key, source.compression))
		expected.AppendRange(source.vector, 0, source.vector.Len())
	}
	merged, isCoded := mergeColumns(t, newNodeKey(), sources...)
	if !isCoded {
		t.Error("the merge decoded its strings although most rows have one symbol table")
	}
	actual := codec.NewVector(column.String)
	appendColumn(t, actual, merged)
	vectortest.CheckEqual(t, "merged column", actual, expected)
}

func TestNodesConvergeOnOneSymbolTable(t *testing.T) {
	for name, share := range map[string]func(codec.ModelKey, []encodedColumn){
		"merge": func(key codec.ModelKey, sources []encodedColumn) {
			if _, isCoded := mergeColumns(t, key, sources...); !isCoded {
				t.Error("the merge decoded its strings although all rows have a symbol table")
			}
		},
		"offer": func(key codec.ModelKey, sources []encodedColumn) {
			for _, source := range sources {
				codec.OfferSymbolTable(key, source.dictionary[:codec.MaximumSymbolTableBytes])
			}
		},
	} {
		keys := []codec.ModelKey{newNodeKey(), newNodeKey(), newNodeKey()}
		for round, expectedCount := range []int{3, 1, 1} {
			var sources []encodedColumn
			tables := map[string]bool{}
			for node, key := range keys {
				sources = append(sources, encodeStrings(generateURLs(3000, 10*round+node), key, codec.CompressionAuto))
				tables[string(sources[node].dictionary[:codec.MinimumSymbolDictionaryBytes])] = true
			}
			if len(tables) != expectedCount {
				t.Errorf("%s, round %d: %d symbol tables, expected %d", name, round, len(tables), expectedCount)
			}
			for _, key := range keys {
				share(key, sources)
			}
		}
	}
}

func TestModelFollowsChangedData(t *testing.T) {
	key := newNodeKey()
	encodeStrings(generateURLs(3000, 0), key, codec.CompressionAuto)
	changed := generateStrings(8000, func(row int) string {
		return fmt.Sprintf("ORDER/%d/INVOICE/%d", row*row*7919%100_003, row*104_729%1_000_003)
	})
	var encoded encodedColumn
	for range 20 {
		encoded = encodeStrings(changed, key, codec.CompressionAuto)
	}
	if bytes.Contains(encoded.dictionary, []byte("https")) || !bytes.Contains(encoded.dictionary, []byte("INVOICE")) {
		t.Errorf("dictionary %q, expected symbols of the new data only", encoded.dictionary)
	}
}
