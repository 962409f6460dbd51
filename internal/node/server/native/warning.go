package native

import (
	"time"

	"github.com/ClickHouse/ch-go/proto"

	"lodestone.example/lodestone.git/internal/format/nativeblock"
	"lodestone.example/lodestone.git/internal/foundation/column"
)

const (
	// logThreadID is not 0, for which Python's clickhouse-driver raises KeyError.
	logThreadID = 1
	// priorityWarning is the level Warning in the column priority of a Log packet.
	priorityWarning = 4
	staleWarning    = "The result is stale: it can lack saved inserts or a whole shard, and can include dropped rows."
)

// logFields are the columns of a Log packet.
var logFields = []column.Field{
	{Name: "event_time", Type: column.DateTime}, {Name: "event_time_microseconds", Type: column.UInt32},
	{Name: "host_name", Type: column.String}, {Name: "query_id", Type: column.String}, {Name: "thread_id", Type: column.UInt64},
	{Name: "priority", Type: column.Int8}, {Name: "source", Type: column.String}, {Name: "text", Type: column.String},
}

// appendWarning appends a Log packet, which is never compressed.
func (c *connection) appendWarning(queryID, text string) {
	now := time.Now()
	block := &column.Block{RowCount: 1, Vectors: []column.Vector{
		column.NewFixed(uint32(now.Unix())), column.NewFixed(uint32(now.Nanosecond() / 1000)),
		column.NewStrings(""), column.NewStrings(queryID), column.NewFixed[uint64](logThreadID),
		column.NewFixed[int8](priorityWarning), column.NewStrings("Lodestone"), column.NewStrings(text),
	}}
	proto.ServerCodeLog.Encode(&c.output)
	c.output.PutString("") // Table name.
	c.output.Buf = nativeblock.Append(c.output.Buf, logFields, block, nativeblock.Options{Revision: c.revision})
}
