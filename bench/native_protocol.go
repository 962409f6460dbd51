package main

import (
	"bufio"
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"time"

	"github.com/ClickHouse/ch-go"
	"github.com/ClickHouse/ch-go/proto"

	"lodestone.example/lodestone.git/internal/clients/client"
	"lodestone.example/lodestone.git/internal/format/nativeblock"
	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
)

// encodedColumn is a proto.ColInput of any type.
type encodedColumn struct {
	typeName string
	rowCount int
	data     []byte
}

func (c encodedColumn) Type() proto.ColumnType            { return proto.ColumnType(c.typeName) }
func (c encodedColumn) Rows() int                         { return c.rowCount }
func (c encodedColumn) EncodeColumn(buffer *proto.Buffer) { buffer.PutRaw(c.data) }
func (c encodedColumn) WriteColumn(writer *proto.Writer)  { writer.ChainWrite(c.data) }

// splitColumns returns the columns of body, which is one block in the format Native.
func splitColumns(body []byte) (input proto.Input, err error) {
	fields, block, err := nativeblock.Decode(bufio.NewReader(bytes.NewReader(body)), nativeblock.Options{})
	for index, field := range fields {
		single := &column.Block{RowCount: block.RowCount, Vectors: block.Vectors[index : index+1]}
		header := binary.AppendUvarint([]byte{1}, uint64(block.RowCount))
		header = nativeblock.AppendString(nativeblock.AppendString(header, field.Name), field.Type.String())
		data := nativeblock.Append(nil, fields[index:index+1], single, nativeblock.Options{})[len(header):]
		input = append(input, proto.InputColumn{Name: field.Name, Data: encodedColumn{field.Type.String(), block.RowCount, data}})
	}
	return input, err
}

// nativePool has the idle connections of the native protocol to one node.
type nativePool struct {
	address     string
	connections chan *ch.Client
}

type nativePools []nativePool

func (s *systems) newNativePools(connectionCount int) (pools nativePools) {
	for _, node := range s.cluster.Nodes {
		pools = append(pools, nativePool{node.NativeAddress, make(chan *ch.Client, connectionCount)})
	}
	return pools
}

func (p nativePools) close() {
	for _, pool := range p {
		for len(pool.connections) > 0 {
			_ = (<-pool.connections).Close() // Its inserts are acknowledged.
		}
	}
}

// insert uses index as the token and to select the node. It retries while the cluster sheds load.
func (p nativePools) insert(ctx context.Context, index int, table string, input proto.Input) error {
	pool, token := p[index%len(p)], ch.Setting{Key: "insert_deduplication_token", Value: fmt.Sprint(index), Important: true}
	return client.Retry(ctx, client.RetryPolicy{Timeout: 2 * time.Minute}, func(ctx context.Context, _ int) (err error) {
		var connection *ch.Client
		select {
		case connection = <-pool.connections:
		default:
			if connection, err = ch.Dial(ctx, ch.Options{Address: pool.address}); err != nil {
				return err
			}
		}
		if err = connection.Do(ctx, ch.Query{Body: "INSERT INTO " + table + " VALUES", Input: input, Settings: []ch.Setting{token}}); err == nil {
			pool.connections <- connection
			return nil
		}
		_ = connection.Close() // It can be closed already.
		if exception, isException := ch.AsException(err); isException {
			return errcode.New(errcode.Code(exception.Code), "%s", exception.Message)
		}
		return err
	})
}
