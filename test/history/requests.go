package history

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"strconv"
	"time"

	"github.com/ClickHouse/ch-go"

	"lodestone.example/lodestone.git/internal/clients/client"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/topology"
)

const (
	// requestTimeout is the longest wait for a reply, after which the outcome is unknown.
	requestTimeout = 30 * time.Second
	// statementTimeoutSeconds is how long the server may wait within a DDL or SYSTEM statement.
	statementTimeoutSeconds = "5"
	maxIdleConnections      = 8
	// resultRowBytes is the size of a RowBinary row of formatReadQuery.
	resultRowBytes = 32
)

// node has the connections to one storage node.
type node struct {
	topology.Node
	http            *client.Client
	nativeOptions   ch.Options
	idleConnections chan *ch.Client
	// copy, if not nil, makes queryNumbers read those tables in place of their originals.
	copy     *restoredCopy
	priority int // The setting of the same name, for inserts.
}

func newNode(member topology.Node, credentials client.Options) *node {
	credentials.Address = member.HTTPAddress
	return &node{
		Node: member, http: client.New(credentials), idleConnections: make(chan *ch.Client, maxIdleConnections),
		nativeOptions: ch.Options{Address: member.NativeAddress, User: credentials.User, Password: credentials.Password,
			TLS: credentials.TLS, Compression: ch.CompressionLZ4},
	}
}

func (n *node) closeConnections() {
	n.http.Close()
	for len(n.idleConnections) > 0 {
		_ = (<-n.idleConnections).Close() // The server can have closed it first.
	}
}

// finishOperation fills in the reply. isRefusal says whether the documentation defines an error from
// the server as having no effect.
func (r *recorder) finishOperation(ctx context.Context, operation *Operation, err error, isRefusal func(error) bool) {
	r.markEnd(operation)
	if err == nil {
		operation.Outcome = Succeeded
		return
	}
	operation.Code, operation.Message = errcode.Get(err), err.Error()
	if ctx.Err() != nil {
		operation.Code = errcode.NetworkError
		return
	}
	operation.HasRetryableStatus = hasRetryableStatus(err)
	if errors.Is(err, client.ErrNotSent) || isRefusal(err) {
		operation.Outcome = Refused
	}
}

// hasRetryableStatus reports whether err is a retryable reply of the server, as opposed to a failed connection.
func hasRetryableStatus(err error) bool {
	_, isConnectionError := errors.AsType[net.Error](err)
	return errcode.IsRetryable(err) && !isConnectionError && !errors.Is(err, io.ErrUnexpectedEOF) && !errors.Is(err, io.EOF)
}

func isInsertRefusal(err error) bool {
	switch code := errcode.Get(err); code {
	case errcode.TableIsReadOnly, errcode.TooManySimultaneousQueries, errcode.MemoryLimitExceeded, errcode.TooManyParts, errcode.TooFewLiveReplicas:
		return true
	default:
		return code.HTTPStatus() < http.StatusInternalServerError
	}
}

// isRefusal reports whether err promises that the statement has no effect. Clients repeat DDL after any retryable
// status, so each of those is such a promise.
func (s Statement) isRefusal(err error) bool {
	return errors.Is(err, client.ErrNotSent) || s.isDefinition() && hasRetryableStatus(err)
}

// sendInsert makes one attempt. format is one of insertFormats.
func (r *recorder) sendInsert(ctx context.Context, target *node, batch Batch, format string) Operation {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	settings := map[string]string{}
	if batch.Token != "" {
		settings["insert_deduplication_token"] = batch.Token
	}
	if batch.Shard != 0 {
		settings["insert_shard_id"] = strconv.Itoa(batch.Shard)
	}
	if batch.SkipsDeduplication {
		settings["insert_deduplicate"] = "0"
	}
	if target.priority != 0 {
		settings["priority"] = strconv.Itoa(target.priority)
	}
	insert := Insert{Operation: r.beginOperation(target.Name, format == nativeProtocol), Batch: batch.ID}
	replace := appendRecord(r, &r.history.Inserts, insert)
	var result client.Result
	var err error
	if insert.IsNative {
		err = target.insertNative(ctx, batch, settings)
	} else {
		result, err = target.http.Execute(ctx, buildInsertRequest(batch, format, settings))
	}
	insert.IsDuplicate, insert.IsQueued = result.Duplicate, result.Queued
	r.finishOperation(ctx, &insert.Operation, err, isInsertRefusal)
	if replace(insert); insert.canBeQueued(batch) {
		r.queuedBatches.Store(batch.ID, true)
	}
	return insert.Operation
}

// executeRead fills in the reply of read. The caller records it.
func (r *recorder) executeRead(ctx context.Context, target *node, read Read) Read {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	settings := map[string]string{}
	if read.IsSequential {
		settings["select_sequential_consistency"] = "1"
	}
	if read.IsRejected {
		settings["read_rejected_inserts"] = "1"
	}
	if read.Shard != 0 {
		settings["read_scope"] = "replica"
	}
	read.Operation = r.beginOperation(target.Name, read.IsNative)
	var result client.Result
	var err error
	if read.IsNative {
		read.Fragments, read.IsStale, err = target.readNative(ctx, formatReadQuery(read), settings)
	} else if result, err = target.http.Execute(ctx, client.Request{Query: formatReadQuery(read), Format: "RowBinary", Settings: settings}); err == nil {
		read.IsStale = result.Stale
		read.Fragments, err = decodeFragments(result.Body)
	}
	if err != nil {
		read.Fragments = nil
	}
	r.finishOperation(ctx, &read.Operation, err, func(error) bool { return true })
	return read
}

func (r *recorder) sendRead(ctx context.Context, target *node, read Read) Read {
	read = r.executeRead(ctx, target, read)
	appendRecord(r, &r.history.Reads, read)
	return read
}

func decodeFragments(data []byte) ([]Fragment, error) {
	if len(data)%resultRowBytes != 0 {
		return nil, fmt.Errorf("the result has %d bytes, expected a multiple of %d", len(data), resultRowBytes)
	}
	fragments := make([]Fragment, 0, len(data)/resultRowBytes)
	for order := binary.LittleEndian; len(data) > 0; data = data[resultRowBytes:] {
		fragments = append(fragments, Fragment{order.Uint32(data), order.Uint32(data[4:]),
			uint32(order.Uint64(data[8:])), uint32(order.Uint64(data[16:])), order.Uint64(data[24:])})
	}
	return fragments, nil
}

// sendStatement runs statement once, and returns its TabSeparated output.
func (r *recorder) sendStatement(ctx context.Context, target *node, statement Statement) (string, error) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	statement.Operation = r.beginOperation(target.Name, false)
	replace := appendRecord(r, &r.history.Statements, statement)
	settings := map[string]string{"receive_timeout": statementTimeoutSeconds}
	if statement.Kind != ScriptStep { // A script ends at DDL that is pending, so its steps have the longer default.
		settings["distributed_ddl_task_timeout"] = statementTimeoutSeconds
	}
	if r.dropsAnySize {
		settings["max_table_size_to_drop"], settings["max_partition_size_to_drop"] = "0", "0"
	}
	result, err := target.http.Execute(ctx, client.Request{Query: statement.Text, Settings: settings})
	r.finishOperation(ctx, &statement.Operation, err, statement.isRefusal)
	replace(statement)
	if err != nil {
		return "", fmt.Errorf("%s on %s: %w", statement.Text, target.Name, err)
	}
	return result.Text(), nil
}
