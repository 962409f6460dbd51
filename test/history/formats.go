package history

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"strconv"
	"testing/iotest"

	"github.com/ClickHouse/ch-go/compress"
	"github.com/ClickHouse/ch-go/proto"
	"github.com/parquet-go/parquet-go"

	"lodestone.example/lodestone.git/internal/clients/client"
)

const (
	nativeProtocol = "native protocol"
	nativeFormat   = "Native" // Over HTTP, in LZ4 frames.
	binaryFormat   = "RowBinary"
	parquetFormat  = "Parquet"
	jsonFormat     = "JSONEachRow"
	// suppliedValue is above every value of addedColumnDefault.
	suppliedValue = 1 << 50
)

var (
	// rowTemplates maps a text format to the template of one row.
	rowTemplates = map[string]string{
		"TabSeparated": "%d\t%d\t%v\t%d\n",
		"CSV":          "%d,%d,%v,\"%d\"\n",
		jsonFormat:     `{"batch_id":%d,"partition_key":%d,"value":%v,"payload":"%d"}` + "\n",
		"Values":       "(%d,%d,%v,'%d'),",
	}
	// textFormats are those in which a batch can have a MalformedRow.
	textFormats   = []string{"TabSeparated", "CSV", jsonFormat}
	insertFormats = append([]string{nativeProtocol, nativeProtocol, nativeProtocol, nativeFormat, nativeFormat, binaryFormat, parquetFormat, "Values"}, textFormats...)

	errAborted = errors.New("the client aborts the insert")
)

func formatInsert(batch Batch, source string) string {
	return fmt.Sprintf("INSERT INTO %s %s %s", batch.Table, insertColumns, source)
}

// buildInsertRequest returns the HTTP request of one attempt. It can add to settings. A batch with a
// Column requires jsonFormat.
func buildInsertRequest(batch Batch, format string, settings map[string]string) client.Request {
	if batch.Query != "" {
		return client.Request{Query: formatInsert(batch, batch.Query), Settings: settings}
	}
	request := client.Request{Query: formatInsert(batch, "FORMAT "+format), Settings: settings}
	if format == parquetFormat {
		request.Data = encodeParquet(batch)
	} else {
		for _, fragment := range batch.Fragments {
			request.Data = appendFragment(request.Data, fragment, format)
		}
	}
	if batch.Column != "" { // Without a column list, a node that does not know the column would skip the field.
		request.Query = "INSERT INTO " + batch.Table + " FORMAT " + jsonFormat
		request.Data = bytes.ReplaceAll(request.Data, []byte("}"), fmt.Appendf(nil, `,"%s":%d}`, batch.Column, suppliedValue))
	}
	if format == nativeFormat {
		settings["decompress"] = "1"
	}
	switch batch.Defect {
	case MalformedRow:
		request.Data = fmt.Appendf(request.Data, rowTemplates[format], batch.ID, 0, `"text"`, 0)
	case AbortedBody:
		request.Stream = io.MultiReader(bytes.NewReader(request.Data), iotest.ErrReader(errAborted))
	}
	return request
}

func appendFragment(data []byte, fragment Fragment, format string) []byte {
	if format == nativeFormat {
		return appendNativeFrames(data, fragment)
	}
	template := rowTemplates[format]
	for value := range generateValues(fragment) {
		if format != binaryFormat {
			data = fmt.Appendf(data, template, fragment.Batch, fragment.Partition, value, value)
			continue
		}
		order, payload := binary.LittleEndian, strconv.FormatUint(value, 10)
		data = order.AppendUint64(order.AppendUint32(order.AppendUint32(data, fragment.Batch), fragment.Partition), value)
		data = append(append(data, byte(len(payload))), payload...)
	}
	return data
}

func appendNativeFrames(data []byte, fragment Fragment) []byte {
	block := newColumnBlock()
	block.appendFragment(fragment)
	var buffer proto.Buffer
	compressor := compress.NewWriter(0, compress.LZ4)
	header := proto.Block{Columns: len(block.input), Rows: int(fragment.RowCount)}
	if err := errors.Join(header.EncodeRawBlock(&buffer, 0, block.input), compressor.Compress(buffer.Buf)); err != nil {
		panic(err) // The columns have equal lengths, and the compressor sizes its own buffer.
	}
	return append(data, compressor.Data...)
}

// encodeParquet returns a file with one row group for each fragment. Its columns are in another order than the table's.
func encodeParquet(batch Batch) []byte {
	type row struct {
		Payload   string `parquet:"payload,dict,snappy"`
		Value     uint64 `parquet:"value,zstd"`
		BatchID   uint32 `parquet:"batch_id,delta"`
		Partition uint32 `parquet:"partition_key"`
	}
	var file bytes.Buffer
	var err error
	encoder := parquet.NewGenericWriter[row](&file)
	for _, fragment := range batch.Fragments {
		var rows []row
		for value := range generateValues(fragment) {
			rows = append(rows, row{strconv.FormatUint(value, 10), value, fragment.Batch, fragment.Partition})
		}
		_, writeError := encoder.Write(rows)
		err = errors.Join(err, writeError, encoder.Flush())
	}
	if err := errors.Join(err, encoder.Close()); err != nil {
		panic(err) // The rows match the schema, and a buffer does not fail.
	}
	return file.Bytes()
}

// columnBlock has the columns of insertColumns.
type columnBlock struct {
	batchIDs, partitions proto.ColUInt32
	values               proto.ColUInt64
	payloads             proto.ColStr
	input                proto.Input
}

func newColumnBlock() *columnBlock {
	block := &columnBlock{}
	block.input = proto.Input{{Name: "batch_id", Data: &block.batchIDs}, {Name: "partition_key", Data: &block.partitions},
		{Name: "value", Data: &block.values}, {Name: "payload", Data: &block.payloads}}
	return block
}

func (b *columnBlock) appendFragment(fragment Fragment) {
	for value := range generateValues(fragment) {
		b.batchIDs.Append(fragment.Batch)
		b.partitions.Append(fragment.Partition)
		b.values.Append(value)
		b.payloads.Append(strconv.FormatUint(value, 10))
	}
}
