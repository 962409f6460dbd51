package main

import (
	"fmt"
	"regexp"
	"strings"

	"github.com/spf13/cobra"

	"lodestone.example/lodestone.git/internal/clients/workload"
	"lodestone.example/lodestone.git/internal/foundation/column"
)

// shape is a kind of row. Every shape has the columns of workload.EventKeys.
type shape struct {
	name    string
	fields  []column.Field
	columns string // The column list of CREATE TABLE.
	// weight is the approximate size of a row relative to ads.events. It divides the row count of a case.
	weight   int
	generate func(seed uint64, batch workload.Batch) *column.Block
}

func generateEvents(seed uint64, batch workload.Batch) *column.Block {
	return workload.NewGenerator(seed).Generate(batch)
}

var eventShape = shape{name: "ads", fields: workload.EventFields, columns: workload.EventColumns, weight: 1, generate: generateEvents}

func newShape(name string, weight int, fields []column.Field, generate func(uint64, workload.Batch) *column.Block) shape {
	declarations := make([]string, len(fields))
	for index, field := range fields {
		declarations[index] = field.Name + " " + field.Type.String()
	}
	return shape{name: name, fields: fields, columns: "(" + strings.Join(declarations, ", ") + ")", weight: weight, generate: generate}
}

func selectNarrowColumns[T any](all []T) []T {
	return []T{all[workload.EventTime], all[workload.AdvertiserID], all[workload.CampaignID], all[workload.CostMicros]}
}

func generateNarrowRows(seed uint64, batch workload.Batch) *column.Block {
	return &column.Block{RowCount: batch.RowCount, Vectors: selectNarrowColumns(generateEvents(seed, batch).Vectors)}
}

// newNarrowShape has four numeric columns.
func newNarrowShape() shape {
	return newShape("narrow", 1, selectNarrowColumns(workload.EventFields), generateNarrowRows)
}

// newWideShape has 102 columns: those of ads.events six times, each time with other values.
func newWideShape() shape {
	const copyCount = 6
	fields := append([]column.Field{}, workload.EventFields...)
	for index := 1; index < copyCount; index++ {
		for _, field := range workload.EventFields {
			fields = append(fields, column.Field{Name: fmt.Sprintf("%s_%d", field.Name, index), Type: field.Type})
		}
	}
	return newShape("wide", copyCount, fields, func(seed uint64, batch workload.Batch) *column.Block {
		block := &column.Block{RowCount: batch.RowCount}
		for index := range uint64(copyCount) {
			block.Vectors = append(block.Vectors, generateEvents(seed+index<<32, batch).Vectors...)
		}
		return block
	})
}

// newLongStringShape is the narrow shape with a string of about 1 kB, which consists of 16 URLs.
func newLongStringShape() shape {
	const urlsPerRow = 16
	fields := append(selectNarrowColumns(workload.EventFields), column.Field{Name: "payload", Type: column.String})
	return newShape("long", 6, fields, func(seed uint64, batch workload.Batch) *column.Block {
		block := generateNarrowRows(seed, batch)
		batch.RowCount *= urlsPerRow
		urls := generateEvents(seed, batch).Vectors[workload.PageURL].(*column.Strings)
		payloads := &column.Strings{Data: urls.Data}
		for row := range block.RowCount + 1 {
			payloads.Offsets = append(payloads.Offsets, urls.Offsets[row*urlsPerRow])
		}
		block.Vectors = append(block.Vectors, payloads)
		return block
	})
}

// codecFlag chooses whether ClickHouse uses the codecs that ads.events declares. Lodestone ignores them.
type codecFlag struct{ useDefaults bool }

func (f *codecFlag) register(command *cobra.Command) {
	command.Flags().BoolVar(&f.useDefaults, "default-codecs", false,
		"remove the ZSTD codecs from ads.events, so that ClickHouse uses less CPU time and more bytes")
}

var codecClause = regexp.MustCompile(` CODEC\(.*\)`)

func (f *codecFlag) apply(columns string) string {
	if f.useDefaults {
		return codecClause.ReplaceAllString(columns, "")
	}
	return columns
}
