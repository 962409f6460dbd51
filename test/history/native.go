package history

import (
	"context"
	"io"

	"github.com/ClickHouse/ch-go"
	"github.com/ClickHouse/ch-go/proto"

	"lodestone.example/lodestone.git/internal/clients/client"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
)

// executeNative runs query on an idle or new connection. Its errors are like those of package client.
func (n *node) executeNative(ctx context.Context, query ch.Query, settings map[string]string) (err error) {
	var connection *ch.Client
	select {
	case connection = <-n.idleConnections:
	default:
		if connection, err = ch.Dial(ctx, n.nativeOptions); err != nil {
			return errcode.New(errcode.NetworkError, "%w: %w", client.ErrNotSent, err)
		}
	}
	for key, value := range settings {
		query.Settings = append(query.Settings, ch.Setting{Key: key, Value: value, Important: true})
	}
	// Closing also interrupts a write to a paused server.
	stopWatching := context.AfterFunc(ctx, func() { _ = connection.Close() })
	err = connection.Do(ctx, query)
	if stopWatching() && err == nil {
		select {
		case n.idleConnections <- connection:
			return nil
		default:
		}
	}
	_ = connection.Close() // It can be closed already.
	if exception, isException := ch.AsException(err); isException {
		return errcode.New(errcode.Code(exception.Code), "%s", exception.Message)
	} else if err != nil {
		return errcode.New(errcode.NetworkError, "%w", err)
	}
	return nil
}

// insertNative sends each fragment as one block.
func (n *node) insertNative(ctx context.Context, batch Batch, settings map[string]string) error {
	block, remaining := newColumnBlock(), batch.Fragments
	fillBlock := func(context.Context) error {
		block.input.Reset()
		if len(remaining) > 0 {
			block.appendFragment(remaining[0])
			remaining = remaining[1:]
			return nil
		}
		if batch.Defect == AbortedBody {
			return errAborted
		}
		return io.EOF
	}
	query := ch.Query{Body: formatInsert(batch, "VALUES"), Input: block.input, OnInput: fillBlock}
	if batch.Query != "" {
		query = ch.Query{Body: formatInsert(batch, batch.Query)}
	}
	return n.executeNative(ctx, query, settings)
}

func (n *node) readNative(ctx context.Context, query string, settings map[string]string) (fragments []Fragment, isStale bool, err error) {
	var batchIDs, partitions proto.ColUInt32
	var rowCounts, wrongRowCounts, checksums proto.ColUInt64
	err = n.executeNative(ctx, ch.Query{
		Body:   query,
		Result: proto.Results{{Data: &batchIDs}, {Data: &partitions}, {Data: &rowCounts}, {Data: &wrongRowCounts}, {Data: &checksums}},
		OnLogs: func(context.Context, []ch.Log) error {
			isStale = true
			return nil
		},
		OnResult: func(context.Context, proto.Block) error {
			for row, batchID := range batchIDs {
				fragments = append(fragments, Fragment{batchID, partitions[row], uint32(rowCounts[row]), uint32(wrongRowCounts[row]), checksums[row]})
			}
			return nil
		},
	}, settings)
	return fragments, isStale, err
}
